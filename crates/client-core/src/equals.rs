//! The decision that an open with no reference may be about to repeat.
//!
//! A job opens a payment and is killed, and another machine runs it again. To the service that is a second
//! request, like next month's rent. Only a client knows which opens it has reported to its user, so it looks
//! for an equal one that is not among those.
//!
//! Any member can make the history long, and must not stop another's opens by that. So the look is bounded,
//! and what it has not seen bars nothing. `journal/clients/bugs/p1-a-killed-open-is-made-twice.md` has the rest.

use crate::watch::{Reads, Source};
use crate::{Error, Moment, Service};
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{DecisionView, Outcome, Tally};
use quorate_protocol::{Id, MAX_PAGE, Millis, Name, Payload, Reply, Request, Topic};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// A decision that has ended counts for so long after it opened.
const RECENT_MS: Millis = 60 * 60_000;
/// Past the first few, no certificate is asked for after so long, as under a quota.
const FETCHING_MS: Millis = 2000;
/// Each takes a certificate, since a list has no payloads. A killed open is among its opener's last.
const MOST_COMPARED: usize = 256;
/// A history this short takes one read.
const SHORT_HISTORY: u32 = 32;
/// A page of the history also ends at some thousands of votes. Past so many, none is asked for after [`FETCHING_MS`].
const FIRST_PAGES: usize = 4;
/// A list names an opener as its epoch does, so each epoch takes a read.
const MOST_EPOCHS: usize = 8;
const FETCHES_AT_ONCE: usize = 8;

/// What an open asks: its payload, under its rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Question(Hash);

impl Question {
    /// It is the same for two opens exactly if they ask the same.
    pub fn of(payload: &Payload, rule: Option<Name>) -> Self {
        let rule = rule.as_ref().map_or("", Name::as_str);
        Self(Hash::of(&[&Hash::of(&payload.0).0, rule.as_bytes()].concat()))
    }
}

/// A decision that may be paid, and that the caller does not know of. Its text says so to a person.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs, reason = "they are those of the decision")]
pub struct Equal {
    pub id: Id,
    pub outcome: Outcome,
}

impl fmt::Display for Equal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, outcome } = self;
        write!(
            f,
            "nothing was sent, since decision {id} has the same payload and is {outcome}. It may be from an \
             earlier try of this open. To open another all the same, give that a reference"
        )
    }
}

/// The questions that these keys must not ask again without a reference. With no keys, any opener counts.
/// The caller means to repeat the opens that it has `reported`, which go by the hashes in their ids.
///
/// It is the node's word, which can cause a refusal and nothing else.
pub async fn barred(
    (lists, service): (&impl Source, &impl Service),
    committee: Name,
    openers: &[PublicKey],
    reported: &BTreeSet<Hash>,
) -> Result<BTreeMap<Question, Equal>, Error> {
    let (mut latest, mut names) = (Vec::new(), BTreeMap::new());
    for view in recent(lists, service, committee).await?.into_iter().rev() {
        let DecisionView { id, opener, tally: Tally { epoch, outcome, .. }, .. } = view;
        let is_void = matches!(outcome, Outcome::Rejected | Outcome::Withdrawn | Outcome::Expired);
        if is_void || view.reference.is_some() || reported.contains(&id.hash()) {
            continue;
        }
        if !openers.is_empty() && !names.contains_key(&epoch) && names.len() < MOST_EPOCHS {
            names.insert(epoch, names_in(service, committee, epoch, openers).await?);
        }
        if openers.is_empty() || names.get(&epoch).is_some_and(|it| it.contains(&opener)) {
            latest.push(Equal { id, outcome });
        }
    }
    let until_ms = service.now().uptime_ms + FETCHING_MS;
    let has_time = |nth| nth < FETCHES_AT_ONCE || service.now().uptime_ms < until_ms;
    let numbered = (0..MOST_COMPARED).zip(latest);
    let latest = numbered.map_while(|(nth, it)| has_time(nth).then_some(it));
    let question = |it: Equal| async move {
        let open = service.certificate(committee, it.id).await?.open.body;
        Ok((Question::of(&open.payload, open.rule), it))
    };
    // The retention or a loss may have taken its signatures, and nobody can then prove it to a payer.
    let is_gone =
        |why: &Error| matches!(why, Error::Failure(why) if crate::feed::why_gone(why).is_some());
    let found = stream::iter(latest).map(question).buffered(FETCHES_AT_ONCE);
    found.filter(|it| std::future::ready(!it.as_ref().is_err_and(is_gone))).try_collect().await
}

/// The decisions that are open or recent, oldest first. Of a busy committee it has only the first of each kind.
async fn recent(
    source: &impl Source,
    service: &impl Service,
    committee: Name,
) -> Result<Vec<DecisionView>, Error> {
    let (lists, now) = (Reads(source.clone()), Moment::now());
    let oldest = lists.history(committee, None, SHORT_HISTORY).await?;
    let since_ms = oldest.dating.map_or(now.wall_ms, |it| it.now_ms).saturating_sub(RECENT_MS);
    let mut views = oldest.decisions;
    if oldest.next.is_some() {
        let until_ms = service.now().uptime_ms + FETCHING_MS;
        let mut after = Some(Id::from_parts(Hash::ZERO, since_ms << 16));
        let (mut recent, mut left, mut pages) = (Vec::new(), MAX_PAGE, 0);
        while after.is_some()
            && left > 0
            && (pages < FIRST_PAGES || service.now().uptime_ms < until_ms)
        {
            let page = lists.history(committee, after, left).await?;
            left = left.saturating_sub((page.decisions.len() + page.proposals.len()) as u32);
            (after, pages) = (page.next, pages + 1);
            recent.extend(page.decisions);
        }
        let topic = Topic::Committee(committee);
        let pending = Request::Pending { topic, after: None, limit: MOST_COMPARED as u32 };
        let Reply::Items(open) = source.read(pending).await? else {
            return Err(crate::error::invalid("the reply is of the wrong kind"));
        };
        let by_id = |it: DecisionView| ((it.id.stamp(), it.id.hash()), it);
        let all = BTreeMap::from_iter(recent.into_iter().chain(open.decisions).map(by_id));
        views = all.into_values().collect();
    }
    views.retain(|it| it.tally.outcome == Outcome::Open || it.opened_ms > since_ms);
    Ok(views)
}

async fn names_in(
    service: &impl Service,
    committee: Name,
    epoch: u64,
    keys: &[PublicKey],
) -> Result<Vec<Name>, Error> {
    let chain = service.links(committee, epoch, 1, false).await?;
    let link = chain.links.first().ok_or_else(|| crate::error::invalid("the chain is empty"))?;
    Ok(keys.iter().filter_map(|key| link.epoch().member(key)).map(|it| it.name).collect())
}
