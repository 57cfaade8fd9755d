//! Where two timelines part, as level 7 reckons it: by how many outcomes each side had.
//!
//! It judges only outcomes from before level 8, since no ledger got their hashes in time. Machines that
//! resume with their memory repeat the counts, so it can keep too much or too little after that.

use crate::state::{Evidence, Parting, ShardState};
use std::convert::Infallible;

impl ShardState {
    pub(in crate::state) fn parting_by_counts<V: Evidence>(
        &self,
        evidence: &V,
        is_given_up: bool,
    ) -> Result<Option<Parting>, V::Error> {
        self.check_counts(evidence, self.count(evidence, is_given_up)?)
    }

    fn count<V: Evidence>(
        &self,
        evidence: &V,
        is_given_up: bool,
    ) -> Result<Option<Parting>, V::Error> {
        if evidence.is_on_record(self.saved.ledger.witnessed())? {
            return Ok(self.parting_on_record(evidence, is_given_up));
        }
        let Some(fork) = self.last_in_common(evidence.landmarks()) else {
            return Ok(Some(Parting { common: 0, shares_epochs: false, shares_ledger: false }));
        };
        let end = self.saved.abandoned.ends.iter().find(|(of, _)| *of == fork.tag);
        let ends_on_record = end.map(|(_, head)| evidence.is_on_record(*head)).transpose()?;
        let ran_on = fork.is_present || ends_on_record == Some(false);
        let rungs = fork.theirs.iter().flat_map(|it| &it.rungs).filter(|it| it.0 <= fork.outcomes);
        let (proved, differs) = self.highest_shared(rungs.copied(), |it| evidence.own_hash(it))?;
        let believed = match fork.theirs {
            // The witnesses may only have gone back, and then nothing contradicts the log.
            None if fork.is_present && !fork.is_followed_there && !is_given_up => return Ok(None),
            // Nothing says where within that generation they part.
            None if ran_on => fork.inherited,
            // Both ran on, as after machines have resumed with their memory.
            Some(theirs) if differs || ran_on && theirs.outcomes > fork.outcomes => fork.inherited,
            _ => fork.by_count,
        };
        let common = believed.max(proved.unwrap_or(0));
        let shares_epochs = ends_on_record == Some(true) || proved == Some(common);
        Ok(Some(Parting { common, shares_epochs, shares_ledger: false }))
    }

    /// The election has left only committed entries, so no later term of their generation has others.
    fn parting_on_record(&self, evidence: &impl Evidence, is_given_up: bool) -> Option<Parting> {
        // An older log may have a tail with no claims, and a successor with no birth.
        let fork = self
            .last_in_common(evidence.landmarks())
            .filter(|_| self.rules().names_generations())?;
        let common = match fork.theirs {
            Some(theirs) => {
                let rungs = theirs.rungs.iter().copied().filter(|it| it.0 <= fork.outcomes);
                // Every ordinary salvage comes here, and none may wait for a damaged archive.
                let hash = |number| Ok(evidence.own_hash(number).unwrap_or(None));
                let Ok((proved, differs)) = self.highest_shared::<Infallible>(rungs, hash);
                match differs {
                    true => fork.inherited.max(proved.unwrap_or(0)),
                    false => fork.outcomes.min(theirs.outcomes),
                }
            }
            None if fork.is_followed_there || is_given_up => return None,
            None => fork.outcomes,
        };
        Some(Parting { common, shares_epochs: true, shares_ledger: true })
    }
}
