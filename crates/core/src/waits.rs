//! Where a leader's batches wait, so that a tail can be explained.
//!
//! It watches a replica from outside, once in each step that advances it, and so costs nothing for
//! each request.

use quorate_consensus::Index;
use quorate_protocol::ShardId;
use quorate_shard::Replica;
use std::collections::VecDeque;

/// One stage of one batch.
#[derive(Debug, Clone, Copy)]
pub struct Wait {
    /// Where it was spent.
    pub shard: ShardId,
    /// `queued` until it is sealed, by its oldest request; `commit` from then until a quorum has it on
    /// disk; `gate` for as long as any answer waits for the witnesses; `seal` from the
    /// [sealing](quorate_shard::state::ShardState::next_seal) of one rotation to its activation.
    pub stage: &'static str,
    /// How long it took.
    pub micros: u64,
}

#[derive(Default)]
pub(crate) struct Stopwatch {
    queued_since: Option<u64>,
    /// The last entry of each batch that is not yet committed, and when it was sealed.
    sealed: VecDeque<(Index, u64)>,
    last_index: Index,
    gated_since: Option<u64>,
    /// The ledger position of each sealed rotation, in order, and when it was first seen.
    seals: Vec<(u64, u64)>,
    /// What the last two commits took. On a slow disk, one in two waits for the sync before it.
    commits_ms: [u64; 2],
    committed_at: u64,
}

impl Stopwatch {
    /// How long a commit takes, or 0 if this replica has made none since it came to lead.
    pub fn commit_ms(&self) -> u64 {
        self.commits_ms[0].max(self.commits_ms[1])
    }

    /// How long a commit takes, unless the shard has been idle since the last, so that this may no longer hold.
    pub fn recent_commit_ms(&self, now: u64) -> Option<u64> {
        const RECENT_US: u64 = 30_000_000;
        (now < self.committed_at + RECENT_US).then(|| self.commit_ms())
    }

    pub fn before_step(&mut self, now: u64, replica: &Replica) {
        self.last_index = replica.raft().last_index();
        if replica.wants_to_seal() {
            self.queued_since.get_or_insert(now);
        }
    }

    pub fn after_step(&mut self, now: u64, replica: &Replica, waits: &mut Vec<Wait>) {
        if !replica.leads() {
            return *self = Self::default();
        }
        let (shard, raft) = (replica.group().shard, replica.raft());
        let mut record = |stage, since: Option<u64>| {
            waits.extend(since.map(|since| Wait {
                shard,
                stage,
                micros: now.saturating_sub(since),
            }))
        };
        record("queued", self.queued_since.take_if(|_| !replica.wants_to_seal()));
        if raft.last_index() > self.last_index {
            self.sealed.push_back((raft.last_index(), now));
        }
        while let Some((_, since)) = self.sealed.pop_front_if(|it| it.0 <= raft.stable_index()) {
            record("commit", Some(since));
            self.commits_ms = [now.saturating_sub(since) / 1000, self.commits_ms[0]];
            self.committed_at = now;
        }
        record("gate", self.gated_since.take_if(|_| replica.held() == 0));
        if replica.held() > 0 {
            self.gated_since.get_or_insert(now);
        }
        let is_active = |(position, _): &mut (u64, u64)| !replica.state().has_seal_at(*position);
        self.seals.extract_if(.., is_active).for_each(|(_, since)| record("seal", Some(since)));
    }

    /// Starts to time the rotations that the step has sealed, and says how many they are.
    pub fn note_new_seals(&mut self, now: u64, replica: &Replica) -> u64 {
        let before = self.seals.len();
        while replica.serves()
            && let Some(at) = replica.state().next_seal(self.seals.last().map_or(0, |it| it.0))
        {
            self.seals.push((at, now));
        }
        (self.seals.len() - before) as u64
    }
}
