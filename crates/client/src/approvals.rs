//! The feed as a payer needs it: one approval at a time, each cleared just before it is handed over.

use crate::{Bookmarks, Client, Feed, FeedOptions};
use futures_util::future::join_all;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::Selection;
use quorate_protocol::{Clearance, Failure, Id, Name, Refusal};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How often a committee is asked whether it has thawed, and how long it may take to answer.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Where [`Approvals`] stands. Save it once you have dealt with each [`Turn`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Owing {
    after: Bookmarks,
    /// Approvals before those bookmarks that have yet to be handed over.
    due: VecDeque<(Name, Id)>,
    /// The same, of committees that are frozen or did not answer.
    waiting: BTreeMap<Name, Vec<Id>>,
}

/// What comes next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Turn {
    /// Act on it now. Like [`Client::certificate`], it is not verified.
    Act(Box<Certificate>),
    /// Do not act on it. After a thaw it comes again, unless it is revoked.
    Held(Box<Certificate>, Clearance),
    /// Approvals may be missing here.
    Gap(GapCause),
}

/// See [`Client::approvals`]. A committee's come in order, and a frozen one keeps no other waiting.
pub struct Approvals {
    client: Client,
    feed: Feed,
    shards: u32,
    owing: Owing,
    look_at: Instant,
}

impl Client {
    /// The approvals of `selection` that follow `from`, which is the default at first.
    pub async fn approvals(&self, selection: Selection, from: Owing) -> Result<Approvals, Failure> {
        let options = FeedOptions::new(Selection { proofs: false, ..selection });
        let feed = self.feed(FeedOptions { after: from.after.clone(), ..options }).await?;
        let shards = self.network().await?.shards.len() as u32;
        Ok(Approvals { client: self.clone(), feed, shards, owing: from, look_at: Instant::now() })
    }
}

impl Approvals {
    /// It lies after the last turn.
    pub fn position(&self) -> &Owing {
        &self.owing
    }

    /// After a failure it can be called again, and dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Turn, Failure> {
        loop {
            if Instant::now() >= self.look_at {
                self.look_for_thaws().await;
            }
            match self.owing.due.front() {
                Some(&(committee, id)) if self.owing.waiting.contains_key(&committee) => {
                    self.defer(committee, id)
                }
                Some(&(committee, id)) => {
                    if let Some(turn) = self.take_turn(committee, id).await? {
                        return Ok(turn);
                    }
                }
                None => {
                    let Ok(page) = timeout_at(self.look_at, self.feed.next()).await else {
                        continue;
                    };
                    let page = page?;
                    let approved =
                        page.endings.iter().filter(|it| it.tally.outcome == Outcome::Approved);
                    self.owing.due.extend(approved.map(|it| (it.committee, it.id)));
                    self.owing.after.insert(page.shard, page.bookmark);
                    if let Some(cause) = page.gap {
                        return Ok(Turn::Gap(cause));
                    }
                }
            }
        }
    }

    /// It has none in a generation that the feed has yet to reach. The shard may have lost a freeze, so the gap comes first.
    async fn take_turn(&mut self, committee: Name, id: Id) -> Result<Option<Turn>, Failure> {
        let reached = self.owing.after.get(&committee.shard(self.shards)).map(|it| it.generation);
        let mut is_early = false;
        let read = async {
            let certificate = self.client.certificate(committee, id).await?;
            let live = self.client.committee(committee).await?;
            is_early = reached.is_some_and(|it| it != live.generation);
            Ok((certificate.clearance(&live.epoch), Box::new(certificate)))
        };
        let turn = match read.await {
            Ok(_) if is_early => {
                self.defer(committee, id);
                // Time for the feed, even if these reads were slow.
                self.look_at = Instant::now() + LOOK_EVERY;
                return Ok(None);
            }
            Ok((Some(Clearance::Clear), certificate)) => Turn::Act(certificate),
            Ok((Some(clearance), certificate)) => Turn::Held(certificate, clearance),
            Err(Failure::Refused(Refusal::PastRetention)) => Turn::Gap(GapCause::Retention),
            Ok((None, _)) | Err(Failure::Refused(Refusal::Interrupted | Refusal::NoSuchItem)) => {
                Turn::Gap(GapCause::Loss)
            }
            Err(failure) => {
                self.defer(committee, id);
                return Err(failure);
            }
        };
        match turn {
            Turn::Held(_, Clearance::Frozen) => self.defer(committee, id),
            _ => drop(self.owing.due.pop_front()),
        }
        Ok(Some(turn))
    }

    /// Moves the first that is due behind its committee's others.
    fn defer(&mut self, committee: Name, id: Id) {
        self.owing.due.pop_front();
        self.owing.waiting.entry(committee).or_default().push(id);
    }

    async fn look_for_thaws(&mut self) {
        let client = self.client.with_deadline(LOOK_EVERY);
        let names = Vec::from_iter(self.owing.waiting.keys().copied());
        let views = join_all(names.iter().map(|name| client.committee(*name))).await;
        for (name, view) in names.into_iter().zip(views) {
            // A refusal is for the caller to hear, at the approval's turn.
            let may_go_on = view.map_or_else(
                |why| matches!(why, Failure::Refused(_)),
                |it| !it.epoch.config().frozen,
            );
            if may_go_on {
                let ids = self.owing.waiting.remove(&name).unwrap_or_default();
                ids.into_iter().rev().for_each(|id| self.owing.due.push_front((name, id)));
            }
        }
        self.look_at = Instant::now() + LOOK_EVERY;
    }
}
