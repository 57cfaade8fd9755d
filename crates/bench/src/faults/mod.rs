//! Faults on real processes and disks, with no privileges.
//!
//! A fault is an `Action` now and the action that undoes it later. Random faults come every few
//! seconds and may overlap; a third strike a leader, and a third the leader of a shard just as the
//! deciding vote of one of its rotations arrives. Whatever is still in force at the end is undone.
//!
//! Kills, pauses and partitions know no bound, since they may cost only time. Lost disks do: see
//! `disks`.

mod disks;
mod proxy;
mod random;
mod scout;
mod script;

pub use random::FaultKind;
pub use script::Scripted;

use crate::lane::Plan;
use crate::session::Clock;
use crate::target::{Target, describe_crash};
use crate::{Micros, SECOND, micros, seconds};
use anyhow::{Context, Result, ensure};
use disks::Losses;
use proxy::{Cut, Proxies};
use quorate_cluster::LocalCluster;
use quorate_rules::{NodeId, ShardId};
use rand::{SeedableRng, rngs::SmallRng};
use scout::Scout;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::mem;
use std::sync::{atomic::Ordering::SeqCst, mpsc::Receiver};
use tokio::runtime::Runtime;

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
}

pub struct Injector<'a> {
    target: &'a Target,
    cluster: &'a LocalCluster,
    kinds: Vec<FaultKind>,
    /// The kinds that have yet to come in this turn.
    turns: Vec<FaultKind>,
    /// The latest first.
    script: Vec<Scripted>,
    rng: SmallRng,
    rotations: Receiver<(ShardId, Micros)>,
    proxies: Option<Proxies>,
    scout: Scout,
    losses: Losses,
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
    /// None if no fault is asked for. To be partitioned, running nodes are restarted.
    pub fn new(
        target: &'a Target,
        kinds: &[FaultKind],
        seed: u64,
        script: &[Scripted],
        rotations: Receiver<(ShardId, Micros)>,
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
        let partitions =
            kinds.contains(&FaultKind::Partition) || script.iter().any(Scripted::partitions);
        ensure!(
            !partitions || nodes.len() == cluster.ids().len(),
            "partitions restart the cluster, so every node must be running"
        );
        let proxies = partitions.then(|| Proxies::start(&runtime, cluster)).transpose()?;
        let injector = Self {
            target,
            cluster,
            kinds,
            turns: Vec::new(),
            script,
            rng: SmallRng::seed_from_u64(seed),
            rotations,
            proxies,
            scout: Scout::start(&runtime, &target.file)?,
            losses: Losses::default(),
            nodes,
            stopped: BTreeSet::new(),
            paused: BTreeSet::new(),
            agenda: Vec::new(),
            log: FaultLog::default(),
            _runtime: runtime,
        };
        injector.proxies.iter().try_for_each(|proxies| injector.redial(Some(proxies)))?;
        Ok(Some(injector))
    }

    /// Points the nodes at the proxies, or at each other. They read that only when they start.
    fn redial(&self, proxies: Option<&Proxies>) -> Result<()> {
        let cluster = self.cluster;
        for &node in &self.nodes {
            cluster.set_dial(node, proxies.map(|it| it.dial_table(node)).unwrap_or_default())?;
        }
        if self.target.is_scratch() {
            return Ok(());
        }
        self.nodes.iter().try_for_each(|&node| cluster.kill(node))?;
        self.nodes.iter().try_for_each(|&node| cluster.start(node))?;
        cluster.wait_until_serving(cluster.patience())
    }

    /// Injects faults until the arrivals end, and then undoes them all.
    pub fn run(&mut self, plan: &Plan, clock: &Clock, start: Micros) -> Result<FaultLog> {
        let injected = self.inject(plan, clock, start);
        self.agenda.clear();
        for action in self.healing() {
            self.perform(action, clock.now().saturating_sub(start))?;
        }
        self.nodes.iter().try_for_each(|&node| disks::discard_copy(self.cluster, node))?;
        injected.map(|()| mem::take(&mut self.log))
    }

    fn inject(&mut self, plan: &Plan, clock: &Clock, start: Micros) -> Result<()> {
        let end = micros(plan.layout.workload.duration_s);
        let (mut next_random, mut next_roll_call) = (random::GAP.start, 0);
        while clock.now() < start + end && !plan.cues.abort.load(SeqCst) {
            let now = clock.now().saturating_sub(start);
            self.losses.review(&self.scout);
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
        let cut = self.proxies.as_ref().is_some_and(Proxies::is_cut).then_some(Action::Reconnect);
        let (resume, start) = (list(&self.paused), list(&self.stopped));
        [cut, resume.map(Action::Resume), start.map(Action::Start)].into_iter().flatten().collect()
    }

    fn perform(&mut self, action: Action, now: Micros) -> Result<()> {
        let cluster = self.cluster;
        match action {
            Action::Kill(ref nodes) => {
                // They all stop at one moment, as in a power cut.
                nodes.iter().try_for_each(|&node| cluster.pause(node))?;
                nodes.iter().try_for_each(|&node| self.end(node, LocalCluster::kill))?;
            }
            Action::Stop(ref nodes) => {
                nodes.iter().try_for_each(|&node| self.end(node, LocalCluster::stop))?;
            }
            Action::Start(ref nodes) => {
                for &node in nodes.iter().filter(|node| self.stopped.remove(node)) {
                    cluster.start(node)?;
                    self.losses.note_start(node);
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
            Action::Partition(ref cut) => self.proxies.iter().for_each(|it| it.set(cut.clone())),
            Action::Reconnect => self.proxies.iter().for_each(|it| it.set(Cut::default())),
            Action::CopyDisk(node) => {
                cluster.pause(node)?;
                disks::copy(cluster, node)?;
                if !self.paused.contains(&node) {
                    cluster.resume(node)?;
                }
            }
            Action::Wipe(node) | Action::Rollback(node) => {
                let rollback = matches!(action, Action::Rollback(_));
                let possible = !rollback || disks::has_copy(cluster, node)?;
                if !(possible && self.losses.admit(node, &self.scout)) {
                    return Ok(());
                }
                self.end(node, LocalCluster::kill)?;
                if rollback { disks::restore(cluster, node) } else { disks::wipe(cluster, node) }?;
            }
        }
        let is_fault = !matches!(
            action,
            Action::Start(_) | Action::Resume(_) | Action::Reconnect | Action::CopyDisk(_)
        );
        let action = format!("{action:?}").to_lowercase();
        self.log.steps.push(Step { at_s: seconds(now), action, is_fault });
        Ok(())
    }

    fn end(&mut self, node: NodeId, how: fn(&LocalCluster, NodeId) -> Result<()>) -> Result<()> {
        self.note_if_crashed(node)?;
        self.stopped.insert(node);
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
            self.log.crashes.push(describe_crash(self.cluster, node)?);
        }
        Ok(crashed)
    }
}

impl Drop for Injector<'_> {
    /// A cluster that outlives the bench must not go on dialling its proxies.
    fn drop(&mut self) {
        if self.proxies.is_some()
            && let Err(why) = self.redial(None)
        {
            eprintln!("cannot reconnect the nodes directly: {why:#}");
        }
    }
}
