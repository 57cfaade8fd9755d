//! Watches that meet a restore after clocks were wrong.

use super::{BACK_UP, lose_and_restore};
use crate::backup::{RESTORED, approve};
use crate::desk::{Desk, ONE_NODE, Running, treasury};

fn hours_fast(hours: i32) -> String {
    let library = quorate_bench::LIBFAKETIME;
    format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME={hours:+}h quorate")
}

/// Whether a watch whose last page was dated an hour ahead shows what a restored fleet then approved.
fn watch_goes_on_after_fast_clocks(desk: Desk, meanwhile: impl FnOnce(&Desk)) -> bool {
    desk.json(BACK_UP);
    desk.ok(&format!("quorate cluster down --dir net && {} cluster up --dir net", hours_fast(1)));
    let watch = "quorate watch treasury --json --state watch.json";
    let first = Running::start(&desk, watch);
    let wait_until =
        |it: &str| desk.ok(&format!("timeout 60 sh -c 'until {it}; do sleep 0.02; done'"));
    wait_until("[ -e watch.json ]");
    let lost = desk.id(&format!("{} decision open treasury lost", hours_fast(1)));
    wait_until(&format!("grep -q {lost} watch.json"));
    drop(first);

    let _stopper = lose_and_restore(&desk);
    desk.json(&format!("quorate fleet close-proving -k net/fleet/operator.key {RESTORED}"));
    let missed = approve(&desk, RESTORED);
    meanwhile(&desk);
    desk.ok("touch said && cp watch.json before.json");
    let _second = Running::start(&desk, &format!("{watch} {RESTORED} > said 2>&1"));
    // It saves its state once it has shown all that it recovered.
    wait_until("grep -q restarted said && ! cmp -s watch.json before.json");
    let is_shown = desk.read("said").contains(&missed);
    if is_shown {
        wait_until("grep -q cannot.be.recovered said");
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
#[should_panic(expected = "open bug C20")]
fn so_it_does_if_the_restored_fleet_has_restarted_since_the_false_date() {
    let restart = |desk: &Desk| {
        desk.ok("quorate cluster down --dir restored");
        desk.ok(&format!("{} cluster up --dir restored", hours_fast(2)));
    };
    assert!(
        watch_goes_on_after_fast_clocks(treasury(ONE_NODE), restart),
        "open bug C20: the watch skipped an approval"
    );
}
