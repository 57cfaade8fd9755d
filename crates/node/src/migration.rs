//! One node's part of the offline migration of data that is older than any level at which a node runs.
//!
//! No store is rewritten, since this release reads every format. The migration only records the operator's
//! word that the directory is the node's disk, and claims it for [`OLDEST_LEVEL`]. Each log then enters that
//! level at its next entry. It goes no higher, since a stale disk that was migrated into a fleet at that level
//! would otherwise raise the fleet.
//!
//! Release 0.8.0 left no token in a directory, but each of its starts wrote to the stores, and its list of
//! peers dates the last one. So a directory whose stores are older than that start is an old copy, whatever
//! the operator says. This is the only place where a date has a say, and it can only speak against a directory.

use crate::command::read_stand_ins;
use crate::config::{Config, read_charter};
use crate::known_peers::KnownPeers;
use crate::{data_dir, offline, owner};
use anyhow::{Context, Result, anyhow};
use quorate_core::date_of_start;
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_protocol::fleet::Level;
#[cfg(doc)]
use quorate_protocol::fleet::OLDEST_LEVEL;
use quorate_store::RealDisk;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Some file systems date a file no better.
const COARSEST_DATES: Duration = Duration::from_secs(2);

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
    /// Whether its stores were last written before its last start, so that they are an old copy.
    pub has_missed_a_start: bool,
    known: KnownPeers,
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
        let mut known = KnownPeers::load(&list, fleet, id)?;
        let listed = known.data_format;
        let claimed = owner::claimed_level(dir, fleet, id).unwrap_or(0);
        let of_list = owner::is_of_an_old_fleet(listed, claimed).then_some(listed);
        let Some(level) = owner::level_of_old_data(dir, fleet, id)?.or(of_list) else {
            return Ok(None);
        };
        offline::check_user(&config, config_file)?;
        RealDisk::open(dir).with_context(|| format!("stop node {id} before you migrate it"))?;
        let (shards, is_restored) = (charter.shards, config.stand_ins.is_some());
        known.disk.unnamed_start = unnamed_start(&known, &list);
        let dates = data_dir::last_written(dir)?.zip(known.disk.unnamed_start);
        let has_missed_a_start = !planted!("the-migration-reads-no-date")
            && dates.is_some_and(|(written, started)| written + COARSEST_DATES < started);
        Ok(Some(Self {
            config,
            level,
            shards,
            is_restored,
            has_missed_a_start,
            known,
            config_file: config_file.into(),
            fleet,
        }))
    }

    /// Migrates it. If the directory cannot be the node's disk, it counts as an empty one, and this says why.
    ///
    /// The verdict is recorded first, so a migration that is cut short can simply be repeated.
    pub fn migrate(&self) -> Result<Option<anyhow::Error>> {
        let dir = &self.config.data_dir;
        let doubt = if self.has_missed_a_start {
            data_dir::mark_blank(dir)?;
            Some(anyhow!("its files are older than the node's last start"))
        } else {
            offline::trust(&self.config, &self.config_file).err()
        };
        // A start on this directory will overwrite the date, by which the next one must be judged too.
        if doubt.is_some() && self.known.disk.unnamed_start.is_some() {
            self.known.save(&offline::peers_file(&self.config, &self.config_file))?;
        }
        owner::migrate(dir, self.fleet, self.config.id)?;
        Ok(doubt)
    }
}

/// When release 0.8.0 last started the node, if its list at `path` has named no directory since.
///
/// The start's number may be ahead of its time, and so may the date of a list that was copied.
fn unnamed_start(known: &KnownPeers, path: &Path) -> Option<SystemTime> {
    let numbered = UNIX_EPOCH + Duration::from_millis(date_of_start(known.last_start));
    let written = path.metadata().and_then(|it| it.modified());
    let started = written.map_or(numbered, |it| it.clamp(UNIX_EPOCH, numbered));
    known.disk.unnamed_start.or(known.disk.last_ran_unnamed().then_some(started))
}
