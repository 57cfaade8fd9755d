//! New machines in the places of dead nodes. This writes their files, and the fleet committee orders the rest.
//!
//! No key is kept for the purpose, or whoever held the copies could take any node's place.

use crate::access::{self, Access};
use crate::files::{self, *};
use crate::fleet_file::FleetFile;
use crate::founding::Newcomer;
use crate::growth::{self, Contacts, MOVE_PATIENCE, PATIENCE};
use crate::health::Health;
use crate::local::{LocalCluster, ask};
use crate::machines;
use anyhow::{Context, Result, ensure};
use quorate_node::config::{Config, read_toml};
use quorate_protocol::NodeId;
use quorate_protocol::fleet::Node;
use quorate_protocol::majority::is_majority;
use quorate_protocol::reply::FleetView;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const TIME_TO_MEET: Duration = Duration::from_secs(60);
/// How much longer than most of the fleet a node may take to start.
const TIME_TO_REPORT: Duration = Duration::from_secs(10);
const TIME_TO_ANSWER: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// The first status that gives the epoch for an order, or else the last.
///
/// After a power cut the living may have only just started, and a node on an empty disk may give none.
pub(crate) fn await_order_epoch(dir: &Path) -> Result<FleetView> {
    let began = Instant::now();
    loop {
        let fleet = ask(dir, PATIENCE, async |client| client.fleet().await)?;
        let fleet = fleet.context("cannot read the roster")?;
        if fleet.order_epoch.is_some() || began.elapsed() > TIME_TO_MEET {
            return Ok(fleet);
        }
        std::thread::sleep(ASK_EVERY);
    }
}

/// The nodes that are to be revived, and the fleet as it is without them.
struct Vacancies {
    dead: Vec<Node>,
    contacts: Contacts,
}

impl Vacancies {
    /// It needs most nodes, and no shard.
    fn find(dir: &Path, ids: &[NodeId]) -> Result<Self> {
        let fleet = await_order_epoch(dir)?;
        let (network, mut dead) = (&fleet.network, Vec::new());
        for id in BTreeSet::from_iter(ids) {
            let node = network.nodes.iter().find(|node| node.id == *id);
            dead.push(node.with_context(|| format!("node {id} is not in the roster"))?.clone());
            ensure!(fleet.down.contains(id), "node {id} still answers");
            ensure!(!network.written_off.contains(id), "node {id} is written off; add a new node");
        }
        ensure!(
            is_majority(fleet.reports.len(), network.nodes.len()),
            "half the fleet or more is down, and may have held the only copy of a rotation; \
             start more of the old nodes, or restore a backup"
        );
        let (gone, named) =
            (network.written_off.iter().copied().collect(), ids.iter().copied().collect());
        if let Some(older) = fleet.older_rosters.iter().find(|it| it.would_end(&gone, &named)) {
            anyhow::bail!(
                "that would leave no majority of roster version {}, which still witnesses a shard and may \
                 have held the only copy of a rotation; start more of its nodes, or restore a backup",
                older.version
            );
        }
        check_none_answers(dir, &dead)?;
        check_none_left_out(dir, ids, Health::of(&fleet).left_out_by(ids))?;
        Ok(Self { dead, contacts: Contacts::of(dir, fleet)? })
    }

    /// Gives each newcomer the number of a dead node of its zone, the lowest first.
    fn assign<'a>(&self, newcomers: impl Iterator<Item = &'a mut Newcomer>) -> Result<()> {
        let mut vacant = Vec::from_iter(&self.dead);
        for Newcomer { node, .. } in newcomers {
            let at = vacant.iter().position(|it| it.zone == node.zone);
            let advice = || format!("the zone {} has more new nodes than dead ones", node.zone);
            node.id = vacant.remove(at.with_context(advice)?).id;
        }
        if let Some(Node { id, zone, .. }) = vacant.first() {
            anyhow::bail!("node {id} needs a new machine in the zone {zone}");
        }
        Ok(())
    }

    /// Tells nodes about `reviving`, and lists them for the order.
    fn announce(&mut self, dir: &Path, reviving: &[Node]) -> Result<()> {
        self.contacts.replace(dir, reviving)?;
        files::write_json(&dir.join(REVIVING), &reviving)
    }

    /// Its empty disk must count as a lost one, and never as that of a first start.
    fn introduce(&self, cluster: &Path, id: NodeId) -> Result<()> {
        std::fs::remove_dir_all(node_dir(cluster, id).join(NODE_DATA))?;
        self.contacts.introduce_successor(cluster, id)
    }
}

/// A node that its peers cannot hear may still answer clients.
fn check_none_answers(dir: &Path, dead: &[Node]) -> Result<()> {
    let alive = ask(dir, TIME_TO_ANSWER, async |client| {
        let probe = |node: Node| {
            let client = client.clone();
            async move {
                let runs =
                    client.reaches(node.id).await && !client.finds_a_successor_of(&node).await;
                runs.then_some(node.id)
            }
        };
        let probes = JoinSet::from_iter(dead.iter().cloned().map(probe));
        Ok(probes.join_all().await.into_iter().flatten().min())
    })??;
    alive.map_or(Ok(()), |id| anyhow::bail!("node {id} still answers"))
}

/// Fails unless each of `left_out` soon reports, since the order would wait for it.
fn check_none_left_out(dir: &Path, ids: &[NodeId], mut left_out: Vec<NodeId>) -> Result<()> {
    let began = Instant::now();
    while !left_out.is_empty() {
        ensure!(
            began.elapsed() < TIME_TO_REPORT,
            "the order would wait for nodes {left_out:?}, which are down too; start them, or name them too"
        );
        std::thread::sleep(ASK_EVERY);
        let fleet = ask(dir, PATIENCE, async |client| client.fleet().await)??;
        let still = Health::of(&fleet).left_out_by(ids);
        left_out.retain(|node| still.contains(node));
    }
    Ok(())
}

/// Writes the machines of a fleet file into `out/machines/`, with the numbers `ids`.
pub fn prepare(path: &Path, out: &Path, ids: &[NodeId], certify: bool) -> Result<Vec<Node>> {
    let fleet = FleetFile::of_later_machines(path)?;
    let authority = machines::later_authority(out, certify)?;
    let _alone = growth::lock(out)?;
    let mut vacancies = Vacancies::find(out, ids)?;
    let mut machines = fleet.newcomers(path, 0)?;
    vacancies.assign(machines.iter_mut().flat_map(|(_, newcomers)| newcomers))?;
    let mut staying = vacancies.contacts.nodes.clone();
    staying.retain(|node| !ids.contains(&node.id));
    let reviving = machines::nodes(&machines, &staying)?;
    let access = Access::of_fleet(out, &vacancies.contacts.fleet)?;

    vacancies.announce(out, &reviving)?;
    let homes = machines.iter().flat_map(|(host, newcomers)| {
        newcomers.iter().map(move |it| (out.join(MACHINES).join(host), it.node.id))
    });
    for (dir, id) in homes.clone().filter(|(dir, id)| node_dir(dir, *id).exists()) {
        files::set_aside(&dir, id)?;
    }
    machines::write(&fleet, &machines, authority.as_ref(), &access, out)?;
    for (dir, id) in homes {
        vacancies.contacts.write_for_successor(&dir)?;
        vacancies.introduce(&dir, id)?;
    }
    Ok(reviving)
}

impl LocalCluster {
    /// Starts new nodes in the places of `ids`, whose files go to `removed/`. If this directory holds
    /// enough of the fleet committee's keys, it gives the orders too, waits until the new nodes are
    /// ready, and returns true.
    pub fn revive(&self, ids: &[NodeId]) -> Result<bool> {
        let _alone = growth::lock(&self.dir)?;
        self.reload()?;
        if let Some(id) = ids.iter().find(|id| self.pid(**id).is_some()) {
            anyhow::bail!("node {id} still runs; stop it for good first");
        }
        let model = self.running().pop().or(self.ids().pop()).context("no nodes live here")?;
        let like: Config = read_toml(&self.process(model).dir.join(NODE_CONFIG))?;
        ensure!(like.tls.is_none(), "name the new machines with --fleet");
        let (threads, heal_after) = (like.threads, like.heal_after);
        let template = Config { threads, heal_after, ..access::shared_with(like)? };
        let mut vacancies = Vacancies::find(&self.dir, ids)?;
        let mut newcomers = Vec::new();
        for Node { id, zone, .. } in &vacancies.dead {
            newcomers.extend(Newcomer::local(*id, 1, std::slice::from_ref(zone))?);
        }
        let reviving = Vec::from_iter(newcomers.iter().map(|it| it.node.clone()));

        vacancies.announce(&self.dir, &reviving)?;
        for newcomer @ Newcomer { node: Node { id, .. }, .. } in &newcomers {
            if node_dir(&self.dir, *id).exists() {
                files::set_aside(&self.dir, *id)?;
            }
            newcomer.write(&self.dir, &template)?;
            vacancies.introduce(&self.dir, *id)?;
        }
        self.reload()?;
        self.start_together(ids)?;

        let (fleet, keys) = (&vacancies.contacts.fleet, self.fleet_keys().unwrap_or_default());
        let keys = Vec::from_iter(keys.iter().map(|key| key.public_key()));
        let epoch = fleet.order_epoch.as_ref();
        if epoch.is_none_or(|it| it.weight_among(keys.iter()) < it.config().threshold) {
            return Ok(false);
        }
        for order in fleet.network.revive(&reviving) {
            self.order(order)?;
        }
        files::change_cluster_file(&self.dir, |clients| clients.add_nodes(&reviving))?;
        self.wait(MOVE_PATIENCE, ids, |health: &Health| health.check_ready(ids)).map(|_| true)
    }
}
