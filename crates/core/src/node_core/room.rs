//! How a follower that is short of space gets some back, without first having to write more.
//!
//! A replica normally trims as it applies the entries that say so. One that is far behind, or has reached
//! its [headroom](crate::headroom), may never get that far. So its leader tells it what has expired, or has moved to the shelf.
//! And it tells its leader what it has no room for, since nothing expires once a quorum is full.

use super::Core;
use crate::Stop;
use crate::disk::LogDisk;
use crate::frame::Message;
use crate::host::Host;
use crate::shard::{Group, Shard, Shards, drop_expired_log};
use crate::stop::unless_damaged;
use quorate_consensus::Entry;
use quorate_consensus::message::{Body, Content};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_shard::Shortage;
use std::collections::BTreeSet;

pub(super) fn tell_what_has_expired(host: &mut Host, shards: &Shards) {
    let has_dropped = |it: &Shard| {
        let has_shelved = it.state().shelving().list.packs() > 0;
        it.state().forgotten_before() > 0
            || has_shelved && !planted!("full-follower-ignores-the-shelf")
    };
    for shard in shards.values().filter(|it| it.serves() && has_dropped(it)) {
        let (group, store) = (shard.group(), &host.disk.store);
        let stamps_before = shard.state().forgotten_before();
        // What it has yet to copy, or has lost, has not expired.
        let entries_before =
            if store.is_whole(group.id()) { store.first_index(group.id()) } else { 0 };
        let members = shard.raft().membership().into_iter().flat_map(|it| it.members());
        for follower in members.filter(|node| host.peers.disk_is_low(*node)) {
            host.io
                .outbox
                .send(follower, Message::Expired { group, stamps_before, entries_before });
        }
    }
}

/// Call it after each measurement of the disk. A shard whose checkpoint does not fit also drops old ones.
pub(super) fn tell_of_shortage(host: &mut Host, shards: &Shards) {
    host.disk.shortage = Shortage::default();
    if !host.disk.is_low {
        return;
    }
    // All may come at once, so the smallest get what there is.
    let mut sizes = Vec::from_iter(shards.iter().map(|(id, it)| (it.next_checkpoint_bytes(), *id)));
    sizes.sort_unstable();
    let mut total = 0;
    sizes.retain(|(bytes, shard)| {
        let state = shards[shard].state();
        total += bytes;
        total
            > host
                .disk
                .headroom
                .for_checkpoints(state.open_items() == 0 && state.resident_items() > 0)
    });
    for local in sizes.iter().map(|(_, shard)| &shards[shard]) {
        host.disk.store.thin_checkpoints(local.group().id(), local.state().forgotten_before());
    }
    let for_checkpoints = sizes.into_iter().map(|(_, shard)| shard).collect();
    let needed = if planted!("votes-take-the-checkpoints-room") { 0 } else { total };
    host.disk.shortage =
        Shortage { for_votes: host.disk.headroom.is_near(needed), for_checkpoints };
    // A follower without room hears no leader, and the next leader must know before it logs anything.
    let groups = shards.values().filter_map(|it| it.raft().membership());
    for node in BTreeSet::from_iter(groups.flat_map(|it| it.members())) {
        if node != host.id() {
            host.io.outbox.send(node, Message::Shortage(host.disk.shortage.clone()));
        }
    }
}

impl Core {
    /// Roughly the room in which its shards could take the checkpoints that free their logs.
    pub fn checkpoint_bytes(&self) -> u64 {
        self.shards.values().map(|it| it.next_checkpoint_bytes()).sum()
    }

    /// Whether a message of consensus may be taken. To its leader, a follower without room is silent.
    pub(super) fn has_room_for(&mut self, group: Group, body: &Body) -> bool {
        let Body::Append(append) = body else { return true };
        let (LogDisk { headroom, store, .. }, shards) = (&mut self.host.disk, &self.shards);
        let holds =
            |index| shards.get(&group.shard).is_some_and(|it| index <= it.raft().last_index());
        match &append.content {
            // To report the gap would only bring the same entries again.
            Content::Entries { previous, entries } if entries.is_empty() => {
                !headroom.is_reached() || holds(previous.index)
            }
            Content::Entries { entries, .. } => {
                headroom.admit(entries.iter().map(Entry::size).sum::<usize>() as u64, store)
            }
            // A base is written all at once, after its last piece.
            Content::Chunk(chunk) if chunk.offset + (chunk.data.len() as u64) < chunk.total => {
                !headroom.is_reached()
            }
            Content::Chunk(chunk) => {
                holds(chunk.summary.index) || headroom.admit(chunk.total, store)
            }
        }
    }

    pub(super) fn drop_expired(
        &mut self,
        from: NodeId,
        group: Group,
        stamps_before: u64,
        entries_before: u64,
    ) -> Result<(), Stop> {
        let Some(local) = self.shards.get(&group.shard).filter(|it| it.group() == group) else {
            return Ok(());
        };
        // A leader from an earlier life of the log speaks of other entries. It is no voter of this one.
        // A follower without room hears no leader, so it cannot ask for more than that.
        if !local.raft().membership().is_some_and(|it| it.is_voter(from)) {
            return Ok(());
        }
        // A trim keeps the entries after the last checkpoint, and with them whole segments.
        let has_all_expired = (2..entries_before).contains(&(local.raft().last_index() + 1));
        if has_all_expired && self.host.disk.headroom.is_reached() {
            tracing::warn!(shard = group.shard, "this replica's log has expired; copying it anew");
            self.close(group.shard)?;
            let left = drop_expired_log(&mut self.host.disk.store, group)?;
            self.shards.insert(group.shard, Shard::open(&mut self.host, group, Some(&left))?);
            return Ok(());
        }
        let trimmed = self.host.disk.store.trim(group.id(), stamps_before);
        unless_damaged(trimmed.map_err(Stop::from)).map(drop)
    }
}
