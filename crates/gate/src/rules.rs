//! When the gate votes, pays, or gives a reference up.
//!
//! It rejects only for what follows from the open and the policy that the decision captured. Those never
//! change, so it cannot sign both ways after a rollback. For a limit, a hold or the live policy it stays silent.
//!
//! It pays only a decision that its own record says it approved. It checks everything again before it signs,
//! since a vote never lapses, and a thief can keep one for days.

use crate::gate::Gate;
use crate::vault::{Clear, Life, Vault};
use crate::windows::Charges;
use crate::{Stop, address_of, ethereum, fees, refused, require};
use anyhow::Result;
use quorate_client_core::VerifiedCertificate;
use quorate_crypto::{Reason, Signature};
use quorate_gate_api::{Cost, Fate, Fees, Landing, Offer, Payment, Transaction, Verdict, Voucher};
use quorate_keys::Signer;
use quorate_planted::planted;
use quorate_policy::{Allowed, Policy, Transfer};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Choice, Endorsement, Id, Millis, Name, Payload, Reference, Subject, Vote};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No account has sent more transactions. It bounds the nonce that a new record takes from the relay.
const MAX_FIRST_NONCE: u64 = 1 << 40;

/// A decision that the gate has approved. Its charges are reserved until its deadline.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub id: Id,
    pub reference: Reference,
    pub cost: Cost,
    pub deadline_ms: Millis,
    charges: Charges,
    /// The generation in which it waited. Another may have lost a stop.
    life: Life,
    /// The wait that it has served.
    wait_ms: Millis,
}

/// A verified decision whose last clause is this gate.
struct Case {
    vault: Name,
    certificate: VerifiedCertificate,
    signer: Arc<dyn Signer>,
    id: Id,
}

/// What the captured policy and the live one allow together.
struct Terms {
    cost: Cost,
    wait_ms: Millis,
    charges: Charges,
    policies: [Arc<Policy>; 2],
}

impl Gate {
    /// Does what is due for one decision. `clear` is why the vault is held, if it is.
    pub(crate) fn decide(
        &mut self,
        vault: Name,
        certificate: Certificate,
        offer: Option<Offer>,
        clear: &Result<Clear, String>,
    ) -> Result<Verdict, Stop> {
        let certificate = self.vaults[&vault].verify(certificate, &self.context)?;
        let birth = self.context.birth;
        if certificate.opened_ms < birth.at_ms && !planted!("gate-pays-what-a-lost-record-paid") {
            require!(birth.replaces, "it opened before the gate's record was made");
            return Ok(Verdict::Unknown);
        }
        let Some(case) = self.case(vault, certificate)? else { return Ok(Verdict::Dropped) };
        let (open, outcome) = (&case.certificate.open.body, case.certificate.outcome);
        if outcome == Outcome::Open {
            return self.vote(&case, clear);
        }
        let Some(reference) = &open.reference else { return Ok(Verdict::Dropped) };
        if let Some(fate) = self.fate(vault, reference)? {
            self.drop_promise(&case)?;
            return Ok(Verdict::Sealed(fate.into()));
        }
        if let Some(why) = self.why_never(&case) {
            let voucher = self.vouch(vault, &*case.signer, reference, case.id, None)?;
            return Ok(self.seal(vault, reference, Fate::Never { why, voucher })?);
        }
        if outcome != Outcome::Approved {
            // The service has freed the reference, so another decision may yet pay it.
            self.drop_promise(&case)?;
            return Ok(Verdict::Dropped);
        }
        self.pay(&case, reference, offer, clear.clone().map_err(refused)?)
    }

    /// What the promises of all vaults reserve, apart from that of one decision.
    pub(crate) fn reserved(&self, except: Option<Id>) -> Vec<&Charges> {
        let promises = self.vaults.values().flat_map(|it| it.promises.values());
        let others = promises
            .filter(|it| Some(it.id) != except && !self.context.clock.is_past(it.deadline_ms));
        others.map(|it| &it.charges).filter(|_| !planted!("gate-reserves-nothing")).collect()
    }

    /// Nothing if the decision is not this gate's to judge.
    fn case(&self, vault: Name, certificate: VerifiedCertificate) -> Result<Option<Case>, Stop> {
        let jury = certificate.jury().map_err(refused)?;
        let last_clause = jury.rule().and_then(|it| it.clauses.last()).map(|it| &it.members[..]);
        let Some([gate]) = last_clause else { return Ok(None) };
        let signer =
            jury.members().find(|it| it.name == *gate).and_then(|it| self.signer_of(&it.key));
        let id = certificate.open.body.id();
        Ok(signer.map(|signer| Case { vault, certificate, signer, id }))
    }

    fn vote(&mut self, case: &Case, clear: &Result<Clear, String>) -> Result<Verdict, Stop> {
        let (vault, open) = (&self.vaults[&case.vault], &case.certificate.open.body);
        let captured = vault.policy_of(&case.certificate.epoch)?;
        let (reference, allowed) = match judge(case, &captured) {
            Ok(sound) => sound,
            Err(flaw) => return Ok(cast(case, Choice::Reject, Some(&flaw))?),
        };
        let clear = clear.clone().map_err(refused)?;
        match self.fate(case.vault, reference)? {
            None => {}
            Some(Fate::Signed(it)) => {
                return Err(refused(format!("its reference was paid as decision {}", it.id)));
            }
            Some(Fate::Never { why, .. }) => {
                return Err(refused(format!("its reference is never paid, since {why}")));
            }
        }
        require!(!self.context.clock.is_past(open.terms.deadline_ms), "its deadline has passed");
        let approval = as_if_approved(case)?;
        if let Some(held) = vault.held_for_good(&approval) {
            return Err(refused(held.why));
        }
        let terms = terms(vault, case, captured, allowed)?;
        if let Some(left_ms) = self.wait(case, &terms, clear) {
            return Ok(Verdict::Waiting { left_ms });
        }
        let reserved = self.reserved(Some(case.id));
        terms
            .policies
            .iter()
            .try_for_each(|it| terms.charges.check(it, &reserved, &self.context))?;
        let Terms { cost, wait_ms, charges, .. } = terms;
        let (id, reference, deadline_ms) = (case.id, reference.clone(), open.terms.deadline_ms);
        let promise =
            Promise { id, reference, cost, deadline_ms, charges, life: clear.life, wait_ms };
        self.context.record.set_promise(open.genesis, &promise)?;
        self.vaults
            .get_mut(&case.vault)
            .expect("the case is of a vault")
            .promises
            .insert(id, promise);
        Ok(cast(case, Choice::Approve, None)?)
    }

    fn pay(
        &mut self,
        case: &Case,
        reference: &Reference,
        offer: Option<Offer>,
        clear: Clear,
    ) -> Result<Verdict, Stop> {
        let vault = &self.vaults[&case.vault];
        require!(
            vault.promises.contains_key(&case.id)
                || planted!("gate-pays-without-its-promise")
                || planted!("gate-forgets-references"),
            "the gate's record has no vote for it, so the gate's key as a member may be stolen"
        );
        let captured = vault.policy_of(&case.certificate.epoch)?;
        let (_, allowed) = judge(case, &captured).map_err(refused)?;
        let terms = terms(vault, case, captured, allowed)?;
        if let Some(left_ms) = self.wait(case, &terms, clear) {
            return Ok(Verdict::Waiting { left_ms });
        }
        if !planted!("gate-checks-limits-only-when-it-votes") {
            terms.policies.iter().try_for_each(|it| terms.charges.check(it, &[], &self.context))?;
        }
        let (cost, chain) = (terms.cost, terms.cost.movement.chain);
        let offer = offer.filter(|it| it.chain == chain);
        let offer = offer.ok_or_else(|| {
            refused(format!("the relay has not offered to send it on chain {chain}"))
        })?;
        let first = if self.context.birth.replaces { offer.nonce.min(MAX_FIRST_NONCE) } else { 0 };
        let nonce = self
            .context
            .record
            .next_nonce(self.vaults[&case.vault].key.genesis, chain)?
            .unwrap_or(first);
        let mut payment = Payment {
            reference: reference.clone(),
            id: case.id,
            cost,
            nonce,
            transactions: Vec::new(),
        };
        let transaction =
            self.sign(case.vault, &*case.signer, &payment, fees::first(offer.fees, cost), clear)?;
        payment.transactions.push(transaction);
        terms.charges.charge(&self.context)?;
        Ok(self.seal(case.vault, reference, Fate::Signed(payment))?)
    }

    /// Why an ended decision will never be paid, if the service keeps its reference all the same.
    fn why_never(&self, Case { vault, certificate, .. }: &Case) -> Option<String> {
        let is_late = self.context.clock.is_past(certificate.open.body.terms.deadline_ms);
        match certificate.outcome {
            Outcome::Withdrawn if planted!("gate-forgets-a-stop") => None,
            Outcome::Withdrawn => certificate.stopper().map(|who| format!("{who} stopped it")),
            Outcome::Interrupted => Some("its decision was interrupted".into()),
            Outcome::Approved if is_late && !planted!("gate-pays-after-the-deadline") => {
                Some("its deadline passed before the gate could pay it".into())
            }
            Outcome::Approved => self.vaults[vault].held_for_good(certificate).map(|it| it.why),
            _ => None,
        }
    }

    /// What is left of the decision's wait. One that it has served counts only in the same generation.
    fn wait(&mut self, case: &Case, terms: &Terms, clear: Clear) -> Option<Millis> {
        let vault = self.vaults.get_mut(&case.vault).expect("the case is of a vault");
        let has_served = vault.promises.get(&case.id).is_some_and(|it| {
            (it.life == clear.life || planted!("gate-waits-through-a-loss"))
                && it.wait_ms >= terms.wait_ms
        });
        if has_served || terms.wait_ms == 0 || planted!("gate-does-not-wait") {
            return None;
        }
        let waited_ms = vault.waited_ms(case.id, case.certificate.open.body.terms.deadline_ms);
        terms.wait_ms.checked_sub(waited_ms).filter(|left_ms| *left_ms > 0)
    }

    /// The only place where an asset key is used.
    pub(crate) fn sign(
        &self,
        vault: Name,
        signer: &dyn Signer,
        payment: &Payment,
        fees: Fees,
        clear: Clear,
    ) -> Result<Transaction, Stop> {
        let is_fresh = clear.permit.left_ms(self.context.clock.now()) > 0
            || planted!("gate-takes-a-late-read");
        require!(is_fresh, "the read of {vault} is over a second old");
        let (key, Payment { reference, id, cost, nonce, .. }) = (&self.vaults[&vault].key, payment);
        let (raw, hash) = ethereum::sign(&*self.token, key, *cost, *nonce, fees)?;
        let landing = Landing {
            chain: cost.movement.chain,
            from: address_of(&key.public),
            nonce: *nonce,
            hash,
        };
        let voucher = self.vouch(vault, signer, reference, *id, Some(landing))?;
        Ok(Transaction { hash, fees, raw: Payload(raw.into()), voucher })
    }

    fn vouch(
        &self,
        vault: Name,
        signer: &dyn Signer,
        reference: &Reference,
        id: Id,
        transaction: Option<Landing>,
    ) -> Result<Voucher> {
        let genesis = self.vaults[&vault].key.genesis;
        let signature = signer.sign(&Voucher::message(genesis, reference, id, transaction))?;
        let gate = Endorsement { key: signer.public_key(), signature };
        Ok(Voucher { genesis, reference: reference.clone(), id, transaction, gate })
    }

    pub(crate) fn fate(&self, vault: Name, reference: &Reference) -> Result<Option<Fate>> {
        let fate = self.context.record.fate(self.vaults[&vault].key.genesis, reference)?;
        Ok(fate.filter(|_| !planted!("gate-forgets-references")))
    }

    fn seal(&mut self, vault: Name, reference: &Reference, fate: Fate) -> Result<Verdict> {
        let vault = self.vaults.get_mut(&vault).expect("the case is of a vault");
        self.context.record.seal(vault.key.genesis, reference, &fate)?;
        vault.drop_promises(&self.context.record, |it| it.reference == *reference)?;
        Ok(Verdict::Sealed(fate.into()))
    }

    fn drop_promise(&mut self, case: &Case) -> Result<()> {
        let vault = self.vaults.get_mut(&case.vault).expect("the case is of a vault");
        vault.drop_promises(&self.context.record, |it| it.id == case.id)
    }
}

/// All that follows from the open and the policy that it captured. A flaw is a reason to reject.
fn judge<'a>(case: &'a Case, captured: &Policy) -> Result<(&'a Reference, Allowed), String> {
    let open = &case.certificate.open.body;
    let reference = open.reference.as_ref().ok_or("a transfer needs a reference")?;
    let transfer = Transfer::parse(&open.payload.0).ok_or("its payload is not a transfer")?;
    let transfer = transfer.map_err(|why| why.to_string())?;
    let allowed =
        captured.judge(&transfer, open.rule, opener(case)).map_err(|why| why.to_string())?;
    let Allowed { movement, gas, max_fee, .. } = allowed;
    match Charges::new(open.genesis, Cost { movement, gas, max_fee }, &[captured])
        .never_fits(captured)
    {
        Some(limit) => Err(format!(
            "with its fee, it alone passes the limit of {}",
            captured.limit_in_words(limit)
        )),
        None => Ok((reference, allowed)),
    }
}

/// Refuses unless the live policy allows the transfer too. Where the two differ, the stricter counts.
fn terms(vault: &Vault, case: &Case, captured: Arc<Policy>, then: Allowed) -> Result<Terms, Stop> {
    let live = match planted!("gate-ignores-the-live-policy") {
        false => vault.live_policy()?,
        true => captured.clone(),
    };
    let now = live.allows(then.movement, case.certificate.open.body.rule, opener(case));
    let now = now.map_err(|why| refused(format!("under the live policy, {why}")))?;
    let cost =
        Cost { movement: then.movement, gas: then.gas, max_fee: then.max_fee.min(now.max_fee) };
    let charges = Charges::new(vault.key.genesis, cost, &[&captured, &live]);
    Ok(Terms { cost, wait_ms: then.wait_ms.max(now.wait_ms), charges, policies: [captured, live] })
}

fn opener(Case { certificate, .. }: &Case) -> Name {
    certificate.epoch.name_of(&certificate.open.body.opener).expect("a verified opener is a member")
}

/// The certificate as it would be with the gate's approval. It refuses unless that is the only one missing.
fn as_if_approved(case: &Case) -> Result<Certificate, Stop> {
    let mut approval = Certificate { outcome: Outcome::Approved, ..(*case.certificate).clone() };
    approval
        .approvals
        .push(Endorsement { key: case.signer.public_key(), signature: Signature::ZERO });
    let tally = approval.tally();
    require!(
        tally.approvals == tally.threshold || planted!("gate-votes-early"),
        "it awaits other approvals"
    );
    Ok(approval)
}

fn cast(case: &Case, choice: Choice, why: Option<&str>) -> Result<Verdict> {
    let (epoch, voter) = (&case.certificate.epoch, case.signer.public_key());
    let mut vote =
        Vote::signed_by(Subject::Decision, epoch, case.id, choice, voter, |_| Signature::ZERO);
    vote.signature = match why {
        None => case.signer.sign(&vote.message())?,
        Some(why) => {
            let plain = why.chars().map(|it| if it.is_ascii_graphic() { it } else { ' ' });
            let reason = Reason::try_from(String::from_iter(plain.take(Reason::MAX_BYTES)))?;
            case.signer.sign(&reason.message(&vote.message())?)?.with_reason(&reason)?
        }
    };
    Ok(Verdict::Vote(vote.into()))
}
