//! Watches that meet a restore after clocks were wrong.

use super::{BACK_UP, lose_and_restore};
use crate::backup::{RESTORED, approve};
use crate::desk::{Desk, ONE_NODE, Running, treasury};

fn hours_fast(hours: i32) -> String {
    let library = quorate_bench::LIBFAKETIME;
    format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME={hours:+}h quorate")
}

const WATCH: &str = "quorate watch treasury --json --state watch.json";

fn wait_until(desk: &Desk, test: &str) {
    desk.ok(&format!("timeout 60 sh -c 'until {test}; do sleep 0.02; done'"));
}

fn back_up_and_watch_under_fast_clocks(desk: &Desk) {
    desk.json(BACK_UP);
    desk.ok(&format!("quorate cluster down --dir net && {} cluster up --dir net", hours_fast(1)));
    let _watch = Running::start(desk, WATCH);
    wait_until(desk, "[ -e watch.json ]");
    let lost = desk.id(&format!("{} decision open treasury lost", hours_fast(1)));
    wait_until(desk, &format!("grep -q {lost} watch.json"));
}

/// Whether a watch whose last page was dated an hour ahead shows what a restored fleet then approved.
fn watch_goes_on_after_fast_clocks(desk: Desk, meanwhile: impl FnOnce(&Desk)) -> bool {
    back_up_and_watch_under_fast_clocks(&desk);
    let _stopper = lose_and_restore(&desk);
    desk.json(&format!("quorate fleet close-proving -k net/fleet/operator.key {RESTORED}"));
    let missed = approve(&desk, RESTORED);
    meanwhile(&desk);
    desk.ok("touch said && cp watch.json before.json");
    let _second = Running::start(&desk, &format!("{WATCH} {RESTORED} > said 2>&1"));
    // It saves its state once it has shown all that it recovered.
    wait_until(&desk, "grep -q restarted said && ! cmp -s watch.json before.json");
    let is_shown = desk.read("said").contains(&missed);
    if is_shown {
        wait_until(&desk, "grep -q cannot.be.recovered said");
    }
    is_shown
}

#[test]
fn a_watch_that_last_saw_fast_clocks_tells_of_a_restore_and_what_followed() {
    assert!(watch_goes_on_after_fast_clocks(treasury(ONE_NODE), |_| {}));
}

#[test]
fn so_it_does_if_an_older_gap_has_no_end() {
    let desk = treasury(ONE_NODE);
    for quorate in [&hours_fast(-1), "quorate"] {
        desk.ok(&format!("quorate cluster down --dir net && {quorate} cluster up --dir net"));
    }
    assert!(watch_goes_on_after_fast_clocks(desk, |_| {}));
}

#[test]
fn so_it_does_if_the_restored_fleet_has_restarted_since_the_false_date() {
    let restart = |desk: &Desk| {
        desk.ok("quorate cluster down --dir restored");
        desk.ok(&format!("{} cluster up --dir restored", hours_fast(2)));
    };
    assert!(
        watch_goes_on_after_fast_clocks(treasury(ONE_NODE), restart),
        "the watch skipped an approval"
    );
}

#[test]
fn a_watch_that_resumes_during_the_hold_also_names_the_loss_before_it() {
    let desk = treasury(ONE_NODE);
    back_up_and_watch_under_fast_clocks(&desk);
    let watched_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let _stopper = lose_and_restore(&desk);
    let said = desk.exits(6, &format!("timeout 120 {WATCH} {RESTORED} 2>/dev/null"), "");
    let lines = said.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let periods =
        Vec::from_iter(lines.filter_map(|it| Some(it.get("missing")?.get("period")?.clone())));
    let [period] = &periods[..] else { panic!("{said}") };
    assert!(
        period["cause"] == "loss" && period["from_ms"].as_u64().unwrap() <= watched_ms,
        "{said}"
    );
}
