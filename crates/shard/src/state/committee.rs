//! One committee: its live epoch, and the older ones that decisions still hold.

use super::decision::Decision;
use super::usage::Usage;
use super::{Clocks, Rate, Saved, Serial, ShardState, Slot};
use quorate_planted::planted;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Clearance, Epoch, EpochNumber, MAX_SUBMIT_WINDOW_MS, Millis, Name, Quorum, Refusal, Terms,
};
use std::sync::Arc;

/// What an open touches comes first, in one cache line.
#[derive(Default, Clone)]
#[repr(C, align(64))]
pub(super) struct Committee {
    /// The kept epochs, oldest first; the last is live. Empty only if the founding was lost before anyone heard of it.
    pub epochs: Vec<KeptEpoch>,
    /// Roughly the bytes that its opens have logged. Like `usage`, this is not stored.
    pub logged: Rate,
    pub usage: Usage,
    /// The proposals in memory that name the live epoch, pending or not.
    pub rivals: Vec<Serial>,
    pub rotations: Rate,
}

#[derive(Clone)]
pub(super) struct KeptEpoch {
    pub epoch: Arc<Epoch>,
    /// This and the next two fields are copied from the epoch, so that a follower opens and ends a decision without
    /// visiting it.
    pub number: EpochNumber,
    pub quorum: Quorum,
    pub start_of_hash: [u8; 4],
    /// Nothing may reveal the epoch until this much of the ledger is witnessed.
    pub ledger_position: u64,
    /// How much of the ledger must be witnessed before a clearance under this epoch is revealed. That is less after a
    /// routine rotation, which so delays no approval. It is not stored.
    pub clearance_position: u64,
    /// Decisions in the arena that captured it.
    pub holders: u32,
    /// How many open decisions captured the epoch, by the seat of their opener.
    pub open: Vec<u32>,
    /// How many ids with a long window each seat is charged for. It is empty until there are any. See [`super::usage`].
    pub long_ids: Vec<u64>,
}

/// What gives a committee's approvals their clearances.
#[derive(Clone, Copy)]
pub(super) struct Present<'a> {
    pub live: &'a Epoch,
    pub is_revoking: bool,
}

impl KeptEpoch {
    pub fn new(epoch: Arc<Epoch>, ledger_position: u64) -> Self {
        let (number, quorum, open) =
            (epoch.number(), epoch.quorum(), vec![0; epoch.members().len()]);
        Self {
            start_of_hash: *epoch.hash().0.first_chunk().expect("a hash is longer"),
            epoch,
            number,
            quorum,
            ledger_position,
            clearance_position: ledger_position,
            holders: 0,
            open,
            long_ids: Vec::new(),
        }
    }
}

impl Committee {
    pub fn is_founded(&self) -> bool {
        !self.epochs.is_empty()
    }

    pub fn live(&self) -> &KeptEpoch {
        self.epochs.last().expect("a committee with a name is founded")
    }

    pub fn find(&self, number: EpochNumber) -> Option<&KeptEpoch> {
        Some(&self.epochs[self.place_of(number)?])
    }

    pub fn kept_epoch(&self, number: EpochNumber) -> &KeptEpoch {
        self.find(number).expect("a decision pins its epoch")
    }

    pub fn kept_epoch_mut(&mut self, number: EpochNumber) -> &mut KeptEpoch {
        let place = self.place_of(number).expect("a decision pins its epoch");
        &mut self.epochs[place]
    }

    fn place_of(&self, number: EpochNumber) -> Option<usize> {
        let live =
            self.epochs.len().checked_sub(1).filter(|live| self.epochs[*live].number == number);
        live.or_else(|| self.epochs.binary_search_by_key(&number, |kept| kept.number).ok())
    }

    pub fn epochs(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.epochs.iter().map(|kept| &kept.epoch)
    }

    /// Forgets its decisions and proposals, and the epochs past `position` of the ledger.
    pub fn rewind(&mut self, position: u64) {
        self.epochs.retain(|kept| kept.ledger_position <= position);
        for kept in &mut self.epochs {
            kept.holders = 0;
            kept.open.fill(0);
        }
        self.rivals.clear();
    }
}

impl ShardState {
    /// Members and thresholds move together, since they are one value.
    pub(super) fn activate(&mut self, slot: Slot, epoch: Arc<Epoch>, ledger_position: u64) {
        self.seating.add(slot, &epoch);
        self.doubt_if_founding(&epoch);
        let mut kept = KeptEpoch::new(epoch, ledger_position);
        if let Some(old) = self.committee(slot).epochs.last()
            && Clearance::is_unchanged(&old.epoch, &kept.epoch)
            && kept.epoch.pardoned().is_none()
        {
            kept.clearance_position = old.clearance_position;
        }
        self.charge_epochs(slot, |it| it.committee_mut(slot).epochs.push(kept));
        self.free_unheld_epochs(slot);
    }

    pub(super) fn free_unheld_epochs(&mut self, slot: Slot) {
        self.charge_epochs(slot, |Self { saved, events, .. }| {
            let epochs = &mut saved.committees[slot.0 as usize].epochs;
            let before_live = ..epochs.len().saturating_sub(1);
            for freed in epochs.extract_if(before_live, |kept| kept.holders == 0) {
                events.keep_epoch(slot, freed.epoch, saved.events);
            }
        });
    }

    /// The ledger position that the clearance of `decision` reveals, if it has one.
    ///
    /// Without it: a thaw commits, a payer is told `clear`, and the shard burns before the fleet has
    /// the thaw. The committee is then frozen, as far as anyone was ever told.
    pub(super) fn gate_of_clearance(&self, decision: &Decision) -> u64 {
        match decision.outcome {
            Outcome::Approved if !planted!("clearance-skips-the-gate") => {
                self.clearance_position(decision.slot)
            }
            _ => 0,
        }
    }

    /// The ledger position that the clearance of any approval of this committee reveals. A hold that no epoch shows
    /// lasts only if its reports do.
    pub(super) fn clearance_position(&self, slot: Slot) -> u64 {
        let live = self.committee(slot).live();
        match self.is_revoking(slot) {
            true => live.clearance_position.max(self.gate_of_reports(live.epoch.committee())),
            false => live.clearance_position,
        }
    }

    pub(super) fn present(&self, slot: Slot) -> Present<'_> {
        Present { live: self.live_in(slot), is_revoking: self.is_revoking(slot) }
    }

    pub(super) fn live_in(&self, slot: Slot) -> &Arc<Epoch> {
        &self.committee(slot).live().epoch
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = Name> {
        let founded = self.saved.committees.iter().filter_map(|it| it.epochs.last());
        founded.map(|live| live.epoch.committee())
    }

    pub(super) fn slot_of(&self, name: Name) -> Result<Slot, Refusal> {
        self.slots.get(&name).copied().ok_or(Refusal::NoSuchCommittee)
    }

    /// Why a request that names another generation is not accepted.
    pub(super) fn other_generation(&self) -> Refusal {
        // A shard that has never recovered knows every generation that it has had.
        match self.saved.generation {
            0 => Refusal::WrongGeneration { current: 0 },
            _ => Refusal::Interrupted,
        }
    }

    /// Whether a request on these terms may be accepted under `live`.
    ///
    /// Lateness is judged by the log's time alone: that refusal must hold for ever, also under a
    /// later leader whose clock is behind this one's.
    pub(super) fn check_terms(
        &self,
        terms: &Terms,
        live: &Epoch,
        now: Clocks,
    ) -> Result<(), Refusal> {
        let Saved { time_ms, generation, .. } = self.saved;
        if !planted!("any-generation-id") {
            self.check_generation_id(terms)?;
        }
        if terms.generation != generation {
            return Err(self.other_generation());
        }
        if terms.submit_by_ms <= time_ms {
            return Err(Refusal::TooLate { now_ms: time_ms });
        }
        let within = |field: &str, value: Millis, span: Millis| {
            let latest_ms = now.likely_ms.saturating_add(span);
            if value <= latest_ms {
                Ok(())
            } else {
                Err(Refusal::TooFarAhead { field: field.into(), latest_ms })
            }
        };
        within(
            "deadline_ms",
            terms.deadline_ms,
            live.config().max_life_ms.min(self.limits().max_life_ms),
        )?;
        within("submit_by_ms", terms.submit_by_ms, MAX_SUBMIT_WINDOW_MS)
    }
}
