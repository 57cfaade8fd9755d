//! P1 to P5, finality and watches, around one rotation.

use crate::story::*;
use quorate_check::record::{Outcome::*, *};
use quorate_check::{Promise, judge};

/// Key 3 leaves, 4 joins, and the threshold rises from 2 to 3.
const LEAVER: Key = 3;
const JOINER: Key = 4;
const OLD: ItemId = 0;
const WINNER: ItemId = 1;
const RIVAL: ItemId = 2;
const NEW: ItemId = 3;
const PROBE: ItemId = 4;

pub fn first() -> Epoch {
    epoch(1, &[1, 2, LEAVER], 2, 2)
}

fn second() -> Epoch {
    epoch(2, &[1, 2, JOINER], 3, 3)
}

fn rival() -> Epoch {
    Epoch { hash: 201, ..epoch(2, &[1, 2], 2, 2) }
}

fn events(events: Vec<Event>, cursor: Cursor) -> Answer {
    Answer::Events { is_complete: events.is_empty(), events, cursor }
}

fn poll(after: Option<Cursor>) -> Ask {
    Ask::Events { inbox: None, after }
}

/// Another machine, which only reads the committee.
fn reader(answer: Answer) -> Story {
    let mut story = Story::new();
    story.ask("", Ask::Committee, answer);
    story
}

fn part() -> Header {
    Header { is_whole: false, ..header() }
}

impl Story {
    fn with_events(mut self, doctor: impl FnOnce(&mut Vec<Event>)) -> Self {
        let (_, Answer::Events { events, .. }) = self.step("events") else { unreachable!() };
        doctor(events);
        self
    }

    fn with_inbox(mut self, owner: Key) -> Self {
        for (_, record) in &mut self.steps {
            if let Record::About {
                fact: Fact::Answered { ask: Ask::Events { inbox, .. }, .. },
                ..
            } = record
            {
                *inbox = Some(owner);
            }
        }
        self
    }
}

/// A decision is in flight while one of two rivals rotates the committee. Another follows it.
pub fn honest() -> Story {
    use {Answer::Refused, Refusal::*};
    let (one, two, mut story) = (first(), second(), Story::founded(&first()));
    story.ask("", poll(None), events(Vec::new(), (0, 0)));
    story.open("", OLD, terms(LEAVER), opened(&one, Open, 0));
    story.ask("forged", Ask::Forgery, Refused(BadSignature));
    story.vote("first vote", OLD, approve(1), Answer::Voted(tally(&one, Open, 1)));

    story.propose("", WINNER, 1, &two, proposal(&two, Open, &[]));
    story.propose("", RIVAL, 1, &rival(), proposal(&rival(), Open, &[]));
    story.vote("", RIVAL, approve(1), proposal(&rival(), Open, &[1]));
    story.vote("", WINNER, approve(1), proposal(&two, Open, &[1]));
    story.vote("before consent", WINNER, approve(2), proposal(&two, Open, &[1, 2]));
    story.ask("early read", Ask::Committee, live(first()));
    story.add(Fact::Voting { item: RIVAL, vote: approve(2) });
    story.vote("", WINNER, approve(JOINER), proposal(&two, Executed, &[1, 2, JOINER]));
    story.ask("rival", Ask::Vote(RIVAL, approve(2)), Refused(ProposalEnded(Outcome::Stale)));
    story.ask("read", Ask::Committee, live(second()));
    story.propose("probe", PROBE, 1, &rival(), Refused(Refusal::Stale { live: 2 }));
    story.ask("winner again", Ask::Submit(WINNER), proposal(&two, Executed, &[1, 2, JOINER]));

    story.open("new open", NEW, terms(1), opened(&two, Open, 0));
    story.vote("leaver on new", NEW, approve(LEAVER), Refused(NotAVoter { epoch: 2 }));
    story.ask("new read", Ask::Item(NEW), decision(&two, Open, &[]));
    story.ask("old open again", Ask::Submit(OLD), opened(&one, Open, 1));
    story.vote("joiner on old", OLD, approve(JOINER), Refused(NotAVoter { epoch: 1 }));
    let approved = tally(&one, Approved, 2);
    story.vote("leaver on old", OLD, approve(LEAVER), Answer::Voted(approved));
    story.vote("late", OLD, approve(2), Refused(DecisionEnded(approved)));
    story.ask("vote again", Ask::Vote(OLD, approve(1)), Answer::Voted(approved));
    story.ask("old read", Ask::Item(OLD), decision(&one, Approved, &[1, LEAVER]));
    story.ask("chain", Ask::Chain, Answer::Chain { epochs: vec![first(), second()], live: 2 });

    let told = [
        (&one, Change::Item(OLD, Open)),
        (&one, Change::Item(WINNER, Open)),
        (&one, Change::Item(RIVAL, Open)),
        (&one, Change::Item(WINNER, Executed)),
        (&two, Change::Activated),
        (&one, Change::Item(RIVAL, Outcome::Stale)),
        (&two, Change::Item(NEW, Open)),
        (&one, Change::Item(OLD, Approved)),
    ];
    let event = |(place, (epoch, change)): (u64, (&Epoch, _))| Event {
        cursor: (0, place),
        epoch: epoch.number,
        epoch_hash: epoch.hash,
        change,
    };
    story.ask("events", poll(Some((0, 0))), events((1..).zip(told).map(event).collect(), (0, 20)));
    story.ask("last poll", poll(Some((0, 20))), events(Vec::new(), (0, 20)));
    story
}

#[test]
fn the_honest_history_passes() {
    honest().passes();
}

#[test]
fn p1_a_read_shows_a_replaced_epoch() {
    honest().with("read", live(first())).breaks(Promise::P1);
    honest().with("read", Answer::Refused(Refusal::NoSuchCommittee)).breaks(Promise::P1);
    honest().with("chain", Answer::Chain { epochs: vec![first()], live: 1 }).breaks(Promise::P1);
}

#[test]
fn a_read_sent_before_the_rotation_was_reported_may_show_the_old_epoch() {
    let mut story = honest();
    story.with("read", live(first()));
    *story.step("read").0 = *story.step("early read").0;
    story.passes();
}

#[test]
fn p1_holds_between_machines_as_far_as_their_clocks_allow() {
    let sent = *honest().step("read").0;
    let violations = |skew| {
        let later = Header { origin_unix_us: sent - SECOND, ..part() };
        judge(vec![honest().check(header()), reader(live(first())).check(later)], skew).by_promise
    };
    assert_eq!(violations(SECOND / 2), [(Promise::P1, 1)].into());
    assert_eq!(violations(2 * SECOND), [].into());
}

#[test]
fn p5_holds_between_machines() {
    let violations = |origin_unix_us| {
        let mut guest = reader(live(first()));
        guest.wait(5).open("", 99, terms(1), opened(&first(), Open, 0));
        let guest = guest.check(Header { origin_unix_us, ..part() });
        judge(vec![honest().check(header()), guest], 0).violations
    };
    let reported = *honest().step("read").0;
    assert_eq!((violations(0), violations(reported - 7 * SECOND)), (0, 1));
}

#[test]
fn p2_a_read_mixes_two_epochs() {
    let mixed = Epoch { threshold: first().threshold, ..second() };
    honest().with("read", live(mixed.clone())).breaks(Promise::P2);
    let rehashed = Epoch { hash: 999, ..mixed };
    honest().with("early read", live(rehashed)).breaks(Promise::P2);
}

#[test]
fn p3_two_rivals_execute() {
    honest().with("rival", proposal(&rival(), Executed, &[1, 2])).breaks(Promise::P3);
    honest().with("read", live(rival())).breaks(Promise::P3);
}

#[test]
fn p3_a_stale_proposal_is_accepted_or_stays_open() {
    honest().with("probe", proposal(&rival(), Open, &[])).breaks(Promise::P3);
    honest().with("rival", proposal(&rival(), Open, &[1, 2])).breaks(Promise::P3);
}

#[test]
fn p3_the_chain_has_a_gap_or_an_epoch_that_did_not_pass() {
    let epochs = vec![first(), Epoch { number: 3, ..second() }];
    honest().with("chain", Answer::Chain { epochs, live: 3 }).breaks(Promise::P3);
    honest().with("probe", Answer::Refused(Refusal::Stale { live: 3 })).breaks(Promise::P3);
    honest().with("early read", live(second())).breaks(Promise::P3);
}

#[test]
fn p3_two_machines_see_different_chains() {
    let verdict = judge(vec![honest().check(header()), reader(live(rival())).check(part())], 0);
    assert_eq!(verdict.by_promise, [(Promise::P3, 1)].into());
}

#[test]
fn two_machines_that_number_members_otherwise_see_one_chain() {
    let renumbered = reader(live(epoch(2, &[7, 8, 9], 3, 3)));
    let after_the_rotation = Header { origin_unix_us: honest().now, ..part() };
    let verdict = judge(vec![honest().check(header()), renumbered.check(after_the_rotation)], 0);
    assert_eq!(verdict.violations, 0, "{verdict}");
}

#[test]
fn p4_a_decision_is_judged_by_the_live_epoch() {
    let refused = Answer::Refused(Refusal::NotAVoter { epoch: 1 });
    honest().with("leaver on old", refused).breaks(Promise::P4);
    honest().with("joiner on old", Answer::Voted(tally(&first(), Approved, 2))).breaks(Promise::P4);
    let raised = Tally { threshold: 3, ..tally(&first(), Open, 2) };
    honest().with("leaver on old", Answer::Voted(raised)).breaks(Promise::P4);
    honest().with("first vote", Answer::Voted(tally(&first(), Approved, 1))).breaks(Promise::P4);
}

#[test]
fn p5_a_new_decision_honours_a_removed_signer() {
    honest().with("leaver on new", Answer::Voted(tally(&second(), Open, 1))).breaks(Promise::P5);
    honest().with("new open", opened(&first(), Open, 0)).breaks(Promise::P5);
}

#[test]
fn something_acknowledged_is_lost() {
    honest().with("old read", Answer::Refused(Refusal::NoSuchItem)).breaks(Promise::Durability);
    honest().with("old open again", opened(&first(), Open, 0)).breaks(Promise::Durability);
    honest()
        .with("leaver on old", Answer::Voted(tally(&first(), Open, 1)))
        .breaks(Promise::Durability);
    honest().with("before consent", proposal(&second(), Open, &[2])).breaks(Promise::Durability);
}

#[test]
fn an_outcome_changes_or_a_late_vote_counts() {
    honest().with("late", Answer::Voted(tally(&first(), Approved, 2))).breaks(Promise::Finality);
    honest().with("vote again", Answer::Voted(tally(&first(), Open, 1))).breaks(Promise::Finality);
    let stale = proposal(&second(), Outcome::Stale, &[1, 2, JOINER]);
    honest().with("winner again", stale).breaks(Promise::Finality);
}

#[test]
fn a_retry_gets_another_result() {
    honest().with("old open again", opened(&second(), Open, 0)).breaks(Promise::F);
    honest().with("old open again", Answer::Refused(Refusal::TooLate)).breaks(Promise::Retry);
    honest()
        .with("winner again", Answer::Refused(Refusal::Stale { live: 2 }))
        .breaks(Promise::Retry);
    let ended = Refusal::DecisionEnded(tally(&first(), Approved, 2));
    honest().with("vote again", Answer::Refused(ended)).breaks(Promise::R);
}

#[test]
fn a_count_or_an_outcome_has_no_votes_behind_it() {
    let once = Answer::Voted(tally(&first(), Open, 1));
    honest().with("forged", once).breaks(Promise::Justification);
    let twice = Answer::Voted(tally(&first(), Approved, 2));
    honest().with("first vote", twice).breaks(Promise::Justification);
    for outcome in [Executed, Rejected] {
        let early = proposal(&second(), outcome, &[1, 2]);
        honest().with("before consent", early).breaks(Promise::Justification);
    }
    honest().with("new read", decision(&second(), Expired, &[])).breaks(Promise::Justification);
}

#[test]
fn a_watch_skips_repeats_or_reorders() {
    for place in 0..8 {
        honest().with_events(|events| _ = events.remove(place)).breaks(Promise::Watch);
        honest().with_events(|events| events.insert(place, events[place])).breaks(Promise::Watch);
        let again =
            |events: &mut Vec<Event>| events.push(Event { cursor: (0, 9), ..events[place] });
        honest().with_events(again).breaks(Promise::Watch);
    }
    honest().with_events(|events| events.swap(0, 1)).breaks(Promise::Watch);
    let back = events(Vec::new(), (0, 19));
    honest().with("last poll", back).breaks(Promise::Watch);
}

#[test]
fn an_inbox_holds_exactly_what_its_owner_has_a_say_in() {
    for (owner, places) in [(LEAVER, &[0, 1, 2, 3, 4, 5, 7][..]), (JOINER, &[1, 3, 4, 6])] {
        let inbox = |doctored: Option<usize>| {
            let is_told = |place: &usize| places.contains(place) != (doctored == Some(*place));
            let keep =
                |all: &mut Vec<Event>| *all = (0..8).filter(is_told).map(|it| all[it]).collect();
            honest().with_inbox(owner).with_events(keep)
        };
        inbox(None).passes();
        (0..8).for_each(|place| inbox(Some(place)).breaks(Promise::Watch));
    }
}

#[test]
fn a_proof_fails_or_an_answer_makes_no_sense() {
    honest().with("chain", Answer::BadProof("forged".into())).breaks(Promise::Proof);
    honest().with("first vote", Answer::Refused(Refusal::BadSignature)).breaks(Promise::Protocol);
}

#[test]
fn a_watch_that_starts_late_tells_the_ends_of_what_was_open() {
    let (one, end) = (first(), Change::Item(OLD, Approved));
    let told = Event { cursor: (0, 6), epoch: 1, epoch_hash: one.hash, change: end };
    let story = |told: Vec<Event>| {
        let mut story = Story::founded(&one);
        story.open("", OLD, terms(1), opened(&one, Open, 0));
        story.ask("", poll(None), events(Vec::new(), (0, 5)));
        story.vote("", OLD, approve(1), voted(&one, Open, 1));
        story.vote("", OLD, approve(2), voted(&one, Approved, 2));
        story.ask("", poll(Some((0, 5))), events(told, (0, 6)));
        story.ask("", poll(Some((0, 6))), events(Vec::new(), (0, 6))).clone()
    };
    story(vec![told]).passes();
    story(vec![]).breaks_as(Promise::Watch, "skipped");
    story(vec![Event { change: Change::Item(OLD, Open), ..told }])
        .breaks_as(Promise::Watch, "follows");
    story(vec![Event { cursor: (1, 6), ..told }]).breaks_as(Promise::Watch, "follows");
}

#[test]
fn a_watch_still_owes_what_the_lane_has_forgotten() {
    let forgetful = |mut story: Story| {
        let forgot = Record::About { committee: 7, at: 0, fact: Fact::Forgot { item: OLD } };
        story.steps.insert(story.steps.len() - 2, ("", forgot));
        story
    };
    forgetful(honest()).passes();
    forgetful(honest().with_events(|events| _ = events.pop())).breaks_as(Promise::Watch, "skipped");
}
