//! Backing up a running fleet.

use super::source::Source;
use super::*;
use crate::files::create_private_dir;
use anyhow::bail;
use quorate_client::{Client, ClusterFile};
use quorate_node::backup::{StoreKind, Wanted};
use quorate_protocol::reply::{FleetView, NodeReport};
use quorate_protocol::{NodeId, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::time::{Duration, SystemTime};
use tokio::runtime::Handle;

/// Twice the age that a node's report can have.
const PAUSE: Duration = Duration::from_millis(200);
/// A node that fails or lags is passed over in the next attempt, which copies only what is missing.
const ATTEMPTS: usize = 5;

struct Taker<'a> {
    dir: &'a Path,
    client: &'a Client,
    runtime: &'a Handle,
    source: Source,
    /// The files that an earlier backup has checked, and the nodes that they came from.
    checked: BTreeSet<Hash>,
    earlier_sources: BTreeSet<NodeId>,
    fetched: BTreeMap<NodeId, BTreeSet<Hash>>,
    failed: BTreeSet<NodeId>,
    asked_last: Vec<NodeId>,
}

/// Makes a backup in `dir`, or brings the one there up to date. It blocks, while `runtime` runs
/// the client.
pub fn take_backup(
    file: &ClusterFile,
    client: &Client,
    runtime: &Handle,
    dir: &Path,
) -> Result<BackupSummary> {
    create_private_dir(&dir.join(FILES))?;
    let lock = File::open(dir)?;
    lock.try_lock().with_context(|| format!("another backup is writing to {}", dir.display()))?;
    let earlier = dir.join(MANIFEST).exists().then(|| Manifest::load(dir)).transpose()?;
    let is_ours = earlier.as_ref().is_none_or(|it| it.trust.network == file.network);
    ensure!(is_ours, "{} holds a backup of another network", dir.display());
    let listings = || earlier.iter().flat_map(Manifest::listings);
    let stamps = listings().flat_map(|listing| &listing.files).map(|file| file.stamp);
    let mut taker = Taker {
        dir,
        client,
        runtime,
        source: Source::new(file)?,
        checked: stamps.filter(|stamp| file_path(dir, stamp).exists()).collect(),
        earlier_sources: listings().map(|listing| listing.node).collect(),
        fetched: BTreeMap::new(),
        failed: BTreeSet::new(),
        asked_last: Vec::new(),
    };
    let mut outcome = taker.attempt();
    for _ in 1..ATTEMPTS {
        if outcome.is_err() {
            taker.pass_over_last_sources();
            outcome = taker.attempt();
        }
    }
    let manifest = outcome?;
    File::open(dir.join(FILES))?.sync_all()?;
    quorate_node::private::write(&dir.join(MANIFEST), &serde_json::to_string(&manifest)?)?;
    lock.sync_all()?;
    remove_unnamed(dir, &manifest)?;
    Ok(manifest.summary(|stamp| !taker.checked.contains(stamp)))
}

impl Taker<'_> {
    fn attempt(&mut self) -> Result<Manifest> {
        let taken_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let fleet = self.survey()?;
        let floors = committed(&fleet)?;
        let (roster, trust) = self.runtime.block_on(self.client.roster())?;
        std::thread::sleep(PAUSE);

        let mut logs = Vec::new();
        for (node, shards) in self.choose(&fleet)? {
            let mut listing = self.fetch(&fleet, node, StoreKind::Log)?;
            listing.cuts.retain(|cut| shards.contains(&cut.shard));
            let is_current = listing.cuts.len() == shards.len()
                && listing.cuts.iter().all(|cut| (cut.lineage, cut.index) >= floors[&cut.shard]);
            ensure!(is_current, "node {node} lags behind its shards");
            logs.push(listing);
        }
        let unchecked = |stamp: &Hash| !self.checked.contains(stamp);
        let heads = heads(&read_shards(self.dir, &roster, &logs, unchecked)?);

        // By now the witnesses have the records that were on their way when the logs were copied.
        std::thread::sleep(PAUSE);
        let witness = self.fetch(&fleet, logs[0].node, StoreKind::Witness)?;
        let unchecked = |stamp: &Hash| !self.checked.contains(stamp);
        let ledgers = read_ledgers(self.dir, &witness, &heads, unchecked)?;
        ensure!(ledgers.is_some(), "the ledgers on node {} lag behind the logs", witness.node);

        // Shards that were cut on either side of a change would name different rosters.
        let network = self.survey()?.network;
        let versions = [roster.version(), network.roster_version];
        ensure!(versions == [fleet.network.roster_version; 2], "the roster has changed meanwhile");
        let (roster, trust) = (Arc::unwrap_or_clone(roster), Arc::unwrap_or_clone(trust));
        Ok(Manifest { version: VERSION, taken_ms, network, roster, trust, logs, witness })
    }

    /// A node that was paused may first answer with the report that it had before, so this asks twice.
    fn survey(&self) -> Result<FleetView> {
        std::thread::sleep(PAUSE);
        self.runtime.block_on(self.client.fleet())?;
        Ok(self.runtime.block_on(self.client.fleet())?)
    }

    /// Few nodes that hold every shard between them, and the shards to take from each.
    fn choose(&self, fleet: &FleetView) -> Result<Vec<(NodeId, BTreeSet<ShardId>)>> {
        let is_whole = |it: &&NodeReport| it.witness_sure && it.lacks.is_empty() && it.damaged == 0;
        let (mut left, mut chosen) = (BTreeSet::from_iter(0..fleet.network.shards.len()), vec![]);
        while let Some(first) = left.first() {
            let offers = fleet.reports.iter().filter(is_whole).map(|report| {
                let votes =
                    |shard: usize| fleet.network.shards[shard].replicas.contains(&report.node);
                let sure = report.replicas.iter().filter(|it| it.sure).map(|it| it.shard as usize);
                (
                    report.node,
                    BTreeSet::from_iter(sure.filter(|it| left.contains(it) && votes(*it))),
                )
            });
            let best =
                offers.filter(|(_, shards)| !shards.is_empty()).max_by_key(|(node, shards)| {
                    (!self.failed.contains(node), self.earlier_sources.contains(node), shards.len())
                });
            let Some((node, shards)) = best else { bail!("no ready node holds shard {first}") };
            left.retain(|shard| !shards.contains(shard));
            chosen.push((node, shards.into_iter().map(|shard| shard as ShardId).collect()));
        }
        Ok(chosen)
    }

    fn fetch(&mut self, fleet: &FleetView, node: NodeId, store: StoreKind) -> Result<Listing> {
        self.asked_last.push(node);
        let entry = fleet.network.nodes.iter().find(|it| it.id == node);
        let fetched = self.fetched.entry(node).or_default();
        let wanted = Wanted { store, held: &self.checked | fetched };
        let listing = self.source.fetch(entry.context("it has left")?, &wanted, self.dir)?;
        fetched.extend(listing.files.iter().map(|file| file.stamp));
        Ok(listing)
    }

    fn pass_over_last_sources(&mut self) {
        self.failed.extend(self.asked_last.drain(..));
    }
}

/// How far each shard's log has been committed, by the word of a leader that serves it.
fn committed(fleet: &FleetView) -> Result<BTreeMap<ShardId, (u32, u64)>> {
    let mut applied = BTreeMap::new();
    for leader in fleet.reports.iter().flat_map(|it| &it.replicas).filter(|it| it.serving) {
        let most = applied.entry(leader.shard).or_default();
        *most = leader.applied.max(*most);
    }
    let in_roster = |id: &NodeId| fleet.network.nodes.iter().any(|node| node.id == *id);
    let floors = (0..).zip(&fleet.network.shards).map(|(shard, view)| {
        ensure!(view.replicas.iter().all(in_roster), "shard {shard} still needs a removed node");
        let index = applied.get(&shard).with_context(|| format!("shard {shard} does not serve"))?;
        Ok((shard, (view.lineage, *index)))
    });
    floors.collect()
}

/// Deletes only what a backup could have written.
fn remove_unnamed(dir: &Path, manifest: &Manifest) -> Result<()> {
    let files = manifest.listings().flat_map(|listing| &listing.files);
    let named = BTreeSet::from_iter(files.map(|file| file.stamp));
    for entry in fs::read_dir(dir.join(FILES))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(".tmp") || name.parse().is_ok_and(|stamp| !named.contains(&stamp)) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
