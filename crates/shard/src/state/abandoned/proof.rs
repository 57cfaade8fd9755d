//! Where two timelines part, as the hashes in the fleet's ledger prove it.
//!
//! The log keeps its outcomes up to the highest one whose hash the ledger has too. That costs it any
//! outcomes before the fork whose hashes no record has. A count would keep those, but machines that resume with
//! their memory repeat every count, and an abandoned approval would then stand.
//!
//! Most salvages are of a log that merely lags, and that loses nothing here. While disks alone go back,
//! a generation has one sequence of outcomes. So a log keeps all of its own unless there is a sign of a
//! second timeline: an operator's word, a record or a hash that differs, outcomes that run past a record which
//! the log lacks, or a later generation that began without saying where this one had ended.

use super::Parting;
use crate::state::lineage::Junction;
use crate::state::{OutcomeNumber, ShardState};
use quorate_planted::planted;
use quorate_protocol::ledger::{Head, Record, Rung};
use quorate_protocol::stream::{OutcomesHash, Tag};
use std::ops::Range;

/// What a salvage reads, of the fleet's ledger and of the log's own archive.
pub trait Evidence {
    /// Why a read has failed.
    type Error;

    /// The length of the fleet's ledger.
    fn length(&self) -> u64;
    /// That ledger's records of recoveries and of operators' acts, in order.
    fn landmarks(&self) -> &[&Record];
    /// Whether that ledger has this prefix.
    fn is_on_record(&self, head: Head) -> Result<bool, Self::Error>;
    /// That ledger's first record past this position that is `wanted`.
    fn find_after(
        &self,
        position: u64,
        wanted: fn(&Record) -> bool,
    ) -> Result<Option<Record>, Self::Error>;
    /// The numbers of the [`Record::Outcomes`] that this generation has added to it.
    fn outcome_records(&self, generation: Tag) -> Result<Range<u64>, Self::Error>;
    /// The position and the hashes of the record of outcomes with this number.
    fn outcome_record(&self, number: u64) -> Result<(u64, Box<[Rung]>), Self::Error>;
    /// Gives [`ShardState::stored_hash`].
    fn own_hash(&self, number: OutcomeNumber) -> Result<Option<OutcomesHash>, Self::Error>;
}

/// A comparison of the log with the hashes that the ledger has of the last generation that both share.
struct Comparison<'a, V> {
    state: &'a ShardState,
    evidence: &'a V,
    fork: &'a Junction<'a>,
    /// What the log has marked as witnessed, if the fleet's ledger has all of that.
    shared: Option<Head>,
    /// The highest outcome that is known to be common.
    proved: OutcomeNumber,
    /// The two have other outcomes at some number.
    differs: bool,
}

impl ShardState {
    pub(super) fn parting_by_proof<V: Evidence>(
        &self,
        evidence: &V,
        is_given_up: bool,
    ) -> Result<Option<Parting>, V::Error> {
        let marked = self.saved.ledger.witnessed();
        let shares_ledger = evidence.is_on_record(marked)?;
        let Some(fork) = &self.last_in_common(evidence.landmarks()) else {
            let nothing = Parting { common: 0, shares_epochs: false, shares_ledger };
            return Ok((!shares_ledger).then_some(nothing));
        };
        let mut found = Comparison::new(self, evidence, fork)?;
        found.search()?;
        found.differs |= shares_ledger && self.has_run_past_a_record(evidence, fork.outcomes)?;
        let may_lag = match shares_ledger {
            true => {
                fork.theirs.is_some()
                    || !fork.is_followed_there
                    || planted!("timelines-trust-an-unended-generation")
            }
            // Only the witnesses may have gone back.
            false => {
                evidence.length() < marked.length && fork.is_present && !fork.is_followed_there
            }
        };
        if may_lag && !is_given_up && !found.differs {
            let common = fork.outcomes.min(fork.theirs.map_or(u64::MAX, |it| it.outcomes));
            // Nothing is cut, unless the generation had ended sooner in the fleet.
            return Ok(Some(Parting { common, shares_epochs: true, shares_ledger: true }));
        }
        Ok(Some(found.parting()))
    }

    /// Takes back what the rule by counts has found, if a record of outcomes contradicts it. The fleet's timeline
    /// has such a record once it has begun to record outcomes, even if the fork was earlier.
    pub(in crate::state) fn check_counts<V: Evidence>(
        &self,
        evidence: &V,
        counted: Option<Parting>,
    ) -> Result<Option<Parting>, V::Error> {
        let Some(fork) = self.last_in_common(evidence.landmarks()) else { return Ok(counted) };
        let kept = counted.map_or(self.ended.archived(), |it| it.common);
        let fork = &Junction { outcomes: kept.min(fork.outcomes), theirs: None, ..fork };
        let mut found = Comparison::new(self, evidence, fork)?;
        found.search()?;
        Ok(if found.differs && !planted!("timelines-check-no-count") {
            Some(found.parting())
        } else {
            counted
        })
    }

    /// Whether the fleet's timeline had under `outcomes` when it made a record that this log lacks. A log that
    /// only lags would have come to that record first. The fleet must have all that the log has marked.
    ///
    /// A record of outcomes has their number. A rotation comes without one only if every outcome had a record.
    fn has_run_past_a_record<V: Evidence>(
        &self,
        evidence: &V,
        outcomes: OutcomeNumber,
    ) -> Result<bool, V::Error> {
        let ledger = &self.saved.ledger;
        let mut common = ledger.witnessed().length;
        while let Some(next) = ledger.head_at(common + 1)
            && evidence.is_on_record(next)?
        {
            common += 1;
        }
        let tells = |record: &Record| match record {
            Record::Link(link) => link.epoch().number() > 1,
            Record::Outcomes(_) | Record::Birth(_) => true,
            _ => false,
        };
        Ok(match evidence.find_after(common, tells)? {
            _ if planted!("timelines-run-past-a-record") => false,
            Some(Record::Outcomes(rungs)) => rungs.first().is_some_and(|top| top.0 < outcomes),
            Some(Record::Link(_)) => {
                self.saved.recording.lacks(outcomes) || ledger.records_outcomes_after(common)
            }
            _ => false,
        })
    }
}

impl<'a, V: Evidence> Comparison<'a, V> {
    fn new(
        state: &'a ShardState,
        evidence: &'a V,
        fork: &'a Junction<'a>,
    ) -> Result<Self, V::Error> {
        let marked = state.saved.ledger.witnessed();
        let shared = evidence.is_on_record(marked)?.then_some(marked);
        Ok(Self { state, evidence, fork, shared, proved: fork.inherited, differs: false })
    }

    /// Keeps just what is proved.
    fn parting(&self) -> Parting {
        let shares_ledger = self.shared.is_some();
        // A hash covers each outcome's epoch, and a birth all the epochs before it.
        let shares_epochs = shares_ledger || self.fork.is_born || self.proved > self.fork.inherited;
        Parting { common: self.proved, shares_epochs, shares_ledger }
    }

    fn search(&mut self) -> Result<(), V::Error> {
        if let Some(end) = self.fork.theirs {
            self.differs |= self.compare(&end.rungs)?;
        }
        // The records agree up to the fork, and never again.
        let Range { mut start, mut end } = self.evidence.outcome_records(self.fork.tag)?;
        let mut first_past = Box::default();
        while start < end {
            let middle = start.midpoint(end);
            let (position, rungs) = self.evidence.outcome_record(middle)?;
            match self.is_past_fork(position, &rungs)? {
                true => (end, first_past) = (middle, rungs),
                false => start = middle + 1,
            }
        }
        self.differs |= self.compare(&first_past)?;
        // Each of these may be of any earlier generation, so one that differs says nothing.
        for record in self.evidence.landmarks() {
            if let Record::Salvaged(rung) = record {
                self.compare(&[*rung])?;
            }
        }
        Ok(())
    }

    /// A record whose outcome the archive has dropped counts as one from before the fork, and proves nothing.
    fn is_past_fork(&mut self, position: u64, rungs: &[Rung]) -> Result<bool, V::Error> {
        let Some(&top) = rungs.first().filter(|it| it.0 <= self.fork.outcomes) else {
            return Ok(true);
        };
        if self.shared.is_some_and(|it| position <= it.length) {
            self.proved = self.proved.max(top.0);
            return Ok(false);
        }
        self.compare(&[top])
    }

    /// Takes the highest of these `rungs` that agrees as proved. Returns whether a higher one differs.
    /// They agree up to the fork and never again, so it bisects them.
    fn compare(&mut self, rungs: &[Rung]) -> Result<bool, V::Error> {
        let open = self.proved + 1..=self.fork.outcomes;
        let is_open = |it: &Rung| open.contains(&it.0) && self.state.has_hashed(it.0);
        let (mut rungs, mut differs) =
            (Vec::from_iter(rungs.iter().copied().filter(is_open)), false);
        // Mostly the highest agrees, and that is the likeliest to be in memory.
        let mut at = 0;
        while let Some(&(number, theirs)) = rungs.get(at) {
            // Every ordinary salvage shares its ledger, and none may wait for a damaged archive.
            let own = self
                .evidence
                .own_hash(number)
                .or_else(|why| self.shared.map(|_| None).ok_or(why))?;
            match own {
                None => _ = rungs.remove(at),
                Some(own) if own == theirs => {
                    self.proved = number;
                    rungs.truncate(at);
                }
                Some(_) => {
                    differs = true;
                    rungs.drain(..=at);
                }
            }
            at = rungs.len() / 2;
        }
        Ok(differs)
    }
}
