//! Making a new cluster's directory from a backup.

use super::contents::{Contents, StoreCopy};
use super::folder::Folder;
use super::manifest::Manifest;
use super::{BackupSummary, lock_for_reading, read_chains, side_by_side};
use super::{Suspects, check_fleet_is_off};
use crate::access::Access;
use crate::files::{self, *};
use crate::fleet_file::FleetFile;
use crate::founding::Newcomer;
use crate::{layout, machines};
use anyhow::{Context, Result, ensure};
use quorate_buckets::ShelfFile;
use quorate_client::ClusterFile;
use quorate_core::{BackedUp, LOG_DIR, StandIn, StandIns};
use quorate_crypto::{Hash, PublicKey};
use quorate_node::backup::Listing;
use quorate_node::config::{Config, read_toml};
use quorate_protocol::fleet::{Node, Roster, check_leading_zones};
use quorate_protocol::proof::{ProofError, Trust};
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{Link, Name, NodeId};
use quorate_store::{BulkReader, Options, RealDisk, Store, remove_twins, write_bulk};
use quorate_witness::STORE_DIR;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

/// The links that the backup lacks, by committee.
type Later = BTreeMap<Name, (Vec<Arc<Link>>, Vec<quorate_protocol::Birth>)>;

/// Writes a local cluster into `out`, or with a `fleet` file a directory for each machine. Returns
/// what to tell the operator. On an error, nothing is left of it.
///
/// The fleet committee's keys may be gone, and nothing else could then lift the hold. So whoever
/// restores, and has every new node's key anyway, may `close_proving` in its place.
pub fn restore(
    from: &Path,
    out: &Path,
    chains: &[PathBuf],
    after: &[PathBuf],
    fleet: Option<&Path>,
    shelf: Option<&Path>,
    close_proving: bool,
) -> Result<String> {
    let is_vacant = fs::read_dir(out).map_or(!out.exists(), |mut it| it.next().is_none());
    ensure!(is_vacant, "{} is not empty", out.display());
    ensure!(can_be_replaced(out), cannot_replace(out));
    let (_lock, folder) = (lock_for_reading(from)?, Folder::new(from));
    let mut manifest = Manifest::load(from)?;
    if close_proving {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let old = manifest.network.nodes.clone();
        runtime.block_on(check_fleet_is_off(old, Suspects::AllBut(None)))?;
    }
    let Contents { mut shards, ledgers } = Contents::read(&folder, &manifest)?;
    let stored = shards.iter().find_map(BackedUp::roster).context("no shard holds the roster")?;
    // Only a roster that is made from its orders plans as the nodes' own do.
    let first = manifest.roster.charter.roster();
    let roster = manifest.roster.orders.iter().try_fold(first, |it, next| it.apply(&next.order))?;
    ensure!(stored.version() == roster.version(), "its shards have another roster");
    ensure!(
        shelf.is_some() || roster.shelf().is_none(),
        "the backup's old payloads and certificates are on a shelf; give its file with --shelf"
    );
    if let Some((path, terms)) = shelf.zip(roster.shelf())
        // A fleet's machines may have that file, and this one not.
        && (fleet.is_none() || path.exists())
    {
        super::shelf::check_key(&ShelfFile::load(path)?, terms)?;
    }
    let successors = learn_of_successors(&mut manifest, after)?;
    let trust = Trust {
        nodes: [&manifest.trust.nodes[..], &successors].concat(),
        ..manifest.trust.clone()
    };
    let later = later_links(&trust, &shards, chains)?;

    let parent = std::path::absolute(out)?.with_file_name("");
    fs::create_dir_all(&parent)?;
    let (_draft_lock, draft) = draft_beside(out, &parent)?;
    let restore = Hash(rand::random());
    let (network, homes) =
        write_nodes(&manifest, &roster, &successors, restore, draft.path(), fleet, close_proving)?;
    if let Some(shelf) = shelf.map(std::path::absolute).transpose()? {
        for path in homes.iter().map(|(id, home)| node_dir(home, *id).join(NODE_CONFIG)) {
            let config = Config { shelf_file: Some(shelf.clone()), ..read_toml(&path)? };
            files::write(&path, &toml::to_string(&config)?)?;
        }
    }
    let data = |id: &NodeId| node_dir(&homes[id], *id).join(NODE_DATA);

    // Each source first gets its own files back. That is one replica of every shard.
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    for listing in &manifest.logs {
        let dir = data(&listing.node);
        let disk = StoreCopy::open(&folder, listing, LOG_DIR)?.disk;
        let files =
            disk.places.iter().map(|(path, place)| (place.clone(), Path::new(path).file_name()));
        copy_files(files.filter_map(|(place, name)| Some((place, name?.into()))), &dir, LOG_DIR)?;
        let mut store = open_log(dir)?;
        let kept = BTreeSet::from_iter(listing.cuts.iter().map(|cut| cut.group()));
        let others = Vec::from_iter(store.groups().filter(|group| !kept.contains(group)));
        others.into_iter().for_each(|group| store.drop_group(group));
        for cut in &listing.cuts {
            let shard = &mut shards[cut.shard as usize];
            shard.declare_restored(&mut store, &roster, manifest.taken_ms..now_ms)?;
            let count = manifest.roster.charter.shards;
            for (name, (links, births)) in
                later.iter().filter(|(name, _)| name.shard(count) == cut.shard)
            {
                for link in links {
                    let proved = shard.prove(&mut store, link, births)?;
                    proved.with_context(|| format!("the chain of {name} is refused"))?;
                }
            }
        }
        store.flush()?;
    }
    let witness = manifest.witness.node;
    let ends = Vec::from_iter(shards.iter().map(BackedUp::ledger));
    ledgers.copy_to(Arc::new(RealDisk::open(data(&witness))?), &ends)?;

    // Files are copied fastest, so each node starts from those of the source that has most of its shards.
    let placed = |listing: &Listing, node| {
        let cuts = listing.cuts.iter().filter(|cut| roster.planned(cut.shard).contains(&node));
        Vec::from_iter(cuts.map(|cut| cut.group()))
    };
    let closest = |node| {
        let shared = |listing: &&Listing| (listing.node == node, placed(listing, node).len());
        manifest
            .logs
            .iter()
            .max_by_key(shared)
            .filter(|it| shared(it) > (false, 0))
            .map(|it| it.node)
    };
    for id in homes.keys() {
        let log = closest(*id).map(|source| (source, LOG_DIR));
        for (source, store) in log.into_iter().chain([(witness, STORE_DIR)]) {
            if source != *id {
                let entries = fs::read_dir(data(&source).join(store))?;
                let files = entries.map(|entry| entry.map(|it| (it.path(), it.file_name().into())));
                copy_files(files.collect::<Result<Vec<_>, _>>()?, &data(id), store)?;
            }
        }
    }
    for id in homes.keys() {
        let first = closest(*id);
        for listing in manifest.logs.iter().filter(|it| Some(it.node) != first) {
            let groups = placed(listing, *id);
            if !groups.is_empty() {
                let (mut store, source) = (open_log(data(id))?, open_log(data(&listing.node))?);
                for group in groups {
                    store.copy_group(&source, group)?;
                    let is_whole = store.is_whole(group) || !source.is_whole(group);
                    ensure!(
                        is_whole,
                        "cannot copy a history of node {} to node {id}",
                        listing.node
                    );
                }
            }
        }
    }
    for (id, home) in &homes {
        // A store without twins takes its files for inherited, and goes on at a number of its own.
        remove_twins(&RealDisk::open(data(id))?, LOG_DIR)?;
        open_log(data(id))?.flush()?;
        let config = node_dir(home, *id).join(NODE_CONFIG);
        quorate_node::introduce_restored(&config, &data(id), restore, *id, &network)?;
    }
    rustix::fs::syncfs(File::open(draft.path())?)?;
    fs::rename(draft.path(), out).with_context(|| cannot_replace(out))?;
    File::open(parent)?.sync_all()?;
    Ok(report(&manifest, &later, close_proving) + &advise_on_zones(&roster, &network.nodes))
}

/// Only the fleet committee can change the leading zones, since every node plans by the roster's orders.
fn advise_on_zones(roster: &Roster, nodes: &[Node]) -> String {
    check_leading_zones(roster.leading_zones(), nodes).err().map_or_else(String::new, |why| {
        format!("\nThe backup's leading zones do not fit the new nodes: {why}. Name others with `quorate fleet leading-zones`.")
    })
}

/// A restore that is killed leaves its draft, with keys and data. So that is in plain sight, and the next one removes it.
fn draft_beside(out: &Path, parent: &Path) -> Result<(File, tempfile::TempDir)> {
    let prefix = format!("{}.unfinished-restore-", out.file_name().unwrap_or_default().display());
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(&prefix)
            && entry.file_type()?.is_dir()
            && File::open(entry.path()).is_ok_and(|it| it.try_lock().is_ok())
        {
            fs::remove_dir_all(entry.path())?;
        }
    }
    let draft = tempfile::Builder::new().prefix(&prefix).tempdir_in(parent)?;
    let lock = File::open(draft.path())?;
    // Where a directory cannot be locked, no draft is removed either.
    _ = lock.try_lock();
    Ok((lock, draft))
}

/// It spares the copying where the last rename is sure to fail.
fn can_be_replaced(out: &Path) -> bool {
    let (Ok(own), Ok(parent)) = (fs::symlink_metadata(out), fs::metadata(out.join(".."))) else {
        return true;
    };
    own.is_dir() && own.dev() == parent.dev() && out.file_name().is_some()
}

fn cannot_replace(out: &Path) -> String {
    format!(
        "cannot replace {}; if it is a mount point, a link or the working directory, name a new directory inside it",
        out.display()
    )
}

fn copy_files(
    files: impl IntoIterator<Item = (PathBuf, PathBuf)>,
    data: &Path,
    store: &str,
) -> Result<()> {
    let to = data.join(store);
    create_private_dir(&to)?;
    let copied = side_by_side(Vec::from_iter(files), |(from, name)| {
        let copy = || {
            let mut reader = BulkReader::open(&from)?;
            let size = reader.size()?;
            write_bulk(&to.join(name), &mut reader, size)
        };
        copy().with_context(|| format!("cannot copy {}", from.display()))
    });
    copied.into_iter().collect()
}

fn open_log(data: PathBuf) -> Result<Store> {
    let options = Options { opening: rand::random(), ..Options::default() };
    Ok(Store::open(Arc::new(RealDisk::open(data)?), LOG_DIR, options)?.0)
}

/// Returns the nodes of fleets that were restored from this backup before, for which nothing in the
/// backup vouches. A key that one of their files distrusts stays distrusted.
fn learn_of_successors(manifest: &mut Manifest, files: &[PathBuf]) -> Result<Vec<PublicKey>> {
    let mut keys = Vec::new();
    for path in files {
        let file = ClusterFile::load(path)?;
        ensure!(file.network == manifest.trust.network, "{} is of another network", path.display());
        let is_restored =
            manifest.trust.nodes.iter().all(|key| file.nodes.iter().all(|it| it.key != *key));
        ensure!(
            is_restored,
            "{} lists nodes of the backup, so it is of no restored fleet",
            path.display()
        );
        let retired = file.retired_keys.iter().filter(|key| !manifest.trust.nodes.contains(key));
        keys.extend(file.nodes.iter().map(|node| &node.key).chain(retired));
        for key in file.distrusted_keys {
            if !manifest.trust.distrusted.contains(&key) {
                manifest.trust.distrusted.push(key);
            }
        }
    }
    keys.retain(|key| !manifest.trust.distrusted.contains(key));
    Ok(keys)
}

fn later_links(trust: &Trust, shards: &[BackedUp], paths: &[PathBuf]) -> Result<Later> {
    let mut later = Later::new();
    for path in paths {
        for chain in read_chains(path, trust).map_err(advise_after)? {
            let name = chain.links[0].epoch().committee();
            let stored = shards[name.shard(shards.len() as u32) as usize].epoch(name);
            let (held, links) = (stored.as_ref().map_or(0, |it| it.number()), later.entry(name));
            let (links, births) = links.or_default();
            let known = stored.iter().chain(links.iter().map(|link| link.epoch()));
            for epoch in known {
                let (number, file) = (epoch.number(), path.display());
                let agrees =
                    chain.links.get(number as usize - 1).is_none_or(|it| it.epoch() == epoch);
                ensure!(agrees, "{file} has another epoch {number} of {name}");
            }
            let have = held as usize + links.len();
            links.extend(chain.links.into_iter().skip(have));
            births.extend(chain.births);
        }
    }
    later.retain(|_, (links, _)| !links.is_empty());
    Ok(later)
}

fn advise_after(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(ProofError::Receipt) => error.context(
            "if the chain was saved on a fleet that was restored from this backup, give its cluster.toml to --after",
        ),
        _ => error,
    }
}

/// Gives every node of the roster a stand-in, and returns their map and the directory that holds each.
fn write_nodes(
    manifest: &Manifest,
    roster: &Roster,
    successors: &[PublicKey],
    restore: Hash,
    out: &Path,
    fleet: Option<&Path>,
    has_closed_proving: bool,
) -> Result<(NetworkView, BTreeMap<NodeId, PathBuf>)> {
    let (charter, mut homes) = (&manifest.roster.charter, BTreeMap::new());
    // Only these ran after the backup. A node that had left cannot know of a later epoch.
    let NetworkView { nodes, written_off, .. } = &manifest.network;
    let running = nodes.iter().filter(|node| !written_off.contains(&node.id)).map(|node| &node.key);
    // If the backup's own fleet was still on hold, epochs of the fleet before it may yet be proved.
    let inherited = manifest.provers.iter().filter(|key| manifest.trust.accepts(key));
    let earlier = Some(Trust {
        nodes: running.chain(inherited).chain(successors).copied().collect(),
        ..manifest.trust.clone()
    });
    let is_stand_in = |node: &&Node| manifest.roster.entries().all(|it| it != *node);
    let empty = StandIns {
        restore: Some(restore),
        earlier_stand_ins: nodes.iter().filter(is_stand_in).cloned().collect(),
        earlier,
        has_closed_proving,
        ..StandIns::default()
    };
    let nodes = if let Some(path) = fleet {
        let fleet: FleetFile = read_toml(path)?;
        let mut machines = fleet.newcomers(path, 0)?;
        machines::nodes(&machines, &[])?;
        let newcomers = Vec::from_iter(machines.iter_mut().flat_map(|(_, newcomers)| newcomers));
        let nodes = stand_in(manifest, empty, newcomers, machines::cluster_file(charter), out)?;
        if !fleet.allow_crowding {
            let zones =
                || layout::check_zones_of_stand_ins(roster, &manifest.network.nodes, &nodes);
            layout::check_spread(roster, &nodes).and_then(|()| zones()).context(
                "the nodes take the roster's numbers in the file's order, and replicas stay with their numbers",
            )?;
        }
        let access = Access::with_new_token(manifest.access.clone(), out)?;
        machines::write_with_new_authority(&fleet, &machines, charter, &access, out)?;
        for (host, newcomers) in &machines {
            homes.extend(newcomers.iter().map(|it| (it.node.id, out.join(MACHINES).join(host))));
        }
        nodes
    } else {
        let zones = Vec::from_iter(manifest.network.nodes.iter().map(|node| node.zone.clone()));
        let mut newcomers = Newcomer::local(0, zones.len() as u32, &zones)?;
        let (mut clients, mut template) = (ClusterFile::new(charter), Config::default());
        if let Some(list) = manifest.access.clone().filter(|it| !it.credentials.is_empty()) {
            let access = Access::with_new_token(Some(list), out)?;
            access.write(out)?;
            (clients.token_file, template) = (Some(TOKEN.into()), access.config());
        }
        let nodes = stand_in(manifest, empty, newcomers.iter_mut().collect(), clients, out)?;
        newcomers.iter().try_for_each(|it| it.write(out, &template))?;
        homes.extend(nodes.iter().map(|node| (node.id, out.to_owned())));
        nodes
    };
    for (id, home) in &homes {
        quorate_node::claim_data_dir(&node_dir(home, *id).join(NODE_DATA), restore, *id)?;
    }
    Ok((NetworkView { nodes, ..manifest.network.clone() }, homes))
}

/// Gives the newcomers the roster's numbers, in order, and writes the files that say so.
fn stand_in(
    manifest: &Manifest,
    mut stand_ins: StandIns,
    newcomers: Vec<&mut Newcomer>,
    mut clients: ClusterFile,
    out: &Path,
) -> Result<Vec<Node>> {
    let Manifest { network, roster, trust, .. } = manifest;
    let (have, need) = (newcomers.len(), network.nodes.len());
    ensure!(have == need, "the fleet file has {have} nodes, and the backup's roster has {need}");
    let listed = roster.entries().map(|node| node.id);
    let gone = listed.filter(|id| network.nodes.iter().all(|it| it.id != *id));
    stand_ins.gone = gone.collect();
    let known = roster.entries().chain(&network.nodes).map(|node| &node.key);
    let known = BTreeSet::from_iter(known.chain(&trust.nodes).chain(&trust.distrusted));
    for (Newcomer { node, .. }, old) in newcomers.into_iter().zip(&network.nodes) {
        let key = node.key;
        ensure!(!known.contains(&key), "{key} is a key of the old fleet; give each node a new one");
        node.id = old.id;
        let replaces = roster.entries().filter(|it| it.id == old.id).cloned().collect();
        stand_ins.nodes.insert(old.id, StandIn { node: node.clone(), replaces });
    }
    let nodes = Vec::from_iter(stand_ins.nodes.values().map(|it| it.node.clone()));
    (clients.nodes, clients.distrusted_keys) = (Vec::new(), trust.distrusted.clone());
    clients.restore = stand_ins.restore;
    clients.add_nodes(&nodes);
    let earlier = stand_ins.earlier.iter().flat_map(|it| &it.nodes);
    clients.retire(trust.nodes.iter().chain(earlier).copied());
    files::write(&out.join(CLUSTER_FILE), &clients.to_toml())?;
    files::write_json(&out.join(CHARTER), &roster.charter)?;
    files::write(&out.join(CONTACTS), &quorate_node::config::contacts_text(&nodes))?;
    files::write_json(&out.join(STAND_INS), &stand_ins).map(|()| nodes)
}

fn report(manifest: &Manifest, later: &Later, has_closed_proving: bool) -> String {
    let taken = SystemTime::UNIX_EPOCH + std::time::Duration::from_millis(manifest.taken_ms);
    let mut text = format!(
        "Restored network {} as of {}, on {} new nodes.\n",
        manifest.trust.network,
        humantime::format_rfc3339_seconds(taken),
        manifest.network.nodes.len()
    );
    for link in later.values().filter_map(|(links, _)| links.last()) {
        let epoch = link.epoch();
        text += &format!("  {} is brought up to epoch {}\n", epoch.committee(), epoch.number());
    }
    for missing in BackupSummary::of(manifest, |_| false).missing {
        text += &format!("  the backup lacks {missing}, which no node had\n");
    }
    let named = manifest.access.iter().flat_map(|it| it.credentials.keys());
    for name in named.filter(|name| name.as_str() != quorate_server::DEFAULT_CREDENTIAL) {
        text += &format!("  the credential {name} has a new token, in {TOKENS}/{name}\n");
    }
    text += "Decisions and proposals that had not ended by then read `interrupted`.\n\
        A revocation may be lost, so each committee's approvals are held until it pardons `lost`.\n\
        Any other committee that rotated since is back at its old epoch, removed keys included. ";
    text + if has_closed_proving {
        "Proving is closed, so the fleet takes new requests from its first start. Start it only once the \
        old fleet is off for good."
    } else {
        "So the fleet takes nothing new yet. Give each later chain to `quorate committee prove`, make sure \
        that the old fleet is off for good, and then have the fleet committee run `quorate fleet close-proving`. \
        If its keys are gone, restore again with --close-proving."
    }
}
