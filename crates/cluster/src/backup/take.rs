//! Backing up a running fleet.

use super::BackupSummary;
use super::contents::{Contents, StoreCopy, blame};
use super::earlier::{ADVICE, Earlier, Irreplaceable, WayBack};
use super::folder::{Checksum, FILES, Folder};
use super::manifest::{Manifest, version_at};
use crate::files::create_private_dir;
use crate::source::{Source, within_rate};
use anyhow::{Context, Result, bail, ensure};
use quorate_client::{ChainError, Client, ClusterFile};
use quorate_core::{BackedUp, Cut, LOG_DIR};
use quorate_crypto::Hash;
use quorate_node::backup::{Listing, StoreKind};
use quorate_protocol::fleet::{Charter, LEVEL, Node, OLDEST_LEVEL};
use quorate_protocol::reply::{FleetView, NodeReport, Progress};
use quorate_protocol::{Failure, NodeId, Refusal, ShardId};
use quorate_store::{Error, SpoiltEntry};
use quorate_witness::STORE_DIR;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::runtime::Handle;

/// Twice the age that a node's report can have.
const PAUSE: Duration = Duration::from_millis(200);
/// A node that fails or lags is passed over in the next attempt, which copies only what is missing.
const ATTEMPTS: usize = 5;
/// How long a node gets to repair a file, or to learn that nobody can.
const REPAIR_TIME: Duration = Duration::from_secs(30);

/// A node, and the shards to take from it.
type Choice = (NodeId, BTreeSet<ShardId>);
type Floors = BTreeMap<ShardId, Progress>;

struct Taker<'a> {
    client: &'a Client,
    runtime: &'a Handle,
    source: Source,
    folder: Folder,
    earlier: Option<Earlier>,
    /// The latest listing of each store that was copied.
    fetched: BTreeMap<(NodeId, StoreKind), Listing>,
    flawed: BTreeSet<Hash>,
    /// Each file of a node gets one more chance after a repair, which costs no attempt.
    repaired: BTreeSet<(NodeId, String)>,
    failed: BTreeSet<NodeId>,
    asked_last: Option<NodeId>,
    /// The nodes that the last attempt chose.
    sources: Vec<Node>,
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
    quorate_node::make_durable([dir]);
    let lock = File::open(dir)?;
    lock.try_lock().with_context(|| format!("another command is using {}", dir.display()))?;
    let earlier = Earlier::open(dir).with_context(|| {
        format!("cannot tell what the backup in {} holds; {ADVICE}", dir.display())
    })?;
    let manifest = earlier.as_ref().map(|it| &it.manifest);
    let is_ours = manifest.is_none_or(|it| it.trust.network == file.network);
    ensure!(is_ours, "{} holds a backup of another network", dir.display());
    earlier.iter().try_for_each(|it| it.check_version(version_at(OLDEST_LEVEL)))?;
    let folder = Folder::new(dir);
    folder.remove_leftovers(manifest)?;
    let mut taker = Taker {
        client,
        runtime,
        source: Source::new(file)?,
        folder,
        earlier,
        fetched: BTreeMap::new(),
        flawed: BTreeSet::new(),
        repaired: BTreeSet::new(),
        failed: BTreeSet::new(),
        asked_last: None,
        sources: Vec::new(),
    };
    let (mut outcome, mut attempts) = (taker.attempt(), 1);
    while let Err(why) = &outcome
        && !why.is::<Irreplaceable>()
        && !why.is::<WayBack>()
        && attempts < ATTEMPTS + taker.repaired.len()
    {
        taker.prepare_to_retry(why);
        (outcome, attempts) = (taker.attempt(), attempts + 1);
    }
    let manifest = outcome.with_context(|| format!("cannot back up to {}", dir.display()))?;
    let summary = BackupSummary::of(&manifest, |stamp| taker.folder.drafts().contains_key(stamp));
    taker.folder.commit(manifest, taker.earlier.as_ref().map(|it| &it.manifest))?;
    // This is only for the metrics, so the backup stands if no node hears of it.
    _ = taker.sources.iter().any(|node| taker.source.report_backup(node).is_ok());
    Ok(summary)
}

impl Taker<'_> {
    fn attempt(&mut self) -> Result<Manifest> {
        let taken_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let fleet = self.survey()?;
        let first_version = self.version_for(&fleet)?;
        let (roster, trust) = within_rate(
            || self.runtime.block_on(self.client.roster_of(&fleet)),
            |it| matches!(it, Err(ChainError::Failure(why)) if is_over_rate(why)),
        )?;
        let (chosen, charter) = (self.choose(&fleet)?, &roster.charter);
        let sources = chosen.iter().map(|(node, _)| entry(&fleet, *node).cloned());
        self.sources = sources.collect::<Result<_>>()?;
        let floors = self.read_floors(&fleet, &chosen)?;
        // By now the followers have applied as much.
        std::thread::sleep(PAUSE);

        self.fetched.retain(|(source, _), _| chosen.iter().any(|(node, _)| node == source));
        let (mut logs, mut shards) = (Vec::new(), Vec::new());
        for (node, wanted) in chosen {
            let mut listing = self.fetch(&fleet, node, StoreKind::Log)?;
            listing.cuts.retain(|cut| wanted.contains(&cut.shard));
            ensure!(listing.cuts.len() == wanted.len(), "node {node} lags behind its shards");
            listing.lost_entries = self.check(&listing, LOG_DIR)?;
            shards.extend(self.read_shards(&listing, charter, &floors)?);
            logs.push(listing);
        }

        // By now the witnesses have the records that were on their way when the logs were copied.
        std::thread::sleep(PAUSE);
        let mut witness = self.fetch(&fleet, logs[0].node, StoreKind::Witness)?;
        witness.lost_entries = self.check(&witness, STORE_DIR)?;
        let ledgers = StoreCopy::open(&self.folder, &witness, STORE_DIR)?.ledgers(charter)?;
        let contents = Contents::new(shards, ledgers, charter)?;
        self.earlier.iter().try_for_each(|it| it.check_ledgers_covered(&contents.ledgers))?;

        // Shards that were cut on either side of a change would name different rosters.
        let access = Some(self.source.access(entry(&fleet, witness.node)?)?);
        let provers = match contents.shards.iter().any(BackedUp::takes_proofs) {
            true => self.source.provers(entry(&fleet, witness.node)?)?,
            false => Vec::new(),
        };
        self.check_shelved(&fleet, &logs, &contents.shards)?;
        self.asked_last = None;
        // An upgrade may have been finished meanwhile.
        let last = self.survey()?;
        let (version, network) = (first_version.max(self.version_for(&last)?), last.network);
        let versions = [roster.version(), network.roster_version];
        ensure!(versions == [fleet.network.roster_version; 2], "the roster has changed meanwhile");
        let ordered = contents.shards.iter().find_map(BackedUp::roster).map(|it| it.version());
        ensure!(
            ordered == Some(roster.version()),
            "the fleet committee's shard has another roster"
        );
        let stamps = logs.iter().chain([&witness]).flat_map(|it| &it.files).map(|file| file.stamp);
        let stamps = BTreeSet::from_iter(stamps);
        let manifest = Manifest {
            version,
            taken_ms,
            network,
            roster: Arc::unwrap_or_clone(roster),
            trust: Arc::unwrap_or_clone(trust),
            logs,
            witness,
            extents: contents.shards.iter().map(BackedUp::extent).collect(),
            checksums: stamps
                .iter()
                .filter_map(|it| Some((*it, self.checksum(it)?.clone())))
                .collect(),
            flawed: &self.flawed & &stamps,
            access,
            provers,
        };
        manifest.check_consistency().map(|()| manifest)
    }

    /// It may take long, so it comes after the copying, which must see the logs and the ledgers of one time.
    fn check_shelved(
        &mut self,
        fleet: &FleetView,
        logs: &[Listing],
        shards: &[BackedUp],
    ) -> Result<()> {
        let Some(earlier) = &self.earlier else { return Ok(()) };
        for Listing { node, cuts, .. } in logs {
            self.asked_last = Some(*node);
            for cut in cuts {
                let read = |shelved| self.source.read_packs(entry(fleet, *node)?, shelved);
                earlier.check_shelved(&shards[cut.shard as usize], read)?;
            }
        }
        Ok(())
    }

    /// Fails if a backup of this fleet must not replace the earlier one.
    fn version_for(&self, fleet: &FleetView) -> Result<u32> {
        let level =
            fleet.reports.iter().filter_map(|it| it.level.try_into().ok()).max().unwrap_or(LEVEL);
        let version = version_at(level.clamp(OLDEST_LEVEL, LEVEL));
        self.earlier.iter().try_for_each(|it| it.check_version(version))?;
        Ok(version)
    }

    /// The checksum of a file that need not be copied again.
    fn checksum(&self, stamp: &Hash) -> Option<&Checksum> {
        self.folder.drafts().get(stamp).or_else(|| self.earlier.as_ref()?.sound.get(stamp))
    }

    /// Reads back the new files. Returns the shards' entries that are damaged everywhere.
    fn check(&mut self, listing: &Listing, dir: &str) -> Result<BTreeSet<(ShardId, u64)>> {
        let copy = StoreCopy::open(&self.folder, listing, dir)?;
        let mut lost = BTreeSet::new();
        for entry in copy.check(|file| self.folder.drafts().contains_key(&file.stamp))? {
            let file = listing.files.iter().find(|file| file.path == entry.path);
            let stamp = file.expect("it was just checked").stamp;
            let mut cuts = listing.cuts.iter().filter(|_| dir == LOG_DIR);
            let cut = cuts.find(|cut| cut.group() == entry.group() && entry.index() <= cut.index);
            let is_needed = copy.store.keeps(&entry) && (cut.is_some() || dir == STORE_DIR);
            match cut.map(|cut| cut.shard) {
                _ if !is_needed => {}
                Some(shard) if self.mend(&stamp, shard, &entry)? => continue,
                Some(shard) if listing.lost_entries.contains(&(shard, entry.index())) => {
                    self.earlier.iter().try_for_each(|it| it.check_lacks(shard, entry.index()))?;
                    lost.insert((shard, entry.index()));
                }
                _ => return Err(blame(listing, entry.into())),
            }
            self.flawed.insert(stamp);
        }
        Ok(lost)
    }

    /// The earlier backup may hold the last good copy of an entry, and hands it on.
    fn mend(&mut self, stamp: &Hash, shard: ShardId, entry: &SpoiltEntry) -> Result<bool> {
        let bytes = self.earlier.as_ref().and_then(|it| it.intact(shard, entry));
        bytes.map_or(Ok(false), |it| self.folder.mend(stamp, entry.offset(), &it).map(|()| true))
    }

    /// What each shard has acknowledged by now. The survey cannot say: it only helps to choose nodes.
    fn read_floors(&mut self, fleet: &FleetView, chosen: &[Choice]) -> Result<Floors> {
        let mut floors = Floors::new();
        for (node, shards) in chosen {
            self.asked_last = Some(*node);
            for &shard in shards {
                let floor = self.source.progress(entry(fleet, *node)?, shard);
                let floor =
                    floor.with_context(|| format!("cannot read shard {shard} through node {node}"));
                floors.insert(shard, floor?);
            }
        }
        Ok(floors)
    }

    fn read_shards(
        &self,
        listing: &Listing,
        charter: &Charter,
        floors: &Floors,
    ) -> Result<Vec<BackedUp>> {
        let copy = StoreCopy::open(&self.folder, listing, LOG_DIR)?;
        let read = |cut: &Cut| {
            let shard = copy.shard(charter, *cut)?;
            ensure!(
                shard.reaches(floors[&cut.shard]),
                "node {} lags behind its shards",
                listing.node
            );
            self.earlier.iter().try_for_each(|it| it.check_covered(&shard, &copy.store))?;
            Ok(shard)
        };
        listing.cuts.iter().map(read).collect()
    }

    /// A node may not know of its damage until its scrubber comes by, so it is told, and asked again.
    fn prepare_to_retry(&mut self, why: &anyhow::Error) {
        let Some(node) = self.asked_last.take() else { return };
        if let Some(Error::Damaged { path, .. }) = why.downcast_ref() {
            let own = self.fetched.values_mut().filter(|listing| listing.node == node);
            own.for_each(|listing| listing.files.retain(|file| file.path != *path));
            self.discard_unlisted();
            if self.have_repaired(node, path).is_ok() && self.repaired.insert((node, path.clone()))
            {
                return;
            }
        }
        self.failed.insert(node);
    }

    fn have_repaired(&self, node: NodeId, path: &str) -> Result<()> {
        let deadline = Instant::now() + REPAIR_TIME;
        self.source.report_damage(entry(&self.survey()?, node)?, path)?;
        std::thread::sleep(PAUSE);
        while !self.survey()?.reports.iter().any(|it| it.node == node && it.damaged == 0) {
            ensure!(Instant::now() < deadline, "node {node} is still damaged");
        }
        Ok(())
    }

    /// The disk may have room for one more copy, and not for one from each attempt.
    fn discard_unlisted(&mut self) {
        let files = self.fetched.values().flat_map(|listing| &listing.files);
        let listed = BTreeSet::from_iter(files.map(|file| file.stamp));
        self.folder.discard(|stamp| !listed.contains(stamp));
    }

    fn survey(&self) -> Result<FleetView> {
        std::thread::sleep(PAUSE);
        let ask = || self.runtime.block_on(self.client.fleet());
        Ok(within_rate(ask, |it| it.as_ref().is_err_and(is_over_rate))?)
    }

    /// Few nodes that hold every shard between them.
    fn choose(&self, fleet: &FleetView) -> Result<Vec<Choice>> {
        let is_whole = |it: &&NodeReport| {
            let is_listed = entry(fleet, it.node).is_ok();
            is_listed && it.witness_sure && it.lacks.is_empty() && it.damaged == 0
        };
        let earlier = self.earlier.iter().flat_map(|it| it.manifest.listings());
        let known = BTreeSet::from_iter(earlier.chain(self.fetched.values()).map(|it| it.node));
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
                    // A balancer may keep this client to one node.
                    let is_sure = !self.failed.is_empty() && self.source.has_met(*node);
                    (!self.failed.contains(node), is_sure, known.contains(node), shards.len())
                });
            let Some((node, shards)) = best else { bail!("no ready node holds shard {first}") };
            left.retain(|shard| !shards.contains(shard));
            chosen.push((node, shards.into_iter().map(|shard| shard as ShardId).collect()));
        }
        Ok(chosen)
    }

    fn fetch(&mut self, fleet: &FleetView, node: NodeId, store: StoreKind) -> Result<Listing> {
        self.asked_last = Some(node);
        let earlier = self.earlier.iter().filter_map(|it| it.manifest.listing_of(node, store));
        let listed = earlier.chain(self.fetched.get(&(node, store))).flat_map(|it| &it.files);
        let held = listed.map(|it| it.stamp).filter(|it| self.checksum(it).is_some()).collect();
        let mut copy = || {
            let (listing, mut bytes) = self.source.fetch(entry(fleet, node)?, store, &held)?;
            self.fetched.insert((node, store), listing.clone());
            self.discard_unlisted();
            for file in listing.files.iter().filter(|it| !held.contains(&it.stamp)) {
                self.folder.receive(file, &mut bytes)?;
            }
            anyhow::Ok(listing)
        };
        copy().with_context(|| format!("cannot copy from node {node}"))
    }
}

fn is_over_rate(failure: &Failure) -> bool {
    matches!(failure, Failure::Refused(Refusal::LimitReached { .. }))
}

fn entry(fleet: &FleetView, node: NodeId) -> Result<&Node> {
    fleet.network.nodes.iter().find(|it| it.id == node).context("it has left")
}
