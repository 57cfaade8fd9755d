//! The operator's part where disks from two timelines have met: seeing both, and giving one up.

use crate::host::Host;
use crate::shard::{Group, Shards, abandon, beginning_on_disk, head_of, is_abandoned};
use crate::stop::unless_damaged;
use crate::{LOG_DIR, Stop};
use quorate_protocol::ShardId;
use quorate_protocol::reply::{Branch, BranchEpoch};
use quorate_store::{Disk, Options, Store};
use quorate_witness::{Error, Fork, SEGMENT_BYTES, files};
use std::sync::Arc;

/// A status names this many shards that have forked. Others are named once those are settled.
const MOST_BRANCHES: usize = 128;
const EPOCHS_PER_BRANCH: usize = 3;
/// No branch takes more of a status.
pub(crate) const BRANCH_BYTES: usize = 512;

/// This node's side of each fork that it knows of. One whose records await repair is left out.
pub(crate) fn branches(host: &Host) -> Vec<Branch> {
    let describe =
        |shard, fork| -> Result<Branch, Error> {
            let ledger = host.witness.accepted(shard);
            let epochs = ledger.latest_epochs(EPOCHS_PER_BRANCH)?.into_iter().map(|it| {
                BranchEpoch { committee: it.committee(), number: it.number(), hash: it.hash() }
            });
            Ok(Branch {
                shard,
                timeline: ledger.beginning()?.digest,
                witnessed: host.witness.witnessed(shard).head().digest,
                rival: if let Fork::Met(head) = fork { Some(head.digest) } else { None },
                epochs: epochs.collect(),
            })
        };
    let shards = host.witness.unsure().iter().copied();
    shards.filter_map(|it| describe(it, host.witness.fork(it)?).ok()).take(MOST_BRANCHES).collect()
}

/// Tells the witness which logs here were given up, so that no worse one leads while they are left.
pub(crate) fn name_spare_logs(host: &mut Host, shards: &Shards) {
    let logs = shards.iter().filter_map(|(shard, it)| Some((*shard, it.raft().spare_log()?)));
    host.witness.set_spare_logs(logs.map(|(shard, it)| (shard, (it.term, it.index))).collect());
}

/// Sets aside the ledgers that a stopped node holds of `shards`, out of the network's `count`, and every
/// detached order. The disk counts as lost until the node is ready.
///
/// The logs that began in those ledgers become a last resort, since the other timeline may have no replica.
/// Their salvage then hides what came after the fork.
///
/// Any other log stays as it is. A witness can have copied the abandoned ledger while its node holds a live log.
pub fn give_up(disk: Arc<dyn Disk>, shards: &[ShardId], count: u32) -> Result<(), Stop> {
    let mut ledgers = files::open(disk.clone(), SEGMENT_BYTES)?;
    let (mut logs, recovered) = Store::open(disk, LOG_DIR, Options::default())?;
    let groups = logs.groups().map(Group::from_id).filter(|group| shards.contains(&group.shard));
    for group in Vec::from_iter(groups) {
        let found = recovered.groups.get(&group.id()).map(|it| beginning_on_disk(&logs, group, it));
        let beginning = unless_damaged(found.transpose())?.flatten();
        let began_here =
            files::holds(&ledgers, group.shard, head_of(beginning.unwrap_or_default()))?;
        if !began_here && !is_abandoned(&logs, group) {
            continue;
        }
        // No replica of the other timeline could mend one that does not load.
        if beginning.is_none() || logs.last_index(group.id()) == 0 {
            logs.set_aside(group.id())?;
            logs.drop_group(group.id());
        } else {
            abandon(&mut logs, group)?;
        }
    }
    [&ledgers, &logs].into_iter().try_for_each(crate::give_up::check_reads)?;
    // The logs go first. If this is cut short, the node still stops, and the operator runs it again.
    logs.flush()?;
    Ok(files::give_up_timeline(&mut ledgers, shards, count)?)
}
