//! Verifying a chain and a certificate as `quorate` saves them.

use super::calls::{Genesis, extended, verify_chain};
use super::{VERIFIER, parse, without_place};
use crate::error::{invalid, require};
use crate::leavers::Leavers;
use crate::{Error, Held, VerifiedCertificate};
use quorate_crypto::PublicKey;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Certificate, Chain, ProofError, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Clearance, Epoch};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};

/// A proof's fields, some of which are not signed.
struct Fields(Map<String, Value>);

impl Fields {
    fn of(text: &str) -> Result<Self, Error> {
        parse(text.as_bytes()).map(Self)
    }

    fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Error> {
        typed(self.0.remove(name).unwrap_or_default())
    }
}

fn typed<T: DeserializeOwned>(value: Value) -> Result<T, Error> {
    T::deserialize(value).map_err(|why| invalid(without_place(&why)))
}

/// Gives the chain's last epoch as `head`, the `certificate` as it was verified, and the `clearance`
/// that an approval has there. A host must not read the text again, since it may read it otherwise.
pub(super) fn verify(
    chain: &str,
    certificate: Option<&str>,
    trust: Trust,
    trusted: Option<&Epoch>,
    genesis: Option<Genesis>,
    departed: &[PublicKey],
) -> Result<Value, Error> {
    let mut fields = Fields::of(chain)?;
    let for_chain = extended(trust.clone(), fields.take("roster")?)?;
    let chain: Chain = typed(fields.0.into())?;
    let hashes = verify_chain(&chain, &for_chain, trusted, genesis)?;
    let head = chain.links.last().expect("it verified").epoch();
    let Some(certificate) = certificate else { return Ok(json!({"head": head})) };

    let mut fields = Fields::of(certificate)?;
    let roster: Option<RosterHistory> = fields.take("roster")?;
    let trust = extended(trust, roster.clone())?;
    let held_as: Option<Clearance> = fields.take("clearance")?;
    let certificate: Certificate = typed(fields.0.into())?;
    check_presence(&certificate, departed)?;
    let age = head.number().checked_sub(certificate.epoch.number());
    let activated = age.and_then(|age| hashes.iter().rev().nth(age.try_into().ok()?)).copied();
    let checked =
        VerifiedCertificate::check_all(vec![(certificate, activated)], &trust, &VERIFIER)?;
    let leavers = Leavers::since(trusted, &chain.links);
    let clearance = leavers.judge(&checked[0], clearance(&checked[0], head, held_as)?);
    let held = clearance.and_then(|it| Held::explaining(it, &checked[0], head, &leavers));
    let certificate = Portable { certificate: &checked[0], roster, clearance: held_as };
    Ok(json!({"head": head, "certificate": certificate, "clearance": clearance, "held": held}))
}

/// Those that a host has kept beside a verified chain, if it has.
pub(super) fn leavers(text: Option<String>) -> Result<Leavers, Error> {
    let leavers = text.map_or(Some(Leavers::default()), |it| Leavers::from_text(&it));
    leavers.ok_or_else(|| invalid("that chain is not from `verify_chain`"))
}

/// The graver of what `live` says of an approval, and of what it was saved with.
pub(super) fn clearance(
    certificate: &Certificate,
    live: &Epoch,
    held_as: Option<Clearance>,
) -> Result<Option<Clearance>, Error> {
    match certificate.clearance_as_saved(live) {
        Err(ProofError::Unvouched) if held_as > Some(Clearance::Clear) => Ok(held_as),
        found => Ok(found?.map(|it| it.max(held_as.unwrap_or(it)))),
    }
}

/// A `trust` as a host keeps it, with the keys for [`check_presence`].
#[derive(Serialize)]
pub(super) struct HostsTrust {
    #[serde(flatten)]
    pub trust: Trust,
    pub departed: Vec<PublicKey>,
}

/// A retired quorum and the key on a discarded disk could make an approval between them.
pub(super) fn check_presence(of: &Certificate, departed: &[PublicKey]) -> Result<(), Error> {
    let giver = of.receipt.key;
    require!(
        of.outcome != Outcome::Approved || !departed.contains(&giver),
        "the receipt is by {giver}, which has left the fleet and may be in anyone's hands; fetch the certificate again"
    );
    Ok(())
}

/// A certificate with the unsigned fields that it was saved with.
#[derive(Serialize)]
struct Portable<'a> {
    #[serde(flatten)]
    certificate: &'a VerifiedCertificate,
    #[serde(skip_serializing_if = "Option::is_none")]
    roster: Option<RosterHistory>,
    #[serde(skip_serializing_if = "Option::is_none")]
    clearance: Option<Clearance>,
}

/// A proof that a host may save. Its mark keeps a reader with an older chain from taking it for clear.
#[derive(Serialize)]
pub(super) struct Marked<T> {
    #[serde(flatten)]
    proof: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    clearance: Option<Clearance>,
}

impl<T> Marked<T> {
    /// A freeze leaves no mark, since the file must verify as approved after the thaw.
    pub fn new(proof: T, clearance: Option<Clearance>) -> Self {
        Self { proof, clearance: clearance.filter(|it| *it == Clearance::Revoked) }
    }
}
