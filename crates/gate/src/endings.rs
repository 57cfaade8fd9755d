//! When the gate vouches that a reference is never paid, and when it cannot know.
//!
//! A `never` lets a backend pay again, so it must be true of the past as well. A record that replaced a lost one
//! cannot know that: the fleet may have freed a reference which the lost one paid, and any decision may be its second.
//! An original record knows it of a stop, of its own promises, and of what has opened under its key since its birth.
//!
//! Where the gate cannot know, it still binds the reference, so that nobody gets it paid by opening it again.
//! Only after a rejection does the reference stay free.

use crate::gate::Gate;
use crate::rules::Case;
use anyhow::Result;
use quorate_gate_api::{Fate, Verdict};
use quorate_planted::planted;
use quorate_policy::Transfer;
use quorate_protocol::Reference;
use quorate_protocol::reply::Outcome;

const DOUBT: &str = "a record that the gate has lost, or an earlier gate, may have served it";

impl Gate {
    /// For a decision on which the gate can no longer vote. Nothing if it is an approval that may be paid.
    pub(crate) fn ending(&mut self, case: &Case, reference: &Reference) -> Result<Option<Verdict>> {
        let Case { vault, certificate, id, sight, last } = case;
        let open = &certificate.open.body;
        let is_promised = self.vaults[vault].promises.contains_key(id);
        // A rule that ends with no single member has lost its gate, and nobody pays under it.
        let is_own = is_promised || last.is_none_or(|it| self.member_keys.contains(&it));
        // Under a rule that ends with no key of this token, an earlier gate may have paid. So the date counts too.
        let is_served_here = is_promised
            || is_own && self.is_original() && certificate.opened_ms >= self.context.birth.at_ms;

        let verdict = if let Some(fate) = self.fate(*vault, reference)? {
            Verdict::Sealed(fate.into())
        } else if Transfer::parse(&open.payload.0).is_none()
            && !last.is_some_and(|it| self.member_keys.contains(&it))
        {
            Verdict::Dropped
        } else if let Some(who) = certificate.stopper().filter(|_| !planted!("gate-forgets-a-stop"))
        {
            // No gate has paid a stopped decision, so it does not matter whose key its rule ends with.
            self.give_up(case, reference, format!("{who} stopped it"))?
        } else if matches!(certificate.outcome, Outcome::Withdrawn | Outcome::Expired) {
            // The service has freed the reference, so another decision may yet pay it.
            Verdict::Dropped
        } else if certificate.outcome == Outcome::Rejected {
            // So it has here. But in a later generation, people can reject what a lost one had approved.
            let is_unpaid = is_served_here || sight.is_in_generation_of(&open.terms);
            // It seals nothing, or a relay could end the reference's next decision by showing this one.
            let doubt = || Verdict::Sealed(Fate::Unknown { why: DOUBT.into() }.into());
            if is_unpaid { Verdict::Dropped } else { doubt() }
        } else if !is_served_here {
            self.bar(case, reference, DOUBT.into())?
        } else if let Some(why) = self.why_never(case) {
            self.give_up(case, reference, why)?
        } else {
            return Ok(None);
        };
        let vault = self.vaults.get_mut(vault).expect("the case is of a vault");
        vault.drop_promises(&self.context.record, |it| it.id == *id)?;
        Ok(Some(verdict))
    }

    /// Why a decision that keeps its reference will never be paid.
    fn why_never(
        &self,
        case @ Case { vault, certificate, id, sight, last }: &Case,
    ) -> Option<String> {
        let (vault, terms) = (&self.vaults[vault], &certificate.open.body.terms);
        let promise = vault.promises.get(id);
        // Either clock holds a payment back. But one that is fast must not end it for good.
        let is_late = sight.now_ms >= terms.deadline_ms
            && (self.context.clock.is_past(terms.deadline_ms)
                || planted!("gate-gives-up-by-one-clock"));
        let why = if certificate.outcome == Outcome::Interrupted {
            "its decision was interrupted"
        } else if !sight.is_in_generation_of(terms) {
            "its shard is no longer in the generation that it was opened for, and may have lost a stop"
        } else if let Some(held) = vault.held_for_good(certificate) {
            return Some(held.why);
        } else if last.is_none() {
            "its rule does not end with the gate"
        } else if is_late {
            "its deadline passed before the gate could pay it"
        } else if promise.is_none()
            && !planted!("gate-pays-without-its-promise")
            && !planted!("gate-forgets-references")
        {
            "the gate's record has no vote for it, so the gate's key as a member may be stolen"
        } else if promise.is_some_and(|it| !it.is_backed(case, vault)) {
            "its wait rested on a key that has since been revoked"
        } else {
            return None;
        };
        Some(why.into())
    }

    fn give_up(&mut self, case: &Case, reference: &Reference, why: String) -> Result<Verdict> {
        if !self.is_original() && !planted!("new-record-vouches-for-a-reference") {
            return self.bar(case, reference, unvouched(&why));
        }
        let voucher = self.vouch(case.vault, reference, case.id, None)?;
        self.seal(case.vault, reference, Fate::Never { why, voucher })
    }

    fn bar(&mut self, case: &Case, reference: &Reference, why: String) -> Result<Verdict> {
        if planted!("gate-forgets-what-it-cannot-vouch-for") {
            return Ok(Verdict::Sealed(Fate::Unknown { why }.into()));
        }
        self.seal(case.vault, reference, Fate::Unknown { why })
    }

    /// Release 0.10.0 sealed `never` also in a record that had replaced a lost one, which cannot know that.
    pub(crate) fn as_far_as_known(&self, fate: Fate) -> Fate {
        match fate {
            Fate::Never { why, .. }
                if !self.is_original() && !planted!("new-record-vouches-for-a-reference") =>
            {
                Fate::Unknown { why: unvouched(&why) }
            }
            known => known,
        }
    }

    fn is_original(&self) -> bool {
        !self.context.birth.replaces || planted!("gate-dates-a-lost-record")
    }
}

fn unvouched(why: &str) -> String {
    let doubt = "a record that the gate has lost may have served an earlier decision";
    format!("{doubt}. This one is not paid, since {why}")
}
