//! What a node remembers of the fleet committee, apart from its data directory.
//!
//! A write-off does not wait for its own nodes. Say A, B and C of five witness that committee's
//! rotation, C loses its disk, and the retired epoch names A and B: no ledger that answers has the
//! rotation. So a witness notes the epoch elsewhere before it acknowledges it, and an order needs a
//! majority of nodes that remember nothing later. Every majority has one that acknowledged.
//!
//! The note follows the ledger's sync. A node that remembers more than it holds has then really lost
//! a disk, so those that have not are a majority, and no power cut can stop orders.

use crate::Stop;
use crate::host::{FleetKnowledge, Host};
use quorate_crypto::Hash;
use quorate_protocol::ledger::Head;
use quorate_protocol::{EpochNumber, Name};
use quorate_witness::View;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Names an epoch of the fleet committee after its first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FleetEpoch {
    number: EpochNumber,
    hash: Hash,
}

impl FleetEpoch {
    /// Whether this ledger has it.
    pub(super) fn is_in(self, ledger: View<'_>) -> Result<bool, Stop> {
        let link = ledger.link(&Name::fleet(), self.number)?;
        Ok(link.is_some_and(|it| it.epoch().hash() == self.hash))
    }
}

#[derive(Default)]
pub(crate) struct Memory {
    pub remembered: Option<FleetEpoch>,
    /// The end of the ledger when it was last looked at, and its epoch.
    seen: Option<(Head, Option<FleetEpoch>)>,
    /// Each change of that epoch, with the batch of the witness's store that holds it.
    syncing: VecDeque<(u64, Option<FleetEpoch>)>,
}

/// Looks at the ledger. Call it as each write of the witness's store begins, and in every step.
pub(crate) fn look(host: &mut Host) -> Result<(), Stop> {
    let Host { witness, fleet_shard, fleet: FleetKnowledge { memory, .. }, .. } = host;
    let ledger = witness.accepted(*fleet_shard);
    let held = match memory.seen {
        Some((head, _)) if head == ledger.head() => return Ok(()),
        // The link is read again only if it may be another.
        Some((head, Some(held)))
            if ledger.epoch_number(&Name::fleet())? == Some(held.number)
                && witness.view(*fleet_shard, head)?.is_some() =>
        {
            Some(held)
        }
        _ => ledger
            .epoch(&Name::fleet())?
            .map(|it| FleetEpoch { number: it.number(), hash: it.hash() })
            .filter(|it| it.number > 1),
    };
    if memory.seen.replace((ledger.head(), held)).is_none_or(|(_, before)| before != held) {
        memory.syncing.push_back((witness.last_write(*fleet_shard), held));
    }
    Ok(())
}

/// Says whether it now remembers another epoch, which must be stored before this step's output leaves.
/// A witness that has caught up holds all that was reported, so it may also forget.
pub(crate) fn update(host: &mut Host) -> bool {
    let Host { witness, fleet_shard, fleet: FleetKnowledge { memory, .. }, .. } = host;
    let before = memory.remembered;
    while witness.is_restored(*fleet_shard)
        && let Some((_, held)) = memory.syncing.pop_front_if(|it| it.0 <= witness.store().durable())
    {
        memory.remembered = held;
    }
    memory.remembered != before
}
