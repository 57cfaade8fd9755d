//! What a restored fleet holds, and who is taken for one of its own.

use crate::backup::{
    RESTORED, Stopper, UNPINNED, approve, close_proving, connect, hand_the_fleet_to_dana,
    pardon_the_loss, remove_carol,
};
use crate::desk::{BINARY, Desk, ONE_NODE, treasury};
use crate::restores::{fleet_file, lose_and_restore, signed_for, with_a_vote_added};
use quorate_client::ClusterFile;
use quorate_cluster::LocalCluster;
use quorate_protocol::fleet::{Order, RosterHistory};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Name, NodeId};
use serde_json::Value;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

pub const OPERATOR: &str = "-k net/fleet/operator.key --yes";
pub const HEALTHY: &str = "quorate fleet status --healthy --wait 120s";

/// Repeats a command that needs nodes which may still be starting.
#[track_caller]
pub fn insist(desk: &Desk, script: &str) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while let (1.., said) = desk.run(script) {
        assert!(Instant::now() < deadline, "`{script}`:\n{said}");
    }
}

fn manifest(desk: &Desk, backup: &str) -> Value {
    serde_json::from_str(&desk.read(&format!("{backup}/backup.json"))).unwrap()
}

/// Starts the restored nodes but some, whose disks are lost before they ever ran.
fn start_without(desk: &Desk, lost: &[NodeId]) {
    let cluster = LocalCluster::open(BINARY.as_ref(), &desk.path("restored")).unwrap();
    for id in cluster.ids() {
        match lost.contains(&id) {
            true => drop(desk.ok(&format!("rm -r restored/nodes/{id}/data"))),
            false => cluster.start(id).unwrap(),
        }
    }
}

/// Every node of a backup, in groups that can be lost together: a minority, with no shard in common.
/// That takes fewer restores than one for each node, and asks more.
fn bearable_losses(desk: &Desk, backup: &str) -> Vec<Vec<NodeId>> {
    let history: RosterHistory =
        serde_json::from_value(manifest(desk, backup)["roster"].take()).unwrap();
    let orders = history.orders.iter();
    let roster = orders.fold(history.charter.roster(), |it, next| it.apply(&next.order).unwrap());
    let mut groups: Vec<Vec<NodeId>> = Vec::new();
    for id in roster.nodes().iter().map(|node| node.id) {
        let shards = (0..history.charter.shards).map(|shard| roster.planned(shard));
        let beside = Vec::from_iter(shards.filter(|it| it.contains(&id)).flatten());
        let fits = |group: &&mut Vec<NodeId>| {
            2 * (group.len() + 1) < roster.nodes().len()
                && group.iter().all(|it| !beside.contains(&it))
        };
        match groups.iter_mut().find(fits) {
            Some(group) => group.push(id),
            None => groups.push(vec![id]),
        }
    }
    groups
}

/// Backs up again and again from when `change` begins, until a backup has that many nodes.
fn back_up_during(desk: &Desk, change: &str, backup: &str, nodes: usize) {
    let deadline = Instant::now() + Duration::from_secs(240);
    std::thread::scope(|scope| {
        scope.spawn(|| desk.ok(change));
        while desk.run(&format!("rm -rf {backup} && quorate fleet backup --out {backup}")).0 != 0
            || manifest(desk, backup)["network"]["nodes"].as_array().unwrap().len() != nodes
        {
            assert!(Instant::now() < deadline, "no backup of {nodes} nodes could be made");
        }
    });
}

#[test]
fn backups_of_a_fleet_in_motion_restore_whole_and_outlast_the_loss_of_any_node() {
    const SHARDS: u32 = 4;
    let options = format!("--nodes 5 --replicas 3 --shards {SHARDS} --threads 1");
    let desk = Desk::with_cluster(&options, &["alice", "bob"]);
    let names = (0..).map(|number| format!("c{number}").parse::<Name>().unwrap());
    let on = |shard| names.clone().find(|name| name.shard(SHARDS) == shard).unwrap();
    let (names, mut approved) = (Vec::from_iter((0..SHARDS).map(on)), Vec::new());
    for name in &names {
        desk.json(&format!(
            "quorate committee found {name} alice.pub bob.pub --threshold 1 -k alice.key -k bob.key --timeout 60s"
        ));
    }
    let heal =
        format!("for _ in $(seq 60); do quorate fleet write-off 2 {OPERATOR} && break; done");
    let changes = [
        (5, "quorate cluster stop --dir net 0 && quorate cluster up --dir net".to_owned()),
        (8, "quorate cluster grow --dir net --nodes 3".into()),
        (7, "quorate cluster remove --dir net 1".into()),
        (6, "quorate cluster remove --dir net 5".into()),
        (11, "quorate cluster grow --dir net --nodes 5".into()),
        (11, format!("quorate cluster stop --dir net 2 && {heal}")),
    ];
    for (stage, (nodes, change)) in changes.iter().enumerate() {
        for &name in &names {
            let open =
                format!("quorate decision open {name} pay --approve -k bob.key --timeout 60s");
            approved.push((name, desk.id(&open).parse().unwrap()));
        }
        back_up_during(&desk, change, &format!("backup-{stage}"), *nodes);
    }
    for name in &names {
        desk.json(&format!(
            "quorate rotation propose {name} --remove bob --approve -k alice.key -k bob.key --timeout 60s"
        ));
        desk.ok(&format!("quorate committee history {name} --out {name}.chain --timeout 60s"));
    }
    desk.cluster().down().unwrap();

    for stage in 0..changes.len() {
        let backup = format!("backup-{stage}");
        desk.ok(&format!("quorate fleet backup --verify {backup}"));
        for lost in bearable_losses(&desk, &backup) {
            let _stopper = Stopper(&desk, "restored");
            desk.ok("rm -rf restored elsewhere");
            desk.ok(&format!(
                "quorate cluster restore --from {backup} --dir restored --chain *.chain"
            ));
            start_without(&desk, &lost);
            let lost = Vec::from_iter(lost.iter().map(NodeId::to_string)).join(",");
            insist(&desk, &format!("{UNPINNED} fleet write-off {lost} {OPERATOR}"));
            Runtime::new().unwrap().block_on(async {
                let client = connect(&desk, "restored");
                for &(name, id) in &approved[..names.len() * (stage + 1)] {
                    let outcome = client.certificate(name, id).await.map(|it| it.outcome);
                    assert_eq!(outcome, Ok(Outcome::Approved), "{name} in {backup} without {lost}");
                    let epoch = client.committee(name).await.unwrap().epoch;
                    assert_eq!(epoch.number(), 2, "{name} in {backup} without {lost}");
                }
            });
        }
    }
}

/// With no node to move to, the shard goes on naming the one that was removed.
#[test]
fn a_shard_that_named_a_removed_node_is_restored_onto_as_many_nodes_as_it_has_replicas() {
    let desk = treasury("--nodes 6 --shards 4 --threads 1");
    let _stopper = Stopper(&desk, "restored");
    let paid = approve(&desk, "");
    desk.ok(HEALTHY);
    [4, 5].into_iter().for_each(|id| desk.cluster().kill(id).unwrap());
    insist(&desk, &format!("quorate fleet write-off 4,5 {OPERATOR}"));
    desk.ok("quorate fleet status --wait 120s");
    insist(&desk, &format!("quorate fleet remove 4 {OPERATOR}"));
    insist(&desk, "quorate fleet backup --out backup");
    desk.cluster().down().unwrap();
    desk.ok("quorate cluster restore --from backup --dir restored");

    desk.ok("rm -r restored/nodes/0/data restored/nodes/1/data");
    desk.ok("quorate cluster start --dir restored 2 3 5");
    insist(&desk, &format!("{UNPINNED} fleet write-off 0,1 {OPERATOR}"));
    desk.ok(&format!("quorate fleet status --wait 60s {RESTORED}"));
    desk.ok(&format!("quorate decision certificate treasury {paid} {RESTORED}"));
}

#[test]
fn a_restored_fleet_takes_its_first_order_from_the_fleet_committee_of_its_chain() {
    let desk = Desk::with_cluster("--nodes 3 --shards 2 --threads 1", &["dana"]);
    let _stopper = Stopper(&desk, "restored");
    desk.json("quorate fleet backup --out backup");
    hand_the_fleet_to_dana(&desk);
    desk.ok("quorate committee history fleet --out fleet.json && quorate cluster down --dir net");
    desk.ok("quorate cluster restore --from backup --dir restored --chain fleet.json");
    start_without(&desk, &[2]);

    let epoch = || {
        let fleet = async { connect(&desk, "restored").fleet().await.unwrap() };
        Runtime::new().unwrap().block_on(fleet).order_epoch
    };
    assert_eq!((0..600).find_map(|_| epoch()).unwrap().number(), 2);
    insist(&desk, &format!("{UNPINNED} fleet write-off 2 -k dana.key --yes"));
}

#[test]
fn trusting_the_roster_keeps_a_restored_fleets_own_nodes_and_distrusts_none_that_is_prepared() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let _stopper = lose_and_restore(&desk);
    desk.ok("quorate cluster prepare --dir restored --nodes 1");
    let load = |dir: &str| ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap();
    let (lost, own) = (load("net").nodes, load("restored").nodes);
    assert_eq!(own.len(), 1);
    for options in ["", "--prune", "--prune"] {
        desk.json(&format!("{UNPINNED} fleet trust {options}"));
        assert_eq!(load("restored").nodes, own, "after `fleet trust {options}`");
    }
    assert_eq!(load("restored").distrusted_keys, [lost[0].key]);
}

#[test]
fn a_proof_of_several_chains_tries_each_and_exits_as_refused_only_if_none_was_taken() {
    let desk = treasury(ONE_NODE);
    let members = "alice.pub bob.pub carol.pub --threshold 2 -k alice.key -k bob.key -k carol.key";
    for name in ["first", "last"] {
        desk.json(&format!("quorate committee found {name} {members}"));
    }
    desk.json("quorate fleet backup --out backup");
    ["first", "treasury", "last"].into_iter().for_each(|name| remove_carol(&desk, name));
    let _stopper = lose_and_restore(&desk);
    desk.write("padded.json", with_a_vote_added(&desk, "treasury.json", "dana.key").1);

    let prove = |files| format!("{UNPINNED} committee prove {files}");
    desk.exits(3, &prove("padded.json padded.json"), "not have been counted");
    desk.exits(1, &prove("first.json absent.json"), "absent.json");
    assert_eq!(desk.json(&format!("{UNPINNED} committee show first"))["epoch"], 1);
    desk.exits(10, &prove("first.json padded.json last.json"), "last is at epoch 2");
}

#[test]
fn no_fleet_takes_the_disk_of_another_that_shares_its_network() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    desk.cluster().down().unwrap();
    for dir in ["restored", "drill"] {
        desk.ok(&format!("quorate cluster restore --from backup --dir {dir}"));
        desk.ok(&format!("mv {dir}/nodes/0/data {dir}.data"));
    }
    desk.ok("mv net/nodes/0/data net.data");
    for (dir, disk) in [("restored", "net"), ("restored", "drill"), ("net", "restored")] {
        desk.ok(&format!("rm -rf {dir}/nodes/0/data && cp -a {disk}.data {dir}/nodes/0/data"));
        let node = format!("timeout 60 quorate node --config {dir}/nodes/0/node.toml");
        desk.exits(1, &node, "cannot use the data directory");
    }
}

#[test]
fn no_node_answers_a_client_of_another_fleet_that_shares_its_network() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    desk.json("quorate fleet backup --out backup");
    desk.ok(
        "quorate cluster restore --from backup --dir restored && quorate cluster up --dir restored",
    );
    let load = |dir: &str| ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap();
    for (own, other) in [("net", "restored"), ("restored", "net")] {
        let mut file = load(own);
        file.nodes[0].address = load(other).nodes[0].address.clone();
        desk.write("astray.toml", file.to_toml());
        let read = "QUORATE_HOME=elsewhere quorate fleet status --cluster astray.toml";
        let deadline = Instant::now() + Duration::from_secs(60);
        while !desk.exits(6, &format!("{read} --timeout 1s"), "").contains("another network") {
            assert!(Instant::now() < deadline, "a client of {own} was never turned away");
        }
    }
}

#[test]
fn a_restore_gives_no_node_a_key_of_the_old_fleet() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let old = ClusterFile::load(desk.path("net/cluster.toml")).unwrap().nodes[0].key;
    desk.write("fleet.toml", format!("{}\nkeys = ['{old}']", fleet_file("")));
    let restore = "quorate cluster restore --from backup --dir restored --fleet fleet.toml";
    desk.exits(1, restore, "is a key of the old fleet");
}

#[test]
fn a_restored_fleet_is_backed_up_and_grown_by_a_machine_that_saw_a_later_roster() {
    let desk = treasury("--nodes 1 --replicas 1 --shards 2 --threads 1");
    desk.json("quorate fleet backup --out backup");
    desk.ok("quorate cluster grow --dir net --nodes 1 && quorate fleet trust --yes");
    let _stopper = lose_and_restore(&desk);
    desk.json(&format!("quorate fleet backup --out second {RESTORED}"));
    desk.ok("cp -a net/fleet restored/ && quorate cluster grow --dir restored --nodes 1");
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
    desk.json(&format!("quorate fleet backup --out second {RESTORED}"));
}

#[test]
fn a_backup_keeps_to_a_rate_that_is_below_the_number_of_shards() {
    let desk = Desk::with_cluster("--nodes 1 --shards 20", &[]);
    desk.cluster().down().unwrap();
    let token = "the-token-of-the-backups";
    let credential = format!("[nightly]\ntokens = ['{token}']\nread = ['*']\n");
    desk.write("net/credentials.toml", credential + "quota.requests_per_s = 4");
    desk.ok("sed -i '1i credentials_file = \"../../credentials.toml\"' net/nodes/0/node.toml");
    desk.ok(&format!("sed -i '1i token = \"{token}\"' net/cluster.toml"));
    desk.ok("quorate cluster up --dir net");
    desk.json("quorate fleet backup --out backup --cluster net/cluster.toml");
}

#[test]
fn a_restored_fleet_takes_nothing_new_until_its_committee_closes_proving() {
    let desk = treasury(ONE_NODE);
    let paid = approve(&desk, "");
    desk.json("quorate fleet backup --out backup");
    let found = "committee found vault alice.pub bob.pub carol.pub --threshold 2 -k alice.key -k bob.key -k carol.key";
    desk.json(&format!("quorate {found}"));
    ["treasury", "vault"].into_iter().for_each(|name| remove_carol(&desk, name));
    let _stopper = lose_and_restore(&desk);

    let open = |key| format!("decision open treasury later -k {key}.key");
    let propose = "rotation propose treasury --drill -k alice.key";
    let assert_held = |requests: &[&str]| {
        for request in requests {
            desk.exits(3, &format!("{UNPINNED} {request} --yes --json"), "on_hold");
        }
    };
    assert_held(&[&open("carol"), propose, found]);
    desk.ok(&format!("{UNPINNED} decision certificate treasury {paid}"));
    desk.ok(&format!("{UNPINNED} committee prove treasury.json vault.json"));
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_held(&[&open("alice"), propose]);

    close_proving(&desk, "restored");
    desk.json(&format!("{UNPINNED} {}", open("alice")));
    assert_eq!(desk.json(&format!("{UNPINNED} committee show vault"))["epoch"], 2);
}

#[test]
fn a_fleet_committee_that_was_frozen_in_the_backup_thaws_and_closes_proving() {
    let desk = treasury(ONE_NODE);
    let rotate = |change| format!("rotation propose fleet {change} --approve {OPERATOR}");
    desk.ok(&format!("quorate {} && quorate fleet backup --out backup", rotate("--freeze")));
    let _stopper = lose_and_restore(&desk);
    desk.ok(&format!("{UNPINNED} {}", rotate("--unfreeze")));
    close_proving(&desk, "restored");
    approve(&desk, RESTORED);
}

#[test]
fn a_node_with_very_many_shards_reports_them_all_and_is_backed_up() {
    let desk = Desk::with_cluster("--nodes 1 --shards 900 --timeout 120s", &[]);
    desk.ok(&format!("{HEALTHY} --cluster net/cluster.toml"));
    desk.json("quorate fleet backup --out backup --cluster net/cluster.toml");
}

#[test]
fn a_new_node_of_a_restored_fleet_may_take_the_address_of_a_lost_one_and_not_that_of_a_stand_in() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let _stopper = Stopper(&desk, "restored");
    desk.ok("quorate cluster restore --from backup --dir restored");
    desk.ok(
        "quorate cluster up --dir restored && quorate cluster prepare --dir restored --nodes 1",
    );
    let address = |nodes: &Value| nodes[0]["peer_address"].as_str().unwrap().to_owned();
    let lost = address(&manifest(&desk, "backup")["network"]["nodes"]);
    let stand_in = address(&desk.json(&format!("{UNPINNED} fleet nodes"))["nodes"]);
    let own = address(&serde_json::from_str(&desk.read("restored/joining.json")).unwrap());
    let add = |at: &str| {
        desk.write("joining.json", desk.read("restored/joining.json").replace(&own, at));
        format!("{UNPINNED} fleet add joining.json {OPERATOR} --timeout 60s")
    };
    desk.exits(3, &add(&stand_in), "another node has its");

    desk.ok("quorate cluster down --dir net");
    desk.ok(&format!("sed -i s/{own}/{lost}/ restored/nodes/1/node.toml"));
    LocalCluster::open(BINARY.as_ref(), &desk.path("restored")).unwrap().start(1).unwrap();
    desk.ok(&add(&lost));
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
    let nodes = desk.json(&format!("{UNPINNED} fleet nodes"))["nodes"].take();
    assert_eq!([&nodes[0]["peer_address"], &nodes[1]["peer_address"]], [&stand_in, &lost]);
}

/// A payer is handed the file of a restored fleet, and hears of its roster only from the nodes.
const PAYER: &str = "QUORATE_HOME=payer QUORATE_CLUSTER=handed-out.toml quorate";

/// Restores an approval, and has `leave` take out the `$node` whose receipt a payer holds.
fn assert_nothing_is_paid_on_the_receipt_after(nodes: u32, leave: &str) {
    let desk = treasury(&format!("--nodes {nodes} --replicas 1 --shards 1 --threads 1"));
    let (id, genesis) =
        (approve(&desk, ""), desk.json("quorate committee show treasury")["genesis"].take());
    desk.json("quorate fleet backup --out backup");
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let fetch = format!(
        "{PAYER} committee history treasury --out chain --timeout 60s &&
         {PAYER} decision certificate treasury {id} --out proof --timeout 60s"
    );
    let verify = format!("{PAYER} verify --approved --genesis {genesis} chain proof");
    let file = ClusterFile::load(desk.path("restored/cluster.toml")).unwrap();
    desk.write("handed-out.toml", file.to_toml());
    // An order that names no node leaves every stand-in in its place.
    desk.ok(&format!("{UNPINNED} fleet retention 90d {OPERATOR} --timeout 60s"));
    desk.ok(&format!("{fetch} && {verify}"));

    let proof: Value = serde_json::from_str(&desk.read("proof")).unwrap();
    let signer = file.nodes.iter().find(|it| proof["receipt"]["key"] == it.key.to_string());
    desk.ok(&format!("cp -a net/fleet restored/ && node={} && {leave}", signer.unwrap().id));
    desk.ok(&format!("{PAYER} committee show treasury --timeout 60s"));
    desk.exits(6, &verify, "has left the fleet");
    desk.ok(&format!("rm chain proof && {fetch} && {verify}"));
}

#[test]
fn nothing_is_paid_on_the_receipt_of_a_restored_nodes_key_that_has_left() {
    let rekey = format!(
        "quorate key generate new.key && {UNPINNED} fleet rekey $node new.pub {OPERATOR} &&
         quorate cluster down --dir restored && cp new.key restored/nodes/$node/node.key &&
         quorate cluster up --dir restored"
    );
    assert_nothing_is_paid_on_the_receipt_after(1, &rekey);
}

#[test]
fn nothing_is_paid_on_the_receipt_of_a_restored_node_that_was_removed() {
    assert_nothing_is_paid_on_the_receipt_after(3, "quorate cluster remove --dir restored $node");
}

#[test]
fn no_export_is_complete_for_the_time_in_which_the_old_fleet_ran_beside_the_restored_one() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    let _stopper = Stopper(&desk, "restored");
    desk.ok(
        "quorate cluster restore --from backup --dir restored && quorate cluster up --dir restored",
    );
    let in_a_later_second = || desk.ok("sleep 2 && date -u +%FT%TZ").trim().to_owned();
    desk.ok(&format!("{UNPINNED} fleet status --healthy --wait 120s"));
    let since = in_a_later_second();
    approve(&desk, "");
    remove_carol(&desk, "treasury");
    hand_the_fleet_to_dana(&desk);
    let at = in_a_later_second();
    desk.ok("quorate cluster down --dir net");
    desk.ok(&format!("{UNPINNED} rotation propose fleet --drill --approve {OPERATOR}"));

    let export = |since| format!("{UNPINNED} audit export treasury --out export --since {since}");
    let assert_in_doubt = |advice| {
        let refusal = desk.exits(3, &export(&since), advice);
        assert!(!refusal.contains("9999-"), "{refusal}");
        for name in ["treasury", "fleet"] {
            desk.exits(6, &format!("{UNPINNED} committee show {name} --at {at}"), "may have lost");
        }
        // The end of the hold is no new loss, so one directory takes the backups before and after it.
        desk.ok(&format!("{UNPINNED} fleet backup --out second --timeout 60s"));
    };
    assert_in_doubt("close-proving");
    desk.ok(&format!("{UNPINNED} audit export treasury --allow-gaps --out on-hold"));
    close_proving(&desk, "restored");
    assert_in_doubt("lost");
    desk.exits(
        3,
        &format!("{UNPINNED} audit export treasury --after on-hold --out export"),
        "lost",
    );
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_in_doubt("lost");
    let after = crate::audits::after_the_gaps(&desk, UNPINNED);
    desk.json(&format!("{UNPINNED} decision open treasury pay --approve -k alice.key -k bob.key"));
    desk.ok(&export(&after));
    assert!(desk.read("export").contains("approved"));
    let shown = desk.json(&format!("{UNPINNED} committee show treasury --at {after}"));
    assert_eq!(
        (&shown["epoch"], &shown["signers"]["earlier_keys"]),
        (&1.into(), &serde_json::json!([]))
    );
}

#[test]
fn a_frozen_fleet_committee_closes_proving() {
    let desk = treasury(ONE_NODE);
    desk.ok(&format!("quorate rotation propose fleet --freeze --approve {OPERATOR}"));
    desk.json("quorate fleet backup --out backup");
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    approve(&desk, RESTORED);
}

/// A fleet file whose machines are these loopback hosts, with one node each time that one is named.
pub fn on_hosts(head: &str, hosts: &[u8]) -> String {
    let machine = |host: &u8| {
        let file = fleet_file("").replace("127.0.0.1", &format!("127.0.0.{host}"));
        file[file.find("[[machine]]").unwrap()..].to_owned() + "\n"
    };
    format!("{head}\nthreads = 1\n{}", String::from_iter(hosts.iter().map(machine)))
}

#[test]
fn neither_a_restore_nor_a_later_growth_gives_one_machine_most_of_a_shard() {
    const SHARDS: u32 = 8;
    let (desk, old, new) = (Desk::new(), [11, 12, 13, 14, 15], [21, 22, 23, 24, 25]);
    let dirs = [("net", old), ("restored", new)]
        .map(|(dir, hosts)| hosts.map(|host| format!("{dir}/machines/127.0.0.{host}")));
    let _stoppers = Vec::from_iter(dirs.iter().flatten().map(|dir| Stopper(&desk, dir)));
    let on_each = |dir: &str, command: &str| {
        desk.ok(&format!(
            "for m in {dir}/machines/*; do quorate cluster {command} --dir $m || exit; done"
        ))
    };
    desk.write("old.toml", on_hosts(&format!("replicas = 3\nshards = {SHARDS}"), &old));
    desk.ok("quorate cluster found old.toml --out net");
    on_each("net", "start");
    desk.ok(&format!("{HEALTHY} --cluster net/cluster.toml"));
    desk.ok("quorate fleet backup --out backup --timeout 60s --cluster net/cluster.toml");
    on_each("net", "down");

    let restore = |dir: &str, head, hosts: &[u8]| {
        desk.write("new.toml", on_hosts(head, hosts));
        format!("quorate cluster restore --from backup --dir {dir} --fleet new.toml")
    };
    let crowded = [21, 21, 22, 22, 23];
    desk.exits(1, &restore("restored", "", &crowded), "2 of the 3 replicas");
    desk.ok(&restore("rig", "allow_crowding = true", &crowded));
    desk.ok(&restore("restored", "", &new));
    on_each("restored", "start");
    desk.ok(&format!("{HEALTHY} {RESTORED}"));

    desk.write("more.toml", on_hosts("", &[24]));
    desk.ok("quorate cluster prepare --dir restored more.toml");
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { connect(&desk, "restored") });
    let put = serde_json::from_str(&desk.read("restored/joining.json")).unwrap();
    let bare =
        signed_for(&desk, "restored", Order::ChangeRoster { from_version: 0, put, remove: vec![] });
    let refusal = runtime.block_on(client.order(bare)).unwrap_err().to_string();
    assert!(refusal.contains("127.0.0.24 would hold most of shard"), "{refusal}");

    desk.ok(&format!("{UNPINNED} fleet add restored/joining.json {OPERATOR} --timeout 60s"));
    let deadline = Instant::now() + Duration::from_secs(60);
    let (history, serving) = loop {
        let both =
            async { (client.roster().await.unwrap().0, client.network().await.unwrap().nodes) };
        let (history, serving) = runtime.block_on(both);
        if history.version() == 1 && serving.len() == 6 {
            break (history, serving);
        }
        assert!(Instant::now() < deadline, "the order is not shown");
    };
    let roster = history.charter.roster().apply(&history.orders[0].order).unwrap();
    for shard in 0..SHARDS {
        let machines = roster.planned(shard).iter().map(|id| serving[*id as usize].machine());
        assert_eq!(std::collections::BTreeSet::from_iter(machines).len(), 3, "shard {shard}");
    }
}

/// Founds a fleet of three replicas on these hosts and in these zones, and backs it up.
pub fn back_up_machines(desk: &Desk, hosts: &[u8], zones: &str) {
    desk.write("old.toml", in_zones(on_hosts("replicas = 3\nshards = 8", hosts), zones));
    desk.ok("quorate cluster found old.toml --out net");
    let dirs = Vec::from_iter(hosts.iter().map(|host| format!("net/machines/127.0.0.{host}")));
    let _stoppers = Vec::from_iter(dirs.iter().map(|dir| Stopper(desk, dir)));
    dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster start --dir {dir}")));
    desk.ok(&format!("{HEALTHY} --cluster net/cluster.toml"));
    desk.ok("quorate fleet backup --out backup --timeout 60s --cluster net/cluster.toml");
}

pub fn in_zones(file: String, zones: &str) -> String {
    let next = |file: String, zone| file.replacen("zone = 'a'", &format!("zone = 'z{zone}'"), 1);
    zones.chars().fold(file, next)
}

#[test]
fn a_restore_joins_no_two_zones_in_silence() {
    let desk = Desk::new();
    back_up_machines(&desk, &[11, 12, 13, 14, 15, 16], "abcabc");
    let restore = |dir: &str, head, zones| {
        desk.write("new.toml", in_zones(on_hosts(head, &[21, 22, 23, 24, 25, 26]), zones));
        format!("quorate cluster restore --from backup --dir {dir} --fleet new.toml")
    };
    desk.exits(1, &restore("mixed", "", "aabbcc"), "losing the zone za would take 2 of the 3");
    desk.ok(&restore("mixed", "allow_crowding = true", "aabbcc"));
    desk.ok(&restore("renamed", "", "xyzxyz"));
    desk.ok(&restore("one-site", "", "xxxxxx"));
}

#[test]
fn a_restored_fleet_replaces_a_written_off_node_on_its_own_machine() {
    let (desk, hosts) = (Desk::new(), [21, 22, 23]);
    back_up_machines(&desk, &[11, 12, 13], "");
    desk.write("new.toml", on_hosts("", &hosts));
    desk.ok("quorate cluster restore --from backup --dir restored --fleet new.toml");
    let dirs = hosts.map(|host| format!("restored/machines/127.0.0.{host}"));
    let _stoppers = dirs.each_ref().map(|dir| Stopper(&desk, dir));
    dirs.iter().for_each(|dir| _ = desk.ok(&format!("quorate cluster start --dir {dir}")));
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
    let order = |what| desk.ok(&format!("{UNPINNED} fleet {what} {OPERATOR} --timeout 60s"));
    desk.ok(&format!("quorate cluster down --dir {}", dirs[0]));
    order("write-off 0");
    desk.write("more.toml", on_hosts("", &[21]));
    desk.ok("quorate cluster prepare --dir restored more.toml");
    desk.ok(&format!("quorate cluster start --dir {} 3", dirs[0]));
    order("add restored/joining.json");
    order("remove 0");
    desk.ok(&format!("{HEALTHY} {RESTORED}"));
}

/// A file's number seeds its checksums, so one of a peer's would pass for the node's own.
#[test]
fn no_two_restored_nodes_go_on_with_one_segment() {
    let desk = treasury("--nodes 3 --replicas 3 --shards 2 --threads 1");
    desk.json("quorate fleet backup --out backup");
    desk.ok("quorate cluster restore --from backup --dir restored");
    let newest =
        |node| desk.ok(&format!("cd restored/nodes/{node}/data/log && ls 0*.log | tail -n 1"));
    let newest = std::collections::BTreeSet::from([0, 1, 2].map(newest));
    assert_eq!(newest.len(), 3, "{newest:?}");
}

/// Its contacts have the old key, so only the caller can tell it who is in the fleet.
#[test]
fn a_reinstalled_node_of_a_restored_fleet_finds_the_stand_ins_of_nodes_that_had_joined() {
    // With so many, another node than 0 leads the fleet committee's shard, and signs the receipts of its orders.
    let desk = treasury("--nodes 3 --replicas 3 --shards 4 --threads 1");
    desk.ok("quorate cluster grow --dir net --nodes 2 && quorate cluster remove --dir net 1 2");
    insist(&desk, "quorate fleet backup --out backup");
    let _stopper = lose_and_restore(&desk);
    let healthy = format!("{HEALTHY} {RESTORED}");
    for id in [3, 4] {
        desk.ok(&format!("quorate key generate n{id}.key && {healthy}"));
        desk.ok(&format!("{UNPINNED} fleet rekey {id} n{id}.pub {OPERATOR} --timeout 60s"));
        desk.ok(&format!(
            "quorate cluster stop --dir restored {id} && cp n{id}.key restored/nodes/{id}/node.key"
        ));
        desk.ok(&format!("quorate cluster start --dir restored {id}"));
    }
    desk.ok(&format!("{healthy} && quorate cluster stop --dir restored 0"));
    desk.ok("rm -r restored/nodes/0/data restored/nodes/0/node.peers.json");
    desk.ok(&format!("quorate cluster start --dir restored 0 && {healthy}"));
}

fn drill(desk: &Desk, quorate: &str, times: usize) {
    let drill = "rotation propose treasury --drill --approve -k alice.key -k bob.key";
    (0..times).for_each(|_| drop(desk.json(&format!("{quorate} {drill}"))));
}

/// `lost.json` ends with an epoch 2 that the restored fleet lacks, and `kept.json` with its own.
fn fork_at_epoch_2(desk: &Desk) -> Stopper<'_> {
    desk.json("quorate fleet backup --out backup");
    drill(desk, "quorate", 1);
    desk.ok("quorate committee history treasury --out lost.json");
    let stopper = lose_and_restore(desk);
    close_proving(desk, "restored");
    desk.json(&format!(
        "{UNPINNED} rotation propose treasury --remove carol --approve -k alice.key -k bob.key"
    ));
    desk.ok(&format!("{UNPINNED} committee history treasury --out kept.json"));
    stopper
}

#[test]
fn a_fork_that_ends_before_the_pin_does_not_verify() {
    let desk = treasury(ONE_NODE);
    let _stopper = fork_at_epoch_2(&desk);
    // The pin moves by one epoch at a time, and then by several that another machine made.
    for (home, times) in [("elsewhere", 1), ("elsewhere", 1), ("third", 3)] {
        drill(&desk, &UNPINNED.replace("elsewhere", home), times);
        desk.ok(&format!("{UNPINNED} committee show treasury"));
        desk.exits(7, &format!("{UNPINNED} verify lost.json"), "a fork");
        desk.ok(&format!("{UNPINNED} verify kept.json"));
    }
}

#[test]
fn a_fork_that_ends_well_before_an_earlier_releases_pin_does_not_verify() {
    let desk = treasury(ONE_NODE);
    let _stopper = fork_at_epoch_2(&desk);
    drill(&desk, UNPINNED, 2);
    desk.ok("rm elsewhere/pins/*/_lineage-treasury");
    for old in ["lost.json", "kept.json"] {
        desk.exits(6, &format!("{UNPINNED} verify {old}"), "may be a fork");
    }
    let judges_with = |newer: &str| {
        desk.exits(7, &format!("{UNPINNED} verify lost.json {newer}"), "a fork");
        desk.ok(&format!("{UNPINNED} verify kept.json {newer}"));
    };
    let online = UNPINNED.replace("elsewhere", "third");
    desk.ok(&format!("{online} committee history treasury --out newer.json"));
    judges_with("newer.json");
    desk.ok(&format!("{UNPINNED} committee history treasury"));
    judges_with("");
}

/// Wherever the order lands, the exit code must fit what became of the chain.
#[test]
fn a_proof_that_the_closing_cuts_short_is_partly_done() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate fleet backup --out backup");
    drill(&desk, "quorate", 99);
    desk.ok("quorate committee history treasury --out chain.json");
    let _stopper = lose_and_restore(&desk);
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { connect(&desk, "restored") });
    let live =
        || runtime.block_on(client.committee("treasury".parse().unwrap())).unwrap().epoch.number();
    let (code, said) = std::thread::scope(|scope| {
        let prover = scope
            .spawn(|| desk.run(&format!("{UNPINNED} committee prove chain.json --timeout 120s")));
        while live() == 1 && !prover.is_finished() {}
        close_proving(&desk, "restored");
        prover.join().unwrap()
    });
    let reached = live();
    assert_eq!(code, if reached == 100 { 0 } else { 10 }, "{said}");
    assert!(said.contains(&format!("treasury is at epoch {reached}")), "{said}");
}
