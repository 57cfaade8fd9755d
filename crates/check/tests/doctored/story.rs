//! A way to write histories by hand.

use quorate_check::record::*;
use quorate_check::{Checker, Findings, Promise, Verdict, judge};

pub const SECOND: Micros = 1_000_000;
const COMMITTEE: u32 = 7;
pub const SHARD: u32 = 3;

/// Epoch `number` has the hash 100 times that. Every member has one vote, and may open.
pub fn epoch(number: u64, keys: &[Key], threshold: u32, rotation_threshold: u32) -> Epoch {
    Epoch {
        number,
        hash: 100 * number,
        parent: 100 * (number - 1),
        members: keys.iter().map(|&key| Member { key, weight: 1, may_open: true }).collect(),
        threshold,
        rotation_threshold,
        max_life: 2000 * SECOND,
        frozen: false,
        safeguards: None,
        revoked: Vec::new(),
        reporting: Default::default(),
        rules: Default::default(),
        payments: Default::default(),
    }
}

pub fn terms(author: Key) -> Terms {
    Terms { author, generation: 0, submit_by: 900 * SECOND, deadline: 999 * SECOND, stamp: 0 }
}

pub fn approve(voter: Key) -> Vote {
    Vote { cast: (voter, Choice::Approve), epoch: None }
}

pub fn reject(voter: Key) -> Vote {
    Vote { cast: (voter, Choice::Reject), epoch: None }
}

pub fn withdraw(voter: Key) -> Vote {
    Vote { cast: (voter, Choice::Withdraw), epoch: None }
}

pub fn tally(epoch: &Epoch, outcome: Outcome, approvals: u32) -> Tally {
    Tally { epoch: epoch.number, outcome, approvals, rejections: 0, threshold: epoch.threshold }
}

pub fn voted(epoch: &Epoch, outcome: Outcome, approvals: u32) -> Answer {
    Answer::Voted(tally(epoch, outcome, approvals))
}

pub fn opened(epoch: &Epoch, outcome: Outcome, approvals: u32) -> Answer {
    Answer::Opened { epoch: epoch.hash, tally: tally(epoch, outcome, approvals) }
}

fn approvals(voters: &[Key]) -> Vec<Cast> {
    voters.iter().map(|&voter| approve(voter).cast).collect()
}

pub fn decision(epoch: &Epoch, outcome: Outcome, voters: &[Key]) -> Answer {
    let members = epoch.members.iter().filter(|member| voters.contains(&member.key));
    let weight = members.map(|member| u32::from(member.weight)).sum();
    Answer::Decision {
        epoch: epoch.hash,
        tally: tally(epoch, outcome, weight),
        votes: approvals(voters),
    }
}

pub fn proposal(next: &Epoch, outcome: Outcome, voters: &[Key]) -> Answer {
    Answer::Proposal { next: next.hash, outcome, tally: None, votes: approvals(voters) }
}

pub fn live(epoch: Epoch) -> Answer {
    Answer::Committee { epoch: Box::new(epoch), generation: Some(0) }
}

pub fn header() -> Header {
    Header { is_whole: true, max_life: Micros::MAX, ..Header::default() }
}

/// A history with one step each second, some of which have names.
#[derive(Clone)]
pub struct Story {
    pub steps: Vec<(&'static str, Record)>,
    pub now: Micros,
}

impl Story {
    /// Of a committee that does not exist yet.
    pub fn new() -> Self {
        let mut story = Self { steps: Vec::new(), now: 0 };
        story.add(Fact::Named { name: "vault".into(), shard: SHARD });
        story
    }

    pub fn founded(first: &Epoch) -> Self {
        let mut story = Self::new();
        story.add(Fact::Founding(first.clone()));
        story.ask("found", Ask::Found(first.hash), live(first.clone()));
        story
    }

    fn push(&mut self, name: &'static str, fact: Fact) -> &mut Self {
        self.now += SECOND;
        self.steps.push((name, Record::About { committee: COMMITTEE, at: self.now, fact }));
        self
    }

    pub fn add(&mut self, fact: Fact) -> &mut Self {
        self.push("", fact)
    }

    pub fn wait(&mut self, seconds: u64) -> &mut Self {
        self.now += seconds * SECOND;
        self
    }

    /// It begins and is over between two steps.
    pub fn upset_of(&mut self, shard: u32, kind: Upset) -> &mut Self {
        self.wait(1);
        let record = |is_over| Record::Upset { shard: Some(shard), at: self.now, kind, is_over };
        self.steps.extend([("", record(false)), ("over", record(true))]);
        self
    }

    pub fn upset(&mut self, kind: Upset) -> &mut Self {
        self.upset_of(SHARD, kind)
    }

    pub fn retain(&mut self, seconds: u64) -> &mut Self {
        self.steps.push(("", Record::Retention(seconds * SECOND)));
        self
    }

    /// The request is sent after every earlier step.
    pub fn ask(&mut self, name: &'static str, ask: Ask, answer: Answer) -> &mut Self {
        self.push(name, Fact::Answered { sent: self.now + 1, ask, answer })
    }

    pub fn read(&mut self, item: ItemId, answer: Answer) -> &mut Self {
        self.ask("", Ask::Item(item), answer)
    }

    pub fn open(
        &mut self,
        name: &'static str,
        item: ItemId,
        terms: Terms,
        answer: Answer,
    ) -> &mut Self {
        self.add(Fact::Opening { item, terms }).ask(name, Ask::Submit(item), answer)
    }

    pub fn vote(
        &mut self,
        name: &'static str,
        item: ItemId,
        vote: Vote,
        answer: Answer,
    ) -> &mut Self {
        self.add(Fact::Voting { item, vote }).ask(name, Ask::Vote(item, vote), answer)
    }

    pub fn propose(
        &mut self,
        name: &'static str,
        item: ItemId,
        by: Key,
        next: &Epoch,
        answer: Answer,
    ) -> &mut Self {
        self.add(Fact::Proposing { item, terms: terms(by), next: Box::new(next.clone()) });
        self.ask(name, Ask::Submit(item), answer)
    }

    /// The votes of `voters` execute it, and only the last is answered.
    pub fn rotate(&mut self, item: ItemId, next: &Epoch, voters: &[Key]) -> &mut Self {
        self.propose("", item, voters[0], next, proposal(next, Outcome::Open, &[]));
        voters.iter().for_each(|&key| _ = self.add(Fact::Voting { item, vote: approve(key) }));
        self.ask("rotated", Ask::Item(item), proposal(next, Outcome::Executed, voters))
    }

    pub fn step(&mut self, name: &str) -> (&mut Micros, &mut Answer) {
        match self.steps.iter_mut().find(|(each, _)| *each == name) {
            Some((_, Record::About { fact: Fact::Answered { sent, answer, .. }, .. })) => {
                (sent, answer)
            }
            _ => panic!("no answer is named {name}"),
        }
    }

    pub fn with(&mut self, name: &str, answer: Answer) -> &mut Self {
        *self.step(name).1 = answer;
        self
    }

    pub fn check(&self, header: Header) -> Findings {
        let mut checker = Checker::new(header);
        self.steps.iter().for_each(|(_, record)| _ = checker.handle(record));
        checker.finish()
    }

    pub fn verdict(&self) -> Verdict {
        judge(vec![self.check(header())], 0)
    }

    #[track_caller]
    pub fn passes(&self) {
        let verdict = self.verdict();
        assert_eq!(verdict.violations, 0, "{verdict}");
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise) {
        self.breaks_as(promise, "");
    }

    /// The first violation is of `promise`, and for this reason.
    #[track_caller]
    pub fn breaks_as(&self, promise: Promise, reason: &str) {
        let verdict = self.verdict();
        let first = verdict.examples.first();
        assert!(
            first.is_some_and(|it| it.promise == promise && it.detail.contains(reason)),
            "{verdict}"
        );
    }
}
