//! One node's part of the offline migration of data that is older than any level at which a node runs.
//!
//! No store is rewritten, since this release reads every format. The migration only records the operator's
//! word that the directory is the node's disk, and claims it for [`OLDEST_LEVEL`]. Each log then enters that
//! level at its next entry. It goes no higher, since a stale disk that was migrated into a fleet at that level
//! would otherwise raise the fleet.

use crate::command::read_stand_ins;
use crate::config::{Config, read_charter};
use crate::known_peers::KnownPeers;
use crate::{offline, owner};
use anyhow::{Context, Result};
use quorate_crypto::Hash;
use quorate_protocol::fleet::Level;
#[cfg(doc)]
use quorate_protocol::fleet::OLDEST_LEVEL;
use quorate_store::RealDisk;
use std::path::{Path, PathBuf};

/// A stopped node that this release refuses to start until it is migrated.
pub struct OldNode {
    /// Its configuration.
    pub config: Config,
    /// The level at which it last ran.
    pub level: Level,
    /// The number of shards in its network.
    pub shards: u32,
    /// Whether its fleet was restored from a backup.
    pub is_restored: bool,
    config_file: PathBuf,
    fleet: Hash,
}

impl OldNode {
    /// The node that `config_file` configures, unless it needs no migration. This fails if the node runs.
    pub fn find(config_file: &Path) -> Result<Option<Self>> {
        let config = Config::load(config_file)?;
        let (charter, stand_ins) = (read_charter(&config.charter)?, read_stand_ins(&config)?);
        let (dir, id) = (&config.data_dir, config.id);
        let fleet = stand_ins.restore.unwrap_or(charter.network());
        let list = offline::peers_file(&config, config_file);
        let listed = KnownPeers::load(&list, fleet, id)?.data_format;
        let claimed = owner::claimed_level(dir, fleet, id).unwrap_or(0);
        let of_list = owner::is_of_an_old_fleet(listed, claimed).then_some(listed);
        let Some(level) = owner::level_of_old_data(dir, fleet, id)?.or(of_list) else {
            return Ok(None);
        };
        offline::check_user(&config, config_file)?;
        RealDisk::open(dir).with_context(|| format!("stop node {id} before you migrate it"))?;
        let (shards, is_restored) = (charter.shards, config.stand_ins.is_some());
        Ok(Some(Self {
            config,
            level,
            shards,
            is_restored,
            config_file: config_file.into(),
            fleet,
        }))
    }

    /// Migrates it. If the directory cannot be the node's disk, it counts as an empty one, and this says why.
    ///
    /// The word is recorded first, so a migration that is cut short can simply be repeated.
    pub fn migrate(&self) -> Result<Option<anyhow::Error>> {
        let doubt = offline::trust(&self.config, &self.config_file).err();
        owner::migrate(&self.config.data_dir, self.fleet, self.config.id)?;
        Ok(doubt)
    }
}
