//! How a generation begins, and gets its number and its [id](GenerationId).

use super::ShardState;
use super::ids::Spent;
use super::recovery::Times;
use quorate_protocol::ledger::Record;
use quorate_protocol::{
    Birth, Generation, GenerationCause, GenerationId, MAX_SUBMIT_WINDOW_MS, Millis, Refusal, Salt,
    Terms,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// This bit is set in the generations that begin soon after a restore, and in no others.
const AFTER_RESTORE: Generation = 1 << 15;
/// Two restores of one backup take longer than this, so their numbers repeat only after hours.
const RESTORES_APART_MS: Millis = 250;

/// The present generation's id, and what began it. Its fields are a stored layout.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Generations {
    /// Absent until the rule `names_generations` is in force.
    present: Option<(GenerationId, GenerationCause)>,
}

impl ShardState {
    /// The id of the present generation.
    pub fn generation_id(&self) -> GenerationId {
        self.saved.generations.present.map_or(GenerationId::ZERO, |(id, _)| id)
    }

    /// Whether an older release began the present generation, or nothing has yet.
    pub(super) fn is_at_origin(&self) -> bool {
        self.saved.generations.present.is_none_or(|(_, cause)| cause == GenerationCause::Origin)
    }

    pub(super) fn note_wipe(&mut self) {
        let cause = self.saved.generations.present.map(|(_, cause)| cause);
        self.saved.follows_wipe |= cause == Some(GenerationCause::Wipe);
    }

    /// Whether this is generation 0 as earlier releases began it, which takes its number to be new.
    ///
    /// It need not be: machines that are set up again from an image make a second first start. So
    /// a later founding counts 0 among the numbers that may have been used.
    pub(super) fn trusts_first_start(&self) -> bool {
        self.saved.generation == 0 && !self.saved.recovery.used.contains(&0)
    }

    /// A request for another id may have run in a lost generation, even if that had this one's number.
    pub(super) fn check_generation_id(&self, terms: &Terms) -> Result<(), Refusal> {
        let is_present = terms.generation_id.is_none_or(|id| id == self.generation_id());
        is_present.then_some(()).ok_or(Refusal::Interrupted)
    }

    /// Gives an id to the generation that has none. It is not drawn, so that a backup or a disk from
    /// before the upgrade comes to the same one again.
    pub(super) fn name_origin(&mut self) {
        let (generation, recovery) = (self.saved.generation.into(), &self.saved.recovery);
        let numbers =
            [self.shard.into(), generation, recovery.position, recovery.continuity.began_ms];
        let bytes =
            [&self.fleet_genesis.hash().0, numbers.map(u64::to_be_bytes).as_flattened()].concat();
        let (parent, cause) = (GenerationId::ZERO, GenerationCause::Origin);
        self.enter_generation(Birth { parent, cause, salt: Salt::of(&bytes) });
    }

    /// Gives the generation that begins its id, and has the witnesses keep it.
    pub(super) fn name_generation(&mut self, birth: Birth) {
        if self.rules().names_generations() {
            if birth.cause == GenerationCause::Founding
                && self.rules().founding_uses_generation_zero()
            {
                self.saved.recovery.used.insert(0);
            }
            self.enter_generation(birth);
            self.saved.backups.note(&birth);
            self.saved.ledger.append(Record::Birth(birth));
        }
    }

    /// Every generation's id begins here.
    fn enter_generation(&mut self, birth: Birth) {
        let id = birth.id();
        self.saved.generations.present = Some((id, birth.cause));
        self.note_beginning(id, birth.cause);
    }

    /// Counting would not do. Copy a stopped fleet at generation 4, start it, and it serves under 5.
    /// Put the copy back, and it would serve under 5 again, with no trace of the first 5's decisions.
    /// So the number comes from the clock, which the copy does not hold.
    pub(super) fn begin_generation(
        &mut self,
        birth: Birth,
        Times { before_ms, clocks, .. }: Times,
    ) {
        self.record_outcomes();
        self.note_end_of_generation(clocks.likely_ms);
        self.name_generation(birth);
        self.record_end_of_generation();
        if !matches!(birth.cause, GenerationCause::Restart | GenerationCause::TimeSetBack) {
            self.note_end_of_loss();
        }
        let first = self.first_choice_of_generation(clocks.likely_ms);
        let saved = &mut self.saved;
        // Spent ids tell what a short retention has dropped from what never ran. After the time is set
        // back they might lie a year ahead, and would stay in memory until then.
        if saved.rules().spent_ids_outlive_generations() && saved.time_ms >= before_ms {
            saved.spent_generations.insert(saved.generation);
        } else {
            (self.spent, saved.spent_generations) = (Spent::default(), BTreeSet::new());
        }
        saved.recovery.used.extend([0, saved.generation]);
        let around = |step: Generation| match saved.rules().numbers_restores_apart() {
            true => (first ^ step) & AFTER_RESTORE | first.wrapping_add(step) & !AFTER_RESTORE,
            false => first.wrapping_add(step),
        };
        let mut candidates = (0..=Generation::MAX).map(around);
        saved.generation = candidates
            .find(|generation| !saved.recovery.used.contains(generation))
            .expect("a generation used twice would let old requests run again");
        saved.recovery.position = saved.ledger.append(Record::Generation(saved.generation));
        self.saved.long_ids = Default::default();
        self.count_usage_afresh();
        self.events.clear();
    }

    /// Back up at generation 4, lose power, approve a payment under 9, and lose the fleet. If the restore
    /// drew 9 too, that request would run again. So for as long as a lost request can be in time, a
    /// restored shard draws from a half of the numbers that no other does.
    fn first_choice_of_generation(&self, now_ms: Millis) -> Generation {
        let saved = &self.saved;
        let is_recent = |at: Millis| saved.time_ms <= at.saturating_add(MAX_SUBMIT_WINDOW_MS);
        if !saved.rules().numbers_restores_apart() {
            now_ms as Generation
        } else if saved.restored_ms.is_some_and(is_recent) {
            (now_ms / RESTORES_APART_MS) as Generation | AFTER_RESTORE
        } else {
            now_ms as Generation & !AFTER_RESTORE
        }
    }
}
