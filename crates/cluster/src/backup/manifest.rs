//! `backup.json`: what a backup holds, and the checksums of its files.

use super::folder::Checksum;
use anyhow::{Context, Result, bail, ensure};
use quorate_core::Extent;
use quorate_crypto::{Hash, PublicKey};
use quorate_node::backup::{Listed, Listing, StoreKind};
use quorate_protocol::fleet::{LEVEL, Level, RosterHistory};
use quorate_protocol::proof::Trust;
use quorate_protocol::reply::NetworkView;
use quorate_protocol::{Millis, NodeId, checked};
use quorate_server::AccessList;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

pub const MANIFEST: &str = "backup.json";
/// Version 2 added checksums, and 3 `provers`. The files of version 4 may be of level 6, and each
/// later level has the next version.
const VERSION: u32 = version_at(LEVEL);

/// That of a backup of a fleet at this level. The release before cannot read it.
pub const fn version_at(level: Level) -> u32 {
    level as u32 - 2
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub version: u32,
    /// It holds everything that was acknowledged before this time.
    pub taken_ms: Millis,
    pub network: NetworkView,
    pub roster: RosterHistory,
    pub trust: Trust,
    /// Their cuts name each shard once.
    pub logs: Vec<Listing>,
    pub witness: Listing,
    /// By shard. Version 1 has none of the fields from here on.
    #[serde(default)]
    pub extents: Vec<Extent>,
    #[serde(default)]
    pub checksums: BTreeMap<Hash, Checksum>,
    /// Files with an entry that was damaged on the node, and may since have been repaired there.
    #[serde(default)]
    pub flawed: BTreeSet<Hash>,
    #[serde(default)]
    pub access: Option<AccessList>,
    /// If the fleet was restored and still on hold, the keys of lost nodes whose receipts it took.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub provers: Vec<PublicKey>,
}

impl Manifest {
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(MANIFEST);
        // It has no limit but its own size, since years of files take more than any other text may.
        let read = || {
            let file = File::open(&path)?;
            Self::parse(&io::read_to_string((&file).take(file.metadata()?.len()))?)
        };
        read().with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let opened = checked::open::<serde_json::Value>(text)?;
        let version =
            Versioned::deserialize(&opened.value).map_err(checked::Damaged::from)?.version;
        match (version, opened.was_checked) {
            (1, false) | (2..=VERSION, true) => {}
            (2..=VERSION, false) => bail!("it is damaged: it has no checksum"),
            (other, _) => {
                bail!("the backup has version {other}, and this reads 1 to {VERSION}")
            }
        }
        let manifest = Self::deserialize(opened.value).map_err(checked::Damaged::from)?;
        manifest.check_consistency().map(|()| manifest)
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        quorate_node::private::write(&dir.join(MANIFEST), &checked::seal(self))
    }

    /// Release 0.2.0 wrote none.
    pub fn has_checksums(&self) -> bool {
        self.version > 1
    }

    /// The roster is signed, so it vouches for what a restore takes from the map.
    pub fn check_consistency(&self) -> Result<()> {
        let Self { network, roster, trust, .. } = self;
        trust.extended(roster)?;
        let nodes = roster.nodes();
        let mut places = network.nodes.iter().zip(&nodes);
        let mut sources = self.listings().map(|listing| listing.node);
        let is_consistent = network.network == trust.network
            && network.roster_version == roster.version()
            && network.shards.len() == roster.charter.shards as usize
            && Some(network.next_node) == roster.entries().map(|it| it.id.saturating_add(1)).max()
            && network.nodes.len() == nodes.len()
            && places.all(|(mapped, listed)| mapped.id == listed.id)
            && sources.all(|id| nodes.iter().any(|node| node.id == id));
        ensure!(is_consistent, "it is damaged: its map of the fleet does not match its roster");
        Ok(())
    }

    /// Gives a file another stamp.
    pub fn rename(&mut self, old: &Hash, new: Hash) {
        let files = self.logs.iter_mut().chain([&mut self.witness]).flat_map(|it| &mut it.files);
        files.filter(|it| it.stamp == *old).for_each(|it| it.stamp = new);
        let checksum = self.checksums.remove(old);
        self.checksums.extend(checksum.map(|it| (new, it)));
        if self.flawed.remove(old) {
            self.flawed.insert(new);
        }
    }

    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.logs.iter().chain([&self.witness])
    }

    pub fn listing_of(&self, node: NodeId, store: StoreKind) -> Option<&Listing> {
        let listings = match store {
            StoreKind::Log => &self.logs,
            StoreKind::Witness => std::slice::from_ref(&self.witness),
        };
        listings.iter().find(|listing| listing.node == node)
    }

    pub fn files(&self) -> impl Iterator<Item = &Listed> {
        self.listings().flat_map(|listing| &listing.files)
    }
}
