//! The fence: a write-off that breaks a move settles at once whether that move has ended.
//!
//! The new voters of A, B and C are A, D and E. A logs the end, its own witness alone stores it, and all
//! three fall silent. D and E are written off. Going back needs A's vote, and A would bring the end with it.
//! Gossip would spread that, and no sweep could then tell that it had never passed the gate. So the node
//! that takes the order sweeps now, and publishes what it finds again. An end that this misses is an orphan.
//! It looks again whenever it learns of another write-off, since D and E may be named to two nodes at once.
//!
//! A leader publishes under a ballot only once its log has committed that. A fence has no log, so it must
//! never outrank a leader that comes after it, nor meet one that makes forgetful witnesses sure.
//!
//! - Its ballot is the very next after the one that it finds, and so below that of any later sweep.
//! - That ballot has no leader left, since every quorum needs a node that is written off. Witnesses that
//!   know of a placement after the end promise nothing.
//! - It takes a sure majority. Everyone would not do, for that leaves out the voters that were removed.

use std::collections::{BTreeMap, BTreeSet};

use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Ballot, Placement};

use crate::Error;
use crate::context::Context;
use crate::gate::Gate;
use crate::ledger::Stamp;
use crate::message::{Ask, Offer};
use crate::poll::Poll;

#[derive(Default)]
pub(crate) struct Fences {
    under_way: BTreeMap<ShardId, Fence>,
    /// Each shard's ballot when this node last took an order. A later one may have a leader that goes back.
    found: BTreeMap<ShardId, Ballot>,
    /// How many nodes were written off when it last looked for broken moves.
    write_offs_seen: usize,
}

enum Fence {
    Sweeping { ballot: Ballot, end: Placement, poll: Poll },
    Publishing(Gate),
}

/// The end of `placement`, if that is a move which write-offs have left only the way back.
pub(crate) fn lost_end(cx: &Context, placement: &Placement) -> Option<Placement> {
    let is_lost = |it: &Placement| it.is_lost(|node| cx.fleet.written_off().contains(node));
    let version = placement.version + 1;
    let end = Placement { version, outgoing: Vec::new(), ..placement.clone() };
    (is_lost(&end) && !is_lost(placement)).then_some(end)
}

impl Fences {
    pub fn raise(&mut self, cx: &Context) {
        let ballot = |shard| (shard, cx.ledgers.get(shard).accepted.ballot);
        self.found = cx.ledgers.shards().map(ballot).collect();
        self.look(cx);
    }

    fn look(&mut self, cx: &Context) {
        self.write_offs_seen = cx.fleet.written_off().len();
        for (&shard, &found) in &self.found {
            let ledger = cx.ledgers.get(shard);
            if let Some(end) = lost_end(cx, &cx.fleet.placement(shard, ledger.placements().next()))
                && ledger.accepted.ballot == found
                && let Some(tiebreak) = found.tiebreak.checked_add(1)
            {
                let ballot = Ballot { tiebreak, ..found };
                let poll = Poll::new(Ask::Promise { shard, ballot, placement: end.clone() });
                self.under_way.entry(shard).or_insert(Fence::Sweeping { ballot, end, poll });
            }
        }
    }

    pub fn are_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    pub fn advance(&mut self, cx: &mut Context) -> Result<(), Error> {
        if self.write_offs_seen != cx.fleet.written_off().len() {
            self.look(cx);
        }
        let mut over = Vec::new();
        for (&shard, fence) in &mut self.under_way {
            over.extend(fence.advance(cx, shard)?.then_some(shard));
        }
        self.under_way.retain(|shard, _| !over.contains(shard));
        Ok(())
    }
}

impl Fence {
    /// Says whether it is over: it stands, or a later sweep has taken the matter up.
    fn advance(&mut self, cx: &mut Context, shard: ShardId) -> Result<bool, Error> {
        let (ballot, end, poll) = match self {
            Self::Sweeping { ballot, end, poll } => (*ballot, end, poll),
            Self::Publishing(gate) => return Ok(gate.advance(cx)?.is_some()),
        };
        let ceiling = poll.ceiling(cx, shard, 0, &BTreeSet::new())?;
        let ledger = cx.ledgers.get(shard);
        if ledger.promised() > ballot
            || poll.tallies(cx).any(|tally| tally.outbid.is_some())
            || cx.fleet.placement_after(shard, ledger, end).is_some()
        {
            poll.release(cx);
            return Ok(true);
        }
        let head = ceiling.map(|it| it.head);
        let Some(head) = head.filter(|it| poll.has_sure_majority(cx, shard, it.length)) else {
            return Ok(false);
        };
        let (accepted, witnessed) = (Stamp { ballot, head }, Stamp::default());
        let offer =
            Offer { shard, accepted, witnessed, roster: 0, base: head, records: Vec::new() };
        cx.ledgers.absorb(&offer)?;
        let gate = Gate::new(cx, shard)?;
        poll.release(cx);
        *self = Self::Publishing(gate);
        self.advance(cx, shard)
    }
}
