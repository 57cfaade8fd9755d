//! Marking: getting an [active mark](crate::ledger::active) into the memory of a sure majority.
//!
//! A record's first two rounds are gates, which store it and then announce it. Marking is the third. It needs no sync,
//! so it is all that a sealed rotation's *bystanders* wait for: the opens and reads of its committee, which go on under
//! the old epoch during the gates.
//!
//! A fallback read asks with its own mark, and writes back any longer one that it meets. Otherwise one read could meet
//! the only holder, and the next miss it.

use quorate_planted::planted;
use quorate_protocol::ShardId;
use quorate_protocol::ledger::Head;

use super::Gate;
use crate::context::Context;
use crate::ledger::{Stamp, shorter};
use crate::message::Ask;
use crate::poll::Poll;

pub(crate) struct Marking {
    shard: ShardId,
    /// A witnessed prefix, of which the mark is part.
    pub held: Stamp,
    mark: Head,
    is_reading: bool,
    poll: Poll,
}

impl Marking {
    /// Spreads `mark`, by the way that an `earlier` gate has found.
    pub fn new(shard: ShardId, held: Stamp, mark: Head, earlier: Option<&Gate>) -> Self {
        let mut poll = Poll::new(Ask::Mark { shard, held, mark });
        earlier.into_iter().for_each(|it| poll.follow(&it.poll));
        Self { shard, held, mark, is_reading: false, poll }
    }

    /// Finds how much of `held` may be shown.
    pub fn reading(cx: &Context, shard: ShardId, held: Stamp) -> Self {
        let own = shorter(cx.ledgers.get(shard).mark(), held.head);
        Self { is_reading: true, ..Self::new(shard, held, own, None) }
    }

    /// Once this returns a mark, a sure majority has it, and the marking is closed.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Head> {
        let shard = self.shard;
        if !self.poll.has_sure_majority(cx, shard, 0) {
            return None;
        }
        let findings = self.poll.tallies(cx).filter_map(|tally| tally.findings.get(&shard));
        let longer = findings.map(|it| it.best).max().filter(|_| self.is_reading);
        self.close(cx);
        match longer {
            Some(longer) if planted!("seal-read-writes-no-mark-back") => Some(longer.head),
            Some(longer) => {
                *self = Self::new(shard, self.held, longer.head, None);
                self.advance(cx)
            }
            None => {
                cx.ledgers.note_spread(shard, self.mark.length);
                Some(self.mark)
            }
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.poll.release(cx);
    }
}
