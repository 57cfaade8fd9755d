//! Follows `docs/backup.md`: a backup under load, the loss of every node, and a restore elsewhere.

mod ages;
mod cuts;
mod disks;
mod long_chains;
mod old_copies;
mod paused;
mod shelved;

use crate::desk::{BINARY, Desk, ONE_NODE, treasury};
use anyhow::Result;
use quorate_client::{Client, ClusterFile, Options};
use quorate_cluster::{LocalCluster, reserve_ports};
use quorate_crypto::SecretKey;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Config, Endorsement, Failure, Id, Link, Member, Name, Open, Payload, Refusal, Subject,
    Vote,
};
use serde_json::Value;
use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

const PAGE: &str = include_str!("../../../../docs/backup.md");
pub const RESTORED: &str = "--cluster restored/cluster.toml";
/// The command on a machine that has seen no chain.
pub const UNPINNED: &str = "QUORATE_HOME=elsewhere QUORATE_CLUSTER=restored/cluster.toml quorate";

type Approvals = Arc<Mutex<Vec<(Name, Id)>>>;

/// Stops the nodes in a directory of the desk.
pub struct Stopper<'a>(pub &'a Desk, pub &'a str);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        if let Ok(cluster) = LocalCluster::open(BINARY.as_ref(), &self.0.path(self.1)) {
            cluster.down().ok();
            for node in cluster.status().into_iter().filter(|_| std::thread::panicking()) {
                println!(
                    "new node {}:\n{}",
                    node.id,
                    fs::read_to_string(node.log).unwrap_or_default()
                );
            }
        }
    }
}

pub fn connect(desk: &Desk, dir: &str) -> Client {
    let file = ClusterFile::load(desk.path(dir).join("cluster.toml")).unwrap();
    Client::new(&file, Options { deadline: Duration::from_secs(60), ..Options::default() }).unwrap()
}

/// Approves decisions, and withdraws as many: each withdrawal puts a mark in the ledger.
async fn work(client: Client, number: u8, approvals: Approvals) -> Result<()> {
    let (committee, key) = (format!("load-{number}").parse()?, SecretKey::from_seed([number; 32]));
    let config = Config::new(vec![Member::voter(committee, key.public_key())], 1);
    let genesis = client.first_epoch(committee, config).await?;
    let live = client.found(Link::found(genesis, [&key])).await?;
    for choice in [Choice::Approve, Choice::Withdraw].into_iter().cycle() {
        let (terms, payload) =
            (quorate_client::terms(&live, 600_000), Payload(vec![number; 200].into()));
        let open = Open {
            committee,
            genesis: live.epoch.genesis(),
            opener: key.public_key(),
            terms,
            payload,
            reference: None,
            rule: None,
        };
        let id = open.id();
        client.open_without_reference(open.sign(&key)).await?;
        let tally =
            client.vote(Vote::sign(Subject::Decision, &live.epoch, id, choice, &key)).await?;
        if tally.outcome == Outcome::Approved {
            approvals.lock().unwrap().push((committee, id));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

fn wait_for(approvals: &Approvals, count: usize) -> usize {
    let deadline = Instant::now() + Duration::from_secs(120);
    while approvals.lock().unwrap().len() < count {
        assert!(Instant::now() < deadline, "the load has stopped");
        std::thread::sleep(Duration::from_millis(20));
    }
    approvals.lock().unwrap().len()
}

pub fn remove_carol(desk: &Desk, committee: &str) {
    desk.json(&format!(
        "quorate rotation propose {committee} --remove carol --approve -k alice.key -k bob.key"
    ));
    desk.ok(&format!("quorate committee history {committee} --out {committee}.json"));
}

pub fn hand_the_fleet_to_dana(desk: &Desk) {
    let rekey = "quorate rotation propose fleet --rekey operator=dana.pub --approve";
    let id = desk.id(&format!("{rekey} -k net/fleet/operator.key"));
    desk.json(&format!("quorate rotation consent fleet {id} -k dana.key"));
}

/// Lets the fleet that was restored into `dir` take new requests.
pub fn close_proving(desk: &Desk, dir: &str) {
    desk.json(&format!(
        "QUORATE_HOME=elsewhere quorate fleet close-proving -k net/fleet/operator.key -c {dir}/cluster.toml --timeout 60s"
    ));
}

/// The step that ends the hold of a restore in `treasury`.
pub fn pardon_the_loss(desk: &Desk) {
    let keys = "-k alice.key -k bob.key";
    desk.json(&format!(
        "quorate rotation propose treasury --pardon lost --approve {keys} {RESTORED}"
    ));
}

pub fn approve(desk: &Desk, options: &str) -> String {
    desk.id(&format!(
        "quorate decision open treasury pay --approve -k alice.key -k bob.key {options}"
    ))
}

#[test]
fn a_restore_is_a_loss_to_an_executor_whether_it_was_behind_the_backup_or_ahead() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    let executor = |state: &str, options: &str| {
        format!("quorate executor --state {state} --once {options} -- sh -c 'cat >> {state}.given'")
    };
    desk.ok(&executor("behind", ""));
    // The restore interrupts these, under numbers that one executor has passed.
    let open = ["a", "b"].map(|it| desk.id(&format!("quorate decision open treasury {it}")));
    desk.json("quorate fleet backup --out backup");
    desk.json(&format!("quorate decision approve treasury {} -k alice.key -k bob.key", open[0]));
    desk.ok(&executor("ahead", "--from-start"));
    desk.ok(
        "quorate cluster down --dir net && quorate cluster restore --from backup --dir restored",
    );
    desk.ok("quorate cluster up --dir restored");
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);

    let paid = approve(&desk, RESTORED);
    for state in ["behind", "ahead", "new"] {
        desk.exits(6, &executor(state, &format!("{RESTORED} --from-start")), "has lost outcomes");
        desk.ok(&executor(state, &format!("{RESTORED} --allow-gaps")));
        assert_eq!(desk.read(&format!("{state}.given")).matches(&paid).count(), 1);
        desk.ok(&executor(state, RESTORED));
    }
}

#[test]
fn a_backup_under_load_outlives_every_node() {
    let desk = treasury("--nodes 6 --replicas 3 --shards 4 --threads 1");
    let _stopper = Stopper(&desk, "restored");
    desk.ok("quorate cluster grow --dir net --nodes 1 && quorate cluster remove --dir net 0");
    desk.json("quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 -k alice.key -k bob.key -k carol.key");
    let paid = approve(&desk, "");
    desk.ok(&format!("quorate decision certificate treasury {paid} > paid.json"));
    let pending = desk.id("quorate decision open treasury pending");

    let (runtime, approvals) = (Runtime::new().unwrap(), Approvals::default());
    let client = runtime.block_on(async { connect(&desk, "net") });
    let load =
        Vec::from_iter((0..8).map(|n| runtime.spawn(work(client.clone(), n, approvals.clone()))));
    wait_for(&approvals, 16);
    desk.json("quorate fleet backup --out backup");
    let before = wait_for(&approvals, 40);
    desk.follow(PAGE, "Backing up");
    let after = wait_for(&approvals, 0) + load.len();
    wait_for(&approvals, after + 16);
    assert!(load.iter().all(|task| !task.is_finished()));
    load.iter().for_each(|task| task.abort());

    desk.json(&format!("quorate decision withdraw treasury {pending}"));
    for committee in ["treasury", "vault"] {
        remove_carol(&desk, committee);
    }
    let cluster = desk.cluster();
    cluster.ids().into_iter().for_each(|id| cluster.kill(id).unwrap());
    desk.ok("mv net/fleet keys && rm -r net");
    desk.follow(PAGE, "Restoring");

    let approvals = approvals.lock().unwrap().clone();
    runtime.block_on(async {
        let client = connect(&desk, "restored");
        for (at, &(committee, id)) in approvals.iter().enumerate() {
            let outcome = match client.certificate(committee, id).await {
                Err(Failure::Refused(Refusal::Interrupted)) => Outcome::Interrupted,
                certificate => certificate.unwrap().outcome,
            };
            let is_right = match outcome {
                Outcome::Approved => at < after,
                outcome => outcome == Outcome::Interrupted && at >= before,
            };
            assert!(
                is_right,
                "approval {at} is {outcome}; the backup ran from {before} to {after}"
            );
        }
    });
    let shown = desk.json(&format!("quorate decision show treasury {pending} {RESTORED}"));
    assert_eq!(shown["outcome"], "interrupted");
    desk.ok(&format!("quorate verify treasury.json paid.json {RESTORED}"));
    desk.exits(3, &format!("quorate audit export treasury --out all.json {RESTORED}"), "is a gap");

    let theft = format!("{UNPINNED} decision open vault theft -k carol.key -y");
    desk.exits(3, &theft, "takes nothing new");
    desk.follow(PAGE, "Proving a later epoch");
    desk.exits(3, &format!("{theft} --json"), "not_an_opener");

    approve(&desk, RESTORED);
    desk.ok("mv keys restored/fleet && quorate cluster grow --dir restored --nodes 1");
    desk.ok(&format!("quorate fleet status --healthy --wait 60s {RESTORED}"));
}

#[test]
fn a_fleet_whose_committee_has_lost_its_keys_and_its_chain_is_restored_to_serve() {
    let desk = treasury(ONE_NODE);
    let _stopper = Stopper(&desk, "restored");
    desk.json("quorate fleet backup --out backup");
    hand_the_fleet_to_dana(&desk);
    remove_carol(&desk, "treasury");
    desk.ok("quorate cluster down --dir net && rm -r net");
    desk.follow(PAGE, "Without the fleet committee's keys");

    approve(&desk, RESTORED);
    let theft = format!("{UNPINNED} decision open treasury theft -k carol.key --yes --json");
    desk.exits(3, &theft, "not_an_opener");
    let history =
        async { connect(&desk, "restored").history("treasury".parse().unwrap(), None, 1).await };
    let gaps = Runtime::new().unwrap().block_on(history).unwrap().gaps;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(gaps.iter().all(|gap| gap.until_ms < now_ms + 60_000), "{gaps:?}");
}

#[test]
fn damage_is_found_and_a_second_backup_copies_only_what_is_new() {
    let desk = treasury(ONE_NODE);
    approve(&desk, "");
    let back_up = || desk.json("quorate fleet backup --out backup");
    let first = back_up();
    assert_eq!(first["new_bytes"], first["bytes"]);
    // Each store is a single file, to which the node adds a few batches after the last request.
    assert!((0..30).any(|_| back_up()["new_bytes"] == 0), "every backup copies something");
    remove_carol(&desk, "treasury");
    desk.exits(3, "quorate committee prove treasury.json", "was not restored");
    desk.cluster().down().unwrap();

    let manifest: Value = serde_json::from_str(&desk.read("backup/backup.json")).unwrap();
    for listing in [&manifest["logs"][0], &manifest["witness"]] {
        let name = format!("backup/files/{}", listing["files"][0]["stamp"].as_str().unwrap());
        let whole = fs::read(desk.path(&name)).unwrap();
        let flipped = (0..whole.len()).step_by(whole.len() / 7).map(|at| {
            let mut bytes = whole.clone();
            bytes[at] ^= 4;
            bytes
        });
        for spoilt in flipped.chain([whole[..whole.len() - 1].into()]) {
            desk.write(&name, &spoilt);
            desk.exits(1, "quorate fleet backup --verify backup", "");
            desk.exits(1, "quorate cluster restore --from backup --dir restored", "");
            assert!(
                !desk.path("restored").exists() && fs::read(desk.path(&name)).unwrap() == spoilt
            );
        }
        desk.write(&name, whole);
    }
    desk.ok("QUORATE_HOME=elsewhere quorate fleet backup --verify backup");
    desk.exits(1, "quorate cluster restore --from backup --dir net", "not empty");
}

#[test]
fn a_restore_behind_tls_takes_no_rival_chain_and_can_be_restored_in_turn() {
    let desk = treasury(ONE_NODE);
    let (_first, _second) =
        (Stopper(&desk, "restored/machines/127.0.0.1"), Stopper(&desk, "again"));
    desk.json("quorate fleet backup --out backup");
    remove_carol(&desk, "treasury");
    let mut pairs = std::iter::repeat_with(|| reserve_ports(2).unwrap());
    let port = pairs.find(|pair| pair[0] + 1 == pair[1]).unwrap()[0];
    desk.write(
        "fleet.toml",
        format!("[[machine]]\nhost = '127.0.0.1'\nzone = 'a'\nbase_port = {port}"),
    );
    desk.ok("quorate cluster restore --from backup --dir restored --fleet fleet.toml");
    desk.ok("quorate cluster up --dir restored/machines/127.0.0.1");

    let stranger = SecretKey::from_seed([9; 32]);
    let mut chain: Chain = serde_json::from_str(&desk.read("treasury.json")).unwrap();
    let message = Chain::receipt_message(chain.links[1].epoch());
    chain.receipt = Endorsement::new(&stranger, &message);
    let refusal =
        Runtime::new().unwrap().block_on(async { connect(&desk, "restored").prove(chain).await });
    let said = refusal.unwrap_err().to_string();
    assert!(
        said.contains("not signed by a trusted node") && said.contains("joined later"),
        "{said}"
    );

    desk.ok("quorate cluster down --dir net");
    close_proving(&desk, "restored");
    desk.json(&format!(
        "{UNPINNED} rotation propose treasury --remove bob --approve -k alice.key -k carol.key"
    ));
    desk.exits(3, &format!("{UNPINNED} committee prove treasury.json"), "another epoch 2");
    desk.json(&format!("{UNPINNED} fleet backup --out second"));
    let restore = "quorate cluster restore --from second --dir again";
    desk.exits(1, &format!("{restore} --chain treasury.json"), "another epoch 2");
    desk.ok(&format!("{restore} && quorate cluster up --dir again"));
    let show =
        "QUORATE_HOME=elsewhere quorate committee show treasury --cluster again/cluster.toml";
    assert_eq!(desk.json(show)["epoch"], 2);
}
