//! A write-off hits only the machine that its signers meant, and no later holder of that node's number.

use super::reads::roster_orders;
use crate::host::Host;
use quorate_crypto::PublicKey;
use quorate_protocol::NodeId;

/// Each of `nodes` must have the first key of its number, or one of `keys`.
pub(super) fn check(host: &Host, nodes: &[NodeId], keys: &[PublicKey]) -> Result<(), String> {
    let history = roster_orders(host);
    for &node in nodes.iter().filter(|it| !host.witness.written_off().contains(it)) {
        let Some((first, last)) = history.first_and_last(node) else { continue };
        let (first, last) = match host.witness.roster().node(node) {
            Some(entry) => (host.settings.stand_ins.resolve(first), host.serving(entry)),
            None => (first, last),
        };
        if last.key != first.key && !keys.contains(&last.key) {
            return Err(format!(
                "node {node} has been revived or rekeyed, and this order does not name its present \
                 key; if that machine is gone too, make the order again with `quorate fleet \
                 write-off` of the nodes' release"
            ));
        }
    }
    Ok(())
}
