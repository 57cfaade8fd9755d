//! Exports from fleets whose clocks were wrong.

use super::time;
use crate::backup::{approve, remove_carol};
use crate::desk::{Desk, treasury};

/// A time that is seconds away from all that happens before and after.
fn quiet_moment(desk: &Desk) -> String {
    desk.ok("sleep 3");
    let now = time(jiff::Timestamp::now().as_millisecond());
    desk.ok("sleep 3");
    now
}

#[test]
fn one_slow_clock_beside_two_stopped_nodes_hides_no_approval_and_no_signer() {
    let desk = treasury("--nodes 5 --shards 1 --threads 1");
    let cluster = desk.cluster();
    let slow = [
        ("LD_PRELOAD", quorate_bench::LIBFAKETIME),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME", "-1h"),
    ];
    cluster.stop(2).unwrap();
    cluster.set_environment(2, slow.map(|(name, value)| (name, value.into())).into());
    cluster.start(2).unwrap();
    desk.ok("quorate fleet status --healthy --wait 120s && sleep 3");
    (0..2).for_each(|id| cluster.kill(id).unwrap());

    let before = quiet_moment(&desk);
    approve(&desk, "--timeout 60s");
    remove_carol(&desk, "treasury");
    let export =
        desk.json(&format!("quorate audit export treasury --since {before} --out a.jsonl"));
    let shown = desk.json(&format!("quorate committee show treasury --at {before}"));
    assert_eq!([&export["certificates"], &shown["epoch"]], [1, 1]);
}
