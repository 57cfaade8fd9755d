//! How the fleet's [level](Level) rises.
//!
//! The order is taken only while every node that is needed says that it speaks the new level. From the node
//! that took it, the level spreads with every frame, and so arrives no later than anything that needs it.
//! Gossip of the order would not do: a node on an old or empty disk could store an entry of the new level
//! first, and then be started with a release that takes the entry for damage.

use super::{Statuses, older_rosters};
use crate::host::Host;
use quorate_protocol::fleet::{LEVEL, Level, Order, since};
use quorate_protocol::{Failure, Refusal, Unknown};
use std::collections::BTreeSet;

impl Host {
    /// Goes on at `level`, unless it is past that. Returns whether this release speaks it.
    pub fn follow_level(&mut self, level: Level) -> bool {
        let (oldest, newest) =
            (self.settings.tuning.oldest_level(), self.shard_settings.newest_level);
        let is_spoken = level == newest || (oldest..=LEVEL.min(newest)).contains(&level);
        if is_spoken && level > self.level {
            tracing::info!(level, "the fleet's level has risen");
            (self.level, self.io.outbox.output.level) = (level, Some(level));
        }
        // The host records a new level before it runs any job, so no file of that level comes first.
        if self.level >= since::STORE_SUMMARIES {
            self.disk.store.write_summaries();
            self.witness.store_mut().write_summaries();
        }
        self.witness.follow_level(self.level);
        is_spoken
    }

    /// Follows the highest level that any order on this node names.
    pub fn follow_ordered_levels(&mut self) {
        let ordered = self.witness.orders().filter_map(|it| match it.order {
            Order::RaiseLevel { level } => Level::try_from(level).ok(),
            _ => None,
        });
        self.follow_level(ordered.max().unwrap_or(self.level));
    }
}

pub(super) fn check(host: &Host, level: u32, reached: &Statuses) -> Result<(), Failure> {
    let gone = host.witness.written_off();
    let mut needed = BTreeSet::from_iter(host.witness.roster().nodes().iter().map(|it| it.id));
    needed.extend(older_rosters(host).into_iter().flat_map(|it| it.nodes));
    for shard in 0..host.settings.charter.shards {
        let placement = crate::map::latest_placement(host, shard);
        needed.extend(placement.voters.iter().chain(&placement.outgoing));
    }
    let mut silent = None;
    for node in needed.difference(gone) {
        match reached.get(node).map(|it| &it.report) {
            Some(report) if report.newest_level == level => {}
            Some(report) => {
                let (version, newest) = (&report.version, report.newest_level);
                let reason = format!("node {node} runs {version}, whose newest level is {newest}");
                return Err(Refusal::order(reason).into());
            }
            None => silent = Some(node),
        }
    }
    silent.map_or(Ok(()), |node| {
        let reason = format!(
            "node {node} must show that it speaks level {level}; start it, or write it off"
        );
        Err(Unknown::Disconnected { reason }.into())
    })
}
