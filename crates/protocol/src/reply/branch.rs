//! What a node reports of a shard whose witnesses hold two timelines.

use crate::{EpochNumber, Name, ShardId};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// One node's copy of a ledger that has forked. It reports this until it knows which timeline is live.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Branch {
    /// The shard's number.
    pub shard: ShardId,
    /// The ledger's digest at its last generation, which the nodes of one timeline share.
    pub timeline: Hash,
    /// The digest of the part that it knows to be witnessed.
    pub witnessed: Hash,
    /// The same of a copy that it has met, and that conflicts with its own.
    pub rival: Option<Hash>,
    /// The last few committees to be founded or rotate in it, the latest first.
    pub epochs: Vec<BranchEpoch>,
}

/// A committee's newest epoch in one timeline.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BranchEpoch {
    /// The committee's name.
    pub committee: Name,
    /// The epoch's number.
    pub number: EpochNumber,
    /// The epoch's hash.
    pub hash: Hash,
}
