//! A [`Payer`] and its fetching, for a host.
//!
//! 1. `feed` gives the `shards` to follow. Run `fetch_page` for the `unmarked` ones before you return
//!    the feed to its user, since that fixes their "now".
//! 2. Keep one `fetch_page` under way for each shard. It verifies the page, and keeps it.
//! 3. Run `next_page` until it gives null. Then wait a second at most for a fetch to end, pass its
//!    shard as `take`, and start that shard's next fetch.

use super::saved::Marked;
use super::task::Host;
use crate::error::{invalid, require};
use crate::feed::{CheckedPage, FeedOptions, Notes, Payer, PayerOptions, Place};
use crate::{Committees, Error, Reader, check_shards, lock};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{FeedQuery, Proof, Selection};
use quorate_protocol::{Clearance, Epoch, Id, Millis, Name, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

const LONG_POLL_MS: u32 = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedArguments {
    /// That of the network.
    shard_count: u32,
    committee: Option<Name>,
    prefix: Option<Name>,
    /// The `bookmark` of each shard's last page.
    after: BTreeMap<ShardId, String>,
    from_now: bool,
    shards: Option<Vec<ShardId>>,
    approvals_per_page: usize,
    allow_gaps: bool,
}

pub(super) struct Feed {
    options: FeedOptions,
    shard_count: u32,
    committees: Arc<Committees>,
    shards: Mutex<BTreeMap<ShardId, Fetching>>,
    payer: futures_util::lock::Mutex<Payer>,
}

struct Fetching {
    next: FeedQuery,
    fetched: VecDeque<CheckedPage>,
}

/// Its certificates name their epochs and histories by place, so that a host decodes each once.
#[derive(Serialize)]
pub(super) struct FeedPage {
    shard: ShardId,
    bookmark: String,
    caught_up: bool,
    #[serde(flatten)]
    notes: Notes,
    epochs: Vec<Arc<Epoch>>,
    rosters: Vec<Arc<RosterHistory>>,
    certificates: Vec<Lean>,
}

#[derive(Serialize)]
struct Lean {
    proof: Marked<Proof>,
    opened_ms: Millis,
    outcome: Outcome,
    epoch: usize,
    roster: Option<usize>,
    /// If it is present, the approval must not be acted on.
    held: Option<Clearance>,
    /// The cause and the remedy of that.
    reason: Option<crate::Held>,
}

impl Feed {
    pub fn new(given: FeedArguments, committees: Arc<Committees>) -> Result<Self, Error> {
        let FeedArguments { committee, prefix, from_now, approvals_per_page, allow_gaps, .. } =
            given;
        require!(
            !committees.covers_none() && committee.is_none_or(|it| committees.covers(&it)),
            "`pinned` has no committee of this feed, so it would give nothing"
        );
        if let Some(shard) = given.shards.iter().flatten().find(|it| **it >= given.shard_count) {
            return Err(invalid(format!("{shard} is no shard of this network")));
        }
        require!(given.shards != Some(Vec::new()), "`shards` is empty, so it would give nothing");
        let mut places = BTreeMap::new();
        for (shard, text) in given.after {
            require!(
                shard < given.shard_count,
                "there is a bookmark for {shard}, which is no shard of this network"
            );
            let flawed = |why| invalid(format!("the bookmark of shard {shard}: {why}"));
            places.insert(shard, text.parse::<Place>().map_err(flawed)?);
        }
        let selection = Selection { committee, prefix, proofs: true, times: true };
        let after = places.iter().map(|(shard, it)| (*shard, it.bookmark)).collect();
        let options = FeedOptions { selection, after, from_now, shards: given.shards };
        let begin =
            |shard| (shard, Fetching { next: options.first_query(shard), fetched: [].into() });
        let shards =
            BTreeMap::from_iter(options.shards_of(given.shard_count).into_iter().map(begin));
        places.retain(|shard, _| shards.contains_key(shard));
        let limits = PayerOptions { approvals_per_page, allow_gaps };
        let payer = Payer::new(&options, places, committees.clone(), limits).into();
        Ok(Self {
            options,
            shard_count: given.shard_count,
            committees,
            shards: shards.into(),
            payer,
        })
    }

    pub fn shards(&self) -> Vec<ShardId> {
        lock(&self.shards).keys().copied().collect()
    }

    pub fn unmarked(&self) -> Vec<ShardId> {
        let FeedOptions { from_now, after, .. } = &self.options;
        self.shards().into_iter().filter(|it| *from_now && !after.contains_key(it)).collect()
    }

    /// Returns the decisions that it cannot verify. To warn of those may block, so a host does it before `next`.
    pub async fn fetch(&self, reader: &Reader<Host>, shard: ShardId) -> Result<Vec<Id>, Error> {
        let asked = lock(&self.shards).get(&shard).map(|it| it.next.clone());
        let asked = asked.ok_or(invalid("the feed does not follow that shard"))?;
        let (mut page, too_new) = reader.outcomes(asked.clone()).await?;
        check_shards(&page, self.shard_count)?;
        if asked.after.is_none() && self.options.is_late(shard) {
            page.gap = Some(GapCause::Loss);
        }
        let wait_ms = if page.is_caught_up() { LONG_POLL_MS } else { 0 };
        let next = FeedQuery { after: Some(page.bookmark), wait_ms, ..asked.clone() };
        let proofs = page.endings.iter().filter_map(|it| it.proof.as_ref());
        let givers = BTreeMap::from_iter(proofs.map(|it| (it.receipt.key, it.receipt.clone())));
        let checked = CheckedPage::of(reader, &self.committees, page, &too_new).await?;
        for receipt in givers.values() {
            reader.history_for(receipt).await?;
        }
        let unrecognized = checked.unrecognized().to_vec();
        // Of two fetches that a host ran at once, the second would repeat the page.
        if let Some(it) = lock(&self.shards).get_mut(&shard).filter(|it| it.next == asked) {
            it.next = next;
            it.fetched.push_back(checked);
        }
        Ok(unrecognized)
    }

    pub async fn next(
        &self,
        reader: &Reader<Host>,
        now_ms: Millis,
        take: Option<ShardId>,
    ) -> Result<Option<FeedPage>, Error> {
        let mut payer = self.payer.try_lock().ok_or(invalid("the feed has another reader"))?;
        if let Some(page) = take.and_then(|it| lock(&self.shards).get_mut(&it)?.fetched.pop_front())
        {
            payer.handle_page(page);
        }
        let Some(page) = payer.poll_page(reader, now_ms).await? else { return Ok(None) };
        let (mut epochs, mut rosters, mut certificates) = (Vec::new(), Vec::new(), Vec::new());
        let held = page.held.into_iter().map(|(it, reason)| (it, Some(reason)));
        for (it, reason) in page.certificates.into_iter().map(|it| (it, None)).chain(held) {
            let Certificate {
                voted_ms,
                open,
                epoch,
                opened_ms,
                outcome,
                approvals,
                rejections,
                withdrawal,
                receipt,
            } = it.into_inner();
            // No read may fail now that the payer has moved on.
            let history = reader.known_history_for(&receipt);
            let (epoch, roster) =
                (place_in(&mut epochs, epoch), history.map(|it| place_in(&mut rosters, it)));
            let proof = Proof { open, approvals, rejections, withdrawal, receipt, voted_ms };
            let held = reason.as_ref().map(|it| it.cause.clearance());
            let proof = Marked::new(proof, held);
            certificates.push(Lean { proof, opened_ms, outcome, epoch, roster, held, reason });
        }
        let (shard, caught_up, notes) = (page.shard, page.is_caught_up, page.notes);
        let bookmark = payer.places()[&shard].to_string();
        Ok(Some(FeedPage { shard, bookmark, caught_up, notes, epochs, rosters, certificates }))
    }
}

fn place_in<T>(all: &mut Vec<Arc<T>>, one: Arc<T>) -> usize {
    all.iter().position(|it| Arc::ptr_eq(it, &one)).unwrap_or_else(|| {
        all.push(one);
        all.len() - 1
    })
}
