//! Every ceiling on what a client may ask for.

use crate::Millis;
use crate::canonical::Canonical;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const DAY_MS: Millis = 24 * 60 * 60 * 1000;

/// Members of one epoch.
pub const MAX_MEMBERS: usize = 1000;
/// Rules of one epoch.
pub const MAX_RULES: usize = 16;
/// Clauses of one rule.
pub const MAX_CLAUSES: usize = 16;
/// Names that the rules of one epoch list together.
pub const MAX_RULE_PLACES: usize = 1000;
/// Revoked keys that one epoch lists.
pub const MAX_REVOKED: usize = 1000;
/// Keys that one epoch pardons.
pub const MAX_PARDONED: usize = 1000;
/// Standing reports by one key in one committee, besides that of itself.
pub const MAX_REPORTS: usize = 64;
/// How many of those may be of keys without a seat.
pub const MAX_REPORTS_OF_STRANGERS: usize = 16;
/// So many of a proposal's approvers, the first, imply what its proposer does. All those of a large
/// committee would find no room for that.
pub const IMPLYING_APPROVERS: usize = 4;
/// Bytes of one decision's payload.
pub const MAX_PAYLOAD_BYTES: usize = 128 * 1024;
/// Bytes of one decision's reference.
pub const MAX_REFERENCE_BYTES: usize = 128;
/// Items in one page of a list.
pub const MAX_PAGE: u32 = 1000;
/// A page ends early once it holds this many members or votes, which bounds its size and its cost.
pub const MAX_PAGE_SEATS: usize = 4000;
/// How long one read may wait for a change.
pub const MAX_WAIT_MS: u32 = 30_000;
/// The least that an epoch's longest life can be set to. A node may take as long to answer a proposal.
pub const MIN_MAX_LIFE_MS: Millis = 2000;
/// How far ahead `submit_by_ms` may lie. A shard remembers an ended request until then.
pub const MAX_SUBMIT_WINDOW_MS: Millis = DAY_MS;
/// The largest number that JavaScript reads exactly. No larger one is accepted into signed bytes.
pub const MAX_EXACT_NUMBER: u64 = (1 << 53) - 1;
/// The shortest retention.
pub const MIN_RETENTION_MS: Millis = 1000;
/// The longest life of a decision in an epoch that does not choose one.
pub const DEFAULT_MAX_LIFE_MS: Millis = 7 * DAY_MS;

/// The ceilings that a network chooses when it is founded, and that its fleet committee can change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The longest life of a decision or proposal.
    pub max_life_ms: Millis,
    /// Decisions that one member may have open in one epoch.
    pub open_per_member: u32,
    /// Proposals that one member may hold against one epoch.
    pub proposals_per_member: u32,
    /// Decisions that a shard keeps in memory: open ones, and ended ones that could still be
    /// resubmitted for long. Its committees share this, and the largest is refused first.
    pub decisions_per_shard: u32,
    /// Committees founded on one shard in a minute.
    pub foundings_per_min: u32,
    /// Rotations of one committee in a minute.
    pub rotations_per_min: u32,
}

impl Limits {
    /// Each with its name, in the order in which they are signed.
    pub fn named(&self) -> [(&'static str, u64); 6] {
        [
            ("max_life_ms", self.max_life_ms),
            ("open_per_member", self.open_per_member.into()),
            ("proposals_per_member", self.proposals_per_member.into()),
            ("decisions_per_shard", self.decisions_per_shard.into()),
            ("foundings_per_min", self.foundings_per_min.into()),
            ("rotations_per_min", self.rotations_per_min.into()),
        ]
    }

    pub(crate) fn write(&self, to: Canonical) -> Canonical {
        self.named().into_iter().fold(to, |to, (_, value)| to.number(value))
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_life_ms: 30 * DAY_MS,
            open_per_member: 100_000,
            proposals_per_member: 256,
            decisions_per_shard: 4_000_000,
            foundings_per_min: 30_000,
            rotations_per_min: 6_000,
        }
    }
}
