//! Promise U.

use crate::story::*;
use quorate_check::Promise;
use quorate_check::record::*;

const REFERENCE: Digest = 17;

fn first() -> Epoch {
    epoch(1, &[1, 2], 1, 2)
}

fn open(story: &mut Story, item: ItemId, payload: Digest, answer: Answer) -> &mut Story {
    story.add(Fact::Opening { item, terms: terms(1) });
    story.add(Fact::Referring { item, reference: REFERENCE, payload });
    story.ask("", Ask::Submit(item), answer)
}

fn fresh() -> Answer {
    opened(&first(), Outcome::Open, 0)
}

fn instead(item: ItemId, shown: Answer) -> Answer {
    Answer::Holder { item, shown: Some(shown.into()) }
}

fn taken(item: ItemId) -> Answer {
    Answer::Holder { item, shown: None }
}

/// Decision 2 has the reference, with payload 5, and stands so.
fn holding(outcome: Outcome) -> Story {
    let mut story = Story::founded(&first());
    open(&mut story, 2, 5, fresh());
    match outcome {
        Outcome::Approved => story.vote("", 2, approve(1), voted(&first(), outcome, 1)),
        Outcome::Withdrawn => story.vote("", 2, withdraw(1), voted(&first(), outcome, 0)),
        Outcome::Interrupted => {
            story.upset(Upset::Restart).vote("", 2, withdraw(1), voted(&first(), outcome, 0))
        }
        _ => &mut story,
    };
    story
}

#[test]
fn a_reference_that_is_taken_opens_no_second_decision() {
    for outcome in [Outcome::Open, Outcome::Approved, Outcome::Interrupted] {
        let shown = opened(&first(), outcome, u32::from(outcome == Outcome::Approved));
        open(open(&mut holding(outcome), 4, 5, instead(2, shown)), 6, 9, taken(2)).passes();
        open(&mut holding(outcome), 4, 5, fresh()).breaks_as(Promise::U, "both have");
    }
}

#[test]
fn two_approvals_are_found_though_the_first_might_have_been_withdrawn() {
    let mut story = holding(Outcome::Open);
    story.add(Fact::Voting { item: 2, vote: withdraw(1) });
    open(&mut story, 4, 5, fresh()).vote("", 4, approve(1), voted(&first(), Outcome::Approved, 1));
    story.passes();
    story.vote("", 2, approve(1), voted(&first(), Outcome::Approved, 1)).breaks(Promise::U);
}

#[test]
fn a_reference_is_free_once_its_decision_is_withdrawn() {
    open(&mut holding(Outcome::Withdrawn), 4, 9, fresh()).passes();
    open(&mut holding(Outcome::Withdrawn), 4, 9, taken(2)).breaks_as(Promise::U, "given up");
}

#[test]
fn a_withdrawal_may_keep_its_reference_against_the_same_payload() {
    let shown = opened(&first(), Outcome::Withdrawn, 0);
    open(&mut holding(Outcome::Withdrawn), 4, 5, instead(2, shown)).passes();
}

#[test]
fn the_payload_decides_between_success_and_refusal() {
    open(&mut holding(Outcome::Open), 4, 5, taken(2)).breaks_as(Promise::U, "payloads");
    open(&mut holding(Outcome::Open), 4, 9, instead(2, fresh())).breaks_as(Promise::U, "payloads");
    open(&mut holding(Outcome::Open), 4, 9, taken(8)).breaks_as(Promise::U, "not sent with");
}

#[test]
fn an_open_that_was_turned_away_never_opens() {
    for (payload, answer) in [(5, instead(2, fresh())), (9, taken(2))] {
        let mut story = holding(Outcome::Open);
        open(&mut story, 4, payload, answer);
        story.vote("", 2, withdraw(1), voted(&first(), Outcome::Withdrawn, 0));
        open(&mut story, 4, payload, fresh()).breaks(Promise::R);
    }
}

#[test]
fn a_copy_of_an_open_that_was_turned_away_meets_the_same_decision() {
    let mut story = holding(Outcome::Open);
    open(&mut story, 4, 9, taken(2));
    story.vote("", 2, withdraw(1), voted(&first(), Outcome::Withdrawn, 0));
    open(&mut story, 6, 5, fresh()).ask("copy", Ask::Submit(4), taken(2)).passes();
    for wrong in [taken(6), Answer::Refused(Refusal::Interrupted)] {
        story.with("copy", wrong).breaks_as(Promise::Retry, "first met");
    }
}

#[test]
fn a_read_finds_the_latest_decision() {
    let mut story = holding(Outcome::Withdrawn);
    open(&mut story, 4, 9, fresh());
    story.ask(
        "read",
        Ask::Referenced(REFERENCE),
        instead(4, decision(&first(), Outcome::Open, &[])),
    );
    story.passes();
    let (epoch, tally) = (first().hash, tally(&first(), Outcome::Withdrawn, 0));
    let older = Answer::Decision { epoch, tally, votes: vec![withdraw(1).cast] };
    story.with("read", instead(2, older)).breaks_as(Promise::U, "not found");
    story.with("read", Answer::Refused(Refusal::NoSuchItem)).breaks_as(Promise::U, "not found");
}

#[test]
fn only_a_loss_or_the_retention_excuses_a_second_decision() {
    open(holding(Outcome::Approved).upset(Upset::Restart), 4, 5, fresh()).breaks(Promise::U);
    open(holding(Outcome::Approved).upset(Upset::Loss), 4, 5, fresh()).passes();
    open(holding(Outcome::Approved).retain(60).wait(30), 4, 5, fresh()).breaks(Promise::U);
    open(holding(Outcome::Approved).retain(60).wait(90), 4, 5, fresh()).passes();
}

#[test]
fn only_a_reference_after_a_loss_or_a_restored_fleet_is_on_hold() {
    let held = || Answer::Refused(Refusal::OnHold);
    let after = |upset| Story::founded(&first()).upset(upset).clone();
    let plain = |mut story: Story| {
        story.add(Fact::Opening { item: 2, terms: terms(1) });
        story.ask("", Ask::Submit(2), held()).clone()
    };
    open(&mut after(Upset::Restart), 2, 5, held()).breaks_as(Promise::Justification, "lost");
    open(&mut after(Upset::Loss), 2, 5, held()).passes();
    plain(after(Upset::Loss)).breaks_as(Promise::Justification, "no reference");
    plain(after(Upset::FleetLoss)).passes();
    let founding = |upset| after(upset).ask("", Ask::Found(first().hash), held()).clone();
    founding(Upset::Loss).breaks_as(Promise::Justification, "never restored");
    founding(Upset::FleetLoss).passes();
}
