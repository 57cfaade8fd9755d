//! Follows one lane of a history, and hands each answer to the checks that concern it.

use crate::Violation;
use crate::chain::Chain;
use crate::decision::Decision;
use crate::item::{Item, Span};
use crate::proposal::Proposal;
use crate::record::{
    Answer, Ask, Change, Cursor, Digest, Epoch, Event, Fact, Header, Micros, Outcome, Record,
    Refusal, Serial,
};
use crate::verdict::Verdict;
use crate::violation::{Breach, Checked, breach, require};
use crate::watch::Watch;
use foldhash::HashMap;
use std::sync::Arc;

/// Characters of a record quoted in a violation.
const MAX_QUOTE: usize = 600;

pub struct Checker {
    header: Header,
    committees: HashMap<u32, Committee>,
    verdict: Verdict,
}

/// What one lane found, and what it knows of each chain.
pub struct Findings {
    pub(crate) header: Header,
    pub(crate) chains: Vec<(u32, Chain)>,
    pub(crate) verdict: Verdict,
}

impl Checker {
    pub fn new(header: Header) -> Self {
        Self { header, committees: HashMap::default(), verdict: Verdict::default() }
    }

    pub fn handle(&mut self, record: &Record) {
        self.verdict.records += 1;
        let committee = self.committees.entry(record.committee).or_default();
        let checked = match &record.fact {
            Fact::Answered { answer: Answer::Refused(Refusal::Interrupted), .. } => {
                committee.watch = None;
                let lost = breach!(Durability, "the shard lost data");
                if self.header.rebuilds_expected { Ok(()) } else { Err(lost) }
            }
            fact => committee.handle(record.at, fact),
        };
        if let Err(Breach(promise, why)) = checked {
            // A watch that has gone wrong once would fail at every later event.
            committee.watch.take_if(|_| promise == crate::Promise::Watch);
            let quote: String = format!("{:?}", record.fact).chars().take(MAX_QUOTE).collect();
            let unix_us = self.header.origin_unix_us.saturating_add(record.at);
            self.verdict.add(Violation {
                promise,
                committee: format!("{}{}", self.header.prefix, record.committee),
                unix_s: unix_us as f64 / 1e6,
                detail: format!("{why}: {quote}"),
            });
        }
    }

    pub fn finish(self) -> Findings {
        let chains = self.committees.into_iter().map(|(number, each)| (number, each.chain));
        Findings { header: self.header, chains: chains.collect(), verdict: self.verdict }
    }
}

#[derive(Default)]
struct Committee {
    chain: Chain,
    /// The epoch from which this lane alone changes the committee; none if it only reads it.
    began: Option<u64>,
    /// The proposal that was reported to have made each epoch.
    winners: HashMap<u64, Serial>,
    decisions: HashMap<Serial, Decision>,
    proposals: HashMap<Serial, Proposal>,
    watch: Option<Watch>,
    watch_started: bool,
}

impl Committee {
    fn handle(&mut self, at: Micros, fact: &Fact) -> Checked {
        match *fact {
            Fact::Began(ref epoch) => {
                self.began = Some(epoch.number);
                self.chain.report(epoch.number, at);
                self.chain.link(&Arc::new(epoch.clone()))?;
            }
            Fact::Opening { item, opener, deadline } => {
                self.decisions.insert(item, Decision::new(Item::new(at, deadline), opener));
            }
            Fact::Proposing { item, ref next, deadline } => {
                let named = self.chain.find(next.number.wrapping_sub(1), next.parent)?;
                let named = named.ok_or_else(|| breach!(Protocol, "it names an unseen epoch"))?;
                let proposal = Proposal::new(Item::new(at, deadline), named, next.clone());
                self.proposals.insert(item, proposal);
            }
            Fact::Voting { item, vote } => match self.decisions.get_mut(&item) {
                Some(decision) => decision.handle_voting(vote),
                None => proposal(&mut self.proposals, item)?.handle_voting(vote),
            },
            Fact::Answered { sent, ask, ref answer } => {
                self.handle_answer(ask, answer, Span { sent, at })?;
            }
            Fact::Forgot { item } => {
                let told = self.watch.as_ref().map_or(Ok(()), |it| self.check_told(it, item, at));
                if self.decisions.remove(&item).is_none() {
                    self.proposals.remove(&item);
                }
                told?;
            }
        }
        Ok(())
    }

    fn handle_answer(&mut self, ask: Ask, answer: &Answer, span: Span) -> Checked {
        match (ask, answer) {
            (_, Answer::Refused(Refusal::NoSuchCommittee)) => {
                Err(breach!(P1, "the committee is gone"))
            }
            (_, Answer::BadProof(_)) => Err(breach!(Proof, "the proof does not verify")),
            (Ask::Submit(item) | Ask::Vote(item, _) | Ask::Item(item), _) => {
                self.handle_item(item, ask, answer, span)
            }
            (Ask::Committee, Answer::Committee(epoch)) => {
                self.show_epoch(epoch, span.at)?;
                self.chain.show_live(epoch.number, span.sent, span.at)
            }
            (Ask::Chain, Answer::Chain { epochs, live }) => {
                let steps = |pair: &[Epoch]| pair[1].number.checked_sub(pair[0].number) == Some(1);
                require!(epochs.windows(2).all(steps), P3, "the chain has a gap");
                epochs.iter().try_for_each(|epoch| self.show_epoch(epoch, span.at))?;
                self.check_reachable(*live)?;
                self.chain.show_live(*live, span.sent, span.at)
            }
            (Ask::Watch { last, inbox }, Answer::Events { events, cursor }) => {
                if !std::mem::replace(&mut self.watch_started, true) {
                    self.watch = Some(Watch::new(*cursor, self.chain.reported_by(span.at), inbox));
                }
                self.handle_events(events, *cursor, span)?;
                if last { self.check_watch_complete(span.sent) } else { Ok(()) }
            }
            (Ask::Watch { .. }, Answer::Refused(Refusal::CursorExpired)) => {
                self.watch = None;
                Ok(())
            }
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    fn handle_item(&mut self, item: Serial, ask: Ask, answer: &Answer, span: Span) -> Checked {
        let captured = match *answer {
            Answer::Opened { epoch, tally } | Answer::Decision { epoch, tally, .. } => {
                Some(self.resolve(tally.epoch, epoch, span.at)?)
            }
            Answer::Refused(Refusal::Stale { live: epoch } | Refusal::NotAnOpener { epoch }) => {
                self.check_reachable(epoch)?;
                None
            }
            _ => None,
        };
        if let Some(decision) = self.decisions.get_mut(&item) {
            captured.map_or(Ok(()), |epoch| decision.capture(epoch, &self.chain))?;
            return decision.handle_answer(ask, answer, span, &mut self.chain);
        }
        proposal(&mut self.proposals, item)?.handle_answer(ask, answer, span, &mut self.chain)?;
        self.check_rivals(item)
    }

    /// Of the proposals that name one epoch, at most one executes, and only then are others stale.
    fn check_rivals(&mut self, item: Serial) -> Checked {
        let Proposal { item: Item { end, .. }, next, .. } = proposal(&mut self.proposals, item)?;
        let number = next.number;
        match end {
            Some((Outcome::Executed, _)) => {
                let winner = *self.winners.entry(number).or_insert(item);
                require!(winner == item, P3, "proposal {winner} also made epoch {number}");
                Ok(())
            }
            Some((Outcome::Stale, _)) => self.check_reachable(number),
            Some(_) => self.check_made(number),
            None => Ok(()),
        }
    }

    /// An epoch that was seen live still needs a maker after a proposal turns out to have lost.
    fn check_made(&self, number: u64) -> Checked {
        let Some(epoch) = self.chain.epochs.get(&number) else { return Ok(()) };
        let made = self.winners.contains_key(&number)
            || self.proposals.values().any(|each| each.next == *epoch && each.may_have_passed());
        require!(made, P3, "epoch {number} is live, yet its proposal did not execute");
        Ok(())
    }

    /// An answer gives only the number of an epoch. Some proposal must have been able to make it.
    fn check_reachable(&self, number: u64) -> Checked {
        let makes_it = |each: &Proposal| each.next.number == number && each.may_have_passed();
        let reachable = self.began.is_none_or(|first| number <= first)
            || self.winners.contains_key(&number)
            || self.proposals.values().any(makes_it);
        require!(reachable, P3, "no proposal can have made epoch {number}");
        Ok(())
    }

    /// An answer gives the number and hash of an epoch.
    fn resolve(&mut self, number: u64, hash: Digest, at: Micros) -> Checked<Arc<Epoch>> {
        if let Some(known) = self.chain.find(number, hash)? {
            return Ok(known);
        }
        let is_it = |each: &&Proposal| (each.next.number, each.next.hash) == (number, hash);
        let mut makers = self.proposals.values().filter(is_it).peekable();
        require!(makers.peek().is_some(), P2, "nobody proposed this epoch {number}");
        let maker = makers.find(|each| each.may_have_passed());
        let maker =
            maker.ok_or_else(|| breach!(P3, "the proposal of epoch {number} did not pass"))?;
        self.chain.link(&maker.next)?;
        self.chain.report(number, at);
        Ok(maker.next.clone())
    }

    /// An answer gives a whole epoch.
    fn show_epoch(&mut self, epoch: &Epoch, at: Micros) -> Checked {
        if self.began.is_none_or(|first| epoch.number < first) {
            return self.chain.link(&Arc::new(epoch.clone()));
        }
        let proposed = self.resolve(epoch.number, epoch.hash, at)?;
        require!(*proposed == *epoch, P2, "what was proposed is {proposed:?}");
        Ok(())
    }

    fn handle_events(&mut self, events: &[Event], cursor: Cursor, span: Span) -> Checked {
        let Some(mut watch) = self.watch.take() else { return Ok(()) };
        for event in events {
            watch.step(event)?;
            self.handle_event(&mut watch, event, span.at)?;
        }
        watch.resume_from(cursor)?;
        self.watch = Some(watch);
        Ok(())
    }

    fn handle_event(&mut self, watch: &mut Watch, event: &Event, at: Micros) -> Checked {
        let epoch = self.resolve(event.epoch, event.epoch_hash, at)?;
        let (item, outcome) = match event.change {
            Change::Activated => return watch.tell_epoch(event.epoch, &self.chain),
            Change::Item(item, outcome) => (item, outcome),
            Change::Stray => return Err(breach!(Watch, "{event:?} repeats, or was never sent")),
        };
        // An event tells the past, so later news does not contradict it.
        let span = Span { sent: 0, at };
        if let Some(decision) = self.decisions.get_mut(&item) {
            watch.tell_item(
                &mut decision.item,
                std::slice::from_ref(&epoch),
                event,
                outcome,
                &self.chain,
            )?;
            decision.capture(epoch, &self.chain)?;
            return decision.item.show(outcome, span);
        }
        let proposal = proposal(&mut self.proposals, item)?;
        let sides = proposal.sides();
        watch.tell_item(&mut proposal.item, &sides, event, outcome, &self.chain)?;
        proposal.show(outcome, span, &mut self.chain)?;
        self.check_rivals(item)
    }

    fn check_watch_complete(&mut self, sent: Micros) -> Checked {
        let Some(mut watch) = self.watch.take() else { return Ok(()) };
        watch.pass_silently_to(self.chain.reported_by(sent).max(watch.live), &self.chain)?;
        let mut items = self.decisions.keys().chain(self.proposals.keys());
        items.try_for_each(|&item| self.check_told(&watch, item, sent))
    }

    fn check_told(&self, watch: &Watch, item: Serial, time: Micros) -> Checked {
        match (self.decisions.get(&item), self.proposals.get(&item)) {
            (Some(it), _) => watch.check_told(&it.item, it.captured.as_slice(), time),
            (_, Some(it)) => watch.check_told(&it.item, &it.sides(), time),
            (None, None) => Ok(()),
        }
    }
}

fn proposal(proposals: &mut HashMap<Serial, Proposal>, item: Serial) -> Checked<&mut Proposal> {
    proposals.get_mut(&item).ok_or_else(|| breach!(Protocol, "item {item} was never sent"))
}
