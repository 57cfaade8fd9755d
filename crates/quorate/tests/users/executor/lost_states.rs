//! A skip outlasts the ways in which a state, or a part of it, goes missing.

use super::{EXECUTOR, NOTHING, until};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::{ONE_NODE, Running, treasury};
use crate::restores::lose_and_restore;

#[test]
fn a_missing_state_is_made_anew_only_when_asked() {
    let desk = treasury(ONE_NODE);
    assert_eq!(desk.execute_unasked(0, "--prefix tre", ""), NOTHING);
    let fraud = desk.approve("treasury", "fraud", "alice bob");
    desk.order(&format!("skip treasury {fraud}"));
    desk.ok("mkdir unmounted; mv state.json* unmounted");
    for options in ["--prefix tre", "", "--prefix t", "--committee treasury", "--part 0/2"] {
        assert_eq!(desk.execute_unasked(2, options, "there is no state at state.json"), NOTHING);
    }
    desk.exits(2, &format!("{EXECUTOR} --from-now -- true"), "there is no state");
    desk.ok("quorate executor --state others.db --prefix vault- --once -- true");
    assert_eq!(desk.execute_unasked(0, "--from-start", ""), ["fraud"]);
}

#[test]
fn a_skip_is_in_the_states_own_file() {
    let desk = treasury(ONE_NODE);
    let fraud = desk.approve("treasury", "fraud", "alice bob");
    let executor = Running::executor(&desk, &format!("{EXECUTOR} -- sh -c 'touch tried; false'"));
    until("it tries", || desk.path("tried").exists());
    desk.order(&format!("skip treasury {fraud}"));
    drop(executor);
    desk.ok("flock state.json.lock rm state.json-wal state.json-shm");
    desk.approve("treasury", "next", "alice bob");
    assert_eq!(desk.execute_unasked(0, "", ""), ["next"]);
}

/// It takes privileges to mount a file, but every system has this mount.
#[test]
fn a_state_that_is_a_mount_of_its_own_is_refused() {
    let why = quorate_executor::store::Location::of("/proc".as_ref()).err().unwrap();
    assert!(why.to_string().contains("mount its folder"), "{why}");
}

#[test]
fn a_machine_that_has_lost_its_home_and_its_state_repeats_nothing_unless_it_is_asked() {
    let desk = treasury(ONE_NODE);
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
    for choice in
        [&format!("--committee treasury --genesis {genesis}"), "--prefix t --trust-prefix"]
    {
        let options = format!("{choice} -c net/cluster.toml");
        desk.ok("rm -r home state.json*");
        // A supervisor starts it again, and the state is then no longer new.
        for _ in 0..2 {
            assert_eq!(desk.execute_unasked(2, &options, "--from-start"), NOTHING);
        }
        assert_eq!(desk.execute_unasked(0, &format!("{options} --from-start"), ""), ["rent"]);
        desk.ok("rm -r home state.json*");
        assert_eq!(desk.execute_unasked(0, &format!("{options} --from-now"), ""), NOTHING);
    }
}

#[test]
fn nor_does_one_whose_home_is_a_bare_mount_point() {
    let desk = treasury(ONE_NODE);
    let genesis = desk.json("quorate committee show treasury")["genesis"].take();
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
    desk.ok("rm -r home/* state.json*");
    let options = format!("--committee treasury --genesis {genesis} -c net/cluster.toml");
    assert_eq!(desk.execute_unasked(2, &options, "--from-start"), NOTHING);
}

/// A new process 1 stands for a new container, or for a machine that has started from an image.
#[cfg(feature = "outside-tools")]
#[test]
fn a_machine_that_has_started_from_an_image_of_before_its_first_run_repeats_no_payment() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
    desk.ok("rm -r state.json* home/executors");
    let boot = "unshare --map-root-user --pid --fork --kill-child --mount-proc";
    desk.exits(2, &format!("{boot} {EXECUTOR} --once -- sh pay"), "--from-start");
    assert_eq!(desk.paid(), ["rent"]);
}

#[test]
fn a_running_machine_that_has_gone_back_to_before_its_first_run_repeats_no_payment() {
    let desk = treasury(ONE_NODE);
    assert_eq!(desk.execute_unasked(0, "", ""), NOTHING);
    let rent = desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute_unasked(0, "", ""), ["rent"]);
    desk.ok("rm -r state.json* home/executors");
    assert_eq!(desk.execute_unasked(2, "", "--from-start"), NOTHING);
    desk.approve("treasury", "wages", "alice bob");
    assert_eq!(desk.execute_unasked(2, "", "--from-start"), NOTHING);
    desk.order(&format!("skip treasury {rent}"));
    assert_eq!(desk.execute_unasked(0, "", ""), ["wages"]);
}

#[cfg(feature = "outside-tools")]
#[test]
fn nor_if_its_clock_has_gone_back_with_it() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute(0, "", ""), ["rent"]);
    desk.ok("rm -r state.json* home/executors");
    let library = quorate_bench::LIBFAKETIME;
    let slow = format!("LD_PRELOAD='{library}' FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME=-1h");
    desk.exits(2, &format!("{slow} {EXECUTOR} --once -- sh pay"), "--from-start");
    assert_eq!(desk.paid(), ["rent"]);
}

#[test]
fn a_state_that_began_after_the_backup_pays_what_the_restored_fleet_approves() {
    let desk = treasury("--nodes 1 --shards 1");
    desk.json("quorate committee found other dana.pub --threshold 1 -k dana.key");
    desk.json("quorate fleet backup --out backup");
    // The restored fleet gives out their numbers again.
    (0..5).for_each(|_| _ = desk.json("quorate decision open other lost --approve -k dana.key"));
    assert_eq!(desk.execute_unasked(0, "--committee treasury", ""), NOTHING);
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute_unasked(0, "--committee treasury", ""), ["rent"]);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let approve = format!("--approve -k alice.key -k bob.key {RESTORED}");
    let options = format!("--committee treasury {RESTORED}");

    // Its generation ends before it is read.
    desk.json(&format!("quorate decision open treasury wages {approve}"));
    desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    assert_eq!(desk.execute_unasked(0, &format!("{options} --allow-gaps"), "GAP"), ["wages"]);
    desk.json(&format!("quorate decision open treasury tax {approve}"));
    assert_eq!(desk.execute_unasked(0, &options, ""), ["tax"]);
}

#[test]
fn a_first_run_that_is_killed_as_it_catches_up_still_counts_as_the_first() {
    let desk = treasury(ONE_NODE);
    desk.ok(&format!(
        "mkfifo notes; {EXECUTOR} -- true 2> notes & grep -q 'caught up' notes && kill -9 $!"
    ));
    desk.ok("flock state.json.lock true");
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute_unasked(0, "", ""), ["rent"]);
}

#[test]
fn a_state_that_began_from_now_does_not_pretend_to_pay_from_the_start() {
    let desk = treasury(ONE_NODE);
    desk.approve("treasury", "rent", "alice bob");
    assert_eq!(desk.execute_unasked(0, "--from-now", ""), NOTHING);
    assert_eq!(desk.execute_unasked(2, "--from-start", "began with --from-now"), NOTHING);
    desk.approve("treasury", "wages", "alice bob");
    assert_eq!(desk.execute_unasked(0, "", ""), ["wages"]);
}
