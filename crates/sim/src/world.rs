//! Machines, disks and a network, on a simulated clock.

use crate::scenario::{Scenario, VERIFIER, node_key};
use bytes::Bytes;
use quorate_replica::{Frame, Job, Metrics, Now, Replica, Settings, Stop, Ticket};
use quorate_rules::fleet::Charter;
use quorate_rules::{Answer, Millis, NodeId, Request, Unknown, admit};
use quorate_store::SimDisk;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The true time of day when a run begins.
const DAWN_MS: Millis = 1_800_000_000_000;

pub struct World {
    pub scenario: Scenario,
    pub charter: Arc<Charter>,
    pub rng: SmallRng,
    /// Frames from the first of a pair to the second are dropped.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub machines: Vec<Machine>,
    now: u64,
    agenda: BTreeMap<(u64, u64), (NodeId, Input)>,
    count: u64,
    answers: Vec<(Ticket, Answer)>,
}

pub struct Machine {
    pub disk: SimDisk,
    pub paused_until: u64,
    pub clock_error_ms: i64,
    /// Why it last stopped by itself.
    pub stopped: Option<Stop>,
    contacts: Vec<NodeId>,
    process: Option<Process>,
}

struct Process {
    replica: Replica,
    peers: BTreeSet<NodeId>,
    owed: BTreeSet<Ticket>,
    step_at: u64,
}

enum Input {
    Frame(NodeId, Bytes),
    PeerDown(NodeId),
    Request(Ticket, Request),
    Job(Job),
}

impl World {
    /// Founds a cluster and starts its nodes.
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        let mut world = Self {
            charter: Arc::new(scenario.charter()),
            scenario,
            rng: SmallRng::seed_from_u64(seed),
            cuts: BTreeSet::new(),
            machines: Vec::new(),
            now: 0,
            agenda: BTreeMap::new(),
            count: 0,
            answers: Vec::new(),
        };
        for _ in 0..world.scenario.nodes {
            world.add_machine(Vec::new());
        }
        world
    }

    pub fn now(&self) -> u64 {
        self.now
    }

    pub fn time_of_day(&self) -> Millis {
        DAWN_MS + self.now
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.machines.len() as NodeId
    }

    pub fn machine(&mut self, id: NodeId) -> &mut Machine {
        &mut self.machines[id as usize]
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.machines[id as usize].process.is_some()
    }

    pub fn metrics(&self, id: NodeId) -> Option<Metrics> {
        Some(self.machines[id as usize].process.as_ref()?.replica.metrics())
    }

    pub fn add_machine(&mut self, contacts: Vec<NodeId>) -> NodeId {
        let (id, disk) = (self.ids().end, SimDisk::new(self.rng.random()));
        self.machines.push(Machine {
            disk,
            paused_until: 0,
            clock_error_ms: 0,
            stopped: None,
            contacts,
            process: None,
        });
        self.start(id);
        id
    }

    fn clocks(&self, id: NodeId) -> Now {
        let wall_ms =
            self.time_of_day().saturating_add_signed(self.machines[id as usize].clock_error_ms);
        Now { monotonic_ms: self.now, wall_ms }
    }

    pub fn start(&mut self, id: NodeId) {
        if self.is_up(id) {
            return;
        }
        tracing::debug!(now = self.now, id, "start");
        let (now, seed) = (self.clocks(id), self.rng.random());
        let machine = &mut self.machines[id as usize];
        let settings = Settings {
            id,
            key: node_key(id).clone(),
            charter: self.charter.clone(),
            contacts: machine.contacts.clone(),
            seed,
            retention_ms: self.scenario.retention_ms,
            tuning: self.scenario.tuning.clone(),
        };
        match Replica::open(settings, Arc::new(machine.disk.clone()), VERIFIER.clone(), now) {
            Ok(replica) => {
                let peers = machine.contacts.iter().copied().collect();
                machine.process =
                    Some(Process { replica, peers, owed: BTreeSet::new(), step_at: self.now });
            }
            Err(stop) => machine.stopped = Some(stop),
        }
    }

    /// Ends the process. Its disk keeps what was written, synced or not, unless the caller cuts the power.
    pub fn kill(&mut self, id: NodeId) {
        let Some(process) = self.machine(id).process.take() else { return };
        tracing::debug!(now = self.now, id, "kill");
        self.machine(id).paused_until = 0;
        self.agenda.retain(|_, (node, input)| *node != id || !matches!(input, Input::Job(_)));
        process.owed.into_iter().for_each(|ticket| self.hang_up(ticket));
        for peer in self.ids().filter(|peer| *peer != id) {
            self.refuse(peer, id);
        }
    }

    pub fn hand_over(&mut self, id: NodeId) {
        self.machine(id).process.iter_mut().for_each(|process| process.replica.hand_over());
    }

    /// Cuts these nodes off from all others, both ways.
    pub fn isolate(&mut self, side: &[NodeId]) {
        for other in self.ids().filter(|id| !side.contains(id)) {
            self.cuts.extend(side.iter().flat_map(|id| [(*id, other), (other, *id)]));
        }
    }

    fn hang_up(&mut self, ticket: Ticket) {
        self.answers.push((
            ticket,
            Err(Unknown::Disconnected { reason: "the node is down".into() }.into()),
        ));
    }

    fn refuse(&mut self, caller: NodeId, callee: NodeId) {
        if self.scenario.refusals && !self.cuts.contains(&(callee, caller)) {
            let delay = self.rng.random_range(1..=2 * self.scenario.latency_ms);
            self.schedule(delay, caller, Input::PeerDown(callee));
        }
    }

    fn schedule(&mut self, delay: u64, node: NodeId, input: Input) {
        self.count += 1;
        self.agenda.insert((self.now + delay, self.count), (node, input));
    }

    /// Sends a request to a node. Its answer comes from [`World::advance`], under the same ticket.
    pub fn submit(&mut self, node: NodeId, ticket: Ticket, request: Request) {
        self.schedule(0, node, Input::Request(ticket, request));
    }

    /// Sends a request, and runs until it is answered.
    pub fn call(&mut self, node: NodeId, request: Request) -> Answer {
        self.submit(node, Ticket::MAX, request);
        loop {
            if let Some(at) = self.answers.iter().position(|(ticket, _)| *ticket == Ticket::MAX) {
                return self.answers.remove(at).1;
            }
            self.turn(u64::MAX);
        }
    }

    /// Runs for a while. Answers wait for the next [`World::advance`].
    pub fn sleep(&mut self, span_ms: u64) {
        let until = self.now + span_ms;
        while self.turn(until) {}
    }

    /// Runs until there are answers, or until `until`.
    pub fn advance(&mut self, until: u64) -> Vec<(Ticket, Answer)> {
        while self.answers.is_empty() && self.turn(until) {}
        std::mem::take(&mut self.answers)
    }

    /// Does the next thing that happens by `until`, if there is one. Inputs go before steps.
    fn turn(&mut self, until: u64) -> bool {
        let due = |(id, machine): (NodeId, &Machine)| {
            Some((machine.process.as_ref()?.step_at.max(machine.paused_until), id))
        };
        let step = (0..).zip(&self.machines).filter_map(due).min().unwrap_or((u64::MAX, 0));
        let input_at = self.agenda.keys().next().map_or(u64::MAX, |(at, _)| *at);
        let next = input_at.min(step.0);
        self.now = self.now.max(next.min(until));
        if next > until {
            return false;
        } else if input_at <= step.0 {
            let (_, (id, input)) = self.agenda.pop_first().expect("an input is due");
            self.deliver(id, input);
        } else {
            self.step(step.1);
        }
        true
    }

    fn deliver(&mut self, id: NodeId, input: Input) {
        let (now, machine) = (self.clocks(id), &mut self.machines[id as usize]);
        if machine.paused_until > self.now {
            let delay = machine.paused_until - self.now;
            return self.schedule(delay, id, input);
        }
        let Some(Process { replica, peers, owed, step_at }) = &mut machine.process else {
            return match input {
                Input::Frame(from, _) => self.refuse(from, id),
                Input::Request(ticket, _) => self.hang_up(ticket),
                Input::PeerDown(_) | Input::Job(_) => {}
            };
        };
        match input {
            Input::Frame(from, _) if !peers.contains(&from) => return self.refuse(from, id),
            Input::Frame(from, bytes) => {
                replica.handle_frame(now, from, Frame::decode(bytes).expect("a whole frame"))
            }
            Input::PeerDown(peer) => replica.handle_peer_down(now, peer),
            Input::Job(job) => replica.handle_done(now, job.run()),
            Input::Request(ticket, request) => {
                match admit(vec![request], &VERIFIER).next().expect("one verdict") {
                    Ok(request) => {
                        owed.insert(ticket);
                        replica.handle_request(now, ticket, request);
                    }
                    Err(refusal) => self.answers.push((ticket, Err(refusal.into()))),
                }
            }
        }
        *step_at = replica.rests_until().max(self.now).min(*step_at);
    }

    fn step(&mut self, id: NodeId) {
        let _span = tracing::debug_span!("node", id, now = self.now).entered();
        let (now, machine) = (self.clocks(id), &mut self.machines[id as usize]);
        let process = machine.process.as_mut().expect("only a process steps");
        let output = match process.replica.step(now) {
            Ok(output) => output,
            Err(stop) => {
                tracing::debug!(%stop, "stopped");
                machine.stopped = Some(stop);
                return self.kill(id);
            }
        };
        process.step_at = process.replica.next_deadline().max(self.now + 1);
        if let Some(peers) = output.peers {
            process.peers =
                peers.iter().map(|node| node.id).chain(machine.contacts.iter().copied()).collect();
        }
        for (ticket, response) in output.responses {
            assert!(process.owed.remove(&ticket), "node {id} answered a request twice");
            self.answers.push((ticket, response.answer));
        }
        let frames: Vec<_> =
            output.frames.into_iter().filter(|(to, _)| process.peers.contains(to)).collect();
        frames.into_iter().for_each(|(to, frame)| self.transmit(id, to, &frame));
        for job in output.jobs {
            let delay = self.rng.random_range(0..=self.scenario.sync_ms);
            self.schedule(delay, id, Input::Job(job));
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, frame: &Frame) {
        assert_ne!(from, to, "a node sends nothing to itself");
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.scenario.loss) {
            return;
        }
        let mut bytes = Vec::new();
        frame.encode(&mut bytes);
        let bytes = Bytes::from(bytes);
        if self.rng.random_bool(self.scenario.loss) {
            let delay = self.rng.random_range(0..3000);
            self.schedule(delay, to, Input::Frame(from, bytes.clone()));
        }
        let delay = self.rng.random_range(self.scenario.latency_ms / 2..=self.scenario.latency_ms);
        self.schedule(delay, to, Input::Frame(from, bytes));
    }
}
