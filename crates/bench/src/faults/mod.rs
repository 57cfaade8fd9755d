//! Faults on real processes and disks, with no privileges.
//!
//! A fault is an `Action` now and the action that undoes it later. Random faults come every few
//! seconds and may overlap; a third strike a leader, and a third the leader of a shard just as the
//! deciding vote of one of its rotations arrives. Whatever is still in force at the end is undone.
//!
//! Kills, pauses and partitions know no bound, since they may cost only time. Lost disks do: see
//! `upsets`.

mod clocks;
mod disks;
mod proxy;
mod random;
mod rig;
mod scout;
mod script;
mod upsets;

pub use clocks::LIBFAKETIME;
pub use random::FaultKind;
pub use script::Scripted;

use crate::announcements::Announcements;
use crate::clock::Clock;
use crate::lane::Plan;
use crate::target::{Target, describe_crash};
use crate::{Micros, SECOND, micros, seconds};
use anyhow::{Context, Result, ensure};
use clocks::Clocks;
use proxy::{Cut, Proxies};
use quorate_cluster::LocalCluster;
use quorate_protocol::{NodeId, ShardId};
use rand::{SeedableRng, rngs::SmallRng};
use rig::Rig;
use scout::Scout;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::mem;
use std::sync::{Arc, atomic::Ordering::SeqCst, mpsc::Receiver};
use tokio::runtime::Runtime;
use upsets::{Bound, Upsets};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FaultLog {
    pub steps: Vec<Step>,
    /// Nodes that exited by themselves, each with the end of its log.
    pub crashes: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Step {
    pub at_s: f64,
    pub action: String,
    /// False for what prepares or undoes a fault.
    pub is_fault: bool,
}

#[derive(Debug, Clone)]
enum Action {
    Kill(Vec<NodeId>),
    /// A planned stop.
    Stop(Vec<NodeId>),
    Start(Vec<NodeId>),
    Pause(Vec<NodeId>),
    Resume(Vec<NodeId>),
    /// Replaces the last one.
    Partition(Cut),
    Reconnect,
    /// Kills the node and empties its disk.
    Wipe(NodeId),
    CopyDisk(NodeId),
    /// Kills the node and puts the copy of its disk back.
    Rollback(NodeId),
    /// The same for most of a shard at once.
    ShardRollback(Vec<NodeId>),
    Rot(NodeId),
    /// Sets their time of day this many seconds ahead.
    SetClocks(Vec<NodeId>, i64),
}

pub struct Injector<'a> {
    cluster: &'a LocalCluster,
    kinds: Vec<FaultKind>,
    /// The kinds that have yet to come in this turn.
    turns: Vec<FaultKind>,
    /// The latest first.
    script: Vec<Scripted>,
    rng: SmallRng,
    rotations: Receiver<(ShardId, Micros)>,
    rig: Rig<'a>,
    scout: Scout,
    upsets: Upsets,
    announcements: Arc<Announcements>,
    /// Nodes that were running at the start. No other is touched.
    nodes: Vec<NodeId>,
    stopped: BTreeSet<NodeId>,
    paused: BTreeSet<NodeId>,
    agenda: Vec<(Micros, Action)>,
    log: FaultLog,
    /// Runs the proxies and the scout.
    _runtime: Runtime,
}

impl<'a> Injector<'a> {
    /// None if no fault is asked for. This starts a scratch cluster; and to be partitioned or given
    /// wrong clocks, running nodes are restarted.
    pub fn new(
        target: &'a Target,
        kinds: &[FaultKind],
        seed: u64,
        script: &[Scripted],
        rotations: Receiver<(ShardId, Micros)>,
        announcements: Arc<Announcements>,
    ) -> Result<Option<Self>> {
        if kinds.is_empty() && script.is_empty() {
            return Ok(None);
        }
        let cluster = target.local.as_ref().context("faults need a cluster on this machine")?;
        let mut nodes = cluster.ids();
        nodes.retain(|&node| target.is_scratch() || cluster.pid(node).is_some());
        ensure!(!nodes.is_empty(), "no node of this cluster is running");
        script.iter().try_for_each(|step| step.check(&nodes))?;
        let kinds = FaultKind::expand(kinds, nodes.len());
        let mut script = script.to_vec();
        script.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        script.reverse();

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let needs =
            |kind| kinds.contains(&kind) || script.iter().any(|it| it.is_like() == Some(kind));
        let (partitions, skews) = (needs(FaultKind::Partition), needs(FaultKind::Clock));
        ensure!(
            !(partitions || skews) || nodes.len() == cluster.ids().len(),
            "partitions and wrong clocks restart the cluster, so every node must be running"
        );
        let replicas = cluster.charter().replicas as usize;
        ensure!(
            !needs(FaultKind::ShardRollback) || nodes.len() > 2 * replicas,
            "shard-rollback must spare most of the fleet, so shards of {replicas} replicas need {} nodes",
            2 * replicas + 1
        );
        let proxies = partitions.then(|| Proxies::start(&runtime, cluster)).transpose()?;
        let clocks = skews.then(|| Clocks::new(&nodes)).transpose()?;
        let rig = Rig::install(target, proxies, clocks)?;
        let scout = Scout::start(&runtime, &target.file)?;
        if skews {
            scout.follow_times(&runtime);
        }
        Ok(Some(Self {
            cluster,
            kinds,
            turns: Vec::new(),
            script,
            rng: SmallRng::seed_from_u64(seed),
            rotations,
            rig,
            scout,
            upsets: Upsets::default(),
            announcements,
            nodes,
            stopped: BTreeSet::new(),
            paused: BTreeSet::new(),
            agenda: Vec::new(),
            log: FaultLog::default(),
            _runtime: runtime,
        }))
    }

    /// Injects faults until the arrivals end, and then undoes them all.
    pub fn run(&mut self, plan: &Plan, clock: &Clock, start: Micros) -> Result<FaultLog> {
        let injected = self.inject(plan, clock, start);
        self.agenda.clear();
        for action in self.healing() {
            self.perform(action, clock.now().saturating_sub(start))?;
        }
        self.nodes.iter().try_for_each(|&node| disks::discard_copy(self.cluster, node))?;
        injected?;
        // The read-back is judged strictly only where the upsets are over.
        let deadline = clock.now() + plan.patience;
        while !self.upsets.are_over() && clock.now() < deadline && !plan.cues.abort.load(SeqCst) {
            clock.nap(deadline);
            self.review();
        }
        Ok(mem::take(&mut self.log))
    }

    fn review(&mut self) {
        self.upsets.review(&self.scout, &self.announcements);
    }

    fn inject(&mut self, plan: &Plan, clock: &Clock, start: Micros) -> Result<()> {
        let end = micros(plan.layout.workload.duration_s);
        let (mut next_random, mut next_roll_call) = (random::GAP.start, 0);
        while clock.now() < start + end && !plan.cues.abort.load(SeqCst) {
            let now = clock.now().saturating_sub(start);
            self.review();
            if let Some(step) = self.script.pop_if(|step| clock.now() >= start + micros(step.at_s))
            {
                let actions = self.interpret(&step)?;
                self.agenda.extend(actions.into_iter().map(|action| (now, action)));
            }
            let mut hints = self.rotations.try_iter();
            if now >= next_random && !self.kinds.is_empty() {
                let soon = start + now..start + now + 2 * SECOND;
                let hint = hints.find(|(_, due)| soon.contains(due));
                next_random = self.draw_fault(now, hint.map(|(shard, due)| (shard, due - start)));
            } else if next_random > now + 2 * SECOND {
                hints.for_each(drop);
            }
            if now >= next_roll_call {
                self.restart_crashed(now)?;
                next_roll_call = now + SECOND;
            }
            self.agenda.sort_by_key(|(at, _)| *at);
            match self.agenda.first() {
                Some(&(at, _)) if at <= now => {
                    let (_, action) = self.agenda.remove(0);
                    self.perform(action, now)?;
                }
                next => clock.nap(next.map_or(Micros::MAX, |(at, _)| start + at)),
            }
        }
        self.restart_crashed(end)
    }

    /// What undoes every fault in force.
    fn healing(&self) -> Vec<Action> {
        let list = |nodes: &BTreeSet<NodeId>| {
            Some(Vec::from_iter(nodes.clone())).filter(|it| !it.is_empty())
        };
        let cut =
            self.rig.proxies.as_ref().is_some_and(Proxies::is_cut).then_some(Action::Reconnect);
        let (resume, start) = (list(&self.paused), list(&self.stopped));
        let clocks = list(&self.upsets.wrong_clocks()).map(|nodes| Action::SetClocks(nodes, 0));
        [cut, clocks, resume.map(Action::Resume), start.map(Action::Start)]
            .into_iter()
            .flatten()
            .collect()
    }

    fn perform(&mut self, action: Action, now: Micros) -> Result<()> {
        let cluster = self.cluster;
        match action {
            Action::Kill(ref nodes) => self.kill(nodes)?,
            Action::Stop(ref nodes) => {
                nodes.iter().try_for_each(|&node| self.end(node, LocalCluster::stop))?;
            }
            Action::Start(ref nodes) => {
                for &node in nodes.iter().filter(|node| self.stopped.remove(node)) {
                    cluster.start(node)?;
                    self.upsets.note_start(node);
                }
            }
            Action::Pause(ref nodes) => {
                nodes.iter().try_for_each(|&node| cluster.pause(node))?;
                self.paused.extend(nodes.iter().filter(|node| !self.stopped.contains(node)));
            }
            Action::Resume(ref nodes) => {
                nodes.iter().try_for_each(|&node| cluster.resume(node))?;
                self.paused.retain(|node| !nodes.contains(node));
            }
            Action::Partition(ref cut) => {
                self.rig.proxies.iter().for_each(|it| it.set(cut.clone()))
            }
            Action::Reconnect => self.rig.proxies.iter().for_each(|it| it.set(Cut::default())),
            Action::CopyDisk(node) => {
                cluster.pause(node)?;
                disks::copy(cluster, node)?;
                if !self.paused.contains(&node) {
                    cluster.resume(node)?;
                }
            }
            Action::Wipe(node) if self.lose(&[node], Bound::EveryShard)? => {
                disks::wipe(cluster, node)?
            }
            Action::Rollback(node) if self.roll_back(&[node], Bound::EveryShard)? => {}
            Action::ShardRollback(ref nodes) if self.roll_back(nodes, Bound::TheFleet)? => {}
            Action::Rot(node) if disks::rot(cluster, node, &mut self.rng)? => {}
            // These could not be done.
            Action::Wipe(_) | Action::Rollback(_) | Action::ShardRollback(_) | Action::Rot(_) => {
                return Ok(());
            }
            Action::SetClocks(ref nodes, ahead_s) => {
                nodes.iter().for_each(|&node| self.upsets.note_clock(node, ahead_s != 0));
                self.review();
                let clocks = self.rig.clocks.as_ref().expect("clock faults are on");
                nodes.iter().try_for_each(|&node| clocks.set(node, ahead_s))?;
            }
        }
        let is_fault = !matches!(
            action,
            Action::Start(_)
                | Action::Resume(_)
                | Action::Reconnect
                | Action::CopyDisk(_)
                | Action::SetClocks(_, 0)
        );
        let action = format!("{action:?}").to_lowercase();
        self.log.steps.push(Step { at_s: seconds(now), action, is_fault });
        Ok(())
    }

    /// They all stop at one moment, as in a power cut.
    fn kill(&mut self, nodes: &[NodeId]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.cluster.pause(node))?;
        nodes.iter().try_for_each(|&node| self.end(node, LocalCluster::kill))
    }

    /// Kills nodes whose disks are about to be replaced. False if that would break the bound.
    fn lose(&mut self, nodes: &[NodeId], bound: Bound) -> Result<bool> {
        let admitted = self.upsets.admit_loss(nodes, bound, &self.scout.latest().fleet.network);
        if admitted {
            self.kill(nodes)?;
        }
        Ok(admitted)
    }

    fn roll_back(&mut self, nodes: &[NodeId], bound: Bound) -> Result<bool> {
        let copies: Result<Vec<_>> =
            nodes.iter().map(|&it| disks::has_copy(self.cluster, it)).collect();
        let is_done = !copies?.contains(&false) && self.lose(nodes, bound)?;
        if is_done {
            nodes.iter().try_for_each(|&node| disks::restore(self.cluster, node))?;
        }
        Ok(is_done)
    }

    fn end(&mut self, node: NodeId, how: fn(&LocalCluster, NodeId) -> Result<()>) -> Result<()> {
        self.note_if_crashed(node)?;
        self.stopped.insert(node);
        self.upsets.note_stop(node);
        self.review();
        self.paused.remove(&node);
        how(self.cluster, node)
    }

    fn restart_crashed(&mut self, now: Micros) -> Result<()> {
        for node in self.nodes.clone() {
            if self.note_if_crashed(node)? {
                self.perform(Action::Start(vec![node]), now)?;
            }
        }
        Ok(())
    }

    fn note_if_crashed(&mut self, node: NodeId) -> Result<bool> {
        let crashed = self.cluster.pid(node).is_none() && self.stopped.insert(node);
        if crashed {
            self.upsets.note_stop(node);
            self.log.crashes.push(describe_crash(self.cluster, node)?);
        }
        Ok(crashed)
    }
}
