//! When the gate votes and pays.
//!
//! It acts only on a decision that a fresh read shows, in the generation that the decision's open names. One that
//! is open there was never stopped or paid, whatever the fleet or the gate has lost since.
//!
//! It rejects only for what follows from the open and the policy that the decision captured. Those never
//! change, so it cannot sign both ways. For a limit, a hold or the live policy it stays silent.
//!
//! It pays only a decision that its own record says it approved. It checks everything again before it signs,
//! since a vote never lapses, and a thief can keep one for days.

use crate::gate::Gate;
use crate::vault::{Clear, Sight, Vault};
use crate::windows::Charges;
use crate::{Stop, Token, address_of, ethereum, fees, refused, require};
use anyhow::Result;
use quorate_client_core::VerifiedCertificate;
use quorate_crypto::{PublicKey, Reason, Signature};
use quorate_gate_api::{Cost, Fate, Fees, Landing, Offer, Payment, Transaction, Verdict, Voucher};
use quorate_planted::planted;
use quorate_policy::{Allowed, Policy, Transfer};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Endorsement, Generation, GenerationId, Id, Millis, Name, Payload, Reference, Subject,
    Vote,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No account has sent more transactions. It bounds the nonce that a new record takes from the relay.
const MAX_FIRST_NONCE: u64 = 1 << 40;

/// A decision that the gate has approved. Its charges are reserved until its deadline, or the end of its generation.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub id: Id,
    pub reference: Reference,
    pub cost: Cost,
    pub deadline_ms: Millis,
    charges: Charges,
    /// The wait that it has served.
    wait_ms: Millis,
    /// Who had approved it when that wait began. Release 0.10.0 did not keep them.
    #[serde(default)]
    approvers: Option<Vec<PublicKey>>,
    /// The id of the generation that its open names. Release 0.10.0 did not keep it.
    #[serde(default)]
    generation_id: Option<GenerationId>,
    /// Only release 0.10.0 reads it, after an operator has gone back. It takes a wait as served only in this generation.
    life: (Generation, Option<GenerationId>),
}

/// No shard is in it. So release 0.10.0, which cannot tell whether a wait rested on a revoked key, waits again.
const NO_LIFE: (Generation, Option<GenerationId>) = (Generation::MAX, None);

/// A verified decision, as a fresh read shows it.
pub(crate) struct Case<'a> {
    pub vault: Name,
    pub certificate: VerifiedCertificate,
    pub id: Id,
    pub sight: Sight<'a>,
    /// The member that is the last clause of its rule, all alone.
    pub last: Option<PublicKey>,
}

/// What the captured policy and the live one allow together.
struct Terms {
    cost: Cost,
    wait_ms: Millis,
    charges: Charges,
    policies: [Arc<Policy>; 2],
}

impl Gate {
    /// Does what is due for one decision.
    pub(crate) fn decide(
        &mut self,
        vault: Name,
        certificate: Certificate,
        offer: Result<Option<Offer>, String>,
        sight: Sight,
    ) -> Result<Verdict, Stop> {
        let certificate = self.vaults[&vault].verify(certificate, sight, &self.context)?;
        let jury = certificate.jury().map_err(refused)?;
        let name = jury.rule().and_then(|it| it.lone_last_member());
        let last = jury.members().find(|it| Some(it.name) == name).map(|it| it.key);
        let case = Case { vault, id: certificate.open.body.id(), certificate, sight, last };
        let (open, outcome) = (&case.certificate.open.body, case.certificate.outcome);
        if outcome == Outcome::Open && sight.is_in_generation_of(&open.terms) {
            return self.vote(&case);
        }
        let Some(reference) = &open.reference else { return Ok(Verdict::Dropped) };
        match self.ending(&case, reference)? {
            Some(verdict) => Ok(verdict),
            None => self.pay(&case, reference, offer),
        }
    }

    /// What the promises of all vaults reserve, apart from that of one decision.
    pub(crate) fn reserved(&self, except: Option<Id>) -> Vec<&Charges> {
        let promises = self.vaults.values().flat_map(|vault| {
            let is_live = |it: &&Promise| vault.generation.is_none_or(|now| it.is_of(now));
            vault.promises.values().filter(is_live)
        });
        let others = promises
            .filter(|it| Some(it.id) != except && !self.context.clock.is_past(it.deadline_ms));
        others.map(|it| &it.charges).filter(|_| !planted!("gate-reserves-nothing")).collect()
    }

    fn vote(&mut self, case: &Case) -> Result<Verdict, Stop> {
        let Some(key) = case.last.filter(|it| self.member_keys.contains(it)) else {
            return Ok(Verdict::Dropped);
        };
        let (vault, open) = (&self.vaults[&case.vault], &case.certificate.open.body);
        let captured = vault.policy_of(&case.certificate.epoch)?;
        let (reference, allowed) = match judge(case, &captured) {
            Ok(sound) => sound,
            Err(flaw) => return Ok(cast(case, &*self.token, key, Choice::Reject, Some(&flaw))?),
        };
        let clear = case.sight.clear.clone().map_err(refused)?;
        match self.fate(case.vault, reference)? {
            None => {}
            Some(Fate::Signed(it)) => {
                return Err(refused(format!("its reference was paid as decision {}", it.id)));
            }
            Some(Fate::Unknown { why }) => {
                return Err(refused(format!("its reference is closed, since {why}")));
            }
            Some(Fate::Never { why, .. }) => {
                return Err(refused(format!("its reference is never paid, since {why}")));
            }
        }
        self.check_deadline(case, clear)?;
        let mut approvers = Vec::from_iter(case.certificate.approvals.iter().map(|it| it.key));
        let approval = as_if_approved(case, &approvers);
        let tally = approval.tally();
        require!(
            tally.approvals == tally.threshold || planted!("gate-votes-early"),
            "it awaits other approvals"
        );
        if let Some(held) = vault.held_for_good(&approval) {
            return Err(refused(held.why));
        }
        vault.check_reports(&case.certificate, case.sight)?;
        let terms = terms(vault, case, captured, allowed)?;
        let has_served = vault
            .promises
            .get(&case.id)
            .is_some_and(|it| it.wait_ms >= terms.wait_ms && it.is_backed(case, vault));
        if !has_served && terms.wait_ms > 0 && !planted!("gate-does-not-wait") {
            let vault = self.vaults.get_mut(&case.vault).expect("the case is of a vault");
            let (waited_ms, first) = vault.wait(case.id, open.terms.deadline_ms, &approvers);
            if !planted!("gate-takes-a-late-approver") {
                approvers = first;
            }
            // It was open at some moment after the nonce was drawn.
            let waited_ms = waited_ms.saturating_sub(clear.age_ms(&self.context));
            if waited_ms < terms.wait_ms {
                return Ok(Verdict::Waiting { left_ms: terms.wait_ms - waited_ms });
            }
        }
        let reserved = self.reserved(Some(case.id));
        terms
            .policies
            .iter()
            .try_for_each(|it| terms.charges.check(it, &reserved, &self.context))?;
        let Terms { cost, wait_ms, charges, .. } = terms;
        let (id, reference, deadline_ms) = (case.id, reference.clone(), open.terms.deadline_ms);
        let mut promise = Promise {
            id,
            reference,
            cost,
            deadline_ms,
            charges,
            wait_ms,
            approvers: Some(approvers),
            generation_id: open.terms.generation_id,
            life: NO_LIFE,
        };
        if has_served {
            // Whoever has approved since was not there for the wait.
            let served = &self.vaults[&case.vault].promises[&id];
            (promise.wait_ms, promise.approvers) = (served.wait_ms, served.approvers.clone());
        }
        self.context.record.set_promise(open.genesis, &promise)?;
        self.vaults
            .get_mut(&case.vault)
            .expect("the case is of a vault")
            .promises
            .insert(id, promise);
        Ok(cast(case, &*self.token, key, Choice::Approve, None)?)
    }

    /// For an approval that [has not ended](Self::ending) otherwise.
    fn pay(
        &mut self,
        case: &Case,
        reference: &Reference,
        offer: Result<Option<Offer>, String>,
    ) -> Result<Verdict, Stop> {
        let (vault, clear) =
            (&self.vaults[&case.vault], case.sight.clear.clone().map_err(refused)?);
        self.check_deadline(case, clear)?;
        vault.check_reports(&case.certificate, case.sight)?;
        let captured = vault.policy_of(&case.certificate.epoch)?;
        let (_, allowed) = judge(case, &captured).map_err(refused)?;
        let terms = terms(vault, case, captured, allowed)?;
        require!(
            vault.promises.get(&case.id).is_none_or(|it| it.wait_ms >= terms.wait_ms)
                || planted!("gate-keeps-a-shorter-wait"),
            "the live policy has a longer wait than it has served"
        );
        if !planted!("gate-checks-limits-only-when-it-votes") {
            terms.policies.iter().try_for_each(|it| terms.charges.check(it, &[], &self.context))?;
        }
        let (cost, chain) = (terms.cost, terms.cost.movement.chain);
        let offer = offer.map_err(refused)?.filter(|it| it.chain == chain);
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
        let transaction = self.sign(case.vault, &payment, fees::first(offer.fees, cost), clear)?;
        payment.transactions.push(transaction);
        terms.charges.charge(&self.context)?;
        Ok(self.seal(case.vault, reference, Fate::Signed(payment))?)
    }

    /// Either clock can hold a payment back, so a late one needs both to be slow.
    fn check_deadline(&self, case: &Case, clear: Clear) -> Result<(), Stop> {
        let deadline_ms = case.certificate.open.body.terms.deadline_ms;
        let shard_ms = case.sight.now_ms + clear.age_ms(&self.context);
        let is_late = shard_ms >= deadline_ms && !planted!("gate-ignores-the-shards-time");
        require!(!is_late, "its deadline has passed");
        let is_late = self.context.clock.is_past(deadline_ms);
        require!(!is_late, "its deadline has passed by the clock of the gate's machine");
        Ok(())
    }

    /// The only place where an asset key is used.
    pub(crate) fn sign(
        &self,
        vault: Name,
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
        let voucher = self.vouch(vault, reference, *id, Some(landing))?;
        Ok(Transaction { hash, fees, raw: Payload(raw.into()), voucher })
    }

    pub(crate) fn vouch(
        &self,
        vault: Name,
        reference: &Reference,
        id: Id,
        transaction: Option<Landing>,
    ) -> Result<Voucher> {
        // Until the gate has the right key, it uses one whose word does not count.
        let key = self.present_key(vault).unwrap_or(self.member_keys[0]);
        let genesis = self.vaults[&vault].key.genesis;
        let message = Voucher::message(genesis, reference, id, transaction);
        let gate = Endorsement { key, signature: self.token.sign_as_member(&key, &message)? };
        Ok(Voucher { genesis, reference: reference.clone(), id, transaction, gate })
    }

    pub(crate) fn fate(&self, vault: Name, reference: &Reference) -> Result<Option<Fate>> {
        let fate = self.context.record.fate(self.vaults[&vault].key.genesis, reference)?;
        let fate = fate.filter(|_| !planted!("gate-forgets-references"));
        fate.map(|it| self.renewed(vault, it)).transpose()
    }

    pub(crate) fn seal(
        &mut self,
        vault: Name,
        reference: &Reference,
        fate: Fate,
    ) -> Result<Verdict> {
        let vault = self.vaults.get_mut(&vault).expect("the case is of a vault");
        self.context.record.seal(vault.key.genesis, reference, &fate)?;
        vault.drop_promises(&self.context.record, |it| it.reference == *reference)?;
        Ok(Verdict::Sealed(fate.into()))
    }
}

impl Promise {
    /// Whether those who had approved it for its whole wait still meet its rule. A thief could otherwise keep the
    /// gate's vote until a revoked approval had been made up for, and stoppers would get no time after that.
    pub fn is_backed(&self, case: &Case, vault: &Vault) -> bool {
        if self.wait_ms == 0 || planted!("gate-forgets-who-waited") {
            return true;
        }
        match &self.approvers {
            Some(approvers) => vault.held_for_good(&as_if_approved(case, approvers)).is_none(),
            // Release 0.10.0 wrote it last. The wait may have rested on any who have approved.
            None => {
                let is_sound = |it: &Endorsement| !vault.has_disowned(&case.certificate, it.key);
                case.certificate.approvals.iter().all(is_sound)
                    || planted!("gate-trusts-an-old-promise")
            }
        }
    }

    /// The gate pays it in no other generation, and a fleet that has lost it cannot show how it ended.
    fn is_of(&self, (number, id): (Generation, Option<GenerationId>)) -> bool {
        self.id.generation() == number && self.generation_id.is_none_or(|it| Some(it) == id)
            || planted!("lost-approval-keeps-its-share")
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
    if open.terms.deadline_ms.saturating_sub(case.certificate.opened_ms) <= allowed.wait_ms {
        return Err(
            "it would expire before its tier's wait is over, so open it with a longer life".into(),
        );
    }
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

/// The certificate as it would be with only these approvals, and then the gate's.
fn as_if_approved(case: &Case, approvers: &[PublicKey]) -> Certificate {
    let unsigned = |key: &PublicKey| Endorsement { key: *key, signature: Signature::ZERO };
    let approvals = approvers.iter().chain(&case.last).map(unsigned).collect();
    Certificate { outcome: Outcome::Approved, approvals, ..(*case.certificate).clone() }
}

fn cast(
    case: &Case,
    token: &dyn Token,
    voter: PublicKey,
    choice: Choice,
    why: Option<&str>,
) -> Result<Verdict> {
    let (epoch, sign) = (&case.certificate.epoch, |it: &[u8]| token.sign_as_member(&voter, it));
    let mut vote =
        Vote::signed_by(Subject::Decision, epoch, case.id, choice, voter, |_| Signature::ZERO);
    vote.signature = match why {
        None => sign(&vote.message())?,
        Some(why) => {
            let plain = why.chars().map(|it| if it.is_ascii_graphic() { it } else { ' ' });
            let reason = Reason::try_from(String::from_iter(plain.take(Reason::MAX_BYTES)))?;
            sign(&reason.message(&vote.message())?)?.with_reason(&reason)?
        }
    };
    Ok(Verdict::Vote(vote.into()))
}

#[test]
fn a_promise_that_release_0_10_0_stored_is_read() {
    let stored = r#"{"id":"f5b7a1c1b121f9268fb9596883ad31f72f6579c41c475f5e272bac9e5e896f2901a2ffbe08520000",
        "reference":"two","cost":{"movement":{"chain":31337,"token":null,
        "to":"0xaAaAaAaaAaAaAaaAaAAAAAAAAaaaAaAaAaaAaaAa","units":1000000000000000000},"gas":100000,
        "max_fee":10000000000000000},"deadline_ms":1799673315776,
        "charges":{"genesis":"d323c246022d02f64f89efde48dbf071c7456a4aef4d86fc1a3e3dc1be4b500f",
        "each":[[{"scope":{"Vault":"d323c246022d02f64f89efde48dbf071c7456a4aef4d86fc1a3e3dc1be4b500f"},
        "chain":31337,"token":null},1010000000000000000]]},
        "life":[0,"dfba13ecbb7d6d9b6c77effe53b97746"],"wait_ms":2000}"#;
    let promise: Promise = serde_json::from_str(stored).unwrap();
    assert_eq!((promise.wait_ms, promise.approvers), (2000, None));
}
