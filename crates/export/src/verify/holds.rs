//! Which of the approvals in some files are held.
//!
//! A later file may bring a later epoch, so each approval is kept, in brief, until all are read.

use anyhow::Result;
use quorate_client::Held as Reason;
use quorate_client::leavers::{Deed, Leavers, is_reported, retired_among};
use quorate_crypto::{Hash, PublicKey};
use quorate_pins::Pins;
use quorate_protocol::proof::{Certificate, ProofError};
use quorate_protocol::reply::{Outcome, Revocation};
use quorate_protocol::{Clearance, Epoch, Id, Jury, Link, Name, Reports, RuleNumber, Seat};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

#[derive(Default)]
pub struct Holds {
    /// By the hash of the epoch that they captured.
    approvals: HashMap<Hash, (Arc<Epoch>, Vec<Approval>)>,
}

struct Approval {
    id: Id,
    opener: Seat,
    rule: Option<RuleNumber>,
    approvers: Box<[Seat]>,
    names_voters: bool,
    /// What the service said when the certificate was fetched, if it said that it was held.
    stated: Option<Clearance>,
}

impl Approval {
    fn deeds(&self, captured: &Epoch) -> impl Iterator<Item = (Deed, PublicKey)> + Clone {
        let seats = self.approvers.iter().map(|it| (Deed::Approved, *it));
        let seats = seats.chain([(Deed::Opened, self.opener)]);
        seats.map(|(deed, seat)| (deed, captured.members()[usize::from(seat)].key))
    }
}

/// The approvals that must not be paid, each with the reason.
#[derive(Default)]
pub struct Held {
    /// All of them.
    pub clearances: BTreeMap<Id, Clearance>,
    /// The cause and the remedy for the first of them. An export can hold millions.
    pub reasons: BTreeMap<Id, Reason>,
}

const MOST_REASONS: usize = 100;

/// What is known of a committee's present.
pub struct Standing {
    live: Arc<Epoch>,
    leavers: Leavers,
    revocation: Option<Revocation>,
    /// Only a node can tell them, and they matter only if [a signer has retired](Holds::has_retired_key).
    pub reports: Option<Reports>,
}

impl Standing {
    /// `live` is the last of `links`, or a later epoch.
    pub fn of(links: &[Arc<Link>], live: Arc<Epoch>, revocation: Option<Revocation>) -> Self {
        Self { live, leavers: Leavers::of(links), revocation, reports: None }
    }
}

/// The last epoch of a chain, or its committee's pin if that is later.
pub fn newest(pins: &Pins, last: &Arc<Epoch>) -> Result<Arc<Epoch>> {
    let pinned = pins.get(last.network(), last.committee())?.and_then(|it| it.verified);
    let later = pinned.filter(|it| it.genesis() == last.genesis() && it.number() > last.number());
    Ok(later.unwrap_or(last.clone()))
}

impl Holds {
    /// The caller verifies it.
    pub fn note(&mut self, certificate: &Certificate, stated: Option<Clearance>) {
        let (epoch, open) = (&certificate.epoch, &certificate.open.body);
        let is_approved = certificate.outcome == Outcome::Approved;
        let Some(opener) = epoch.seat_of(&open.opener).filter(|_| is_approved) else { return };
        let Ok(rule) = epoch.rule_number(open.rule.as_ref()) else { return };
        let approvers =
            certificate.approvals.iter().filter_map(|by| epoch.seat_of(&by.key)).collect();
        let (_, all) = self.approvals.entry(epoch.hash()).or_insert((epoch.clone(), Vec::new()));
        let names_voters = certificate.names_voters();
        all.push(Approval { id: open.id(), opener, rule, approvers, names_voters, stated });
    }

    /// Whether an approval of `live`'s committee rests on a key that has left, and is not revoked.
    pub fn has_retired_key(&self, live: &Epoch) -> bool {
        let mut own = self.approvals.values().filter(|(it, _)| it.committee() == live.committee());
        own.any(|(captured, all)| {
            all.iter().any(|it| retired_among(it.deeds(captured), live).next().is_some())
        })
    }

    /// Returns the approvals that are held, and those that may be, since no certificate says who voted.
    pub fn judge(&self, standings: &BTreeMap<Name, Standing>) -> Result<(Held, BTreeSet<Id>)> {
        let (mut held, mut unvouched) = (Held::default(), BTreeSet::new());
        for (captured, approvals) in self.approvals.values() {
            let Standing { live, leavers, revocation, reports } = &standings[&captured.committee()];
            let key = |seat: &Seat| captured.members()[usize::from(*seat)].key;
            for approval in approvals {
                let Approval { id, opener, rule, approvers, names_voters, stated } = approval;
                let jury = Jury::new(captured, *rule, *opener);
                let approvers = Vec::from_iter(approvers.iter().map(key));
                let found = match Clearance::of_saved(live, jury, &approvers, *names_voters) {
                    Err(ProofError::Unvouched) => None,
                    found => Some(found?),
                };
                unvouched.extend(found.is_none().then_some(*id));
                let deeds = approval.deeds(captured);
                let reported = BTreeSet::from_iter(reports.iter().flat_map(|reports| {
                    retired_among(deeds.clone(), live).filter(|key| is_reported(reports, key))
                }));
                let is_reported = !reported.is_empty();
                let gravest = found
                    .max(leavers.hold(captured.number(), deeds.clone()))
                    .max(*stated)
                    .max((revocation.is_some() || is_reported).then_some(Clearance::Frozen));
                let Some(gravest) = gravest.filter(|it| *it != Clearance::Clear) else { continue };
                held.add(*id, gravest, || match gravest {
                    Clearance::Revoked => {
                        let (deeds, found) = (Vec::from_iter(deeds), found.unwrap_or(gravest));
                        Some(Reason::of_deeds(captured, &deeds, found, live, leavers))
                    }
                    _ => Reason::of_committee(live, *revocation)
                        .or_else(|| is_reported.then(|| Reason::of_reports(captured, reported)))
                        .or(Reason::of_clearance(gravest)),
                });
            }
        }
        for it in self.approvals.values().flat_map(|(_, all)| all) {
            if it.names_voters || held.clearances.contains_key(&it.id) {
                unvouched.remove(&it.id);
            }
        }
        Ok((held, unvouched))
    }
}

impl Held {
    fn add(&mut self, id: Id, clearance: Clearance, reason: impl FnOnce() -> Option<Reason>) {
        self.clearances.insert(id, clearance);
        let is_among_the_first = self.reasons.len() < MOST_REASONS
            || self.reasons.last_key_value().is_some_and(|(last, _)| id <= *last);
        if is_among_the_first {
            self.reasons.extend(reason().map(|it| (id, it)));
        }
        if self.reasons.len() > MOST_REASONS {
            self.reasons.pop_last();
        }
    }

    /// Nothing, if none is held.
    pub fn gravest(&self) -> Option<Clearance> {
        self.clearances.values().copied().max()
    }
}
