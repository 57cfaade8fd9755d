//! How `quorate fleet status` shows two timelines, and the command that chooses between them.

use crate::describe::numbered;
use quorate_cluster::Fork;
use std::fmt::Write;

/// Of each timeline. `--json` gives all that were reported.
const MOST_EPOCHS: usize = 8;

pub fn describe(forks: &[Fork]) -> String {
    let mut text = String::new();
    for fork in forks {
        // A node may be on the live side of one fork, and on the abandoned side of another.
        let shards = Vec::from_iter(fork.shards.iter().map(u32::to_string)).join(",");
        let only = if forks.len() > 1 { format!(" {shards}") } else { String::new() };
        let (shards, count) = (numbered("shard", &fork.shards), fork.timelines.len());
        _ = writeln!(
            text,
            "  {shards}: FORKED into {count} timelines, and no node can tell which is live"
        );
        for (number, timeline) in (1..).zip(&fork.timelines) {
            _ = writeln!(text, "    timeline {number} is on {}", numbered("node", &timeline.nodes));
            for epoch in timeline.epochs.iter().take(MOST_EPOCHS) {
                let hash = &epoch.hash.to_string()[..12];
                _ = writeln!(
                    text,
                    "      {} is at epoch {}, {hash}",
                    epoch.committee, epoch.number
                );
            }
            let rivals = numbered("node", &fork.rivals_of(timeline));
            _ = writeln!(
                text,
                "      to keep it, stop {rivals} and run there: quorate node --config FILE --give-up-timeline{only}"
            );
        }
        if !fork.unplaced.is_empty() {
            let nodes = numbered("node", &fork.unplaced);
            _ = writeln!(text, "    not yet known for {nodes}; ask again before you choose");
        }
    }
    text
}
