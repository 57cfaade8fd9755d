//! The proof that a certificate was checked.

use super::check_giver;
use crate::Error;
use crate::error::require;
use quorate_crypto::{BulkVerifier, Hash};
use quorate_protocol::proof::{Certificate, ProofError, Trust};
use quorate_protocol::{Clearance, Epoch};
use serde::Serialize;
use std::ops::Deref;

/// A certificate whose epoch is in a verified chain, and whose signatures support its outcome.
///
/// That outcome need not be an approval, and an approval need not be [clear](Certificate::clearance).
/// The JSON of one that was known to be revoked says so, for a verifier that has an older chain.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedCertificate {
    certificate: Certificate,
    is_revoked: bool,
}

impl Serialize for VerifiedCertificate {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Marked<'a> {
            #[serde(flatten)]
            certificate: &'a Certificate,
            clearance: Clearance,
        }
        match self.is_revoked && to.is_human_readable() {
            true => Marked { certificate: self, clearance: Clearance::Revoked }.serialize(to),
            false => self.certificate.serialize(to),
        }
    }
}

impl VerifiedCertificate {
    /// A freeze leaves no mark, since the file must verify as approved after the thaw.
    pub(crate) fn marked(self, clearance: Option<Clearance>) -> Self {
        Self { is_revoked: clearance == Some(Clearance::Revoked), ..self }
    }

    /// Each comes with the hash that a verified chain has at the number of its epoch, if it has any.
    pub(crate) fn check_all(
        all: Vec<(Certificate, Option<Hash>)>,
        trust: &Trust,
        verifier: &BulkVerifier,
    ) -> Result<Vec<Self>, Error> {
        Self::check_apart(all, trust, verifier)?.into_iter().collect()
    }

    /// The same, but one whose signatures fail does not fail the others.
    pub(crate) fn check_apart(
        all: Vec<(Certificate, Option<Hash>)>,
        trust: &Trust,
        verifier: &BulkVerifier,
    ) -> Result<Vec<Result<Self, Error>>, Error> {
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
        let verdicts = Self::check_each(claims.collect(), verifier);
        Ok(verdicts.into_iter().zip(receipts).map(explain).collect())
    }

    /// Judges each by itself, with no reads, for a caller that keeps its own verified chains.
    /// Each comes with the epoch that such a chain has at the number that it names.
    pub fn check_each(
        all: Vec<(Certificate, &Trust, &Epoch)>,
        verifier: &BulkVerifier,
    ) -> Vec<Result<Self, ProofError>> {
        let claims = Vec::from_iter(all.iter().map(|(it, trust, epoch)| (it, *trust, *epoch)));
        let verdicts = Certificate::verify_all(&claims, verifier);
        all.into_iter()
            .zip(verdicts)
            .map(|((certificate, ..), verdict)| {
                verdict.map(|_| Self { certificate, is_revoked: false })
            })
            .collect()
    }

    /// The certificate, to keep or to hand on.
    pub fn into_inner(self) -> Certificate {
        self.certificate
    }
}

impl Deref for VerifiedCertificate {
    type Target = Certificate;
    fn deref(&self) -> &Certificate {
        &self.certificate
    }
}
