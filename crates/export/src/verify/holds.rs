//! Which of the approvals in some files are held.
//!
//! A later file may bring a later epoch, so each approval is kept, in brief, until all are read.

use anyhow::Result;
use quorate_client::leavers::{Deed, Leavers};
use quorate_crypto::Hash;
use quorate_pins::Pins;
use quorate_protocol::proof::{Certificate, ProofError};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Epoch, Id, Jury, Link, Name, RuleNumber, Seat};
use serde::Serialize;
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

/// The approvals that must not be paid, each with the reason.
#[derive(Serialize)]
pub struct Held(pub BTreeMap<Id, Clearance>);

/// What is known of a committee's present.
pub struct Standing {
    live: Arc<Epoch>,
    leavers: Leavers,
    is_revoking: bool,
}

impl Standing {
    /// `live` is the last of `links`, or a later epoch.
    pub fn of(links: &[Arc<Link>], live: Arc<Epoch>, is_revoking: bool) -> Self {
        Self { live, leavers: Leavers::of(links), is_revoking }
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

    /// Returns the approvals that are held, and those that may be, since no certificate says who voted.
    pub fn judge(&self, standings: &BTreeMap<Name, Standing>) -> Result<(Held, BTreeSet<Id>)> {
        let (mut held, mut unvouched) = (BTreeMap::new(), BTreeSet::new());
        for (captured, approvals) in self.approvals.values() {
            let Standing { live, leavers, is_revoking } = &standings[&captured.committee()];
            let key = |seat: &Seat| captured.members()[usize::from(*seat)].key;
            for Approval { id, opener, rule, approvers, names_voters, stated } in approvals {
                let jury = Jury::new(captured, *rule, *opener);
                let approvers = Vec::from_iter(approvers.iter().map(key));
                let found = match Clearance::of_saved(live, jury, &approvers, *names_voters) {
                    Err(ProofError::Unvouched) => None,
                    found => Some(found?),
                };
                unvouched.extend(found.is_none().then_some(*id));
                let deeds = approvers.iter().map(|it| (Deed::Approved, *it));
                let deeds = deeds.chain([(Deed::Opened, key(opener))]);
                let found = found.max(leavers.hold(captured.number(), deeds));
                let gravest = found
                    .max(*stated)
                    .max(is_revoking.then_some(Clearance::Frozen))
                    .filter(|it| *it != Clearance::Clear);
                held.extend(gravest.map(|it| (*id, it)));
            }
        }
        for it in self.approvals.values().flat_map(|(_, all)| all) {
            if it.names_voters || held.contains_key(&it.id) {
                unvouched.remove(&it.id);
            }
        }
        Ok((Held(held), unvouched))
    }
}

impl Held {
    /// Nothing, if none is held.
    pub fn gravest(&self) -> Option<Clearance> {
        self.0.values().copied().max()
    }
}
