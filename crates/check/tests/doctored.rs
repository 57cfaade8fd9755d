//! One honest history, and a doctored copy of it for each check.

use quorate_check::file::{self, Chunk, Writer};
use quorate_check::record::{Outcome::*, *};
use quorate_check::{Checker, Findings, Promise, Verdict, judge};

const SECOND: Micros = 1_000_000;
/// Operator 3 leaves, 4 joins, and the threshold rises from 2 to 3.
const LEAVER: Operator = 3;
const JOINER: Operator = 4;
const OLD: Serial = 0;
const WINNER: Serial = 1;
const RIVAL: Serial = 2;
const NEW: Serial = 3;
const PROBE: Serial = 4;

fn first() -> Epoch {
    let members = vec![1, 2, LEAVER];
    Epoch { number: 1, hash: 100, parent: 0, members, threshold: 2, rotation_threshold: 2 }
}

fn second() -> Epoch {
    let members = vec![1, 2, JOINER];
    Epoch { number: 2, hash: 200, parent: 100, members, threshold: 3, rotation_threshold: 3 }
}

fn rival() -> Epoch {
    Epoch { hash: 201, members: vec![1, 2], threshold: 2, rotation_threshold: 2, ..second() }
}

fn approve(voter: Operator) -> Vote {
    Vote { voter, approves: true, forged: false }
}

fn tally(epoch: &Epoch, outcome: Outcome, approvals: u32) -> Tally {
    Tally { epoch: epoch.number, outcome, approvals, rejections: 0, threshold: epoch.threshold }
}

fn opened(epoch: &Epoch, outcome: Outcome, approvals: u32) -> Answer {
    Answer::Opened { epoch: epoch.hash, tally: tally(epoch, outcome, approvals) }
}

fn decision(epoch: &Epoch, outcome: Outcome, voters: &[Operator]) -> Answer {
    let votes = voters.iter().copied().map(approve).collect();
    Answer::Decision { epoch: epoch.hash, tally: tally(epoch, outcome, voters.len() as u32), votes }
}

fn proposal(next: &Epoch, outcome: Outcome, voters: &[Operator]) -> Answer {
    Answer::Proposal {
        next: next.hash,
        outcome,
        votes: voters.iter().copied().map(approve).collect(),
    }
}

/// A history with one step each second, some of which have names.
#[derive(Default)]
struct Story(Vec<(&'static str, Record)>);

impl Story {
    fn add(&mut self, name: &'static str, fact: Fact) {
        self.0.push((name, Record { at: (self.0.len() as u64 + 1) * SECOND, committee: 7, fact }));
    }

    /// The request is sent after every earlier step.
    fn ask(&mut self, name: &'static str, ask: Ask, answer: Answer) {
        self.add(name, Fact::Answered { sent: self.0.len() as u64 * SECOND + 1, ask, answer });
    }

    fn vote(&mut self, name: &'static str, item: Serial, vote: Vote, answer: Answer) {
        self.add("", Fact::Voting { item, vote });
        self.ask(name, Ask::Vote(item, vote), answer);
    }

    fn propose(&mut self, name: &'static str, item: Serial, next: Epoch, answer: Answer) {
        self.add("", Fact::Proposing { item, next, deadline: 999 * SECOND });
        self.ask(name, Ask::Submit(item), answer);
    }

    fn step(&mut self, name: &str) -> (&mut Micros, &mut Answer) {
        match self.0.iter_mut().find(|(each, _)| *each == name).map(|(_, it)| &mut it.fact) {
            Some(Fact::Answered { sent, answer, .. }) => (sent, answer),
            _ => panic!("no answer is named {name}"),
        }
    }

    fn with(mut self, name: &str, answer: Answer) -> Self {
        *self.step(name).1 = answer;
        self
    }

    fn with_events(mut self, doctor: impl FnOnce(&mut Vec<Event>)) -> Self {
        let (_, Answer::Events { events, .. }) = self.step("events") else { unreachable!() };
        doctor(events);
        self
    }

    fn with_inbox(mut self, owner: Operator) -> Self {
        for (_, record) in &mut self.0 {
            if let Fact::Answered { ask: Ask::Watch { inbox, .. }, .. } = &mut record.fact {
                *inbox = Some(owner);
            }
        }
        self
    }

    fn check(&self, header: Header) -> Findings {
        let mut checker = Checker::new(header);
        self.0.iter().for_each(|(_, record)| checker.handle(record));
        checker.finish()
    }

    fn verdict(&self) -> Verdict {
        judge(vec![self.check(Header::default())], 0)
    }

    #[track_caller]
    fn breaks(&self, promise: Promise) {
        let verdict = self.verdict();
        assert_eq!(verdict.examples.first().map(|first| first.promise), Some(promise), "{verdict}");
    }

    fn file(&self) -> Vec<u8> {
        let (mut bytes, chunk) = (Vec::new(), Chunk::new(self.0.iter().map(|(_, record)| record)));
        let mut writer = Writer::new(&mut bytes, &Header::default()).unwrap();
        writer.write(0, &chunk).unwrap();
        writer.finish().unwrap();
        bytes
    }
}

/// A decision is in flight while one of two rivals rotates the committee. Another follows it.
fn honest() -> Story {
    use {Answer::Refused, Refusal::*};
    let (one, two, mut story) = (first(), second(), Story::default());
    let nothing = |cursor| Answer::Events { events: Vec::new(), cursor };
    story.add("", Fact::Began(first()));
    story.ask("", Ask::Watch { last: false, inbox: None }, nothing((0, 0)));
    story.add("", Fact::Opening { item: OLD, opener: LEAVER, deadline: 999 * SECOND });
    story.ask("", Ask::Submit(OLD), opened(&one, Open, 0));
    story.vote("forged", OLD, Vote { forged: true, ..approve(1) }, Refused(BadSignature));
    story.vote("first vote", OLD, approve(1), Answer::Voted(tally(&one, Open, 1)));

    story.propose("", WINNER, second(), proposal(&two, Open, &[]));
    story.propose("", RIVAL, rival(), proposal(&rival(), Open, &[]));
    story.vote("", RIVAL, approve(1), proposal(&rival(), Open, &[1]));
    story.vote("", WINNER, approve(1), proposal(&two, Open, &[1]));
    story.vote("before consent", WINNER, approve(2), proposal(&two, Open, &[1, 2]));
    story.ask("early read", Ask::Committee, Answer::Committee(first()));
    story.add("", Fact::Voting { item: RIVAL, vote: approve(2) });
    story.vote("", WINNER, approve(JOINER), proposal(&two, Executed, &[1, 2, JOINER]));
    story.ask("rival", Ask::Vote(RIVAL, approve(2)), Refused(ProposalEnded(Outcome::Stale)));
    story.ask("read", Ask::Committee, Answer::Committee(second()));
    story.propose("probe", PROBE, rival(), Refused(Refusal::Stale { live: 2 }));
    story.ask("winner again", Ask::Submit(WINNER), proposal(&two, Executed, &[1, 2, JOINER]));

    story.add("", Fact::Opening { item: NEW, opener: 1, deadline: 999 * SECOND });
    story.ask("new open", Ask::Submit(NEW), opened(&two, Open, 0));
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
    let events = (1..).zip(told).map(event).collect();
    story.ask(
        "events",
        Ask::Watch { last: false, inbox: None },
        Answer::Events { events, cursor: (0, 20) },
    );
    story.ask("last poll", Ask::Watch { last: true, inbox: None }, nothing((0, 20)));
    story
}

#[test]
fn the_honest_history_passes() {
    let verdict = honest().verdict();
    assert_eq!(verdict.violations, 0, "{verdict}");
}

#[test]
fn p1_a_read_shows_a_replaced_epoch() {
    honest().with("read", Answer::Committee(first())).breaks(Promise::P1);
    honest().with("read", Answer::Refused(Refusal::NoSuchCommittee)).breaks(Promise::P1);
    honest().with("chain", Answer::Chain { epochs: vec![first()], live: 1 }).breaks(Promise::P1);
}

#[test]
fn a_read_sent_before_the_rotation_was_reported_may_show_the_old_epoch() {
    let mut story = honest().with("read", Answer::Committee(first()));
    *story.step("read").0 = *story.step("early read").0;
    assert_eq!(story.verdict().violations, 0);
}

#[test]
fn p1_holds_between_machines_as_far_as_their_clocks_allow() {
    let sent = *honest().step("read").0;
    let mut reader = Story::default();
    reader.add(
        "",
        Fact::Answered { sent: 0, ask: Ask::Committee, answer: Answer::Committee(first()) },
    );
    let violations = |skew| {
        let later = Header { origin_unix_us: sent, ..Header::default() };
        judge(vec![honest().check(Header::default()), reader.check(later)], skew).by_promise
    };
    assert_eq!(violations(SECOND / 2), [(Promise::P1, 1)].into());
    assert_eq!(violations(2 * SECOND), [].into());
}

#[test]
fn p2_a_read_mixes_two_epochs() {
    let mixed = Epoch { threshold: first().threshold, ..second() };
    honest().with("read", Answer::Committee(mixed.clone())).breaks(Promise::P2);
    let rehashed = Epoch { hash: 999, ..mixed };
    honest().with("early read", Answer::Committee(rehashed)).breaks(Promise::P2);
}

#[test]
fn p3_two_rivals_execute() {
    honest().with("rival", proposal(&rival(), Executed, &[1, 2])).breaks(Promise::P3);
    honest().with("read", Answer::Committee(rival())).breaks(Promise::P3);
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
    honest().with("early read", Answer::Committee(second())).breaks(Promise::P3);
}

#[test]
fn p3_two_machines_see_different_chains() {
    let mut reader = Story::default();
    reader.ask("", Ask::Committee, Answer::Committee(rival()));
    let verdict = judge([honest(), reader].map(|it| it.check(Header::default())).into(), 0);
    assert_eq!(verdict.by_promise, [(Promise::P3, 1)].into());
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
fn an_interruption_is_a_loss_unless_rebuilds_are_expected() {
    let story = honest().with("new read", Answer::Refused(Refusal::Interrupted));
    story.breaks(Promise::Durability);
    let findings = story.check(Header { rebuilds_expected: true, ..Header::default() });
    assert_eq!(judge(vec![findings], 0).violations, 0);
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
    honest().with("old open again", opened(&second(), Open, 0)).breaks(Promise::Retry);
    honest().with("old open again", Answer::Refused(Refusal::TooLate)).breaks(Promise::Retry);
    honest()
        .with("winner again", Answer::Refused(Refusal::Stale { live: 2 }))
        .breaks(Promise::Retry);
    let ended = Refusal::DecisionEnded(tally(&first(), Approved, 2));
    honest().with("vote again", Answer::Refused(ended)).breaks(Promise::Retry);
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
    let back = Answer::Events { events: Vec::new(), cursor: (0, 19) };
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
        assert_eq!(inbox(None).verdict().violations, 0);
        (0..8).for_each(|place| inbox(Some(place)).breaks(Promise::Watch));
    }
}

#[test]
fn a_proof_fails_or_an_answer_makes_no_sense() {
    honest().with("chain", Answer::BadProof("forged".into())).breaks(Promise::Proof);
    honest().with("first vote", Answer::Refused(Refusal::BadSignature)).breaks(Promise::Protocol);
}

#[test]
fn a_file_gives_the_same_verdict() {
    for story in [honest(), honest().with("read", Answer::Committee(first()))] {
        let replayed = file::replay(story.file().as_slice()).unwrap();
        assert!(replayed.complete);
        assert_eq!(judge(replayed.lanes, 0), story.verdict());
    }
}

#[test]
fn a_damaged_or_cut_file_never_passes_for_whole() {
    let whole = honest().file();
    let passes = |bytes: &[u8]| file::replay(bytes).is_ok_and(|replayed| replayed.complete);
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        assert!(!passes(&flipped) && !passes(&whole[..at]), "at byte {at}");
    }
}
