//! Faults at set times, as in `20:kill-leader,30:heal`.

use super::proxy::Cut;
use super::{Action, FaultKind, Injector, clocks};
use anyhow::{Context, Result, ensure};
use quorate_protocol::NodeId;
use std::str::FromStr;

const GRAMMAR: &str = "a step is SECONDS:heal or SECONDS:VERB-WHOM, where VERB is kill, stop, \
    restart, pause, isolate, wipe, copy, rollback, rot or skew, and WHOM is leader, follower, \
    shard, all or a node's number";

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Scripted {
    pub at_s: f64,
    /// None undoes every fault in force.
    fault: Option<(Verb, Whom)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Verb {
    Kill,
    Stop,
    Restart,
    Pause,
    Isolate,
    Wipe,
    Copy,
    Rollback,
    Rot,
    Skew,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Whom {
    /// The running node that leads the most shards.
    Leader,
    /// The running node that leads the fewest.
    Follower,
    /// The replicas of shard 0.
    Shard,
    All,
    Node(NodeId),
}

impl FromStr for Scripted {
    type Err = &'static str;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (at_s, step) = text.trim().split_once(':').ok_or(GRAMMAR)?;
        let at_s = at_s.parse().ok().filter(|at_s| *at_s >= 0.0).ok_or(GRAMMAR)?;
        if matches!(step, "heal" | "start" | "resume") {
            return Ok(Self { at_s, fault: None });
        }
        let (verb, whom) = step.split_once('-').ok_or(GRAMMAR)?;
        let verb = match verb {
            "kill" => Verb::Kill,
            "stop" => Verb::Stop,
            "restart" => Verb::Restart,
            "pause" => Verb::Pause,
            "isolate" => Verb::Isolate,
            "wipe" => Verb::Wipe,
            "copy" => Verb::Copy,
            "rollback" => Verb::Rollback,
            "rot" => Verb::Rot,
            "skew" => Verb::Skew,
            _ => return Err(GRAMMAR),
        };
        let whom = match whom {
            "leader" => Whom::Leader,
            "follower" => Whom::Follower,
            "all" if matches!(verb, Verb::Isolate | Verb::Wipe | Verb::Rollback) => {
                return Err("isolate, wipe and rollback cannot take every node");
            }
            "shard" if verb == Verb::Wipe => return Err("wipe takes one node"),
            "shard" => Whom::Shard,
            "all" => Whom::All,
            number => Whom::Node(number.parse().or(Err(GRAMMAR))?),
        };
        Ok(Self { at_s, fault: Some((verb, whom)) })
    }
}

impl Scripted {
    /// The random fault that needs what this step does of the cluster, if it needs anything.
    pub(super) fn is_like(&self) -> Option<FaultKind> {
        match self.fault? {
            (Verb::Isolate, _) => Some(FaultKind::Partition),
            (Verb::Skew, _) => Some(FaultKind::Clock),
            (Verb::Rollback, Whom::Shard) => Some(FaultKind::ShardRollback),
            _ => None,
        }
    }

    pub(super) fn check(&self, nodes: &[NodeId]) -> Result<()> {
        if let Some((_, Whom::Node(node))) = self.fault {
            ensure!(
                nodes.contains(&node),
                "--fault-at names node {node}, which is not running here"
            );
        }
        Ok(())
    }
}

impl Injector<'_> {
    pub(super) fn interpret(&self, step: &Scripted) -> Result<Vec<Action>> {
        let Some((verb, whom)) = step.fault else { return Ok(self.healing()) };
        let leaders = self.scout.leaders();
        let led = |node: &NodeId| leaders.iter().filter(|(_, leader)| leader == node).count();
        let at_work = |node: &NodeId| !self.stopped.contains(node) && !self.paused.contains(node);
        let running = self.nodes.iter().copied().filter(at_work);
        let none_left = || format!("no node is running at {} s", step.at_s);
        let nodes = match whom {
            Whom::Leader => vec![running.max_by_key(led).with_context(none_left)?],
            Whom::Follower => vec![running.min_by_key(led).with_context(none_left)?],
            Whom::Shard => self.scout.replicas(0),
            Whom::All => self.nodes.clone(),
            Whom::Node(node) => vec![node],
        };
        Ok(match verb {
            Verb::Kill => vec![Action::Kill(nodes)],
            Verb::Stop => vec![Action::Stop(nodes)],
            Verb::Restart => vec![Action::Stop(nodes.clone()), Action::Start(nodes)],
            Verb::Pause => vec![Action::Pause(nodes)],
            Verb::Isolate => {
                vec![Action::Partition(Cut { side: nodes, mute: true, deaf: true, resets: false })]
            }
            Verb::Wipe => nodes.into_iter().map(Action::Wipe).collect(),
            Verb::Copy => nodes.into_iter().map(Action::CopyDisk).collect(),
            Verb::Rollback if whom == Whom::Shard => vec![Action::ShardRollback(nodes)],
            Verb::Rollback => nodes.into_iter().map(Action::Rollback).collect(),
            Verb::Rot => nodes.into_iter().map(Action::Rot).collect(),
            Verb::Skew => vec![Action::SetClocks(nodes, clocks::YEAR_S)],
        })
    }
}
