//! The members that a closed replica's own log names. Its witness may have missed their arrival.

use crate::host::Host;
use crate::shard::Group;
use crate::stop::unless_damaged;
use crate::{Stop, format};
use quorate_consensus::{Entry, Membership};
use quorate_protocol::NodeId;
use quorate_shard::summary_of;

/// By the newest membership that can be read. It reads no more than a start does.
pub(super) fn members(host: &mut Host, group: Group) -> Result<Vec<NodeId>, Stop> {
    let (store, id) = (&mut host.disk.store, group.id());
    let nodes = |membership: &Membership| membership.members().collect();
    let checkpointed = store.checkpoint_index(id).unwrap_or(0);
    for index in (checkpointed + 1..=store.last_index(id)).rev() {
        let Some(bytes) = unless_damaged(store.entry(id, index).map_err(Stop::from))? else {
            continue;
        };
        if let Some(membership) = format::decode::<Entry>(&bytes)?.0.membership() {
            return Ok(nodes(membership));
        }
    }
    let found = unless_damaged(store.recover(id).map_err(Stop::from))?;
    let Some(checkpoint) = found.and_then(|it| it.checkpoint) else { return Ok(Vec::new()) };
    Ok(summary_of(&checkpoint.bytes)?.membership.as_ref().map(nodes).unwrap_or_default())
}
