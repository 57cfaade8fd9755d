//! Finding the open proposals that are a [`Threat`], and voting against them.

use super::plan::Planner;
use crate::describe::{self, short};
use anyhow::{Context, Result};
use quorate_client::retirement::{Retirement, Threat};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Choice, Epoch, Id, Name, Proposals, ShardId};
use quorate_session::Task;
use quorate_session::signing::{Done, Signable};
use serde_json::{Value, json};
use std::collections::HashSet;
use std::sync::Arc;

pub struct Admission {
    parent: Arc<Epoch>,
    view: ProposalView,
    threat: Threat,
    /// What to sign against it, each with those of our keys that can.
    votes: Vec<(Choice, Vec<PublicKey>)>,
}

#[derive(Default)]
pub struct Admissions {
    pub found: Vec<Admission>,
    /// Proposals that hold the key and could not be verified. None of them may stop the rest.
    pub unexamined: Vec<anyhow::Error>,
    pub unreachable: Vec<ShardId>,
}

impl Planner<'_> {
    /// `seatless` are the committees where the key is to be marked though it has left. Their proposals do not name it.
    pub async fn admissions(&self, seatless: &[Name]) -> Result<Admissions> {
        let listed = self.session.client()?.proposals(Some(self.goal.old), false).await?;
        self.admissions_among(listed, seatless).await
    }

    /// Among those that are `listed`, and those of `committees`.
    pub async fn admissions_among(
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
    pub async fn admissions_in(&self, committee: Name) -> Result<Vec<Admission>> {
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
    pub async fn oppose(&self, admission: &Admission) -> Vec<Result<Done>> {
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
    pub fn committee(&self) -> Name {
        committee_of(&self.view)
    }

    pub fn id(&self) -> Id {
        self.view.id
    }

    pub fn is_noise(&self, goal: &Retirement) -> bool {
        goal.is_noise(&self.view, &self.parent)
    }

    pub fn has_votes(&self) -> bool {
        !self.votes.is_empty()
    }

    pub fn signables(&self) -> impl Iterator<Item = Signable> {
        self.votes
            .iter()
            .map(|(choice, _)| Signable::vote_on(self.parent.clone(), &self.view, *choice))
    }

    /// The columns of a review, like those of a plan.
    pub fn row(&self) -> [String; 5] {
        let (parent, next) = (&*self.parent, &self.view.proposal.body.next);
        let verbs = Vec::from_iter(self.votes.iter().map(|(choice, _)| describe::verb(*choice)));
        [
            self.committee().to_string(),
            format!("genesis {:.12}", parent.genesis()),
            format!("epoch {} -> {}", parent.number(), next.number()),
            format!("proposal {}", short(self.id())),
            format!(
                "{}: {}",
                verbs.join(" and "),
                describe::change_summary(parent.config(), next.config())
            ),
        ]
    }

    /// What it would do, and what can still stop it.
    pub fn warning(&self, goal: &Retirement) -> String {
        let (next, old) = (&self.view.proposal.body.next, &goal.old);
        let harm = match self.threat {
            Threat::Admits => "would ADMIT the key".into(),
            Threat::IsTheKeys => {
                let change = describe::change_summary(self.parent.config(), next.config());
                format!("is THE KEY'S OWN, and can execute ({change})")
            }
            Threat::Thaws => "would THAW the committee on the key's own vote".into(),
            Threat::Outruns if next.holds(old) => {
                "would KEEP the key, and make its removal stale".into()
            }
            Threat::Outruns if !self.parent.holds(old) => "would make the revocation stale".into(),
            Threat::Outruns => "would drop the key UNMARKED, and make its revocation stale".into(),
        };
        let remedy = match goal.remedy(&self.view, &self.parent) {
            Some(Choice::Withdraw) => {
                "its proposer withdraws it, or the committee rotates first".into()
            }
            Some(choice) => format!("enough members {} it", describe::verb(choice)),
            None => "the committee rotates first, as by a freeze".into(),
        };
        format!(
            "WARNING: in {}, proposal {} {harm}, unless {remedy}. It is {}.\n",
            self.committee(),
            short(self.id()),
            describe::standing(&self.view)
        )
    }

    pub fn json(&self, goal: &Retirement) -> Value {
        json!({
            "committee": self.committee(), "id": self.id(), "lock": self.view.lock,
            "remedy": goal.remedy(&self.view, &self.parent),
        })
    }
}
