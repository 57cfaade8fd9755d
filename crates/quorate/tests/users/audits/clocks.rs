//! Exports from fleets whose clocks were wrong.

use super::{after_the_gaps, signers, time};
use crate::backup::{RESTORED, Stopper, UNPINNED, approve, remove_carol};
use crate::desk::{Desk, treasury};
use serde_json::{Value, json};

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

fn clock(offset: &str) -> String {
    let library = quorate_bench::LIBFAKETIME;
    format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME={offset}")
}

/// Carol is removed while two nodes of five are down, and so many of the others are an hour slow.
/// Returns who could sign before that, by the service and by an export.
fn signers_beside_two_stopped_nodes(slow_clocks: u32) -> [Value; 2] {
    let desk = treasury("--nodes 5 --shards 1 --threads 1");
    let cluster = desk.cluster();
    let slow = [
        ("LD_PRELOAD", quorate_bench::LIBFAKETIME),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME", "-1h"),
    ];
    for id in 2..2 + slow_clocks {
        cluster.stop(id).unwrap();
        cluster.set_environment(id, slow.map(|(name, value)| (name, value.into())).into());
        cluster.start(id).unwrap();
        desk.ok("quorate fleet status --healthy --wait 120s && sleep 3");
    }
    (0..2).for_each(|id| cluster.kill(id).unwrap());

    let before = quiet_moment(&desk);
    approve(&desk, "--timeout 60s");
    remove_carol(&desk, "treasury");
    let export =
        desk.json(&format!("quorate audit export treasury --since {before} --out a.jsonl"));
    let shown = desk.json(&format!("quorate committee show treasury --at {before}"));
    let verified = desk.json(&format!("quorate verify a.jsonl --at {before}"));
    assert_eq!(export["certificates"], 1);
    [&shown, &verified["committees"][0]].map(|answer| {
        assert_eq!(answer["signers"]["earliest_epoch"], 1);
        signers(answer)
    })
}

/// The uptime carries the shard's time on. So her removal is dated rightly, unless a stall has cost it seconds.
#[test]
fn one_slow_clock_beside_two_stopped_nodes_hides_no_approval_and_no_signer() {
    for signers in signers_beside_two_stopped_nodes(1) {
        let name_her = [json!([1, []]), json!([2, [["carol", "may_have_been_live"]]])];
        assert!(name_her.contains(&signers), "{signers}");
    }
}

/// The shard's time stands still, so her removal is dated too early.
#[test]
fn nor_do_two_slow_clocks() {
    for signers in signers_beside_two_stopped_nodes(2) {
        assert_eq!(signers, json!([2, [["carol", "may_have_been_live"]]]));
    }
}

#[test]
fn a_backup_under_a_fast_clock_bars_exports_of_what_was_lost_and_of_nothing_later() {
    let desk = treasury("--nodes 1 --shards 1");
    let _stopper = Stopper(&desk, "restored");
    let start_and_set_back = |dir| {
        let wait = format!("until grep -rq \"setting it back\" {dir}/nodes/0; do sleep 0.1; done");
        desk.ok(&format!("quorate cluster up --dir {dir} && timeout 120 sh -c '{wait}'"));
    };
    let clock = clock("+400d");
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
    desk.ok(&export(&format!("--since {}", after_the_gaps(&desk, UNPINNED))));
}

#[test]
fn an_export_until_a_time_has_what_opened_before_it_under_fast_clocks() {
    let desk = treasury("--nodes 1 --shards 1");
    let fast = clock("+1h");
    let export = || {
        let until = quiet_moment(&desk);
        desk.json(&format!("quorate audit export treasury --until {until} --out a.jsonl"))
    };
    desk.ok(&format!("quorate cluster down --dir net && {fast} quorate cluster up --dir net"));
    desk.json(&format!("{fast} quorate decision open treasury meanwhile --approve"));
    assert_eq!(export()["certificates"], 1);

    let wait = "until grep -rq \"setting it back\" net/nodes/0; do sleep 0.1; done";
    desk.ok("rm a.jsonl && quorate cluster down --dir net && quorate cluster up --dir net");
    desk.ok(&format!("timeout 120 sh -c '{wait}'"));
    assert_eq!(export()["certificates"], 1);
}

#[test]
fn an_export_after_another_has_all_that_followed_it_though_the_clocks_went_back() {
    let desk = treasury("--nodes 1 --shards 1");
    let export = |rest: &str| desk.json(&format!("quorate audit export treasury {rest}"));
    approve(&desk, "");
    let open = desk.id("sleep 0.01; quorate decision open treasury slow --approve");
    assert_eq!(export("--out first")["certificates"], 2);
    desk.json(&format!("quorate decision approve treasury {open} -p bob"));
    desk.ok("sleep 1.1");
    assert_eq!(export("--after first --out second")["certificates"], 1);
    desk.exits(0, "quorate verify second", "1 approved");
    assert_eq!(export("--after second --out third")["certificates"], 0);

    let wait = "until grep -rq \"setting it back\" net/nodes/0; do sleep 0.1; done";
    desk.ok(&format!(
        "quorate cluster down --dir net && {} quorate cluster up --dir net",
        clock("-1h")
    ));
    desk.ok(&format!("timeout 120 sh -c '{wait}'"));
    approve(&desk, "");
    export("--after third --out fourth");
    let verified = desk.json("quorate verify fourth");
    assert_eq!(verified["committees"][0]["decisions"]["approved"], 3);
}

#[test]
fn an_export_after_another_is_refused_if_disks_went_back_past_that_one() {
    let desk = treasury("--nodes 1 --shards 1");
    let while_down = |act| {
        desk.ok(&format!("quorate cluster down --dir net && {act} && quorate cluster up --dir net"))
    };
    while_down("cp -R net/nodes/0/data old");
    approve(&desk, "");
    desk.json("quorate audit export treasury --out first");
    while_down("true");
    desk.json("quorate audit export treasury --after first --out second");
    while_down(&crate::desk::roll_back(0, "old"));
    let export = "quorate audit export treasury --after second --out third";
    desk.exits(3, export, "lost data");
    desk.exits(0, &format!("{export} --allow-gaps"), "GAP");
    desk.json("quorate audit export treasury --after third --out fourth");

    desk.exits(2, "quorate audit export fleet --after first --out x", "an export of treasury");
    desk.ok("head -n -1 first > cut");
    desk.exits(2, "quorate audit export treasury --after cut --out x", "not a whole audit export");
}

#[test]
fn an_export_after_another_has_what_was_open_in_it_though_its_generation_is_lost() {
    let desk = treasury("--nodes 1 --shards 1");
    let while_down = |act| {
        desk.ok(&format!("quorate cluster down --dir net && {act} && quorate cluster up --dir net"))
    };
    let open = desk.id("quorate decision open treasury slow --approve");
    for _ in 0..2 {
        desk.ok("sleep 0.01");
        approve(&desk, "");
        while_down("rm -rf old && cp -R net/nodes/0/data old");
    }
    desk.json("quorate audit export treasury --out first");
    while_down(&crate::desk::roll_back(0, "old"));
    desk.json(&format!("quorate decision approve treasury {open} -p bob"));
    desk.json("quorate audit export treasury --after first --allow-gaps --out second");
    assert!(desk.read("second").contains(&hex::encode("slow")), "it is in no export as approved");
}
