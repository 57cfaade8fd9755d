//! The gate: getting one prefix onto the disks of a sure majority, under one ballot.
//!
//! A shard's leader uses it for new records, and a fallback read for its write-back.
//!
//! Witnesses hear only later that a prefix has passed. Until they have stored that, a disk with a higher
//! ballot can make them drop it as an orphan, and a disk from another timeline would be wrong to. So a change
//! is revealed only once it is *announced*, which means that a majority has stored that news too. The next
//! gate carries the news along. If no further record is waiting, a gate of its own does.
//!
//! Below level 8 only the records that open a timeline are announced, and always by a gate of their own.

mod marking;

use quorate_protocol::ShardId;
use quorate_protocol::ledger::{Ballot, Head};

use crate::Error;
use crate::context::Context;
use crate::ledger::Stamp;
use crate::message::{Ask, Offer};
use crate::poll::Poll;
pub(crate) use marking::Marking;

pub(crate) enum Passage {
    Witnessed,
    /// Some witness has promised this higher ballot.
    Outbid(Ballot),
}

pub(crate) struct Gate {
    shard: ShardId,
    pub stamp: Stamp,
    /// The ballot of the local copy when the gate opened.
    ballot: Ballot,
    poll: Poll,
    /// The prefix whose passage this gate announces. Everyone who answers has stored that it is witnessed.
    news: Option<Stamp>,
    /// The [active mark](crate::ledger::active) that it spreads too, in place of a [`Marking`].
    pub mark: Option<Head>,
    pub opened_at: u64,
}

impl Gate {
    /// Opens a gate for everything that the local copy has accepted.
    pub fn new(cx: &Context, shard: ShardId) -> Result<Self, Error> {
        Self::asking(cx, shard, Ask::Accept)
    }

    /// Opens the same gate for records that nothing waits for yet.
    pub fn early(cx: &Context, shard: ShardId) -> Result<Self, Error> {
        Self::asking(cx, shard, Ask::AcceptEarly)
    }

    fn asking(cx: &Context, shard: ShardId, ask: fn(Offer) -> Ask) -> Result<Self, Error> {
        let offer = cx.ledgers.offer(shard, cx.ledgers.get(shard).witnessed.head.length)?;
        let (stamp, news) = (offer.accepted, cx.announces_changes.then_some(offer.witnessed));
        // If all is witnessed already, the gate asks nobody, and so announces nothing.
        let news = news.filter(|it| *it < stamp);
        let (ballot, poll) = (stamp.ballot, Poll::new(ask(offer)));
        Ok(Self { shard, stamp, ballot, poll, news, mark: None, opened_at: cx.now })
    }

    /// Opens a gate that announces all that the local copy knows to be witnessed, and that `mark` of it is active.
    pub fn announcing(cx: &Context, shard: ShardId, mark: Option<Head>) -> Result<Self, Error> {
        let offer = cx.ledgers.offer(shard, u64::MAX)?;
        let (stamp, ballot) = (offer.witnessed, offer.accepted.ballot);
        let poll = Poll::new(match mark {
            Some(mark) => Ask::AnnounceActive { offer, mark },
            None => Ask::Announce(offer),
        });
        Ok(Self { shard, stamp, ballot, poll, news: Some(stamp), mark, opened_at: cx.now })
    }

    /// Has this gate go the way by which the one before it has just passed, if that had to go round some nodes.
    pub fn following(mut self, earlier: Option<&Self>) -> Self {
        earlier.into_iter().for_each(|it| self.poll.follow(&it.poll));
        self
    }

    /// Once this returns an outcome, the gate is closed.
    pub fn advance(&mut self, cx: &mut Context) -> Result<Option<Passage>, Error> {
        let outcome = self.outcome(cx)?;
        if outcome.is_some() {
            self.close(cx);
        }
        Ok(outcome)
    }

    pub fn is_slow(&self, cx: &Context) -> bool {
        self.poll.is_slow(cx)
    }

    pub fn is_early(&self) -> bool {
        self.poll.is_early()
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.poll.release(cx);
    }

    fn outcome(&mut self, cx: &mut Context) -> Result<Option<Passage>, Error> {
        let (shard, stamp) = (self.shard, self.stamp);
        let ledger = cx.ledgers.get(shard);
        // The rosters are read off the local copy, which is this prefix only under this ballot.
        if ledger.accepted.ballot > self.ballot {
            return Ok(Some(Passage::Outbid(ledger.accepted.ballot)));
        }
        if ledger.witnessed >= stamp && self.news != Some(stamp) {
            return Ok(Some(Passage::Witnessed));
        }
        if !self.poll.has_sure_majority(cx, shard, stamp.head.length) {
            let refusals = self.poll.tallies(cx).filter_map(|tally| tally.outbid);
            return Ok(refusals.max().map(Passage::Outbid));
        }
        let is_news = cx.ledgers.get(shard).reshapes_fleet_up_to(stamp.head.length);
        cx.ledgers.mark_witnessed(shard, stamp)?;
        if is_news {
            cx.broadcast(Ask::Announce(cx.ledgers.offer(shard, u64::MAX)?));
        }
        self.news.into_iter().for_each(|it| cx.ledgers.note_announced(shard, it));
        self.mark.into_iter().for_each(|it| cx.ledgers.note_spread(shard, it.length));
        Ok(Some(Passage::Witnessed))
    }
}
