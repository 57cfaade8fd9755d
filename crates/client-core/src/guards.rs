//! When a signer abstains.
//!
//! A decision is judged by the epoch that it captured, so a thief's open and approval still count
//! after the key is replaced. The service must count them. Whoever is asked to finish the decision
//! must be told.

use crate::error::require;
pub use crate::holds::warnings_of_leavers;
use crate::leavers::Deed;
use crate::{Committee, Error, Reader, Service, words};
use quorate_crypto::{BulkVerifier, Claim, PublicKey};
use quorate_protocol::proof::Certificate;
use quorate_protocol::{Epoch, EpochNumber, Id, Open, ReportedKey, Reports, Signed};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What has changed in a committee since a decision opened.
///
/// It is no part of what is signed. A false one can hide a warning or add one, and nothing else.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hindsight {
    /// The committee's live epoch.
    pub live: Arc<Epoch>,
    /// The keys that have approved the decision.
    pub approvals: Vec<PublicKey>,
}

/// Why a signer that acts unattended holds an approval back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Objection {
    /// For people. There is at least one.
    pub doubts: Vec<String>,
    /// Whether any is of a freeze or a revoked key. Only the others may be waived.
    pub is_incident: bool,
    /// Whether a revoked key is among the causes, so that no later epoch will end it.
    pub is_final: bool,
    /// The epoch that it rests on.
    pub live: EpochNumber,
}

impl Hindsight {
    /// That of a decision, once `live` has been read.
    pub fn of(certificate: &Certificate, live: Arc<Epoch>) -> Self {
        Self { live, approvals: certificate.approvals.iter().map(|by| by.key).collect() }
    }

    /// Why a signer should think twice about approving, if there is any reason.
    pub fn doubts(&self, captured: &Epoch, opener: &PublicKey) -> Vec<String> {
        let (live, number) = (&*self.live, self.live.number());
        let doubt = |deed: &str, key: &PublicKey, power: &str| {
            let fate = match live.member(key) {
                Some(_) => format!("may no longer {power}"),
                None if live.has_revoked(key) => "is REVOKED".into(),
                None => "is RETIRED".into(),
            };
            let name = captured.name_of(key).map_or(key.to_string(), |it| it.to_string());
            format!("it was {deed} by a key that {fate} in epoch {number}: {name}'s {key}")
        };
        let opened = (!may_open(live, opener)).then(|| doubt("opened", opener, "open"));
        let approved = self.approvals.iter().filter(|key| !live.decides(key));
        let frozen =
            live.config().frozen.then(|| format!("the committee is FROZEN in epoch {number}"));
        let approved = approved.map(|key| doubt("approved", key, "vote"));
        opened.into_iter().chain(approved).chain(frozen).collect()
    }

    /// The doubts, each on a line of its own.
    pub fn warnings(&self, captured: &Epoch, opener: &PublicKey) -> String {
        self.doubts(captured, opener).iter().map(|doubt| format!("WARNING: {doubt}\n")).collect()
    }

    /// Why `voter` must not approve without a person, if there is any reason.
    pub fn objection(
        &self,
        captured: &Epoch,
        opener: &PublicKey,
        voter: &PublicKey,
    ) -> Option<Objection> {
        let (live, mut doubts) = (&self.live, self.doubts(captured, opener));
        doubts.extend(live.has_revoked(voter).then(|| "this signer's own key is REVOKED".into()));
        let is_final = self.approvals.iter().chain([opener, voter]).any(|it| live.has_revoked(it));
        let is_incident = is_final || live.config().frozen;
        (!doubts.is_empty()).then(|| Objection {
            doubts,
            is_incident,
            is_final,
            live: live.number(),
        })
    }
}

impl<S: Service> Reader<S> {
    /// The [objection](Hindsight::objection) to approving a decision of the epoch `captured`.
    ///
    /// It is as fresh as the last [`Reader::live`], so call that first, once for a batch of votes.
    pub async fn objection(
        &self,
        committee: &Committee,
        captured: EpochNumber,
        id: Id,
        voter: &PublicKey,
    ) -> Result<Option<Objection>, Error> {
        let (captured, live) = (self.epoch(committee, captured).await?, committee.head());
        let has_lost_power = captured.members().iter().any(|it| {
            it.may_open && !may_open(&live, &it.key)
                || !live.decides(&it.key) && captured.decides(&it.key)
        });
        if !has_lost_power && !live.config().frozen {
            return Ok(None);
        }
        let now = self.certificate(committee, id).await?;
        Ok(Hindsight::of(&now, live).objection(&now.epoch, &now.open.body.opener, voter))
    }
}

/// The reports of theft that stand, as warnings for a person who is about to approve a decision.
///
/// Too few reports freeze nothing, so no epoch shows them. They stop no signer that acts unattended,
/// since one member could otherwise halt every payment.
/// `signers` are those who have opened or approved the decision so far.
pub fn reports_beside(
    signers: &[PublicKey],
    reported: &[ReportedKey],
    live: &Epoch,
) -> Vec<String> {
    let warning = |it: &ReportedKey| {
        let rests_on_it = signers.iter().any(|key| it.key.is(key));
        let lead = if rests_on_it { "this decision RESTS ON A REPORTED KEY, since " } else { "" };
        format!("{lead}{}", words::report(it, live))
    };
    reported.iter().map(warning).collect()
}

/// [`reports_beside`] a decision, by its certificate.
pub fn reports_beside_decision(certificate: &Certificate, reports: &Reports) -> Vec<String> {
    let signers = Vec::from_iter(Deed::all_in(certificate).map(|(_, key)| key));
    reports_beside(&signers, &reports.keys, &reports.epoch)
}

/// The reports of theft that `next` would leave standing, as warnings for a person who is about to approve it.
pub fn reports_beside_rotation(next: &Epoch, reports: &Reports) -> Vec<String> {
    let (live, settlement) = (&reports.epoch, next.settlement());
    let warning = |it: &ReportedKey| {
        let report = words::report(it, live);
        match live.demoted_by(next).any(|member| it.key.is(&member.key)) {
            true => format!(
                "{report}. This takes a power from that key and does not revoke it, which HOLDS ALL \
                 APPROVALS of the committee until the key is revoked or pardoned"
            ),
            false => report,
        }
    };
    reports.keys.iter().filter(|it| !settlement.covers(&it.key)).map(warning).collect()
}

/// Fails unless an opener of the epoch `captured` signed the request that an inbox shows.
pub fn check_open(
    open: &Signed<Open>,
    captured: &Epoch,
    verifier: &BulkVerifier,
) -> Result<(), Error> {
    check_opens(&[(open, captured)], verifier)
}

/// [`check_open`] for each. Together they cost less.
pub fn check_opens(all: &[(&Signed<Open>, &Epoch)], verifier: &BulkVerifier) -> Result<(), Error> {
    let messages = Vec::from_iter(all.iter().map(|(open, _)| open.body.message()));
    let claims = all.iter().zip(&messages).map(|((Signed { body, signature }, _), message)| {
        Claim { key: &body.opener, message, signature }
    });
    let is_sound = all.iter().all(|(Signed { body, .. }, captured)| {
        (body.committee, body.genesis) == (captured.committee(), captured.genesis())
            && captured.jury(body).is_ok()
    }) && verifier.verify(&Vec::from_iter(claims)).iter().all(|it| *it);
    require!(is_sound, "the inbox shows a request that no opener of its epoch signed");
    Ok(())
}

/// Whether `key` may open decisions in `epoch`.
pub fn may_open(epoch: &Epoch, key: &PublicKey) -> bool {
    epoch.member(key).is_some_and(|member| member.may_open)
}
