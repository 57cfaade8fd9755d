//! Promise S.

use crate::story::*;
use quorate_check::Promise;
use quorate_check::record::Clearance::{Clear, Frozen, Revoked};
use quorate_check::record::*;

const THIEF: Key = 3;

/// `opener` opens decision 2 and `approver` approves it. Then the thief's key leaves.
fn story(opener: Key, approver: Key, frozen: bool, revoked: &[Key]) -> Story {
    let first = epoch(1, &[1, 2, THIEF], 1, 2);
    let mut story = Story::founded(&first);
    story.open("", 2, terms(opener), opened(&first, Outcome::Open, 0));
    story.vote("", 2, approve(approver), voted(&first, Outcome::Approved, 1));
    story.rotate(5, &Epoch { frozen, revoked: revoked.into(), ..epoch(2, &[1, 2], 1, 2) }, &[1, 2]);
    story
}

fn shown(story: &Story, sent: Micros, clearance: Option<Clearance>) -> Story {
    story.clone().add(Fact::Cleared { sent, item: 2, clearance }).clone()
}

#[test]
fn an_approval_has_the_clearance_that_the_live_epoch_gives_it_and_no_other() {
    for (story, right) in [
        (story(THIEF, THIEF, false, &[]), Clear),
        (story(1, 2, false, &[THIEF]), Clear),
        (story(1, 2, true, &[THIEF]), Frozen),
        (story(THIEF, 2, false, &[THIEF]), Revoked),
        (story(1, THIEF, true, &[THIEF]), Revoked),
    ] {
        for clearance in [None, Some(Clear), Some(Frozen), Some(Revoked)] {
            let story = shown(&story, story.now + 1, clearance);
            if clearance == Some(right) { story.passes() } else { story.breaks(Promise::S) }
        }
    }
}

#[test]
fn a_request_that_left_before_the_revocation_was_reported_may_have_either() {
    let story = story(1, THIEF, false, &[THIEF]);
    for clearance in [Clear, Revoked] {
        shown(&story, story.now - 1, Some(clearance)).passes();
    }
}
