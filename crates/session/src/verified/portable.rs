//! Proofs that travel. One whose receipt is by a later node carries the roster's history, so that
//! it verifies offline against any cluster file of its network.

use crate::error::chain_error;
use crate::session::Session;
use anyhow::Result;
use quorate_protocol::Clearance;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::{Chain, Receipt};
use serde::Serialize;
use std::sync::Arc;

/// A chain or a certificate, as it is saved.
#[derive(Serialize)]
pub struct Portable<'a, T> {
    #[serde(flatten)]
    proof: &'a T,
    #[serde(skip_serializing_if = "Option::is_none")]
    roster: Option<Arc<RosterHistory>>,
    /// Unsigned. It keeps a reader with an older chain from taking a held approval for a clear one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clearance: Option<Clearance>,
}

impl Session {
    /// A proof whose one receipt is `by`, ready to be saved.
    pub async fn portable<'a, T>(&self, proof: &'a T, by: &Receipt) -> Result<Portable<'a, T>> {
        Ok(Portable { proof, roster: self.history_for(by).await?, clearance: None })
    }

    /// Each page of a chain may have come from another node.
    pub async fn portable_chain<'a>(&self, proof: &'a Chain) -> Result<Portable<'a, Chain>> {
        let mut roster = self.history_for(&proof.receipt).await?;
        for page in &proof.time_receipts {
            roster = self.history_for(&page.receipt).await?.or(roster);
        }
        Ok(Portable { proof, roster, clearance: None })
    }

    /// What a reader needs beside a proof with this receipt, if anything.
    pub async fn history_for(&self, receipt: &Receipt) -> Result<Option<Arc<RosterHistory>>> {
        self.client()?.history_for(receipt).await.map_err(chain_error)
    }
}
