//! Keeps the roster's stored history a chain of trust, from the founders to every key of today.
//!
//! The leader that logs a change of roster signs its receipt. But if every replica of the fleet committee's
//! shard was revived, that leader's key is one which this very change admits, and its word proves nothing.
//! It must lead all the same, or the change could never run. So it then asks a node that readers already
//! trust for a receipt of the present roster, and logs that too. Most of the fleet survives a revival,
//! so there is such a node, and no change may replace the last one before it has signed.

use super::Statuses;
use crate::frame::Call;
use crate::host::Host;
use crate::shard::Shards;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::NodeId;
use quorate_protocol::fleet::{Node, Roster, RosterHistory, RosterReceipt};
use rand::seq::IteratorRandom;
use std::collections::BTreeSet;

const ASK_EVERY_MS: u64 = 300;

#[derive(Default)]
pub(crate) struct Vouching {
    /// How many orders and receipts this is from, and the last receipt.
    source: Option<(usize, Option<RosterReceipt>)>,
    /// The keys that the stored history shows to a reader who began with this fleet's first cluster file.
    trusted: BTreeSet<PublicKey>,
    /// The present roster's version and hash, if it lists a key that is not `trusted`.
    gap: Option<(u64, Hash)>,
    /// A trusted node's receipt for that roster, which the leader is to log.
    pub receipt: Option<RosterReceipt>,
    ask_at: u64,
}

impl Vouching {
    /// Takes another node's receipt, if it closes the gap.
    pub fn hear(&mut self, receipt: RosterReceipt) {
        if self.trusted.contains(&receipt.receipt.key)
            && self
                .gap
                .is_some_and(|(version, hash)| receipt.version == version && receipt.is_for(&hash))
        {
            self.receipt = Some(receipt);
        }
    }
}

/// Follows the witnessed ledger.
pub(super) fn update(host: &mut Host) {
    let (orders, receipts) = super::reads::roster_records(host);
    let source = Some((orders.len() + receipts.len(), receipts.last().cloned()));
    if host.fleet.vouching.source == source {
        return;
    }
    let (charter, stand_ins) = ((*host.settings.charter).clone(), &host.settings.stand_ins);
    let history = RosterHistory { charter, fleet: Vec::new(), orders, receipts };
    let restored = Vec::from_iter(stand_ins.nodes.values().map(|it| it.node.key));
    let trusted = history.vouched_keys(&restored, &[]);
    let has_gap = history.nodes().iter().any(|it| !trusted.contains(&stand_ins.resolve(it).key));
    let version = history.version();
    let gap = has_gap.then(|| (version, history.hashes()[version as usize]));
    host.fleet.vouching = Vouching { source, trusted, gap, receipt: None, ask_at: 0 };
}

/// Has the leader of the fleet committee's shard get a receipt that closes the gap.
pub(crate) fn close_gap(host: &mut Host, shards: &Shards) {
    let Vouching { gap: Some((version, _)), receipt: None, ask_at, .. } = host.fleet.vouching
    else {
        return;
    };
    let now = host.clock();
    if now < ask_at || !shards.get(&host.fleet_shard).is_some_and(|it| it.leads()) {
        return;
    }
    host.fleet.vouching.ask_at = now + ASK_EVERY_MS;
    if host.fleet.vouching.trusted.contains(&host.settings.key.public_key()) {
        host.fleet.vouching.receipt = own_receipt(host, version);
        return;
    }
    let signers = Vec::from_iter(trusted_nodes(host, host.witness.roster()));
    if let Some(signer) = signers.into_iter().choose(&mut host.rng) {
        host.call(signer, 0, Call::Vouch(version));
    }
}

/// Answers that leader, if this node has witnessed the same gap.
pub(crate) fn vouch(host: &mut Host, leader: NodeId, version: u64) {
    update(host);
    if let Some(receipt) = own_receipt(host, version) {
        host.call(leader, 0, Call::Vouched(receipt.into()));
    }
}

fn own_receipt(host: &Host, version: u64) -> Option<RosterReceipt> {
    let (_, hash) = host.fleet.vouching.gap.filter(|it| it.0 == version)?;
    Some(RosterReceipt { version, receipt: host.receipt(&RosterReceipt::message(&hash)) })
}

fn is_trusted(host: &Host, entry: &Node) -> bool {
    host.fleet.vouching.trusted.contains(&host.serving(entry).key)
}

fn standing<'a>(host: &'a Host, roster: &'a Roster) -> impl Iterator<Item = &'a Node> {
    roster.nodes().iter().filter(|it| !host.witness.written_off().contains(&it.id))
}

fn trusted_nodes<'a>(host: &'a Host, roster: &'a Roster) -> impl Iterator<Item = NodeId> {
    standing(host, roster).filter(|it| is_trusted(host, it)).map(|it| it.id)
}

/// The nodes whose receipts a reader cannot verify, if it began with this fleet's first cluster file.
pub(super) fn unvouched(host: &Host) -> Vec<NodeId> {
    let nodes = standing(host, host.witness.roster());
    nodes.filter(|it| !is_trusted(host, it)).map(|it| it.id).collect()
}

/// Whether this node's key is listed, and waits for a receipt that another can yet give.
pub(super) fn awaits_receipt(host: &Host) -> bool {
    host.fleet.vouching.gap.is_some()
        && !host.fleet.vouching.trusted.contains(&host.settings.key.public_key())
        && trusted_nodes(host, host.witness.roster()).next().is_some()
}

/// Whether a change to the roster `new` would leave nobody to vouch for keys that need it.
pub(super) fn would_end_trust(host: &Host, new: &Roster, reached: &Statuses) -> bool {
    let has_signer = |roster| trusted_nodes(host, roster).any(|it| reached.contains_key(&it));
    !unvouched(host).is_empty() && has_signer(host.witness.roster()) && !has_signer(new)
}
