//! The commands tell an operator what is in the way.

use crate::backup::{RESTORED, Stopper};
use crate::desk::treasury;

const SIGNED: &str = "--key net/fleet/operator.key --yes --timeout 60s";

#[test]
fn giving_up_one_of_two_dead_nodes_after_a_power_cut_names_the_other() {
    let desk = treasury("--nodes 5 --shards 2 --threads 1");
    (0..5).for_each(|id| desk.cluster().kill(id).unwrap());
    desk.ok("quorate cluster start --dir net 0 1 2");
    desk.ok("until quorate fleet status | grep 'revive --dir DIR 3,4'; do sleep 0.2; done");

    desk.exits(1, "quorate cluster revive --dir net 3", "would wait for nodes [4]");
    assert!(!desk.path("net/reviving.json").exists());
    desk.exits(0, "quorate fleet write-off 3 --out one.json", "will wait for node 4");
    assert!(!desk.ok("quorate fleet write-off 3,4 --out both.json").contains("will wait"));

    desk.ok("quorate cluster revive --dir net 3,4");
    desk.ok("quorate fleet status --healthy --wait 120s");
}

#[test]
fn the_status_of_a_restored_fleet_says_that_it_is_on_hold_until_proving_is_closed() {
    let desk = treasury("--nodes 1 --shards 2 --threads 1");
    let _stopper = Stopper(&desk, "restored");
    let is_on_hold =
        |of| desk.ok(&format!("quorate fleet status --wait 60s {of}")).contains("on hold");
    desk.ok("quorate fleet backup --out backup");
    desk.ok("quorate cluster restore --from backup --dir restored");
    desk.ok("quorate cluster up --dir restored");
    assert!(is_on_hold(RESTORED) && !is_on_hold(""));

    desk.ok("quorate cluster down --dir net");
    desk.ok(&format!("quorate fleet close-proving {SIGNED} {RESTORED}"));
    assert!(!is_on_hold(RESTORED));
}

#[test]
fn an_order_that_ends_a_drain_says_so() {
    let desk = treasury("--nodes 1 --shards 1 --threads 1");
    desk.exits(0, &format!("quorate fleet drain 0 --for 1h {SIGNED}"), "drain node 0 until");
    desk.exits(0, &format!("quorate fleet drain 0 --for 0s {SIGNED}"), "end the drain of node 0");
}
