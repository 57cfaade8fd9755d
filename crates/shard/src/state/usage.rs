//! Who holds how much of a shard's memory, and who has logged how much.
//!
//! Every replica counts, at a few additions for each decision, so that any can lead. Only a leader
//! acts on the counts, in [`share`](super::share), so they never change what an entry does.

use super::committee::Committee;
use super::folded::Folded;
use super::founders::Holdings;
use super::share::{MOST_NEEDED_PER_BYTE, set_aside_for};
use super::{ProposalState, Serial, ShardState, Slot};
use quorate_crypto::PublicKey;
use quorate_protocol::{Epoch, EpochNumber, Id, Millis, Seat};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A member of an epoch.
pub(super) const SEAT_BYTES: u64 = 128;
/// An id's fingerprint, and at worst an entry of [`LongIds`] of its own.
pub(super) const ID_BYTES: u64 = 32;
/// What a report is taken for while room is shared out. Most take less.
pub(super) const REPORT_BYTES: u64 = 256;
/// A vote on a proposal, without its envelope.
pub(super) const VOTE_BYTES: u64 = 128;
/// The fixed part of a folded proposal, of which the indexes take 200. Replicas must agree on it.
const FOLDED_BYTES: usize = 800;
const _: () = assert!(size_of::<(ProposalState, Folded)>() + 200 <= FOLDED_BYTES);
/// The shipped clients leave a minute to submit. Such ids are soon forgotten, and charged to nobody.
const SHORT_WINDOW_MS: Millis = 75_000;
const PERIOD_MS: Millis = 600_000;

/// A decision in the arena with its votes, its indexes, and its copy during a checkpoint.
pub(super) fn decision_bytes(seats: usize) -> u64 {
    512 + 4 * seats as u64
}

pub(super) fn epoch_bytes(epoch: &Epoch) -> u64 {
    512 + SEAT_BYTES * epoch.size() as u64
}

/// The bytes of a proposal, with all the votes that it may come to hold. Their envelopes are charged as they come.
pub(super) fn proposal_bytes(parent: &Epoch, next: &Epoch) -> u64 {
    epoch_bytes(parent) + 2 * epoch_bytes(next)
}

impl ProposalState {
    pub(super) fn bytes(&self) -> u64 {
        let (parent, next) = (&self.parent, &self.next);
        let envelopes = self.votes.envelope_bytes as u64;
        if let Some(next) = next.whole() {
            return proposal_bytes(parent, next)
                + self.signature.envelope().len() as u64
                + envelopes;
        }
        // The charges bound what proposals may come to take, which spares most requests a search.
        let promised =
            (2 * next.growth(parent)).max(next.needed(parent).div_ceil(MOST_NEEDED_PER_BYTE));
        self.folded_bytes() + VOTE_BYTES * self.votes.len() as u64 + envelopes + promised
    }

    /// What it takes without its votes, if it is folded.
    pub(super) fn folded_bytes(&self) -> u64 {
        let fixed = FOLDED_BYTES + self.signature.envelope().len();
        self.next.folded().map_or(0, |it| fixed as u64 + it.bytes())
    }
}

/// What is charged to a committee, or to all of a shard's. It is derived, and not stored.
#[derive(Default, Clone)]
#[repr(C)]
pub(super) struct Usage {
    /// The decisions in the arena.
    pub decisions: u64,
    /// The bytes of those decisions, and of the old epochs that they hold.
    pub decision_bytes: u64,
    pub long_ids: u64,
    pub proposal_bytes: u64,
    /// Live epochs, which are never freed.
    pub committee_bytes: u64,
    pub report_bytes: u64,
    /// What the live epochs may come to hold without asking for room.
    pub set_aside_bytes: u64,
}

impl Usage {
    pub fn add(&mut self, other: &Self) {
        self.decisions += other.decisions;
        self.decision_bytes += other.decision_bytes;
        self.long_ids += other.long_ids;
        self.proposal_bytes += other.proposal_bytes;
        self.committee_bytes += other.committee_bytes;
        self.report_bytes += other.report_bytes;
        self.set_aside_bytes += other.set_aside_bytes;
    }

    /// Towards the limit `decisions_per_shard`. An open decision may be among the long ids too.
    pub fn decision_count(&self) -> u64 {
        self.decisions.max(self.long_ids)
    }

    pub fn bytes_for_decisions(&self) -> u64 {
        self.decision_bytes + ID_BYTES * self.long_ids
    }
}

/// Counts the ids that are remembered for long, by the period in which they lapse and their opener.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct LongIds(BTreeMap<(u64, Slot, EpochNumber, Seat), u32>);

impl LongIds {
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.keys().map(|key| key.1)
    }
}

/// The sum over a shard's committees.
#[derive(Default)]
pub(super) struct Totals {
    pub all: Usage,
    pub holdings: Holdings,
    /// The bytes of each key's proposals, in all committees.
    pub by_proposer: foldhash::HashMap<PublicKey, u64>,
    /// The bytes of the proposals that have executed since the last checkpoint. They needed no room.
    pub executed_bytes: u64,
    /// Every proposal that is [in place](super::places), and some that were.
    pub in_place: BTreeSet<(Slot, Serial)>,
    /// Every proposal in memory that has a delay. Only those can raise an alarm.
    pub delayed: Vec<Serial>,
    /// Proposals from here on are not yet charged.
    next_proposal: Serial,
}

impl Committee {
    fn set_aside_bytes(&self) -> u64 {
        self.epochs.last().map_or(0, |live| set_aside_for(&live.epoch))
    }

    fn count_epochs(&self) -> (u64, u64) {
        let Some((live, old)) = self.epochs.split_last() else { return (0, 0) };
        (epoch_bytes(&live.epoch), old.iter().map(|it| epoch_bytes(&it.epoch)).sum())
    }
}

impl ShardState {
    /// Roughly the memory that this state holds.
    pub fn bytes(&self) -> u64 {
        const ENDED_BYTES: u64 = 160;
        const FINGERPRINT_BYTES: u64 = 16;
        let all = &self.totals.all;
        let ended = ENDED_BYTES * (self.ended.last() - self.ended.archived());
        let ended = ended + ENDED_BYTES * self.saved.duplicates.len() as u64;
        let unowned = ended + FINGERPRINT_BYTES * self.spent.len() as u64 + self.events.bytes();
        let unowned = unowned + self.references.bytes() + all.report_bytes;
        all.bytes_for_decisions() + all.proposal_bytes + all.committee_bytes + unowned
    }

    #[inline]
    pub(super) fn charge(&mut self, slot: Slot, change: impl Fn(&mut Usage)) {
        change(&mut self.saved.committees[slot.0 as usize].usage);
        change(&mut self.totals.all);
        self.totals.holdings.of_mut(slot).into_iter().for_each(change);
    }

    /// Charges an open that was logged, and whose id is remembered.
    pub(super) fn charge_request(&mut self, slot: Slot, opener: Seat, id: &Id, payload_bytes: u32) {
        let now = self.saved.time_ms;
        let committee = self.committee_mut(slot);
        let (epoch, bytes) = (committee.live().number, decision_bytes(committee.live().open.len()));
        committee.logged.add(now, payload_bytes + 2 * bytes as u32);
        if id.submit_by_ms() > now + SHORT_WINDOW_MS {
            let key = (id.submit_by_ms().div_ceil(PERIOD_MS), slot, epoch, opener);
            *self.saved.long_ids.0.entry(key).or_default() += 1;
            self.charge_long_ids(key, 1);
        }
    }

    pub(super) fn charge_decision(&mut self, slot: Slot) {
        let bytes = decision_bytes(self.committee(slot).live().open.len());
        self.charge(slot, |it| {
            (it.decisions, it.decision_bytes) = (it.decisions + 1, it.decision_bytes + bytes)
        });
    }

    pub(super) fn refund_decision(&mut self, slot: Slot, seats: usize) {
        let bytes = decision_bytes(seats);
        self.charge(slot, |it| {
            (it.decisions, it.decision_bytes) = (it.decisions - 1, it.decision_bytes - bytes)
        });
    }

    fn charge_long_ids(
        &mut self,
        (_, slot, epoch, seat): (u64, Slot, EpochNumber, Seat),
        count: i64,
    ) {
        self.charge(slot, |it| it.long_ids = it.long_ids.saturating_add_signed(count));
        let live = self.committee_mut(slot).epochs.last_mut().filter(|it| it.number == epoch);
        if let Some(live) = live {
            live.long_ids.resize(live.open.len(), 0);
            let own = live.long_ids.get_mut(usize::from(seat));
            own.into_iter().for_each(|own| *own = own.saturating_add_signed(count));
        }
    }

    pub(super) fn refund_lapsed_ids(&mut self) {
        let period = self.saved.time_ms / PERIOD_MS;
        while let Some(first) =
            self.saved.long_ids.0.first_entry().filter(|it| it.key().0 <= period)
        {
            let (key, count) = first.remove_entry();
            self.charge_long_ids(key, -i64::from(count));
        }
    }

    /// Charges for `change` to a committee's epochs.
    pub(super) fn charge_epochs(&mut self, slot: Slot, change: impl FnOnce(&mut Self)) {
        let (was_live, was_old) = self.committee(slot).count_epochs();
        change(self);
        let (live, old) = self.committee(slot).count_epochs();
        let committee = self.committee(slot);
        let (was_aside, aside) = (committee.usage.set_aside_bytes, committee.set_aside_bytes());
        // A recovery edits epochs unseen, and counts afresh when it has done.
        self.charge(slot, |it| {
            it.set_aside_bytes = (it.set_aside_bytes + aside).saturating_sub(was_aside);
            it.committee_bytes = (it.committee_bytes + live).saturating_sub(was_live);
            it.decision_bytes = it.decision_bytes.wrapping_add(old).wrapping_sub(was_old);
        });
    }

    /// Charges a change in the bytes of a committee's reports.
    pub(super) fn charge_reports(&mut self, slot: Slot, before: u64, after: u64) {
        self.charge(slot, |it| it.report_bytes = (it.report_bytes + after).saturating_sub(before));
    }

    pub(super) fn charge_new_proposals(&mut self) {
        let from = std::mem::replace(&mut self.totals.next_proposal, self.saved.next_proposal);
        if from == self.saved.next_proposal {
            return;
        }
        let new = self.saved.proposals.range(from..);
        self.totals
            .delayed
            .extend(new.clone().filter_map(|(serial, it)| it.delay_ms.and(Some(serial))));
        let new = new.map(|(_, it)| (it.slot, it.proposer, it.bytes()));
        for (slot, proposer, bytes) in Vec::from_iter(new) {
            *self.totals.by_proposer.entry(proposer).or_default() += bytes;
            self.charge(slot, |it| it.proposal_bytes += bytes);
        }
    }

    /// Charges a change to a proposal that had `before` bytes.
    pub(super) fn charge_change(&mut self, serial: Serial, before: u64) {
        let state = self.proposal_mut(serial);
        state.next.folded().is_some().then(|| state.votes.shrink_to_fit());
        let (slot, proposer, after) = (state.slot, state.proposer, state.bytes());
        if after != before && serial < self.totals.next_proposal {
            let change = |bytes: &mut u64| *bytes = (*bytes + after).saturating_sub(before);
            change(self.totals.by_proposer.entry(proposer).or_default());
            self.charge(slot, |it| change(&mut it.proposal_bytes));
        }
    }

    pub(super) fn count_usage_afresh(&mut self) {
        let holdings = Holdings::of_none_yet(&self.saved.founders, self.saved.committees.len());
        let in_place = self.saved.proposals.iter().filter(|(_, it)| it.is_in_place());
        let in_place = in_place.map(|(serial, it)| (it.slot, *serial)).collect();
        self.totals = Totals { holdings, in_place, ..Totals::default() };
        for slot in (0..self.saved.committees.len() as u32).map(Slot) {
            let committee = self.committee_mut(slot);
            committee.usage = Usage::default();
            committee.epochs.iter_mut().for_each(|kept| kept.long_ids.clear());
            let (live, old) = committee.count_epochs();
            let aside = committee.set_aside_bytes();
            let holders = committee.epochs.iter().map(|it| (u64::from(it.holders), it.open.len()));
            let count: u64 = holders.clone().map(|(count, _)| count).sum();
            let bytes: u64 = holders.map(|(count, seats)| count * decision_bytes(seats)).sum();
            self.charge(slot, |it| {
                it.decisions += count;
                it.decision_bytes += bytes + old;
                it.committee_bytes += live;
                it.set_aside_bytes += aside;
            });
            let name = self.committee(slot).epochs.last().map(|it| it.epoch.committee());
            self.charge_reports(slot, 0, name.map_or(0, |name| self.bytes_of_reports(name)));
        }
        for (key, count) in self.saved.long_ids.0.clone() {
            self.charge_long_ids(key, count.into());
        }
        self.charge_new_proposals();
    }
}
