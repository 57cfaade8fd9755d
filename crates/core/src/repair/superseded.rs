//! A damaged entry that was never committed is on no other node, so its replica would wait for ever.
//!
//! That peers lack it proves nothing. That a sure voter has *committed another* at its index does: any leader
//! would then cut this log there, if only the replica could start. So it makes that cut itself, and loses
//! nothing that was acknowledged. The store is set aside all the same.

use super::Repairs;
use super::claims::claimed_commit;
use crate::Stop;
use crate::host::Host;
use crate::shard::Shards;

impl Repairs {
    pub(super) fn drop_superseded(
        &mut self,
        host: &mut Host,
        shards: &mut Shards,
    ) -> Result<(), Stop> {
        for (voter, group, want) in std::mem::take(&mut self.superseded) {
            let (store, id, index) = (&host.disk.store, group.id(), want.entries().start);
            // A node that the shard has left may have slept through a later life of the log.
            let is_heeded = host.witness.is_sure(group.shard)
                && host.witness.placement(group.shard).voters.contains(&voter)
                && !host.witness.written_off().contains(&voter);
            let settled = claimed_commit(group, host).max(store.checkpoint_index(id).unwrap_or(0));
            if is_heeded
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
