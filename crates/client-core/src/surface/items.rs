//! Decisions and proposals that are ready to be voted on, and their ends.

use super::task::{Ask, Host};
use crate::error::require;
use crate::{Committee, Error, Held, Live, Permits, Reader, Service, VerifiedCertificate};
use quorate_crypto::Hash;
use quorate_protocol::fleet::RosterHistory;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{DecisionView, Opened, Outcome, ProposalView, Revocation};
use quorate_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;

const DAY_MS: Millis = 24 * 60 * 60 * 1000;

/// A whole request whose id was recomputed, and whose epoch is in the verified chain. So a vote on it
/// binds exactly what it shows, whatever the server said.
#[derive(Clone, Serialize)]
#[serde(tag = "subject", rename_all = "snake_case")]
pub(super) enum Item {
    Decision {
        id: Id,
        epoch: EpochNumber,
        epoch_hash: Hash,
        request: Open,
    },
    /// Of `seen`, only the proposal and an outcome of `executed` are verified.
    Proposal {
        seen: ProposalView,
    },
}

impl Item {
    pub fn decision(request: Open, epoch: EpochNumber, epoch_hash: Hash) -> Self {
        Self::Decision { id: request.id(), epoch, epoch_hash, request }
    }
}

impl From<VerifiedCertificate> for Item {
    fn from(certificate: VerifiedCertificate) -> Self {
        let Certificate { open, epoch, .. } = certificate.into_inner();
        Self::decision(open.body, epoch.number(), epoch.hash())
    }
}

#[derive(Serialize)]
pub(super) struct Ending {
    proof: VerifiedCertificate,
    roster: Option<Arc<RosterHistory>>,
    /// That of an approval, by a signed read of the committee that followed all else, and whose permit is good.
    clearance: Option<Clearance>,
    /// The cause and the remedy, if that clearance holds it.
    held: Option<Held>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Timing {
    subject: Subject,
    now_ms: Millis,
    life_ms: Option<Millis>,
    submit_within_ms: i64,
    /// The network's limit.
    max_life_ms: Millis,
}

impl Timing {
    /// Reads the committee's generation. The host gives each request a nonce of its own.
    pub async fn terms(&self, reader: &Reader<Host>, of: &Committee) -> Result<Terms, Error> {
        let Live { generation, generation_id, .. } = reader.live(of).await?;
        let usual_ms = if self.subject == Subject::Decision { DAY_MS } else { 3 * DAY_MS };
        // A tenth is left over, in case the host's clock is ahead of the service's.
        let longest_ms = self.max_life_ms.min(of.head().config().max_life_ms) / 10 * 9;
        let life_ms = self.life_ms.unwrap_or(usual_ms.min(longest_ms));
        let deadline_ms = self.now_ms.saturating_add(life_ms);
        // A slow clock here must not use up the time for submitting, or this host could not even freeze.
        let now_ms = reader.shard_time(of).await.unwrap_or(0).max(self.now_ms);
        let submit_by_ms = now_ms.saturating_add_signed(self.submit_within_ms).min(deadline_ms);
        Ok(Terms { generation, generation_id, nonce: Nonce::ZERO, submit_by_ms, deadline_ms })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Sought {
    pub id: Id,
    /// That of its terms. Without it, a shard cannot say that the item never ran.
    generation_id: Option<GenerationId>,
    /// How long to wait for its end.
    #[serde(default)]
    wait_ms: u32,
}

impl Sought {
    fn ask(&self, of: &Committee, list: &str) -> Ask {
        let Self { id, generation_id, wait_ms } = *self;
        let path = format!("/committees/{}/{list}/{id}", of.name());
        Ask { wait_ms, ..Ask::get(path, json!({"generation_id": generation_id})) }
    }
}

impl Reader<Host> {
    /// Nothing if the shard does not say at once. A request may then be refused as late, which does no harm.
    async fn shard_time(&self, of: &Committee) -> Option<Millis> {
        let ask = Ask::get(format!("/committees/{}/events", of.name()), Value::Null);
        self.service.get::<Value>(Ask { is_glance: true, ..ask }).await.ok()?["time_ms"].as_u64()
    }

    pub(super) async fn decision(&self, of: &Committee, id: Id) -> Result<Item, Error> {
        Ok(self.certificate(of, id).await?.into())
    }

    /// The decision that an open has led to, which is an earlier one if that has its reference.
    pub(super) async fn opened(
        &self,
        of: &Committee,
        open: Open,
        Opened { epoch_hash, tally, id }: Opened,
    ) -> Result<Item, Error> {
        let Some(id) = id.filter(|it| **it != open.id()) else {
            self.check_activated(of, tally.epoch, epoch_hash).await?;
            return Ok(Item::decision(open, tally.epoch, epoch_hash));
        };
        let first = self.certificate(of, *id).await?;
        let Open { opener, terms, .. } = first.open.body;
        let is_same = open.reference.is_some() && first.open.body == Open { opener, terms, ..open };
        require!(is_same, "the answer holds a decision with another reference, rule or payload");
        Ok(first.into())
    }

    /// The latest decision that has this reference.
    pub(super) async fn find(&self, of: &Committee, reference: Reference) -> Result<Item, Error> {
        // With its dots escaped too, no library takes it for a step up the path.
        let escaped = String::from_iter(reference.as_str().bytes().map(|it| format!("%{it:02X}")));
        let path = format!("/committees/{}/references/{escaped}", of.name());
        let view: DecisionView = self.service.get(Ask::get(path, Value::Null)).await?;
        let found = self.certificate(of, view.id).await?;
        let has_it = found.open.body.reference == Some(reference);
        require!(has_it, "the answer holds a decision with another reference");
        Ok(found.into())
    }

    /// The votes so far, on the server's word.
    pub(super) async fn status(
        &self,
        of: &Committee,
        subject: Subject,
        sought: Sought,
    ) -> Result<Value, Error> {
        let host = &self.service;
        Ok(match subject {
            Subject::Decision => {
                json!(host.get::<DecisionView>(sought.ask(of, "decisions")).await?)
            }
            Subject::Proposal => {
                json!(host.get::<ProposalView>(sought.ask(of, "proposals")).await?)
            }
        })
    }

    /// What a thaw must settle. Its epoch is verified, and the rest is the server's word.
    pub(super) async fn standing_reports(&self, of: &Committee) -> Result<Reports, Error> {
        let reports = self.service.reports(of.name()).await?;
        self.check_activated(of, reports.epoch.number(), reports.epoch.hash()).await?;
        Ok(reports)
    }

    pub(super) async fn ending(
        &self,
        of: &Committee,
        sought: Sought,
    ) -> Result<Option<Ending>, Error> {
        of.require_choice()?;
        let view: DecisionView = self.service.get(sought.ask(of, "decisions")).await?;
        if view.tally.outcome == Outcome::Open {
            return Ok(None);
        }
        let proof = self.certificate(of, sought.id).await?;
        let has_ended = proof.outcome != Outcome::Open;
        require!(has_ended, "the decision is said to have ended, but its certificate is open");
        proof.require_voters()?;
        let roster = self.history_for(&proof.receipt).await?;
        let revocation = match proof.outcome {
            Outcome::Approved => {
                let (mut permits, mut asked) = (Permits::default(), Default::default());
                loop {
                    permits.next(&self.service).await?;
                    let (live, permit) = self.attested(of).await?;
                    self.check_retired(of, [&proof], &mut asked).await?;
                    if permit.left_ms(self.service.now()) > 0 {
                        break live.revocation;
                    }
                }
            }
            _ => None,
        };
        self.check_present(&proof.receipt.key)?;
        let clearance = of.clearance(&proof, Revocation::holds(revocation)?);
        let held = of.held(&proof, revocation);
        Ok(Some(Ending { proof: proof.marked(clearance), roster, clearance, held }))
    }

    pub(super) async fn rotation(
        &self,
        of: &Committee,
        sought: Sought,
    ) -> Result<ProposalView, Error> {
        let seen: ProposalView = self.service.get(sought.ask(of, "proposals")).await?;
        require!(seen.proposal.body.id() == sought.id, "the answer holds another proposal");
        self.proposal_seen(of, seen).await
    }

    pub(super) async fn proposal_seen(
        &self,
        of: &Committee,
        seen: ProposalView,
    ) -> Result<ProposalView, Error> {
        self.check_proposal(of, &seen.proposal).await?;
        let body @ Proposal { next, .. } = &seen.proposal.body;
        if seen.outcome == Outcome::Executed {
            self.check_activated(of, next.number(), next.hash()).await?;
        }
        Ok(ProposalView { id: body.id(), ..seen })
    }
}
