//! Merges files that were signed apart, and sends them in an order in which none spoils another.

use super::suspicions::Suspicions;
use crate::Session;
use crate::error::{failure, usage};
use crate::signing::{Act, Done, Signable};
use anyhow::{Result, ensure};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{Failure, Name, Succession, Unknown};
use std::collections::{BTreeMap, BTreeSet};

/// Signed items from any number of files.
#[derive(Default)]
pub struct Batch {
    items: Vec<Signable>,
    /// Where the items of each epoch are.
    places: BTreeMap<Hash, Vec<usize>>,
}

impl Batch {
    /// Adds the items of one file. A copy of an earlier item only adds its signatures.
    pub fn add(&mut self, held: Vec<Signable>) -> Result<()> {
        let Self { items, places } = self;
        for item in held {
            let alike = places.entry(item.epoch.hash()).or_default();
            ensure!(
                !alike.iter().any(|at| is_rival_open(&items[*at], &item)),
                usage(
                    "two keys have signed copies of one open, and each copy is a decision of its own; submit one, and discard the other"
                )
            );
            if !alike.iter().any(|at| items[*at].merge(&item)) {
                alike.push(items.len());
                items.push(item);
            }
        }
        Ok(())
    }

    /// Whether it has no item.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// The keys that it is to stop, each with the committees in which it reports that key.
    pub fn stolen_keys(&self) -> BTreeMap<PublicKey, BTreeSet<Name>> {
        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        for (key, item) in self.items.iter().filter_map(|it| Some((it.stolen()?, it))) {
            let is_report = matches!(item.act, Act::Report { .. });
            keys.entry(key).or_default().extend(is_report.then(|| item.epoch.committee()));
        }
        keys
    }

    /// The results come in the order of sending. A proposal and the approvals that pass it have one.
    /// An item that nobody has signed fails, unless nothing is left for it to do.
    pub async fn submit(self, session: &Session) -> Vec<Result<Done>> {
        let (stolen, said) = (self.stolen_keys(), Suspicions::in_items(&self.items));
        let (unsigned, mut items): (Vec<_>, Vec<_>) =
            self.items.into_iter().partition(|it| it.signatures.is_empty());
        let begun = BTreeSet::from_iter(items.iter().filter_map(|it| Some(it.backed()?.hash())));
        send_whole(&mut items);
        items.sort_by_key(turn);
        let mut held_back = Vec::new();
        let check = |it: &Signable| session.check_carried(&it.epoch).and_then(|()| said.check(it));
        items.retain(|it| check(it).map_err(|why| held_back.push(Err(why))).is_ok());
        let mut results = Vec::new();
        for together in items.chunk_by(|a, b| turn(a) == turn(b)) {
            let sent = session.submit(together).await;
            results.extend(sent.into_iter().zip(together).map(|(it, item)| qualify(it, item)));
        }
        results.extend(held_back);
        let unsigned =
            unsigned.iter().filter(|it| it.backed().is_none_or(|it| !begun.contains(&it.hash())));
        results.extend(
            session.still_needed(Vec::from_iter(unsigned), &stolen).await.into_iter().map(Err),
        );
        results
    }
}

/// Makes one request of each proposal and the approvals that pass it.
fn send_whole(items: &mut Vec<Signable>) {
    let id = |item: &Signable| item.item().map(|(_, id)| id);
    let is_proposal = |item: &Signable| matches!(item.act, Act::Propose { .. });
    let proposed = BTreeSet::from_iter(items.iter().filter(|it| is_proposal(it)).filter_map(id));
    for item in items.iter_mut() {
        item.whole |= id(item).is_some_and(|it| proposed.contains(&it))
            && item.passes_with(&item.signed_by());
    }
    let whole = BTreeSet::from_iter(items.iter().filter(|it| it.whole).filter_map(id));
    items.retain(|it| !is_proposal(it) || id(it).is_none_or(|id| !whole.contains(&id)));
}

/// A freeze would make a removal stale, so one that executes at once goes before the reports. Those go
/// before a thaw, which they may bar. A vote must find its proposal there.
fn turn(item: &Signable) -> u8 {
    match &item.act {
        Act::VoteOnProposal { proposal, .. } if item.whole => {
            let waits = Succession::of(&item.epoch, &proposal.body).delay_ms().is_some();
            if waits || proposal.body.next.must_settle(&item.epoch) { 4 } else { 0 }
        }
        Act::Report { .. } => 1,
        Act::Propose { .. } => 2,
        _ => 3,
    }
}

/// Its signer is part of an open's id.
fn is_rival_open(one: &Signable, other: &Signable) -> bool {
    matches!(&one.act, Act::Open { reference: None, .. })
        && one.act == other.act
        && one.item().zip(other.item()).is_some_and(|(one, other)| one != other)
}

/// Anyone who holds the file can send it, and we know only of the copies sent from here.
pub(crate) fn qualify(result: Result<Done>, item: &Signable) -> Result<Done> {
    const ELSEWHERE: &str =
        "refused for now; a copy that anyone else submits may still take effect";
    let result = result.map_err(|error| match error.downcast_ref() {
        Some(Failure::Refused(why)) if item.requests().iter().any(|it| why.can_clear(it)) => {
            match item.item() {
                // Whoever believed a refusal would sign it anew, and both could run.
                Some(_) => failure(Unknown::after_refusal(why)).context(ELSEWHERE),
                None => error.context(ELSEWHERE),
            }
        }
        _ => error,
    });
    result.map_err(|error| match error.downcast_ref() {
        Some(Failure::Refused(_)) if would_revoke(item) => error.context(
            "a refused revocation bars no thaw, so run `quorate key revoke` if that key is NOT YET REVOKED",
        ),
        _ => error,
    })
}

fn would_revoke(item: &Signable) -> bool {
    item.backed().is_some_and(|next| next.config().revoked != item.epoch.config().revoked)
}
