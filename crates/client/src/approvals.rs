//! The core's [`Payer`] on a [`Feed`]: verified approvals, singly or in batches, each cleared just before it is handed over.

use crate::{Bookmarks, Client, Feed, FeedOptions};
use quorate_client_core::feed::{CheckedPage, LOOK_EVERY_MS, Page, Payer, PayerOptions, Place};
use quorate_client_core::{Committee, Committees, Error, Held, Reader, VerifiedCertificate};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Outcomes, Selection};
use quorate_protocol::{Clearance, Failure, Id, Name, Refusal, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Where [`Approvals`] stands. Save it once you have dealt with each [`Turn`] or [`Batch`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Owing {
    after: Bookmarks,
    /// Releases up to 0.7.0 kept the rest of a page here. They follow those that wait.
    due: Vec<(Name, Id)>,
    /// Approvals before those bookmarks, of committees that are frozen or did not answer.
    waiting: BTreeMap<Name, VecDeque<Id>>,
}

impl Owing {
    fn of(places: &BTreeMap<ShardId, Place>) -> Self {
        let after = places.iter().map(|(shard, it)| (*shard, it.bookmark)).collect();
        Self {
            after,
            due: Vec::new(),
            waiting: places.values().flat_map(|it| it.owed.clone()).collect(),
        }
    }

    fn places(&self, shards: u32) -> BTreeMap<ShardId, Place> {
        let place =
            |(shard, it): (&_, &_)| (*shard, Place { bookmark: *it, owed: BTreeMap::new() });
        let mut places = BTreeMap::from_iter(self.after.iter().map(place));
        let waiting = self.waiting.iter().flat_map(|(name, ids)| ids.iter().map(|id| (*name, *id)));
        for (name, id) in waiting.chain(self.due.iter().copied()) {
            places
                .entry(name.shard(shards))
                .or_default()
                .owed
                .entry(name)
                .or_default()
                .push_back(id);
        }
        places
    }
}

/// What comes next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Turn {
    /// Act on it now.
    Act(Box<VerifiedCertificate>),
    /// Do not act on it. After a thaw it comes again, unless it is revoked. [`Approvals::reason`] says why.
    Held(Box<VerifiedCertificate>, Clearance),
    /// Approvals may be missing here.
    Gap(GapCause),
}

/// What [`Approvals::next_batch`] gives. It is never empty.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Batch {
    /// Start all of these now. There is none if there is a gap.
    pub act: Vec<VerifiedCertificate>,
    /// Do not act on these. After a thaw each comes again, unless it is revoked.
    pub held: Vec<(VerifiedCertificate, Held)>,
    /// Approvals may be missing here.
    pub gap: Option<GapCause>,
}

/// See [`Client::approvals_of`]. A committee's come in order, and a frozen one keeps no other waiting.
pub struct Approvals {
    reader: Reader<Client>,
    committees: Arc<Committees>,
    feed: Feed,
    unchecked: Option<Outcomes>,
    payer: Payer,
    owing: Owing,
    /// A frozen approval that came with the gap which was the last turn.
    untold: Option<(VerifiedCertificate, Held)>,
    reason: Option<Held>,
    began: Instant,
}

impl Client {
    /// The approvals of `selection` that follow `owing`, which is the default at first.
    ///
    /// It passes over all committees but the `pinned`. Get each from [`Reader::committee`], with the
    /// genesis that its members gave you: one that only the server has chosen is refused.
    /// It [outlasts limits](Self::outlasting_limits), so a credential's rate only slows it.
    pub async fn approvals_of(
        &self,
        pinned: impl IntoIterator<Item = Committee>,
        selection: Selection,
        owing: Owing,
    ) -> Result<Approvals, Failure> {
        let committees = Committees::to_pay(pinned).map_err(Refusal::invalid)?;
        let selection = Selection { proofs: true, times: true, ..selection };
        let options = FeedOptions { after: owing.after.clone(), ..FeedOptions::new(selection) };
        // One approval takes more requests than a small rate lets through at once.
        let client = self.outlasting_limits();
        let places = owing.places(client.network().await?.shards.len() as u32);
        let limits = PayerOptions { approvals_per_page: 1, allow_gaps: true };
        let committees = Arc::new(committees);
        let payer = Payer::new(&options, places, committees.clone(), limits);
        let (reader, feed, began) = (client.reader(), client.feed(options).await?, Instant::now());
        Ok(Approvals {
            reader,
            committees,
            feed,
            unchecked: None,
            payer,
            owing,
            untold: None,
            reason: None,
            began,
        })
    }
}

impl Approvals {
    /// It lies after the last turn or batch.
    pub fn position(&self) -> &Owing {
        &self.owing
    }

    /// The cause and the remedy of the hold, if the last turn was [`Turn::Held`].
    pub fn reason(&self) -> Option<&Held> {
        self.reason.as_ref()
    }

    /// After a failure it can be called again, and dropping the future loses nothing.
    ///
    /// If one of several committees contradicts its pin, that fails once, and its approvals stay owed.
    pub async fn next(&mut self) -> Result<Turn, Error> {
        let Batch { mut act, mut held, gap } = self.next_batch(1).await?;
        if let Some(cause) = gap {
            self.untold = held.pop();
            return Ok(Turn::Gap(cause));
        }
        let Some((approval, reason)) = held.pop() else {
            return Ok(Turn::Act(act.pop().expect("a batch is never empty").into()));
        };
        Ok(Turn::Held(approval.into(), self.reason.insert(reason).cause.clearance()))
    }

    /// As [`Self::next`], but one signed read clears up to `most` approvals, and so it is many times as fast.
    /// It does not wait for a batch to fill.
    ///
    /// No freeze stops a batch that you hold. So use this only if you start a batch's payments all at once.
    pub async fn next_batch(&mut self, most: usize) -> Result<Batch, Error> {
        self.reason = None;
        if let Some(frozen) = self.untold.take() {
            return Ok(Batch { held: vec![frozen], ..Batch::default() });
        }
        self.payer.set_approvals_per_page(most);
        loop {
            let now_ms = self.began.elapsed().as_millis() as u64;
            if let Some(page) = self.payer.poll_page(&self.reader, now_ms).await? {
                if let Some((name, why)) = page.notes.contradicted.first() {
                    return Err(Error::Invalid(format!("the approvals of {name} wait: {why}")));
                }
                let batch = self.batch_of(page);
                self.owing = Owing::of(self.payer.places());
                if batch != Batch::default() {
                    return Ok(batch);
                }
            } else if let Some(page) = self.unchecked.clone() {
                let checked = CheckedPage::of(&self.reader, &self.committees, page, &[]).await?;
                self.payer.handle_page(checked);
                self.unchecked = None;
            } else if let Ok(page) =
                timeout(Duration::from_millis(LOOK_EVERY_MS), self.feed.next()).await
            {
                let mut page = page?;
                page.endings.retain(|it| it.tally.outcome == Outcome::Approved);
                self.unchecked = Some(page);
            }
        }
    }

    /// A gap may have taken a freeze, so the approvals of its page come again after it.
    fn batch_of(&mut self, page: Page) -> Batch {
        let Page { shard, certificates: act, held, notes, .. } = page;
        if notes.gap.is_none() {
            return Batch { act, held, gap: None };
        }
        // The frozen ones are owed already.
        let (frozen, revoked): (Vec<_>, Vec<_>) =
            held.into_iter().partition(|(_, why)| why.cause.clearance() == Clearance::Frozen);
        for approval in act.iter().chain(revoked.iter().map(|it| &it.0)).rev() {
            self.payer.put_back(shard, approval);
        }
        Batch { act: Vec::new(), held: frozen, gap: notes.gap }
    }
}
