//! A detached order is acknowledged only once most of the fleet has stored it.
//!
//! Each node's status sums up the orders on its disk. An order is taken, and later answered, only after a
//! survey in which most of the roster have stored just the orders that this node holds. So it outlasts any
//! minority of the disks, and whoever judges the next order knows of it.

use super::{Statuses, excuses, roster_changes};
use crate::host::Host;
use quorate_protocol::fleet::{Node, Roster};
use quorate_protocol::majority::is_majority;
use quorate_witness::Ceiling;
use serde::{Deserialize, Serialize};

/// Sums up a set of detached orders.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holdings {
    count: u32,
    /// The exclusive or of their digests.
    digest: [u8; 16],
}

/// What a node tells a survey of its orders.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Stored {
    /// No node sends this. It keeps the numbers of the others as release 0.9.0 reads them.
    #[default]
    Untold,
    Writing,
    All(Holdings),
}

/// The most that [`Stored`] adds to a status.
pub(super) const STORED_BYTES: usize = 24;

impl Holdings {
    fn of(host: &Host) -> Self {
        host.witness.orders().fold(Self::default(), |Self { count, digest }, signed| {
            let added = signed.order.digest().0;
            Self { count: count + 1, digest: std::array::from_fn(|at| digest[at] ^ added[at]) }
        })
    }
}

pub(super) fn stored(host: &mut Host) -> Stored {
    let store = host.witness.store();
    let (holdings, write) =
        host.fleet.standing.holdings.unwrap_or_else(|| (Holdings::of(host), u64::MAX));
    let write = write.min(store.staged());
    host.fleet.standing.holdings = Some((holdings, write));
    if write <= store.durable() { Stored::All(holdings) } else { Stored::Writing }
}

/// Says so if some node has stored more orders than this one holds.
pub(super) fn lag(host: &Host, reached: &Statuses) -> Option<String> {
    let (own, gone) = (host.witness.orders().count(), host.witness.written_off());
    let has_more = |stored| matches!(stored, Stored::All(theirs) if theirs.count as usize > own);
    let (node, _) =
        reached.iter().find(|(node, it)| has_more(it.stored) && !gone.contains(node))?;
    Some(format!("node {node} holds an order that node {} lacks", host.id()))
}

/// Whether a step of a [turn](super::turns) may rest on this node's orders.
///
/// A node that has lost its disk may have forgotten an intent, so it does not count. While the roster changes, the old one
/// must agree too, since a majority of the new one need not share a node with it.
pub(super) fn are_confirmed(host: &Host, reached: &Statuses, ceiling: Option<&Ceiling>) -> bool {
    let lost = roster_changes::lost_disks(host, reached, ceiling);
    let (own, witness) = (Stored::All(Holdings::of(host)), &host.witness);
    let holds = |node: &&Node| {
        let status = reached.get(&node.id).filter(|_| !witness.written_off().contains(&node.id));
        status.is_some_and(|it| it.stored == own && !lost.contains(&node.id))
    };
    let agrees = |roster: &Roster| {
        is_majority(roster.nodes().iter().filter(holds).count(), roster.nodes().len())
    };
    let older = witness.roster_at(witness.witnessed(host.fleet_shard).witnesses());
    agrees(witness.roster()) && older.is_some_and(|it| agrees(&it)) && lag(host, reached).is_none()
}

/// Why no order can be taken or answered by this survey.
pub(super) fn hindrance(host: &Host, reached: &Statuses) -> Option<String> {
    let (own, roster) = (Stored::All(Holdings::of(host)), host.witness.roster());
    let standing = roster.nodes().iter().filter(|it| !host.witness.written_off().contains(&it.id));
    let statuses = standing.filter_map(|node| reached.get(&node.id));
    let holders = statuses.filter(|it| it.stored == own).count();
    (!is_majority(holders, roster.nodes().len()))
        .then(|| "most nodes have yet to store the fleet committee's orders".into())
        .or_else(|| lag(host, reached))
}

/// Why no order can be answered yet, although most nodes have stored it. No sweep waits for an excused node, so the
/// orders must outlast a minority of the disks without one. Nodes that are written off belong to that minority.
pub(super) fn reliance_on_the_excused(host: &Host, reached: &Statuses) -> Option<String> {
    let (own, excused) = (Stored::All(Holdings::of(host)), excuses::of_any_shard(host));
    let counts = |node: &&Node| {
        host.witness.written_off().contains(&node.id)
            || !excused.contains(&node.id)
                && reached.get(&node.id).is_some_and(|it| it.stored == own)
    };
    let nodes = host.witness.roster().nodes();
    (!is_majority(nodes.iter().filter(counts).count(), nodes.len()))
        .then(|| "most nodes, apart from the excused, have yet to store the order".into())
}
