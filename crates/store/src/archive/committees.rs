//! Which committees have records in a run or a volume, so that the history of a quiet one skips the rest.
//!
//! A run's header ends with its committees. A full volume ends with a frame that says, for each
//! committee, which is the first and the last run with it. Either may be absent, since release 0.9.0
//! wrote neither, and then any committee may be there. Numbers are stored as gaps, at about a byte each.

use crate::files::encode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// The committees of one run, as they are stored. Most readers of a header never decode them.
#[derive(Clone)]
pub struct Committees(pub Vec<u8>);

impl Committees {
    /// Encodes committee numbers, which must come in order, and may repeat.
    pub fn of(committees: impl Iterator<Item = u32>) -> Self {
        let mut committees = Vec::from_iter(committees);
        committees.dedup();
        Self(encode(&Vec::from_iter(gaps(committees.into_iter()))))
    }

    /// The committees, or `None` if the header does not list them.
    fn list(&self) -> Option<impl Iterator<Item = u32> + use<>> {
        Some(sums(postcard::from_bytes::<Vec<u32>>(&self.0).ok()?.into_iter()))
    }

    pub fn may_have(&self, committee: u32) -> bool {
        self.list().is_none_or(|mut all| all.any(|it| it == committee))
    }
}

/// For each committee of a volume: the gap from the committee number before, the first run with it, and the last.
#[derive(Serialize, Deserialize)]
pub struct Summary(Vec<(u32, usize, usize)>);

impl Summary {
    /// Summarises a volume's runs. Gives `None` unless every run lists its committees.
    pub fn of<'a>(runs: impl Iterator<Item = &'a Committees>) -> Option<Self> {
        let mut all = BTreeMap::new();
        for (nth, run) in runs.enumerate() {
            run.list()?.for_each(|committee| all.entry(committee).or_insert((nth, nth)).1 = nth);
        }
        let each = gaps(all.keys().copied()).zip(all.values());
        Some(Self(each.map(|(gap, &(first, last))| (gap, first, last)).collect()))
    }

    /// The positions of the runs that may have records of this committee.
    pub fn runs_with(&self, committee: u32) -> Range<usize> {
        let mut each = sums(self.0.iter().map(|it| it.0)).zip(&self.0);
        each.find(|(it, _)| *it == committee)
            .map_or(0..0, |(_, &(_, first, last))| first..last.saturating_add(1))
    }
}

fn gaps(numbers: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    numbers.scan(0, |before, number| Some(number - std::mem::replace(before, number)))
}

fn sums(gaps: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    gaps.scan(0u32, |sum, gap| {
        *sum = sum.wrapping_add(gap);
        Some(*sum)
    })
}
