//! Neither a restore nor a new node opens a door that the fleet had shut.

#[cfg(feature = "outside-tools")]
mod clocks;

use crate::backup::{
    RESTORED, Stopper, UNPINNED, approve, connect, hand_the_fleet_to_dana, remove_carol,
};
use crate::desk::{Desk, ONE_NODE, treasury};
use quorate_client::ClusterFile;
use quorate_cluster::reserve_ports;
use quorate_crypto::SecretKey;
use quorate_protocol::fleet::{Order, SignedOrder};
use quorate_protocol::proof::{Chain, TimeReceipt};
use quorate_protocol::{
    Choice, Endorsement, Failure, Id, Link, MAX_EXACT_NUMBER, Proposal, Refusal, Signed, Subject,
    Vote, Wait, checked,
};
use serde_json::Value;
use std::{fs, sync::Arc};
use tokio::runtime::Runtime;

const BACK_UP: &str = "quorate fleet backup --out backup";
const OPS: &str = "the-token-of-the-operators";
const ACME: &str = "the-token-of-one-tenant";

pub fn lose_and_restore(desk: &Desk) -> Stopper<'_> {
    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    let stopper = Stopper(desk, "restored");
    desk.ok("quorate cluster up --dir restored");
    stopper
}

/// The same as release 0.3.0 did it. Such a fleet has no id, and takes new requests beside proofs.
fn lose_and_restore_without_an_id(desk: &Desk) -> Stopper<'_> {
    desk.ok("quorate cluster down --dir net");
    restore_without_an_id(desk)
}

fn restore_without_an_id(desk: &Desk) -> Stopper<'_> {
    desk.ok("quorate cluster restore --from backup --dir restored");
    let mut stand_ins: Value = checked::open(&desk.read("restored/stand-ins.json")).unwrap().value;
    stand_ins.as_object_mut().unwrap().remove("restore").unwrap();
    desk.write("restored/stand-ins.json", stand_ins.to_string());
    let network = stand_ins["earlier"]["network"].as_str().unwrap();
    desk.ok("sed -i /^restore/d restored/cluster.toml");
    desk.ok(&format!("sed -i 's/network .*/network {network}/' restored/nodes/*/data/owner*"));
    let path = desk.path("restored/nodes/0/node.peers.json");
    let mut peers: Value = checked::open(&fs::read_to_string(&path).unwrap()).unwrap().value;
    peers["network"] = stand_ins["earlier"]["network"].take();
    fs::write(path, checked::seal(&peers)).unwrap();
    let stopper = Stopper(desk, "restored");
    desk.ok("quorate cluster up --dir restored");
    stopper
}

fn key(desk: &Desk, file: &str) -> SecretKey {
    quorate_keys::read_secret_key(desk.path(file), quorate_keys::no_passphrase).unwrap()
}

fn approval(proposal: &Signed<Proposal>, by: &SecretKey) -> Endorsement {
    let Proposal { next, .. } = &proposal.body;
    let vote =
        Vote::message_for(Subject::Proposal, &next.parent(), &proposal.body.id(), Choice::Approve);
    Endorsement::new(by, &vote)
}

/// The proposal of a saved chain's second epoch, and that chain with one more approval of it.
pub fn with_a_vote_added(desk: &Desk, file: &str, by: &str) -> (Id, String) {
    let mut chain: Chain = serde_json::from_str(&desk.read(file)).unwrap();
    let Link::Rotation { proposal, approvals, .. } = Arc::make_mut(&mut chain.links[1]) else {
        panic!("epoch 2 comes from a rotation")
    };
    approvals.push(approval(proposal, &key(desk, by)));
    (proposal.body.id(), serde_json::to_string(&chain).unwrap())
}

#[test]
fn a_true_chain_with_a_vote_added_is_refused_and_stops_no_node() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    remove_carol(&desk, "treasury");
    let _stopper = lose_and_restore(&desk);
    for extra in ["dana.key", "bob.key"] {
        let (id, padded) = with_a_vote_added(&desk, "treasury.json", extra);
        let show = format!("{UNPINNED} rotation show treasury {id}");
        desk.write("padded.json", padded);
        desk.exits(3, &format!("{UNPINNED} committee prove padded.json"), "not have been counted");
        desk.exits(
            1,
            "quorate cluster restore --from backup --dir x --chain padded.json",
            "counted",
        );
        desk.exits(6, &show, "interrupted");
    }
    desk.exits(0, &format!("{UNPINNED} committee prove treasury.json"), "at epoch 2");
}

#[test]
fn the_fleet_committee_closes_proving_for_good() {
    let desk = treasury("--nodes 3 --shards 2 --threads 1");
    desk.json(BACK_UP);
    remove_carol(&desk, "treasury");
    let _stopper = lose_and_restore(&desk);
    desk.exits(3, &format!("{UNPINNED} fleet close-proving -k alice.key -y"), "");
    desk.json(&format!("{UNPINNED} fleet close-proving -k net/fleet/operator.key"));
    for _and_after_a_power_cut in 0..2 {
        desk.exits(3, &format!("{UNPINNED} committee prove treasury.json"), "takes no more proofs");
        desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    }
    desk.json(&format!("{UNPINNED} fleet backup --out second"));
    let again = "quorate cluster restore --from second --dir again --chain treasury.json";
    desk.exits(1, again, "was not open between the backup and the restore");
}

#[test]
fn a_rival_chain_is_refused_however_far_the_restored_committee_has_gone() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    remove_carol(&desk, "treasury");
    let _stopper = lose_and_restore_without_an_id(&desk);
    for change in ["--threshold 1", "--threshold 2"] {
        desk.json(&format!(
            "{UNPINNED} rotation propose treasury {change} --approve -k alice.key -k bob.key"
        ));
        desk.exits(3, &format!("{UNPINNED} committee prove treasury.json"), "another epoch 2");
    }
}

/// Only the fleet committee opens anything on a fleet that is on hold.
#[test]
fn a_proof_interrupts_what_a_removed_key_has_opened_on_the_restored_fleet() {
    let operator = "net/fleet/operator.key";
    for (has_id, committee, removed) in
        [(false, "treasury", "carol.key"), (true, "fleet", operator)]
    {
        let desk = treasury(ONE_NODE);
        desk.json(BACK_UP);
        remove_carol(&desk, "treasury");
        hand_the_fleet_to_dana(&desk);
        desk.ok("quorate committee history fleet --out fleet.json");
        let _stopper =
            if has_id { lose_and_restore(&desk) } else { lose_and_restore_without_an_id(&desk) };
        let theft = format!("{UNPINNED} decision open {committee} theft -k {removed}");
        let stolen = desk.id(&theft);
        let show = format!("{UNPINNED} decision show {committee} {stolen}");
        assert_eq!(desk.json(&show)["outcome"], "open");
        desk.ok(&format!("{UNPINNED} committee prove {committee}.json"));
        assert_eq!(desk.json(&show)["outcome"], "interrupted");
        desk.exits(3, &format!("{theft} --yes --json"), "not_an_opener");
    }
}

#[test]
fn what_a_restore_lost_exits_as_unknown_and_never_as_refused() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    let id = approve(&desk, "");
    let genesis = crate::holds::chosen(&desk, "treasury").head().genesis();
    let _stopper = lose_and_restore(&desk);
    let wait = &*format!("decision wait --genesis {genesis}");
    for read in [wait, "decision show", "decision certificate", "rotation wait"] {
        for id in [&id, &id[..12]] {
            desk.exits(6, &format!("{UNPINNED} {read} treasury {id}"), "interrupted");
        }
    }
    for list in
        ["decision list treasury --all", "rotation list treasury --all", "key signed bob.pub"]
    {
        for form in ["", "--json"] {
            desk.exits(6, &format!("{UNPINNED} {list} {form}"), "incomplete");
        }
    }
}

#[test]
fn the_key_of_a_lost_node_gets_no_takeover_past_a_lock_or_a_veto() {
    let found = |quorate: &str, name: &str| {
        format!(
            "{quorate} committee found {name} alice.pub bob.pub carol.pub --threshold 2 \
             --rotation-delay 30d --veto-threshold 1 -k alice.key -k bob.key -k carol.key"
        )
    };
    let propose = |quorate: &str, name: &str| {
        format!(
            "{quorate} rotation propose {name} --remove carol --approve -k alice.key -k bob.key"
        )
    };
    let desk = treasury(ONE_NODE);
    ["old", "waiting"].iter().for_each(|name| drop(desk.json(&found("quorate", name))));
    let waiting = desk.id(&propose("quorate", "waiting"));
    desk.json(BACK_UP);
    let _stopper = lose_and_restore_without_an_id(&desk);
    desk.json(&found(UNPINNED, "new"));
    let vetoed = |name| {
        let id = desk.id(&propose(UNPINNED, name));
        desk.json(&format!("{UNPINNED} rotation veto {name} {id} -k carol.key"));
        id
    };

    let (lost, runtime) = (key(&desk, "net/nodes/0/node.key"), Runtime::new().unwrap());
    let client = runtime.block_on(async { connect(&desk, "restored") });
    for (name, id, why) in [
        ("new", vetoed("new"), "activated after the restore"),
        ("old", vetoed("old"), "was not open between"),
        ("waiting", waiting, "delay cannot have passed"),
    ] {
        let (name, id) = (name.parse().unwrap(), id.parse().unwrap());
        let proposal = runtime.block_on(client.proposal(name, id)).unwrap().proposal;
        let approvals =
            ["alice.key", "bob.key"].map(|it| approval(&proposal, &key(&desk, it))).into();
        let (wait, activated_ms) = (Some(Wait { approved_ms: 1, vetoes: vec![] }), Some(1 << 40));
        let links = vec![Arc::new(Link::Rotation { proposal, approvals, wait, activated_ms })];
        let receipt = Endorsement::new(&lost, &TimeReceipt::message(&links));
        let time_receipts = vec![TimeReceipt { first: 2, last: 2, receipt }];
        let receipt = Endorsement::new(&lost, &Chain::receipt_message(links[0].epoch()));
        let proved = runtime.block_on(client.prove(Chain {
            links,
            receipt,
            live: 2,
            time_receipts,
            births: Vec::new(),
        }));
        assert!(
            proved.as_ref().is_err_and(|it| it.to_string().contains(why)),
            "{name}: {proved:?}"
        );
        assert_eq!(desk.json(&format!("{UNPINNED} committee show {name}"))["epoch"], 1);
    }
}

/// The HTTP status of a read of `committee` with this token, on the node `only` of the network in `dir`.
fn read_with(desk: &Desk, dir: &str, only: usize, token: &str, committee: &str) -> i32 {
    let file = ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap();
    let address = format!("{}/v1/committees/{committee}", file.nodes[only].address);
    let (scheme, ca) = file
        .ca_file
        .map_or(("http", String::new()), |_| ("https", format!("--cacert {dir}/ca.pem")));
    let curl = format!(
        "curl -s -o /dev/null -w '%{{http_code}}' -H 'Authorization: Bearer {}'",
        token.trim()
    );
    desk.ok(&format!("{curl} {ca} {scheme}://{address}")).parse().unwrap()
}

#[track_caller]
fn assert_access(desk: &Desk, dir: &str, node: usize, dropped: &str) {
    assert_tokens(desk, dir, node, [OPS, ACME, dropped]);
}

/// The credentials keep their scopes, and no token that they had is let in.
#[track_caller]
fn assert_new_tokens(desk: &Desk, dir: &str) {
    let [ops, acme] = ["ops", "acme"].map(|name| desk.read(&format!("{dir}/tokens/{name}")));
    [OPS, ACME].into_iter().for_each(|old| assert_tokens(desk, dir, 0, [&ops, &acme, old]));
}

#[track_caller]
fn assert_tokens(desk: &Desk, dir: &str, node: usize, [ops, acme, dropped]: [&str; 3]) {
    let read = |token: &str, committee| read_with(desk, dir, node, token, committee);
    let stands_for_ops = format!("sha256:{}", quorate_crypto::Hash::of(ops.trim().as_bytes()));
    let codes = [ops, acme, dropped, &stands_for_ops].map(|token| read(token, "fleet"));
    assert_eq!((codes, read(acme, "acme-1")), ([200, 403, 401, 401], 404), "node {node} of {dir}");
}

/// Has the nodes in `dir` take two named credentials, and no other token.
pub fn use_named_credentials(desk: &Desk, dir: &str) {
    let ops = format!("[ops]\ntokens = ['{OPS}']\nread = ['*']\nwrite = ['*']\n");
    let acme = format!("[acme]\ntokens = ['{ACME}']\nread = ['acme-']\nquota.connections = 9\n");
    desk.write(&format!("{dir}/credentials.toml"), ops + &acme);
    let setting = "credentials_file = \"../../credentials.toml\"";
    desk.ok(&format!("sed -i -e '/^token_file/d' -e '1i {setting}' {dir}/nodes/*/node.toml"));
    desk.ok(&format!("sed -i -e '/^token_file/d' -e '1i token = \"{OPS}\"' {dir}/cluster.toml"));
}

pub fn fleet_file(head: &str) -> String {
    let mut pairs = std::iter::repeat_with(|| reserve_ports(2).unwrap());
    let port = pairs.find(|pair| pair[0] + 1 == pair[1]).unwrap()[0];
    format!("{head}\nthreads = 1\n[[machine]]\nhost = '127.0.0.1'\nzone = 'a'\nbase_port = {port}")
}

#[test]
fn new_and_restored_machines_let_in_whom_the_fleet_does() {
    const MACHINE: &str = "machines/127.0.0.1";
    let desk = Desk::new();
    let dirs =
        ["first".into(), format!("out/{MACHINE}"), format!("moved/{MACHINE}"), "restored".into()];
    let _stoppers = dirs.each_ref().map(|dir| Stopper(&desk, dir));
    desk.write("fleet.toml", fleet_file("replicas = 1\nshards = 1"));
    desk.ok(&format!("quorate cluster found fleet.toml --out out && cp -R out/{MACHINE} first"));
    desk.ok(&format!("rm -r out/{MACHINE}"));
    let dropped = desk.read("out/client.token");
    use_named_credentials(&desk, "first");
    desk.ok("cp first/cluster.toml out/ && quorate cluster up --dir first");
    desk.json(&format!("{BACK_UP} --cluster out/cluster.toml"));
    assert!(!desk.read("backup/backup.json").contains("the-token"));

    desk.write("more.toml", fleet_file(""));
    desk.ok(&format!(
        "quorate cluster prepare --dir out more.toml && quorate cluster start --dir out/{MACHINE}"
    ));
    desk.json(
        "quorate fleet add out/joining.json -k out/fleet/operator.key --cluster out/cluster.toml",
    );
    desk.ok("quorate fleet status --healthy --wait 120s --cluster out/cluster.toml");
    assert_access(&desk, "out", 1, &dropped);

    desk.write("new.toml", fleet_file(""));
    desk.ok("quorate cluster restore --from backup --dir moved --fleet new.toml");
    desk.ok(&format!("quorate cluster up --dir moved/{MACHINE}"));
    assert_new_tokens(&desk, "moved");
    assert_eq!(read_with(&desk, "moved", 0, &dropped, "fleet"), 401);
    let new_token = desk.read("moved/client.token");
    assert_eq!(read_with(&desk, "moved", 0, &new_token, "fleet"), 200);
    desk.ok(
        "quorate cluster restore --from backup --dir restored && quorate cluster up --dir restored",
    );
    assert_new_tokens(&desk, "restored");
    assert_eq!(read_with(&desk, "restored", 0, &dropped, "fleet"), 401);
}

#[test]
fn a_local_cluster_grows_with_its_credentials_and_only_while_its_nodes_agree_on_them() {
    let desk = Desk::with_cluster("--nodes 1 --replicas 1 --shards 1 --threads 1", &[]);
    desk.cluster().down().unwrap();
    use_named_credentials(&desk, "net");
    desk.ok("quorate cluster up --dir net && quorate cluster grow --dir net --nodes 1");
    assert_access(&desk, "net", 1, "a-token-that-nobody-has");

    desk.ok(
        "quorate cluster stop --dir net 1 && sed -i /^credentials_file/d net/nodes/1/node.toml",
    );
    desk.ok("quorate cluster up --dir net");
    desk.exits(
        6,
        "quorate fleet status --healthy --wait 1s --cluster net/cluster.toml",
        "other tokens",
    );
    desk.exits(
        1,
        "quorate cluster grow --dir net --nodes 1",
        "nodes 0 and 1 have different tokens",
    );
}

#[test]
fn an_executor_pays_nothing_that_it_held_for_a_freeze_which_a_restore_has_lost() {
    let desk = treasury(ONE_NODE);
    desk.id("quorate decision open treasury stolen --approve -k carol.key -k alice.key");
    desk.json(BACK_UP);
    desk.json("quorate key revoke carol.pub --freeze -k alice.key -k bob.key");
    desk.json("quorate committee history treasury --times --out treasury.json");
    let executor = |options: &str| {
        format!(
            "quorate executor --state state.json --once --from-start --allow-gaps {options} -- touch paid"
        )
    };
    desk.exits(11, &executor(""), "frozen in epoch 3");
    let _stopper = lose_and_restore(&desk);
    desk.exits(7, &executor(RESTORED), "rewind");
    desk.json(&format!("{UNPINNED} committee prove treasury.json"));
    desk.exits(11, &executor(RESTORED), "frozen in epoch 3");
    assert!(!desk.path("paid").exists());
}

/// The orders that made the fleet's roster. The client has verified them.
fn orders_of(desk: &Desk, dir: &str) -> Vec<Arc<SignedOrder>> {
    let roster = async { connect(desk, dir).roster().await.unwrap() };
    Runtime::new().unwrap().block_on(roster).0.orders.clone()
}

/// Whoever may read an order can carry it over, with no key, and can change what it says of its fleet.
#[track_caller]
fn assert_is_no_order_for(desk: &Desk, dir: &str, order: &SignedOrder) {
    let restore = ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap().id_in_orders();
    let refusal = |order| {
        let answer =
            Runtime::new().unwrap().block_on(async { connect(desk, dir).order(order).await });
        let Err(Failure::Refused(refusal)) = answer else { panic!("{dir} says {answer:?}") };
        refusal
    };
    assert!(refusal(order.clone()).to_string().contains("signed for another fleet"));
    let relabelled = refusal(SignedOrder { restore, ..order.clone() });
    assert_eq!(relabelled, Refusal::BadSignature);
}

/// By the founding operator.
pub fn signed_for(desk: &Desk, dir: &str, order: Order) -> SignedOrder {
    let file = ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap();
    let order = SignedOrder::unsigned(order, file.fleet_genesis, MAX_EXACT_NUMBER);
    let mut order = SignedOrder { restore: file.restore, ..order };
    order.approvals.push(Endorsement::new(&key(desk, "net/fleet/operator.key"), &order.message()));
    order
}

fn restore_beside<'a>(desk: &'a Desk, backup: &str, dir: &'static str) -> Stopper<'a> {
    let stopper = Stopper(desk, dir);
    desk.ok(&format!("quorate cluster restore --from {backup} --dir {dir}"));
    desk.ok(&format!("quorate cluster up --dir {dir}"));
    stopper
}

fn set_retention(desk: &Desk, dir: &str, span: &str) {
    let how = format!("-k net/fleet/operator.key --yes --timeout 60s --cluster {dir}/cluster.toml");
    desk.ok(&format!("quorate fleet retention {span} {how}"));
}

#[test]
fn an_order_that_was_given_to_a_drill_changes_nothing_on_the_live_fleet() {
    let desk = treasury(ONE_NODE);
    desk.ok(BACK_UP);
    let _stopper = restore_beside(&desk, "backup", "restored");
    set_retention(&desk, "restored", "1h");
    assert_is_no_order_for(&desk, "net", &orders_of(&desk, "restored")[0]);
    assert_eq!(orders_of(&desk, "net"), []);
}

#[test]
fn a_fleet_that_was_restored_without_an_id_shares_no_order_with_the_one_that_it_came_from() {
    let desk = treasury(ONE_NODE);
    desk.ok(BACK_UP);
    let _stopper = restore_without_an_id(&desk);
    let order = format!(
        "quorate fleet retention 1h -k net/fleet/operator.key --yes --timeout 60s {RESTORED}"
    );
    let refusal = desk.exits(3, &order, "signed for another fleet");
    let line = refusal.split('`').find(|it| it.starts_with("orders_for")).unwrap();
    desk.write("restored/cluster.toml", format!("{line}\n{}", desk.read("restored/cluster.toml")));

    set_retention(&desk, "net", "90d");
    assert_is_no_order_for(&desk, "restored", &orders_of(&desk, "net")[0]);
    desk.ok(&order);
    assert_is_no_order_for(&desk, "net", &orders_of(&desk, "restored")[0]);
    desk.ok(&format!("quorate fleet backup --out second {RESTORED}"));
}

#[test]
fn an_order_that_closes_the_proving_of_one_restore_leaves_another_on_hold() {
    let desk = treasury(ONE_NODE);
    desk.ok(BACK_UP);
    let _stoppers = ["drill", "restored"].map(|dir| restore_beside(&desk, "backup", dir));
    desk.ok("quorate cluster down --dir net");
    let order = signed_for(&desk, "drill", Order::CloseProving {});
    let close = async { connect(&desk, "drill").order(order.clone()).await.unwrap() };
    Runtime::new().unwrap().block_on(close);
    approve(&desk, "--cluster drill/cluster.toml");

    assert_is_no_order_for(&desk, "restored", &order);
    desk.exits(3, &format!("{UNPINNED} decision open treasury pay -k bob.key -y"), "nothing new");
}

#[test]
fn a_fleet_that_was_restored_twice_keeps_the_orders_of_all_three_and_takes_only_its_own() {
    let desk = treasury(ONE_NODE);
    set_retention(&desk, "net", "90d");
    desk.ok(BACK_UP);
    let _first = restore_beside(&desk, "backup", "restored");
    set_retention(&desk, "restored", "80d");
    desk.ok(&format!("quorate fleet backup --out second {RESTORED}"));
    let _second = restore_beside(&desk, "second", "again");
    for dir in ["net", "restored"] {
        set_retention(&desk, dir, "1h");
        assert_is_no_order_for(&desk, "again", orders_of(&desk, dir).last().unwrap());
    }
    set_retention(&desk, "again", "70d");
    desk.ok("quorate cluster down --dir again && quorate cluster up --dir again");
    desk.ok("quorate fleet status --healthy --wait 120s --cluster again/cluster.toml");

    let id = |dir| ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap().restore;
    let orders = orders_of(&desk, "again");
    let ids = Vec::from_iter(orders.iter().map(|it| it.restore));
    assert_eq!(ids, [None, id("restored"), id("again")]);
    assert_is_no_order_for(&desk, "restored", &orders[2]);
}

#[test]
fn a_proof_heeds_the_genesis_that_is_given_and_pins_its_epoch() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    remove_carol(&desk, "treasury");
    let _stopper = lose_and_restore(&desk);
    let payer = "QUORATE_HOME=payer QUORATE_CLUSTER=restored/cluster.toml quorate committee";
    let other = "1".repeat(64);
    desk.exits(7, &format!("{payer} prove treasury.json --genesis {other}"), "--genesis says");
    let homeless = payer.replace("payer", "treasury.json/home");
    desk.exits(1, &format!("{homeless} prove treasury.json"), "the chain was taken");
    desk.exits(0, &format!("{payer} prove treasury.json"), "at epoch 2");

    desk.ok("quorate cluster down --dir restored && rm -r restored");
    let _stopper = lose_and_restore(&desk);
    desk.exits(7, &format!("{payer} show treasury"), "epoch 2");
}

#[test]
fn a_restore_says_why_it_cannot_replace_a_directory_and_leaves_no_draft() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    desk.ok("mkdir -p place/disk && ln -s disk place/link");
    for (from, dir) in [("place/disk", "../link"), ("place/disk", ".")] {
        let restore =
            format!("cd {from} && quorate cluster restore --from ../../backup --dir {dir}");
        desk.exits(1, &restore, "a new directory inside it");
        // It says so before it reads anything.
        desk.exits(1, &restore.replace("/backup", "/unread"), "a new directory inside it");
        assert_eq!(desk.ok("find place | sort"), "place\nplace/disk\nplace/link\n");
    }
    desk.ok("quorate cluster restore --from backup --dir place/link/fleet");
    desk.ok("mkdir here && cd here && quorate cluster restore --from ../backup --dir ../here");
}

#[test]
fn the_draft_of_a_restore_that_was_cut_off_is_in_sight_and_the_next_removes_it() {
    let desk = treasury(ONE_NODE);
    desk.json(BACK_UP);
    let restore = "quorate cluster restore --from backup --dir place/fleet";
    // Its first write is fatal.
    desk.ok(&format!("! (ulimit -c 0 && ulimit -f 0 && {restore})"));
    assert!(desk.ok("ls place").starts_with("fleet.unfinished-restore-"));
    desk.ok(restore);
    assert_eq!(desk.ok("ls -A place"), "fleet\n");
}
