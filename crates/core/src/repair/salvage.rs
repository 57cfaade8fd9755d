//! Decides which entries of a segment that has lost its seal are still of this node's log.
//!
//! Its batches show them as they were written. But a leader may have replaced the last of them in a batch
//! that is lost, so each needs a proof: the log has an entry of the same term at that index or later. One leader
//! then wrote both, and all before them agree.

use super::claims::claim_after;
use crate::host::Host;
use crate::shard::{Group, Shards, position_reaching};
use crate::{Stop, format};
use quorate_consensus::{Entry, Index};
use quorate_store::{Salvage, Want};

pub(super) fn judge(host: &mut Host, shards: &Shards) -> Result<(), Stop> {
    for salvage in host.disk.store.unjudged_salvage() {
        let (mut proven_until, mut doubted) = (salvage.indexes.start, salvage.indexes.end);
        // Nearly always the last one passes.
        let mut index = doubted - 1;
        while proven_until < doubted {
            match is_proven(host, shards, &salvage, index)? {
                true => proven_until = index + 1,
                false => doubted = index,
            }
            index = proven_until.midpoint(doubted);
        }
        host.disk.store.prove_salvage(&salvage, proven_until);
    }
    Ok(())
}

fn is_proven(host: &Host, shards: &Shards, salvage: &Salvage, index: Index) -> Result<bool, Stop> {
    let Some(bytes) = host.disk.store.salvaged(salvage, index)? else { return Ok(false) };
    let (Entry { term, .. }, _) = format::decode(&bytes)?;
    for reaching in [index, salvage.last_lost] {
        let known = position_reaching(Group::from_id(salvage.group), host, shards, reaching)?;
        if known.is_some_and(|it| it.term == term) {
            return Ok(true);
        }
    }
    let lost = Want::Entries { from: index, until: salvage.last_lost + 1 };
    let claim = claim_after(Group::from_id(salvage.group), host, &lost)?;
    Ok(claim.is_some_and(|it| it.term == term && it.index >= index))
}
