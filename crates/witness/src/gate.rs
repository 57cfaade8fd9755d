//! The gate: getting one prefix onto the disks of a sure majority, under one ballot.
//!
//! A shard's leader uses it for new records, and a fallback read for its write-back.
//!
//! Witnesses hear only later that a prefix has passed. Until they have stored that, a disk with a higher
//! ballot can make them drop it as an orphan, and a disk from an abandoned time would be wrong to. So the
//! records that open a timeline pass only once a majority has stored that news too.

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
    opens_timeline: bool,
    /// The prefix is witnessed, and the poll now counts those who have stored that.
    is_announcing: bool,
}

impl Gate {
    /// Opens a gate for everything that the local copy has accepted.
    pub fn new(cx: &Context, shard: ShardId) -> Result<Self, Error> {
        let offer = cx.ledgers.offer(shard, cx.ledgers.get(shard).witnessed.head.length)?;
        let (stamp, poll) = (offer.accepted, Poll::new(Ask::Accept(offer)));
        Ok(Self { shard, stamp, poll, opens_timeline: false, is_announcing: false })
    }

    pub fn opening_timeline(self, opens_timeline: bool) -> Self {
        Self { opens_timeline, ..self }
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
        if witnessed < stamp {
            if !self.poll.has_sure_majority(cx, shard, stamp.head.length) {
                let refusals = self.poll.tallies(cx).filter_map(|tally| tally.outbid);
                return Ok(refusals.max().map(Passage::Outbid));
            }
            let is_news = cx.ledgers.get(shard).reshapes_fleet_up_to(stamp.head.length);
            cx.ledgers.mark_witnessed(shard, stamp)?;
            if is_news {
                cx.broadcast(Ask::Announce(cx.ledgers.offer(shard, u64::MAX)?));
            }
        }
        if !self.opens_timeline {
            return Ok(Some(Passage::Witnessed));
        }
        if !std::mem::replace(&mut self.is_announcing, true) {
            self.poll.release(cx);
            self.poll = Poll::new(Ask::Announce(cx.ledgers.offer(shard, u64::MAX)?));
        }
        Ok(self.poll.has_sure_majority(cx, shard, stamp.head.length).then_some(Passage::Witnessed))
    }
}
