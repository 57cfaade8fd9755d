//! The read on which a payment may start: a node's signature over a nonce that the payer has just drawn.
//!
//! Whoever carries the replies, such as a balancer, could repeat an unsigned read from before a freeze. It
//! cannot repeat an [`Attestation`], because the payer never draws the same nonce again. Every payer gets its
//! read from [`Challenge::check`], and none goes on with an unsigned read if that fails.
//!
//! A program with no network makes a [`Challenge`] itself, and lets any relay fetch the attestation.
//! All others call [`Reader::attested`] or [`Reader::attest`].

use super::check_giver;
use crate::error::require;
use crate::{Committee, Error, Learned, Live, Moment, Permit, Permits, Reader, Service};
use quorate_crypto::{BulkVerifier, Claim};
use quorate_planted::planted;
use quorate_protocol::attestation::{Attestation, AttestedCommittee, AttestedDecisions};
use quorate_protocol::proof::{ProofError, Receipt};
use quorate_protocol::{Failure, Name, Nonce, Refusal, Unknown};

/// How many nodes are asked for one attestation, if each gives one that does not count.
pub(super) const MOST_NODES: usize = 5;

/// A nonce that is used once, and the moment at which it was drawn.
#[derive(Debug)]
pub struct Challenge {
    nonce: Nonce,
    permit: Permit,
}

/// What a node of this fleet has read of some committees since a [`Challenge`] was made.
#[derive(Debug, Clone)]
pub struct Attested {
    committees: Vec<AttestedCommittee>,
    decisions: Option<AttestedDecisions>,
    permit: Permit,
}

impl Challenge {
    /// The second for which the answer allows a start begins at `now`.
    pub fn new(now: Moment) -> Self {
        Self { nonce: random_nonce(), permit: Permit::since(now) }
    }

    /// What the node is to sign.
    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    /// Fails unless a node that is still in the fleet, as far as `known` says, signed this nonce for this fleet.
    pub fn check(
        self,
        attestation: Attestation,
        known: &Learned,
        verifier: &BulkVerifier,
    ) -> Result<Attested, Error> {
        let is_fresh =
            attestation.nonce == self.nonce || planted!("payer-takes-an-old-attestation");
        require!(is_fresh, "it answers another request");
        require!(attestation.fleet == known.fleet.id, "it is from another fleet");
        check_fresh_receipt(&attestation.receipt, &attestation.message(), known, verifier)?;
        Ok(Attested {
            committees: attestation.committees,
            decisions: attestation.decisions,
            permit: self.permit,
        })
    }
}

/// Only a node that is still in the fleet can speak of the present.
pub(super) fn check_fresh_receipt(
    receipt: &Receipt,
    message: &[u8],
    known: &Learned,
    verifier: &BulkVerifier,
) -> Result<(), Error> {
    let Receipt { key, signature } = receipt;
    check_giver(&known.trust, receipt)?;
    require!(!known.has_left(key), "it is signed by {key}, which has left the fleet");
    let is_valid = verifier.verify(&[Claim { key, message, signature }])[0];
    is_valid.then_some(()).ok_or(ProofError::BadSignature(*key).into())
}

impl Attested {
    /// Nothing if the node could not read this committee. Otherwise compare the result with a verified chain,
    /// and ask its [`Word`](crate::feed::Word) whether an approval may start.
    pub fn of(&self, name: Name) -> Option<Live> {
        let found = self.committees.iter().find(|it| it.committee == name)?;
        let AttestedCommittee {
            committee, genesis, epoch, hash, generation, generation_id, ..
        } = *found;
        let revocation = found.revocation();
        Some(Live { committee, epoch, hash, genesis, generation, generation_id, revocation })
    }

    /// Nothing unless the request named decisions, and their shard answered.
    pub fn decisions(&self) -> Option<&AttestedDecisions> {
        self.decisions.as_ref()
    }

    /// Check it just before the act. It began when the nonce was drawn.
    pub fn permit(&self) -> Permit {
        self.permit
    }
}

impl<S: Service> Reader<S> {
    /// As [`Reader::live`], but a payment may start on this read. Its permit is good when it returns.
    pub async fn attested(&self, committee: &Committee) -> Result<(Live, Permit), Error> {
        let mut permits = Permits::default();
        loop {
            permits.next(&self.service).await?;
            let known = committee.head();
            let (live, permit) = self.attest_one(known.committee()).await?;
            self.check_live(committee, &known, &live).await?;
            if permit.left_ms(self.service.now()) > 0 {
                return Ok((live, permit));
            }
        }
    }

    /// As [`Self::attest`] for one committee, whose chain the caller verifies.
    pub async fn attest_one(&self, name: Name) -> Result<(Live, Permit), Error> {
        let attested = self.attest(&[name]).await?;
        let live = attested.of(name).ok_or_else(|| unanswered(format!("it leaves out {name}")))?;
        Ok((live, attested.permit))
    }

    /// One signed read of up to [`MAX_ATTESTED`](quorate_protocol::attestation::MAX_ATTESTED) committees.
    /// It takes as long as the slowest of their shards, so ask for each shard apart.
    ///
    /// An attestation that does not count is the same as no answer, so the failure says to try again.
    pub async fn attest(&self, names: &[Name]) -> Result<Attested, Error> {
        let mut flaw = None;
        for _ in 0..MOST_NODES {
            let challenge = Challenge::new(self.service.now());
            let asked = self.service.attestation(challenge.nonce(), names, flaw.is_some()).await;
            flaw = Some(match asked {
                Ok(attestation) => {
                    self.learn_of_signer(&attestation.receipt, attestation.roster_version).await?;
                    match challenge.check(attestation, &self.roster.learned(), &self.verifier) {
                        Ok(attested) => return Ok(attested),
                        Err(why) => why.to_string(),
                    }
                }
                // The request is well formed, so the node does not know this kind of request.
                Err(Error::Failure(Failure::Refused(Refusal::Invalid { reason }))) => {
                    format!(
                        "nodes before release 0.10.0 sign none, so upgrade them first ({reason})"
                    )
                }
                Err(why) => return Err(why),
            });
        }
        Err(unanswered(flaw.expect("a node was asked")))
    }

    /// Reads the roster's history if the signer is new, or if it knows of a change that may have retired a key.
    pub(super) async fn learn_of_signer(
        &self,
        receipt: &Receipt,
        version: u64,
    ) -> Result<(), Error> {
        self.trust_for(receipt).await?;
        if self.roster.note_mention(version) {
            self.service
                .learn_roster(&self.roster, &receipt.key, |it, _| it.has_mentioned())
                .await?;
            self.roster.note_asked_for(version);
        }
        Ok(())
    }
}

fn unanswered(flaw: String) -> Error {
    let reason = format!("no payment starts without a node's attestation of the committee: {flaw}");
    Failure::from(Unknown::Disconnected { reason }).into()
}

#[cfg(not(target_arch = "wasm32"))]
fn random_nonce() -> Nonce {
    let mut nonce = Nonce::ZERO;
    getrandom::fill(&mut nonce.0).expect("the operating system supplies randomness");
    nonce
}

#[cfg(target_arch = "wasm32")]
#[expect(unsafe_code, reason = "it declares an import, which takes no argument")]
fn random_nonce() -> Nonce {
    #[link(wasm_import_module = "random")]
    unsafe extern "C" {
        safe fn random_byte() -> u32;
    }
    Nonce(std::array::from_fn(|_| random_byte() as u8))
}
