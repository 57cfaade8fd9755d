//! Every epoch that an answer shows must be one that was sent, and that can have passed.

use super::Committee;
use crate::generations::Claim;
use crate::moment::Moment;
use crate::proposal::Proposal;
use crate::record::Upset;
use crate::record::{Answer, Ask, Digest, Epoch, ItemId, Micros, Outcome, Refusal};
use crate::violation::{Checked, breach, require};
use std::sync::Arc;

impl Committee {
    /// The answers that are about epochs alone.
    pub(super) fn handle_epochs(&mut self, ask: Ask, answer: &Answer, moment: &Moment) -> Checked {
        let Moment { sent, at, .. } = *moment;
        if let Answer::Committee { epoch, generation } = answer {
            self.show_epoch(epoch, at)?;
            if let Some(generation) = *generation {
                self.generations.show(Claim::Is(generation), sent, moment)?;
            }
        }
        match (ask, answer) {
            (Ask::Found(hash), Answer::Committee { epoch, .. }) if epoch.hash == hash => Ok(()),
            (Ask::Found(hash), &Answer::Refused(Refusal::NameTaken { genesis })) => {
                require!(genesis != hash, Retry, "the name is taken by this very founding");
                if self.began == Some(0) { self.resolve(1, genesis, at).map(drop) } else { Ok(()) }
            }
            (Ask::Found(_), Answer::Refused(Refusal::LimitReached(..))) => {
                self.chain.show_live(0, sent, at)
            }
            // It names another generation, and is not on record.
            (Ask::Found(_), Answer::Refused(Refusal::Interrupted)) => {
                self.chain.show_live(0, sent, at)
            }
            (Ask::Found(_), Answer::Refused(Refusal::OnHold)) => {
                let may_be_restored = moment.upset_since(Upset::FleetLoss, 0);
                require!(may_be_restored, Justification, "the fleet was never restored");
                Ok(())
            }
            (Ask::Committee | Ask::Directory(None), Answer::Committee { epoch, .. }) => {
                self.chain.show_live(epoch.number, sent, at)
            }
            (Ask::Directory(Some(key)), Answer::Committee { epoch, .. }) => {
                require!(epoch.holds(key), List, "it does not hold the key");
                self.chain.show_live(epoch.number, sent, at)
            }
            (Ask::Directory(None), Answer::Unlisted) => self.chain.show_live(0, sent, at),
            (Ask::Directory(Some(key)), Answer::Unlisted) => {
                let may_lack = self.may_be_live(sent, |epoch| !epoch.holds(key));
                require!(may_lack, P1, "it is left out, though it holds the key");
                Ok(())
            }
            (Ask::Chain, Answer::Chain { epochs, live }) => {
                let steps = |pair: &[Epoch]| pair[1].number.checked_sub(pair[0].number) == Some(1);
                require!(epochs.windows(2).all(steps), P3, "the chain has a gap");
                epochs.iter().try_for_each(|epoch| self.show_epoch(epoch, at))?;
                self.check_reachable(*live)?;
                self.chain.show_live(*live, sent, at)
            }
            _ => Err(breach!(Protocol, "the answer does not fit the request")),
        }
    }

    /// Epochs that no answer has shown yet, but that may be in the chain.
    fn contenders(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        let is_unseen = |epoch: &Epoch| !self.chain.epochs.contains_key(&epoch.number);
        let passes =
            move |each: &&Proposal| is_unseen(&each.next) && each.may_have_passed(self.now);
        let foundings =
            self.foundings.iter().chain(&self.reports.stops).filter(move |epoch| is_unseen(epoch));
        foundings.chain(self.proposals.values().filter(passes).map(|each| &each.next))
    }

    /// The freezes that reports may have made, and that no answer has shown whole.
    pub(super) fn unseen_stops(&self) -> impl Iterator<Item = Epoch> {
        let parents =
            self.has_reports().then(|| self.chain.epochs.values().chain(self.contenders()));
        let lacks_next = |it: &&Arc<Epoch>| !self.chain.epochs.contains_key(&(it.number + 1));
        parents.into_iter().flatten().filter(lacks_next).filter_map(|it| self.possible_stop(it))
    }

    /// The epoch that was founded, proposed or seen as a stop, and has this number and hash.
    pub(super) fn sent(&self, number: u64, hash: Digest) -> Option<&Arc<Epoch>> {
        let proposed = self.proposals.values().map(|each| &each.next);
        let made = self.foundings.iter().chain(&self.reports.stops);
        let mut sent = self.chain.epochs.get(&number).into_iter().chain(made).chain(proposed);
        sent.find(|epoch| (epoch.number, epoch.hash) == (number, hash))
    }

    /// The highest number that the live epoch can have by now.
    pub(super) fn highest_possible(&self) -> u64 {
        let numbers = self.contenders().map(|epoch| epoch.number);
        let numbers = numbers.chain(self.unseen_stops().map(|epoch| epoch.number));
        numbers.fold(self.chain.reported_by(Micros::MAX), u64::max)
    }

    /// Whether epoch `number` may be one that `fits`.
    pub(super) fn may_be(&self, number: u64, fits: impl Fn(&Epoch) -> bool) -> bool {
        match self.chain.epochs.get(&number) {
            Some(known) => fits(known),
            None if self.chain.is_void() => true,
            None if self.began.is_none_or(|first| number <= first) => true,
            None => {
                self.contenders().any(|epoch| epoch.number == number && fits(epoch))
                    || self.unseen_stops().any(|epoch| epoch.number == number && fits(&epoch))
            }
        }
    }

    /// Whether an epoch that `fits` may have been live at some time after `since`.
    pub(super) fn may_be_live(&self, since: Micros, fits: impl Fn(&Epoch) -> bool) -> bool {
        let mut numbers = self.chain.reported_by(since)..=self.highest_possible();
        self.began.is_none()
            || self.chain.is_void()
            || numbers.any(|number| self.may_be(number, &fits))
    }

    pub(super) fn parent_of(&self, next: &Epoch) -> Option<Arc<Epoch>> {
        self.sent(next.number.checked_sub(1)?, next.parent).cloned()
    }

    /// Of the proposals that name one epoch, at most one executes, and only then are others stale.
    pub(super) fn check_rivals(&mut self, item: ItemId, at: Micros) -> Checked {
        if self.chain.is_void() {
            return Ok(());
        }
        let proposal = &self.proposals[&item];
        let (number, parent) = (proposal.next.number, proposal.next.parent);
        let (outcome, may_win) = (proposal.item.outcome, proposal.may_have_passed(self.now));
        if proposal.item.accepted_at.is_some() {
            self.resolve(proposal.named_number(), parent, at)?;
        }
        match outcome {
            Some(Outcome::Executed) => {
                let winner = *self.winners.entry(number).or_insert(item);
                require!(winner == item, P3, "proposal {winner:x} also made epoch {number}");
                Ok(())
            }
            Some(Outcome::Stale) => self.check_reachable(number),
            _ if may_win => Ok(()),
            _ => self.check_made(number),
        }
    }

    /// An epoch that was seen live still needs a maker after a proposal turns out to have lost.
    fn check_made(&self, number: u64) -> Checked {
        let Some(epoch) = self.chain.epochs.get(&number) else { return Ok(()) };
        let made = self.began.is_none_or(|first| number <= first)
            || self.winners.contains_key(&number)
            || self.reports.stops.contains(epoch)
            || self
                .proposals
                .values()
                .any(|each| each.next == *epoch && each.may_have_passed(self.now));
        require!(made, P3, "epoch {number} is live, yet its proposal did not execute");
        Ok(())
    }

    /// An answer gives only the number of an epoch. Something sent must have been able to make it.
    pub(super) fn check_reachable(&self, number: u64) -> Checked {
        require!(self.may_be(number, |_| true), P3, "no proposal can have made epoch {number}");
        if number > 1 { self.check_made(number) } else { Ok(()) }
    }

    /// An answer gives the number and hash of an epoch.
    pub(super) fn resolve(&mut self, number: u64, hash: Digest, at: Micros) -> Checked<Arc<Epoch>> {
        if let Some(known) = self.chain.find(number, hash)? {
            return Ok(known);
        }
        let is_it = |epoch: &&Arc<Epoch>| (epoch.number, epoch.hash) == (number, hash);
        let sent =
            self.sent(number, hash).ok_or_else(|| breach!(P2, "nobody proposed epoch {number}"))?;
        if self.chain.is_void() {
            return Ok(sent.clone());
        }
        let epoch = self.contenders().find(is_it).cloned();
        let epoch =
            epoch.ok_or_else(|| breach!(P3, "the proposal of epoch {number} did not pass"))?;
        if number > 1 {
            self.resolve(number - 1, epoch.parent, at)?;
        }
        self.chain.link(&epoch)?;
        self.chain.report(number, at);
        Ok(epoch)
    }

    /// An answer gives a whole epoch.
    pub(super) fn show_epoch(&mut self, epoch: &Epoch, at: Micros) -> Checked {
        if self.began.is_none_or(|first| epoch.number < first) {
            return self.chain.link(&Arc::new(epoch.clone()));
        }
        if self.sent(epoch.number, epoch.hash).is_none() {
            self.admit_stop(epoch)?;
        }
        let proposed = self.resolve(epoch.number, epoch.hash, at)?;
        require!(*proposed == *epoch, P2, "what was proposed is {proposed:?}");
        Ok(())
    }
}
