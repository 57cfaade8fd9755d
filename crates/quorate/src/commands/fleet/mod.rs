//! `quorate fleet`: the health of the nodes, and the orders of the fleet committee.

mod backup;
mod can_stop;
mod forks;
mod health;
mod limits;
mod recover;
mod regions;
mod retention;
mod shelf;
mod trust;
mod upgrade;

use crate::describe::numbered;
use crate::session::Session;
use crate::signing::Offline;
use crate::{edits, files, results, terminal};
use anyhow::Result;
use quorate_cluster::{Health, Numbers, numbers};
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Millis, NodeId};
use quorate_session::fleet::{Orders, WriteOffCost, check_none_left_out, lost_by_revival};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what is down, unsure, short of replicas, moving or waiting, and for whom
    Status(health::Args),
    /// Give the orders that the status calls for, or name the step that is left to you
    Recover(recover::Args),
    /// Say whether nodes may be stopped now; exit with code 6 if not
    CanStop(can_stop::Args),
    /// List the roster, and the release that each node runs
    Nodes,
    /// Back up the running fleet to a directory, or verify a backup
    Backup(backup::Args),
    /// Order nodes to join
    Add {
        /// JSON lists of nodes, from `quorate cluster prepare`
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        how: HowChanged,
    },
    /// Order nodes to leave; their replicas move first
    Remove {
        /// Numbers or ranges, such as 3 5-9
        #[arg(required = true, value_delimiter = ',', value_parser = numbers)]
        nodes: Vec<Numbers>,
        #[command(flatten)]
        how: HowChanged,
    },
    /// Order new machines into the places of dead nodes; it works while shards wait for those
    Revive {
        /// The JSON list of nodes from `quorate cluster revive`
        file: PathBuf,
        #[command(flatten)]
        how: How,
    },
    /// Order nodes to lead nothing for a while, and their replicas not to be replaced if they stop
    Drain {
        /// Numbers or ranges, such as 3 5-9
        #[arg(required = true, value_delimiter = ',', value_parser = numbers)]
        nodes: Vec<Numbers>,
        /// For how long, counted from now; 0s ends a drain
        #[arg(long = "for", value_name = "DURATION", value_parser = edits::delay)]
        span_ms: Millis,
        #[command(flatten)]
        how: How,
    },
    /// Once every node runs a new release, order them to use its formats; there is then no way back
    FinishUpgrade {
        #[command(flatten)]
        how: How,
    },
    /// Order a node's key replaced
    Rekey {
        node: NodeId,
        /// The node's new public key
        #[arg(value_parser = quorate_keys::read_public_key)]
        new: PublicKey,
        #[command(flatten)]
        how: How,
    },
    /// Show how long ended decisions are kept, or order a change
    Retention(retention::Args),
    /// Move old log entries to object stores, and look after those
    #[command(subcommand)]
    Shelf(shelf::Command),
    /// Show what a member, a committee and a shard may use, or order a change
    Limits(limits::Args),
    /// Show the zones in which shards are led, or order a change
    LeadingZones(regions::Args),
    /// Declare nodes and their disks gone for good, so that shards stop waiting for them
    WriteOff {
        /// Numbers or ranges, such as 3 5-9
        #[arg(required = true, value_delimiter = ',', value_parser = numbers)]
        nodes: Vec<Numbers>,
        #[command(flatten)]
        how: How,
    },
    /// Restart shards that lost most of their replicas, with every epoch and whatever the other replicas hold
    Rebuild {
        /// Numbers or ranges, such as 3 5-9
        #[arg(required_unless_present = "lost", value_delimiter = ',', value_parser = numbers)]
        shards: Vec<Numbers>,
        /// Every shard that has a majority of its replicas written off
        #[arg(long, conflicts_with = "shards")]
        lost: bool,
        #[command(flatten)]
        how: How,
    },
    /// After a restore, take no more proofs: the lost nodes' keys then count for nothing here
    CloseProving {
        #[command(flatten)]
        how: How,
    },
    /// Bring the nodes and keys in cluster.toml up to date with the roster
    Trust {
        /// Also drop nodes that have left or were written off; their receipts stop verifying
        // It ends trust in the keys of machines that you no longer hold. It is off because their old receipts
        // stop verifying too. Turn it on if such a key may have leaked. See
        // `journal/fleet/bugs/o9-departed-keys-sign-receipts.md`.
        #[arg(long)]
        prune: bool,
    },
}

#[derive(clap::Args)]
pub struct How {
    /// How long the order may be submitted
    #[arg(long, default_value = "6h", value_name = "DURATION", value_parser = edits::millis)]
    life: Millis,
    #[command(flatten)]
    offline: Offline,
}

/// How a change of the nodes is ordered.
#[derive(clap::Args)]
pub struct HowChanged {
    /// Order it even if the fleet would then stop with one of its zones
    // It allows an uneven change. It is off because one zone's loss can then stop the fleet and lose
    // decisions. Turn it on if you are leaving a zone on purpose. See `journal/fleet/zones.md`.
    #[arg(long)]
    allow_fatal_zone: bool,
    #[command(flatten)]
    how: How,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    // Verifying a backup or a shelf needs no cluster file.
    match command {
        Command::Backup(args) => return backup::run(session, args),
        Command::Shelf(command) => return shelf::run(session, command).await,
        _ => {}
    }
    let (client, fleet) = (session.client()?, session.fleet());
    match command {
        Command::Backup(_) | Command::Shelf(_) => unreachable!("it has been run"),
        Command::Status(args) => health::run(session, args).await,
        Command::Recover(args) => recover::run(session, args).await,
        Command::CanStop(args) => can_stop::run(session, args).await,
        Command::Retention(args) => retention::run(session, args).await,
        Command::Limits(args) => limits::run(session, args).await,
        Command::LeadingZones(args) => regions::run(session, args).await,
        Command::Nodes => nodes(session, &session.fleet().confirmed().await?),
        Command::Add { files, how } => {
            let lists: Vec<Vec<Node>> =
                files.iter().map(|path| files::read_json(path)).collect::<Result<_>>()?;
            give(session, fleet.add(lists.concat(), how.allow_fatal_zone).await?, "", &how.how)
                .await
        }
        Command::Remove { nodes, how } => {
            give(session, fleet.remove(each_once(nodes), how.allow_fatal_zone).await?, "", &how.how)
                .await
        }
        Command::Rekey { node, new, how } => {
            give(session, fleet.rekey(node, new).await?, "", &how).await
        }
        Command::Revive { file, how } => {
            let (nodes, view): (Vec<Node>, _) = (files::read_json(&file)?, client.fleet().await?);
            let orders = fleet.revive(&view, &nodes).await?;
            let dead = orders.gives_up();
            let warning = revival_warning(&view.network, &dead) + &left_out_warning(&view, &dead);
            give(session, orders, &warning, &how).await
        }
        Command::Drain { nodes, span_ms, how } => {
            give(session, fleet.drain(each_once(nodes), span_ms).await?, "", &how).await
        }
        Command::WriteOff { nodes, how } => {
            let view = client.fleet().await?;
            let orders = fleet.write_off(&view, each_once(nodes)).await?;
            let dead = orders.gives_up();
            let warning = write_off_warning(&view.network, &dead) + &left_out_warning(&view, &dead);
            give(session, orders, &warning, &how).await
        }
        Command::Rebuild { shards, how, .. } => {
            let (view, named) =
                (client.fleet().await?, Vec::from_iter(shards.into_iter().flatten()));
            let Some(orders) = fleet.rebuild(&view, &named)? else {
                return session
                    .print(&serde_json::json!({"results": []}), || "no shard is lost".into());
            };
            give(session, orders, "", &how).await?;
            if named.is_empty() { check_none_left_out(&view) } else { Ok(()) }
        }
        Command::CloseProving { how } => {
            let orders =
                fleet.while_ailing(&client.fleet().await?, vec![Order::CloseProving {}])?;
            give(session, orders, "", &how).await
        }
        Command::FinishUpgrade { how } => upgrade::finish(session, &how).await,
        Command::Trust { prune } => trust::run(session, prune).await,
    }
}

fn nodes(session: &Session, FleetView { network, reports, .. }: &FleetView) -> Result<()> {
    let versions = BTreeMap::from_iter(reports.iter().map(|it| (it.node, &*it.version)));
    let row = |node: &Node| {
        let gone = if network.written_off.contains(&node.id) { " (written off)" } else { "" };
        let Node { id, key, peer_address, client_address, zone } = node.clone();
        let version = versions.get(&id).unwrap_or(&"down").to_string();
        [format!("{id}{gone}"), version, zone, client_address, peer_address, key.to_string()]
    };
    let headings = ["NODE", "VERSION", "ZONE", "CLIENTS", "PEERS", "KEY"];
    let mut json = serde_json::to_value(network)?;
    json["versions"] = serde_json::to_value(&versions)?;
    session.print(&json, || terminal::listing(headings, network.nodes.iter().map(row), ""))
}

fn each_once(nodes: Vec<Numbers>) -> BTreeSet<NodeId> {
    nodes.into_iter().flatten().collect()
}

async fn give(session: &Session, orders: Orders, warnings: &str, how: &How) -> Result<()> {
    let results =
        session.ask_and_send(orders.into_items(session, how.life)?, warnings, &how.offline).await?;
    results.map_or(Ok(()), |results| results::print_all(session, results))
}

fn left_out_warning(fleet: &FleetView, named: &[NodeId]) -> String {
    match Health::of(fleet).left_out_by(named) {
        nodes if nodes.is_empty() => String::new(),
        nodes => format!(
            "WARNING: this order will wait for {}. Start every other node that is down, or name it too.\n",
            numbered("node", &nodes)
        ),
    }
}

fn revival_warning(network: &NetworkView, nodes: &[NodeId]) -> String {
    match lost_by_revival(network, nodes) {
        shards if shards.is_empty() => String::new(),
        shards => format!(
            "WARNING: this gives up most disks of {}. The decisions that no other replica holds are lost. If those machines are only cut off, they may go on answering.\n",
            numbered("shard", &shards)
        ),
    }
}

fn write_off_warning(network: &NetworkView, nodes: &[NodeId]) -> String {
    let WriteOffCost { lost, moving, bare } = WriteOffCost::of(network, nodes);
    let mut text = String::new();
    if !lost.is_empty() {
        text += &format!(
            "WARNING: this costs {} the majority. Only a rebuild helps then, and it loses the decisions that no other replica holds.\n",
            numbered("shard", &lost)
        );
    }
    if !moving.is_empty() {
        text += &format!(
            "WARNING: this may cost {} the majority in the middle of a move. If both the old replicas and the new lose theirs, only a rebuild helps. So it is if the new lose theirs, and a replica that is out of reach comes back to say that the move had ended.\n",
            numbered("shard", &moving)
        );
    }
    if !bare.is_empty() {
        text += &format!(
            "WARNING: this leaves {} a bare majority. One more lost or old disk may lose decisions.\n",
            numbered("shard", &bare)
        );
    }
    text
}

#[test]
fn a_write_off_warns_of_a_moving_shard_though_half_of_all_its_replicas_are_left() {
    let shard = quorate_protocol::reply::ShardView {
        lineage: 0,
        log: 0,
        lost: false,
        replicas: vec![0, 1, 2, 3],
    };
    let network = NetworkView {
        network: quorate_crypto::Hash::ZERO,
        limits: Default::default(),
        retention_ms: None,
        replicas: 3,
        roster_version: 0,
        next_node: 4,
        nodes: Vec::new(),
        written_off: Vec::new(),
        shards: vec![shard],
    };
    let warns = |nodes| write_off_warning(&network, nodes).contains("in the middle of a move");
    assert!(warns(&[0, 1]) && !warns(&[0]));
}
