//! The gate's signed word for what became of a reference. It links an approval to its transaction.

use quorate_crypto::Hash;
use quorate_policy::Address;
use quorate_protocol::{Endorsement, Epoch, Id, Reference};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{fmt, str::FromStr};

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

    /// Whether it [is by a gate](Self::is_by_a_gate) whose key the vault has not revoked.
    pub fn is_valid<'a>(&self, chain: impl IntoIterator<Item = &'a Epoch>) -> bool {
        let chain = Vec::from_iter(chain);
        chain.last().is_some_and(|live| !live.has_revoked(&self.gate.key))
            && self.is_by_a_gate(chain)
    }

    /// Whether a gate of the vault has signed it. `chain` is the vault's verified epochs, oldest first.
    ///
    /// A gate is the last clause of a rule, all alone, in an epoch with a policy.
    pub fn is_by_a_gate<'a>(&self, chain: impl IntoIterator<Item = &'a Epoch>) -> bool {
        let Endorsement { key, signature } = &self.gate;
        let is_gate = |epoch: &Epoch| {
            let (config, name) = (epoch.config(), Vec::from_iter(epoch.name_of(key)));
            let mut last_clauses = config.rules.iter().filter_map(|it| it.clauses.last());
            let is_vault = epoch.genesis() == self.genesis && config.policy.is_some();
            is_vault && last_clauses.any(|it| it.members == name)
        };
        let message = Self::message(self.genesis, &self.reference, self.id, self.transaction);
        chain.into_iter().any(is_gate) && key.verify(&message, signature)
    }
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
