//! Brings the gate what it needs in order to act: links, policies, the roster, and a node's fresh word.

use crate::deciding::Shown;
use crate::gate::ask;
use crate::lane::Lane;
use crate::relay::Relay;
use anyhow::{Context, Result};
use quorate_client_core::Service;
use quorate_crypto::Hash;
use quorate_gate_api::{Act, Bid, Request, Standing, Verdict};
use quorate_protocol::{EpochNumber, MAX_PAGE, Name, Reference};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A read that takes longer is of no use to the gate.
const READ_PATIENCE: Duration = Duration::from_secs(1);

impl Relay {
    /// Gives the gate a vault's links after epoch `known`, at least up to `wanted`.
    pub(crate) async fn teach_links(
        &self,
        vault: Name,
        mut known: EpochNumber,
        wanted: EpochNumber,
    ) -> Result<()> {
        while known < wanted {
            let page = self.client.links(vault, known + 1, MAX_PAGE, false).await?;
            known += page.links.len() as u64;
            self.gate.call(&Request::Links { vault, page: page.into() }).await?;
        }
        Ok(())
    }
}

impl Lane {
    /// Has a node attest the vault to the gate, and asks the gate for this work on that read.
    pub async fn act(
        &self,
        decisions: Vec<Shown>,
        raises: Vec<(Reference, Bid)>,
    ) -> Result<Vec<Verdict>> {
        let (relay, vault) = (self.relay.clone(), self.account.vault);
        let captured =
            Vec::from_iter(decisions.iter().filter_map(|(it, _)| it.epoch.config().policy));
        loop {
            let standing = relay.standing(vault, self.chain).await?;
            self.teach_documents(&standing, &captured).await?;
            let turn = relay.turns.acquire().await?;
            let nonce = ask!(relay.gate, Request::Challenge, Challenge);
            let elsewhere = self.wants_another_node.swap(true, Relaxed);
            let reader = relay.client.with_deadline(READ_PATIENCE);
            let attestation = reader
                .attestation(nonce, &[vault], elsewhere)
                .await
                .context("no node attests it")?;
            let (live, version) = (
                attestation.committees.first().map_or(0, |it| it.epoch),
                attestation.roster_version,
            );
            let lacks_roster =
                version > standing.roster_version && version != self.roster_version.load(Relaxed);
            if live <= standing.epoch && !lacks_roster {
                let act = Act { vault, attestation, decisions, raises };
                let verdicts = ask!(relay.gate, Request::Act(act.into()), Verdicts);
                self.wants_another_node.store(false, Relaxed);
                return Ok(verdicts);
            }
            drop(turn);
            if lacks_roster {
                let (history, _) = relay.client.roster().await?;
                relay.gate.call(&Request::Roster(Arc::unwrap_or_clone(history).into())).await?;
                self.roster_version.store(version, Relaxed);
            }
            relay.teach_links(vault, standing.epoch, live).await?;
            self.wants_another_node.store(false, Relaxed);
        }
    }

    /// If a document cannot be found, the gate holds the decisions that need it, and says why.
    async fn teach_documents(&self, standing: &Standing, captured: &[Hash]) -> Result<()> {
        let needed = std::collections::BTreeSet::from_iter(captured.iter().chain(&standing.policy));
        for hash in needed.into_iter().filter(|it| !standing.documents.contains(it)) {
            if let Some(text) = self.relay.host.document(*hash)? {
                // The gate may lack the epoch that names it, and is then offered it again.
                _ = self
                    .relay
                    .gate
                    .call(&Request::Policy { vault: self.account.vault, text })
                    .await;
            }
        }
        Ok(())
    }
}
