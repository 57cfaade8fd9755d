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

#[track_caller]
fn has_only(story: &Story, right: Clearance) {
    for clearance in [Clear, Frozen] {
        let story = shown(story, story.now + 1, Some(clearance));
        let checked = story.check(Header { first_level: 7, ..header() });
        assert_eq!(
            quorate_check::judge(vec![checked], 0).violations == 0,
            clearance == right,
            "{clearance:?}"
        );
    }
}

fn approved_under(first: &Epoch) -> Story {
    let mut story = Story::founded(first);
    story.open("", 2, terms(THIEF), opened(first, Outcome::Open, 0));
    story.vote("", 2, approve(THIEF), voted(first, Outcome::Approved, 1));
    story
}

#[test]
fn a_revocation_holds_from_its_old_quorum_on_and_a_veto_does_not_end_that() {
    let safeguards = Safeguards {
        rotation_delay: 0,
        veto_threshold: 1,
        guardians: [8].into(),
        recovery_threshold: 1,
        recovery_delay: 200 * SECOND,
    };
    let first = Epoch { safeguards: Some(safeguards.into()), ..epoch(1, &[1, 2, THIEF], 1, 2) };
    let next = Epoch { revoked: vec![THIEF], ..epoch(2, &[1, 2], 1, 2) };
    let veto = Vote { cast: (THIEF, Choice::Veto), epoch: None };
    let with = |outcome, votes: &[Vote]| {
        let votes = votes.iter().map(|it| it.cast).collect();
        Answer::Proposal { next: next.hash, outcome, tally: None, votes }
    };
    let mut story = approved_under(&first);
    has_only(story.propose("", 5, 8, &next, with(Outcome::Open, &[])), Clear);
    has_only(story.vote("", 5, approve(8), with(Outcome::Open, &[approve(8)])), Frozen);
    has_only(story.vote("", 5, veto, with(Outcome::Vetoed, &[approve(8), veto])), Frozen);
}

#[test]
fn a_lone_report_excuses_a_hold_only_once_its_key_is_removed() {
    let mut story = approved_under(&epoch(1, &[1, 2, THIEF], 1, 2));
    let report = Report { since: 1, pardon: None, reporter: 1, stolen: THIEF };
    has_only(story.add(Fact::Reporting(report)), Clear);
    has_only(story.clone().rotate(5, &epoch(2, &[1, THIEF], 1, 2), &[1, THIEF]), Clear);
    story.rotate(5, &epoch(2, &[1, 2], 1, 2), &[1, 2]);
    shown(&story, story.now + 1, Some(Frozen)).passes();
}

#[test]
fn after_a_loss_only_reports_that_may_be_a_quorums_excuse_a_hold() {
    let lock = Safeguards {
        rotation_delay: 100 * SECOND,
        veto_threshold: 1,
        guardians: Vec::new(),
        recovery_threshold: 0,
        recovery_delay: 0,
    };
    let first = Epoch { safeguards: Some(lock.into()), ..epoch(1, &[1, 2, THIEF], 1, 2) };
    let next = Epoch { revoked: vec![THIEF], ..epoch(2, &[1, 2], 1, 2) };
    let open = || Answer::Proposal {
        next: next.hash,
        outcome: Outcome::Open,
        tally: None,
        votes: Default::default(),
    };
    let mut story = approved_under(&first);
    has_only(story.propose("", 5, 1, &next, open()).upset(Upset::Loss), Clear);
    story.propose("", 7, 2, &next, open()).upset(Upset::Loss);
    shown(&story, story.now + 1, Some(Frozen)).passes();
}

#[test]
fn a_report_that_follows_its_keys_removal_excuses_no_hold() {
    let mut story = approved_under(&epoch(1, &[1, 2, THIEF], 1, 2));
    story.rotate(5, &epoch(2, &[1, 2], 1, 2), &[1, 2]);
    let report = Report { since: 1, pardon: None, reporter: 1, stolen: THIEF };
    has_only(story.add(Fact::Reporting(report)), Clear);
}

#[test]
fn two_revocations_that_each_lack_a_quorum_excuse_no_hold() {
    let lock = Safeguards {
        rotation_delay: 100 * SECOND,
        veto_threshold: 1,
        guardians: Vec::new(),
        recovery_threshold: 0,
        recovery_delay: 0,
    };
    let first = Epoch { safeguards: Some(lock.into()), ..epoch(1, &[1, 2, THIEF], 1, 2) };
    let next = Epoch { revoked: vec![THIEF], ..epoch(2, &[1, 2], 1, 2) };
    let mut story = approved_under(&first);
    for (item, by) in [(5, 1), (7, 2)] {
        let (outcome, votes) = (Outcome::Open, Default::default());
        let open = Answer::Proposal { next: next.hash, outcome, tally: None, votes };
        story.propose("", item, by, &next, open);
    }
    let held = shown(&story, story.now + 1, Some(Frozen));
    let checked = held.check(Header { first_level: 7, ..header() });
    assert!(quorate_check::judge(vec![checked], 0).violations > 0);
}
