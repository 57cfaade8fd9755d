//! A set of overlay positions, as a bitmap that starts at its first occupied word.
//!
//! A report covers one block of adjacent positions, so most are a few bytes at any fleet size.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Positions {
    first_word: u16,
    words: Vec<u64>,
}

impl Positions {
    pub fn of(position: u32) -> Self {
        Self { first_word: (position / 64) as u16, words: vec![1 << (position % 64)] }
    }

    pub fn len(&self) -> u32 {
        self.words.iter().map(|word| word.count_ones()).sum()
    }

    pub fn contains(&self, position: u32) -> bool {
        let at = (position as usize / 64).checked_sub(self.first_word.into());
        at.and_then(|at| self.words.get(at)).is_some_and(|word| word >> (position % 64) & 1 == 1)
    }

    pub fn are_below(&self, end: u32) -> bool {
        let mut words = (u64::from(self.first_word)..).zip(&self.words);
        words.all(|(at, word)| {
            word.checked_ilog2().is_none_or(|top| 64 * at + u64::from(top) < end.into())
        })
    }

    /// How many of these positions are not in `other`.
    pub fn len_without(&self, other: &Self) -> u32 {
        let others = |word: usize| {
            let at = word.checked_sub(other.first_word.into());
            at.and_then(|at| other.words.get(at).copied()).unwrap_or(0)
        };
        let words = (usize::from(self.first_word)..).zip(&self.words);
        words.map(|(at, word)| (word & !others(at)).count_ones()).sum()
    }

    /// Adds the positions of `other`, and says whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        if other.words.is_empty() {
            return false;
        }
        if self.words.is_empty() {
            self.first_word = other.first_word;
        }
        let missing_below = self.first_word.saturating_sub(other.first_word);
        self.words.splice(..0, std::iter::repeat_n(0, missing_below.into()));
        self.first_word -= missing_below;
        let shift = usize::from(other.first_word - self.first_word);
        self.words.resize(self.words.len().max(shift + other.words.len()), 0);

        let mut grew = false;
        for (mine, theirs) in self.words[shift..].iter_mut().zip(&other.words) {
            grew |= theirs & !*mine != 0;
            *mine |= theirs;
        }
        grew
    }
}

impl FromIterator<u32> for Positions {
    fn from_iter<I: IntoIterator<Item = u32>>(positions: I) -> Self {
        let mut set = Self::default();
        for position in positions {
            set.merge(&Self::of(position));
        }
        set
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn agrees_with_a_plain_set() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut bitmap, mut plain) = (Positions::default(), std::collections::BTreeSet::new());
        for _ in 0..500 {
            let (a, b) = (rng.random_range(0..700), rng.random_range(0..700));
            let pair = Positions::from_iter([a, b]);
            assert_eq!(bitmap.merge(&pair), plain.insert(a) | plain.insert(b));
            assert_eq!(bitmap.len() as usize, plain.len());
            let probe = rng.random_range(0..800);
            assert_eq!(bitmap.contains(probe), plain.contains(&probe));
            let rest = plain.len() - usize::from(plain.contains(&probe));
            assert_eq!(bitmap.len_without(&Positions::of(probe)) as usize, rest);
        }
    }
}
