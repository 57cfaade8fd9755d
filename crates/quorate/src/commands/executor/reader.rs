//! Reads the feed, and deals its approvals into the committees' queues.
//!
//! The reader waits while the queues are full, but not for a committee that is stuck. That one keeps
//! a bookmark of its own in place of a long queue, and its lane reads the rest again later.

use super::state::{Approval, Backlog, Obstacle};
use super::{Args, Executor};
use crate::daemon::FIRST_PAUSE;
use crate::exit::{self, Stop};
use crate::terminal;
use anyhow::{Context, Result};
use quorate_client::{Feed, FeedOptions};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, Ending, FeedQuery, Outcomes, Selection};
use quorate_protocol::{Name, ShardId, Unknown};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// What the queues that move may hold in all. Each save writes it, and without `--long-lived` there
/// is one for each approval.
const WINDOW: usize = 256;
const LONG_LIVED_WINDOW: usize = 8192;
/// After so long with a full window, the reader goes on without the committee that fills it.
const PATIENCE: Duration = Duration::from_secs(1);
/// A stuck queue this short is fetched by its ids, which is cheaper than a pass over the feed.
const SHORT_QUEUE: usize = 16;

impl Executor<'_> {
    pub(super) async fn open_feed(&self) -> Result<Feed> {
        let Args { committee, prefix, from_now, part: (part, parts), .. } = *self.args;
        let open = async || {
            let client = self.session.client()?;
            self.shards.set(client.network().await?.shards.len() as ShardId);
            if let Some(committee) = committee {
                self.prover.live(committee).await?;
            }
            let options = FeedOptions {
                selection: Selection { committee, prefix, proofs: true, ..Selection::default() },
                after: self.state.bookmarks(),
                from_now,
                shards: Some((0..self.shards.get()).filter(|it| it % parts == part).collect()),
            };
            Ok(client.feed(options).await?)
        };
        self.persist(open).await
    }

    /// Tries again for as long as the cluster gives no answer.
    async fn persist<T>(&self, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        loop {
            match attempt().await {
                Err(why) if exit::is_unanswered(&why) && !self.args.once => {
                    terminal::note(format!("waiting for the cluster: {why:#}"));
                    sleep(FIRST_PAUSE).await;
                }
                result => return result,
            }
        }
    }

    /// Returns at a gap or a refusal, or with `--once` when it has caught up.
    pub(super) async fn read(&self, mut feed: Feed) -> Result<()> {
        // For each shard, the newest outcome when this began.
        let (mut goals, mut behind) =
            (BTreeMap::new(), BTreeSet::from_iter(feed.shards().to_vec()));
        let (mut has_caught_up, mut full_since) = (false, None);
        loop {
            if behind.is_empty() && !std::mem::replace(&mut has_caught_up, true) {
                if self.args.once {
                    return Ok(());
                }
                self.state.save().await?;
                self.monitor.catch_up();
                terminal::note("caught up; following the feed");
            }
            let page = self.persist(async || Ok(feed.next().await?)).await;
            let mut page = page.context("cannot read the feed")?;
            self.monitor.hear(page.shard);
            self.keep_approvals(&mut page, true)?;
            let Outcomes { shard, endings, bookmark, newest, .. } = page;
            for ending in endings {
                self.make_room(&mut full_since).await;
                let place = bookmark.after(&ending);
                self.admit(ending, place);
                self.state.advance(shard, place);
            }
            self.state.advance(shard, bookmark);
            if bookmark.has_passed(*goals.entry(shard).or_insert(newest)) {
                behind.remove(&shard);
            }
        }
    }

    /// Drops the other outcomes, and fails at a gap unless gaps are allowed.
    fn keep_approvals(&self, page: &mut Outcomes, wants_proofs: bool) -> Result<()> {
        let shard = page.shard;
        page.endings.retain(|it| it.tally.outcome == Outcome::Approved);
        let unproven = page.endings.extract_if(.., |it| wants_proofs && it.proof.is_none()).count();
        let what = match page.gap {
            Some(GapCause::Loss) => "has lost outcomes, which may include approvals",
            None | Some(GapCause::Restart) if unproven == 0 => {
                if page.gap.is_some() {
                    terminal::note(format!(
                        "shard {shard} has restarted; nothing is missing unless its disks were rolled back"
                    ));
                }
                return Ok(());
            }
            _ => "has dropped outcomes that this executor had not reached",
        };
        self.pass_gap(format!("shard {shard} {what}"))
    }

    pub(super) fn pass_gap(&self, what: String) -> Result<()> {
        if !self.args.allow_gaps {
            let summary = format!("GAP: {what}; to go on, pass --allow-gaps");
            return Err(Stop::Partly { code: exit::UNKNOWN, summary }.into());
        }
        terminal::note(format!("GAP: {what}"));
        Ok(())
    }

    async fn make_room(&self, full_since: &mut Option<Instant>) {
        let window = if self.program.is_long_lived() { LONG_LIVED_WINDOW } else { WINDOW };
        if self.state.flowing() < window / 2 {
            *full_since = None;
        }
        while self.state.flowing() >= window {
            let deadline = *full_since.get_or_insert_with(Instant::now) + PATIENCE;
            if Instant::now() < deadline
                && timeout_at(deadline, self.state.has_changed.notified()).await.is_ok()
            {
                continue;
            }
            *full_since = None;
            if let Some((committee, length)) = self.state.longest()
                && length >= SHORT_QUEUE
            {
                let place = self.state.place_of(committee, self.shards.get());
                self.state.change(committee, |backlog| backlog.more_after = place);
            }
        }
    }

    /// `place` lies just after `ending`.
    fn admit(&self, ending: Ending, place: Bookmark) {
        let (committee, id) = (ending.committee, ending.id);
        let (is_waiting, is_behind) =
            self.state.view(committee, |it| (it.is_waiting(), it.more_after.is_some()));
        if is_behind || self.orders.get().skips(id) {
            return;
        }
        // A pin that cannot be read is for the lane to report.
        if !is_waiting && !self.acts_for(committee).unwrap_or(true) {
            self.monitor.meet_stranger(committee);
            self.state.change(committee, |backlog| {
                (backlog.obstacle, backlog.more_after) = (Some(Obstacle::Unpinned), Some(place));
                backlog.queue.push_back(Approval { id, ending: None });
            });
        } else {
            self.state.change(committee, |backlog| {
                let is_stuck = backlog.obstacle.is_some();
                backlog
                    .queue
                    .push_back(Approval { id, ending: (!is_stuck).then(|| Arc::new(ending)) });
                backlog.more_after =
                    (is_stuck && backlog.queue.len() >= SHORT_QUEUE).then_some(place);
            });
        }
        self.open_lane(committee);
    }

    /// Reads one page of what the committee has left in the feed, up to where the reader is now.
    pub(super) async fn read_again(&self, committee: Name, after: Bookmark) -> Result<()> {
        // Many lanes may do this at once, and one that runs a program for each line would keep them long.
        let proofs = self.program.is_long_lived();
        let query = FeedQuery {
            shard: committee.shard(self.shards.get()),
            selection: Selection {
                committee: Some(committee),
                prefix: None,
                proofs,
                ..Selection::default()
            },
            // The reader's bookmarks are named for its own selection.
            after: Some(after.unnamed()),
            ..FeedQuery::default()
        };
        let mut page = self.session.client()?.outcomes(query).await?;
        // The two bookmarks can be compared only in one history. Across a rollback, the reader may
        // have passed other outcomes under the same numbers.
        let reader = self.state.place_of(committee, self.shards.get());
        let reader =
            reader.filter(|it| it.generation == page.bookmark.generation && it.inherited.is_none());
        let reason = "the feed has yet to reach this committee's place".into();
        let reader = reader.ok_or_else(|| exit::failure(Unknown::Disconnected { reason }))?;
        page.endings.retain(|it| it.number <= reader.number && !self.orders.get().skips(it.id));
        page.gap.take_if(|gap| *gap == GapCause::Restart);
        self.keep_approvals(&mut page, proofs)?;
        let approval = |it: Ending| Approval { id: it.id, ending: proofs.then(|| Arc::new(it)) };
        self.state.change(committee, |backlog: &mut Backlog| {
            backlog.queue.extend(page.endings.into_iter().map(approval));
            backlog.more_after = Some(page.bookmark).filter(|it| !it.has_passed(reader.number));
        });
        Ok(())
    }
}
