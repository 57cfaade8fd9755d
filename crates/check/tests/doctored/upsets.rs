//! Promise F: what a restart or a loss of most of a shard excuses, and what it does not.

use crate::story::*;
use quorate_check::Promise::{Durability, F, Finality, Justification, P1, P4, R};
use quorate_check::record::{Answer::Refused, Outcome::*, Upset::*, *};

const ITEM: ItemId = 10;
const GONE: Answer = Refused(Refusal::Interrupted);

fn one() -> Epoch {
    epoch(1, &[1, 2, 3], 2, 2)
}

fn two() -> Epoch {
    epoch(2, &[1, 2, 3], 1, 2)
}

/// A decision that has one of the two votes that it needs.
fn pending() -> Story {
    let mut story = Story::founded(&one());
    story.open("", ITEM, terms(1), opened(&one(), Open, 0));
    story.vote("", ITEM, approve(1), voted(&one(), Open, 1)).clone()
}

fn approved() -> Story {
    pending().vote("", ITEM, approve(2), voted(&one(), Approved, 2)).clone()
}

fn withdrawn() -> Story {
    pending().vote("", ITEM, withdraw(1), voted(&one(), Withdrawn, 1)).clone()
}

fn shown(outcome: Outcome, voters: &[Key]) -> Answer {
    decision(&one(), outcome, voters)
}

fn at_generation(generation: Generation) -> Answer {
    Answer::Committee { epoch: Box::new(one()), generation: Some(generation) }
}

#[test]
fn a_generation_changes_only_in_an_upset_of_its_shard() {
    let read = |story: &mut Story, generation| {
        story.ask("", Ask::Committee, at_generation(generation)).clone()
    };
    for kind in [Restart, Loss, Clocks] {
        read(pending().upset(kind), 9).passes();
    }
    read(&mut pending(), 9).breaks(Durability);
    read(pending().upset_of(SHARD + 1, Restart), 9).breaks(Durability);
    read(&mut read(pending().upset(Restart), 9), 0).breaks(Durability);
}

#[test]
fn an_item_that_never_came_is_interrupted_only_to_a_reader_who_names_no_generation() {
    let mut story = pending();
    story.upset(Restart).ask("", Ask::Committee, at_generation(9));
    story.add(Fact::Opening { item: 11, terms: Terms { generation: 9, ..terms(1) } });
    story.clone().read(11, GONE).breaks(Durability);
    story.wait(1000).read(11, GONE).passes();
    let sent = story.now - SECOND;
    story.add(Fact::Disowned { sent, item: 11 }).breaks(Durability);
}

#[test]
fn a_request_needs_signing_anew_only_if_the_generation_has_changed() {
    let open = |story: &mut Story| story.open("", 11, terms(1), GONE).clone();
    open(pending().upset(Restart)).passes();
    open(&mut pending()).breaks(Durability);
    open(pending().upset(Restart).ask("", Ask::Committee, at_generation(0))).breaks(Durability);
    open(pending().upset(Restart)).read(11, shown(Open, &[])).breaks(F);
}

#[test]
fn only_a_late_id_of_a_generation_that_met_a_loss_is_interrupted_within_it() {
    let open = |story: &mut Story, seconds| {
        story.ask("", Ask::Committee, at_generation(0)).wait(seconds);
        story.open("", 11, terms(1), GONE).clone()
    };
    open(pending().upset(Loss), 999).passes();
    open(pending().upset(Loss), 0).breaks_as(Durability, "ran throughout");
    open(pending().upset(Restart), 999).breaks_as(Durability, "ran throughout");
    open(pending().upset(Loss).ask("", Ask::Committee, at_generation(9)).upset(Restart), 999)
        .breaks_as(Durability, "ran throughout");
    let mut held = pending().upset(Loss).read(ITEM, shown(Open, &[1])).clone();
    held.wait(999).read(ITEM, GONE).breaks_as(Durability, "gone");
}

#[test]
fn an_id_of_the_present_generation_is_interrupted_only_if_it_was_late_before_that_began() {
    let open = |seconds| {
        let mut story = pending().wait(seconds).upset(Restart).wait(999).clone();
        story.ask("", Ask::Committee, at_generation(9));
        story.open("", 11, Terms { generation: 9, ..terms(1) }, GONE).clone()
    };
    open(999).passes();
    open(0).breaks_as(Durability, "ran throughout");
}

#[test]
fn no_loss_brings_back_a_deciding_vote_that_was_told_of_the_expiry() {
    let restored = |voter, kind| {
        let ended = Refused(Refusal::DecisionEnded(tally(&one(), Expired, 1)));
        let mut story = pending();
        story.add(Fact::Voting { item: ITEM, vote: approve(voter) }).wait(999);
        story.ask("", Ask::Vote(ITEM, approve(voter)), ended).upset(kind);
        story.vote("", ITEM, approve(2), voted(&one(), Approved, 2)).clone()
    };
    restored(2, FleetLoss).breaks_as(F, "Expired");
    restored(2, Loss).breaks_as(F, "Expired");
    restored(9, FleetLoss).breaks_as(F, "Expired");
}

#[test]
fn a_restart_loses_nothing() {
    pending().upset(Restart).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).passes();
    pending().upset(Restart).read(ITEM, GONE).breaks_as(Durability, "gone");
    pending().upset(Restart).read(ITEM, shown(Open, &[])).breaks_as(Durability, "missing");
    withdrawn()
        .upset(Restart)
        .vote("", ITEM, approve(1), voted(&one(), Interrupted, 1))
        .breaks(Finality);
}

#[test]
fn a_restart_interrupts_only_in_place_of_an_expiry_or_a_withdrawal() {
    let interrupted = shown(Interrupted, &[1]);
    pending().upset(Restart).wait(999).read(ITEM, interrupted.clone()).passes();
    pending().upset(Restart).vote("", ITEM, withdraw(1), voted(&one(), Interrupted, 1)).passes();
    pending().upset(Restart).read(ITEM, interrupted.clone()).breaks_as(Durability, "could still");
    pending().wait(999).read(ITEM, interrupted.clone()).breaks_as(Durability, "ran on");
    for kind in [Clocks, SplitClocks] {
        pending().upset(kind).wait(999).read(ITEM, interrupted.clone()).breaks(Durability);
    }

    let mut opened_since = Story::founded(&one());
    opened_since.upset(Restart).open("", ITEM, terms(1), opened(&one(), Open, 0));
    opened_since.wait(999).read(ITEM, shown(Interrupted, &[])).breaks_as(Durability, "ran on");
}

#[test]
fn only_wrong_clocks_excuse_an_early_expiry() {
    pending().upset(Clocks).read(ITEM, shown(Expired, &[1])).passes();
    pending().upset(Loss).read(ITEM, shown(Expired, &[1])).breaks_as(Justification, "early");
}

#[test]
fn split_clocks_excuse_no_far_deadline_and_no_refusal() {
    let split = || {
        let mut story = pending().upset(SplitClocks).clone();
        story.steps.retain(|(name, _)| *name != "over");
        story
    };
    let far = Terms { deadline: 9000 * SECOND, ..terms(1) };
    split().open("", 11, far, opened(&one(), Open, 0)).breaks_as(Justification, "too far");
    pending().open("", 11, far, opened(&one(), Open, 0)).breaks_as(Justification, "too far");
    split().open("", 11, terms(1), Refused(Refusal::TooFarAhead)).breaks(Justification);
    split().open("", 11, terms(1), Refused(Refusal::TooLate)).breaks(Justification);
    split().read(ITEM, shown(Expired, &[1])).breaks_as(Justification, "early");
    split().ask("", Ask::Committee, at_generation(9)).breaks(Durability);
}

#[test]
fn a_loss_may_take_votes_and_items() {
    approved().upset(Loss).read(ITEM, GONE).passes();
    approved().upset(Loss).read(ITEM, shown(Interrupted, &[1])).passes();
    approved()
        .vote("", ITEM, approve(3), Refused(Refusal::DecisionEnded(tally(&one(), Approved, 2))))
        .upset(Loss)
        .read(ITEM, shown(Open, &[1]))
        .vote("", ITEM, approve(3), voted(&one(), Approved, 2))
        .read(ITEM, shown(Approved, &[1, 3]))
        .passes();
}

#[test]
fn a_decision_stays_open_without_its_certificate_only_if_it_was_open_before_a_loss() {
    let unproved = |mut story: Story, kind| {
        story.upset(kind).ask("", Ask::Certificate(ITEM), GONE).read(ITEM, shown(Open, &[])).clone()
    };
    unproved(pending(), Loss).passes();
    unproved(pending(), Loss).ask("", Ask::Certificate(ITEM), shown(Open, &[])).breaks(F);
    pending().upset(Restart).ask("", Ask::Certificate(ITEM), GONE).breaks(Durability);
    pending().upset(Loss).read(ITEM, GONE).read(ITEM, shown(Open, &[])).breaks(F);
}

#[test]
fn only_a_loss_takes_a_certificate_and_leaves_the_outcome() {
    let read = |kind| {
        let mut story = approved().upset(kind).read(ITEM, shown(Approved, &[1, 2])).clone();
        story.ask("", Ask::Certificate(ITEM), GONE).read(ITEM, shown(Approved, &[1, 2])).clone()
    };
    read(Loss).passes();
    read(Restart).breaks_as(Durability, "gone");

    let unproved = || approved().upset(Loss).ask("", Ask::Certificate(ITEM), GONE).clone();
    unproved().read(ITEM, shown(Approved, &[1, 2])).passes();
    unproved().read(ITEM, shown(Open, &[1])).breaks(F);
    unproved().ask("", Ask::Certificate(ITEM), shown(Approved, &[1, 2])).breaks(F);
}

#[test]
fn a_loss_never_gives_a_second_outcome_or_epoch() {
    let expired = || pending().wait(999).read(ITEM, shown(Expired, &[1])).clone();
    approved().upset(Loss).wait(999).read(ITEM, shown(Expired, &[1])).breaks(F);
    approved().upset(Loss).vote("", ITEM, withdraw(1), voted(&one(), Withdrawn, 1)).breaks(F);
    for mut ended in [withdrawn(), expired()] {
        ended.upset(Loss).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).breaks(F);
    }
    withdrawn()
        .upset(Loss)
        .read(ITEM, GONE)
        .upset(Loss)
        .wait(999)
        .read(ITEM, shown(Expired, &[1]))
        .breaks(F);
    pending()
        .rotate(0, &two(), &[1, 2])
        .upset(Loss)
        .open("", ITEM, terms(1), opened(&two(), Open, 0))
        .breaks_as(F, "captured");
}

#[test]
fn what_was_interrupted_is_not_judged_again() {
    let interrupted = |mut story: Story| {
        story.upset(Loss).read(ITEM, shown(Interrupted, &[1])).upset(Loss).clone()
    };
    interrupted(approved()).read(ITEM, shown(Approved, &[1, 2])).passes();
    interrupted(pending()).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).breaks(F);
}

#[test]
fn a_withdrawn_proposal_never_executes_and_a_winner_stays_one() {
    let mut story = Story::founded(&one());
    story.propose("", 0, 1, &two(), proposal(&two(), Open, &[]));
    let votes = vec![withdraw(1).cast];
    story.vote(
        "",
        0,
        withdraw(1),
        Answer::Proposal { next: 200, outcome: Withdrawn, tally: None, votes },
    );
    story.upset(Loss).rotate(0, &two(), &[1, 2]).breaks(F);

    let lost = || Story::founded(&one()).rotate(0, &two(), &[1, 2]).upset(Loss).clone();
    lost().read(0, proposal(&two(), Interrupted, &[])).breaks(Finality);
    lost().ask("", Ask::Committee, live(one())).breaks(P1);
}

#[test]
fn the_tally_is_checked_during_a_loss_and_durability_after_it() {
    let mut during = pending().upset(Loss).clone();
    during.steps.retain(|(name, _)| *name != "over");
    during.clone().vote("", ITEM, approve(1), voted(&one(), Approved, 1)).breaks(P4);
    during.clone().vote("", ITEM, approve(1), voted(&one(), Approved, 2)).breaks(Justification);
    during.read(ITEM, shown(Open, &[1])).read(ITEM, shown(Open, &[])).passes();

    pending()
        .upset(Loss)
        .read(ITEM, shown(Open, &[1]))
        .read(ITEM, shown(Open, &[]))
        .breaks(Durability);
}

#[test]
fn a_member_who_signs_both_ways_is_excepted_only_after_a_loss() {
    let rejected = Answer::Voted(Tally { rejections: 2, ..tally(&one(), Rejected, 0) });
    let turn = |kind| {
        let mut story = approved();
        story.add(Fact::Voting { item: ITEM, vote: reject(2) }).upset(kind);
        story.vote("", ITEM, reject(3), rejected.clone()).clone()
    };
    turn(Loss).passes();
    turn(Restart).breaks(Finality);
}

#[test]
fn a_loss_of_the_fleet_may_cut_chains_and_undo_a_withdrawal_but_no_other_end() {
    approved()
        .rotate(0, &two(), &[1, 2])
        .upset(FleetLoss)
        .ask("", Ask::Committee, live(one()))
        .passes();
    withdrawn().upset(FleetLoss).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).passes();
    let cut_short = || {
        pending().upset(Restart).vote("", ITEM, withdraw(1), voted(&one(), Interrupted, 1)).clone()
    };
    cut_short().upset(FleetLoss).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).passes();
    cut_short().upset(Loss).vote("", ITEM, approve(2), voted(&one(), Approved, 2)).breaks(F);
    approved().upset(FleetLoss).wait(999).read(ITEM, shown(Expired, &[1])).breaks(F);
    approved().upset(FleetLoss).read(ITEM, Refused(Refusal::NoSuchItem)).breaks(Durability);
}

#[test]
fn no_loss_brings_back_an_open_that_was_too_late() {
    let refuse = |story: &mut Story| {
        story.wait(999).open("", ITEM, terms(1), Refused(Refusal::TooLate)).clone()
    };
    let restored = |kind| {
        let mut story = refuse(&mut Story::founded(&one()));
        story.upset(kind).read(ITEM, shown(Interrupted, &[])).clone()
    };
    restored(FleetLoss).breaks(R);
    restored(Loss).breaks(R);
    restored(Restart).breaks(R);

    let mut since = Story::founded(&one());
    since.upset(FleetLoss).steps.retain(|(name, _)| *name != "over");
    refuse(&mut since).read(ITEM, shown(Interrupted, &[])).breaks(R);
}

#[test]
fn only_a_loss_of_the_fleet_brings_back_an_unanswered_copy_of_a_stale_proposal() {
    let rival = Epoch { hash: 201, ..two() };
    let restored = |was_sent_before, kind| {
        let mut story = Story::founded(&one());
        if was_sent_before {
            story.add(Fact::Proposing { item: ITEM, terms: terms(1), next: rival.clone().into() });
        }
        story.rotate(0, &two(), &[1, 2]);
        story.propose("", ITEM, 1, &rival, Refused(Refusal::Stale { live: 2 }));
        story.upset(kind).read(ITEM, proposal(&rival, Interrupted, &[])).clone()
    };
    restored(true, FleetLoss).passes();
    restored(false, FleetLoss).breaks(R);
    restored(true, Loss).breaks(R);
    restored(true, Restart).breaks(R);
}

#[test]
fn no_loss_brings_back_an_overwritten_open_and_its_epoch() {
    let restored = |sends, kind| {
        let mut story = Story::founded(&one());
        (0..sends).for_each(|_| _ = story.add(Fact::Opening { item: ITEM, terms: terms(1) }));
        story.rotate(0, &two(), &[1, 2]).ask("", Ask::Submit(ITEM), opened(&two(), Open, 0));
        story.upset(kind).steps.retain(|(name, _)| *name != "over");
        story.read(ITEM, shown(Open, &[])).clone()
    };
    restored(1, FleetLoss).breaks_as(F, "captured");
    restored(2, Loss).breaks_as(F, "captured");
    restored(2, FleetLoss).breaks_as(F, "captured");
}

#[test]
fn only_a_withdrawal_that_the_fleet_lost_can_come_back_after_an_approval() {
    let approve_then_withdraw = |mut story: Story| {
        story.upset(FleetLoss).vote("", ITEM, approve(2), voted(&one(), Approved, 2));
        story.upset(FleetLoss).vote("", ITEM, withdraw(1), voted(&one(), Withdrawn, 1)).clone()
    };
    approve_then_withdraw(withdrawn()).passes();
    approve_then_withdraw(pending()).breaks(F);
}

#[test]
fn only_an_expiry_that_the_fleet_lost_can_come_back_after_an_approval() {
    let approve_then_expire = |story: &mut Story, kind| {
        story.vote("", ITEM, approve(2), voted(&one(), Approved, 2));
        story.upset(kind).wait(999).read(ITEM, shown(Expired, &[1])).clone()
    };
    approve_then_expire(pending().upset(Clocks).upset(FleetLoss), FleetLoss).passes();
    approve_then_expire(pending().upset(Clocks).upset(FleetLoss), Loss).breaks(F);
    approve_then_expire(pending().upset(FleetLoss).upset(Clocks), FleetLoss).breaks(F);
    approve_then_expire(pending().upset(Clocks), FleetLoss).breaks(F);
}
