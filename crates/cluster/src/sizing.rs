//! How many shards a new network gets.
//!
//! A shard under any steady load pays for a batch at every beat, and every node that starts hears from
//! every shard. So their number follows the load, and the fleet's size only bounds it.

use anyhow::{Result, ensure};
use quorate_protocol::fleet::{MAX_NODES, Node};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::num::NonZeroU32;

/// The load of `workloads/peak.toml`.
const DEFAULT_DECISIONS_PER_S: u32 = 50_000;
/// What one shard has carried on machines of two cores, with a p99 under 50 ms.
const MOST_DECISIONS_PER_SHARD: u32 = 3_500;
/// This leaves room for a hot committee, and for a guess that was too low.
const PLANNED_DECISIONS_PER_SHARD: u32 = 1_000;
/// Each node of one cell then leads a shard.
const LEAST_SHARDS: u32 = 5;
/// With these, a fleet of one cell can grow twentyfold.
const SHARDS_OF_A_SMALL_FLEET: u32 = 20;

/// What the network should be able to grow to. Its shards are fixed for good.
#[derive(Debug, Clone, Copy, Default, PartialEq, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
#[command(about = None, long_about = None)]
pub struct Expected {
    /// The most decisions a second that a new cluster will ever carry [default: 50000]
    #[arg(long = "expected-decisions-per-s", value_name = "RATE")]
    pub decisions_per_s: Option<NonZeroU32>,
    /// The most nodes that a new cluster will ever have [default: as many as now]
    #[arg(id = "expected_nodes", long = "expected-nodes", value_name = "NODES")]
    pub nodes: Option<NonZeroU32>,
}

impl Expected {
    /// The number of shards for these founders, unless it was `chosen`.
    pub(crate) fn shards(self, chosen: Option<u32>, nodes: &[Node], replicas: u32) -> Result<u32> {
        if let Some(chosen) = chosen {
            ensure!(self == Self::default(), "give the shards or what is expected, but not both");
            return Ok(chosen);
        }
        let now = nodes.len().max(1) as u32;
        let later = self.nodes.map_or(now, u32::from);
        ensure!(
            (now..=MAX_NODES as u32).contains(&later),
            "expect from the present {now} nodes to {MAX_NODES}, not {later}"
        );
        let machines = BTreeSet::from_iter(nodes.iter().map(Node::machine)).len() as u32;
        let cells = (later / replicas.max(1)).max(1);
        // As many for each cell as give no machine a second leader.
        let useful = cells * (machines * later / now / cells).max(1);
        let rate = self.decisions_per_s.map_or(DEFAULT_DECISIONS_PER_S, u32::from);
        let planned = rate.div_ceil(PLANNED_DECISIONS_PER_SHARD);
        let needed = rate.div_ceil(MOST_DECISIONS_PER_SHARD).max(LEAST_SHARDS);
        Ok(planned.min(useful.max(SHARDS_OF_A_SMALL_FLEET)).max(needed))
    }
}

/// What that many shards allow, for the founder to check.
pub fn describe(shards: u32, replicas: u32) -> String {
    format!(
        "about {} decisions a second on machines of two cores, with replicas on up to {} nodes. \
         For another size, fill in [expected] and found again",
        shards * MOST_DECISIONS_PER_SHARD,
        shards * replicas
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::founding::Newcomer;

    fn shards(machines: u32, each: u32, expected: &str) -> Result<u32> {
        let key = quorate_crypto::SecretKey::from_seed([1; 32]).public_key();
        let node = |id| {
            let addresses = [0, 1].map(|at| format!("h{}:{}", id / each, 2 * id + at));
            Newcomer::new(id, Some(key), addresses, "a").node
        };
        let expected: Expected = toml::from_str(expected)?;
        expected.shards(None, &Vec::from_iter((0..machines * each).map(node)), 5)
    }

    #[test]
    fn shards_follow_the_load_and_the_fleet_only_bounds_them() {
        for (machines, each, expected, count) in [
            (5, 1, "", 20),
            (1, 60, "", 20),
            (30, 1, "", 30),
            (500, 6, "", 50),
            (1, 3000, "", 50),
            (5, 1, "nodes = 3000", 50),
            (500, 6, "decisions_per_s = 10", 5),
            (203, 1, "decisions_per_s = 700000", 200),
            (5, 1, "decisions_per_s = 350000", 100),
            (5, 1, "decisions_per_s = 350000\nnodes = 150", 150),
        ] {
            assert_eq!(shards(machines, each, expected).unwrap(), count, "{machines} {expected}");
        }
    }

    #[test]
    fn an_expectation_that_cannot_hold_is_refused() {
        for expected in ["nodes = 4", "nodes = 10001", "decisions_per_s = 0", "load = 5"] {
            assert!(shards(5, 1, expected).is_err(), "{expected}");
        }
        let expected = Expected { nodes: NonZeroU32::new(9), ..Expected::default() };
        assert!(expected.shards(Some(7), &[], 5).unwrap_err().to_string().contains("not both"));
    }
}
