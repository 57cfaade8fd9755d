//! `quorate fleet`: the health of the nodes, and the orders of the fleet committee.

mod backup;
mod can_stop;
mod forks;
mod health;
mod limits;
mod rebuild;
mod retention;
mod trust;
mod upgrade;

use crate::describe::numbered;
use crate::exit::{failure, usage};
use crate::session::Session;
use crate::signing::Offline;
use crate::{edits, files, results, terminal};
use anyhow::{Context, Result};
use quorate_client::now_ms;
use quorate_cluster::{Health, Numbers, numbers};
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::{Node, Order};
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Epoch, Millis, Name, NodeId, Unknown};
use quorate_session::signing::{Act, Signable};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show what is down, unsure, short of replicas, moving or waiting, and for whom
    Status(health::Args),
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
    /// Show what a member, a committee and a shard may use, or order a change
    Limits(limits::Args),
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
    // Verifying a backup needs no cluster file.
    if let Command::Backup(args) = command {
        return backup::run(session, args);
    }
    let client = session.client()?;
    match command {
        Command::Backup(_) => unreachable!("it has been run"),
        Command::Status(args) => health::run(session, args).await,
        Command::CanStop(args) => can_stop::run(session, args).await,
        Command::Retention(args) => retention::run(session, args).await,
        Command::Limits(args) => limits::run(session, args).await,
        Command::Nodes => nodes(session, &confirmed(session).await?),
        Command::Add { files, how } => {
            let lists: Vec<Vec<Node>> =
                files.iter().map(|path| files::read_json(path)).collect::<Result<_>>()?;
            let (network, put) = (current_network(session).await?, lists.concat());
            if let Some(node) = put.iter().find(|node| node.id < network.next_node) {
                let (id, next) = (node.id, network.next_node);
                return Err(usage(format!("the number {id} is taken; new nodes start at {next}")));
            }
            change_roster(session, &network, put, Vec::new(), &how).await
        }
        Command::Remove { nodes, how } => {
            let network = current_network(session).await?;
            change_roster(session, &network, Vec::new(), in_roster(&network, nodes)?, &how).await
        }
        Command::Rekey { node, new, how } => {
            let network = current_network(session).await?;
            let node = Node { key: new, ..find(&network, node)?.clone() };
            let how = HowChanged { allow_fatal_zone: false, how };
            change_roster(session, &network, vec![node], Vec::new(), &how).await
        }
        Command::Revive { file, how } => {
            let (nodes, fleet): (Vec<Node>, _) = (files::read_json(&file)?, client.fleet().await?);
            nodes.iter().try_for_each(|node| find(&fleet.network, node.id).map(drop))?;
            let mut orders = fleet.network.revive(&nodes);
            let dead = orders[0].gives_up();
            session.refuse_if_answering(&fleet, &orders[0]).await?;
            if let Some(Order::ChangeRoster { put, .. }) = orders.last_mut() {
                list_stand_ins(session, &fleet.network, put, &[]).await?;
            }
            let warning = revival_warning(&fleet.network, &dead) + &left_out_warning(&fleet, &dead);
            give(session, order_epoch(session, &fleet)?, orders, &warning, &how).await
        }
        Command::Drain { nodes, span_ms, how } => {
            let (fleet, made_ms) = (client.fleet().await?, now_ms());
            let (nodes, until_ms) = (in_roster(&fleet.network, nodes)?, made_ms + span_ms);
            let orders = vec![Order::Drain { nodes, made_ms, until_ms }];
            give(session, order_epoch(session, &fleet)?, orders, "", &how).await
        }
        Command::WriteOff { nodes, how } => {
            let fleet = client.fleet().await?;
            // A removed node can die while a shard still needs it.
            let nodes = Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().flatten()));
            if let Some(node) = nodes.iter().find(|node| **node >= fleet.network.next_node) {
                return Err(usage(format!("node {node} is not in the roster")));
            }
            let warning =
                write_off_warning(&fleet.network, &nodes) + &left_out_warning(&fleet, &nodes);
            let orders = vec![Order::WriteOff { nodes }];
            session.refuse_if_answering(&fleet, &orders[0]).await?;
            give(session, order_epoch(session, &fleet)?, orders, &warning, &how).await
        }
        Command::Rebuild { shards, how, .. } => {
            let fleet = client.fleet().await?;
            let named = Vec::from_iter(shards.into_iter().flatten());
            let orders = rebuild::plan(&fleet, &named)?;
            // Only a majority finds a shard lost.
            if orders.is_empty() && 2 * fleet.reports.len() > fleet.network.nodes.len() {
                return session
                    .print(&serde_json::json!({"results": []}), || "no shard is lost".into());
            }
            give(session, order_epoch(session, &fleet)?, orders, "", &how).await?;
            if named.is_empty() { rebuild::check_none_left_out(&fleet) } else { Ok(()) }
        }
        Command::CloseProving { how } => {
            let epoch = order_epoch(session, &client.fleet().await?)?;
            give(session, epoch, vec![Order::CloseProving {}], "", &how).await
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

async fn confirmed(session: &Session) -> Result<FleetView> {
    let fleet = session.client()?.confirmed_fleet().await;
    fleet.context("the roster cannot be confirmed; see `quorate fleet status`")
}

/// A fleet of one gives no status while its node holds the wrong key. That node has missed no order.
async fn current_network(session: &Session) -> Result<NetworkView> {
    match confirmed(session).await {
        Ok(fleet) => Ok(fleet.network),
        Err(why) => {
            Some(session.client()?.network().await?).filter(|it| it.nodes.len() == 1).ok_or(why)
        }
    }
}

fn find(network: &NetworkView, id: NodeId) -> Result<&Node> {
    let node = network.nodes.iter().find(|node| node.id == id);
    node.ok_or_else(|| usage(format!("node {id} is not in the roster")))
}

/// Sorted, and each named once.
fn in_roster(network: &NetworkView, nodes: Vec<Numbers>) -> Result<Vec<NodeId>> {
    let ids: BTreeSet<_> = nodes.into_iter().flatten().collect();
    ids.into_iter().map(|id| Ok(find(network, id)?.id)).collect()
}

async fn change_roster(
    session: &Session,
    network: &NetworkView,
    mut put: Vec<Node>,
    remove: Vec<NodeId>,
    HowChanged { allow_fatal_zone, how }: &HowChanged,
) -> Result<()> {
    list_stand_ins(session, network, &mut put, &remove).await?;
    let order = Order::ChangeRoster { from_version: network.roster_version, put, remove };
    let leave = order.allowing_a_fatal_zone().filter(|_| *allow_fatal_zone);
    let orders = leave.into_iter().chain([order]).collect();
    give(session, session.live(Name::fleet()).await?.epoch, orders, "", how).await
}

async fn list_stand_ins(
    session: &Session,
    network: &NetworkView,
    put: &mut Vec<Node>,
    remove: &[NodeId],
) -> Result<()> {
    // A node with the wrong key may show no history. The service refuses an order that needed it.
    if let Ok((history, trust)) = session.client()?.roster().await {
        let stand_ins = history.stand_ins_to_list(network, put, remove);
        // The map is one node's word, and must bring in no key.
        put.extend(stand_ins.into_iter().filter(|node| trust.accepts(&node.key)));
    }
    Ok(())
}

/// The fleet committee's chain may be unreadable just when it is needed, so this epoch is checked
/// as one in a file is: by its genesis. An order signed for a false epoch is of no use to anyone.
fn order_epoch(session: &Session, fleet: &FleetView) -> Result<Arc<Epoch>> {
    let epoch = fleet.order_epoch.clone().ok_or_else(|| {
        let shard = Name::fleet().shard(fleet.network.shards.len() as u32);
        failure(Unknown::WaitingForWitnesses { shard })
            .context("an order needs most nodes to be up")
    })?;
    session.check_name(&epoch, Name::fleet())?;
    session.pins.check(&epoch, None)?;
    Ok(epoch)
}

async fn give(
    session: &Session,
    fleet: Arc<Epoch>,
    orders: Vec<Order>,
    warnings: &str,
    how: &How,
) -> Result<()> {
    let (deadline_ms, restore) = (now_ms() + how.life, session.cluster()?.id_in_orders());
    let items = orders
        .into_iter()
        .map(|order| Signable::new(fleet.clone(), Act::Order { order, deadline_ms, restore }));
    match session.ask_and_send(items.collect(), warnings, &how.offline).await? {
        Some(results) => results::print_all(session, results),
        None => Ok(()),
    }
}

fn is_majority(replicas: &[NodeId], counts: impl Fn(&NodeId) -> bool) -> bool {
    replicas.iter().filter(|node| counts(node)).count() * 2 > replicas.len()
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
    let is_lost = |node: &NodeId| nodes.contains(node) || network.written_off.contains(node);
    let shards = (0..).zip(&network.shards).filter(|(_, it)| is_majority(&it.replicas, is_lost));
    match Vec::from_iter(shards.map(|(shard, _)| shard)) {
        shards if shards.is_empty() => String::new(),
        shards => format!(
            "WARNING: this gives up most disks of {}. The decisions that no other replica holds are lost. If those machines are only cut off, they may go on answering.\n",
            numbered("shard", &shards)
        ),
    }
}

fn write_off_warning(network: &NetworkView, nodes: &[NodeId]) -> String {
    let gone: BTreeSet<_> = network.written_off.iter().chain(nodes).collect();
    let (mut lost, mut moving, mut bare) = (Vec::new(), Vec::new(), Vec::new());
    let usual = network.replicas as usize;
    for (shard, view) in (0..).zip(&network.shards) {
        let left = view.replicas.iter().filter(|node| !gone.contains(node)).count();
        if !view.replicas.iter().any(|node| nodes.contains(node)) {
            continue;
        } else if view.replicas.len() > usual && view.replicas.len() - left > usual / 2 {
            // These are the old voters and the new together.
            moving.push(shard);
        } else if is_majority(&view.replicas, |node| gone.contains(node)) {
            lost.push(shard);
        } else if left == view.replicas.len() / 2 + 1 {
            bare.push(shard);
        }
    }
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
