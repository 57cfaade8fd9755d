//! What an operator can do to a node's data directory in place of running the node.

use crate::command::{Args, read_stand_ins};
use crate::config::{Config, read_charter};
use crate::known_peers::{self, KnownPeers};
use crate::{data_dir, inspect, own_disk, owner};
use anyhow::{Result, ensure};
use quorate_core::directory::{Contents, judge};
use quorate_core::{Stop, give_up};
use quorate_protocol::ShardId;
use quorate_store::Disk;
use rustix::process::geteuid;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub fn give_up(
    config: &Config,
    args: &Args,
    shard: ShardId,
    side: &str,
    what: impl FnOnce(Arc<dyn Disk>, ShardId) -> Result<Option<u64>, Stop>,
) -> Result<()> {
    let dir = config.data_dir.display();
    match change_disk(config, args, &[shard], |disk, _| Ok(what(disk, shard)?))? {
        Some(cut) => {
            _ = writeln!(
                io::stdout(),
                "gave up shard {shard} {side} record {cut}. The store as it was is set aside in {dir}. \
             This disk counts as lost until the node is ready"
            )
        }
        None => {
            _ = writeln!(
                io::stdout(),
                "nothing keeps shard {shard} from starting, so nothing was given up"
            )
        }
    }
    Ok(())
}

pub fn accept_empty(config: &Config, args: &Args) -> Result<()> {
    check_user(config, &args.config)?;
    let (dir, id, path) = (&config.data_dir, config.id, peers_file(config, &args.config));
    let (stand_ins, charter) = (read_stand_ins(config)?, read_charter(&config.charter)?);
    let fleet = stand_ins.restore.unwrap_or(charter.network());
    let (disk, _) = owner::open_up_to(args.newest_level(), dir, fleet, id)?;
    let mut known = KnownPeers::load(&path, fleet, id)?.among(&stand_ins, &charter);
    let counts = own_disk::start(&mut known, &path, dir, args.newest_level())?.verdict.counts();
    // It holds the directory's lock.
    let disk = Arc::new(disk);
    let lacked_orders =
        data_dir::contents(dir)? == Contents::Ledgers && give_up::orders(disk.clone())?;
    if lacked_orders {
        _ = writeln!(
            io::stdout(),
            "node {id} now counts without the orders that it has lost. Give them again"
        );
    }
    if !counts {
        own_disk::accept(&mut known, &path, dir)?;
    }
    data_dir::unmark_blank(dir)?;
    if !counts {
        _ = writeln!(
            io::stdout(),
            "node {id} now counts without the data that {} has lost",
            dir.display()
        );
    } else if !lacked_orders {
        _ = writeln!(io::stdout(), "node {id} counts already, so nothing was changed");
    }
    Ok(())
}

pub fn trust_disk(config: &Config, args: &Args) -> Result<()> {
    trust(config, &args.config)?;
    _ = writeln!(
        io::stdout(),
        "node {} takes {} for its newest data from its next start. If newer data lies under that mount point or on an unmounted disk, use that instead",
        config.id,
        config.data_dir.display()
    );
    Ok(())
}

/// Records an operator's word that the node last ran on its data directory, unless its list of peers shows otherwise.
pub fn trust(config: &Config, config_file: &Path) -> Result<()> {
    check_user(config, config_file)?;
    let (dir, id) = (&config.data_dir, config.id);
    let (stand_ins, charter) = (read_stand_ins(config)?, read_charter(&config.charter)?);
    let fleet = stand_ins.restore.unwrap_or(charter.network());
    let known =
        KnownPeers::load(&peers_file(config, config_file), fleet, id)?.among(&stand_ins, &charter);
    let verdict = judge(&known.disk.listed(), &own_disk::examine(&known, dir)?);
    ensure!(
        verdict.counts() || verdict.is_unproven(),
        "this node did not last catch up on {}. {} {}",
        dir.display(),
        inspect::reason(verdict),
        inspect::next_step(verdict)
    );
    data_dir::mark_trusted(dir, known.last_start)
}

/// The data directory's lock keeps this from a node that runs. `what` gives `None` if it changed nothing.
pub fn change_disk<T>(
    config: &Config,
    args: &Args,
    shards: &[ShardId],
    what: impl FnOnce(Arc<dyn Disk>, &mut KnownPeers) -> Result<Option<T>>,
) -> Result<Option<T>> {
    check_user(config, &args.config)?;
    let charter = read_charter(&config.charter)?;
    for shard in shards {
        ensure!(*shard < charter.shards, "there is no shard {shard}");
    }
    let dir = config.data_dir.display();
    ensure!(!data_dir::is_unclaimed(&config.data_dir)?, "no node has used {dir}");
    let fleet = read_stand_ins(config)?.restore.unwrap_or(charter.network());
    let (disk, level) = owner::open_up_to(args.newest_level(), &config.data_dir, fleet, config.id)?;
    let path = peers_file(config, &args.config);
    let mut known = KnownPeers::load(&path, fleet, config.id)?;
    known.data_format = known.data_format.max(level);
    let given_up = what(Arc::new(disk), &mut known)?;
    if given_up.is_some() {
        known.note_loss(&path)?;
    }
    Ok(given_up)
}

/// The node could not read what root had written for it.
pub fn check_user(config: &Config, config_file: &Path) -> Result<()> {
    let owner_of = |path: PathBuf| path.metadata().ok().map(|it| it.uid());
    let user = data_dir::user(&config.data_dir).or_else(|| {
        [peers_file(config, config_file), config.data_dir.clone()].into_iter().find_map(owner_of)
    });
    if let Some(user) = user.filter(|it| *it != 0 && geteuid().is_root()) {
        anyhow::bail!(
            "this node's files belong to user {user}, so run this as that user: sudo -u '#{user}' quorate node ... \
             If the node runs as root, give its files to root first"
        );
    }
    Ok(())
}

pub fn peers_file(config: &Config, config_file: &Path) -> PathBuf {
    config.peers_file.clone().unwrap_or(known_peers::default_path(config_file))
}
