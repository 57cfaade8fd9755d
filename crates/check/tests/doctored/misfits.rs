//! Answers that contradict themselves, their request or a plain fact of the history.

use crate::story::*;
use quorate_check::Promise::{
    self, Durability, F, Finality, Justification, P2, P3, P4, Protocol, R, Retry,
};
use quorate_check::record::{Answer::Refused, Outcome::*, Refusal::*, *};

const DECISION: ItemId = 10;
const PROPOSAL: ItemId = 11;

fn one() -> Epoch {
    epoch(1, &[1, 2, 3], 2, 2)
}

fn two() -> Epoch {
    epoch(2, &[1, 2], 2, 2)
}

/// A decision and a proposal, both open and with the approval of member 1.
fn story() -> Story {
    let mut story = Story::founded(&one());
    story.open("", DECISION, terms(1), opened(&one(), Open, 0));
    story.vote("", DECISION, approve(1), voted(&one(), Open, 1));
    story.propose("", PROPOSAL, 1, &two(), proposal(&two(), Open, &[]));
    story.vote("", PROPOSAL, approve(1), proposal(&two(), Open, &[1])).clone()
}

#[test]
fn an_answer_of_the_wrong_kind() {
    let poll = Ask::Events { inbox: None, after: None };
    for ask in [Ask::Item(DECISION), Ask::Item(PROPOSAL), Ask::Chain, poll] {
        story().ask("", ask, Answer::Other("busy".into())).breaks_as(Protocol, "does not fit");
    }
    story().ask("", poll, Refused(CursorExpired)).breaks_as(Protocol, "does not fit");
    let limit = Refused(LimitReached(Limit::ProposalsPerMember, 0));
    story().open("", 12, terms(1), limit).breaks_as(Protocol, "does not bind");
    story().read(DECISION, decision(&one(), Executed, &[1])).breaks_as(Protocol, "only a proposal");
    story().read(PROPOSAL, proposal(&two(), Approved, &[1])).breaks_as(Protocol, "only a decision");
    for (item, refusal) in
        [(DECISION, DecisionEnded(tally(&one(), Open, 1))), (PROPOSAL, ProposalEnded(Open))]
    {
        story().vote("", item, approve(2), Refused(refusal)).breaks_as(Protocol, "not ended");
    }
}

#[test]
fn a_decision_whose_votes_and_tally_disagree() {
    let read = |approvals, votes| {
        let tally = tally(&one(), Open, approvals);
        story().read(DECISION, Answer::Decision { epoch: 100, tally, votes }).clone()
    };
    read(0, vec![approve(1).cast]).breaks_as(Justification, "sum");
    read(1, vec![approve(1).cast; 2]).breaks_as(Justification, "twice");
    story()
        .add(Fact::Voting { item: DECISION, vote: approve(3) })
        .vote("", DECISION, approve(2), voted(&one(), Approved, 2))
        .read(DECISION, decision(&one(), Approved, &[1, 2, 3]))
        .breaks_as(Finality, "had ended with");
    story()
        .vote("", DECISION, approve(9), Refused(NotAVoter { epoch: 2 }))
        .breaks_as(P4, "captured");
}

#[test]
fn a_vote_finds_a_decision_that_no_answer_has_shown() {
    let vote = |answer| {
        let mut story = story();
        story.add(Fact::Opening { item: 12, terms: terms(1) }).add(Fact::Told(Ask::Submit(12)));
        story.vote("", 12, approve(9), answer).clone()
    };
    vote(Refused(NoSuchItem)).passes();
    vote(Refused(NotAVoter { epoch: 1 })).breaks(R);
    vote(voted(&one(), Open, 1)).breaks_as(Protocol, "never answered");
    story().add(Fact::Told(Ask::Submit(DECISION))).breaks(R);
}

#[test]
fn a_proposal_that_is_not_what_was_sent() {
    let vote = |vote, answer| story().vote("", PROPOSAL, vote, answer).clone();
    let astray = Vote { epoch: Some(999), ..approve(3) };
    story().read(PROPOSAL, proposal(&one(), Open, &[1])).breaks_as(P2, "not the epoch");
    vote(approve(3), proposal(&two(), Open, &[1])).breaks_as(Durability, "lacks the vote");
    vote(astray, Refused(WrongEpoch { epoch: 1 })).passes();
    vote(astray, proposal(&two(), Open, &[1, 3])).breaks_as(P3, "another epoch");
    vote(approve(3), Refused(WrongEpoch { epoch: 1 })).breaks_as(Justification, "signed for");
}

#[test]
fn a_winner_is_taken_for_a_loser() {
    let stale = |live| Refused(Refusal::Stale { live });
    story().propose("", 12, 1, &two(), stale(1)).breaks_as(P3, "names the live");

    let deciding = || story().add(Fact::Voting { item: PROPOSAL, vote: approve(2) }).clone();
    let executed = proposal(&two(), Executed, &[1, 2]);
    let mut overtaken = deciding();
    overtaken.read(PROPOSAL, executed.clone()).ask("late", Ask::Submit(PROPOSAL), stale(2));
    *overtaken.step("late").0 -= SECOND;
    overtaken.breaks_as(Retry, "it executed");
    deciding()
        .ask("", Ask::Committee, live(two()))
        .wait(999)
        .read(PROPOSAL, proposal(&two(), Expired, &[1]))
        .breaks_as(P3, "did not execute");
    deciding()
        .upset(Upset::Loss)
        .read(PROPOSAL, proposal(&two(), Outcome::Interrupted, &[1]))
        .upset(Upset::Loss)
        .read(PROPOSAL, executed)
        .breaks_as(F, "yet it executed");
}

#[test]
fn a_generation_is_wrong_only_if_it_is_another() {
    let open = |generation| {
        let refused = Refused(WrongGeneration { current: 0 });
        story().open("", 12, Terms { generation, ..terms(1) }, refused).clone()
    };
    open(7).passes();
    open(0).breaks_as(Justification, "names that generation");
    Story::new()
        .add(Fact::Began(one()))
        .open("", DECISION, terms(1), Refused(Refusal::Interrupted))
        .breaks_as(Durability, "it is interrupted");
}

#[test]
fn a_chain_from_before_the_history_forks_or_mixes_epochs() {
    let read = |first| {
        let chain = Answer::Chain { epochs: vec![first], live: 2 };
        Story::new().add(Fact::Began(two())).ask("", Ask::Chain, chain).clone()
    };
    read(one()).passes();
    read(Epoch { hash: 101, ..one() }).breaks_as(P3, "forks");
    let mixed = Answer::Chain { epochs: vec![Epoch { threshold: 3, ..one() }], live: 2 };
    read(one()).ask("", Ask::Chain, mixed).breaks_as(P2, "and also");
}

#[test]
fn a_page_that_goes_nowhere_or_holds_no_item() {
    let list = |after, entries| {
        let page = Page { entries, next: Some((0, DECISION)), cursor: (0, 0), gaps: Vec::new() };
        story()
            .ask("", Ask::List { list: List::History, after }, Answer::Page(Box::new(page)))
            .clone()
    };
    list(Some((0, DECISION)), Vec::new()).breaks_as(Promise::List, "move on");
    list(None, vec![((0, 1), Refused(NoSuchItem))]).breaks_as(Protocol, "no item");
}

#[test]
fn an_event_that_is_invented_or_misplaced() {
    let tell = |inbox, change| {
        let page =
            |events, cursor| Answer::Events { events, cursor, is_complete: cursor == (0, 0) };
        let event = Event { cursor: (0, 1), epoch: 2, epoch_hash: 200, change };
        let mut story = story();
        story.ask("", Ask::Events { inbox, after: None }, page(Vec::new(), (0, 0)));
        story.vote("", PROPOSAL, approve(2), proposal(&two(), Executed, &[1, 2]));
        story.ask("", Ask::Events { inbox, after: Some((0, 0)) }, page(vec![event], (0, 1))).clone()
    };
    tell(Some(3), Change::Activated).passes();
    tell(Some(9), Change::Activated).breaks_as(Promise::Watch, "not in this inbox");
    tell(None, Change::Item(99, Open)).breaks_as(Promise::Watch, "never sent");
    tell(None, Change::Item(PROPOSAL, Executed)).breaks_as(Promise::Watch, "another epoch");
}
