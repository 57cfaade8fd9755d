//! What a majority is, for all that counts votes, replicas or nodes.
//!
//! Any two majorities of one set share a member, which is what makes an election or a witnessing safe.
//! In a set of even size, exactly half is the case to get right: it is no majority, but its loss leaves none.
//!
//! | Of | [`least_majority`] | [`greatest_minority`] | [`is_half_or_more`] from |
//! |---|---|---|---|
//! | 4 | 3 | 1 | 2 |
//! | 5 | 3 | 2 | 3 |
//!
//! This is a crate of its own since `quorate-consensus` and `quorate-protocol` do not depend on each other.
//! All others use it as `quorate_protocol::majority`. The checker, the bench and the simulator do their
//! own arithmetic, so that they would notice a mistake here.

#![warn(missing_docs)]

use std::ops::{Add, Div, Sub};

/// An unsigned number of members, or their weight.
pub trait Count:
    Copy + Ord + From<u8> + Add<Output = Self> + Sub<Output = Self> + Div<Output = Self>
{
}

impl Count for u32 {}
impl Count for usize {}

/// The fewest that are more than half of `all`.
pub fn least_majority<N: Count>(all: N) -> N {
    all / N::from(2) + N::from(1)
}

/// The most that can be lost while a majority of `all` is left. It is 0 for an empty set.
pub fn greatest_minority<N: Count>(all: N) -> N {
    all - least_majority(all).min(all)
}

/// Whether `count` is more than half of `all`.
pub fn is_majority<N: Count>(count: N, all: N) -> bool {
    count >= least_majority(all)
}

/// Whether `count` is at least half of `all`, so that the rest are no majority.
pub fn is_half_or_more<N: Count>(count: N, all: N) -> bool {
    !is_majority(all - count.min(all), all)
}

#[test]
fn each_agrees_with_plain_arithmetic_also_for_even_and_empty_sets() {
    for all in 0..20_usize {
        assert_eq!(greatest_minority(all), all.saturating_sub(1) / 2);
        for count in 0..25 {
            assert_eq!(is_majority(count, all), 2 * count > all);
            assert_eq!(is_half_or_more(count, all), 2 * count >= all);
        }
    }
}
