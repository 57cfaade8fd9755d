//! What members sign: opens, proposals and votes.

use crate::canonical::Canonical;
use crate::{Endorsement, Epoch, Generation, GenerationId, Millis, Name, Payload, Reference};
use quorate_crypto::{Hash, PublicKey, Reason, SecretKey, Signature, fixed_bytes, hex_schema};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

fixed_bytes! {
    /// Names one decision or proposal: the SHA-256 of its whole request, then the request's
    /// `submit_by_ms` (6 bytes) and generation (2 bytes), which say where in the archive to look.
    Id, 40
}
hex_schema!(Id, 40);

fixed_bytes! {
    /// Random bytes that tell two otherwise equal requests apart.
    Nonce, 16
}
hex_schema!(Nonce, 16);

impl Id {
    fn new(request: Canonical, terms: &Terms) -> Self {
        let stamp = terms.submit_by_ms << 16 | u64::from(terms.generation);
        Self::from_parts(request.hash(), stamp)
    }

    /// The inverse of [`Self::hash`] and [`Self::stamp`].
    pub fn from_parts(hash: Hash, stamp: u64) -> Self {
        let mut id = [0; 40];
        id[..32].copy_from_slice(&hash.0);
        id[32..].copy_from_slice(&stamp.to_be_bytes());
        Self(id)
    }

    /// The hash of the whole request.
    pub fn hash(&self) -> Hash {
        Hash(*self.0.first_chunk().expect("an id starts with a hash"))
    }

    /// Lists are ordered by stamp and then by hash, which is roughly by time.
    pub fn stamp(&self) -> u64 {
        u64::from_be_bytes(*self.0.last_chunk().expect("an id ends with a stamp"))
    }

    /// The last moment at which the request may be accepted.
    pub fn submit_by_ms(&self) -> Millis {
        self.stamp() >> 16
    }

    /// The shard's generation for which the request was signed.
    pub fn generation(&self) -> Generation {
        self.stamp() as Generation
    }
}

/// What makes a request usable once and for a limited time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
#[schemars(rename = "Terms")]
pub struct Terms {
    /// The shard's generation, as a read of the committee shows it.
    pub generation: Generation,
    /// That generation's id, from the same read. A request without it can run again in a generation that
    /// draws the number of a lost one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation_id: Option<GenerationId>,
    /// Random. The same request under another nonce is a second item.
    pub nonce: Nonce,
    /// The last moment at which the service may accept the request.
    pub submit_by_ms: Millis,
    /// When it expires, if it is still undecided.
    pub deadline_ms: Millis,
}
crate::stored::in_json_or_stored_layout!(Terms);

impl Terms {
    /// Added to the generation's number if its id follows.
    pub(crate) const HAS_GENERATION_ID: u64 = 1 << 16;

    fn write(&self, to: Canonical) -> Canonical {
        let to = match &self.generation_id {
            None => to.number(self.generation),
            Some(id) => to.number(Self::HAS_GENERATION_ID + u64::from(self.generation)).raw(&id.0),
        };
        to.raw(&self.nonce.0).number(self.submit_by_ms).number(self.deadline_ms)
    }
}

/// A request to open a decision. It names no epoch: its place in the log picks one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
#[schemars(rename = "Open")]
pub struct Open {
    /// The committee's name.
    pub committee: Name,
    /// The committee's genesis hash, which also binds the network.
    pub genesis: Hash,
    /// A member who may open decisions.
    pub opener: PublicKey,
    /// Its generation, nonce and times.
    pub terms: Terms,
    /// What is to be decided. The service does not read it.
    pub payload: Payload,
    /// The opener's own id for it. In one committee, at most one decision with a given reference is approved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    /// The rule that judges it. It names one exactly if its committee has rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule: Option<Name>,
}
crate::stored::in_json_or_as_fields!(Open {
    committee,
    genesis,
    opener,
    terms,
    payload,
    reference,
    rule
});

impl Open {
    /// The bytes that the id digests.
    pub fn canonical_bytes(&self) -> Vec<u8> {
        self.canonical().finish()
    }

    fn canonical(&self) -> Canonical {
        // A second optional text at the end could be taken for the reference.
        let head = match &self.rule {
            None => Canonical::new("quorate/1/decision"),
            Some(rule) => Canonical::new("quorate/1/ruled-decision").text(rule.as_str()),
        };
        let head = head.text(self.committee.as_str()).raw(&self.genesis.0);
        let plain = self.terms.write(head.key(&self.opener)).bytes(&self.payload.0);
        self.reference.iter().fold(plain, |to, reference| to.text(reference.as_str()))
    }

    /// Covers every field, so that the request can run only once.
    pub fn id(&self) -> Id {
        Id::new(self.canonical(), &self.terms)
    }

    /// What the opener signs.
    pub fn message(&self) -> Vec<u8> {
        Self::message_for(&self.id())
    }

    pub(crate) fn message_for(id: &Id) -> Vec<u8> {
        Canonical::new("quorate/1/open").raw(&id.0).finish()
    }

    /// `key` must be the opener's.
    pub fn sign(self, key: &SecretKey) -> Signed<Self> {
        Signed { signature: self.sign_about(&self.message(), key), body: self }
    }

    /// A vote on it, by any kind of key. `epoch` is the one that it captured.
    pub fn vote(&self, epoch: &Epoch, choice: Choice, key: &SecretKey) -> Vote {
        let sign = |message: &[u8]| self.sign_about(message, key);
        Vote::signed_by(Subject::Decision, epoch, self.id(), choice, key.public_key(), sign)
    }

    /// A rejection of it that says why.
    pub fn reject(&self, epoch: &Epoch, reason: &Reason, key: &SecretKey) -> Vote {
        let sign = |rejection: &[u8]| {
            let message = reason.message(rejection).expect("it rejects a decision");
            self.sign_about(&message, key).with_reason(reason).expect("it is in no batch")
        };
        Vote::signed_by(Subject::Decision, epoch, self.id(), Choice::Reject, key.public_key(), sign)
    }

    /// A wallet cannot sign about an open that is too large, and the service refuses that for its size.
    fn sign_about(&self, message: &[u8], key: &SecretKey) -> Signature {
        key.sign_about(message, Some(&self.canonical_bytes())).unwrap_or(Signature::ZERO)
    }
}

/// A request to replace an epoch by `next`, which names it as its parent. Proposing is not approving.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The whole next epoch, which names its parent by number and hash.
    pub next: Arc<Epoch>,
    /// A voter of the parent, or one of its guardians.
    pub proposer: PublicKey,
    /// Its generation, nonce and times.
    pub terms: Terms,
}

impl Proposal {
    /// The bytes that the id digests.
    pub fn canonical_bytes(&self) -> Vec<u8> {
        self.canonical().finish()
    }

    fn canonical(&self) -> Canonical {
        self.terms.write(
            Canonical::new("quorate/1/proposal").raw(&self.next.hash().0).key(&self.proposer),
        )
    }

    /// Covers every field, so that the request can run only once.
    pub fn id(&self) -> Id {
        Id::new(self.canonical(), &self.terms)
    }

    /// What the proposer signs.
    pub fn message(&self) -> Vec<u8> {
        Canonical::new("quorate/1/propose").raw(&self.id().0).finish()
    }

    /// `key` must be the proposer's.
    pub fn sign(self, key: &SecretKey) -> Signed<Self> {
        Signed { signature: key.sign(&self.message()), body: self }
    }
}

/// A request with its author's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Signed{T}")]
pub struct Signed<T> {
    /// The request.
    pub body: T,
    /// Its author's, over its id.
    pub signature: Signature,
}

impl Signed<Proposal> {
    /// The proposer's key and signature.
    pub fn endorsement(&self) -> Endorsement {
        Endorsement { key: self.body.proposer, signature: self.signature.clone() }
    }
}

/// What a vote is cast on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it")]
pub enum Subject {
    Decision = 1,
    Proposal = 2,
}

/// What a vote says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// From a key that a proposal adds, this is its consent.
    Approve = 1,
    /// Counts against the item.
    Reject = 2,
    /// Only for the opener or proposer, and on a decision also for a stopper.
    Withdraw = 3,
    /// Only on a proposal that has to wait, by a voter of the epoch that it would replace. It
    /// counts apart from that key's approval or rejection, so an approver can still veto.
    Veto = 4,
}

/// One key's final word on a decision or proposal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// The committee's name. It only routes the vote, and is not signed.
    pub committee: Name,
    /// What kind of item it is on.
    pub subject: Subject,
    /// The item's id.
    pub id: Id,
    /// The epoch that the decision captured or the proposal names. It binds network and genesis too.
    pub epoch_hash: Hash,
    /// What it says.
    pub choice: Choice,
    /// The voter's key.
    pub voter: PublicKey,
    /// Over the subject, the epoch's hash, the id and the choice.
    pub signature: Signature,
}

impl Vote {
    const TAG: &[u8; 15] = b"quorate/1/vote\0";
    /// The length of [`Vote::message_for`].
    pub const MESSAGE_BYTES: usize = 89;

    /// What a voter signs. This is the hot path, so it builds the canonical bytes on the stack.
    pub fn message_for(
        subject: Subject,
        epoch_hash: &Hash,
        id: &Id,
        choice: Choice,
    ) -> [u8; Self::MESSAGE_BYTES] {
        let mut message = [0; Self::MESSAGE_BYTES];
        message[..15].copy_from_slice(Self::TAG);
        message[15] = subject as u8;
        message[16..48].copy_from_slice(&epoch_hash.0);
        message[48..88].copy_from_slice(&id.0);
        message[88] = choice as u8;
        message
    }

    /// The bytes that the voter signs.
    pub fn message(&self) -> [u8; Self::MESSAGE_BYTES] {
        Self::message_for(self.subject, &self.epoch_hash, &self.id, self.choice)
    }

    /// The voter's key and signature.
    pub fn endorsement(&self) -> Endorsement {
        Endorsement { key: self.voter, signature: self.signature.clone() }
    }

    /// `epoch` is the one that the decision captured or the proposal names.
    ///
    /// # Panics
    ///
    /// If a wallet's key votes on a decision, which takes [`Open::vote`].
    pub fn sign(subject: Subject, epoch: &Epoch, id: Id, choice: Choice, key: &SecretKey) -> Self {
        Self::signed_by(subject, epoch, id, choice, key.public_key(), |message| key.sign(message))
    }

    /// The same for a `voter` whose signature of the message `sign` gives.
    pub fn signed_by(
        subject: Subject,
        epoch: &Epoch,
        id: Id,
        choice: Choice,
        voter: PublicKey,
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Self {
        let (committee, epoch_hash) = (epoch.committee(), epoch.hash());
        let signature = sign(&Self::message_for(subject, &epoch_hash, &id, choice));
        Self { committee, subject, id, epoch_hash, choice, voter, signature }
    }
}
