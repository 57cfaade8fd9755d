//! The operations that need no read.

use super::{VERIFIER, operations, saved};
use crate::completeness::Section;
use crate::error::{invalid, require};
use crate::leavers::Leavers;
use crate::plan::{self, Plan};
use crate::trust::{check_giver, departed_in};
use crate::watch::{Outage, Outages, Sign};
use crate::{Changes, Error, VerifiedCertificate};
use quorate_crypto::{
    Assertion, Batch, Claim, Hash, PublicKey, Reason, Signature, SignatureError, TypedData,
};
use quorate_policy::{Address, Amount, Policy, Transfer};
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain, ProofError, Trust};
use quorate_protocol::*;
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeMap;

/// Runs the operation `name` on an object of arguments.
pub fn call(name: &str, arguments: &[u8]) -> Result<Vec<u8>, Error> {
    operations! { name, arguments;
        // Configurations and epochs. Only `check_config` and those that take or give an epoch check one.
        "new_config"(members: Vec<Member>, threshold: Weight) => Config::new(members, threshold),
        // It leaves out `reported` and `pardon`, which `successor` sets.
        "change"(config: Config, changes: Changes) =>
            Config { reported: None, pardon: None, ..changes.apply(&config).map_err(invalid)? },
        "parse_rule"(text: String) => text.parse::<Rule>().map_err(invalid)?,
        "check_config"(config: Config) => in_any_epoch(config).map(|_| true)?,
        "defaults"(config: Config) => json!({
            "veto_threshold": config.default_veto_threshold(),
            "stop_threshold": config.default_stop_threshold(),
        }),
        "has_revoked"(config: Config, key: PublicKey) => in_any_epoch(config)?.has_revoked(&key),
        "epoch_hash"(epoch: Epoch) => epoch.hash(),
        "check_new"(epoch: Epoch) => epoch.check_new().map(|()| true).map_err(invalid)?,
        // `nonce` is random.
        "successor"(
            epoch: Epoch,
            config: Config,
            pardon: Vec<Suspect>,
            nonce: Nonce
        ) => successor(&epoch, config, Pardon::after(&epoch, pardon, nonce))?,
        "shard_of"(committee: Name, shards: u32) => committee.shard(shards),
        "period"(page: reply::Items, now_ms: Millis, since_ms: Option<Millis>) =>
            super::pages::Period::of(page, now_ms, since_ms),
        "failed"(attempt: super::attempts::Attempt) => attempt.verdict(),
        // The host keeps `state`, which is null at first, for as long as it follows one inbox.
        "outage"(state: Option<Outages>, sign: Sign, waited_ms: Millis, timeout_ms: Millis) => {
            let mut state = state.unwrap_or_default();
            let outage = state.handle(sign, waited_ms, timeout_ms);
            let behind = (outage == Some(Outage::Behind)).then_some(Outage::BEHIND);
            let is_unserved = outage == Some(Outage::Unserved);
            json!({"behind": behind, "is_unserved": is_unserved, "pause_ms": state.pause_ms(), "state": state})
        },
        "check_position"(position: super::positions::Saved) => position.open().map(|_| true)?,
        "read_pins"(text: String) => super::pins::read(&text)?,
        "check_opening"(reference: Option<Reference>, no_reference: Option<bool>, opt_out: String) =>
            crate::references::check(reference.as_ref(), no_reference == Some(true), &opt_out).map(|()| true)?,
        "check_reference"(reference: Reference) => reference,

        // What is signed.
        "founding_message"(epoch: Epoch) => hex::encode(epoch.founding_message()),
        "open"(open: Open) => {
            let most = MAX_PAYLOAD_BYTES;
            require!(open.payload.0.len() <= most, "a payload is at most {most} bytes");
            json!({"id": open.id(), "message": hex::encode(open.message())})
        },
        "proposal"(proposal: Proposal) =>
            json!({"id": proposal.id(), "message": hex::encode(proposal.message())}),
        "vote_message"(subject: Subject, epoch_hash: Hash, id: Id, choice: Choice) =>
            hex::encode(Vote::message_for(subject, &epoch_hash, &id, choice)),
        // A rejection with a reason signs this in place of its own message, and then adds the reason.
        "reasoned_message"(message: Hex, reason: Reason) =>
            hex::encode(reason.message(&message.0).map_err(invalid)?),
        "with_reason"(signature: Signature, reason: Reason) => signature.with_reason(&reason).map_err(invalid)?,
        "remarks"(certificate: Certificate) =>
            json!({"stopper": certificate.stopper(), "reasons": BTreeMap::from_iter(certificate.reasons())}),
        "policy_hash"(text: String) => Policy::hash_of(&text),
        "transfer"(amount: Amount, to: Address) => hex::encode(Transfer { amount, to }.payload()),
        "report"(epoch: Epoch, stolen: PublicKey) => json!({
            "since": epoch.reports_since(),
            "pardon": epoch.pardon_hash(),
            "message": hex::encode(Report::message_for(&epoch, &stolen)),
        }),
        "epoch_receipt_message"(epoch: Epoch) => hex::encode(Chain::receipt_message(&epoch)),
        "receipt_message"(certificate: Certificate) => {
            let Certificate { open, epoch, opened_ms, outcome, voted_ms, .. } = &certificate;
            let plain = Certificate::receipt_message(&open.body, epoch, *opened_ms, *outcome);
            hex::encode(Certificate::dated(plain, certificate.votes().map(|(_, by)| by), voted_ms))
        },

        // Passkeys, wallets and batches. A wallet needs the `open` of a message that opens a decision or votes on one.
        "passkey_key"(public_key: Hex, origin: String) =>
            origin.parse().and_then(|it| PublicKey::passkey(&public_key.0, &it)).map_err(invalid)?,
        "passkey_challenge"(message: Hex) => Hash::of(&message.0),
        "passkey_signature"(
            key: PublicKey,
            message: Hex,
            authenticator_data: Hex,
            client_data: Hex,
            signature: Hex,
        ) => {
            let assertion = Assertion::new(&authenticator_data.0, &client_data.0);
            checked(&key, &message.0, assertion.and_then(|it| it.signed(&signature.0)))?
        },
        "wallet_typed_data"(message: Hex, open: Option<Open>) => {
            let open = open.map(|it| it.canonical_bytes());
            TypedData::new(&message.0, open.as_deref()).map_err(invalid)?.to_json()
        },
        "wallet_signature"(key: PublicKey, message: Hex, open: Option<Open>, signature: Hex) => {
            let open = open.map(|it| it.canonical_bytes());
            let typed = TypedData::new(&message.0, open.as_deref());
            checked(&key, &message.0, typed.and_then(|it| it.signed(&signature.0)))?
        },
        "batch_message"(messages: Vec<Hex>) => hex::encode(batch_of(&messages)?.message()),
        "batch_signatures"(messages: Vec<Hex>, signature: Signature) => {
            let batch = batch_of(&messages)?;
            Vec::from_iter((0..messages.len()).map(|at| batch.signature_for(at, &signature)))
        },

        // The text of a file of `quorate plan`, and the part of it that `key` signs.
        "plan_review"(plan: String, key: PublicKey, network: Hash, pins: BTreeMap<String, Hash>) => {
            let plan = plan_of(&plan)?;
            let message = plan.message(&key).ok_or_else(|| invalid("your key has no say in it"))?;
            let steps = plan.steps_of(&[key]);
            for step in &steps {
                let (next, name) = (step.next(), step.next().committee());
                require!(next.network() == network, "it is for another network");
                let pin = pins.get(&name.to_string());
                let fits = pin.map_or(step.parent().is_none(), |it| *it == next.genesis());
                require!(fits, "its {name} is not a committee that is pinned here");
            }
            json!({"review": plan::Review::of(steps, plan.policies()), "message": hex::encode(message)})
        },
        "plan_signed"(plan: String, key: PublicKey, signature: Signature) => {
            let mut plan = plan_of(&plan)?;
            plan.add(Endorsement { key, signature }).map(|()| plan.to_json())?
        },

        // Offline checks. `roster` is the history that a saved proof may carry.
        "key_text"(key: PublicKey) => key,
        "check_key"(key: PublicKey) => key.check_enrollable().map(|()| true).map_err(invalid)?,
        "check_signature"(key: PublicKey, message: Hex, signature: Signature) => {
            let message = &message.0;
            let is_valid = VERIFIER.verify(&[Claim { key: &key, message, signature: &signature }])[0];
            is_valid.then_some(true).ok_or(ProofError::BadSignature(key))?
        },
        "extend_trust"(trust: Trust, roster: RosterHistory) => saved::HostsTrust {
            trust: trust.extended(&roster)?,
            departed: departed_in(&roster).collect(),
        },
        // Gives the hashes of `trusted`, unless the chain starts at its genesis, and of each link.
        "verify_chain"(
            chain: Chain,
            roster: Option<RosterHistory>,
            trust: Trust,
            trusted: Option<Epoch>,
            genesis: Option<Genesis>,
        ) => (
            verify_chain(&chain, &extended(trust, roster)?, trusted.as_ref(), genesis)?,
            Leavers::since(trusted.as_ref(), &chain.links).to_text(),
        ),
        // `activated` is the hash that a verified chain has at the number of the captured epoch.
        // An approval whose receipt is by one of `departed` is refused.
        "verify_certificate"(
            certificate: Certificate,
            roster: Option<RosterHistory>,
            trust: Trust,
            activated: Option<Hash>,
            departed: Option<Vec<PublicKey>>,
        ) => {
            saved::check_presence(&certificate, &departed.unwrap_or_default())?;
            let (all, trust) = (vec![(certificate, activated)], extended(trust, roster)?);
            VerifiedCertificate::check_all(all, &trust, &VERIFIER)?[0].outcome
        },
        // `held_as` is the `clearance` that a saved certificate may carry.
        "clearance"(
            certificate: Certificate,
            live: Epoch,
            held_as: Option<Clearance>,
            leavers: Option<String>,
        ) => {
            saved::leavers(leavers)?.judge(&certificate, saved::clearance(&certificate, &live, held_as)?)
        },
        "standing"(view: reply::DecisionView) =>
            crate::words::standing(view.tally.outcome, view.stopper(), view.tally.clearance),
        // The cause and the remedy, if that clearance is a hold.
        "held"(certificate: Certificate, live: Epoch, clearance: Clearance, leavers: Option<String>) => {
            crate::Held::explaining(clearance, &certificate, &live, &saved::leavers(leavers)?)
        },
        // `decisions` has the outcome of each verified certificate, and null for a decision without one.
        "check_completeness"(
            last: Epoch,
            listings: Vec<listing::Listing>,
            decisions: std::collections::HashMap<Id, Option<reply::Outcome>>,
            claimed: Option<(Millis, Millis)>,
            trust: Trust,
        ) => {
            let claimed = claimed.map(|(from_ms, until_ms)| from_ms..until_ms);
            Section { last: &last, listings: &listings, decisions: &decisions, claimed }.check(&trust)?
        },
        // `chain` is verified. It gives the number of references that have a voucher which counts.
        "check_vouchers"(
            chain: Chain,
            vouchers: Vec<quorate_gate_api::Voucher>,
            policies: crate::Policies,
        ) => {
            let chain = Vec::from_iter(chain.links.iter().map(|it| &**it.epoch()));
            crate::ledger::Ledger::of(&vouchers, &chain, &policies)?.entries().len()
        },
        // All of those at once, on the text of files, so that the host rounds no number in them.
        "verify_saved"(
            chain: String,
            certificate: Option<String>,
            trust: Trust,
            trusted: Option<Epoch>,
            genesis: Option<Genesis>,
            departed: Option<Vec<PublicKey>>,
        ) => {
            let (certificate, departed) = (certificate.as_deref(), departed.unwrap_or_default());
            saved::verify(&chain, certificate, trust, trusted.as_ref(), genesis, &departed)?
        },
    }
}

/// Bytes in hex. Wallets put `0x` first.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Hex(Vec<u8>);

impl TryFrom<String> for Hex {
    type Error = hex::FromHexError;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::decode(text.strip_prefix("0x").unwrap_or(&text)).map(Self)
    }
}

/// The service would say only `bad_signature`, and this says why.
fn checked(
    key: &PublicKey,
    message: &[u8],
    made: Result<Signature, SignatureError>,
) -> Result<Signature, Error> {
    made.and_then(|it| key.check(message, &it).map(|()| it)).map_err(invalid)
}

fn plan_of(text: &str) -> Result<Plan, Error> {
    Plan::from_json(text)?.ok_or_else(|| invalid("it is not a file of `quorate plan`"))
}

fn batch_of(messages: &[Hex]) -> Result<Batch, Error> {
    Batch::new(messages.iter().map(|it| &it.0)).map_err(invalid)
}

/// A configuration is judged as part of an epoch. This one is late enough for any pardon.
fn in_any_epoch(config: Config) -> Result<Epoch, Error> {
    let any = Hash([1; 32]);
    let name = "any".parse().expect("it is a name");
    Epoch::new(any, name, any, EpochNumber::MAX, any, config).map_err(invalid)
}

fn successor(epoch: &Epoch, config: Config, pardon: Option<Pardon>) -> Result<Epoch, Error> {
    // Another order of the names would make a freeze wait out the time lock.
    let freeze = Config { frozen: true, ..epoch.config().clone() };
    let only_freezes = !epoch.config().frozen && plan::is_unchanged(&freeze, &config);
    let config = if only_freezes { freeze } else { config };
    let next = epoch.settling(config, pardon).map_err(invalid)?;
    epoch.check_leavers(&next).map_err(invalid)?;
    match next.still_reported(epoch).filter(|_| next.must_settle(epoch)) {
        Some(it) => {
            Err(invalid(format!("{} is reported, so a pardon must name it or revoke it", it.key)))
        }
        None => Ok(next),
    }
}

pub(super) fn extended(trust: Trust, roster: Option<RosterHistory>) -> Result<Trust, ProofError> {
    roster.iter().try_fold(trust, |trust, roster| trust.extended(roster))
}

/// Which committee is meant. An unset variable must not turn the check off, so `any` is spelled out.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) enum Genesis {
    Any,
    Is(Hash),
}

impl TryFrom<String> for Genesis {
    type Error = <Hash as std::str::FromStr>::Err;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text == "any" { Ok(Self::Any) } else { text.parse().map(Self::Is) }
    }
}

pub(super) fn verify_chain(
    chain: &Chain,
    trust: &Trust,
    trusted: Option<&Epoch>,
    genesis: Option<Genesis>,
) -> Result<Vec<Hash>, Error> {
    check_giver(trust, &chain.receipt)?;
    let head = chain.verify_unpinned(trust, trusted, &Default::default())?;
    require!(
        genesis.is_some() || trusted.is_some(),
        "give a genesis or a trusted epoch, since anyone can found a committee under a free name"
    );
    if let Some(Genesis::Is(it)) = genesis {
        require!(it == head.genesis(), "the chain has another genesis");
    }
    let parent = trusted.filter(|_| chain.links[0].epoch().number() > 1);
    Ok(parent
        .into_iter()
        .chain(chain.links.iter().map(|it| &**it.epoch()))
        .map(Epoch::hash)
        .collect())
}
