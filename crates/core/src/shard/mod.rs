//! This node's replica of one shard: consensus, the book that it feeds, and the leader's work.

mod agreement;
mod chores;
mod clocks;
mod gate;
mod leader;
mod log;
mod mover;
mod past;
mod replay;
mod tenure;
mod waiters;

use crate::frame::Message;
use crate::host::{Host, Pending};
use crate::stop::unless_damaged;
use crate::{Stop, format};
pub(crate) use agreement::EntryId;
use agreement::{Agreement, Verdict};
use bytes::Bytes;
use clocks::Lifetime;
use leader::Leader;
use log::Log;
use quorate_consensus::message::Body;
use quorate_consensus::{
    Committed, Config, Effect, Entry, Index, Membership, Payload, Raft, Role, Summary,
};
use quorate_protocol::ledger::{self, Placement};
use quorate_protocol::reply::ReplicaReport;
use quorate_protocol::{NodeId, ShardId, Unknown};
use quorate_shard::state::{Batch, Command, Settled, ShardState};
use quorate_store::{GroupId, RecoveredGroup, Run};
use quorate_witness::Event;
use rand::Rng;
pub(crate) use replay::Replay;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_64;

/// How long a replica that is in no placement must go unaddressed before its data is dropped.
const RETIRE_AFTER_MS: u64 = 15_000;
/// How soon work that met damage is tried again, if nothing else wakes the node.
const DAMAGE_RETRY_MS: u64 = 20;

/// A consensus group. A rebuild gives a shard a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Group {
    pub shard: ShardId,
    pub lineage: u32,
}

impl Group {
    pub fn id(self) -> GroupId {
        u64::from(self.lineage) << 32 | u64::from(self.shard)
    }

    pub fn from_id(id: GroupId) -> Self {
        Self { shard: id as ShardId, lineage: (id >> 32) as u32 }
    }
}

/// The replicated part of a shard, which a leader drives.
pub(crate) struct Replicated {
    pub group: Group,
    pub raft: Raft,
    pub book: ShardState,
    applied: Index,
    checkpointed: Checkpointed,
    lifetime: Lifetime,
}

#[derive(Default)]
struct Checkpointed {
    bytes: u64,
    at: u64,
    logged_since: u64,
}

pub(crate) struct Shard {
    pub core: Replicated,
    leader: Option<Box<Leader>>,
    /// Writes that wait for the disk: the store's number for each, and consensus's.
    writing: VecDeque<(u64, u64)>,
    agreement: Agreement,
    addressed_at: u64,
    /// Keeps it from spinning on work that waits for a repair.
    rests_until: u64,
    scratch: Vec<u8>,
}

impl Replicated {
    /// The voters as this replica's log has them.
    fn placement(&self) -> Placement {
        placement_of(self.group, self.raft.membership().expect("a leader has a membership"))
    }

    /// Trimming would take away what such a follower is copying, and it might never catch up.
    fn is_refilling_a_follower(&self, host: &Host) -> bool {
        let is_live = |heard_at: Option<u64>| heard_at.is_some_and(|at| host.clock() <= at + 1000);
        let followers = self.raft.status().followers;
        followers.iter().any(|it| !it.sure && is_live(it.heard_at) && !host.disk_is_low(it.id))
    }
}

fn restore(book: &mut ShardState, checkpoint: &[u8]) -> Result<Summary, Stop> {
    let (summary, state) = format::decode::<Summary>(checkpoint)?;
    book.restore(checkpoint[0], state)?;
    Ok(summary)
}

fn placement_of(group: Group, membership: &Membership) -> Placement {
    let list = |nodes: &std::collections::BTreeSet<NodeId>| nodes.iter().copied().collect();
    let Membership { version, voters, outgoing, .. } = membership;
    Placement {
        lineage: group.lineage,
        version: *version,
        voters: list(voters),
        outgoing: list(outgoing),
    }
}

fn new_book(host: &Host, group: Group) -> ShardState {
    ShardState::new(&host.settings.charter, &host.first_roster, group.shard, host.verifier.clone())
}

/// If the entry asks for a checkpoint, returns its id and what was settled then.
fn apply_to(
    book: &mut ShardState,
    group: Group,
    entry: &Entry,
) -> Result<Option<(EntryId, Settled)>, Stop> {
    let id = ledger::EntryId { term: entry.term, index: entry.index };
    match &entry.payload {
        Payload::Data(data) => {
            let batch = Batch::decode(data)?;
            let checkpoint = batch.checkpoint;
            book.apply(id, batch);
            return Ok(
                checkpoint.map(|settled| ((entry.index, xxh3_64(data) ^ entry.term), settled))
            );
        }
        Payload::Elected { unanimous, .. } => book.apply_election(id, *unanimous),
        Payload::Membership(membership) => {
            book.apply_placement(id, placement_of(group, membership))
        }
        Payload::Marker => {}
    }
    Ok(None)
}

impl Shard {
    /// Starts the replica, unsure, from what the disk holds of it.
    pub fn open(
        host: &mut Host,
        group: Group,
        found: Option<&RecoveredGroup>,
    ) -> Result<Self, Stop> {
        let log = Log { store: &host.disk.store, group };
        let (restored, saved) =
            found.map(|found| log.restore(found)).transpose()?.unwrap_or_default();
        let mut book = new_book(host, group);
        saved.map(|bytes| restore(&mut book, bytes)).transpose()?;
        let checkpointed = Checkpointed {
            bytes: saved.map_or(0, |it| it.len() as u64),
            at: host.clock(),
            logged_since: 0,
        };
        let limits = host.settings.tuning.consensus.clone();
        let config =
            Config { limits, ..Config::new(host.id(), host.rng.random(), host.rng.random()) };
        let (applied, raft) = (restored.summary.index, Raft::new(config, restored, host.clock()));
        let mut shard = Self {
            core: Replicated {
                group,
                raft,
                book,
                applied,
                checkpointed,
                lifetime: Lifetime::new(host.clock()),
            },
            leader: None,
            writing: VecDeque::new(),
            agreement: Agreement::default(),
            addressed_at: host.clock(),
            rests_until: 0,
            scratch: Vec::new(),
        };
        shard.learn_placement(&host.witness.placement(group.shard));
        shard.core.raft.set_written_off(host.witness.written_off().iter().copied());
        Ok(shard)
    }

    /// Takes a placement that the fleet has on record, which an old disk may not know.
    pub fn learn_placement(
        &mut self,
        Placement { lineage, version, voters, outgoing }: &Placement,
    ) {
        let set = |nodes: &[NodeId]| nodes.iter().copied().collect();
        let known = Membership {
            version: *version,
            voters: set(voters),
            outgoing: set(outgoing),
            learners: set(&[]),
        };
        if *lineage == self.core.group.lineage && known.is_valid() {
            self.core.raft.set_known_membership(known);
        }
    }

    pub fn handle_message(&mut self, now: u64, from: NodeId, message: quorate_consensus::Message) {
        // A poll counts too: a learner is needed most while its shard has no leader.
        if matches!(message.body, Body::Append(_) | Body::Poll { .. }) {
            self.addressed_at = now;
        }
        self.core.raft.handle_message(now, from, message);
    }

    pub fn handle_witness(&mut self, host: &mut Host, event: Event) -> Result<(), Stop> {
        self.follow_role(host);
        self.lead(host, |leader, host, core| leader.handle_witness(host, core, event))
    }

    /// Does a leader's work, if it leads. Damage may end that halfway, so the leader then starts afresh.
    fn lead(
        &mut self,
        host: &mut Host,
        work: impl FnOnce(&mut Leader, &mut Host, &mut Replicated) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        if let Some(leader) = &mut self.leader
            && unless_damaged(work(leader, host, &mut self.core))?.is_none()
        {
            self.resign(host);
        }
        Ok(())
    }

    pub fn handle_state_hash(
        &mut self,
        host: &Host,
        from: NodeId,
        entry: EntryId,
        hash: u64,
    ) -> Result<(), Stop> {
        self.agreement.record(entry, from, hash);
        let (shard, (index, _)) = (self.core.group.shard, entry);
        match self
            .core
            .raft
            .membership()
            .map(|voters| self.agreement.judge(entry, host.id(), voters))
        {
            Some(Verdict::Outvoted) => return Err(Stop::Diverged { shard, index }),
            Some(Verdict::Disputed) => {
                tracing::error!(shard, index, "replicas differ in their state")
            }
            Some(Verdict::Agreed) | None => {}
        }
        Ok(())
    }

    /// Takes a request, or gives it back if this replica does not serve.
    pub fn offer(&mut self, host: &mut Host, pending: Pending) -> Option<Pending> {
        match &mut self.leader {
            Some(leader) if leader.accepts(&self.core) => leader.enqueue(host, pending),
            _ => return Some(pending),
        }
        None
    }

    pub fn accepts(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.accepts(&self.core))
    }

    /// Why this replica does not serve.
    pub fn hindrance(&self) -> Unknown {
        let shard = self.core.group.shard;
        match self.core.raft.status().waiting_for {
            _ if self.leader.is_some() => Unknown::WaitingForWitnesses { shard },
            nodes if nodes.is_empty() => Unknown::NoLeader { shard },
            nodes => Unknown::WaitingForReplicas { shard, nodes },
        }
    }

    /// Does everything that is due. What it applies comes out of `budget`, in bytes, so that catching
    /// up does not stall the node. A leader applies a batch regardless, since clients wait for it.
    pub fn advance(&mut self, host: &mut Host, budget: &mut usize) -> Result<(), Stop> {
        while let Some((_, sequence)) =
            self.writing.pop_front_if(|(staged, _)| *staged <= host.disk.store.durable())
        {
            self.core.raft.handle_durable(sequence);
        }
        self.core.raft.set_time_of_day(host.now.wall_ms);
        self.core.raft.tick(host.clock());
        self.follow_role(host);
        while (*budget > 0 || self.leads())
            && let Some(committed) = self.take_committed(host)?
        {
            *budget = budget.saturating_sub(self.apply(host, committed)?);
            if *budget == 0 {
                break;
            }
        }
        self.lead(host, Leader::advance)?;
        let group = self.core.group;
        let flushed = self.core.raft.flush(host.clock(), &Log { store: &host.disk.store, group });
        if unless_damaged(flushed.map_err(Stop::from))?.is_none() && host.lacks_a_base {
            self.make_way(host);
        }
        while let Some(effect) = self.core.raft.poll_effect() {
            match effect {
                Effect::Send { to, message } => {
                    host.outbox.send(to, Message::Consensus { group, message })
                }
                Effect::Persist(write) => {
                    let sequence = write.sequence;
                    log::stage(&mut host.disk.store, group, write, &mut self.scratch);
                    self.writing.push_back((host.disk.store.staged(), sequence));
                }
                Effect::RoleChanged { role, term, leader } => {
                    tracing::debug!(shard = group.shard, ?role, term, ?leader, "role changed");
                }
            }
        }
        Ok(())
    }

    fn take_committed(&mut self, host: &Host) -> Result<Option<Committed>, Stop> {
        let log = Log { store: &host.disk.store, group: self.core.group };
        let taken = unless_damaged(self.core.raft.take_committed(&log).map_err(Stop::from))?;
        if taken.is_none() {
            self.rests_until = host.clock() + DAMAGE_RETRY_MS;
        }
        Ok(taken.flatten())
    }

    /// Hands the shard to a replica that can refill a follower, since this one cannot.
    fn make_way(&mut self, host: &Host) {
        let mut fit = self.core.raft.status().followers.into_iter().map(|it| it.id);
        fit.any(|to| host.peers.would_lead(to) && self.core.raft.transfer_leadership(to).is_ok());
    }

    /// A leader's pending work belongs to its term, so none of it can be answered in a later one.
    fn follow_role(&mut self, host: &mut Host) {
        let raft = &self.core.raft;
        let term = matches!(raft.role(), Role::Leader | Role::Provisional).then(|| raft.term());
        if self.leader.as_ref().map(|leader| leader.term) != term {
            self.resign(host);
            host.elections_won += u64::from(term.is_some());
            self.leader = term.map(|term| Box::new(Leader::new(host, &self.core, term)));
        }
    }

    pub fn resign(&mut self, host: &mut Host) {
        if let Some(leader) = self.leader.take() {
            leader.resign(host, &self.core);
        }
    }

    /// Returns the bytes applied.
    fn apply(&mut self, host: &mut Host, committed: Committed) -> Result<usize, Stop> {
        match committed {
            Committed::Base(base) => {
                self.core.applied = restore(&mut self.core.book, &base.data)?.index;
                Ok(base.data.len())
            }
            Committed::Entries(entries) => entries.iter().try_fold(0, |bytes, entry| {
                self.apply_entry(host, entry).map(|()| bytes + entry.size())
            }),
        }
    }

    fn apply_entry(&mut self, host: &mut Host, entry: &Entry) -> Result<(), Stop> {
        let core = &mut self.core;
        assert_eq!(entry.index, core.applied + 1, "entries apply in order");
        core.applied = entry.index;
        core.checkpointed.logged_since += entry.size() as u64;
        let checkpoint = apply_to(&mut core.book, core.group, entry)?;
        checkpoint.map_or(Ok(()), |(id, settled)| self.checkpoint(host, id, settled))
    }

    fn checkpoint(
        &mut self,
        host: &mut Host,
        entry: EntryId,
        settled: Settled,
    ) -> Result<(), Stop> {
        let Replicated { group, raft, book, applied: index, checkpointed, .. } = &mut self.core;
        let (group, index) = (*group, *index);
        let (mut bytes, mut run) =
            (Vec::with_capacity(checkpointed.bytes as usize * 9 / 8), Run::new());
        format::begin_checkpoint(&raft.summary(index), &mut bytes);
        let taken = book.checkpoint(settled, &mut bytes, |slot, id, record| {
            run.push(&past::archive_key(slot, id), record)
        });
        *checkpointed =
            Checkpointed { bytes: bytes.len() as u64, at: host.clock(), logged_since: 0 };
        let hash = xxh3_64(&bytes);
        let oldest_needed = taken.oldest_needed.unwrap_or(index + 1);
        host.disk.store.checkpoint(
            group.id(),
            index,
            taken.stamp,
            oldest_needed,
            Bytes::from(bytes),
            run,
        );
        let own = host.id();
        for node in
            raft.membership().into_iter().flat_map(Membership::members).filter(|node| *node != own)
        {
            host.outbox.send(node, Message::StateHash { group, entry, hash });
        }
        self.handle_state_hash(host, own, entry, hash)
    }

    /// The work that is done a few times a second. `moves` counts this node's shards that are moving.
    pub fn tick(&mut self, host: &mut Host, moves: &mut usize) -> Result<(), Stop> {
        self.follow_role(host);
        if let Some(leader) = &mut self.leader {
            self.addressed_at = host.clock();
            leader.tick(host, &mut self.core, moves);
        }
        self.core.lifetime.advance(host.clock(), self.core.book.age_ms());
        let before = self.core.book.forgotten_before();
        if before > 0 && !self.core.is_refilling_a_follower(host) {
            host.disk.store.trim(self.core.group.id(), before)?;
        }
        Ok(())
    }

    /// Whether this replica belongs to a rebuild that has lost to another order for the same lineage.
    ///
    /// Such a group has written nothing but its founding, since a leader's first entry in service
    /// says that it was witnessed. So dropping the replica loses nothing, even if `fleets` is wrong.
    pub fn is_rival_of(&self, host: &Host, fleets: &Placement) -> Result<bool, Stop> {
        let Replicated { group, raft, .. } = &self.core;
        let is_rival = |own: &Membership| {
            (group.lineage, own.version, 0) == (fleets.lineage, 0, fleets.version)
                && own.voters != fleets.voters.iter().copied().collect()
        };
        let (store, id) = (&host.disk.store, group.id());
        if !raft.membership().is_some_and(is_rival) || store.first_index(id) > 1 {
            return Ok(false);
        }
        for index in 1..=store.last_index(id) {
            if let Payload::Data(data) = &(Log { store, group: *group }).read(index, 0)?[0].payload
                && let [Command::Witnessed { .. }, ..] = Batch::decode(data)?.commands[..]
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the shard has left this node, so that its data may go.
    ///
    /// The local copy of the placement may lag, so a replica whose own log has made it a voter since
    /// then stays: dropping it would be one more lost disk. So does one whose witness has not caught
    /// up, since log and placement may both be old.
    pub fn is_retired(&self, host: &Host) -> bool {
        if host.clock() < self.addressed_at + RETIRE_AFTER_MS
            || !host.witness.is_sure(self.core.group.shard)
        {
            return false;
        }
        let placement = host.witness.placement(self.core.group.shard);
        let votes =
            self.core.raft.membership().is_some_and(|membership| membership.is_voter(host.id()));
        !votes && !placement.nodes().any(|node| node == host.id())
    }

    pub fn next_deadline(&self) -> u64 {
        let leader = self.leader.as_ref().map_or(u64::MAX, |leader| leader.next_deadline());
        leader.min(self.core.raft.next_deadline().max(self.rests_until))
    }

    /// False for a replica that the shard has left behind, and that only waits to be dropped.
    pub fn is_member(&self, host: &Host) -> bool {
        self.leads() || self.core.raft.membership().is_some_and(|it| it.contains(host.id()))
    }

    pub fn is_stuck(&self, host: &Host) -> bool {
        let gone = host.witness.written_off();
        !gone.is_empty()
            && self.core.raft.membership().is_some_and(|it| {
                placement_of(self.core.group, it).is_lost(|node| gone.contains(node))
            })
    }

    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    /// Answers that wait at the gate.
    pub fn held(&self) -> usize {
        self.leader.as_ref().map_or(0, |leader| leader.held())
    }

    pub fn report(&self, host: &Host) -> ReplicaReport {
        let (Replicated { group, raft, book, applied, .. }, now) = (&self.core, host.clock());
        let status = raft.status();
        let silent =
            status.followers.iter().filter(|it| it.heard_at.is_none_or(|at| now > at + 1000));
        ReplicaReport {
            shard: group.shard,
            sure: status.sure,
            leads: self.leads(),
            serving: self.leader.as_ref().is_some_and(|leader| leader.serves()),
            term: status.term,
            applied: *applied,
            waiting_for: silent.map(|follower| follower.id).chain(status.waiting_for).collect(),
            roster_version: book
                .ledger()
                .roster_version()
                .min(host.witness.witnessed(group.shard).witnesses()),
            moving: self.leads() && mover::is_away(host, &self.core),
        }
    }
}
