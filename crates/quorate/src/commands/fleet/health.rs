//! `quorate fleet status`: from every node's report to what an operator must act on.

use super::is_majority;
use crate::describe::{count, fields, numbered};
use crate::exit::Stop;
use crate::session::Session;
use crate::terminal;
use anyhow::Result;
use quorate_rules::reply::{FleetView, ReplicaReport, ShardView};
use quorate_rules::{NodeId, ShardId, Unknown};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(250);

#[derive(Serialize)]
struct Health {
    /// Every shard serves.
    serving: bool,
    /// Every shard serves, and nothing below needs attention.
    healthy: bool,
    roster_version: u64,
    nodes: usize,
    /// Nodes that did not report and are not written off.
    down: Vec<NodeId>,
    written_off: Vec<NodeId>,
    disk_low: Vec<NodeId>,
    shards: Vec<Shard>,
}

#[derive(Serialize)]
struct Shard {
    shard: ShardId,
    state: State,
    leader: Option<NodeId>,
    replicas: Vec<NodeId>,
    /// Replicas that did not report.
    missing: Vec<NodeId>,
    /// Replicas that restarted, and whose votes do not count yet.
    unsure: Vec<NodeId>,
    /// Replicas that must come back, or be written off, before it can serve.
    waiting_for: Vec<NodeId>,
    /// Replicas that are up, but that another replica does not hear.
    unheard: Vec<NodeId>,
    moving: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Serving,
    /// It has a leader, which a majority of the fleet has yet to witness.
    AwaitingWitnesses,
    Electing,
    Waiting,
    /// A majority of its replicas are written off.
    Lost,
}

pub async fn run(session: &Session, wait: Option<Duration>) -> Result<()> {
    let (client, started) = (session.client()?, Instant::now());
    let progress = terminal::progress("asking every node", None);
    let health = loop {
        let health = client.fleet().await.map(|fleet| Health::of(&fleet));
        if health.as_ref().is_ok_and(|it| it.serving)
            || wait.is_none_or(|wait| started.elapsed() >= wait)
        {
            break health?;
        }
        progress.set_message("waiting for every shard to serve");
        tokio::time::sleep(POLL).await;
    };
    drop(progress);
    session.print(&health, || health.describe())?;
    if wait.is_some() && !health.serving {
        let code = quorate_api::exit_code(&Unknown::TimedOut.into());
        return Err(Stop::Partly { code, summary: "not every shard serves".into() }.into());
    }
    Ok(())
}

impl Health {
    fn of(fleet: &FleetView) -> Self {
        let FleetView { network, reports, down, .. } = fleet;
        let up: BTreeSet<_> = reports.iter().map(|report| report.node).collect();
        let gone: BTreeSet<_> = network.written_off.iter().copied().collect();
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for report in reports {
            for replica in &report.replicas {
                by_shard.entry(replica.shard).or_default().push((report.node, replica));
            }
        }
        let shards: Vec<_> = (0..)
            .zip(&network.shards)
            .map(|(shard, view)| {
                Shard::of(shard, view, &by_shard.remove(&shard).unwrap_or_default(), &up, &gone)
            })
            .collect();
        let down: Vec<_> = down.iter().copied().filter(|node| !gone.contains(node)).collect();
        let disk_low: Vec<_> = reports.iter().filter(|it| it.disk_low).map(|it| it.node).collect();
        Self {
            serving: shards.iter().all(|shard| shard.state == State::Serving),
            healthy: down.is_empty()
                && disk_low.is_empty()
                && shards.iter().all(|it| it.trouble().is_none()),
            roster_version: network.roster_version,
            nodes: network.nodes.len(),
            written_off: network
                .nodes
                .iter()
                .map(|node| node.id)
                .filter(|id| gone.contains(id))
                .collect(),
            down,
            disk_low,
            shards,
        }
    }

    fn describe(&self) -> String {
        let serving = self.shards.iter().filter(|shard| shard.state == State::Serving).count();
        let up = self.nodes.saturating_sub(self.down.len() + self.written_off.len());
        let nodes = [
            ("down", &self.down),
            ("written off", &self.written_off),
            ("low on disk", &self.disk_low),
        ];
        let nodes = nodes.into_iter().filter(|(_, nodes)| !nodes.is_empty());
        let mut text = format!(
            "{}: {up} of {} up, {serving} of {} serving, roster version {}\n{}",
            if self.healthy { "healthy" } else { "NEEDS ATTENTION" },
            count(self.nodes, "node"),
            count(self.shards.len(), "shard"),
            self.roster_version,
            fields(nodes.map(|(label, nodes)| (label, numbered("node", nodes)))),
        );
        // Shards of one cell fail alike, so they share a line.
        let mut troubles = BTreeMap::<_, Vec<_>>::new();
        for shard in &self.shards {
            if let Some(trouble) = shard.trouble() {
                troubles
                    .entry((shard.state == State::Serving, trouble))
                    .or_default()
                    .push(shard.shard);
            }
        }
        for ((_, trouble), shards) in troubles {
            text += &format!("  {}: {trouble}\n", numbered("shard", &shards));
        }
        text
    }
}

impl Shard {
    fn of(
        shard: ShardId,
        view: &ShardView,
        reports: &[(NodeId, &ReplicaReport)],
        up: &BTreeSet<NodeId>,
        gone: &BTreeSet<NodeId>,
    ) -> Self {
        let mut replicas = view.replicas.clone();
        replicas.sort_unstable();
        let among = |test: &dyn Fn(&NodeId) -> bool| {
            replicas.iter().copied().filter(test).collect::<Vec<_>>()
        };
        let leader =
            reports.iter().filter(|(_, it)| it.leads).max_by_key(|(_, it)| (it.serving, it.term));
        let sure = |node: &NodeId| reports.iter().any(|(by, it)| by == node && it.sure);
        let named = |node: &NodeId| reports.iter().any(|(_, it)| it.waiting_for.contains(node));
        // Only nodes that are down: the advice is to write them off, and one that is up may just be slow.
        let waiting_for = among(&|node| !gone.contains(node) && !up.contains(node));
        // A leader may not have noticed yet that it has lost its majority.
        let has_majority = !is_majority(&replicas, |node| !up.contains(node));
        let state = match leader.filter(|_| has_majority) {
            _ if view.lost => State::Lost,
            Some((_, report)) if report.serving => State::Serving,
            Some(_) => State::AwaitingWitnesses,
            None if waiting_for.is_empty() || !is_majority(&replicas, |node| !sure(node)) => {
                State::Electing
            }
            None => State::Waiting,
        };
        Self {
            shard,
            state,
            leader: leader.map(|(node, _)| *node),
            missing: among(&|node| !up.contains(node)),
            unsure: among(&|node| up.contains(node) && !sure(node)),
            waiting_for: if state == State::Waiting { waiting_for } else { Vec::new() },
            unheard: among(&|node| up.contains(node) && named(node)),
            moving: leader.is_some_and(|(_, report)| report.moving),
            replicas,
        }
    }

    fn trouble(&self) -> Option<String> {
        let mut parts = vec![match self.state {
            State::Lost => return Some("LOST; run `quorate fleet rebuild --lost`".into()),
            State::Waiting => {
                return Some(format!(
                    "WAITING for {} to be started or written off",
                    numbered("node", &self.waiting_for)
                ));
            }
            State::Electing => "electing a leader".into(),
            State::AwaitingWitnesses => {
                "WAITING for a majority of the fleet to witness a new leader".into()
            }
            State::Serving => "serving".to_owned(),
        }];
        let ailing = [
            ("short of", &self.missing),
            ("unsure on", &self.unsure),
            ("not hearing", &self.unheard),
        ];
        for (what, nodes) in ailing {
            parts
                .extend((!nodes.is_empty()).then(|| format!("{what} {}", numbered("node", nodes))));
        }
        parts.extend(self.moving.then(|| "moving".into()));
        (parts.len() > 1 || self.state != State::Serving).then(|| parts.join("; "))
    }
}
