//! A damaged entry that was never committed is on no other node, so its replica would wait for ever.
//!
//! That peers lack it proves nothing. That a sure voter has *committed another* at its index does: any leader
//! would then cut this log there, if only the replica could start. So it makes that cut itself, and loses
//! nothing that was acknowledged. The store is set aside all the same.
//!
//! After a power cut no voter is sure until this replica has voted. But a commit that a disk has recorded stays
//! true within its life of the log. So that record will do, if all that this replica has claimed is from before
//! it in the same life. An old disk of another life says nothing of these entries.
//!
//! The record need not reach the entry's index, which a quiet shard may never do: terms do not fall along a log.

use super::Repairs;
use super::claims::recorded;
use crate::Stop;
use crate::host::Host;
use crate::shard::{Group, Shards, shared_with};
use quorate_consensus::{HardState, follows_in_one_life};
use quorate_store::{Finality, Want};

/// Why the wanted entries will never be replaced in this node's log, if that is so.
pub(super) fn finality_of(
    want: &Want,
    group: Group,
    host: &Host,
    shards: &Shards,
) -> Result<Option<Finality>, Stop> {
    let local = shards.get(&group.shard).filter(|it| it.group() == group);
    let (Some(local), &Want::Entry { index, .. }) = (local, want) else { return Ok(None) };
    if host.disk.store.withholds(group.id()) {
        return Ok(None);
    }
    if local.raft().is_sure() && index <= local.raft().commit_index() {
        return Ok(Some(Finality::Sure));
    }
    let committed = recorded(group, host).claims.committed();
    if index > committed.index && committed.term > 0 {
        return Ok(Some(Finality::RecordedEarlierIn(committed.term)));
    }
    let is_committed = index <= shared_with(group, host, shards, committed)?;
    Ok(is_committed.then_some(Finality::RecordedIn(committed.term)))
}

impl Repairs {
    pub(super) fn drop_superseded(
        &mut self,
        host: &mut Host,
        shards: &mut Shards,
    ) -> Result<(), Stop> {
        for (voter, group, want, finality) in std::mem::take(&mut self.superseded) {
            let (store, id, index) = (&host.disk.store, group.id(), want.entries().start);
            let HardState { term: own_term, claims } = recorded(group, host);
            let is_heeded = match finality {
                // A node that the shard has left may have slept through a later life of the log.
                Finality::Sure => {
                    host.witness.is_sure(group.shard)
                        && host.witness.placement(group.shard).voters.contains(&voter)
                }
                Finality::RecordedIn(term) | Finality::RecordedEarlierIn(term) => {
                    [own_term, claims.latest().term]
                        .iter()
                        .all(|own| term > *own && follows_in_one_life(term, *own))
                }
            };
            let settled = claims.committed().index.max(store.checkpoint_index(id).unwrap_or(0));
            if is_heeded
                && !host.witness.written_off().contains(&voter)
                && self.closed.contains(&group)
                && shards.get(&group.shard).is_none_or(|it| it.group() != group)
                && index > settled
                && store.wants().contains(&(id, want))
            {
                tracing::warn!(
                    shard = group.shard,
                    index,
                    "a damaged entry was never committed; dropping it"
                );
                host.disk.store.set_aside(id)?;
                host.disk.store.truncate(id, index);
                self.open_closed(host, shards)?;
            }
        }
        Ok(())
    }
}
