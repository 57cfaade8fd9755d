//! How two copies of a ledger are compared.

use quorate_protocol::ledger::{Ballot, Head};
use serde::{Deserialize, Serialize};

/// A prefix of a ledger, as it was published under a ballot.
///
/// Stamps are ordered by ballot and then by length. Prefixes under one ballot extend each other,
/// and each contains whatever was witnessed under a lower ballot. So a higher stamp never lacks a
/// record that passed the gate with a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub ballot: Ballot,
    pub head: Head,
}

/// A stamp in a few bytes, enough to tell who has news for whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank {
    lineage: u32,
    round: u64,
    length: u64,
}

impl Rank {
    pub fn is_of_later_sweep_than(self, other: Self) -> bool {
        (self.lineage, self.round) > (other.lineage, other.round)
    }
}

impl Rank {
    /// Nobody has news for a node of this rank.
    pub const HIGHEST: Self = Self { lineage: u32::MAX, round: u64::MAX, length: u64::MAX };
}

impl Stamp {
    pub fn rank(self) -> Rank {
        Rank { lineage: self.ballot.lineage, round: self.ballot.round, length: self.head.length }
    }
}

impl Default for Stamp {
    fn default() -> Self {
        Self { ballot: Ballot::default(), head: Head::EMPTY }
    }
}

impl Ord for Stamp {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let key = |stamp: &Self| (stamp.ballot, stamp.head.length, stamp.head.digest);
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for Stamp {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}
