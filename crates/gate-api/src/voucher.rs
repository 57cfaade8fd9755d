//! The gate's signed word for what became of a reference. It links an approval to its transaction.

use quorate_crypto::{Hash, PublicKey};
use quorate_planted::planted;
use quorate_policy::{Address, Policy};
use quorate_protocol::{Config, Endorsement, Epoch, Id, Reference, Rule};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeSet;
use std::{fmt, str::FromStr, sync::Arc};

/// Says that the gate has signed this transaction for a decision, or that it will never pay its reference.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Voucher {
    /// The vault's genesis.
    pub genesis: Hash,
    /// The decision's reference.
    pub reference: Reference,
    /// The decision's id.
    pub id: Id,
    /// Absent if the reference is never paid. Only the chain can say whether a transaction was mined.
    pub transaction: Option<Landing>,
    /// The signature of the gate, as a member of the vault.
    pub gate: Endorsement,
}

/// Where to look for a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Landing {
    /// The chain's id.
    pub chain: u64,
    /// The vault's account.
    pub from: Address,
    /// The account's nonce. Nonces have no gaps, so they count the vault's payments.
    pub nonce: u64,
    /// The transaction's hash.
    pub hash: TransactionHash,
}

impl Voucher {
    /// What the gate signs.
    pub fn message(
        genesis: Hash,
        reference: &Reference,
        id: Id,
        transaction: Option<Landing>,
    ) -> Vec<u8> {
        let (text, number) = (reference.as_str().as_bytes(), u64::to_be_bytes);
        let (length, count) = (number(text.len() as u64), number(transaction.is_some().into()));
        let head = [b"quorate/1/voucher\0", &genesis.0[..], &length, text, &id.0, &count].concat();
        let Some(Landing { chain, from, nonce, hash }) = transaction else { return head };
        [&head[..], &number(chain), &from.0, &number(nonce), &hash.0].concat()
    }

    /// Fails unless the vault's present gate has signed it. `chain` and `document` are as for [`gates`].
    ///
    /// A key that the gate has dropped may be in anyone's hands, and the gate signs anew with its present one.
    pub fn check(
        &self,
        chain: &[&Epoch],
        document: impl Fn(Hash) -> Option<Arc<Policy>>,
    ) -> Result<(), VoucherError> {
        let live =
            chain.last().filter(|it| self.is_signed_for(it)).ok_or(VoucherError::NotTheGate)?;
        if live.has_revoked(&self.gate.key) {
            return Err(VoucherError::Revoked);
        }
        match gates(chain, document).next() {
            Some(Err(hash)) => Err(VoucherError::Lacks(hash)),
            Some(Ok(key)) if key == self.gate.key => Ok(()),
            _ => Err(VoucherError::NotTheGate),
        }
    }

    /// The same for an audit, in which a gate of any epoch counts. It does not ask whether that key is revoked.
    pub fn check_for_audit(
        &self,
        chain: &[&Epoch],
        document: impl Fn(Hash) -> Option<Arc<Policy>>,
    ) -> Result<(), VoucherError> {
        chain.last().filter(|it| self.is_signed_for(it)).ok_or(VoucherError::NotTheGate)?;
        let mut lacking = None;
        let mut keys = gates(chain, document)
            .filter_map(|it| it.map_err(|hash| lacking.get_or_insert(hash)).ok());
        let is_found = keys.any(|it| it == self.gate.key);
        drop(keys);
        is_found.then_some(()).ok_or(lacking.map_or(VoucherError::NotTheGate, VoucherError::Lacks))
    }

    fn is_signed_for(&self, vault: &Epoch) -> bool {
        let message = Self::message(self.genesis, &self.reference, self.id, self.transaction);
        vault.genesis() == self.genesis && self.gate.key.verify(&message, &self.gate.signature)
    }
}

/// Why a voucher does not count.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum VoucherError {
    #[error(
        "the voucher is not signed by the vault's gate. If the gate's key was replaced, the gate needs the new one"
    )]
    NotTheGate,
    #[error(
        "the vault has revoked the key that signed the voucher. The gate vouches again once it has its new key"
    )]
    Revoked,
    #[error("only the policy {0} can tell which member is the gate, and that document is not here")]
    Lacks(Hash),
}

/// The gate's key in each epoch that has a gate, newest first. `chain` is a vault's verified epochs, oldest first.
///
/// The gate is the member with which the rules of all the policy's tiers end. Other rules may end with anyone, so
/// it takes the policy's `document` to tell, and an epoch whose document is lacking gives that hash. None is
/// needed if only one member has ever ended a rule alone.
pub fn gates<'a>(
    chain: &'a [&'a Epoch],
    document: impl Fn(Hash) -> Option<Arc<Policy>> + 'a,
) -> impl Iterator<Item = Result<PublicKey, Hash>> + 'a {
    let governed = chain.iter().rev().filter_map(|it| Some((it.config(), it.config().policy?)));
    let lone = |config: &'a Config| config.rules.iter().filter_map(Rule::lone_last_member);
    let candidates = BTreeSet::from_iter(governed.clone().flat_map(|(config, _)| lone(config)));
    governed.filter_map(move |(config, hash)| {
        let name = match candidates.len() <= 1 || planted!("any-last-member-is-the-gate") {
            true => lone(config).next()?,
            false => match document(hash) {
                Some(policy) => policy.gate_in(config)?,
                None => return Some(Err(hash)),
            },
        };
        config.members.iter().find(|it| it.name == name).map(|it| Ok(it.key))
    })
}

/// The Keccak-256 of a signed transaction. It is written as Ethereum's tools write it, with `0x`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionHash(pub [u8; 32]);

impl fmt::Display for TransactionHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", Hash(self.0))
    }
}

impl FromStr for TransactionHash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let hash = text.strip_prefix("0x").and_then(|digits| digits.parse::<Hash>().ok());
        hash.map(|it| Self(it.0)).ok_or("a transaction's hash is 0x and 64 hex digits")
    }
}

impl Serialize for TransactionHash {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for TransactionHash {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
