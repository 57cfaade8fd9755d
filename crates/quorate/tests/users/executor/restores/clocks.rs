//! Approvals from before a reader began, which fast clocks have dated after it.

use super::{ONE_SHARD, back_up_and_restart, copy_disks, go_back_to_old_disks, ids, next_page};
use super::{forget_ancestors, without_ancestors};
use crate::backup::{RESTORED, close_proving, pardon_the_loss};
use crate::desk::{Desk, treasury};
use crate::executor::{EXECUTOR, HELD, NOTHING, until};
use crate::restores::lose_and_restore;
use crate::revoking::thaws::set_clock_ahead;

/// Opens a decision with these keys' approvals, an hour ahead. Then the shard sets its time back.
fn open_under_a_fast_clock(desk: &Desk, keys: &str) -> String {
    let clock = set_clock_ahead(desk, "1h");
    let id = desk.id(&format!("{clock} quorate decision open treasury postdated --approve {keys}"));
    let time_ms = || next_page(desk, "net", None, true).0.bookmark.time_ms;
    let ahead_ms = time_ms() - 60_000;
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    until("the time is set back", || time_ms() < ahead_ms);
    id
}

#[test]
fn what_fast_clocks_dated_before_from_now_is_held_and_withheld_after_a_restore() {
    let desk = treasury(ONE_SHARD);
    let by_hand = open_under_a_fast_clock(&desk, "-k alice.key -k bob.key");
    back_up_and_restart(&desk);
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    let now = without_ancestors(next_page(&desk, "net", None, true).0.bookmark);
    forget_ancestors(&desk);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let (code, ..) =
        desk.run(desk.asked(&format!("{EXECUTOR} {RESTORED} --once --allow-gaps -- true")));
    let (_, withheld) = next_page(&desk, "restored", Some(now), false);
    assert_eq!((code, withheld), (HELD, vec![by_hand.clone()]));
    assert_eq!(desk.waiting(), [[&*by_hand, "held"]]);
}

#[test]
fn what_fast_clocks_dated_before_from_now_is_held_if_it_is_approved_again_on_old_disks() {
    let desk = treasury(ONE_SHARD);
    let twice = open_under_a_fast_clock(&desk, "-k alice.key");
    let finish = || desk.json(&format!("quorate decision approve treasury {twice} -k bob.key"));
    copy_disks(&desk);
    finish();
    assert_eq!(desk.execute(0, "--from-now", ""), NOTHING);
    let now = next_page(&desk, "net", None, true).0.bookmark;
    go_back_to_old_disks(&desk);
    desk.approve("treasury", "takes-its-number", "alice bob");
    finish();
    let (code, ..) = desk.run(desk.asked(&format!("{EXECUTOR} --once --allow-gaps -- true")));
    let (page, _) = next_page(&desk, "net", Some(now), false);
    assert!(code != 0 && !ids(&page.endings).contains(&twice), "it is paid again");
}

#[test]
fn a_bookmark_that_fast_clocks_dated_skips_nothing_of_a_restored_fleet() {
    let desk = treasury(ONE_SHARD);
    let both = "-k alice.key -k bob.key";
    desk.json("quorate fleet backup --out backup");
    let clock = set_clock_ahead(&desk, "1h");
    for _ in 0..3 {
        desk.json(&format!("{clock} quorate decision open treasury lost --approve {both}"));
    }
    assert_eq!(desk.execute(0, "", ""), ["lost"; 3]);
    let _stopper = lose_and_restore(&desk);
    close_proving(&desk, "restored");
    pardon_the_loss(&desk);
    let open = |clock: &str| {
        desk.json(&format!(
            "{clock} quorate decision open treasury due --approve {both} {RESTORED}"
        ))
    };
    open("");
    // The false date passes. A restart before that has the approval in an ended generation.
    for clock in ["", &clock.replace("+1h", "+2h")] {
        desk.ok(&format!(
            "quorate cluster down --dir restored && {clock} quorate cluster up --dir restored"
        ));
        open(clock);
    }
    assert_eq!(desk.execute(6, RESTORED, "has lost outcomes"), NOTHING);
    assert_eq!(desk.execute(0, &format!("{RESTORED} --allow-gaps"), "GAP"), ["due"; 3]);
}
