//! Which drains a node takes. They rank by their drafters' clocks, so one that would do nothing is refused.

use crate::host::Host;
use quorate_protocol::fleet::Order;
use quorate_protocol::{Millis, NodeId};

/// How far a drafter's clock may be ahead of the fleet's. No right clock can outrank its order for so long.
const MOST_AHEAD_MS: Millis = 10_000;

/// When an order was made, and when its drain ends.
type Rank = (Millis, Millis);

pub(super) fn check(
    host: &Host,
    nodes: &[NodeId],
    rank @ (made_ms, until_ms): Rank,
    time: Millis,
) -> Result<(), String> {
    let is_early = |made_ms| made_ms > time + MOST_AHEAD_MS;
    for &node in nodes {
        let last = last_for(host, node);
        let flaw = if host.witness.roster().node(node).is_none() {
            return Err(format!("node {node} is not in the roster"));
        } else if last > rank {
            format!("the last drain order for node {node} is dated after this one")
        } else if is_early(made_ms) && !is_early(last.0) {
            // Where such an order stands already, only another can end it.
            format!("it is dated {} s after the fleet's time", (made_ms - time) / 1000)
        } else if made_ms < until_ms && until_ms <= time {
            "that drain is over by the fleet's time".into()
        } else {
            continue;
        };
        return Err(format!("{flaw}; make it again, on a machine whose clock is right"));
    }
    Ok(())
}

/// Whether `order` is a drain that later ones have replaced, for each of its nodes.
pub(super) fn is_replaced(host: &Host, order: &Order) -> bool {
    let Order::Drain { nodes, made_ms, until_ms } = order else { return false };
    nodes.iter().all(|node| last_for(host, *node) > (*made_ms, *until_ms))
}

/// The rank of the node's last drain. It is read from the orders themselves, since the host's standing lacks those
/// taken in this step.
fn last_for(host: &Host, node: NodeId) -> Rank {
    let ranks = host.witness.orders().filter_map(|signed| match &signed.order {
        Order::Drain { nodes, made_ms, until_ms } if nodes.contains(&node) => {
            Some((*made_ms, *until_ms))
        }
        _ => None,
    });
    ranks.max().unwrap_or_default()
}
