//! Promise T.

use crate::story::*;
use quorate_check::Promise::{Durability, Justification, P2, T};
use quorate_check::record::*;

const THIEF: Key = 3;

fn by(reporter: Key) -> Report {
    Report { since: 1, pardon: None, reporter, stolen: THIEF }
}

fn of_three(number: u64, frozen: bool) -> Epoch {
    Epoch { frozen, ..epoch(number, &[1, 2, THIEF], 2, 2) }
}

fn standing(epoch: &Epoch, reporters: &[Key]) -> Answer {
    let standing = reporters.iter().map(|key| (by(*key), true)).collect();
    Answer::Reports { epoch: epoch.clone().into(), stop_threshold: 2, standing }
}

fn reported_once(first: &Epoch) -> Story {
    let mut story = Story::founded(first);
    story.add(Fact::Reporting(by(1))).ask("", Ask::Report(by(1)), standing(first, &[1]));
    story
}

#[test]
fn enough_reports_freeze_and_change_nothing_else() {
    let first = of_three(1, false);
    let stop = |reporters: &[Key]| {
        let reporting =
            Reporting { reported: Some((THIEF, reporters.into())), ..Default::default() };
        Epoch { reporting, ..of_three(2, true) }
    };
    let second = |live: Epoch| {
        let mut story = reported_once(&first);
        story
            .add(Fact::Reporting(by(2)))
            .ask("", Ask::Report(by(2)), standing(&live, &[1, 2]))
            .clone()
    };
    second(stop(&[1, 2])).passes();
    second(first.clone()).breaks_as(T, "not frozen");
    second(stop(&[1])).breaks_as(Justification, "too few");
    second(stop(&[1, THIEF])).breaks_as(Justification, "nobody sent");
    second(Epoch { threshold: 1, ..stop(&[1, 2]) }).breaks(P2);
}

#[test]
fn a_report_outlasts_the_loss_of_its_shard_and_none_is_made_up() {
    let first = of_three(1, false);
    let read = |upset, reporters| {
        reported_once(&first)
            .upset(upset)
            .ask("", Ask::Reports, standing(&first, reporters))
            .clone()
    };
    read(Upset::Loss, &[1]).passes();
    read(Upset::Loss, &[]).breaks_as(T, "missing");
    read(Upset::FleetLoss, &[]).passes();
    read(Upset::FleetLoss, &[2]).breaks_as(Justification, "nobody sent");
}

#[test]
fn a_thaw_executes_exactly_if_it_settles_each_report() {
    let pardon = |key| Reporting { pardon: Some((2, vec![key])), ..Default::default() };
    // Each with whether it may execute, be refused, and end as barred.
    for (thaw, settles, may_be_stopped) in [
        (of_three(2, false), false, [true, true]),
        (epoch(2, &[1, 2], 2, 2), false, [true, true]),
        (Epoch { reporting: pardon(2), ..of_three(2, false) }, false, [true, true]),
        (Epoch { reporting: pardon(THIEF), ..of_three(2, false) }, true, [false, false]),
        (Epoch { revoked: vec![THIEF], ..epoch(2, &[1, 2], 2, 2) }, true, [false, false]),
        (Epoch { revoked: vec![1], ..epoch(2, &[2], 1, 1) }, true, [true, false]),
    ] {
        let story = reported_once(&of_three(1, true));
        let executed = story.clone().rotate(5, &thaw, &[1, 2]).clone();
        if settles {
            executed.passes()
        } else {
            executed.breaks_as(T, "unsettled")
        }
        let answers = [Answer::Refused(Refusal::Reported), proposal(&thaw, Outcome::Barred, &[])];
        for (answer, is_justified) in answers.into_iter().zip(may_be_stopped) {
            let barred = story.clone().propose("", 5, 1, &thaw, answer).clone();
            if is_justified {
                barred.passes()
            } else {
                barred.breaks_as(Justification, "no report bars")
            }
        }
    }
}

#[test]
fn an_unfinished_revocation_bars_a_thaw_too() {
    let mut story = Story::founded(&of_three(1, true));
    let revoking = Epoch { hash: 7, frozen: true, revoked: vec![THIEF], ..epoch(2, &[1, 2], 2, 2) };
    story.propose("", 3, 1, &revoking, proposal(&revoking, Outcome::Open, &[]));
    story.rotate(5, &of_three(2, false), &[1, 2]).breaks(T);
}

#[test]
fn a_proposal_with_its_approvals_is_applied_whole_or_refused() {
    let next = of_three(2, true);
    let enact = |approvers: &[Key], answer| {
        let mut story = Story::founded(&of_three(1, false));
        story.add(Fact::Proposing { item: 5, terms: terms(1), next: next.clone().into() });
        approvers
            .iter()
            .for_each(|key| _ = story.add(Fact::Voting { item: 5, vote: approve(*key) }));
        story.ask("", Ask::Enact(5), answer).clone()
    };
    let invalid = || Answer::Other("invalid".into());
    enact(&[1, 2], proposal(&next, Outcome::Executed, &[1, 2])).passes();
    enact(&[1, 2], proposal(&next, Outcome::Open, &[1])).breaks(Durability);
    enact(&[1, 2], invalid()).breaks(Justification);
    enact(&[1], invalid()).passes();
    enact(&[1], invalid())
        .read(5, proposal(&next, Outcome::Open, &[]))
        .breaks(quorate_check::Promise::R);
}

#[test]
fn from_level_7_a_signed_report_outlasts_the_revocation_of_its_reporter() {
    let thaw = Epoch { revoked: vec![1], ..epoch(2, &[2], 1, 1) };
    let revocation = Epoch { frozen: true, ..thaw.clone() };
    let story = reported_once(&of_three(1, true));
    let passed = story.clone().rotate(5, &thaw, &[1, 2]).clone();
    let mut dropped = story.clone().rotate(5, &revocation, &[1, 2]).clone();
    let none = Answer::Reports { epoch: revocation.into(), stop_threshold: 1, standing: vec![] };
    dropped.ask("", Ask::Reports, none);
    for story in [passed, dropped] {
        let violations = |first_level| {
            let header = Header { first_level, ..header() };
            quorate_check::judge(vec![story.check(header)], 0).by_promise.contains_key(&T)
        };
        assert_eq!([0, 7].map(violations), [false, true]);
    }
}

fn breaks_at(story: &Story, first_level: u8) -> bool {
    let header = Header { first_level, ..header() };
    quorate_check::judge(vec![story.check(header)], 0).violations > 0
}

#[test]
fn from_level_7_so_does_one_that_was_implied_of_a_seated_key() {
    let mut story = Story::founded(&of_three(1, true));
    let revoking = Epoch { hash: 7, frozen: true, revoked: vec![THIEF], ..epoch(2, &[1, 2], 2, 2) };
    story.propose("", 3, 1, &revoking, proposal(&revoking, Outcome::Open, &[]));
    story.rotate(5, &Epoch { revoked: vec![1], ..epoch(2, &[2, THIEF], 2, 2) }, &[2, THIEF]);
    assert_eq!([0, 7].map(|level| breaks_at(&story, level)), [false, true]);
}

#[test]
fn a_report_may_bar_a_thaw_that_revokes_its_reporter() {
    let thaw = Epoch { revoked: vec![1], ..epoch(2, &[2], 1, 1) };
    let mut story = reported_once(&of_three(1, true));
    story.propose("", 5, 1, &thaw, Answer::Refused(Refusal::Reported));
    assert!(!breaks_at(&story, 7));
}

#[test]
fn a_loss_excuses_the_refusal_of_a_thaw_only_until_it_is_pardoned() {
    let reporting = Reporting { pardon: Some((2, vec![LOST])), ..Default::default() };
    let [thaw, freeze, second_thaw] =
        [2, 3, 4].map(|it| Epoch { reporting: reporting.clone(), ..of_three(it, it == 3) });
    let refuse = |story: &Story, next| {
        story.clone().propose("", 9, 1, next, Answer::Refused(Refusal::Reported)).clone()
    };
    let (mut story, bare_thaw) = (Story::founded(&of_three(1, true)), of_three(2, false));
    story.upset(Upset::FleetLoss);
    refuse(&story, &bare_thaw).passes();
    refuse(&story, &thaw).breaks_as(Justification, "no report bars");
    story.rotate(5, &thaw, &[1, 2]).rotate(7, &freeze, &[1, 2]);
    refuse(&story, &second_thaw).breaks_as(Justification, "no report bars");
    refuse(story.upset(Upset::FleetLoss), &second_thaw).passes();
}
