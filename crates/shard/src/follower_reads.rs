//! A follower's one service: old pages of the feed, for a reader who is far behind.
//!
//! Archived outcomes never change, so it does not matter how far this replica lags. But it cannot
//! know what its shard has lost or dropped. Whatever is less than a whole page goes to the leader.
//! So does all during a move, since it may have applied what going back to the old voters would undo.

use crate::leader::{Read, ReadDone};
use crate::replicated::Replicated;
use crate::{Effect, Origin, Output, Pending};
use quorate_protocol::{Reply, Request};

/// Further readers queue at the leader, where they take turns.
const MAX_OUT: usize = 8;
const REVIEW_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct FollowerReads {
    out: usize,
    review_at: u64,
    /// A page has, since the last review.
    has_finished: bool,
}

impl FollowerReads {
    /// Takes a request, or gives it back.
    pub fn offer(
        &mut self,
        shard: &Replicated,
        pending: Pending,
        out: &mut Output,
    ) -> Option<Pending> {
        let Request::Outcomes(query) = &*pending.request else { return Some(pending) };
        let witnessed = shard.state.ledger().witnessed();
        let may_serve = self.out < MAX_OUT
            && matches!(pending.caller.origin, Origin::Client(_) | Origin::Part { .. })
            && !pending.caller.needs_leader
            && shard.raft.is_sure()
            && !shard.is_moving(witnessed);
        let page = may_serve.then(|| shard.state.archived_page(query, pending.request.scope()));
        let Some(lookup) = page.flatten() else { return Some(pending) };
        self.out += 1;
        out.effects.push(Effect::Read(Box::new(Read::of_follower(pending, lookup, witnessed))));
        None
    }

    pub fn finish(&mut self, done: ReadDone, out: &mut Output) {
        (self.out, self.has_finished) = (self.out - 1, true);
        let (mut pending, answer) = done.into_parts();
        let wants_proofs =
            matches!(&*pending.request, Request::Outcomes(it) if it.selection.proofs);
        match &answer {
            Ok(Reply::Outcomes(page))
                if page.gap.is_none()
                    && page.endings.iter().all(|it| it.proof.is_some() == wants_proofs) =>
            {
                out.replies.push((pending.caller, answer))
            }
            _ => {
                pending.caller.needs_leader = true;
                out.returned.push(pending.into());
            }
        }
    }

    /// While a page waits for the disk's slack, the cache that it needs looks unused.
    pub fn tick(&mut self, now: u64, shard: &Replicated) {
        let has_waited = self.out > 0 && !self.has_finished;
        if now >= self.review_at && !has_waited && shard.state.sweep_cache() {
            (self.review_at, self.has_finished) = (now + REVIEW_MS, false);
        }
    }
}
