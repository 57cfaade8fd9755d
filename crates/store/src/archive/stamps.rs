//! A small summary of the stamps in a run or a volume.
//!
//! One range would not do: a single decision that stayed open for days would stretch its run over all
//! those days. So a summary has several ranges, parted at the widest gaps.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const MAX_RANGES: usize = 8;

/// Disjoint inclusive ranges, in order, that cover a set of stamps.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamps(Vec<(u64, u64)>);

impl Stamps {
    pub fn covering(stamps: impl Iterator<Item = u64>) -> Self {
        Self::from_ranges(stamps.map(|stamp| (stamp, stamp)).collect())
    }

    pub fn union(&self, other: &Self) -> Self {
        Self::from_ranges([self.0.as_slice(), &other.0].concat())
    }

    pub fn overlap(&self, low: u64, high: u64) -> bool {
        self.0.iter().any(|&(first, last)| first <= high && low <= last)
    }

    /// The least stamp from `low` on that it covers.
    pub fn least_from(&self, low: u64) -> Option<u64> {
        self.0.iter().find(|(_, last)| low <= *last).map(|(first, _)| low.max(*first))
    }

    pub fn meet(&self, other: &Self) -> bool {
        other.0.iter().any(|&(first, last)| self.overlap(first, last))
    }

    fn from_ranges(mut ranges: Vec<(u64, u64)>) -> Self {
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            if touches {
                kept.1 = kept.1.max(next.1);
            }
            touches
        });
        if ranges.is_empty() {
            return Self::default();
        }
        let mut cuts: Vec<usize> = (1..ranges.len()).collect();
        if cuts.len() >= MAX_RANGES {
            let narrowness = |&cut: &usize| (Reverse(ranges[cut].0 - ranges[cut - 1].1), cut);
            cuts.select_nth_unstable_by_key(MAX_RANGES - 1, narrowness);
        }
        cuts.truncate(MAX_RANGES - 1);
        cuts.extend([0, ranges.len()]);
        cuts.sort_unstable();
        Self(cuts.windows(2).map(|cut| (ranges[cut[0]].0, ranges[cut[1] - 1].1)).collect())
    }
}
