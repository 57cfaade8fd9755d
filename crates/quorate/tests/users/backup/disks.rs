//! A restored directory is a disk like any other.

use super::{RESTORED, Stopper, approve};
use crate::desk::{Desk, treasury};
use quorate_protocol::checked;
use serde_json::Value;

const START: &str = "quorate cluster start --dir restored";
const STOP: &str = "quorate cluster down --dir restored";

/// A fleet that has been restored and has never started, and an approval in its backup.
fn restored() -> (Desk, String) {
    let desk = treasury("--nodes 3 --shards 2 --threads 1");
    let id = approve(&desk, "--timeout 60s");
    desk.ok("quorate fleet backup --out backup --timeout 60s && quorate cluster down --dir net");
    desk.ok("quorate cluster restore --from backup --dir restored");
    (desk, id)
}

fn on_each(desk: &Desk, script: &str) {
    desk.ok(&format!("for node in restored/nodes/*; do (cd $node && {script}) || exit; done"));
}

#[track_caller]
fn assert_verdict(desk: &Desk, verdict: &str) {
    for node in 0..3 {
        let said =
            desk.run(&format!("quorate disk inspect --config restored/nodes/{node}/node.toml"));
        assert!(said.1.starts_with(verdict), "{said:?}");
    }
}

#[test]
fn a_restored_fleet_waits_for_its_disks_whatever_lies_in_their_places_and_then_has_everything() {
    let (desk, id) = restored();
    let _stopper = Stopper(&desk, "restored");
    on_each(&desk, "test ! -e data/new && mv data disk && mkdir data && touch data/new");
    assert_verdict(&desk, "empty");
    desk.ok(START);
    let status = format!("quorate fleet status {RESTORED}");
    let waits = |_| desk.run(&format!("sleep 0.2; {status}")).1.contains("to be mounted");
    assert!((0..600).any(waits), "{:?}", desk.run(&status));
    desk.ok(STOP);

    on_each(&desk, "rm -r data && mv disk data");
    assert_verdict(&desk, "own");
    desk.ok("quorate cluster up --dir restored");
    let shown = desk.json(&format!("quorate decision show treasury {id} {RESTORED} --timeout 60s"));
    assert_eq!(shown["outcome"], "approved");
}

#[test]
fn the_files_of_a_restore_do_not_count_once_their_node_has_run() {
    let (desk, _) = restored();
    let _stopper = Stopper(&desk, "restored");
    on_each(&desk, "cp -a data deployed && cp node.peers.json deployed.json");
    desk.ok(&format!("quorate cluster up --dir restored && {STOP}"));
    assert_verdict(&desk, "own");
    on_each(&desk, "cp -a deployed/. data");
    assert_verdict(&desk, "mixed");
    on_each(&desk, "cp deployed.json node.peers.json");
    assert_verdict(&desk, "mixed");
}

/// Gives a restored node the marks and the list that release 0.10.0 wrote. That made no `log/` without a replica.
fn mark_as_the_last_release(desk: &Desk, node: u32) {
    desk.ok(&format!(
        "cd restored/nodes/{node}/data && rm id-* swept* */swept && touch new blank && find . -type d -empty -delete"
    ));
    let path = format!("restored/nodes/{node}/node.peers.json");
    let mut list = checked::open::<Value>(&desk.read(&path)).unwrap().value;
    list.as_object_mut().unwrap().remove("own_directory").unwrap();
    desk.write(&path, checked::seal(&list));
}

#[test]
fn a_restore_of_the_last_release_needs_a_log_only_where_it_has_a_replica() {
    let desk = treasury("--nodes 7 --replicas 3 --shards 1 --threads 1");
    let id = approve(&desk, "--timeout 60s");
    desk.ok("quorate fleet backup --out backup --timeout 60s && quorate cluster down --dir net");
    desk.ok("quorate cluster restore --from backup --dir restored");
    let _stopper = Stopper(&desk, "restored");
    let mut replicas = 0;
    for node in 0..7 {
        mark_as_the_last_release(&desk, node);
        let home = format!("restored/nodes/{node}");
        let verdict = || desk.run(&format!("quorate disk inspect --config {home}/node.toml")).1;
        assert!(verdict().starts_with("first"), "{}", verdict());
        if desk.run(&format!("mv {home}/data/log aside")).0 == 0 {
            assert!(verdict().starts_with("empty"), "{}", verdict());
            desk.ok(&format!("mv aside {home}/data/log"));
            replicas += 1;
        }
    }
    assert_eq!(replicas, 3);
    desk.ok("quorate cluster up --dir restored");
    let shown = desk.json(&format!("quorate decision show treasury {id} {RESTORED} --timeout 60s"));
    assert_eq!(shown["outcome"], "approved");
}
