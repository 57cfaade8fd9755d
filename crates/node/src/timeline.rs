//! `quorate node --give-up-timeline`.
//!
//! A node's list of peers only moves forwards, and it may have moved with the timeline that is given up. The
//! node cannot tell a removal of that time from an earlier one, whose key may be a thief's. So the operator
//! brings the list of a node that is kept, unless this one has only ever known the founders. A list does not
//! say of which timeline it is, so it counts only until the node has caught up with the fleet's roster.

use crate::command::Args;
use crate::config::{Config, read_charter};
use crate::known_peers::PeerList;
use crate::offline::change_disk;
use anyhow::{Context, Result, ensure};
use quorate_core::timeline;
use quorate_protocol::{Name, ShardId};
use std::io::{self, Write};

pub fn give_up(config: &Config, args: &Args, named: &[ShardId]) -> Result<()> {
    let charter = read_charter(&config.charter)?;
    let count = charter.shards;
    let shards = if named.is_empty() { &Vec::from_iter(0..count) } else { named };
    let has_roster = shards.contains(&Name::fleet().shard(count));
    change_disk(config, args, shards, |disk, known| {
        let read = |path: &std::path::Path| {
            let why = || format!("cannot take the roster from {}", path.display());
            known.read_of_a_peer(path).with_context(why)
        };
        let kept = args.roster_from.as_deref().map(read).transpose()?;
        ensure!(
            kept.is_some() || !has_roster || known.knows_only(&PeerList::new(charter.nodes)),
            "the fleet's nodes have changed since its founding, and this node cannot tell in which timeline. \
             Nothing was given up. Copy node.peers.json from a node of the timeline that you keep, and add \
             `--roster-from THAT_COPY`"
        );
        timeline::give_up(disk, shards, count)?;
        crate::own_disk::take_back(known, &config.data_dir)?;
        if has_roster || kept.is_some() {
            known.leave_timeline(kept);
        }
        Ok(Some(()))
    })?;
    _ = writeln!(
        io::stdout(),
        "gave up this disk's timeline. Whatever it drops is set aside in {}. \
         This disk counts as lost until the node is ready",
        config.data_dir.display()
    );
    Ok(())
}
