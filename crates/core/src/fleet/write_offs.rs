//! A write-off hits only the machine that its signers meant, and no later holder of that node's number.

use super::reads::roster_orders;
use crate::host::Host;
use quorate_crypto::PublicKey;
use quorate_protocol::NodeId;
use quorate_protocol::fleet::since;

/// Each of `nodes` must have the first key of its number, or one of `keys`.
pub(super) fn check(host: &Host, nodes: &[NodeId], keys: &[PublicKey]) -> Result<(), String> {
    if host.level < since::FIXES_OF_LEVEL_7 {
        let reason = "a write-off can name keys only once the upgrade is finished";
        return if keys.is_empty() { Ok(()) } else { Err(reason.into()) };
    }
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
