//! The feed's certificates, each checked against its committee's pinned chain.

use super::epochs::Epochs;
use super::{chain_error, proof_error};
use crate::exit::unverified;
use crate::session::Session;
use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use quorate_crypto::BulkVerifier;
use quorate_protocol::proof::Certificate;
use quorate_protocol::stream::Ending;
use std::sync::Arc;

pub struct Prover<'a> {
    session: &'a Session,
    epochs: Epochs<'a>,
    verifier: Arc<BulkVerifier>,
}

impl<'a> Prover<'a> {
    pub fn new(session: &'a Session) -> Self {
        Self { session, epochs: Epochs::new(session), verifier: Arc::default() }
    }

    /// Verifies the endings of one page on another thread, and there gives each certificate to `show`.
    pub async fn prove<T: Send + 'static>(
        &self,
        endings: Vec<Ending>,
        show: impl Fn(&Certificate) -> T + Send + 'static,
    ) -> Result<Vec<T>> {
        let captured = endings.iter().map(|it| self.epochs.get(it.committee, it.tally.epoch));
        let epochs = try_join_all(captured).await?;
        // One node gives a whole page.
        let Some(proof) = endings.iter().find_map(|ending| ending.proof.as_ref()) else {
            return Ok(Vec::new());
        };
        let trust = self.session.client()?.trust_for(&proof.receipt).await.map_err(chain_error)?;
        let verifier = self.verifier.clone();
        let verify = move |(ending, epoch): (Ending, Arc<_>)| {
            let (committee, id) = (ending.committee, ending.id);
            let certificate = ending.into_certificate(epoch).context("a proof is missing")?;
            ensure!(certificate.open.body.id() == id, unverified("a request has another id"));
            let verdict = certificate.verify(&trust, &certificate.epoch, &verifier);
            verdict.map_err(proof_error).with_context(|| format!("{committee} {id}"))?;
            Ok(show(&certificate))
        };
        tokio::task::spawn_blocking(move || endings.into_iter().zip(epochs).map(verify).collect())
            .await?
    }
}
