//! What a witness asks of its host, and tells it.

use bytes::Bytes;
use quorate_protocol::ledger::{Ballot, Head, Placement};
use quorate_protocol::{NodeId, ShardId};
use quorate_store::Job;

use crate::{Ceiling, Message};

/// Pairs a request with its answer. It is unique within one start of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Token(pub u64);

/// What a witness asks its host to do.
#[derive(Debug)]
#[allow(missing_docs, reason = "the variant explains its fields")]
pub enum Effect {
    /// Send this, at once or not at all. It is never addressed to this node.
    Send { to: NodeId, message: Message },
    /// Run this on any thread, and give the result to [`crate::Witness::handle_disk`].
    Disk(Job),
    /// Act on this news.
    Event(Event),
}

/// What a witness tells its host.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A sure majority has stored this published prefix, and the local copy holds it, so its seals should be
    /// activated. Only its `active` part may be revealed. That has passed the gate, and a sure majority knows it to
    /// be in force.
    Witnessed { shard: ShardId, ballot: Ballot, head: Head, active: Head },
    /// A witness has promised a higher ballot than the one published. A true leader sweeps again.
    Outbid { shard: ShardId },
    /// The shard may publish under `ballot`, starting from `best`, which the local copy holds now.
    ///
    /// The records after `witnessed` may exist on a few nodes only. Read them before polling again,
    /// and keep them in the shard's tail until they are witnessed.
    Swept { shard: ShardId, ballot: Ballot, witnessed: Head, best: Head },
    /// The sweep was given up, because the shard now lives at `placement`.
    Superseded { shard: ShardId, placement: Placement },
    /// Restarted witnesses wait for this shard's head. If this node leads it, run a ReadIndex round
    /// that starts now, publish the whole tail, and call [`crate::Witness::head_confirmed`].
    /// Otherwise ignore this; it is repeated for as long as anyone waits.
    ConfirmHead { shard: ShardId, token: Token },
    /// For each shard asked about, in order: a witnessed head with everything reported before the
    /// refresh began, which the local copy holds, or `None` if no sure majority answered in time.
    Refreshed { token: Token, heads: Vec<(ShardId, Option<Head>)> },
    /// A sounding has ended. It `was_answered` if a majority that is sure of its shard was heard since it began.
    Sounded { token: Token, was_answered: bool },
    /// The status of each node that was reached, in order.
    Surveyed { token: Token, statuses: Vec<(NodeId, Bytes)> },
    /// What [`crate::Witness::poll`] found, in the order asked.
    Polled { token: Token, ceilings: Vec<Option<Ceiling>> },
    /// [`crate::Witness::witnessed`] has changed for this shard.
    LedgerChanged { shard: ShardId },
    /// This copy of the shard's ledger is from another timeline than the live one. Stop the node.
    Contradicted { shard: ShardId },
    /// [`crate::Witness::roster`] has changed.
    RosterChanged,
    /// This excused node has caught up, and holds nothing of another timeline. It asks until it is taken back.
    Returned { node: NodeId },
    /// A write-off or a rebuild has arrived.
    OrdersChanged,
}
