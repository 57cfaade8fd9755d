//! Nodes that join and leave. The fleet committee decides; this prepares files, and for a local
//! cluster, whose committee's keys lie in its directory, also signs.

use crate::Retention;
use crate::files::{self, *};
use crate::founding::Newcomer;
use crate::health::Health;
use crate::local::{LocalCluster, ask};
use crate::process::Process;
use anyhow::{Context, Result, ensure};
use quorate_client::ClusterFile;
use quorate_crypto::{Hash, SecretKey};
use quorate_node::config::{Config, contacts_text, read_contacts, read_toml};
use quorate_protocol::fleet::{Node, Order, RosterHistory, SignedOrder};
use quorate_protocol::reply::{FleetView, NetworkView};
use quorate_protocol::{Endorsement, Failure, Name, NodeId};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// How long a request is retried, and an order stays valid.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// Moving a shard copies its whole log.
pub const MOVE_PATIENCE: Duration = Duration::from_secs(3600);

/// The roster, with the nodes that were prepared and are not yet admitted.
pub struct Contacts {
    pub nodes: Vec<Node>,
    pub next_id: NodeId,
    pub retention: Retention,
    /// The status that they were read from.
    pub fleet: FleetView,
    /// Its nodes include removed ones that a shard still needs.
    admitted: NetworkView,
    /// Removed nodes that may have to start again, for which they need their entries.
    lingering: Vec<Node>,
}

/// Waits until no other command adds nodes to `dir` or removes any, and keeps it so until dropped.
pub fn lock(dir: &Path) -> Result<File> {
    let locked = File::open(dir).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", dir.display()))
}

impl Contacts {
    pub fn fetch(dir: &Path) -> Result<Self> {
        let fleet = ask(dir, PATIENCE, async |client| client.confirmed_fleet().await)?;
        Self::of(dir, fleet.context("cannot read the roster")?)
    }

    pub fn of(dir: &Path, fleet: FleetView) -> Result<Self> {
        let history = ask(dir, PATIENCE, async |client| Ok(client.roster_of(&fleet).await))??;
        let (network, mut admitted) = (fleet.network.clone(), fleet.network.clone());
        admitted.nodes.extend(still_needed(&fleet, &history?.0));
        let (prepared, mut lingering): (Vec<_>, Vec<_>) = read_contacts(&dir.join(CONTACTS))?
            .into_iter()
            .partition(|it| it.id >= network.next_node);
        let lists = |view: &NetworkView, id| view.nodes.iter().any(|node| node.id == id);
        lingering.retain(|&Node { id, .. }| {
            !lists(&network, id) && (lists(&admitted, id) || node_dir(dir, id).exists())
        });
        let next_id = prepared.iter().map(|node| node.id + 1).max().unwrap_or(network.next_node);
        Ok(Self {
            nodes: [network.nodes, prepared].concat(),
            next_id,
            retention: Retention(network.retention_ms),
            admitted,
            lingering,
            fleet,
        })
    }

    /// Lists each of `nodes` in place of the one with its number, for nodes alone. Clients come to
    /// trust them by the roster.
    pub fn replace(&mut self, dir: &Path, nodes: &[Node]) -> Result<()> {
        for entry in self.nodes.iter_mut().chain(&mut self.admitted.nodes) {
            if let Some(new) = nodes.iter().find(|it| it.id == entry.id) {
                entry.clone_from(new);
            }
        }
        files::guard_secrets(dir)?;
        let all = [&self.nodes[..], &self.lingering].concat();
        files::write(&dir.join(CONTACTS), &contacts_text(&all))
    }

    /// Leaves out the nodes that are only prepared, unless they live on that `machine`. After a power cut the successor
    /// would have every shard wait for them, and they would refuse its new key.
    pub fn write_for_successor(&self, machine: &Path) -> Result<()> {
        let mut nodes = [&self.nodes[..], &self.lingering].concat();
        nodes
            .retain(|it| it.id < self.fleet.network.next_node || node_dir(machine, it.id).exists());
        files::write(&machine.join(CONTACTS), &contacts_text(&nodes))
    }

    /// Tells a new node, whose files are in `cluster`, which nodes are out.
    pub fn introduce(&self, cluster: &Path, id: NodeId) -> Result<()> {
        let config = node_dir(cluster, id).join(NODE_CONFIG);
        let fleet = ClusterFile::load(cluster.join(CLUSTER_FILE))?.fleet_id();
        quorate_node::introduce(&config, fleet, id, &self.admitted)
    }

    /// The same for one that takes a dead node's place.
    pub fn introduce_successor(&self, cluster: &Path, id: NodeId) -> Result<()> {
        let config = node_dir(cluster, id).join(NODE_CONFIG);
        let fleet = ClusterFile::load(cluster.join(CLUSTER_FILE))?.fleet_id();
        quorate_node::introduce_successor(&config, fleet, id, &self.admitted)
    }

    /// Tells the nodes of `dir` about `joining`, and lists them for the order. Clients trust every
    /// key in their file, so it gets only those that have been voted in.
    pub fn write(&self, dir: &Path, joining: &[Node]) -> Result<()> {
        let nodes = [&self.nodes, joining].concat();
        files::guard_secrets(dir)?;
        files::change_cluster_file(dir, |clients| clients.add_nodes(&self.fleet.network.nodes))?;
        files::write(&dir.join(CONTACTS), &contacts_text(&[&nodes[..], &self.lingering].concat()))?;
        files::write_json(&dir.join(JOINING), &joining)
    }
}

/// Removed nodes that hold a replica, or belong to a roster that still witnesses a shard.
fn still_needed(fleet: &FleetView, history: &RosterHistory) -> Vec<Node> {
    let replicas = fleet.reports.iter().flat_map(|report| &report.replicas);
    let oldest = replicas.map(|replica| replica.roster_version).min().unwrap_or(0);
    let placed = fleet.network.shards.iter().flat_map(|shard| &shard.replicas);
    let mut needed = BTreeSet::from_iter(placed.copied());
    for signed in history.orders.iter().skip(oldest as usize) {
        if let Order::ChangeRoster { remove, .. } = &signed.order {
            needed.extend(remove);
        }
    }
    needed.retain(|id| fleet.network.nodes.iter().all(|node| node.id != *id));
    needed
        .iter()
        .filter_map(|id| history.entries().filter(|it| it.id == *id).last().cloned())
        .collect()
}

impl LocalCluster {
    /// The keys of the fleet committee that this directory holds.
    pub fn fleet_keys(&self) -> Result<Vec<SecretKey>> {
        let dir = self.dir.join(FLEET_KEYS);
        let listing = std::fs::read_dir(&dir)
            .with_context(|| format!("the fleet committee's keys are not in {}", dir.display()))?;
        let mut keys = Vec::new();
        for entry in listing {
            let path = entry?.path();
            if path.extension() == Some("key".as_ref()) {
                keys.push(quorate_keys::read_secret_key(path, quorate_keys::no_passphrase)?);
            }
        }
        Ok(keys)
    }

    /// Adds `count` nodes, and returns when the shards have spread over them. If they are refused, it deletes them.
    pub fn grow(&self, count: u32) -> Result<Vec<NodeId>> {
        self.fleet_keys()?;
        // Numbers are admitted in order, so a second growth must wait for the vote too.
        let _alone = lock(&self.dir)?;
        let old = Vec::from_iter(self.ids().into_iter().map(|id| (id, self.pid(id))));
        let joining = self.write_newcomers(count)?;
        let ids = Vec::from_iter(joining.iter().map(|node| node.id));
        let admitted = self.admit(joining);
        // After any other failure the order may yet run.
        let is_refusal =
            |it: &anyhow::Error| matches!(it.downcast_ref(), Some(Failure::Refused(_)));
        // A node that started meanwhile has read of them, and would wait for them after a crash.
        // One without a pid may have been started by a service manager.
        let none_has_started =
            || old.iter().all(|(id, pid)| pid.is_some() && self.pid(*id) == *pid);
        // The refusal may be of a read that followed the order.
        if admitted.as_ref().is_err_and(is_refusal) && self.never_admitted(&ids)? == ids {
            if !none_has_started() {
                let list = Vec::from_iter(ids.iter().map(NodeId::to_string)).join(" ");
                return admitted.map(|()| ids).context(format!(
                    "the new nodes stay, and `cluster up` will wait for them; grow again, or run `quorate cluster remove {list}` and then restart each node that has started since this began"
                ));
            }
            self.discard(&ids)?;
        }
        admitted.map(|()| ids)
    }

    fn never_admitted(&self, ids: &[NodeId]) -> Result<Vec<NodeId>> {
        let network =
            ask(&self.dir, PATIENCE, async |client| client.confirmed_fleet().await)??.network;
        Ok(ids.iter().copied().filter(|id| *id >= network.next_node).collect())
    }

    /// Undoes [`Self::write_newcomers`]. Nodes would wait for them after a power cut.
    fn discard(&self, ids: &[NodeId]) -> Result<()> {
        self.end(ids, Signal::KILL)?;
        for id in ids {
            self.nodes.write().expect("no holder panics").remove(id);
            std::fs::remove_dir_all(self.process(*id).dir)?;
        }
        std::fs::remove_file(self.dir.join(JOINING))?;
        self.drop_contacts(ids)
    }

    /// Only for nodes that never joined, which releases before 0.9.0 listed. The others have signed receipts.
    fn drop_from_cluster_file(&self, ids: &[NodeId]) -> Result<()> {
        files::change_cluster_file(&self.dir, |it| it.nodes.retain(|node| !ids.contains(&node.id)))
    }

    /// Writes the files of `count` new nodes, configured like the newest one.
    pub fn prepare(&self, count: u32) -> Result<Vec<Node>> {
        let _alone = lock(&self.dir)?;
        self.write_newcomers(count)
    }

    fn write_newcomers(&self, count: u32) -> Result<Vec<Node>> {
        self.reload()?;
        let newest = self.ids().pop().context("no nodes live in this directory")?;
        let like: Config = read_toml(&self.process(newest).dir.join(NODE_CONFIG))?;
        ensure!(like.tls.is_none(), "nodes for a fleet's machines are prepared from a fleet file");
        let contacts = Contacts::fetch(&self.dir)?;
        crate::access::Access::of_fleet(&self.dir, &contacts.fleet)?;
        let template = Config { threads: like.threads, ..crate::access::shared_with(like)? };
        let zones: BTreeSet<_> = contacts.nodes.iter().map(|node| node.zone.clone()).collect();
        let newcomers = Newcomer::local(contacts.next_id, count, &Vec::from_iter(zones))?;
        let joining: Vec<_> = newcomers.iter().map(|newcomer| newcomer.node.clone()).collect();
        contacts.write(&self.dir, &joining)?;
        newcomers.iter().try_for_each(|newcomer| newcomer.write(&self.dir, &template))?;
        joining.iter().try_for_each(|node| contacts.introduce(&self.dir, node.id))?;
        self.reload()?;
        Ok(joining)
    }

    /// Starts prepared nodes, votes them in, and returns when the shards have spread over them.
    pub fn admit(&self, joining: Vec<Node>) -> Result<()> {
        self.start_together(&Vec::from_iter(joining.iter().map(|node| node.id)))?;
        self.change_roster(joining, Vec::new())
    }

    /// Votes nodes out, and stops them once their shards have moved. Their files go to `removed/`.
    pub fn remove(&self, ids: &[NodeId]) -> Result<()> {
        let _alone = lock(&self.dir)?;
        self.reload()?;
        ids.iter().try_for_each(|id| self.node(*id).map(drop))?;
        self.change_roster(Vec::new(), ids.into())?;
        let prepared = self.never_admitted(ids)?;
        if !prepared.is_empty() {
            self.drop_from_cluster_file(&prepared)?;
        }
        // A client that knows only these nodes reads their map once a second, and so finds the others.
        std::thread::sleep(Duration::from_secs(2));
        self.end(ids, Signal::TERM)?;
        for id in ids {
            self.nodes.write().expect("no holder panics").remove(id);
            let dir = files::set_aside(&self.dir, *id)?;
            // Someone may have started it again meanwhile, and `down` would no longer find it.
            Process { dir }.signal(Signal::KILL)?;
        }
        self.drop_contacts(ids)?;
        if prepared.is_empty() {
            return Ok(());
        }
        // A node that has read of them would wait for them after a crash, until it reads the file again.
        let contacts = read_contacts(&self.dir.join(CONTACTS))?;
        self.wait(PATIENCE, &[], |health| health.check_prepared(&contacts)).map(drop)
    }

    fn drop_contacts(&self, ids: &[NodeId]) -> Result<()> {
        let mut contacts = read_contacts(&self.dir.join(CONTACTS))?;
        contacts.retain(|node| !ids.contains(&node.id));
        files::write(&self.dir.join(CONTACTS), &contacts_text(&contacts))
    }

    /// Signs an order with [`Self::fleet_keys`] and submits it. Returns the roster's version.
    pub fn order(&self, order: Order) -> Result<u64> {
        let keys = self.fleet_keys()?;
        let restore = ClusterFile::load(self.dir.join(CLUSTER_FILE))?.id_in_orders();
        // The fleet committee's shard may wait for this very order.
        let known = order.is_detached().then(|| self.epoch_for_an_order()).transpose()?;
        let deadline = SystemTime::UNIX_EPOCH.elapsed()? + PATIENCE;
        Ok(ask(&self.dir, PATIENCE, async |client| {
            let epoch_hash = match known {
                Some(hash) => hash,
                None => client.committee(Name::fleet()).await?.epoch.hash(),
            };
            let deadline_ms = deadline.as_millis() as u64;
            let mut signed =
                SignedOrder { restore, ..SignedOrder::unsigned(order, epoch_hash, deadline_ms) };
            let message = signed.message();
            signed.approvals = keys.iter().map(|key| Endorsement::new(key, &message)).collect();
            client.order(signed).await
        })??)
    }

    fn epoch_for_an_order(&self) -> Result<Hash> {
        let epoch = crate::revival::await_order_epoch(&self.dir)?.order_epoch;
        Ok(epoch.context("an order needs most nodes to be up")?.hash())
    }

    /// Returns once the change is complete, and every node that runs here and stays is ready.
    fn change_roster(&self, mut put: Vec<Node>, mut remove: Vec<NodeId>) -> Result<()> {
        let network =
            ask(&self.dir, PATIENCE, async |client| client.confirmed_fleet().await)??.network;
        let joining = put.iter().map(|node| node.id);
        let mut staying = Vec::from_iter(self.running().into_iter().chain(joining));
        staying.retain(|id| !remove.contains(id) && !network.written_off.contains(id));
        // Nodes may have been prepared for a later vote.
        staying.retain(|id| *id < network.next_node || put.iter().any(|node| node.id == *id));
        // The committee may have voted some out already, or never in.
        remove.retain(|id| network.nodes.iter().any(|node| node.id == *id));
        // Others may have been voted in with another copy of that file, and be the only ones to stay.
        files::change_cluster_file(&self.dir, |clients| {
            let is_new = |it: &&Node| clients.nodes.iter().all(|known| known.id != it.id);
            let stays = |it: &&Node| staying.contains(&it.id);
            let new = Vec::from_iter(network.nodes.iter().filter(is_new).filter(stays).cloned());
            clients.add_nodes(&new);
        })?;
        let from_version = network.roster_version;
        let version = match put.is_empty() && remove.is_empty() {
            true => from_version,
            false => {
                let roster = ask(&self.dir, PATIENCE, async |client| Ok(client.roster().await))???;
                put.extend(roster.0.stand_ins_to_list(&network, &put, &remove));
                let joined = put.clone();
                let version = self.order(Order::ChangeRoster { from_version, put, remove })?;
                files::change_cluster_file(&self.dir, |clients| clients.add_nodes(&joined))?;
                version
            }
        };
        let is_done =
            |health: &Health| health.check_moved(version).and(health.check_ready(&staying));
        self.wait(MOVE_PATIENCE, &[], is_done).map(drop)
    }
}
