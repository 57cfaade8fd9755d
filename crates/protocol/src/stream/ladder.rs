//! Running hashes of a shard's outcomes, which tell two histories apart where no generation or term does.
//!
//! Snapshot every node with its memory at outcome 4. A reader passes 5 and 6. The snapshots resume, and the
//! same leader gives those numbers to other decisions. So a bookmark has the hash of all outcomes up to the newest.
//!
//! One hash is not enough. A shard that ends at 5 cannot check that of 6, and its 5 may or may not be the
//! reader's. So there are *rungs* at earlier numbers too, each about twice as far back as the one before.

use serde::{Deserialize, Serialize};

/// The newest outcomes each have a rung.
const RECENT: usize = 8;
/// So has the newest number with each count of trailing zeros. The last class takes all higher counts.
const CLASSES: usize = 20;
const RUNGS: usize = RECENT + CLASSES;

/// The start of a hash of a shard's outcomes up to some number.
pub type OutcomesHash = [u8; 4];
/// Stands for outcomes from before level 7.
const UNHASHED: OutcomesHash = [0; 4];

/// The hashes at the rungs below one outcome.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u64, Vec<OutcomesHash>)", into = "(u64, Vec<OutcomesHash>)")]
pub struct Ladder {
    top: u64,
    /// By the places that [`Self::numbers`] gives. A number may have two.
    hashes: [OutcomesHash; RUNGS],
}

impl Ladder {
    /// Adds the rung of the outcome after the top, or the first rung.
    pub fn climb(&mut self, number: u64, hash: OutcomesHash) {
        let class = (number.trailing_zeros() as usize).min(CLASSES - 1);
        self.hashes[(number % RECENT as u64) as usize] = hash;
        (self.top, self.hashes[RECENT + class]) = (number, hash);
    }

    /// The hash of all outcomes.
    pub fn top(&self) -> OutcomesHash {
        self.hashes[(self.top % RECENT as u64) as usize]
    }

    /// The highest first.
    pub fn rungs(&self) -> Vec<(u64, OutcomesHash)> {
        let mut rungs = Vec::from_iter(self.numbers().zip(self.hashes));
        rungs.sort_unstable_by(|a, b| b.cmp(a));
        rungs.dedup_by_key(|(number, _)| *number);
        while rungs.pop_if(|(_, hash)| *hash == UNHASHED).is_some() {}
        rungs
    }

    /// With only its highest rungs.
    pub(super) fn cut_to(self, count: usize) -> Self {
        let (top, mut hashes): (u64, Vec<_>) = self.into();
        hashes.truncate(count);
        (top, hashes).into()
    }

    /// It is 0 for a place that no outcome has reached.
    fn numbers(&self) -> impl Iterator<Item = u64> + use<> {
        let top = self.top;
        let newest = move |rest, step: u64| top.checked_sub(rest).map_or(0, |it| top - it % step);
        let recent = (0..RECENT as u64).map(move |rest| newest(rest, RECENT as u64));
        recent.chain((0..CLASSES).map(move |it| newest(1 << it, 2 << it.min(CLASSES - 2))))
    }
}

impl From<(u64, Vec<OutcomesHash>)> for Ladder {
    fn from((top, hashes): (u64, Vec<OutcomesHash>)) -> Self {
        let mut ladder = Self { top, ..Self::default() };
        let in_order = std::collections::BTreeSet::from_iter(ladder.numbers());
        for (number, hash) in ladder.numbers().zip(&mut ladder.hashes) {
            let higher = in_order.range(number..).count() - 1;
            *hash = hashes.get(higher).copied().unwrap_or(UNHASHED);
        }
        ladder
    }
}

impl From<Ladder> for (u64, Vec<OutcomesHash>) {
    fn from(ladder: Ladder) -> Self {
        (ladder.top, ladder.rungs().into_iter().map(|(_, hash)| hash).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rung_has_the_hash_of_its_own_number_also_once_it_was_stored() {
        let hash_of = |number: u64| (number as u32).to_be_bytes();
        for first in [1, 77, (1 << 20) - 300] {
            let mut ladder = Ladder::default();
            for top in first..first + 600 {
                ladder.climb(top, hash_of(top));
                let rungs = ladder.rungs();
                assert_eq!(rungs[0].0, top);
                assert!(rungs.iter().all(|(number, hash)| *hash == hash_of(*number)), "{rungs:?}");
                assert_eq!(ladder.cut_to(RUNGS), ladder);
                assert_eq!(ladder.cut_to(1).rungs(), rungs[..1]);
            }
        }
    }
}
