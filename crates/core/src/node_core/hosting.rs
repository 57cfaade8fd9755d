//! Which replicas a node holds: it starts and drops them as the fleet's records say.

use super::Core;
use crate::Stop;
use crate::fleet::standing::{self, Standing};
use crate::frame::Message;
use crate::repair::Need;
use crate::rewind::GREET_EVERY_MS;
use crate::shard::{Group, Shard, holds, is_abandoned};
use crate::stop::unless_damaged;
use crate::timeline;
use quorate_consensus::Position;
use quorate_protocol::ledger::Placement;
use quorate_protocol::majority::is_majority;
use quorate_protocol::{NodeId, ShardId};

impl Core {
    /// This node's replica of `group`, started empty if need be, unless the shard was rebuilt since.
    pub(super) fn host_group(&mut self, group: Group) -> Result<Option<&mut Shard>, Stop> {
        let hosted = self.shards.get(&group.shard).map(|shard| shard.group());
        if hosted != Some(group) {
            if group.shard >= self.host.settings.charter.shards
                || hosted.is_some_and(|hosted| hosted.lineage > group.lineage)
                || group.is_superseded_by(&self.host.witness.placement(group.shard))
                || self.host.disk.store.groups().any(|id| id == group.id())
            {
                return Ok(None);
            }
            self.close(group.shard)?;
            self.shards.insert(group.shard, Shard::open(&mut self.host, group, None)?);
        }
        Ok(self.shards.get_mut(&group.shard))
    }

    pub(super) fn close(&mut self, shard: ShardId) -> Result<(), Stop> {
        self.map_changed = true;
        self.shards.remove(&shard).map_or(Ok(()), |closed| closed.close(&mut self.host))
    }

    /// Sets aside a log from another life of its shard, and starts that replica empty.
    pub(super) fn replace_if_contradicted(&mut self, shard: ShardId) -> Result<(), Stop> {
        let contradicted = self.shards.get(&shard).filter(|it| it.raft().is_contradicted());
        let Some(group) = contradicted.map(|it| it.group()) else { return Ok(()) };
        tracing::error!(shard, "the shard lost what this replica holds; copying it anew");
        self.close(shard)?;
        self.host.disk.store.set_aside(group.id())?;
        self.host.disk.store.drop_group(group.id());
        self.host_group(group).map(drop)
    }

    /// Starts, informs or closes the local replica, as the fleet's record of a shard's placement asks.
    pub(super) fn follow_placement(
        &mut self,
        shard: ShardId,
        placement: &Placement,
    ) -> Result<(), Stop> {
        self.map_changed |= self.allowed_peers.note(&self.host, shard);
        // Only the abandoned timeline may have had a rebuild.
        let is_in_the_way = |it: &Shard| {
            let lineage = it.group().lineage;
            lineage < placement.log() || lineage > placement.log() && it.raft().is_abandoned()
        };
        if self.shards.get(&shard).is_some_and(is_in_the_way) {
            self.close(shard)?;
        }
        if let Some(local) = self.shards.get(&shard)
            && unless_damaged(local.is_rival_of(&self.host, placement))? == Some(true)
        {
            self.host.disk.store.drop_group(local.group().id());
            self.close(shard)?;
        }
        if placement.nodes().any(|node| node == self.host.id()) {
            let group = Group { shard, lineage: placement.log() };
            // A rival order, which has lost since, may have closed it.
            if self.host_group(group)?.is_none()
                && self.host.disk.store.groups().any(|id| id == group.id())
            {
                self.repairs.reopen(group);
            }
        }
        if let Some(local) = self.shards.get_mut(&shard) {
            local.handle_placement(placement);
            self.map_changed = true;
        }
        Ok(())
    }

    pub(super) fn obey_orders(&mut self) -> Result<(), Stop> {
        self.host.follow_ordered_levels();
        if self.host.witness.written_off().contains(&self.host.id()) {
            return Err(Stop::WrittenOff);
        }
        self.host.fleet.standing = Standing::of(self.host.witness.orders());
        self.map_changed = true;
        standing::update(&mut self.host);
        self.shards.values_mut().for_each(|shard| shard.handle_write_offs(&self.host.context()));
        for shard in 0..self.host.settings.charter.shards {
            self.follow_placement(shard, &self.host.witness.placement(shard))?;
        }
        timeline::name_spare_logs(&mut self.host, &self.shards);
        // Not before the replicas know of a write-off, or they would report that it leaves them stuck.
        crate::fleet::publish_status(&mut self.host, &self.shards);
        Ok(())
    }

    /// A log can be whole and yet lack the leaver's entries, if it began again after a loss of disks.
    pub(super) fn answer_leaver(
        &mut self,
        leaver: NodeId,
        group: Group,
        is_whole: bool,
        committed: Option<Position>,
        votes_as_of: Option<Position>,
        began: u64,
    ) -> Result<(), Stop> {
        let Self { host, shards, repairs, .. } = self;
        let need = repairs.borrow_from_leaver(host, shards, leaver, group)?;
        let (local, disk) = (shards.get(&group.shard).filter(|it| it.group() == group), &host.disk);
        let holds_as_much = if is_whole {
            disk.store.is_durably_whole(group.id())
        } else {
            disk.has_history(group)
        };
        let may_go =
            |it: &&Shard| votes_as_of.is_none_or(|last| it.has_gone_on_without(leaver, last));
        let raft = local.filter(may_go).map(|it| it.raft());
        let Some(raft) = raft.filter(|it| holds_as_much && it.is_sure()) else {
            return Ok(());
        };
        let kept = committed.filter(|it| it.index >= disk.store.first_index(group.id()));
        let has_lost_some = !kept.map_or(Ok(true), |it| holds(group, host, shards, it))?;
        // A log from an earlier life may have any term.
        let is_later = raft.applied_beginning().length > began;
        let is_only_behind = has_lost_some && !is_later && raft.position(raft.last_index()) < kept;
        if !is_only_behind && need != Need::Kept {
            let has_lost_some = has_lost_some || need == Need::SetAside;
            host.io.outbox.send(leaver, Message::Succeeded { group, has_lost_some });
        }
        Ok(())
    }

    pub(super) fn note_successor(&mut self, node: NodeId, group: Group, has_lost_some: bool) {
        if let Some(local) = self.shards.get_mut(&group.shard).filter(|it| it.group() == group) {
            local.successors.insert(node, has_lost_some);
        }
    }

    /// Sets aside the abandoned logs of rebuilds that the live timeline never had.
    fn drop_abandoned(&mut self) -> Result<(), Stop> {
        let (witness, store) = (&self.host.witness, &mut self.host.disk.store);
        let is_useless = |it: &Group| {
            self.shards.get(&it.shard).is_none_or(|open| open.group() != *it)
                && is_abandoned(store, *it)
                && witness.is_sure(it.shard)
                && witness.placement(it.shard).log() < it.lineage
        };
        for group in Vec::from_iter(store.groups().map(Group::from_id).filter(is_useless)) {
            store.set_aside(group.id())?;
            store.drop_group(group.id());
        }
        Ok(())
    }

    /// Drops the replicas of shards that have moved away, once most voters have just said that they hold
    /// as much. They did at the move, but this node may have been down since, and they may have lost disks.
    pub(super) fn drop_retired(&mut self) -> Result<(), Stop> {
        self.drop_abandoned()?;
        let Self { host, shards, .. } = self;
        for shard in Vec::from_iter(shards.keys().copied()) {
            let local = &shards[&shard];
            let votes_as_of = local.votes_as_of(host.id());
            if votes_as_of.is_some() && unless_damaged(local.is_of_a_lost_move(host))? == Some(true)
            {
                // The replica may hold the last copy of what its shard lost.
                host.disk.store.set_aside(local.group().id())?;
            } else if local.seems_retired(host) {
                let (group, voters) = (local.group(), host.witness.placement(shard).voters);
                let successors =
                    voters.iter().filter(|it| local.successors.contains_key(it)).count();
                if !is_majority(successors, voters.len()) && local.raft().last_index() > 0 {
                    if self.housekeeping_at.is_multiple_of(GREET_EVERY_MS) {
                        let committed = local.raft().position(local.raft().commit_index());
                        let began = local.raft().beginning().length;
                        shards.entry(shard).and_modify(|it| it.successors.clear());
                        let is_whole = host.disk.store.is_whole(group.id());
                        for voter in voters {
                            let ask =
                                Message::Leaving { group, is_whole, committed, votes_as_of, began };
                            host.io.outbox.send(voter, ask);
                        }
                    }
                    continue;
                }
                if local.successors.values().any(|has_lost_some| *has_lost_some) {
                    host.disk.store.set_aside(group.id())?;
                }
            } else {
                shards.entry(shard).and_modify(|it| it.successors.clear());
                continue;
            }
            let retired = shards.remove(&shard).expect("it was just found");
            tracing::info!(shard, "the shard has left this node");
            host.disk.store.drop_group(retired.group().id());
        }
        timeline::name_spare_logs(host, shards);
        Ok(())
    }
}
