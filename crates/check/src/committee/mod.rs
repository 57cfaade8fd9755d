//! All that a lane knows of one committee, and the checks that span several of its items.

mod clearances;
mod epochs;
mod lists;
mod references;
mod refusals;
mod reports;
mod watch;

pub(crate) use refusals::Totals;

use crate::chain::Chain;
use crate::decision::Decision;
use crate::generations::{Claim, Generations};
use crate::item::Item;
use crate::moment::Moment;
use crate::proposal::Proposal;
use crate::record::{
    Answer, Ask, Choice, Digest, Epoch, Fact, ItemId, Limit, Micros, Refusal, Upset,
};
use crate::violation::{Checked, breach, require};
use foldhash::HashMap;
use std::sync::Arc;
use watch::Watches;

#[derive(Default)]
pub(crate) struct Committee {
    pub name: String,
    pub shard: u32,
    pub chain: Chain,
    /// The epoch after which this lane alone changes the committee; none if it only reads it.
    began: Option<u64>,
    /// First epochs that were sent; and once the chain is void, what it held.
    foundings: Vec<Arc<Epoch>>,
    /// The proposal that was reported to have made each epoch.
    winners: HashMap<u64, ItemId>,
    decisions: HashMap<ItemId, Decision>,
    proposals: HashMap<ItemId, Proposal>,
    /// The opens that were sent with each reference.
    references: HashMap<Digest, Vec<ItemId>>,
    has_forgotten: bool,
    /// The time of the last record.
    now: Micros,
    generations: Generations,
    watches: Watches,
    reports: reports::Reports,
}

impl Committee {
    pub fn new(shard: u32, is_whole: bool) -> Self {
        Self { shard, began: is_whole.then_some(0), ..Self::default() }
    }

    /// Most of its shard's disks are lost.
    pub fn shake(&mut self, moment: &Moment) {
        if moment.upset_since(Upset::FleetLoss, moment.sent) {
            self.decisions.values_mut().for_each(|decision| decision.item.note_fleet_loss(moment));
        }
        self.decisions.values_mut().for_each(|decision| decision.shake(moment));
        self.proposals.values_mut().for_each(|proposal| proposal.shake(moment));
        if moment.upset_since(Upset::FleetLoss, 0) {
            self.foundings.extend(self.chain.void());
            self.watches = Watches::default();
        }
    }

    pub fn handle(&mut self, fact: &Fact, moment: &Moment, totals: Totals) -> Checked {
        self.now = moment.at;
        match *fact {
            Fact::Named { ref name, .. } => {
                self.name = name.clone();
                self.shake(moment);
            }
            Fact::Began(ref epoch) => {
                self.began = Some(epoch.number);
                self.chain.report(epoch.number, moment.at);
                self.chain.link(&Arc::new(epoch.clone()))?;
            }
            Fact::Founding(ref epoch) => {
                if self.foundings.iter().all(|sent| **sent != *epoch) {
                    self.foundings.push(Arc::new(epoch.clone()));
                }
            }
            Fact::Opening { item, terms } => {
                let new = || Decision::new(Item::new(moment.at, terms));
                self.decisions.entry(item).or_insert_with(new).item.send();
            }
            Fact::Referring { item, reference, payload } => {
                self.note_reference(item, reference, payload)
            }
            Fact::Ruling { item, rule } => {
                self.decisions.entry(item).and_modify(|it| it.rule = Some(rule));
            }
            Fact::Proposing { item, terms, ref next } => {
                let named = self.parent_of(next);
                let new = || Proposal::new(Item::new(moment.at, terms), named, (**next).clone());
                self.proposals.entry(item).or_insert_with(new).item.send();
                self.note_backer(item, terms.author);
            }
            Fact::Stopped(ref epoch) => self.reports.stops.push(Arc::new(epoch.clone())),
            Fact::Reporting(report) => self.note_report(report),
            Fact::Voting { item, vote } => {
                if let Some(decision) = self.decisions.get_mut(&item) {
                    decision.handle_voting(vote, moment.at);
                } else if let Some(proposal) = self.proposals.get_mut(&item) {
                    proposal.handle_voting(vote, moment.at);
                    if let (key, Choice::Approve) = vote.cast {
                        self.note_backer(item, key);
                    }
                }
            }
            Fact::Answered { ask, ref answer, .. } => {
                self.handle_answer(ask, answer, moment)?;
                self.check_thaws()?;
                if let Answer::Refused(Refusal::LimitReached(limit, allowed)) = *answer {
                    self.check_limit(ask, limit, allowed, moment, totals)?;
                }
            }
            Fact::Told(ask @ (Ask::Submit(item) | Ask::Vote(item, _))) => {
                if let Some(decision) = self.decisions.get_mut(&item) {
                    decision.tell_refused(ask, moment)?;
                } else if let Some(proposal) = self.proposals.get_mut(&item) {
                    proposal.item.tell_refused(ask, moment)?;
                    self.check_rivals(item, moment.at)?;
                }
            }
            Fact::Told(_) => {}
            Fact::Cleared { item, clearance, .. } => {
                self.check_clearance(item, clearance, moment)?
            }
            // Such a read tells the shard as much as the request itself would, so it has no more excuses.
            Fact::Disowned { item, .. } => {
                if self.item(item).is_some_and(|it| !it.may_be_lost(moment)) {
                    self.check_reason(item, Ask::Submit(item), Refusal::Interrupted, moment)?;
                }
            }
            Fact::Forgot { item } => self.forget(item),
            Fact::Uncollected { item } => {
                let outcome = self.decisions.get(&item).and_then(|it| it.item.outcome);
                require!(outcome.is_none(), O, "the feed has skipped it");
            }
        }
        Ok(())
    }

    fn handle_answer(&mut self, ask: Ask, answer: &Answer, moment: &Moment) -> Checked {
        match (ask, answer) {
            (_, Answer::Refused(Refusal::NotAdmitted | Refusal::LimitReached(Limit::Quota, _))) => {
                self.handle_unseen(ask, moment)
            }
            (Ask::Forgery, Answer::Refused(Refusal::BadSignature)) => Ok(()),
            (Ask::Forgery, _) => Err(breach!(Justification, "a bad signature went unnoticed")),
            (Ask::Enact(item), _) => self.handle_enactment(item, answer, moment),
            (_, Answer::BadProof(_)) => Err(breach!(Proof, "the proof does not verify")),
            (_, Answer::Refused(Refusal::NoSuchCommittee)) => self.handle_absence(ask, moment),
            (Ask::Report(_) | Ask::Reports, _) => self.handle_reports(ask, answer, moment),
            // A loss may take a decision's signatures, and leave the rest. One that is still open reads `on_hold`.
            (Ask::Certificate(item), Answer::Refused(Refusal::Interrupted | Refusal::OnHold))
                if self.decisions.get(&item).is_some_and(|it| it.item.may_be_lost(moment)) =>
            {
                if let Some(held) = self.decisions.get_mut(&item).map(|it| &mut it.item.held) {
                    held.lacks_proof |= held.since.is_none() && !moment.is_shaky();
                }
                Ok(())
            }
            (Ask::Certificate(item), Answer::Decision { .. })
                if !moment.is_shaky() && self.item(item).is_some_and(|it| it.held.lacks_proof) =>
            {
                Err(breach!(F, "its certificate was interrupted, yet it exists"))
            }
            (Ask::Submit(own), Answer::Holder { item, shown }) => {
                self.handle_turning_away(own, *item, shown.as_deref(), moment)
            }
            (Ask::Referenced(reference), Answer::Holder { item, shown: Some(shown) }) => {
                self.handle_search(reference, Some((*item, shown)), moment)
            }
            (
                Ask::Referenced(reference),
                Answer::Refused(Refusal::NoSuchItem | Refusal::Interrupted),
            ) => self.handle_search(reference, None, moment),
            (Ask::Submit(item), Answer::Refused(Refusal::PastRetention))
                if self.may_have_met_a_dropped_one(item, moment) =>
            {
                Ok(())
            }
            (Ask::Certificate(item), _) => self.handle_answer(Ask::Item(item), answer, moment),
            (Ask::Submit(item) | Ask::Vote(item, _) | Ask::Item(item), _) => {
                self.on_item(item, moment, |this| this.handle_item(item, ask, answer, moment))
            }
            (Ask::List { list, after }, Answer::Page(page)) => {
                self.handle_page(list, after, page, moment)
            }
            (Ask::Events { inbox, after }, _) => self.handle_poll(inbox, after, answer, moment),
            _ => self.handle_epochs(ask, answer, moment),
        }
    }

    fn item(&self, item: ItemId) -> Option<&Item> {
        let proposal = || self.proposals.get(&item).map(|proposal| &proposal.item);
        self.decisions.get(&item).map(|decision| &decision.item).or_else(proposal)
    }

    fn items(&self) -> impl Iterator<Item = (ItemId, &Item)> {
        let decisions = self.decisions.iter().map(|(id, decision)| (*id, &decision.item));
        decisions.chain(self.proposals.iter().map(|(id, proposal)| (*id, &proposal.item)))
    }

    /// Judges what an answer says of an item. If the answer may come from a log that was lost, it
    /// is held to nothing that only the surviving log says, nor the other way round.
    fn on_item(
        &mut self,
        item: ItemId,
        moment: &Moment,
        judge: impl FnOnce(&mut Self) -> Checked,
    ) -> Checked {
        if !moment.is_shaky() {
            return judge(self);
        }
        self.shake_item(item, moment);
        let checked = judge(self);
        self.shake_item(item, moment);
        checked
    }

    fn shake_item(&mut self, item: ItemId, moment: &Moment) {
        self.decisions.get_mut(&item).into_iter().for_each(|decision| decision.shake(moment));
        self.proposals.get_mut(&item).into_iter().for_each(|proposal| proposal.shake(moment));
    }

    fn handle_item(&mut self, item: ItemId, ask: Ask, answer: &Answer, moment: &Moment) -> Checked {
        let captured = match (ask, answer) {
            (_, &(Answer::Opened { epoch, tally } | Answer::Decision { epoch, tally, .. })) => {
                Some(self.resolve(tally.epoch, epoch, moment.at)?)
            }
            (
                Ask::Vote(_, vote),
                &(Answer::Voted(tally) | Answer::Refused(Refusal::DecisionEnded(tally))),
            ) => {
                let is_news =
                    |_: &u64| self.decisions.get(&item).is_some_and(|it| it.captured.is_none());
                let hash = vote.epoch.filter(is_news);
                hash.map(|hash| self.resolve(tally.epoch, hash, moment.at)).transpose()?
            }
            _ => None,
        };
        if let Some(decision) = self.decisions.get_mut(&item) {
            captured.map_or(Ok(()), |epoch| decision.capture(epoch, &mut self.chain, moment))?;
            decision.handle_answer(ask, answer, moment, &self.chain)?;
            self.check_reference(item, moment)?;
        } else if let Some(proposal) = self.proposals.get_mut(&item) {
            proposal.handle_answer(ask, answer, moment, &mut self.chain)?;
            self.check_rivals(item, moment.at)?;
            self.check_bar(item, answer, moment)?;
        } else {
            use Refusal::{Interrupted, NoSuchItem, PastRetention};
            let denies =
                matches!(answer, Answer::Refused(NoSuchItem | Interrupted | PastRetention));
            require!(denies, Protocol, "item {item:x} was never sent");
            return Ok(());
        }
        match (ask, answer) {
            (_, &Answer::Refused(refusal)) => self.check_reason(item, ask, refusal, moment),
            (Ask::Submit(_), _) => {
                let Item { terms, first_sent, .. } = *self.item(item).expect("it was just judged");
                self.generations.show(Claim::Is(terms.generation), first_sent, moment)
            }
            _ => Ok(()),
        }
    }
}
