//! The policy documents that a client has at hand, and what a review says with their help.
//!
//! An epoch holds only a policy's hash. A document is found by that hash, so it may come from anywhere.
//! Nobody may back a change of that hash without the document. All else works without one, so a lost
//! document never stands in the way of a freeze, a revocation or a recovery.

use crate::error::invalid;
use crate::words::Row;
use crate::{Error, visible};
use quorate_crypto::Hash;
use quorate_planted::planted;
use quorate_policy::{Policy, Transfer};
use quorate_protocol::{Config, Epoch, Name, Open, Payload};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Documents by their hashes. In JSON it is a list of their texts.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Policies(BTreeMap<Hash, Arc<Policy>>);

/// What a decision would pay, for a person who is about to vote on it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, JsonSchema)]
pub struct Payment {
    /// Such as `20 ETH to Acme`, unless the payload is no valid transfer.
    pub words: Option<String>,
    /// Why the gate would not pay it, or why nobody here can tell.
    pub warning: Option<String>,
}

impl Policies {
    /// Keeps a document, and returns its hash.
    pub fn add(&mut self, policy: impl Into<Arc<Policy>>) -> Hash {
        let policy = policy.into();
        let hash = policy.hash();
        self.0.insert(hash, policy);
        hash
    }

    /// The document with this hash, if it is here.
    pub fn get(&self, hash: Hash) -> Option<&Arc<Policy>> {
        self.0.get(&hash)
    }

    /// In the order of their hashes.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Policy>> {
        self.0.values()
    }

    /// Those of the `wanted` that are not here.
    pub fn lacking(&self, wanted: impl IntoIterator<Item = Hash>) -> Vec<Hash> {
        wanted.into_iter().filter(|it| self.get(*it).is_none()).collect()
    }

    /// Whether it has no document.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The documents that the review of a change reads. There are none if the policy stays as it is.
    /// `old` is absent for a founding.
    pub fn wanted_for(old: Option<&Config>, new: &Config) -> Vec<Hash> {
        let (was, is) = (old.and_then(|it| it.policy), new.policy);
        is.filter(|_| was != is).into_iter().flat_map(|is| was.into_iter().chain([is])).collect()
    }

    /// Fails if `new` brings a policy whose document is not here, or does not fit that committee.
    pub fn check_change(&self, old: Option<&Config>, new: &Config) -> Result<(), Error> {
        let Some(&hash) = Self::wanted_for(old, new).last() else { return Ok(()) };
        match self.get(hash) {
            Some(policy) => policy.check_against(new).map_err(invalid),
            None if planted!("policy-is-signed-unread") => Ok(()),
            None => Err(invalid(format!(
                "it brings the policy {hash}, and that document is not here, so nobody can tell what it allows"
            ))),
        }
    }

    /// What a change of policy means, as rows that have only a detail.
    pub fn changes(&self, old: Option<&Config>, new: &Config) -> Vec<Row> {
        let wanted = Self::wanted_for(old, new);
        let lines = match Vec::from_iter(wanted.into_iter().map(|hash| self.get(hash)))[..] {
            [Some(was), Some(is)] => Policy::difference(was, is),
            [None, Some(is)] => {
                let lead = "The document that it replaces is not here. This is all of the new one:";
                [lead.into()].into_iter().chain(is.describe()).collect()
            }
            [Some(is)] => is.describe(),
            [.., None] => vec!["WARNING: its document is not here, so it cannot be shown.".into()],
            _ => Vec::new(),
        };
        lines.iter().map(|line| [String::new(), String::new(), shown(line)]).collect()
    }

    /// Fails for a payload that claims to be a transfer and is none, if `judge` has a policy.
    pub fn check_payload(judge: &Config, payload: &Payload) -> Result<(), Error> {
        let transfer = judge.policy.and_then(|_| Transfer::parse(&payload.0));
        transfer.transpose().map(drop).map_err(|why| invalid(shown(&why.to_string())))
    }

    /// The [payment](Self::payment) of a decision that has captured `epoch`.
    pub fn payment_of(&self, epoch: &Epoch, open: &Open) -> Option<Payment> {
        self.payment(epoch.config(), &open.payload, open.rule, epoch.name_of(&open.opener))
    }

    /// Nothing unless `judge` has a policy. Without an `opener`, it does not say whether the policy allows it.
    pub fn payment(
        &self,
        judge: &Config,
        payload: &Payload,
        rule: Option<Name>,
        opener: Option<Name>,
    ) -> Option<Payment> {
        let hash = judge.policy?;
        let (words, warning) = match (Transfer::parse(&payload.0), self.get(hash)) {
            (None, _) => (None, Some("it is no transfer, so the gate will not pay it".into())),
            (Some(Err(why)), _) => (None, Some(why.to_string())),
            (Some(Ok(transfer)), None) => {
                let lack = format!("the policy {hash} is not here, so the address has no name");
                (Some(transfer.to_string()), Some(lack))
            }
            (Some(Ok(transfer)), Some(policy)) => {
                let breach = opener.and_then(|opener| policy.judge(&transfer, rule, opener).err());
                let warning = breach.map(|why| format!("the gate will not pay it, since {why}"));
                (Some(policy.words(&transfer)), warning)
            }
        };
        Some(Payment { words: words.as_deref().map(shown), warning: warning.as_deref().map(shown) })
    }
}

fn shown(text: &str) -> String {
    visible::escape(text, |_| false)
}

impl Serialize for Policies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.all().map(|it| it.text()))
    }
}

impl<'de> Deserialize<'de> for Policies {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        for text in Vec::<String>::deserialize(from)? {
            all.add(Policy::parse(&text).map_err(de::Error::custom)?);
        }
        Ok(all)
    }
}
