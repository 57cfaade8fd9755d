//! The proof that a certificate was checked.

use super::check_giver;
use crate::Error;
use crate::error::require;
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::Epoch;
use quorate_protocol::proof::{Certificate, ProofError, Trust};
use serde::Serialize;
use std::ops::Deref;

/// A certificate whose epoch is in a verified chain, and whose signatures support its outcome.
///
/// That outcome need not be an approval, and an approval need not be [clear](Certificate::clearance).
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct VerifiedCertificate(Certificate);

impl VerifiedCertificate {
    /// Each comes with the hash that a verified chain has at the number of its epoch, if it has any.
    pub(crate) fn check_all(
        all: Vec<(Certificate, Option<Hash>)>,
        trust: &Trust,
        verifier: &BulkVerifier,
    ) -> Result<Vec<Self>, Error> {
        for (it, activated) in &all {
            require!(*activated == Some(it.epoch.hash()), "the captured epoch is not in the chain");
        }
        let receipts = Vec::from_iter(all.iter().map(|(it, _)| it.receipt.clone()));
        let epochs = Vec::from_iter(all.iter().map(|(it, _)| it.epoch.clone()));
        let claims = all.into_iter().zip(&epochs).map(|((it, _), epoch)| (it, trust, &**epoch));
        let explain = |(verdict, receipt): (Result<Self, _>, _)| {
            check_giver(trust, &receipt)?;
            // Its giver is trusted, so only its signature can be at fault.
            let forged = ProofError::BadSignature(receipt.key);
            Ok(verdict.map_err(|why| if why == ProofError::Receipt { forged } else { why })?)
        };
        Self::check_each(claims.collect(), verifier)
            .into_iter()
            .zip(receipts)
            .map(explain)
            .collect()
    }

    /// Judges each by itself, with no reads, for a caller that keeps its own verified chains.
    /// Each comes with the epoch that such a chain has at the number that it names.
    pub fn check_each(
        all: Vec<(Certificate, &Trust, &Epoch)>,
        verifier: &BulkVerifier,
    ) -> Vec<Result<Self, ProofError>> {
        let claims = Vec::from_iter(all.iter().map(|(it, trust, epoch)| (it, *trust, *epoch)));
        let verdicts = Certificate::verify_all(&claims, verifier);
        all.into_iter().zip(verdicts).map(|((it, ..), verdict)| verdict.map(|_| Self(it))).collect()
    }

    /// The certificate, to keep or to hand on.
    pub fn into_inner(self) -> Certificate {
        self.0
    }
}

impl Deref for VerifiedCertificate {
    type Target = Certificate;
    fn deref(&self) -> &Certificate {
        &self.0
    }
}
