//! The gate: getting one prefix onto the disks of a sure majority, under one ballot.
//!
//! A shard's leader uses it for new records, and a fallback read for its write-back.

use quorate_protocol::ShardId;
use quorate_protocol::ledger::Ballot;

use crate::Error;
use crate::context::Context;
use crate::ledger::Stamp;
use crate::message::Ask;
use crate::poll::Poll;

pub(crate) enum Passage {
    Witnessed,
    /// Some witness has promised this higher ballot.
    Outbid(Ballot),
}

pub(crate) struct Gate {
    shard: ShardId,
    pub stamp: Stamp,
    poll: Poll,
}

impl Gate {
    /// Opens a gate for everything that the local copy has accepted.
    pub fn new(cx: &Context, shard: ShardId) -> Result<Self, Error> {
        let offer = cx.ledgers.offer(shard, cx.ledgers.get(shard).witnessed.head.length)?;
        Ok(Self { shard, stamp: offer.accepted, poll: Poll::new(Ask::Accept(offer)) })
    }

    /// Once this returns an outcome, the gate is closed.
    pub fn advance(&mut self, cx: &mut Context) -> Result<Option<Passage>, Error> {
        let outcome = self.outcome(cx)?;
        if outcome.is_some() {
            self.close(cx);
        }
        Ok(outcome)
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.poll.release(cx);
    }

    fn outcome(&mut self, cx: &mut Context) -> Result<Option<Passage>, Error> {
        let (shard, stamp) = (self.shard, self.stamp);
        let ledger = cx.ledgers.get(shard);
        let (accepted, witnessed) = (ledger.accepted, ledger.witnessed);
        // The rosters are read off the local copy, which is this prefix only under this ballot.
        if accepted.ballot > stamp.ballot {
            return Ok(Some(Passage::Outbid(accepted.ballot)));
        }
        if witnessed >= stamp {
            return Ok(Some(Passage::Witnessed));
        }
        if self.poll.has_sure_majority(cx, shard, stamp.head.length) {
            let is_news = cx.ledgers.get(shard).reshapes_fleet_up_to(stamp.head.length);
            cx.ledgers.mark_witnessed(shard, stamp)?;
            if is_news {
                cx.broadcast(Ask::Announce(cx.ledgers.offer(shard, u64::MAX)?));
            }
            return Ok(Some(Passage::Witnessed));
        }
        Ok(self.poll.tallies(cx).filter_map(|tally| tally.outbid).max().map(Passage::Outbid))
    }
}
