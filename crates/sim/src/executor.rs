//! Follows one shard's feed of outcomes from a saved bookmark, and holds it to promise O.

use crate::client::Client;
use quorate_observer::Upset;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Id, Name, Request, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// When the load signed each of its decisions.
pub(crate) type SignedAt = BTreeMap<Id, u64>;

/// The fleet committee's decisions are not the load's, and may be of any age.
fn was_signed_by(id: &Id, time: Option<u64>, signed_at: &SignedAt) -> bool {
    time.is_some_and(|time| signed_at.get(id).is_none_or(|at| *at <= time))
}

pub(crate) struct Executor {
    shard: ShardId,
    wants_proofs: bool,
    bookmark: Option<Bookmark>,
    collected: BTreeMap<Id, Outcome>,
    /// What has come since the last loss, before which nothing may come twice.
    since_loss: BTreeSet<Id>,
    /// A decision that was signed later is behind no gap, and was not dropped before the first page.
    may_have_missed_until: Option<u64>,
}

impl Executor {
    pub fn new(shard: ShardId, wants_proofs: bool) -> Self {
        Self {
            shard,
            wants_proofs,
            bookmark: None,
            collected: BTreeMap::new(),
            since_loss: BTreeSet::new(),
            may_have_missed_until: None,
        }
    }

    pub fn poll(&self, wait_ms: u32) -> Request {
        let selection = Selection { proofs: self.wants_proofs, ..Selection::default() };
        let (shard, after) = (self.shard, self.bookmark);
        // Only the pages that end a run must reach the present.
        let may_lag = wait_ms > 0;
        Request::Outcomes(Box::new(FeedQuery {
            shard,
            selection,
            after,
            wait_ms,
            may_lag,
            ..FeedQuery::default()
        }))
    }

    /// # Panics
    /// If the page repeats or reorders outcomes, or claims a gap that has no cause.
    pub fn collect(
        &mut self,
        page: &Outcomes,
        now: u64,
        signed_at: &SignedAt,
        may_have_revoked: impl Fn(Name) -> bool,
        client: &Client,
    ) {
        let aged_until = client.retention_ms.and_then(|kept| now.checked_sub(kept));
        let may_be_lost = client.upsets.has_befallen(self.shard, Upset::Loss);
        let has_cause = match page.gap {
            None => true,
            Some(GapCause::Retention) => aged_until.is_some(),
            Some(GapCause::Loss) => may_be_lost,
            Some(GapCause::Restart) => [Upset::Restart, Upset::Loss, Upset::Clocks]
                .into_iter()
                .any(|upset| client.upsets.has_befallen(self.shard, upset)),
        };
        assert!(has_cause, "nothing has happened to cause the gap in {page:?}");
        let missed_until = match page.gap {
            Some(GapCause::Loss) => Some(now),
            // A restart that lost nothing leaves no gap, though the shard cannot know that.
            Some(GapCause::Restart) if may_be_lost => Some(now),
            Some(GapCause::Retention) => aged_until,
            Some(GapCause::Restart) | None => aged_until.filter(|_| self.bookmark.is_none()),
        };
        self.may_have_missed_until = self.may_have_missed_until.max(missed_until);
        let mut last = self.bookmark.map_or(0, |it| it.number);
        if page.gap == Some(GapCause::Loss) {
            self.since_loss.clear();
            last = 0;
        }
        for Ending { number, committee, id, tally, proof, .. } in &page.endings {
            let follows = *number > last && *number <= page.bookmark.number;
            assert!(follows, "the feed gives outcome {number} after {last}: {page:?}");
            last = *number;
            assert!(self.since_loss.insert(*id), "the feed gives {id} twice");
            self.collected.insert(*id, tally.outcome);
            // A page that may lag gives no clearance, and still keeps a held approval's proof back.
            let may_be_held = tally.outcome == Outcome::Approved && !tally.may_act();
            let may_be_fenced = may_be_held && may_have_revoked(*committee);
            let may_be_dropped = was_signed_by(id, aged_until, signed_at);
            let is_excused = !self.wants_proofs || may_be_fenced || may_be_lost || may_be_dropped;
            assert!(proof.is_some() || is_excused, "the feed gives {id} without its proof");
        }
        self.bookmark = Some(page.bookmark);
    }

    /// It has caught up since `id` was reported to have ended in `outcome`.
    pub fn check_has(
        &self,
        id: &Id,
        outcome: Outcome,
        is_signed_both_ways: bool,
        signed_at: &SignedAt,
        client: &Client,
    ) {
        let has_befallen = |upset| client.upsets.has_befallen(self.shard, upset);
        match self.collected.get(id) {
            None => assert!(
                was_signed_by(id, self.may_have_missed_until, signed_at),
                "the feed skipped {id}, which is {outcome}"
            ),
            Some(&collected) => {
                let both = [collected, outcome];
                let are_verdicts =
                    both.iter().all(|it| matches!(it, Outcome::Approved | Outcome::Rejected));
                let is_excused = has_befallen(Upset::FleetLoss)
                    || has_befallen(Upset::Loss)
                        && (both.contains(&Outcome::Interrupted)
                            || is_signed_both_ways && are_verdicts);
                assert!(
                    collected == outcome || is_excused,
                    "{id} is {outcome}, and in the feed {collected}"
                );
            }
        }
    }
}
