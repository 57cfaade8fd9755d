//! `quorate node --give-up-timeline`.

use crate::command::Args;
use crate::config::{Config, read_charter};
use crate::offline::change_disk;
use anyhow::Result;
use quorate_core::timeline;
use quorate_protocol::{Name, ShardId};

pub fn give_up(config: &Config, args: &Args, named: &[ShardId]) -> Result<()> {
    let count = read_charter(&config.charter)?.shards;
    let shards = if named.is_empty() { &Vec::from_iter(0..count) } else { named };
    change_disk(config, args, shards, |disk, known| {
        timeline::give_up(disk, shards, count)?;
        crate::own_disk::take_back(known, &config.data_dir)?;
        known.awaits_kept_roster |= shards.contains(&Name::fleet().shard(count));
        if named.is_empty() {
            known.yield_to_rival();
        }
        Ok(Some(()))
    })?;
    println!(
        "gave up this disk's timeline. Whatever it drops is set aside in {}. \
         This disk counts as lost until the node is ready. If the fleet then waits for a node that only this \
         timeline had removed, do not write that off: stop this one, delete its node.peers.json, and run --accept-empty",
        config.data_dir.display()
    );
    Ok(())
}
