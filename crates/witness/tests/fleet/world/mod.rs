//! Real witnesses on simulated disks and links, under mock shards that check every report.

pub mod fixtures;
pub mod shard;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_protocol::fleet::{LEVEL, Level, Roster};
use quorate_protocol::ledger::Head;
use quorate_protocol::{NodeId, ShardId};
use quorate_store::{Job, SimDisk};
use quorate_witness::{Effect, Event, Message, Setup, Token, Witness};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shard::Shard;

/// What becomes of packets on one link, in one direction.
#[derive(Clone, Copy, PartialEq)]
pub enum Link {
    Open,
    /// Lost without a sign.
    Cut,
    /// Kept until the links are next set.
    Held,
}

pub struct Host {
    pub disk: SimDisk,
    pub witness: Option<Witness>,
    /// Counts starts, to tell which life an input was meant for.
    life: u32,
    wakes_at: u64,
    pub paused_until: u64,
    /// The bytes that it has sent and taken, and has yet to spend time on.
    unpaid_bytes: u64,
    /// How far its clock is ahead when it takes inputs and polls.
    pub ahead_ms: u64,
    /// The nodes of each roster that it has known. This outlives its disk.
    recalled: Vec<NodeId>,
    /// The running nodes that it has sent to.
    pub peers: BTreeSet<NodeId>,
}

/// What a host merges for one peer in one tick.
type Packet = Vec<u8>;

enum Input {
    Packet(NodeId, Packet),
    PeerDown(NodeId),
    Disk(u32, Job),
    ReadIndex { life: u32, shard: ShardId, term: u32, token: Token },
    Wake,
}

#[derive(Clone, Copy, Default, Debug)]
pub struct Traffic {
    pub messages: u64,
    pub packets: u64,
    pub bytes: u64,
    pub syncs: u64,
}

pub struct World {
    pub now: u64,
    pub rng: SmallRng,
    pub founding: Arc<Roster>,
    pub hosts: Vec<Host>,
    pub shards: Vec<Shard>,
    pub traffic: Traffic,
    /// The messages and their bytes, by [kind](Message::kind). They are counted only while lines are limited.
    pub sent: BTreeMap<&'static str, [u64; 2]>,
    /// A host does nothing else while it sends or takes bytes at this rate.
    pub bytes_per_ms: Option<u64>,
    /// So many hosts in a row share that rate, and all stand still for each other's bytes.
    pub hosts_per_machine: usize,
    /// The share of packets that are lost, and of those that are repeated much later.
    pub noise: f64,
    /// How long a host gathers inputs before it polls.
    pub tick_ms: u64,
    pub sync_ms: fn(&mut SmallRng) -> u64,
    /// A disk that so many nodes in a row share takes their syncs one by one, each for so many microseconds.
    pub shared_disks: (u32, u64),
    /// When each of those is next free.
    disks_free_us: BTreeMap<u32, u64>,
    /// For the witnesses that start from now on.
    pub always_storms: bool,
    /// For those too.
    pub level: Level,
    /// The events that the world does not act on itself.
    pub events: Vec<(NodeId, Event)>,
    links: Box<dyn Fn(NodeId, NodeId) -> Link>,
    held: Vec<(NodeId, NodeId, Packet)>,
    inputs: BTreeMap<u64, Vec<(NodeId, Input)>>,
    /// For each refresh in progress, what had been reported when it began.
    floors: BTreeMap<(NodeId, Token), BTreeMap<ShardId, Head>>,
}

impl World {
    /// A fleet with no node started.
    pub fn new(seed: u64, nodes: u32, shards: u32) -> Self {
        let founding = fixtures::roster(nodes, shards);
        let mut world = Self {
            now: 0,
            rng: SmallRng::seed_from_u64(seed),
            hosts: Vec::new(),
            shards: (0..shards).map(|shard| Shard::new(founding.planned(shard))).collect(),
            founding,
            traffic: Traffic::default(),
            sent: BTreeMap::new(),
            bytes_per_ms: None,
            hosts_per_machine: 1,
            noise: 0.0,
            tick_ms: 0,
            sync_ms: |_| 2,
            shared_disks: (1, 0),
            disks_free_us: BTreeMap::new(),
            always_storms: false,
            level: LEVEL,
            events: Vec::new(),
            links: Box::new(|_, _| Link::Open),
            held: Vec::new(),
            inputs: BTreeMap::new(),
            floors: BTreeMap::new(),
        };
        (0..nodes).for_each(|_| _ = world.add_host());
        world
    }

    /// A fleet in which every shard serves and every witness is sure.
    pub fn founded(seed: u64, nodes: u32, shards: u32) -> Self {
        Self::new(seed, nodes, shards).found()
    }

    pub fn found(mut self) -> Self {
        self.nodes().for_each(|node| self.start(node));
        (0..self.shards.len() as ShardId)
            .for_each(|shard| self.elect_unanimously(shard, self.founding.planned(shard)[0]));
        self.expect_within(60_000, "founding", Self::is_settled);
        self
    }

    pub fn add_host(&mut self) -> NodeId {
        let (disk, peers) = (SimDisk::new(self.rng.random()), BTreeSet::new());
        self.hosts.push(Host {
            disk,
            witness: None,
            life: 0,
            wakes_at: 0,
            paused_until: 0,
            unpaid_bytes: 0,
            ahead_ms: 0,
            recalled: Vec::new(),
            peers,
        });
        self.hosts.len() as NodeId - 1
    }

    pub fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.hosts.len() as NodeId
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.hosts[node as usize].witness.is_some()
    }

    pub fn witness(&self, node: NodeId) -> &Witness {
        self.hosts[node as usize].witness.as_ref().expect("the node is up")
    }

    /// For a call by the host, after which it polls.
    pub fn call(&mut self, node: NodeId) -> &mut Witness {
        self.schedule(self.now, node, Input::Wake);
        self.hosts[node as usize].witness.as_mut().expect("the node is up")
    }

    pub fn start(&mut self, node: NodeId) {
        let setup = Setup {
            segment_bytes: quorate_witness::SEGMENT_BYTES,
            reserve_bytes: 0,
            always_storms: self.always_storms,
            id: node,
            start: self.rng.random(),
            seed: self.rng.random(),
            shards: self.shards.len() as u32,
            founding: self.founding.clone(),
            contacts: self.nodes().filter(|&other| self.is_up(other)).take(16).collect(),
        };
        let host = &mut self.hosts[node as usize];
        let mut witness = Witness::open(setup, Arc::new(host.disk.clone()), self.now).unwrap();
        witness.follow_level(self.level);
        host.witness.insert(witness).recall(host.recalled.clone());
        (host.life, host.wakes_at, host.paused_until) = (host.life + 1, 0, 0);
        self.schedule(self.now, node, Input::Wake);
    }

    /// Cuts a node's power. Its peers find out when they next send to it, if the link is open.
    pub fn stop(&mut self, node: NodeId) {
        let host = &mut self.hosts[node as usize];
        if let Some(witness) = host.witness.take() {
            host.recalled.extend(witness.roster().nodes().iter().map(|node| node.id));
        }
        host.disk.power_loss();
        self.floors.retain(|&(asker, _), _| asker != node);
        for shard in &mut self.shards {
            shard.leader.take_if(|leader| *leader == node);
        }
    }

    pub fn restart(&mut self, node: NodeId) {
        self.stop(node);
        self.start(node);
    }

    pub fn restart_wiped(&mut self, node: NodeId) {
        self.stop(node);
        self.hosts[node as usize].disk.wipe();
        self.start(node);
    }

    /// Sets the state of each link, by sender and receiver.
    pub fn set_links(&mut self, links: impl Fn(NodeId, NodeId) -> Link + 'static) {
        self.links = Box::new(links);
        for (from, to, packet) in std::mem::take(&mut self.held) {
            self.transmit(from, to, packet);
        }
    }

    /// Cuts these nodes off from all others, and opens every other link.
    pub fn isolate(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        let side = BTreeSet::from_iter(nodes);
        self.set_links(
            move |a, b| if side.contains(&a) == side.contains(&b) { Link::Open } else { Link::Cut },
        );
    }

    pub fn drop_packets_in_flight(&mut self) {
        for inputs in self.inputs.values_mut() {
            inputs.retain(|(_, input)| !matches!(input, Input::Packet(..)));
        }
    }

    pub fn heal(&mut self) {
        self.isolate([]);
    }

    pub fn run(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }

    /// Runs until `is_done`, and returns the time that took, or `None` after `limit_ms`.
    pub fn run_until(&mut self, limit_ms: u64, is_done: impl Fn(&Self) -> bool) -> Option<u64> {
        let start = self.now;
        while !is_done(self) {
            let Some(next) =
                self.inputs.first_entry().filter(|next| *next.key() <= start + limit_ms)
            else {
                self.now = start + limit_ms;
                return None;
            };
            let inputs;
            (self.now, inputs) = next.remove_entry();
            let due: BTreeSet<_> =
                inputs.into_iter().filter_map(|(to, input)| self.deliver(to, input)).collect();
            due.into_iter().for_each(|node| self.poll(node));
        }
        Some(self.now - start)
    }

    #[track_caller]
    pub fn expect_within(
        &mut self,
        limit_ms: u64,
        what: &str,
        is_done: impl Fn(&Self) -> bool,
    ) -> u64 {
        self.run_until(limit_ms, is_done)
            .unwrap_or_else(|| panic!("{what} took over {limit_ms} ms"))
    }

    /// Whether every shard serves with nothing at the gate, and every running witness is sure.
    pub fn is_settled(&self) -> bool {
        let mut witnesses = self.hosts.iter().filter_map(|host| host.witness.as_ref());
        self.shards.iter().all(Shard::is_at_rest)
            && witnesses.all(|witness| (0..self.shards.len()).all(|at| witness.is_sure(at as u32)))
    }

    /// Whether every running witness also knows that each whole ledger is witnessed.
    pub fn has_converged(&self) -> bool {
        let mut witnesses = self.hosts.iter().filter_map(|host| host.witness.as_ref());
        let is_current = |witness: &Witness| {
            (0..).zip(&self.shards).all(|(id, shard)| witness.witnessed(id).head() == shard.head())
        };
        self.is_settled() && witnesses.all(is_current)
    }

    /// Starts a fallback read. The world checks its answer when it comes.
    pub fn start_refresh(&mut self, node: NodeId, shards: &[ShardId]) -> Token {
        let now = self.now;
        let token = self.call(node).refresh(now, shards);
        let floors = shards.iter().map(|&shard| (shard, self.shards[shard as usize].floor()));
        self.floors.insert((node, token), floors.collect());
        token
    }

    pub fn is_refreshing(&self) -> bool {
        !self.floors.is_empty()
    }

    /// A whole fallback read of one shard.
    pub fn refresh(&mut self, node: NodeId, shard: ShardId) -> Option<Head> {
        let asked = self.start_refresh(node, &[shard]);
        self.expect_within(10_000, "a refresh", |world| !world.floors.contains_key(&(node, asked)));
        self.events.iter().rev().find_map(|(at, event)| match event {
            Event::Refreshed { token, heads } if (*at, *token) == (node, asked) => Some(heads[0].1),
            _ => None,
        })?
    }

    fn schedule(&mut self, at: u64, node: NodeId, input: Input) {
        self.inputs.entry(at).or_default().push((node, input));
    }

    /// Returns the node if it should poll now.
    fn deliver(&mut self, node: NodeId, input: Input) -> Option<NodeId> {
        let (now, host) = (self.now, &mut self.hosts[node as usize]);
        let Some(witness) = &mut host.witness else {
            if let Input::Packet(from, _) = input {
                self.schedule(now + 1, from, Input::PeerDown(node));
            }
            return None;
        };
        if now < host.paused_until {
            let later = host.paused_until;
            self.schedule(later, node, input);
            return None;
        }
        let clock = now + host.ahead_ms;
        match input {
            Input::Wake => return Some(node),
            Input::Packet(from, packet) => {
                host.unpaid_bytes += packet.len() as u64;
                for message in postcard::from_bytes::<Vec<Message>>(&packet).unwrap() {
                    witness.handle_message(clock, from, message).unwrap();
                }
            }
            Input::PeerDown(peer) => witness.peer_down(peer),
            Input::Disk(life, job) if life == host.life => {
                witness.handle_disk(clock, job.run()).unwrap()
            }
            Input::ReadIndex { life, shard, term, token } if life == host.life => {
                self.finish_read_index(node, shard, term, token);
            }
            Input::Disk(..) | Input::ReadIndex { .. } => {}
        }
        self.wake_by(node, now + self.tick_ms);
        None
    }

    fn wake_by(&mut self, node: NodeId, at: u64) {
        let wakes_at = &mut self.hosts[node as usize].wakes_at;
        if at < *wakes_at {
            *wakes_at = at;
            self.schedule(at, node, Input::Wake);
        }
    }

    fn poll(&mut self, node: NodeId) {
        let mut packets: BTreeMap<NodeId, Vec<Message>> = BTreeMap::new();
        let deadline = loop {
            let host = &mut self.hosts[node as usize];
            let (life, witness) = (host.life, host.witness.as_mut().unwrap());
            match witness.poll_effect(self.now + host.ahead_ms).unwrap() {
                Some(Effect::Send { to, message }) => packets.entry(to).or_default().push(message),
                Some(Effect::Disk(job)) => {
                    self.traffic.syncs += 1;
                    let (sharers, each_us) = self.shared_disks;
                    let free_us = self.disks_free_us.entry(node / sharers).or_default();
                    *free_us = (1000 * self.now).max(*free_us) + each_us;
                    let done = *free_us / 1000 + (self.sync_ms)(&mut self.rng);
                    self.schedule(done, node, Input::Disk(life, job))
                }
                Some(Effect::Event(event)) => self.handle_event(node, event),
                None => break witness.next_deadline() - host.ahead_ms,
            }
        };
        assert!(deadline > self.now, "node {node} asks to be polled for ever");
        let wakes_at = &mut self.hosts[node as usize].wakes_at;
        if *wakes_at <= self.now {
            *wakes_at = u64::MAX;
        }
        self.wake_by(node, deadline);
        for (to, messages) in packets {
            let packet = postcard::to_stdvec(&messages).unwrap();
            self.traffic.messages += messages.len() as u64;
            self.traffic.packets += 1;
            self.hosts[node as usize].unpaid_bytes += packet.len() as u64;
            for message in messages.iter().filter(|_| self.bytes_per_ms.is_some()) {
                let [count, bytes] = self.sent.entry(message.kind()).or_default();
                *count += 1;
                *bytes += postcard::to_stdvec(message).unwrap().len() as u64;
            }
            self.traffic.bytes += packet.len() as u64;
            if self.is_up(to) {
                self.hosts[node as usize].peers.insert(to);
            }
            self.transmit(node, to, packet);
        }
        let (host, rate) = (&mut self.hosts[node as usize], self.bytes_per_ms);
        let bytes = std::mem::take(&mut host.unpaid_bytes);
        if let Some(rate) = rate {
            host.unpaid_bytes = bytes % rate;
            let first = node as usize - node as usize % self.hosts_per_machine;
            for host in self.hosts.iter_mut().skip(first).take(self.hosts_per_machine) {
                host.paused_until = host.paused_until.max(self.now) + bytes / rate;
            }
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        match (self.links)(from, to) {
            Link::Cut => {}
            Link::Held => self.held.push((from, to, packet)),
            Link::Open if self.rng.random_bool(self.noise) => {}
            Link::Open => {
                if self.rng.random_bool(self.noise) {
                    let later = self.now + self.rng.random_range(1..3_000);
                    self.schedule(later, to, Input::Packet(from, packet.clone()));
                }
                let latency = if self.noise > 0.0 { self.rng.random_range(1..20) } else { 1 };
                self.schedule(self.now + latency, to, Input::Packet(from, packet));
            }
        }
    }
}
