//! A node's signed word for how some committees stand now.
//!
//! A chain proves that an epoch was activated, but not that it is still the live one. Whoever carries the
//! replies could repeat those from before a freeze. So a payer sends a random nonce, and the node signs it
//! together with what its ordinary reads of the committees gave, all of which began after the nonce had come.
//! `journal/clients/signed-reads.md` says why one node's signature is enough.
//!
//! A certificate does not say when it was given, so a gate also has its decisions, the reported keys and the shard's
//! time attested.

use crate::canonical::Canonical;
use crate::proof::{Certificate, Receipt};
use crate::reply::{CommitteeView, DecisionView, Outcome, Revocation};
use crate::{
    Choice, Endorsement, EpochNumber, Generation, GenerationId, Id, Millis, Name, Nonce, Suspect,
};
use quorate_crypto::{Hash, PublicKey};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most committees that one attestation covers. So many of the longest names fit in a URL.
pub const MAX_ATTESTED: usize = 200;
/// The most decisions that one attestation covers.
pub const MAX_ATTESTED_DECISIONS: usize = 64;

/// How some committees stood after a node had been given `nonce`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Attestation")]
pub struct Attestation {
    /// The id of the restore that made the node's fleet, or else the network's id.
    pub fleet: Hash,
    /// The one that the request gave.
    pub nonce: Nonce,
    /// The version of the roster that the node knows. It tells a reader that some node's key may have retired.
    pub roster_version: u64,
    /// In the order of the request. A committee that the node could not read is left out.
    pub committees: Vec<AttestedCommittee>,
    /// The node's signature over all the other fields.
    pub receipt: Receipt,
    /// Only if the request named decisions, and their shard answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decisions: Option<AttestedDecisions>,
}
crate::stored::in_json_or_as_fields!(Attestation {
    fleet,
    nonce,
    roster_version,
    committees,
    receipt,
    decisions
});

/// How some decisions of one committee stood. They were read before the committee was, so if that shows the
/// generation in which one opened, it was read in that generation too.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttestedDecisions {
    /// The median of the shard's clocks.
    pub now_ms: Millis,
    /// In the order of the request. A decision that the node could not read is left out.
    pub each: Vec<AttestedDecision>,
    /// The keys that the committee's reports list. A rotation that has since settled one shows in the committee.
    pub reported: Vec<Suspect>,
}

/// What one read of a decision gave.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttestedDecision {
    /// The hash of its request, with its stamp.
    pub id: Id,
    /// The epoch that it captured.
    pub epoch_hash: Hash,
    /// When it opened, by the shard's time.
    pub opened_ms: Millis,
    /// Where it stands.
    pub outcome: Outcome,
    /// Who has approved it, in the order of a certificate.
    pub approvals: Vec<PublicKey>,
    /// Who has rejected it.
    pub rejections: Vec<PublicKey>,
    /// Who has withdrawn or stopped it.
    pub withdrawal: Option<PublicKey>,
}

/// What one read of a committee gave.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttestedCommittee {
    /// Its name.
    pub committee: Name,
    /// The hash of its first epoch.
    pub genesis: Hash,
    /// The number of its live epoch.
    pub epoch: EpochNumber,
    /// The hash of that epoch, which says whether it is frozen and which keys it has revoked.
    pub hash: Hash,
    /// Its shard's generation.
    pub generation: Generation,
    /// That generation's id, if it has one.
    pub generation_id: Option<GenerationId>,
    /// Act on none of its approvals unless this is 0. It is 1 for an unfinished revocation, 2 if the node
    /// cannot tell, and 3 after a restore. It is a number so that a reader can verify a value that is new to it.
    pub hold: u32,
}

impl Attestation {
    /// `sign` is given the bytes to sign.
    pub fn new(
        fleet: Hash,
        nonce: Nonce,
        roster_version: u64,
        committees: Vec<AttestedCommittee>,
        decisions: Option<AttestedDecisions>,
        sign: impl FnOnce(&[u8]) -> Receipt,
    ) -> Self {
        let receipt =
            sign(&message(&fleet, &nonce, roster_version, &committees, decisions.as_ref()));
        Self { fleet, nonce, roster_version, committees, receipt, decisions }
    }

    /// What its receipt must have signed.
    pub fn message(&self) -> Vec<u8> {
        message(
            &self.fleet,
            &self.nonce,
            self.roster_version,
            &self.committees,
            self.decisions.as_ref(),
        )
    }
}

fn message(
    fleet: &Hash,
    nonce: &Nonce,
    roster_version: u64,
    all: &[AttestedCommittee],
    decisions: Option<&AttestedDecisions>,
) -> Vec<u8> {
    let head = Canonical::new("quorate/1/attestation").raw(&fleet.0).raw(&nonce.0);
    let each = |to: Canonical, it: &AttestedCommittee| {
        to.text(it.committee.as_str())
            .raw(&it.genesis.0)
            .number(it.epoch)
            .raw(&it.hash.0)
            .number(it.generation)
            .list(it.generation_id.as_slice(), |to, id| to.raw(&id.0))
            .number(it.hold)
    };
    let plain = head.number(roster_version).list(all, each);
    let Some(AttestedDecisions { now_ms, each, reported }) = decisions else {
        return plain.finish();
    };
    let decision = |to: Canonical, it: &AttestedDecision| {
        let head =
            to.raw(&it.id.0).raw(&it.epoch_hash.0).number(it.opened_ms).number(it.outcome as u8);
        let voters = [&it.approvals[..], &it.rejections, it.withdrawal.as_slice()];
        voters.into_iter().fold(head, |to, keys| to.list(keys, Canonical::key))
    };
    plain.number(*now_ms).list(each, decision).list(reported, |to, it| it.write(to)).finish()
}

impl From<&DecisionView> for AttestedDecision {
    fn from(view: &DecisionView) -> Self {
        let by = |choice| view.votes.iter().filter(move |it| it.choice == choice).map(|it| it.key);
        Self {
            id: view.id,
            epoch_hash: view.epoch_hash,
            opened_ms: view.opened_ms,
            outcome: view.tally.outcome,
            approvals: by(Choice::Approve).collect(),
            rejections: by(Choice::Reject).collect(),
            withdrawal: by(Choice::Withdraw).next_back(),
        }
    }
}

/// What a node attests while the decision stands as the certificate says.
impl From<&Certificate> for AttestedDecision {
    fn from(certificate: &Certificate) -> Self {
        let keys = |all: &[Endorsement]| all.iter().map(|it| it.key).collect();
        Self {
            id: certificate.open.body.id(),
            epoch_hash: certificate.epoch.hash(),
            opened_ms: certificate.opened_ms,
            outcome: certificate.outcome,
            approvals: keys(&certificate.approvals),
            rejections: keys(&certificate.rejections),
            withdrawal: certificate.withdrawal.as_ref().map(|it| it.key),
        }
    }
}

impl AttestedCommittee {
    /// What `hold` stands for. A number that only a newer release knows holds approvals too.
    pub fn revocation(&self) -> Option<Revocation> {
        match self.hold {
            0 => None,
            2 => Some(Revocation::Unknown),
            3 => Some(Revocation::Lost),
            _ => Some(Revocation::Unfinished),
        }
    }
}

impl From<&CommitteeView> for AttestedCommittee {
    fn from(view: &CommitteeView) -> Self {
        let CommitteeView { ref epoch, generation, generation_id, revocation } = *view;
        Self {
            committee: epoch.committee(),
            genesis: epoch.genesis(),
            epoch: epoch.number(),
            hash: epoch.hash(),
            generation,
            generation_id,
            hold: match revocation {
                None => 0,
                Some(Revocation::Unfinished) => 1,
                Some(Revocation::Unknown) => 2,
                Some(Revocation::Lost) => 3,
            },
        }
    }
}
