//! Time locks, vetoes and recoveries.

use crate::story::*;
use quorate_check::Promise::{self, Durability, Justification, P3};
use quorate_check::record::{Answer::Refused, Outcome::*, *};

const ITEM: ItemId = 1;
const GUARDIANS: [Key; 2] = [8, 9];

/// A rotation waits 100 s and a recovery 200 s, and two members can stop either.
fn locked() -> Epoch {
    let safeguards = Safeguards {
        rotation_delay: 100 * SECOND,
        veto_threshold: 2,
        guardians: GUARDIANS.into(),
        recovery_threshold: 2,
        recovery_delay: 200 * SECOND,
    };
    Epoch { safeguards: Some(Box::new(safeguards)), ..epoch(1, &[1, 2, 3], 2, 2) }
}

fn next() -> Epoch {
    epoch(2, &[1, 2], 1, 2)
}

fn veto(voter: Key) -> Vote {
    Vote { cast: (voter, Choice::Veto), epoch: None }
}

fn shown(outcome: Outcome, vetoers: &[Key]) -> Answer {
    let votes = [approve(1), approve(2)].into_iter().chain(vetoers.iter().copied().map(veto));
    let votes = votes.map(|vote| vote.cast).collect();
    Answer::Proposal { next: next().hash, outcome, tally: None, votes }
}

fn approved_by(proposer: Key, next: &Epoch, voters: &[Key]) -> Story {
    let mut story = Story::founded(&locked());
    story.propose("", ITEM, proposer, next, proposal(next, Open, &[]));
    voters.iter().for_each(|&key| _ = story.add(Fact::Voting { item: ITEM, vote: approve(key) }));
    story
}

fn waiting() -> Story {
    approved_by(1, &next(), &[1, 2]).read(ITEM, shown(Open, &[])).clone()
}

#[test]
fn nothing_shows_a_new_epoch_before_its_delay_is_over() {
    waiting().wait(99).read(ITEM, shown(Executed, &[])).passes();
    waiting().wait(97).read(ITEM, shown(Executed, &[])).breaks(Promise::L);
    waiting().wait(99).ask("", Ask::Committee, live(next())).passes();
    waiting().wait(97).ask("", Ask::Committee, live(next())).breaks(P3);
    waiting().upset(Upset::Clocks).read(ITEM, shown(Executed, &[])).breaks(Promise::L);
}

#[test]
fn only_a_bare_freeze_runs_at_once() {
    let freeze = Epoch { number: 2, hash: 200, parent: 100, frozen: true, ..locked() };
    let run = |next| approved_by(1, next, &[1, 2]).read(ITEM, shown(Executed, &[])).clone();
    run(&freeze).passes();
    run(&Epoch { threshold: 1, ..freeze.clone() }).breaks(Promise::L);
}

#[test]
fn what_waits_neither_expires_nor_is_withdrawn() {
    waiting().wait(999).read(ITEM, shown(Expired, &[])).breaks_as(Justification, "follow");
    let refusal = Refused(Refusal::AlreadyApproved);
    waiting().vote("", ITEM, withdraw(1), refusal.clone()).passes();
    approved_by(1, &next(), &[1]).vote("", ITEM, withdraw(1), refusal).breaks(Justification);
}

#[test]
fn enough_vetoes_end_it_and_fewer_do_not() {
    let once = || waiting().vote("", ITEM, veto(3), shown(Open, &[3])).clone();
    once().wait(100).read(ITEM, shown(Executed, &[3])).passes();
    once().vote("", ITEM, veto(1), shown(Vetoed, &[3, 1])).passes();
    once().vote("", ITEM, veto(1), shown(Open, &[3, 1])).breaks(Justification);
    once().read(ITEM, shown(Vetoed, &[3])).breaks(Justification);
    once().vote("", ITEM, veto(8), shown(Vetoed, &[3, 8])).breaks(Justification);
    once().vote("", ITEM, veto(1), Refused(Refusal::NotAVoter { epoch: 1 })).breaks(Justification);
}

#[test]
fn a_veto_that_a_shard_has_lost_still_stands_against_it() {
    let mut story = waiting();
    story.vote("", ITEM, veto(3), shown(Open, &[3])).upset(Upset::Loss);
    story.vote("", ITEM, veto(1), shown(Open, &[1])).wait(100);
    story.read(ITEM, shown(Executed, &[1])).breaks(Promise::L);
}

#[test]
fn only_a_restart_interrupts_a_wait() {
    waiting().upset(Upset::Restart).read(ITEM, shown(Interrupted, &[])).passes();
    waiting().read(ITEM, shown(Interrupted, &[])).breaks(Durability);
}

#[test]
fn a_recovery_needs_the_guardians_and_their_longer_delay() {
    let next = epoch(2, &[5], 1, 1);
    let recover = |voters: &[Key], seconds| {
        let mut story = approved_by(8, &next, voters);
        story.wait(seconds).read(ITEM, proposal(&next, Executed, voters)).clone()
    };
    recover(&[8, 9, 5], 200).passes();
    recover(&[8, 9, 5], 150).breaks(Promise::L);
    recover(&[8, 5], 200).breaks_as(Justification, "joint approval");
    recover(&[8, 9], 200).breaks_as(Justification, "joint approval");
    recover(&[8, 9, 5, 1], 200).breaks_as(Justification, "never signed");
}

#[test]
fn a_member_who_has_approved_is_asked_again_once_it_waits() {
    let inbox = |story: &mut Story, entries| {
        let page = Page { entries, next: None, cursor: (0, 0), gaps: Vec::new() };
        let list = Ask::List { list: List::Inbox(1), after: None };
        story.ask("", list, Answer::Page(Box::new(page))).clone()
    };
    inbox(&mut waiting(), vec![((0, ITEM), shown(Open, &[]))]).passes();
    inbox(&mut waiting(), Vec::new()).breaks(Promise::List);
    let early = vec![((0, ITEM), proposal(&next(), Open, &[1]))];
    inbox(&mut approved_by(1, &next(), &[1]), early).breaks(Promise::List);
}
