//! Faults at set times, as in `20:kill-leader,30:heal`.

use super::proxy::Cut;
use super::{Action, Injector};
use anyhow::{Context, Result, ensure};
use quorate_rules::NodeId;
use std::str::FromStr;

const GRAMMAR: &str = "a step is SECONDS:heal or SECONDS:VERB-WHOM, where VERB is kill, stop, \
    restart, pause, isolate or wipe, and WHOM is leader, follower, all or a node's number";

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
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Whom {
    /// The running node that leads the most shards.
    Leader,
    /// The running node that leads the fewest.
    Follower,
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
            _ => return Err(GRAMMAR),
        };
        let whom = match whom {
            "leader" => Whom::Leader,
            "follower" => Whom::Follower,
            "all" if matches!(verb, Verb::Isolate | Verb::Wipe) => {
                return Err("isolate and wipe take one node");
            }
            "all" => Whom::All,
            number => Whom::Node(number.parse().or(Err(GRAMMAR))?),
        };
        Ok(Self { at_s, fault: Some((verb, whom)) })
    }
}

impl Scripted {
    pub(super) fn partitions(&self) -> bool {
        matches!(self.fault, Some((Verb::Isolate, _)))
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
        })
    }
}
