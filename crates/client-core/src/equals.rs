//! The decision that an open with no reference may be about to repeat.
//!
//! A job opens a payment and is killed, and another machine runs it again. To the service that is a second
//! request, like next month's rent. Only a client knows which opens it has reported to its user, so it looks
//! for an equal one that is not among those. `journal/clients/bugs/p1-a-killed-open-is-made-twice.md` says
//! what this cannot see.

use crate::watch::{Reads, Source};
use crate::{Error, Moment, Service, lock};
use foldhash::HashMap;
use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{DecisionView, Outcome};
use quorate_protocol::{Id, MAX_PAGE, Millis, Name, Payload, Topic};
use std::collections::{BTreeMap, btree_map::Entry};
use std::{fmt, mem, sync::Mutex};

/// A decision that has ended counts for so long after it opened.
const RECENT_MS: Millis = 60 * 60_000;
/// A history is read forwards only. So it is read back to each of these ages in turn, until enough are found.
const AGES_MS: [Millis; 3] = [RECENT_MS / 64, RECENT_MS / 8, RECENT_MS];
/// Each takes a certificate, since a list has no payloads. A killed open is among its opener's last.
const MOST_COMPARED: usize = 256;
/// A history this short takes one read.
const SHORT_HISTORY: u32 = 32;
const FETCHES_AT_ONCE: usize = 8;
const LEAST_REMEMBERED: usize = 1 << 18;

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

/// What one caller knows of decisions that have no reference.
#[derive(Default)]
pub struct Equals(Mutex<[HashMap<Hash, Known>; 2]>);

#[derive(Clone, Copy, PartialEq)]
enum Known {
    Own,
    Asks(Question),
}

impl Equals {
    /// The caller knows of this open, so it means any equal one that it signs later.
    pub fn note_own(&self, id: Id) {
        self.note(id, Known::Own);
    }

    /// It forgets the oldest, which can then only cause a refusal.
    pub fn is_own(&self, id: Id) -> bool {
        self.known(id) == Some(Known::Own)
    }

    fn note(&self, id: Id, known: Known) {
        let [newer, older] = &mut *lock(&self.0);
        if newer.len() >= LEAST_REMEMBERED {
            *older = mem::take(newer);
        }
        newer.insert(id.hash(), known);
    }

    fn known(&self, id: Id) -> Option<Known> {
        lock(&self.0).iter().find_map(|it| it.get(&id.hash()).copied())
    }

    /// The questions that these keys must not ask again without a reference. With no keys, any opener counts.
    ///
    /// It is the node's word, which can cause a refusal and nothing else.
    pub async fn barred(
        &self,
        (lists, service): (&impl Source, &impl Service),
        committee: Name,
        openers: &[PublicKey],
    ) -> Result<BTreeMap<Question, Equal>, Error> {
        let mut latest = self.latest((lists, service), committee, openers).await?;
        latest.retain(|it| {
            let is_void =
                matches!(it.outcome, Outcome::Rejected | Outcome::Withdrawn | Outcome::Expired);
            !is_void && !self.is_own(it.id)
        });
        let question = |it: Equal| async move {
            if let Some(Known::Asks(question)) = self.known(it.id) {
                return Ok((question, it));
            }
            let open = service.certificate(committee, it.id).await?.open.body;
            let question = Question::of(&open.payload, open.rule);
            self.note(it.id, Known::Asks(question));
            Ok((question, it))
        };
        // The retention or a loss may have taken its signatures, and nobody can then prove it to a payer.
        let is_gone = |why: &Error| matches!(why, Error::Failure(why) if crate::feed::why_gone(why).is_some());
        let found = stream::iter(latest).map(question).buffered(FETCHES_AT_ONCE);
        found.filter(|it| std::future::ready(!it.as_ref().is_err_and(is_gone))).try_collect().await
    }

    /// Their latest decisions that have no reference, and are open or recent.
    async fn latest(
        &self,
        (lists, service): (&impl Source, &impl Service),
        committee: Name,
        openers: &[PublicKey],
    ) -> Result<Vec<Equal>, Error> {
        let lists = Reads(lists.clone());
        let oldest = lists.history(committee, None, SHORT_HISTORY).await?;
        let now_ms = oldest.dating.map_or_else(|| Moment::now().wall_ms, |it| it.now_ms);
        let mut whole = oldest.next.is_none().then_some(oldest.decisions);
        let mut starts = AGES_MS.into_iter().map(|age_ms| now_ms.saturating_sub(age_ms) << 16);
        let (mut latest, mut names, mut end) = (Vec::new(), BTreeMap::new(), u64::MAX);
        while end > 0 && latest.len() < MOST_COMPARED {
            let (start, views) = match (whole.take(), starts.next()) {
                (Some(whole), _) => (0, whole),
                (None, Some(start)) => (start, between(&lists, committee, start, end).await?),
                (None, None) => (0, lists.pending(Topic::Committee(committee)).await?.decisions),
            };
            let counts = |it: &&DecisionView| {
                (start..end).contains(&it.id.stamp())
                    && it.reference.is_none()
                    && (it.tally.outcome == Outcome::Open || now_ms < it.opened_ms + RECENT_MS)
            };
            for view in views.iter().rev().filter(counts) {
                if !openers.is_empty() && !self.is_own(view.id) {
                    let epoch = view.tally.epoch;
                    if let Entry::Vacant(place) = names.entry(epoch) {
                        place.insert(names_in(service, committee, epoch, openers).await?);
                    }
                    if !names[&epoch].contains(&view.opener) {
                        continue;
                    }
                }
                latest.push(Equal { id: view.id, outcome: view.tally.outcome });
            }
            end = start;
        }
        latest.truncate(MOST_COMPARED);
        Ok(latest)
    }
}

/// At least the decisions whose stamps are from `start` up to `end`.
async fn between(
    lists: &Reads<impl Source>,
    committee: Name,
    start: u64,
    end: u64,
) -> Result<Vec<DecisionView>, Error> {
    let (mut views, mut next) = (Vec::new(), Some(Id::from_parts(Hash::ZERO, start)));
    while next.is_some_and(|it| it.stamp() < end) {
        let page = lists.history(committee, next, MAX_PAGE).await?;
        views.extend(page.decisions.into_iter().filter(|it| it.reference.is_none()));
        next = page.next;
    }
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
