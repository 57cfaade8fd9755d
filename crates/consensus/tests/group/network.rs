//! A group of hosts and the packets between them, in simulated time.

use std::collections::{BTreeMap, BTreeSet};

use quorate_consensus::{Config, Limits, Membership, Message, NodeId, Raft, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::checker::Checker;
use crate::host::{Disk, Process};

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// What the network does with a packet.
pub enum Fate {
    After(u64),
    Twice(u64, u64),
    Lost,
    /// Kept until the test releases it.
    Held,
}

pub type Rule = Box<dyn FnMut(&Packet) -> Fate>;

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    pub process: Option<Process>,
    /// How long each write takes.
    pub sync_ms: u64,
    /// Until then the process does nothing, and its packets queue.
    pub paused_until: u64,
    /// When the oldest unsynced write began.
    syncing_since: Option<u64>,
    /// When its host began to ask the witnesses.
    provisional_since: Option<u64>,
    next_turn: u64,
    inbox: Vec<Packet>,
}

pub struct Group {
    pub now: u64,
    pub nodes: Vec<Node>,
    pub checker: Checker,
    pub rule: Rule,
    pub held: Vec<Packet>,
    pub rng: SmallRng,
    pub limits: Limits,
    /// The newest membership on record outside the group.
    pub witnessed: Membership,
    /// One that every host has seen there, though it may not be known as witnessed.
    published: Option<Membership>,
    pub written_off: BTreeSet<NodeId>,
    /// How long a provisional leader's host takes to ask the witnesses.
    pub sweep_ms: u64,
    pub lets_terms_repeat: bool,
    pub shares: bool,
    pub spares_rounds: bool,
    founding: Membership,
    /// By arrival time, then by order of sending.
    wire: BTreeMap<(u64, u64), Packet>,
    packets_sent: u64,
}

impl Group {
    /// `nodes` empty nodes, none of them running, of which the first `voters` are to found the group.
    pub fn new(seed: u64, voters: NodeId, nodes: NodeId) -> Self {
        let founding = Membership::founding(0..voters);
        Self {
            now: 0,
            nodes: (0..nodes).map(|_| Node { sync_ms: 1, ..Node::default() }).collect(),
            checker: Checker::default(),
            rule: Box::new(|_| Fate::After(1)),
            held: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
            // Small enough that a few entries reach every limit.
            limits: Limits {
                entry_bytes: 1000,
                append_bytes: 400,
                in_flight_bytes: 1200,
                backlog_bytes: 8000,
                tail_bytes: 600,
                apply_bytes: 500,
                base_bytes: 10_000,
                spare_bytes: 0,
            },
            witnessed: founding.clone(),
            published: None,
            written_off: BTreeSet::new(),
            sweep_ms: 5,
            lets_terms_repeat: true,
            shares: false,
            spares_rounds: false,
            founding,
            wire: BTreeMap::new(),
            packets_sent: 0,
        }
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        let node = &mut self.nodes[id as usize];
        // The caller may give it work.
        node.next_turn = 0;
        node
    }

    pub fn running(&self, id: NodeId) -> Option<&Process> {
        self.nodes[id as usize].process.as_ref()
    }

    pub fn raft(&mut self, id: NodeId) -> &mut Raft {
        &mut self.node(id).process.as_mut().expect("the node is down").raft
    }

    /// The confirmed leader with the highest term.
    pub fn leader(&self) -> Option<NodeId> {
        let rafts = self.ids().filter_map(|id| Some((id, &self.running(id)?.raft)));
        let leaders = rafts.filter(|(_, raft)| raft.role() == Role::Leader);
        leaders.max_by_key(|(_, raft)| raft.term()).map(|(id, _)| id)
    }

    /// Starts the node afresh from its disk. If it was running, its unsynced writes are lost.
    pub fn restart(&mut self, id: NodeId) {
        self.crash(id);
        let lets_terms_repeat = self.lets_terms_repeat;
        let config = Config::new(id, self.rng.random(), self.rng.random());
        let config = Config { limits: self.limits.clone(), lets_terms_repeat, ..config };
        let mut process = Process::start(config, &self.nodes[id as usize].disk, self.now);
        process.raft.spare_rounds(self.spares_rounds);
        process.raft.share_acceptances(self.shares);
        process.raft.set_known_membership(self.founding.clone());
        process.raft.set_published_membership(self.published.clone());
        process.raft.set_written_off(self.written_off.clone());
        self.node(id).process = Some(process);
    }

    pub fn crash(&mut self, id: NodeId) {
        let node = self.node(id);
        *node =
            Node { disk: std::mem::take(&mut node.disk), sync_ms: node.sync_ms, ..Node::default() };
    }

    /// Restarts the node from another disk: an old copy, or an empty one.
    pub fn restore(&mut self, id: NodeId, disk: Disk) {
        self.node(id).disk = disk;
        self.restart(id);
    }

    pub fn write_off(&mut self, id: NodeId) {
        self.crash(id);
        self.written_off.insert(id);
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.raft.set_written_off(self.written_off.clone());
        }
    }

    pub fn publish(&mut self, membership: Membership) {
        self.published = Some(membership);
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.raft.set_published_membership(self.published.clone());
        }
    }

    pub fn begin_read(&mut self, id: NodeId) -> bool {
        self.node(id);
        let process = self.nodes[id as usize].process.as_mut();
        process.is_some_and(|process| self.checker.begin_read(process))
    }

    pub fn on_the_wire(&self) -> impl Iterator<Item = &Packet> {
        self.wire.values()
    }

    pub fn deliver(&mut self, packet: Packet) {
        let node = self.node(packet.to);
        if node.process.is_some() {
            node.inbox.push(packet);
        }
    }

    pub fn run(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }

    /// Runs for at most `ms`, and says whether `is_done` came true.
    pub fn run_until(&mut self, ms: u64, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + ms;
        while !is_done(self) {
            let running = self.nodes.iter().filter(|node| node.process.is_some());
            let turns = running.map(|node| node.next_turn.max(node.paused_until));
            let next = turns.chain(self.wire.keys().next().map(|key| key.0)).min().unwrap_or(end);
            self.now = next.clamp(self.now, end);
            if self.now == end {
                return false;
            }
            while let Some(arrival) = self.wire.first_entry().filter(|it| it.key().0 <= self.now) {
                let packet = arrival.remove();
                self.deliver(packet);
            }
            self.ids().for_each(|id| self.turn(id));
        }
        true
    }

    fn turn(&mut self, id: NodeId) {
        let (now, node) = (self.now, &mut self.nodes[id as usize]);
        let is_due = node.next_turn.max(node.paused_until) <= now;
        let Some(process) = node.process.as_mut().filter(|_| is_due) else { return };
        for packet in node.inbox.drain(..) {
            process.raft.handle_message(now, packet.from, packet.message);
        }
        if node.syncing_since.take_if(|since| *since + node.sync_ms <= now).is_some() {
            process.sync_one(&mut node.disk);
        }
        if process.raft.role() != Role::Provisional {
            node.provisional_since = None;
        } else if *node.provisional_since.get_or_insert(now) + self.sweep_ms <= now {
            process.raft.set_known_membership(self.witnessed.clone());
            let stands = process.raft.role() == Role::Provisional;
            assert_eq!(process.raft.confirm(process.raft.term()).is_ok(), stands);
        }

        let turn = process.turn(&node.disk, now);
        self.checker.check(id, process, &node.disk, turn.applied);
        if !process.unsynced.is_empty() {
            node.syncing_since.get_or_insert(now);
        }
        let synced_at = node.syncing_since.map_or(u64::MAX, |since| since + node.sync_ms);
        node.next_turn = process.raft.next_deadline().min(synced_at).max(now + 1);

        for (to, message) in turn.sent {
            let packet = Packet { from: id, to, message };
            match (self.rule)(&packet) {
                Fate::After(delay) => self.transmit(packet, delay),
                Fate::Twice(first, second) => {
                    self.transmit(packet.clone(), first);
                    self.transmit(packet, second);
                }
                Fate::Held => self.held.push(packet),
                Fate::Lost => {}
            }
        }
    }

    fn transmit(&mut self, packet: Packet, delay: u64) {
        self.packets_sent += 1;
        self.wire.insert((self.now + delay, self.packets_sent), packet);
    }
}
