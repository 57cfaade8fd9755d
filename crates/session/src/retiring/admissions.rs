//! Finding the open proposals that are a [`Threat`], and voting against them.

use super::Planner;
use crate::Task;
use crate::signing::{Done, Signable};
use anyhow::{Context, Result};
use quorate_client::retirement::{Retirement, Threat};
use quorate_client::words::short;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Choice, Epoch, Id, Name, Proposals, ShardId};
use std::collections::HashSet;
use std::sync::Arc;

/// A verified open proposal that would give the retiring key a seat, or power.
pub struct Admission {
    /// The epoch that it would replace.
    pub parent: Arc<Epoch>,
    /// The proposal, and its votes.
    pub view: ProposalView,
    /// What it would do for the key.
    pub threat: Threat,
    /// What to sign against it, each with those of our keys that can.
    pub votes: Vec<(Choice, Vec<PublicKey>)>,
}

/// What a search for such proposals has found.
#[derive(Default)]
pub struct Admissions {
    /// Those that were verified.
    pub found: Vec<Admission>,
    /// Proposals that hold the key and could not be verified. None of them may stop the rest.
    pub unexamined: Vec<anyhow::Error>,
    /// Shards whose proposals are not among them.
    pub unreachable: Vec<ShardId>,
}

impl Planner<'_> {
    /// `seatless` are the committees where the key is to be marked though it has left. Their proposals do not name it.
    pub(crate) async fn admissions(&self, seatless: &[Name]) -> Result<Admissions> {
        let listed = self.session.client()?.proposals(Some(self.goal.old), false).await?;
        self.admissions_among(listed, seatless).await
    }

    /// Among those that are `listed`, and those of `committees`.
    pub(crate) async fn admissions_among(
        &self,
        mut listed: Proposals,
        committees: &[Name],
    ) -> Result<Admissions> {
        let (client, mut unexamined) = (self.session.client()?, Vec::new());
        let list = async |name: &Name| client.proposals_of(*name, false).await.context(*name);
        for more in self.session.each(Task::ListingProposals, committees, list).await {
            listed.proposals.extend(more.map_err(|why| unexamined.push(why)).unwrap_or_default());
        }
        let mut seen = HashSet::new();
        listed.proposals.retain(|view| seen.insert(view.id));
        let removals = self.removals_among(&listed.proposals);
        let suspects = listed.proposals.iter().filter(|it| self.goal.may_threaten(it));
        let examine = |view| self.examine(view, &removals);
        let mut all = Admissions { found: Vec::new(), unexamined, unreachable: listed.unreachable };
        for examined in
            self.session.each(Task::CheckingProposals, Vec::from_iter(suspects), examine).await
        {
            match examined {
                Ok(admission) => all.found.extend(admission),
                Err(why) => all.unexamined.push(why),
            }
        }
        Ok(all)
    }

    /// Those of one committee that can be read. The search of all committees tells of the others.
    pub(crate) async fn admissions_in(&self, committee: Name) -> Result<Vec<Admission>> {
        let open = self.session.client()?.proposals_of(committee, false).await?;
        let (removals, mut found) = (self.removals_among(&open), Vec::new());
        for view in open.iter().filter(|it| self.goal.may_threaten(it)) {
            found.extend(self.examine(view, &removals).await.unwrap_or_default());
        }
        Ok(found)
    }

    fn removals_among<'a>(&self, open: &'a [ProposalView]) -> Vec<&'a ProposalView> {
        open.iter().filter(|it| self.goal.is_done(&it.proposal.body.next)).collect()
    }

    async fn examine(
        &self,
        listed: &ProposalView,
        removals: &[&ProposalView],
    ) -> Result<Option<Admission>> {
        let (committee, id) = (committee_of(listed), listed.id);
        let read = self.session.proposal(committee, id).await;
        let (view, parent) = read.with_context(|| format!("{committee} proposal {}", short(id)))?;
        let Some(threat) = self.goal.threat(&view, &parent, removals) else { return Ok(None) };
        let votes = match &self.keys {
            _ if !self.goal.revoke || threat == Threat::Outruns => Vec::new(),
            Some(keys) => Retirement::votes_against(&view, &parent, keys),
            // Every item of a file must be signed, so it gets the one vote that can succeed.
            None => Vec::from_iter(self.goal.remedy(&view, &parent).map(|it| (it, Vec::new()))),
        };
        Ok(Some(Admission { parent, view, threat, votes }))
    }

    /// Each result is that of one kind of vote.
    pub(crate) async fn oppose(&self, admission: &Admission) -> Vec<Result<Done>> {
        let mut results = Vec::new();
        for ((_, keys), mut item) in admission.votes.iter().zip(admission.signables()) {
            let submit = async {
                let signers = self.session.signers()?.iter();
                for signer in signers.filter(|it| keys.contains(&it.public_key())) {
                    item.sign(signer.as_ref())?;
                }
                self.session.submit_one(&item).await
            };
            let result = submit.await;
            let has_ended = result.as_ref().is_ok_and(|it| it.outcome() != Some(Outcome::Open));
            results.push(result);
            if has_ended {
                break;
            }
        }
        results
    }
}

fn committee_of(view: &ProposalView) -> Name {
    view.proposal.body.next.committee()
}

impl Admission {
    /// The committee that it would change.
    pub fn committee(&self) -> Name {
        committee_of(&self.view)
    }

    /// The proposal's id.
    pub fn id(&self) -> Id {
        self.view.id
    }

    pub(crate) fn is_noise(&self, goal: &Retirement) -> bool {
        goal.is_noise(&self.view, &self.parent)
    }

    pub(crate) fn has_votes(&self) -> bool {
        !self.votes.is_empty()
    }

    /// The votes against it, unsigned.
    pub fn signables(&self) -> impl Iterator<Item = Signable> {
        self.votes
            .iter()
            .map(|(choice, _)| Signable::vote_on(self.parent.clone(), &self.view, *choice))
    }
}
