//! No signal and no stalled volume traps a daemon in the launch of a program, or lets a payment start late.

use super::{EXECUTOR, NOTHING, until};
use crate::desk::{Desk, ONE_NODE, Running, treasury};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(200);

/// A desk with one approval, and the words that run a command in a trap of `launches.c`.
fn trapped(trap: &str) -> (Desk, String, String) {
    let desk = treasury(ONE_NODE);
    let id = desk.approve("treasury", "rent", "alice bob");
    desk.write("launches.c", include_str!("launches.c"));
    desk.ok("cc -shared -fPIC -o launches.so launches.c");
    desk.expect_end_within(PATIENCE);
    (desk, id, format!("env TRAP={trap} LD_PRELOAD=./launches.so"))
}

#[test]
fn a_payer_that_stops_a_slow_stand_in_is_done_once_the_executor_is_resumed() {
    let (desk, _, trap) = trapped("slow-stand-in");
    desk.write("pay", "echo paid >> ledger; kill -STOP $PPID");
    desk.ok(&format!(
        "{trap} {EXECUTOR} --once --from-start -- sh pay &
        until grep -q '^State:.T' /proc/$!/status; do sleep 0.05; done; kill -CONT $!; wait $!"
    ));
    assert!(desk.path("slow-stand-in").exists());
    assert_eq!(desk.read("ledger"), "paid\n");
    assert_eq!(desk.execute(0, "", ""), NOTHING);
}

#[test]
fn a_child_that_is_stopped_as_it_leaves_the_group_is_resumed() {
    for child in ["stopped-keeper", "stopped-guard"] {
        let (desk, _, trap) = trapped(child);
        desk.ok(&format!("{trap} {EXECUTOR} --once --from-start -- sh -c 'echo paid >> ledger'"));
        assert!(desk.path(child).exists());
        assert_eq!(desk.read("ledger"), "paid\n");
    }
}

#[test]
fn a_launch_that_stalls_through_a_freeze_starts_no_payment() {
    let (desk, id, trap) = trapped("stalled-volume");
    let command = desk.program("", "touch paid");
    let _executor = Running::start(&desk, &format!("{trap} {command}"));
    until("the launch stalls", || desk.path("stalled-volume").exists());
    desk.rotate("--freeze");
    desk.ok("sleep 1.2; touch volume-is-back");
    let is_paid = || desk.path("paid").exists();
    until("it is held", || is_paid() || desk.waiting() == [[&*id, "frozen"]]);
    assert!(!is_paid());
    desk.rotate("--unfreeze");
    until("the thaw lets it go on", is_paid);
}

#[test]
fn daemons_work_though_their_parent_ignored_or_blocked_signals() {
    let desk = treasury(ONE_NODE);
    desk.expect_end_within(PATIENCE);
    let launcher = "env --ignore-signal=CHLD --block-signal=CONT,TERM";
    desk.json("quorate decision open treasury rent --approve -k alice.key");
    desk.ok(&format!("{launcher} quorate signer -k bob.key --once -- echo approve"));
    desk.write("pay", "grep SigBlk /proc/self/status >> masks");
    desk.ok(&format!("{launcher} {EXECUTOR} --once --from-start -- bash pay"));
    assert_eq!(desk.read("masks"), "SigBlk:\t0000000000000000\n");
}

#[test]
fn a_payer_gets_the_files_that_the_executor_was_started_with() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    desk.ok(&format!("{EXECUTOR} --once --from-start -- sh -c 'echo paid >&7' 7> ledger"));
    assert_eq!(desk.read("ledger"), "paid\n");
}
