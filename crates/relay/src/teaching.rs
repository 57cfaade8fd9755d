//! Brings the gate what it needs in order to act: links, policies, the roster, and a node's fresh word.

use crate::deciding::Shown;
use crate::gate::ask;
use crate::relay::{POISON, Relay};
use anyhow::{Context, Result, ensure};
use quorate_crypto::Hash;
use quorate_gate_api::{Act, Bid, Birth, Request, Standing, Verdict};
use quorate_protocol::attestation::Attestation;
use quorate_protocol::{EpochNumber, Id, MAX_PAGE, Name, Nonce, Reference};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A read that takes longer is of no use to the gate.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// How many other nodes are asked at once, if one's read lacks the decisions.
const MOST_DETOURS: usize = 4;

/// Carries the fleet's word for one vault to the gate.
pub(crate) struct Courier {
    relay: Arc<Relay>,
    vault: Name,
    /// Whether the last attestation did not count, so that another node should give the next.
    wants_another_node: AtomicBool,
    /// The last version of the roster whose history was fetched, the record that was given it, and the version
    /// that the gate knew afterwards. It says nothing of another record, or of one that has gone back.
    roster_lesson: Mutex<Option<(u64, Birth, u64)>>,
}

impl Courier {
    pub fn new(relay: Arc<Relay>, vault: Name) -> Self {
        Self { relay, vault, wants_another_node: false.into(), roster_lesson: None.into() }
    }

    pub async fn standing(&self) -> Result<Standing> {
        self.relay.standing(self.vault, self.relay.counts.chain.load(Relaxed)).await
    }

    /// Has a node attest the vault and these decisions to the gate, and asks the gate for this work on that read.
    pub async fn act(
        &self,
        decisions: Vec<Shown>,
        raises: Vec<(Reference, Bid)>,
    ) -> Result<Vec<Verdict>> {
        let ids = decisions.iter().map(|(it, _)| it.open.body.id()).collect();
        self.act_on(ids, decisions, raises).await
    }

    /// A read counts towards the vault's waits only if it covers a decision, which shows that a stopper could act.
    pub async fn read_for_waits(&self, id: Id) -> Result<()> {
        self.act_on(vec![id], Vec::new(), Vec::new()).await.map(drop)
    }

    async fn act_on(
        &self,
        ids: Vec<Id>,
        decisions: Vec<Shown>,
        raises: Vec<(Reference, Bid)>,
    ) -> Result<Vec<Verdict>> {
        let (relay, vault) = (&self.relay, self.vault);
        let captured =
            Vec::from_iter(decisions.iter().filter_map(|(it, _)| it.epoch.config().policy));
        let mut detours = 0..MOST_DETOURS;
        loop {
            let standing = self.standing().await?;
            // If a document cannot be found, the gate holds the decisions that need it, and says why.
            self.teach_documents(&standing, &captured).await?;
            let turn = relay.turns.acquire().await?;
            let nonce = ask!(relay.gate, Request::Challenge, Challenge);
            let elsewhere = self.wants_another_node.swap(true, Relaxed);
            let attestation = self.attest(nonce, ids.clone(), elsewhere).await?;
            // A node of release 0.10.0 attests no decision, and another may.
            if !ids.is_empty() && attestation.decisions.is_none() && detours.next().is_some() {
                continue;
            }
            if !self.has_news(&attestation, &standing) {
                let act = Act { vault, attestation, decisions, raises };
                let verdicts = ask!(relay.gate, Request::Act(act.into()), Verdicts);
                self.wants_another_node.store(false, Relaxed);
                return Ok(verdicts);
            }
            drop(turn);
            self.teach(&attestation, &standing).await?;
            self.wants_another_node.store(false, Relaxed);
        }
    }

    /// Gives the gate the roster, the links and the live policy, so that it has them when the fleet loses them.
    pub async fn catch_up(&self) -> Result<()> {
        let client = &self.relay.client;
        let attestation =
            client.attestation_of_decisions(Nonce::ZERO, self.vault, Vec::new(), false).await?;
        self.teach(&attestation, &self.standing().await?).await?;
        let lacking = self.teach_documents(&self.standing().await?, &[]).await?;
        ensure!(lacking.is_empty(), "the live policy {} is in no folder of --policies", lacking[0]);
        Ok(())
    }

    async fn attest(&self, nonce: Nonce, ids: Vec<Id>, elsewhere: bool) -> Result<Attestation> {
        let reader = self.relay.client.with_deadline(READ_PATIENCE);
        reader
            .attestation_of_decisions(nonce, self.vault, ids, elsewhere)
            .await
            .context("no node attests it")
    }

    fn lacks_roster(&self, attestation: &Attestation, standing: &Standing) -> bool {
        let version = attestation.roster_version;
        let lesson = Some((version, standing.birth, standing.roster_version));
        version > standing.roster_version && lesson != *self.roster_lesson.lock().expect(POISON)
    }

    fn has_news(&self, attestation: &Attestation, standing: &Standing) -> bool {
        live_epoch(attestation) > standing.epoch || self.lacks_roster(attestation, standing)
    }

    /// Gives the gate the roster and the links that an attestation tells of.
    async fn teach(&self, attestation: &Attestation, standing: &Standing) -> Result<()> {
        let (Relay { client, gate, .. }, vault) = (&*self.relay, self.vault);
        if self.lacks_roster(attestation, standing) {
            let (history, _) = client.roster().await?;
            gate.call(&Request::Roster(Arc::unwrap_or_clone(history).into())).await?;
            let learned = self.standing().await?.roster_version;
            *self.roster_lesson.lock().expect(POISON) =
                Some((attestation.roster_version, standing.birth, learned));
        }
        let mut known = standing.epoch;
        while known < live_epoch(attestation) {
            let page =
                quorate_client_core::Service::links(client, vault, known + 1, MAX_PAGE, false)
                    .await?;
            let taught = gate.call(&Request::Links { vault, page: page.into() }).await;
            // Another task may have been quicker.
            let before = std::mem::replace(&mut known, self.standing().await?.epoch);
            if known == before {
                taught?;
            }
        }
        Ok(())
    }

    /// Returns those that cannot be found, of the live policy and the `captured`.
    async fn teach_documents(&self, standing: &Standing, captured: &[Hash]) -> Result<Vec<Hash>> {
        let (needed, mut lacking) =
            (BTreeSet::from_iter(captured.iter().chain(&standing.policy)), Vec::new());
        for hash in needed.into_iter().filter(|it| !standing.documents.contains(it)) {
            match self.relay.host.document(*hash)? {
                // The gate may lack the epoch that names it, and is then offered it again.
                Some(text) => {
                    _ = self.relay.gate.call(&Request::Policy { vault: self.vault, text }).await
                }
                None => lacking.push(*hash),
            }
        }
        Ok(lacking)
    }
}

fn live_epoch(attestation: &Attestation) -> EpochNumber {
    attestation.committees.first().map_or(0, |it| it.epoch)
}
