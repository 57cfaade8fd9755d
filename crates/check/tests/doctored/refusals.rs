//! Promise R, and the reasons that a refusal needs.

use crate::story::*;
use quorate_check::Promise::{Durability, Justification, P1, P2, P3, R, Retry};
use quorate_check::record::{Answer::Refused, Outcome::*, Refusal::*, *};

const ITEM: ItemId = 10;

fn one() -> Epoch {
    epoch(1, &[1, 2], 2, 2)
}

fn open(terms: Terms, answer: Answer) -> Story {
    Story::founded(&one()).open("open", ITEM, terms, answer).clone()
}

fn accepted() -> Story {
    open(terms(1), opened(&one(), Open, 0))
}

/// An open is sent `sends` times and refused once as frozen. Then the committee thaws.
fn thawed(sends: usize, is_told: bool) -> (Story, Answer) {
    let (frozen, two) = (Epoch { frozen: true, ..one() }, epoch(2, &[1, 2], 2, 2));
    let mut story = Story::founded(&frozen);
    (0..sends).for_each(|_| _ = story.add(Fact::Opening { item: ITEM, terms: terms(1) }));
    story.ask("", Ask::Submit(ITEM), Refused(Frozen { epoch: 1 }));
    if is_told {
        story.add(Fact::Told(Ask::Submit(ITEM)));
    }
    (story.rotate(0, &two, &[1, 2]).clone(), decision(&two, Open, &[]))
}

#[test]
fn a_refused_open_takes_effect_only_by_another_send() {
    let (mut story, exists) = thawed(1, false);
    story.clone().read(ITEM, Refused(NoSuchItem)).passes();
    story.clone().read(ITEM, exists.clone()).breaks(R);
    story.add(Fact::Opening { item: ITEM, terms: terms(1) }).read(ITEM, exists).passes();

    let (mut with_a_copy_in_flight, exists) = thawed(2, false);
    with_a_copy_in_flight.read(ITEM, exists).passes();
}

#[test]
fn a_client_that_says_refused_answers_for_every_copy() {
    let (mut story, exists) = thawed(2, true);
    story.clone().read(ITEM, exists.clone()).breaks(R);
    // The user sends it again, and only then is the old copy refused.
    story.add(Fact::Opening { item: ITEM, terms: terms(1) });
    story.ask("late", Ask::Submit(ITEM), Refused(Frozen { epoch: 1 })).read(ITEM, exists);
    *story.step("late").0 = 4 * SECOND;
    story.passes();
}

#[test]
fn a_refusal_that_arrives_after_the_effect_is_as_wrong() {
    let mut story = accepted();
    story.ask("late", Ask::Submit(ITEM), Refused(TooFarAhead));
    *story.step("late").0 = *story.step("open").0;
    story.breaks(R);
}

#[test]
fn a_final_refusal_bars_every_copy() {
    let late = Terms { submit_by: SECOND, ..terms(1) };
    let mut story = open(late, Refused(TooLate));
    story.passes();
    story.open("", ITEM, late, opened(&one(), Open, 0)).breaks(R);
}

#[test]
fn a_refused_vote_for_another_epoch_says_nothing_of_the_right_one() {
    let [right, wrong] = [one().hash, 99].map(|hash| Vote { epoch: Some(hash), ..approve(1) });
    let mut story = accepted();
    story.vote("", ITEM, wrong, Refused(WrongEpoch { epoch: 1 }));
    story.vote("", ITEM, right, voted(&one(), Open, 1));
    story.add(Fact::Told(Ask::Vote(ITEM, wrong))).passes();
    story.add(Fact::Told(Ask::Vote(ITEM, right))).breaks(R);
}

#[test]
fn a_refused_vote_or_proposal_takes_no_effect() {
    let (one, two) = (one(), epoch(2, &[1, 2], 2, 2));
    let mut story = Story::founded(&one);
    story.add(Fact::Proposing { item: ITEM, terms: terms(1), next: Box::new(two.clone()) });
    story
        .clone()
        .add(Fact::Told(Ask::Submit(ITEM)))
        .read(ITEM, proposal(&two, Open, &[]))
        .breaks(R);
    story.vote("", ITEM, approve(1), Refused(NoSuchItem));
    story.clone().read(ITEM, proposal(&two, Open, &[])).passes();
    story.read(ITEM, proposal(&two, Open, &[1])).breaks(R);
}

#[test]
fn too_late_and_too_far_ahead_need_the_time_or_wrong_clocks() {
    let far = Terms { deadline: 3000 * SECOND, ..terms(1) };
    open(far, Refused(TooFarAhead)).passes();
    open(far, opened(&one(), Open, 0)).breaks_as(Justification, "too far ahead");
    for refusal in [TooLate, TooFarAhead] {
        open(terms(1), Refused(refusal)).breaks(Justification);
        let mut story = Story::founded(&one());
        story.upset(Upset::Clocks).open("", ITEM, terms(1), Refused(refusal));
        story.breaks(Justification);
        story.steps.retain(|(name, _)| *name != "over");
        story.passes();
    }
}

#[test]
fn what_no_shard_has_seen_takes_no_effect_and_says_nothing_of_other_sends() {
    let breaches = |story: &Story| {
        let findings = story.check(Header { is_whole: false, ..header() });
        Vec::from_iter(quorate_check::judge(vec![findings], 0).by_promise.into_keys())
    };
    for refusal in [NotAdmitted, LimitReached(Limit::Quota, 0)] {
        let mut story = accepted();
        story.open("", ITEM, terms(1), Refused(refusal)).read(ITEM, Refused(refusal));
        story.vote("", ITEM, approve(1), Refused(refusal));
        assert_eq!(breaches(&story), []);
        assert_eq!(breaches(story.read(ITEM, decision(&one(), Open, &[1]))), [R]);
        let mut story = open(terms(1), Refused(refusal));
        assert_eq!(breaches(story.read(ITEM, decision(&one(), Open, &[]))), [R]);
    }
    let full = Refused(LimitReached(Limit::OfNode, 0));
    assert_eq!(breaches(accepted().open("", ITEM, terms(1), full)), [Retry]);
}

#[test]
fn a_limit_must_be_reached() {
    let second =
        |by, limit| accepted().open("", 11, terms(by), Refused(LimitReached(limit, 1))).clone();
    second(1, Limit::OpenPerMember).passes();
    second(2, Limit::OpenPerMember).breaks_as(Justification, "only 0");
    second(2, Limit::DecisionsPerShard).passes();
    open(terms(1), Refused(LimitReached(Limit::DecisionsPerShard, 1))).breaks(Justification);
    accepted()
        .vote("", ITEM, withdraw(1), voted(&one(), Withdrawn, 0))
        .open("", 11, terms(1), Refused(LimitReached(Limit::OpenPerMember, 1)))
        .breaks_as(Justification, "only 0");

    let two = epoch(2, &[1, 2], 2, 2);
    let rival = |by, limit| {
        let mut story = Story::founded(&one());
        story.propose("", 0, 1, &two, proposal(&two, Open, &[]));
        story.propose("", 1, by, &two, Refused(LimitReached(limit, 1))).clone()
    };
    rival(1, Limit::ProposalsPerMember).passes();
    rival(2, Limit::ProposalsPerMember).breaks(Justification);
    rival(1, Limit::RotationsPerMin).breaks(Justification);
}

#[test]
fn what_was_acknowledged_is_never_said_not_to_exist() {
    Story::founded(&one()).read(ITEM, Refused(NoSuchItem)).passes();
    accepted().retain(1).wait(100).read(ITEM, Refused(NoSuchItem)).breaks(Durability);
    accepted().upset(Upset::Loss).read(ITEM, Refused(NoSuchItem)).breaks(Durability);
    accepted().retain(1).wait(999).ask("", Ask::Submit(ITEM), Refused(TooLate)).breaks(Retry);
}

#[test]
fn past_retention_needs_the_age_whatever_the_clocks_say() {
    let read = |story: &mut Story| story.read(ITEM, Refused(PastRetention)).clone();
    read(accepted().retain(60).wait(60)).passes();
    read(accepted().wait(60)).breaks(Durability);
    read(accepted().retain(60).wait(50)).breaks(Durability);
    read(accepted().retain(60).upset(Upset::Clocks)).breaks(Durability);
}

#[test]
fn a_parent_is_wrong_only_if_it_is_not_the_live_epoch() {
    let propose =
        |next: &Epoch, answer| Story::founded(&one()).propose("", ITEM, 1, next, answer).clone();
    let (two, refused) = (epoch(2, &[1, 2], 2, 2), Refused(WrongParent { live: 1 }));
    let orphan = Epoch { parent: 999, ..two.clone() };
    propose(&orphan, refused.clone()).passes();
    propose(&orphan, proposal(&orphan, Open, &[])).breaks(P3);
    propose(&two, refused).breaks(P3);
}

#[test]
fn a_name_is_taken_only_by_a_founding_that_was_sent() {
    let other = Epoch { hash: 101, ..one() };
    let found = |answer| {
        Story::founded(&one())
            .add(Fact::Founding(other.clone()))
            .ask("", Ask::Found(101), answer)
            .clone()
    };
    found(Refused(NameTaken { genesis: 100 })).passes();
    found(live(other.clone())).breaks(P3);
    found(Refused(NameTaken { genesis: 101 })).breaks(Retry);
    Story::new().ask("", Ask::Found(101), Refused(NameTaken { genesis: 100 })).breaks(P2);
    Story::new().ask("", Ask::Committee, Refused(NoSuchCommittee)).passes();
    Story::founded(&one()).ask("", Ask::Committee, Refused(NoSuchCommittee)).breaks(P1);
}

#[test]
fn an_unknown_id_seems_dropped_only_behind_a_proposal_that_may_be() {
    let two = epoch(2, &[1, 2], 2, 2);
    let late = |story: &mut Story, submit_by| {
        let terms = Terms { submit_by, ..terms(1) };
        story.retain(60).wait(60).open("", ITEM, terms, Refused(PastRetention)).clone()
    };
    let proposed =
        || Story::founded(&one()).propose("", 1, 1, &two, proposal(&two, Open, &[])).clone();
    late(&mut proposed(), terms(1).submit_by).passes();
    late(&mut proposed(), terms(1).submit_by + 1).breaks(Durability);
    late(&mut Story::founded(&one()), terms(1).submit_by).breaks(Durability);
}

#[test]
fn a_winner_forgets_its_rejections_only_past_the_retention() {
    let (one, two) = (epoch(1, &[1, 2, 3], 2, 2), epoch(2, &[1, 2], 2, 2));
    let view = |outcome, votes| Answer::Proposal { next: two.hash, outcome, tally: None, votes };
    let mut story = Story::founded(&one);
    story.retain(60).propose("", ITEM, 1, &two, view(Open, vec![]));
    story.vote("", ITEM, reject(3), view(Open, vec![reject(3).cast]));
    story.add(Fact::Voting { item: ITEM, vote: approve(1) });
    let votes = [reject(3), approve(1), approve(2)].map(|vote| vote.cast);
    story.vote("", ITEM, approve(2), view(Executed, votes.into()));
    let ended = Refused(ProposalEnded(Executed));
    story.clone().vote("", ITEM, reject(3), ended.clone()).breaks(R);
    story.wait(60).vote("", ITEM, reject(3), ended).passes();
}
