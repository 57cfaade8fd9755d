//! Exports from fleets whose clocks were wrong.

use super::time;
use crate::backup::{RESTORED, Stopper, UNPINNED, approve, remove_carol};
use crate::desk::{Desk, treasury};

fn now() -> String {
    time(jiff::Timestamp::now().as_millisecond())
}

/// A time that is seconds away from all that happens before and after.
fn quiet_moment(desk: &Desk) -> String {
    desk.ok("sleep 3");
    let now = now();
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

#[test]
fn a_backup_under_a_fast_clock_bars_exports_of_what_was_lost_and_of_nothing_later() {
    let desk = treasury("--nodes 1 --shards 1");
    let _stopper = Stopper(&desk, "restored");
    let start_and_set_back = |dir| {
        let wait = format!("until grep -rq \"setting it back\" {dir}/nodes/0; do sleep 0.1; done");
        desk.ok(&format!("quorate cluster up --dir {dir} && timeout 120 sh -c '{wait}'"));
    };
    let library = quorate_bench::LIBFAKETIME;
    let clock = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=+400d");
    desk.ok(&format!("quorate cluster down --dir net && {clock} quorate cluster up --dir net"));
    desk.json("quorate fleet backup --out backup");
    desk.ok("quorate cluster down --dir net");
    start_and_set_back("net");
    let lost = now();
    approve(&desk, "");
    let lost = format!("--since {lost} --until {}", now());
    desk.ok("quorate cluster down --dir net");
    desk.ok("quorate cluster restore --from backup --dir restored");
    start_and_set_back("restored");
    let on_hold = format!("--since {}", now());
    desk.json(&format!("quorate fleet close-proving -k net/fleet/operator.key {RESTORED}"));

    let export = |period| format!("{UNPINNED} audit export treasury {period} --out a.jsonl");
    while desk.exits(3, &export(&on_hold), "nothing is written").contains("close-proving") {}
    desk.exits(3, &export(&lost), "lost data");
    desk.ok(&export(&format!("--since {}", quiet_moment(&desk))));
}
