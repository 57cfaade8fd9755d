//! CPU per entry of this crate and of raft-rs, summed over five replicas on one thread.
//!
//! Each entry is proposed alone and carried until the group is quiet, with writes that finish at
//! once. Neither side sends a separate commit broadcast.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use cpu_time::ThreadTime;
use protobuf::Message as _;
use quorate_consensus as ours;
use raft::storage::MemStorage;

const REPLICAS: usize = 5;

trait Replica: Sized {
    type Message;
    fn start(id: usize) -> Self;
    fn pass_time(&mut self);
    fn propose(&mut self, data: &[u8]) -> bool;
    fn receive(&mut self, from: usize, message: Self::Message);
    /// Writes, sends and applies. Gives the number of entries applied.
    fn turn(&mut self, send: impl FnMut(usize, Self::Message)) -> usize;
    fn through_wire(message: Self::Message) -> Self::Message;
}

struct Ours {
    raft: ours::Raft,
    now: u64,
    stored: Stored,
}

struct Stored(VecDeque<ours::Entry>);

impl ours::History for Stored {
    fn base(&self) -> u64 {
        0
    }

    fn entries(&self, _: u64, _: usize) -> io::Result<Vec<ours::Entry>> {
        Err(io::Error::other("nobody lags"))
    }

    fn base_chunk(&self, _: u64, _: usize) -> io::Result<ours::Chunk> {
        Err(io::Error::other("nobody lags"))
    }
}

impl Replica for Ours {
    type Message = ours::Message;

    fn start(id: usize) -> Self {
        let random = (id as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let config = ours::Config::new(id as u32, random, random);
        let mut raft = ours::Raft::new(config, ours::Restored::default(), 0);
        raft.set_known_membership(ours::Membership::founding(0..REPLICAS as u32));
        Self { raft, now: 0, stored: Stored(VecDeque::new()) }
    }

    fn pass_time(&mut self) {
        self.now += 10;
        self.raft.tick(self.now);
        _ = self.raft.confirm(self.raft.term());
    }

    fn propose(&mut self, data: &[u8]) -> bool {
        self.raft.propose(Bytes::copy_from_slice(data)).is_ok()
    }

    fn receive(&mut self, from: usize, message: Self::Message) {
        self.raft.handle_message(self.now, from as u32, message);
    }

    fn turn(&mut self, mut send: impl FnMut(usize, Self::Message)) -> usize {
        let mut has_written = true;
        while std::mem::take(&mut has_written) {
            self.raft.flush(self.now, &self.stored).unwrap();
            while let Some(effect) = self.raft.poll_effect() {
                match effect {
                    ours::Effect::Send { to, message } => send(to as usize, message),
                    ours::Effect::Persist(write) => {
                        self.stored.0.extend(write.entries);
                        self.stored.0.drain(..self.stored.0.len().saturating_sub(8));
                        self.raft.handle_durable(write.sequence);
                        has_written = true;
                    }
                    ours::Effect::RoleChanged { .. } => {}
                }
            }
        }
        match self.raft.take_committed(&self.stored).unwrap() {
            Some(ours::Committed::Entries(entries)) => entries.len(),
            _ => 0,
        }
    }

    fn through_wire(message: Self::Message) -> Self::Message {
        postcard::from_bytes(&postcard::to_stdvec(&message).unwrap()).unwrap()
    }
}

struct Theirs(raft::RawNode<MemStorage>);

impl Replica for Theirs {
    type Message = raft::eraftpb::Message;

    fn start(id: usize) -> Self {
        let config = raft::Config {
            id: id as u64 + 1,
            heartbeat_tick: 10,
            election_tick: 50,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: 256 << 10,
            skip_bcast_commit: true,
            ..Default::default()
        };
        let storage = MemStorage::new_with_conf_state((1..=REPLICAS as u64, []));
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self(raft::RawNode::new(&config, storage, &logger).unwrap())
    }

    fn pass_time(&mut self) {
        self.0.tick();
    }

    fn propose(&mut self, data: &[u8]) -> bool {
        self.0.raft.state == raft::StateRole::Leader && self.0.propose(vec![], data.into()).is_ok()
    }

    fn receive(&mut self, _: usize, message: Self::Message) {
        self.0.step(message).unwrap();
    }

    fn turn(&mut self, mut send: impl FnMut(usize, Self::Message)) -> usize {
        if !self.0.has_ready() {
            return 0;
        }
        let mut send = |it: Self::Message| send(it.to as usize - 1, it);
        let mut ready = self.0.ready();
        ready.take_messages().into_iter().for_each(&mut send);
        let applied = ready.take_committed_entries().len();
        if !ready.entries().is_empty() {
            let mut store = self.0.store().wl();
            store.append(ready.entries()).unwrap();
            store.compact(self.0.raft.raft_log.applied.saturating_sub(8)).unwrap();
        }
        ready.take_persisted_messages().into_iter().for_each(&mut send);
        let mut light = self.0.advance(ready);
        light.take_messages().into_iter().for_each(&mut send);
        self.0.advance_apply();
        applied + light.committed_entries().len()
    }

    fn through_wire(message: Self::Message) -> Self::Message {
        Self::Message::parse_from_bytes(&message.write_to_bytes().unwrap()).unwrap()
    }
}

struct Group<R: Replica> {
    replicas: Vec<R>,
    inboxes: Vec<Vec<(usize, R::Message)>>,
    encode: bool,
    applied: usize,
    messages: usize,
}

impl<R: Replica> Group<R> {
    fn settle(&mut self, first: usize) {
        let mut next = Some(first);
        while let Some(id) = next {
            let replica = &mut self.replicas[id];
            self.inboxes[id].drain(..).for_each(|(from, message)| replica.receive(from, message));
            self.applied += replica.turn(|to, message| {
                self.messages += 1;
                let message = if self.encode { R::through_wire(message) } else { message };
                self.inboxes[to].push((id, message));
            });
            let mut order = (1..=REPLICAS).map(|step| (id + step) % REPLICAS);
            next = order.find(|&id| !self.inboxes[id].is_empty());
        }
    }
}

/// Microseconds and messages per entry.
fn measure<R: Replica>(bytes: usize, encode: bool) -> (f64, f64) {
    let replicas = (0..REPLICAS).map(R::start).collect();
    let inboxes = (0..REPLICAS).map(|_| Vec::new()).collect();
    let mut group = Group::<R> { replicas, inboxes, encode, applied: 0, messages: 0 };
    for id in (0..REPLICAS).cycle().take(2000) {
        group.replicas[id].pass_time();
        group.settle(id);
    }
    let leader = group.replicas.iter_mut().position(|it| it.propose(b"first")).unwrap();
    group.settle(leader);

    let (data, entries) = (vec![7; bytes], 200_000_000 / (bytes + 4000));
    (group.applied, group.messages) = (0, 0);
    let began = ThreadTime::now();
    for _ in 0..entries {
        assert!(group.replicas[leader].propose(&data));
        group.settle(leader);
    }
    let micros = began.elapsed().as_secs_f64() * 1e6;
    assert_eq!(group.applied, entries * REPLICAS);
    (micros / entries as f64, group.messages as f64 / entries as f64)
}

fn main() {
    for (encode, bytes) in [(false, 1000), (true, 1000), (true, 16_000), (true, 100_000)] {
        let runs =
            (0..9).map(|_| [measure::<Ours>(bytes, encode), measure::<Theirs>(bytes, encode)]);
        let mut runs: Vec<_> = runs.collect();
        for (side, name) in ["ours", "raft-rs"].into_iter().enumerate() {
            runs.sort_by(|a, b| a[side].0.total_cmp(&b[side].0));
            let (least, (median, messages), most) =
                (runs[0][side].0, runs[4][side], runs[8][side].0);
            println!(
                "{bytes} B, encoded: {encode}, {name}: {median:.1} us ({least:.1} to {most:.1}), \
                 {messages} messages"
            );
        }
    }
}
