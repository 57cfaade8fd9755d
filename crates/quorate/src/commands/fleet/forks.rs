//! How `quorate fleet status` shows two timelines, and the command that chooses between them.

use crate::describe::numbered;
use quorate_cluster::Fork;
use std::fmt::Write;

/// Of each timeline. `--json` gives all that were reported.
const MOST_EPOCHS: usize = 8;

pub fn describe(forks: &[Fork]) -> String {
    let list = |shards: &[u32]| Vec::from_iter(shards.iter().map(u32::to_string)).join(",");
    let mut text = String::new();
    for fork in forks {
        // A node may be on the live side of one fork, and on the abandoned side of another.
        let only = if forks.len() > 1 { format!(" {}", list(&fork.shards)) } else { String::new() };
        let shards = numbered("shard", &fork.shards);
        if fork.timelines.is_empty() {
            let silent = numbered("node", &fork.silent);
            _ = writeln!(
                text,
                "  {shards}: FORKED, and the other timeline may be on {silent}; start all that you can, and ask again\n    \
                 only if no disk that is down holds a timeline that you want: stop every node, start those that can run, and ask again"
            );
            continue;
        }
        let (empty, timelines): (Vec<_>, Vec<_>) =
            fork.timelines.iter().partition(|it| it.is_empty);
        _ = match timelines.len() {
            1 => writeln!(text, "  {shards}: FORKED, and the other side is empty"),
            count => writeln!(
                text,
                "  {shards}: FORKED into {count} timelines, and no node can tell which is live"
            ),
        };
        let silent = [&fork.silent[..], &fork.later].concat();
        if !silent.is_empty() {
            let silent = numbered("node", &silent);
            _ = writeln!(
                text,
                "    first start {silent} if you can, but never on an empty disk; that may end the fork"
            );
        }
        for (number, timeline) in (1..).zip(timelines) {
            _ = writeln!(text, "    timeline {number} is on {}", numbered("node", &timeline.nodes));
            for epoch in timeline.epochs.iter().take(MOST_EPOCHS) {
                let hash = &epoch.hash.to_string()[..12];
                _ = writeln!(
                    text,
                    "      {} is at epoch {}, {hash}",
                    epoch.committee, epoch.number
                );
            }
            if !timeline.lacks.is_empty() {
                let shards = numbered("shard", &timeline.lacks);
                _ = writeln!(
                    text,
                    "      it has no replica of {shards}: to keep it LOSES EVERY DECISION there since the fork, and may lose the last minute before it"
                );
            }
            if !timeline.may_lack.is_empty() {
                let shards = numbered("shard", &timeline.may_lack);
                _ = writeln!(
                    text,
                    "      no replica of {shards} has shown it yet: if none does, to keep it LOSES EVERY DECISION there since the fork"
                );
            }
            let rivals = numbered("node", &fork.rivals_of(timeline));
            _ = writeln!(
                text,
                "      to keep it, stop {rivals} and run there: quorate node --config FILE --give-up-timeline{only}"
            );
        }
        for side in empty {
            let nodes = numbered("node", &side.nodes);
            _ = writeln!(text, "    the ledger is empty on {nodes}, which is no timeline to keep");
        }
        let mut unknown = [&fork.unplaced[..], &fork.silent].concat();
        unknown.sort_unstable();
        if !unknown.is_empty() {
            let nodes = numbered("node", &unknown);
            _ = writeln!(text, "    not yet known for {nodes}; ask again before you choose");
        }
    }
    text
}
