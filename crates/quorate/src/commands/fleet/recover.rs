//! `quorate fleet recover`: gives the orders that the status calls for, one after another, and names any step
//! that no order can take.

use super::{How, each_once, health, write_off_warning};
use crate::describe::{count, numbered, ranges};
use crate::exit::{self, Partly, usage};
use crate::session::Session;
use crate::{edits, results, terminal};
use anyhow::{Context, Result, ensure};
use quorate_cluster::{Health, Numbers, Remedy, numbers};
use quorate_protocol::NodeId;
use quorate_protocol::reply::FleetView;
use quorate_session::fleet::Orders;
use serde_json::json;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// Nodes that are starting look like nodes that ail, so a step is named only once it has been due for this long.
const SETTLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The nodes whose machines you know to be off for good. With --yes, no other is written off
    #[arg(long, value_name = "NODES", value_delimiter = ',', value_parser = numbers)]
    gone: Vec<Numbers>,
    /// How long to wait for the fleet before each step; exit with code 6 if that is not enough
    #[arg(long, default_value = "2min", value_name = "DURATION", value_parser = edits::duration)]
    wait: Duration,
    #[command(flatten)]
    how: How,
}

pub async fn run(session: &Session, Args { gone, wait, how }: Args) -> Result<()> {
    let (gone, mut taken, mut accepted) = (each_once(gone), Vec::new(), Vec::new());
    let (health, next) = loop {
        let (view, health, next) = next_step(session, &gone, &taken, wait).await?;
        let Some((orders, warning)) = draft(session, (&view, &health), &next, &gone, &how).await?
        else {
            break (health, next);
        };
        let items = orders.into_items(session, how.life)?;
        let Some(results) = session.ask_and_send(items, &warning, &how.offline).await? else {
            terminal::note("Once it is submitted, run `quorate fleet recover` again.");
            return Ok(());
        };
        for result in results {
            let done = result?;
            terminal::note(results::text(&done));
            accepted.push(results::json(&done));
        }
        taken.push(next);
    };
    let json = json!({"results": accepted, "next": next, "status": health});
    session.print(&json, || format!("{}{}\n", health::describe(&health), advice(&next)))?;
    let summary = match health.serving && !health.few_witnesses {
        true => "every shard serves, but a step is left".into(),
        false => "the fleet has not recovered yet".into(),
    };
    ensure!(next == Remedy::Nothing, Partly { code: exit::UNKNOWN, summary });
    Ok(())
}

/// Watches the fleet until a step is due. One that was `taken` only needs time to show.
async fn next_step(
    session: &Session,
    gone: &BTreeSet<NodeId>,
    taken: &[Remedy],
    wait: Duration,
) -> Result<(FleetView, Health, Remedy)> {
    let (client, started) = (session.client()?, Instant::now());
    let progress = terminal::progress("asking every node", None);
    let mut due = (Remedy::Wait, started);
    loop {
        let view = client.fleet_with_handshakes().await;
        let view = view.context("no node gives the status; start every node that you can")?;
        let health = health::with_probes(session, Health::of(&view)).await?;
        let next = Some(health.remedy()).filter(|it| !taken.contains(it)).unwrap_or(Remedy::Wait);
        if next != due.0 {
            due = (next.clone(), Instant::now());
        }
        let is_due = match &next {
            Remedy::Wait => false,
            Remedy::Nothing | Remedy::Rebuild { .. } | Remedy::Remove { .. } => true,
            // While every shard serves, the witnesses that run may yet catch up without it.
            Remedy::WriteOff { nodes }
                if !health.serving && nodes.iter().all(|it| gone.contains(it)) =>
            {
                true
            }
            _ => due.1.elapsed() >= SETTLE,
        };
        if is_due || started.elapsed() >= wait {
            // A short wait must not end with advice to stop a node that is only starting.
            let is_early = !is_due && matches!(next, Remedy::MendNodes { .. });
            return Ok((view, health, if is_early { Remedy::Wait } else { next }));
        }
        progress.set_message("waiting for the fleet to settle");
        tokio::time::sleep(health::POLL).await;
    }
}

/// The orders for a step and the warning that goes with them, if it is a step that orders can take.
async fn draft(
    session: &Session,
    (view, health): (&FleetView, &Health),
    step: &Remedy,
    gone: &BTreeSet<NodeId>,
    how: &How,
) -> Result<Option<(Orders, String)>> {
    let fleet = session.fleet();
    Ok(match step {
        Remedy::WriteOff { nodes } => {
            let (named, list) = (numbered("node", nodes), ranges(nodes));
            let waiting = if health.serving { "Rotations" } else { "Shards" };
            let is_reviewed = !session.options.yes || how.offline.out.is_some();
            ensure!(
                is_reviewed || nodes.iter().all(|it| gone.contains(it)),
                usage(format!(
                    "{} wait for {named}. Start what you can. A write-off is final, so --yes gives one \
                     only if you say that the machines are off for good: add --gone {list}",
                    waiting.to_lowercase()
                ))
            );
            let revival = health.may_revive(nodes).then(|| {
                format!("If you have new machines, this loses less: `quorate cluster revive --dir DIR {list}`\n")
            });
            let warning = format!(
                "{waiting} wait for {named}. A write-off is final, so sign it only if no such machine will run again.\n{}{}",
                revival.unwrap_or_default(),
                write_off_warning(&view.network, nodes)
            );
            Some((fleet.write_off(view, nodes.iter().copied().collect()).await?, warning))
        }
        Remedy::Rebuild { shards } => fleet.rebuild(view, shards)?.map(|it| (it, String::new())),
        Remedy::Remove { nodes } => {
            let why = "Every shard serves. Nodes that are written off still count against every majority, until they are removed.\n";
            Some((fleet.remove(nodes.iter().copied().collect(), false).await?, why.into()))
        }
        _ => None,
    })
}

/// It follows the status, which has the details.
fn advice(step: &Remedy) -> String {
    let step = match step {
        Remedy::Nothing => return "Every shard serves, and no order is needed.".into(),
        Remedy::ChooseTimeline => "choose a timeline, as shown above".into(),
        Remedy::MountDisks { nodes } => {
            format!("mount the disks of {}, or accept them as shown above", numbered("node", nodes))
        }
        Remedy::MendNodes { nodes } => format!(
            "read the log of {}, and free its disk or mend its links. If you cannot, stop one node for good, so that it can be written off",
            numbered("node", nodes)
        ),
        Remedy::StartNodes { nodes } => {
            format!(
                "start {}, since no order can help until more nodes run",
                numbered("node", nodes)
            )
        }
        Remedy::AddNodes { count: lacking } => format!(
            "add {}. On a local cluster, run `quorate cluster grow --dir DIR --nodes {lacking}`. On real machines, use `quorate cluster prepare` and `quorate fleet add`",
            count(*lacking, "node")
        ),
        Remedy::Wait | Remedy::WriteOff { .. } | Remedy::Rebuild { .. } | Remedy::Remove { .. } => {
            "give the shards more time".into()
        }
    };
    format!("NEXT: {step}. Then run `quorate fleet recover` again.")
}
