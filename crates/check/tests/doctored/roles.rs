//! Weights, members who only open or only vote, rotation thresholds, freezes and withdrawals.

use crate::story::*;
use quorate_check::Promise::{self, Justification, P2, P4, P5};
use quorate_check::record::{Answer::Refused, Outcome::*, Refusal::*, *};

const HEAVY: Key = 1;
const LIGHT: Key = 2;
const OPENER: Key = 3;
const VOTER: Key = 4;
const ITEM: ItemId = 10;

/// A weight of 5 in 8 signs, and 7 rotates.
fn weighted(number: u64) -> Epoch {
    let members = [(HEAVY, 5, true), (LIGHT, 1, true), (OPENER, 0, true), (VOTER, 2, false)];
    let members = members.map(|(key, weight, may_open)| Member { key, weight, may_open }).into();
    Epoch { members, ..epoch(number, &[], 5, 7) }
}

fn with_a_decision() -> Story {
    let one = weighted(1);
    Story::founded(&one).open("open", ITEM, terms(OPENER), opened(&one, Open, 0)).clone()
}

fn with_a_proposal() -> Story {
    let two = weighted(2);
    Story::founded(&weighted(1)).propose("", ITEM, LIGHT, &two, proposal(&two, Open, &[])).clone()
}

#[test]
fn a_vote_counts_by_its_weight() {
    let one = weighted(1);
    let vote = |key, answer| with_a_decision().vote("", ITEM, approve(key), answer).clone();
    vote(HEAVY, voted(&one, Approved, 5)).read(ITEM, decision(&one, Approved, &[HEAVY])).passes();
    vote(HEAVY, voted(&one, Open, 1)).breaks_as(Promise::Durability, "1 of 5");
    vote(HEAVY, voted(&one, Open, 5)).breaks_as(P4, "does not follow");
    vote(LIGHT, voted(&one, Open, 2)).breaks_as(Justification, "only 1");

    let against =
        |outcome, rejections| Answer::Voted(Tally { rejections, ..tally(&one, outcome, 0) });
    with_a_decision().vote("", ITEM, reject(HEAVY), against(Rejected, 5)).passes();
    with_a_decision().vote("", ITEM, reject(VOTER), against(Open, 2)).passes();
    with_a_decision().vote("", ITEM, reject(VOTER), against(Rejected, 2)).breaks(P4);
}

#[test]
fn a_member_who_only_opens_neither_votes_nor_proposes() {
    let (one, two, refused) = (weighted(1), weighted(2), Refused(NotAVoter { epoch: 1 }));
    with_a_decision().vote("", ITEM, approve(OPENER), refused.clone()).passes();
    with_a_decision().vote("", ITEM, approve(OPENER), voted(&one, Open, 0)).breaks(P4);
    with_a_proposal().vote("", ITEM, approve(OPENER), refused.clone()).passes();
    with_a_proposal().vote("", ITEM, approve(VOTER), refused.clone()).breaks(Justification);
    let propose = |by, answer| Story::founded(&one).propose("", ITEM, by, &two, answer).clone();
    propose(OPENER, refused.clone()).passes();
    propose(OPENER, proposal(&two, Open, &[])).breaks_as(Justification, "proposer");
    propose(VOTER, refused).breaks_as(Justification, "proposer");
}

#[test]
fn a_member_who_only_votes_does_not_open() {
    let one = weighted(1);
    let open = |by, answer| Story::founded(&one).open("", ITEM, terms(by), answer).clone();
    open(VOTER, Refused(NotAnOpener { epoch: 1 })).passes();
    open(VOTER, opened(&one, Open, 0)).breaks_as(P5, "opener");
    open(OPENER, Refused(NotAnOpener { epoch: 1 })).breaks_as(P2, "may open");
}

#[test]
fn a_rotation_needs_its_own_threshold_by_weight() {
    let (one, two) = (weighted(1), weighted(2));
    Story::founded(&one).rotate(ITEM, &two, &[HEAVY, VOTER]).passes();
    Story::founded(&one).rotate(ITEM, &two, &[HEAVY, LIGHT]).breaks_as(Justification, "joint");
    let unanimous = Epoch { rotation_threshold: 8, ..two.clone() };
    Story::founded(&one)
        .rotate(ITEM, &unanimous, &[HEAVY, VOTER])
        .breaks_as(Justification, "joint");
    Story::founded(&one)
        .rotate(ITEM, &two, &[HEAVY, VOTER])
        .with("rotated", proposal(&two, Open, &[HEAVY, VOTER]))
        .breaks_as(Justification, "does not follow");
}

#[test]
fn a_joint_tally_is_the_sum_of_its_votes() {
    let vote = |weight| {
        let tally =
            Some(JointTally { sides: [(5, 7), (weight, 7)], consents_missing: 0, lock: None });
        let votes = vec![approve(HEAVY).cast];
        let answer = Answer::Proposal { next: 200, outcome: Open, tally, votes };
        with_a_proposal().vote("", ITEM, approve(HEAVY), answer).clone()
    };
    vote(5).passes();
    vote(1).breaks_as(Justification, "sum");
}

#[test]
fn a_frozen_epoch_opens_nothing_and_no_other_says_so() {
    let (one, frozen) = (weighted(1), Epoch { frozen: true, ..weighted(2) });
    let open = |answer| {
        let mut story = Story::founded(&one);
        story.rotate(0, &frozen, &[HEAVY, VOTER]).open("", ITEM, terms(HEAVY), answer).clone()
    };
    open(Refused(Frozen { epoch: 2 })).passes();
    open(opened(&frozen, Open, 0)).breaks_as(P5, "frozen");
    open(Refused(Frozen { epoch: 1 })).breaks_as(P2, "not frozen");
    open(Refused(Frozen { epoch: 2 }))
        .rotate(1, &weighted(3), &[HEAVY, VOTER])
        .open("", ITEM + 1, terms(HEAVY), Refused(Frozen { epoch: 2 }))
        .breaks(Promise::P1);
}

#[test]
fn only_its_author_withdraws_an_item() {
    let one = weighted(1);
    let vote = |by, answer| with_a_decision().vote("", ITEM, withdraw(by), answer).clone();
    vote(OPENER, voted(&one, Withdrawn, 0)).passes();
    vote(HEAVY, Refused(NotTheAuthor)).passes();
    vote(HEAVY, voted(&one, Withdrawn, 0)).breaks_as(Justification, "stranger");
    vote(OPENER, Refused(NotTheAuthor)).breaks_as(Justification, "stranger");
    vote(OPENER, voted(&one, Open, 0)).breaks_as(Justification, "withdrawal");
    with_a_decision().read(ITEM, decision(&one, Withdrawn, &[])).breaks_as(Justification, "nobody");

    let shown = |outcome| {
        let votes = vec![withdraw(LIGHT).cast];
        let answer = Answer::Proposal { next: 200, outcome, tally: None, votes };
        with_a_proposal().vote("", ITEM, withdraw(LIGHT), answer).clone()
    };
    shown(Withdrawn).passes();
    shown(Open).breaks_as(Justification, "withdrawal");
}

#[test]
fn a_member_who_signs_both_ways_counts_once() {
    let one = weighted(1);
    let then = |vote, answer| {
        let mut story = with_a_decision();
        story
            .vote("", ITEM, approve(LIGHT), voted(&one, Open, 1))
            .vote("", ITEM, vote, answer)
            .clone()
    };
    let (refused, both) =
        (Refused(AlreadyVoted(Choice::Approve)), Tally { rejections: 1, ..tally(&one, Open, 1) });
    then(reject(LIGHT), refused.clone()).passes();
    then(reject(LIGHT), Answer::Voted(both)).breaks_as(Promise::Finality, "both ways");
    then(approve(LIGHT), refused.clone()).breaks(Promise::Retry);
    then(reject(VOTER), refused).breaks_as(Justification, "never signed");
}

#[test]
fn a_vote_counts_only_in_the_epoch_that_it_is_signed_for() {
    let one = weighted(1);
    let vote = |hash, answer| {
        with_a_decision()
            .vote("", ITEM, Vote { epoch: Some(hash), ..approve(LIGHT) }, answer)
            .clone()
    };
    vote(200, Refused(WrongEpoch { epoch: 1 })).passes();
    vote(200, voted(&one, Open, 1)).breaks_as(P4, "another epoch");
    vote(100, Refused(WrongEpoch { epoch: 1 })).breaks_as(P4, "sound vote");
}

#[test]
fn a_vote_may_be_answered_before_its_open() {
    let (one, vote) = (weighted(1), Vote { epoch: Some(100), ..approve(LIGHT) });
    let early = |answer| {
        let mut story = Story::founded(&one);
        story.add(Fact::Opening { item: ITEM, terms: terms(HEAVY) }).vote("", ITEM, vote, answer);
        story.ask("", Ask::Submit(ITEM), opened(&one, Open, 1)).clone()
    };
    early(voted(&one, Open, 1)).passes();
    early(Refused(NoSuchItem)).breaks_as(Justification, "only 0");
}
