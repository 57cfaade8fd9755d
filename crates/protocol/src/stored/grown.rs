//! Configurations, links and orders, which have gained optional fields since release 0.1.0.
//!
//! A value without them must keep its bytes, which ledgers have digested. So the new fields hang on
//! further cases of a tag that was already there, or on a length.

use super::{Read, V1, Write, layouts};
use crate::{Endorsement, Epoch, Member, Name, Nonce, Proposal, Signed, Suspect, fleet};
use quorate_crypto::{Hash, PublicKey, Signature};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{collections::BTreeSet, sync::Arc};

layouts! {
    every version:
    crate::Safeguards => Safeguards,
    crate::RecoveryQuorum => RecoveryQuorum,
    crate::Guardian => Guardian,
    crate::Rule => Rule,
    crate::Clause => Clause,
    crate::Wait => Wait,
    crate::Reported => Reported,
    crate::Approved => Approved,
    crate::ledger::Filing => Filing,
}

#[derive(Deserialize)]
struct Config {
    #[serde(with = "V1")]
    members: Vec<Member>,
    threshold: u32,
    rotation_threshold: u32,
    max_life_ms: u64,
    rest: Rest,
}

/// The first field of a [`Config`], written without a copy.
#[derive(Serialize)]
struct Members<'a>(#[serde(serialize_with = "write_members")] &'a Vec<Member>);

fn write_members<S: Serializer>(members: &&Vec<Member>, to: S) -> Result<S::Ok, S::Error> {
    V1::serialize(*members, to)
}

/// Version 1 had the flag `frozen` here, whose bytes are those of the first two cases.
#[derive(Serialize, Deserialize)]
enum Rest {
    Plain,
    Frozen,
    Safeguarded(bool, #[serde(with = "V1")] crate::Safeguards),
    /// Since version 4.
    Revoking(bool, #[serde(with = "V1")] Option<crate::Safeguards>, BTreeSet<PublicKey>),
    /// Since version 6.
    Reporting(
        bool,
        #[serde(with = "V1")] Option<crate::Safeguards>,
        BTreeSet<PublicKey>,
        Reporting,
    ),
    /// Since version 6.
    Ruled(
        bool,
        #[serde(with = "V1")] Option<crate::Safeguards>,
        BTreeSet<PublicKey>,
        Reporting,
        #[serde(with = "V1")] Vec<crate::Rule>,
    ),
    /// Since version 8. It ends with a policy's hash and the stoppers.
    Paying(
        bool,
        #[serde(with = "V1")] Option<crate::Safeguards>,
        BTreeSet<PublicKey>,
        Reporting,
        #[serde(with = "V1")] Vec<crate::Rule>,
        (Option<Hash>, Vec<Name>),
    ),
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Reporting {
    stop_threshold: Option<u32>,
    #[serde(with = "V1")]
    reported: Option<crate::Reported>,
    pardon: Pardon,
}

/// The first two cases have the bytes of an option.
#[derive(Default, PartialEq, Serialize, Deserialize)]
enum Pardon {
    #[default]
    None,
    Plain(u64, BTreeSet<Suspect>),
    WithNonce(u64, BTreeSet<Suspect>, Nonce),
}

impl From<Option<crate::Pardon>> for Pardon {
    fn from(pardon: Option<crate::Pardon>) -> Self {
        let Some(crate::Pardon { epoch, keys, nonce }) = pardon else { return Self::None };
        match nonce {
            None => Self::Plain(epoch, keys),
            Some(nonce) => Self::WithNonce(epoch, keys, nonce),
        }
    }
}

impl From<Pardon> for Option<crate::Pardon> {
    fn from(stored: Pardon) -> Self {
        let (epoch, keys, nonce) = match stored {
            Pardon::None => return None,
            Pardon::Plain(epoch, keys) => (epoch, keys, None),
            Pardon::WithNonce(epoch, keys, nonce) => (epoch, keys, Some(nonce)),
        };
        Some(crate::Pardon { epoch, keys, nonce })
    }
}

impl<const N: u8> Write<N> for crate::Config {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self {
            members,
            threshold,
            rotation_threshold,
            max_life_ms,
            frozen,
            safeguards,
            revoked,
            stop_threshold,
            reported,
            pardon,
            rules,
            policy,
            stoppers,
        } = self;
        let (frozen, safeguards, revoked) = (*frozen, safeguards.clone(), revoked.clone());
        let (stop_threshold, reported, pardon) =
            (*stop_threshold, reported.clone(), pardon.clone().into());
        let reporting = Reporting { stop_threshold, reported, pardon };
        let rest = match (safeguards, frozen) {
            (safeguards, _) if self.governs_payments() => {
                let payments = (*policy, stoppers.clone());
                Rest::Paying(frozen, safeguards, revoked, reporting, rules.clone(), payments)
            }
            (safeguards, _) if !rules.is_empty() => {
                Rest::Ruled(frozen, safeguards, revoked, reporting, rules.clone())
            }
            (safeguards, _) if reporting != Reporting::default() => {
                Rest::Reporting(frozen, safeguards, revoked, reporting)
            }
            (safeguards, _) if !revoked.is_empty() => Rest::Revoking(frozen, safeguards, revoked),
            (None, false) => Rest::Plain,
            (None, true) => Rest::Frozen,
            (Some(safeguards), _) => Rest::Safeguarded(frozen, safeguards),
        };
        (Members(members), threshold, rotation_threshold, max_life_ms, rest).serialize(to)
    }
}

impl<const N: u8> Read<N> for crate::Config {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Config { members, threshold, rotation_threshold, max_life_ms, rest } =
            Config::deserialize(from)?;
        let (mut reporting, mut rules) = (Reporting::default(), Vec::new());
        let (mut policy, mut stoppers) = (None, Vec::new());
        let (frozen, safeguards, revoked) = match rest {
            Rest::Plain => (false, None, BTreeSet::new()),
            Rest::Frozen => (true, None, BTreeSet::new()),
            Rest::Safeguarded(frozen, safeguards) => (frozen, Some(safeguards), BTreeSet::new()),
            Rest::Revoking(frozen, safeguards, revoked) => (frozen, safeguards, revoked),
            Rest::Reporting(frozen, safeguards, revoked, stored) => {
                reporting = stored;
                (frozen, safeguards, revoked)
            }
            Rest::Ruled(frozen, safeguards, revoked, stored, named) => {
                (reporting, rules) = (stored, named);
                (frozen, safeguards, revoked)
            }
            Rest::Paying(frozen, safeguards, revoked, stored, named, payments) => {
                (reporting, rules, (policy, stoppers)) = (stored, named, payments);
                (frozen, safeguards, revoked)
            }
        };
        let Reporting { stop_threshold, reported, pardon } = reporting;
        Ok(Self {
            members,
            threshold,
            rotation_threshold,
            max_life_ms,
            frozen,
            safeguards,
            revoked,
            stop_threshold,
            reported,
            pardon: pardon.into(),
            rules,
            policy,
            stoppers,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Genesis(#[serde(with = "V1")] Arc<Epoch>, #[serde(with = "V1")] Vec<Endorsement>);

#[derive(Serialize, Deserialize)]
struct Rotation(#[serde(with = "V1")] Signed<Proposal>, #[serde(with = "V1")] Vec<Endorsement>);

/// Version 1 had the first two cases.
#[derive(Serialize, Deserialize)]
enum Link {
    Genesis(Genesis),
    Rotation(Rotation),
    DatedGenesis(Genesis, u64),
    DatedRotation(Rotation, Option<u64>, #[serde(with = "V1")] Option<crate::Wait>),
    /// Since version 6.
    Stop(#[serde(with = "V1")] Arc<Epoch>, #[serde(with = "V1")] Vec<Endorsement>, Option<u64>),
}

impl<const N: u8> Write<N> for crate::Link {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.clone() {
            Self::Genesis { epoch, founders, activated_ms: None } => {
                Link::Genesis(Genesis(epoch, founders))
            }
            Self::Genesis { epoch, founders, activated_ms: Some(at) } => {
                Link::DatedGenesis(Genesis(epoch, founders), at)
            }
            Self::Rotation { proposal, approvals, wait: None, activated_ms: None } => {
                Link::Rotation(Rotation(proposal, approvals))
            }
            Self::Rotation { proposal, approvals, wait, activated_ms } => {
                Link::DatedRotation(Rotation(proposal, approvals), activated_ms, wait)
            }
            Self::Stop { epoch, reports, activated_ms } => Link::Stop(epoch, reports, activated_ms),
        }
        .serialize(to)
    }
}

impl<const N: u8> Read<N> for crate::Link {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(match Link::deserialize(from)? {
            Link::Genesis(Genesis(epoch, founders)) => Self::genesis(epoch, founders),
            Link::Rotation(Rotation(proposal, approvals)) => Self::rotation(proposal, approvals),
            Link::DatedGenesis(Genesis(epoch, founders), at) => {
                Self::Genesis { epoch, founders, activated_ms: Some(at) }
            }
            Link::DatedRotation(Rotation(proposal, approvals), activated_ms, wait) => {
                Self::Rotation { proposal, approvals, wait, activated_ms }
            }
            Link::Stop(epoch, reports, activated_ms) => Self::Stop { epoch, reports, activated_ms },
        })
    }
}

#[derive(Serialize, Deserialize)]
struct SignedOrder {
    #[serde(with = "V1")]
    order: fleet::Order,
    /// The epoch's hash, which has always had a length before it. Since version 5, a restore's id may follow.
    hashes: Vec<u8>,
    deadline_ms: u64,
    #[serde(with = "V1")]
    approvals: Vec<Endorsement>,
}

impl<const N: u8> Write<N> for fleet::SignedOrder {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { order, epoch_hash, deadline_ms, approvals, restore } = self.clone();
        let hashes = join_hashes(epoch_hash, restore);
        SignedOrder { order, hashes, deadline_ms, approvals }.serialize(to)
    }
}

impl<const N: u8> Read<N> for fleet::SignedOrder {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let SignedOrder { order, hashes, deadline_ms, approvals } = SignedOrder::deserialize(from)?;
        let (epoch_hash, restore) = split_hashes(&hashes)?;
        Ok(Self { order, epoch_hash, deadline_ms, approvals, restore })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Safeguards")]
struct Safeguards {
    rotation_delay_ms: u64,
    veto_threshold: u32,
    #[serde(with = "V1")]
    recovery: Option<crate::RecoveryQuorum>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::RecoveryQuorum")]
struct RecoveryQuorum {
    #[serde(with = "V1")]
    guardians: Vec<crate::Guardian>,
    threshold: u32,
    delay_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Guardian")]
struct Guardian {
    name: Name,
    key: PublicKey,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Rule")]
struct Rule {
    name: Name,
    #[serde(with = "V1")]
    clauses: Vec<crate::Clause>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Clause")]
struct Clause {
    need: u16,
    members: Vec<Name>,
    except_opener: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Wait")]
struct Wait {
    approved_ms: u64,
    #[serde(with = "V1")]
    vetoes: Vec<Endorsement>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Reported")]
struct Reported {
    key: PublicKey,
    by: BTreeSet<PublicKey>,
}

#[derive(Serialize, Deserialize)]
struct Report {
    committee: Name,
    /// The genesis hash, which has a length before it. The hash of a pardon may follow.
    hashes: Vec<u8>,
    since: u64,
    stolen: PublicKey,
    reporter: PublicKey,
    signature: Signature,
}

impl<const N: u8> Write<N> for crate::Report {
    fn write<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { committee, genesis, since, pardon, stolen, reporter, signature } = self.clone();
        let hashes = join_hashes(genesis, pardon);
        Report { committee, hashes, since, stolen, reporter, signature }.serialize(to)
    }
}

impl<const N: u8> Read<N> for crate::Report {
    fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Report { committee, hashes, since, stolen, reporter, signature } =
            Report::deserialize(from)?;
        let (genesis, pardon) = split_hashes(&hashes)?;
        Ok(Self { committee, genesis, since, pardon, stolen, reporter, signature })
    }
}

fn join_hashes(first: Hash, second: Option<Hash>) -> Vec<u8> {
    [first].into_iter().chain(second).flat_map(|hash| hash.0).collect()
}

fn split_hashes<E: Error>(bytes: &[u8]) -> Result<(Hash, Option<Hash>), E> {
    match bytes.as_chunks() {
        (&[first], []) => Ok((Hash(first), None)),
        (&[first, second], []) => Ok((Hash(first), Some(Hash(second)))),
        _ => Err(E::invalid_length(bytes.len(), &"one hash or two")),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::ledger::Filing")]
struct Filing {
    committee: Name,
    since: u64,
    stolen: Suspect,
    reporter: PublicKey,
    signature: Option<Signature>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "crate::Approved")]
struct Approved {
    #[serde(with = "V1")]
    proposal: Signed<Proposal>,
    #[serde(with = "V1")]
    approvals: Vec<Endorsement>,
}
