//! `quorate fleet can-stop`: whether some nodes may be stopped now.

use super::{Numbers, numbers};
use crate::describe::numbered;
use crate::exit::{Partly, usage};
use crate::session::Session;
use crate::{edits, terminal};
use anyhow::Result;
use quorate_cluster::{Health, Obstacle};
use quorate_protocol::{NodeId, Unknown};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// Numbers or ranges, such as 3 5-9
    #[arg(required = true, value_delimiter = ',', value_parser = numbers)]
    nodes: Vec<Numbers>,
    /// Their disks will be wiped or replaced too
    #[arg(long)]
    wipe: bool,
    /// Wait up to this long for the answer to become yes
    #[arg(long, value_name = "DURATION", value_parser = edits::duration)]
    wait: Option<Duration>,
}

#[derive(Serialize)]
struct Verdict {
    nodes: Vec<NodeId>,
    can_stop: bool,
    obstacles: Vec<Obstacle>,
}

pub async fn run(session: &Session, Args { nodes, wipe, wait }: Args) -> Result<()> {
    let (client, started) = (session.client()?, Instant::now());
    let nodes = Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().flatten()));
    let progress = terminal::progress("asking every node", None);
    let obstacles = loop {
        let fleet = client.fleet_with_handshakes().await;
        let unknown =
            |node: &&NodeId| fleet.as_ref().is_ok_and(|it| **node >= it.network.next_node);
        if let Some(node) = nodes.iter().find(unknown) {
            return Err(usage(format!("the fleet has never had a node {node}")));
        }
        let obstacles = fleet.map(|fleet| Health::of(&fleet).obstacles_to_stopping(&nodes, wipe));
        if obstacles.as_ref().is_ok_and(Vec::is_empty)
            || wait.is_none_or(|it| started.elapsed() >= it)
        {
            break obstacles?;
        }
        progress.set_message("waiting for the other nodes");
        tokio::time::sleep(POLL).await;
    };
    drop(progress);
    let verdict = Verdict { nodes, can_stop: obstacles.is_empty(), obstacles };
    session.print(&verdict, || describe(&verdict, wipe))?;
    if !verdict.can_stop {
        let code = quorate_api::exit_code(&Unknown::TimedOut.into());
        let summary = "see `quorate fleet status` for what is missing".into();
        return Err(Partly { code, summary }.into());
    }
    Ok(())
}

fn describe(Verdict { nodes, can_stop, obstacles }: &Verdict, wipe: bool) -> String {
    let (answer, may) = if *can_stop { ("yes", "may") } else { ("NO", "must not") };
    let act = if wipe { "stopped and wiped" } else { "stopped" };
    let mut text = format!("{answer}: {} {may} be {act} now\n", numbered("node", nodes));
    let mut by_reason = BTreeMap::<_, Vec<_>>::new();
    for obstacle in obstacles {
        let (reason, shard) = match *obstacle {
            Obstacle::FewWitnesses => {
                text += "  rotations would stop, without a majority of the fleet, or of an older roster that still witnesses a shard\n";
                continue;
            }
            Obstacle::StillNeeded => {
                text += "  a shard still needs a removed node, and would wait for it after a power cut\n";
                continue;
            }
            Obstacle::NoCertificate => {
                text += "  no node would be left whose TLS certificate is valid\n";
                continue;
            }
            Obstacle::NotServing { shard } => ("not serving as it is", shard),
            Obstacle::FewVoters { shard } => ("would stop, without a majority of replicas", shard),
            Obstacle::FewCopies { shard } => ("too few other replicas have the history", shard),
            Obstacle::FewWithRoom { shard } => ("too few other replicas have room on disk", shard),
        };
        by_reason.entry(reason).or_default().push(shard);
    }
    for (reason, shards) in by_reason {
        text += &format!("  {}: {reason}\n", numbered("shard", &shards));
    }
    text
}
