//! The sweep: taking over a shard's ledger under a new ballot.
//!
//! A shard that may have lost data cannot just read the witnesses. Its last link may still be in
//! the relay: the read would miss it, the link would land, a fallback read would report it, and the
//! shard would serve its parent. So witnesses first *promise* to refuse lower ballots, and only
//! then say what they hold. Whatever the sweep misses can no longer gather a majority.

use quorate_rules::ShardId;
use quorate_rules::ledger::{Ballot, Placement};
use rand::Rng;

use crate::context::Context;
use crate::message::Ask;
use crate::quorum::{Count, Poll};
use crate::{Error, Event};

pub(crate) struct Sweep {
    shard: ShardId,
    placement: Placement,
    ballot: Ballot,
    poll: Poll,
}

impl Sweep {
    /// Starts a sweep whose ballot is later in its lineage than `above` and all those seen here.
    pub fn new(cx: &mut Context, shard: ShardId, placement: Placement, above: Ballot) -> Self {
        let round = cx.ledgers.get(shard).promised().round.max(above.round) + 1;
        let ballot = Ballot { lineage: placement.lineage, round, tiebreak: cx.rng.random() };
        let poll = Poll::new(Ask::Promise { shard, ballot, placement: placement.clone() });
        Self { shard, placement, ballot, poll }
    }

    /// Once this returns an event, the sweep is over.
    pub fn advance(&mut self, cx: &mut Context) -> Result<Option<Event>, Error> {
        let outcome = self.outcome(cx)?;
        if outcome.is_some() {
            self.abandon(cx);
        }
        Ok(outcome)
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        self.poll.release(cx);
    }

    fn outcome(&mut self, cx: &mut Context) -> Result<Option<Event>, Error> {
        let (shard, ballot) = (self.shard, self.ballot);
        let holds_best = self.poll.adopt_best(cx, shard)?.is_some();
        let ledger = cx.ledgers.get(shard);
        if let Some(placement) = cx.fleet.placement_after(shard, ledger, &self.placement) {
            return Ok(Some(Event::Superseded { shard, placement }));
        }
        let (best, witnessed) = (ledger.accepted, ledger.witnessed.head);
        let refusals = self.poll.tallies(cx).filter_map(|tally| tally.outbid);
        let rival = refusals.fold(ledger.promised(), Ballot::max);
        if rival.lineage > ballot.lineage {
            // The rebuild that supersedes this sweep is on its way here by gossip.
            return Ok(None);
        }
        if rival > ballot {
            self.abandon(cx);
            *self = Self::new(cx, shard, self.placement.clone(), rival);
            return self.outcome(cx);
        }
        let enough = self.poll.has_quorum(cx, shard, best.head.length, Count::is_enough_to_sweep);
        Ok((enough && holds_best).then_some(Event::Swept {
            shard,
            ballot,
            witnessed,
            best: best.head,
        }))
    }
}
