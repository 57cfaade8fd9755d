//! A node's signed word for how some committees stand now.
//!
//! A chain proves that an epoch was activated, but not that it is still the live one. Whoever carries the
//! replies could repeat those from before a freeze. So a payer sends a random nonce, and the node signs it
//! together with what its ordinary reads of the committees gave, all of which began after the nonce had come.
//! `journal/clients/signed-reads.md` says why one node's signature is enough.

use crate::canonical::Canonical;
use crate::proof::Receipt;
use crate::reply::{CommitteeView, Revocation};
use crate::{EpochNumber, Generation, GenerationId, Name, Nonce};
use quorate_crypto::Hash;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most committees that one attestation covers. So many of the longest names fit in a URL.
pub const MAX_ATTESTED: usize = 200;

/// How some committees stood after a node had been given `nonce`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
        sign: impl FnOnce(&[u8]) -> Receipt,
    ) -> Self {
        let receipt = sign(&message(&fleet, &nonce, roster_version, &committees));
        Self { fleet, nonce, roster_version, committees, receipt }
    }

    /// What its receipt must have signed.
    pub fn message(&self) -> Vec<u8> {
        message(&self.fleet, &self.nonce, self.roster_version, &self.committees)
    }
}

fn message(fleet: &Hash, nonce: &Nonce, roster_version: u64, all: &[AttestedCommittee]) -> Vec<u8> {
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
    head.number(roster_version).list(all, each).finish()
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
