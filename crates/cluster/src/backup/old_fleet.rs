//! A restored fleet that closed proving beside the fleet of its backup would fork every chain.

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use quorate_protocol::fleet::Node;

const PROBES_AT_ONCE: usize = 256;

/// Fails if one of these nodes still runs within this machine's reach. Their keys tell them from
/// stand-ins that have taken their addresses.
pub async fn check_fleet_is_off(old: impl IntoIterator<Item = Node>) -> Result<()> {
    let probe = async |node: Node| quorate_node::answers(&node).await.then_some(node);
    let mut probes = stream::iter(old).map(probe).buffer_unordered(PROBES_AT_ONCE);
    while let Some(answer) = probes.next().await {
        if let Some(Node { id, peer_address, .. }) = answer {
            bail!(
                "node {id} of the old fleet still answers at {peer_address}, so closing proving would let \
                 each committee rotate in two ways; stop that fleet for good first, and leave a drill on hold"
            );
        }
    }
    Ok(())
}
