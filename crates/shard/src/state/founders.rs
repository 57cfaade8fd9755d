//! Which credential founded each committee, so that founding many wins it no larger share.
//!
//! Committees are never freed, so nothing can be taken back from a founder. It may hold no more of
//! their pool than is still free: one alone stops at half, and the next still finds a quarter.
//! Only a node with several credentials names a founder, since a lone one has nobody to harm.

use super::usage::{Usage, epoch_bytes};
use super::{Command, Draft, Rate, ShardState, Slot};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::{Epoch, Name, Refusal, Request, Verified};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Founders {
    of_slot: BTreeMap<Slot, Name>,
    /// By founder, the minute and the count of a [`Rate`].
    foundings: BTreeMap<Name, (u64, u32)>,
}

/// What each founder's committees hold together. It is derived, and not stored.
#[derive(Default)]
pub(super) struct Holdings {
    /// Places in `all`. It is empty where nobody is named, which spares each decision a lookup.
    of_slot: Vec<Option<u32>>,
    all: Vec<(Name, Usage)>,
}

impl Holdings {
    pub fn of_none_yet(founders: &Founders, committees: usize) -> Self {
        let mut holdings = Self::default();
        let known = founders.of_slot.range(..Slot(committees as u32));
        known.for_each(|(slot, founder)| holdings.assign(*slot, *founder));
        holdings
    }

    fn assign(&mut self, Slot(slot): Slot, founder: Name) {
        let place = self.all.iter().position(|(name, _)| *name == founder).unwrap_or_else(|| {
            self.all.push((founder, Usage::default()));
            self.all.len() - 1
        });
        self.of_slot.resize(self.of_slot.len().max(slot as usize + 1), None);
        self.of_slot[slot as usize] = Some(place as u32);
    }

    #[inline]
    fn place(&self, slot: Slot) -> Option<usize> {
        Some((*self.of_slot.get(slot.0 as usize)?)? as usize)
    }

    /// What the committees of this committee's founder hold together.
    #[inline]
    pub fn of(&self, slot: Slot) -> Option<&Usage> {
        self.place(slot).map(|place| &self.all[place].1)
    }

    #[inline]
    pub fn of_mut(&mut self, slot: Slot) -> Option<&mut Usage> {
        self.place(slot).map(|place| &mut self.all[place].1)
    }

    fn sum(&self, measure: impl Fn(&Usage) -> u64) -> u64 {
        self.all.iter().map(|(_, usage)| measure(usage)).sum()
    }
}

/// Pending proposals count too, or many could each be allowed the same room. Each is charged over
/// twice its next epoch.
fn lasting_bytes(usage: &Usage) -> u64 {
    usage.committee_bytes + usage.proposal_bytes / 2
}

fn founding(request: &Verified) -> Option<(Name, &Epoch)> {
    let link = match &**request {
        Request::Found(link) => link,
        Request::Prove(chain) => chain.links.first()?,
        _ => return None,
    };
    Some((request.founder()?, &**link.epoch())).filter(|(_, epoch)| epoch.number() == 1)
}

fn credential(founder: Name) -> String {
    format!("credential `{founder}`")
}

impl ShardState {
    pub(super) fn founder_of(&self, slot: Slot) -> Option<Name> {
        self.saved.founders.of_slot.get(&slot).copied()
    }

    /// Follows [`Self::prepare`]. Each founding in `draft` gets its founder, or is taken out again.
    pub fn charge_founders<'a>(
        &self,
        requests: impl Iterator<Item = &'a Verified>,
        draft: &mut Draft,
    ) {
        let commands = &mut draft.batch.commands;
        if commands.is_empty() {
            return;
        }
        for request in requests {
            let Some((founder, genesis)) = founding(request) else { continue };
            let is_own = |command: &Command| matches!(command, Command::Found(it) | Command::Prove(it) if **it.epoch() == *genesis);
            let Some(at) = commands.iter().position(is_own) else { continue };
            let (committee, genesis) = (genesis.committee(), genesis.hash());
            match self.check_founder(request) {
                Ok(()) => commands.push(Command::Founder(Box::new((committee, genesis, founder)))),
                Err(_) => drop(commands.remove(at)),
            }
        }
    }

    /// Whether there is room for a request that is [acceptable](super::Answering::NotYet) otherwise.
    pub fn check_founder(&self, request: &Verified) -> Result<(), Refusal> {
        let is_new = |(_, genesis): &(_, &Epoch)| self.slot_of(genesis.committee()).is_err();
        let Some((founder, genesis)) = founding(request).filter(is_new) else { return Ok(()) };
        let (now, most) = (self.saved.time_ms, self.limits().foundings_per_min);
        let own = self.founding_rate(founder).count(now);
        if own >= most.saturating_sub(self.saved.foundings.count(now)) {
            return Err(Refusal::limit("foundings_per_min", own, credential(founder)));
        }
        let holding = self.totals.holdings.all.iter().find(|(name, _)| *name == founder);
        self.check_set_aside_for_founding(genesis, holding.map(|(name, usage)| (*name, usage)))?;
        let held = holding.map_or(0, |(_, usage)| lasting_bytes(usage));
        self.check_beside_promised(|promised| {
            let used = self.totals.all.committee_bytes + promised;
            let free = self.committee_pool().saturating_sub(used);
            let held = if planted!("founder-is-unbounded") { 0 } else { held };
            if held + epoch_bytes(genesis) > free {
                return Err(Refusal::limit("committee_bytes", held.max(free), credential(founder)));
            }
            Ok(())
        })
    }

    /// A committee adds seats at its founder's cost. One that can found no more can still add a few.
    pub(super) fn check_growth_of_founder(
        &self,
        slot: Slot,
        more: u64,
        is_slight: bool,
    ) -> Result<(), Refusal> {
        let (holdings, pool) = (&self.totals.holdings, self.committee_pool());
        let used = self.totals.all.committee_bytes;
        let (held, most) = match holdings.of(slot) {
            Some(usage) => {
                let most = pool.saturating_sub(used) << u8::from(is_slight);
                // The pool may be full of others' committees, and this keeps a small founder out of that.
                (lasting_bytes(usage), most.max(pool / 256))
            }
            None if holdings.all.is_empty() => return Ok(()),
            None => (used.saturating_sub(holdings.sum(|it| it.committee_bytes)), pool - pool / 4),
        };
        self.check_holding(slot, held, more, most)
    }

    /// A founder may hold what is left of the pool and its overdraft. Growth is promised to its other
    /// committees, and to all the shard's. Those with no founder may have filled the pool by right.
    pub(super) fn check_ceiling_of_founder(
        &self,
        slot: Slot,
        more: u64,
        promised_to_own: u64,
        promised_to_all: u64,
    ) -> Result<(), Refusal> {
        let (holdings, pool) = (&self.totals.holdings, self.committee_pool());
        let used = self.totals.all.committee_bytes;
        let left = (pool + pool / 2).saturating_sub(used + promised_to_all);
        let (held, most) = match holdings.of(slot) {
            Some(usage) => (usage.committee_bytes, left),
            None if holdings.all.is_empty() => (used, pool + pool / 2),
            None => (used.saturating_sub(holdings.sum(|it| it.committee_bytes)), 4 * left),
        };
        self.check_holding(slot, held + promised_to_own, more, most)
    }

    fn check_holding(&self, slot: Slot, held: u64, more: u64, most: u64) -> Result<(), Refusal> {
        if held + more <= most {
            return Ok(());
        }
        let whose = match self.founder_of(slot) {
            Some(founder) => credential(founder),
            None if self.totals.holdings.all.is_empty() => "the committees of its shard".into(),
            None => "the committees with no founder".into(),
        };
        Err(Refusal::limit("committee_bytes", held.max(most), whose))
    }

    /// What proposals leave of `whole`. A founder can draw only half of what larger ones leave, and
    /// whatever it holds beyond that came with all its approvals, at no other founder's cost.
    pub(super) fn left_by_proposals(&self, whole: u64) -> u64 {
        self.left_of(whole, |it| it.proposal_bytes)
    }

    /// No founder counts for more than half of what larger ones leave.
    pub(super) fn left_of(&self, whole: u64, measure: impl Fn(&Usage) -> u64) -> u64 {
        let (holdings, used) = (&self.totals.holdings, measure(&self.totals.all));
        if used <= whole / 2 {
            return whole - used;
        }
        let mut held = Vec::from_iter(holdings.all.iter().map(|(_, it)| measure(it)));
        held.sort_unstable();
        let left = whole.saturating_sub(used.saturating_sub(held.iter().sum()));
        held.iter().rfold(left, |left, held| left.saturating_sub(*held).max(left / 2))
    }

    fn founding_rate(&self, founder: Name) -> Rate {
        let (minute, count) =
            self.saved.founders.foundings.get(&founder).copied().unwrap_or_default();
        Rate { minute, count }
    }

    /// Charges a committee to its founder, if that genesis has won its name and is charged to nobody yet.
    pub(super) fn apply_founder(&mut self, (committee, genesis, founder): (Name, Hash, Name)) {
        let Ok(slot) = self.slot_of(committee) else { return };
        let is_named = self.saved.founders.of_slot.contains_key(&slot);
        if is_named || self.committee(slot).live().epoch.genesis() != genesis {
            return;
        }
        let mut rate = self.founding_rate(founder);
        rate.record(self.saved.time_ms);
        self.saved.founders.foundings.insert(founder, (rate.minute, rate.count));
        self.saved.founders.of_slot.insert(slot, founder);
        self.totals.holdings.assign(slot, founder);
        let usage = self.committee(slot).usage.clone();
        self.totals.holdings.of_mut(slot).expect("it was just assigned").add(&usage);
    }
}
