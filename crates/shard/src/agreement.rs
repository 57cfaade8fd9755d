//! Compares the replicas' checkpoints, which must be equal byte for byte.

use quorate_consensus::{Index, Membership};
use quorate_protocol::NodeId;
use quorate_protocol::majority::is_majority;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const KEPT_CHECKPOINTS: usize = 8;

/// An index and a hash of the entry there. A shard that has lost its log uses an index twice.
pub(crate) type CheckpointId = (Index, u64);

/// The hash of a replica's checkpoint, and of what that archived.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StateHash {
    pub(crate) checkpoint: CheckpointId,
    pub(crate) hash: u64,
}

#[derive(Default)]
pub(crate) struct Agreement {
    hashes: BTreeMap<CheckpointId, BTreeMap<NodeId, u64>>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Agreed,
    /// Some replica is wrong, and it may be another.
    Disputed,
    /// A majority agree on a state that is not this replica's.
    Outvoted,
}

impl Agreement {
    pub fn record(&mut self, entry: CheckpointId, node: NodeId, hash: u64) {
        self.hashes.entry(entry).or_default().insert(node, hash);
        if self.hashes.len() > KEPT_CHECKPOINTS {
            self.hashes.pop_first();
        }
    }

    pub fn judge(&self, entry: CheckpointId, own: NodeId, membership: &Membership) -> Verdict {
        let Some((hashes, own)) =
            self.hashes.get(&entry).and_then(|all| Some((all, all.get(&own)?)))
        else {
            return Verdict::Agreed;
        };
        let support =
            |hash| membership.voters.iter().filter(|voter| hashes.get(voter) == Some(hash)).count();
        match hashes.values().filter(|hash| *hash != own).map(support).max() {
            None => Verdict::Agreed,
            Some(most) if is_majority(most, membership.voters.len()) => Verdict::Outvoted,
            Some(_) => Verdict::Disputed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_outvotes_a_replica() {
        let (mut agreement, voters) = (Agreement::default(), Membership::founding(0..5));
        let mut hear = |node, hash| {
            agreement.record((9, 1), node, hash);
            agreement.judge((9, 1), 0, &voters)
        };
        assert_eq!(hear(0, 7), Verdict::Agreed);
        assert_eq!(hear(1, 7), Verdict::Agreed);
        assert_eq!(hear(2, 8), Verdict::Disputed);
        assert_eq!(hear(3, 8), Verdict::Disputed);
        assert_eq!(hear(4, 8), Verdict::Outvoted);
    }
}
