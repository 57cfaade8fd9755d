//! Open proposals by which a retired key could keep or gain power.
//!
//! Removing a key from the committees that hold it is not enough while another is about to add it:
//! the thief gives the key's consent, or has already, and the proposal runs by itself. Nor is it while
//! a proposal of the thief's own is ahead of the removal, even one that drops the key for another of his.

use super::each;
use super::plan::Planner;
use crate::describe::{self, short};
use crate::signing::{Done, Signable};
use anyhow::{Context, Result};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{Outcome, ProposalView};
use quorate_protocol::{Choice, Epoch, Id, Name, Proposals, ShardId, Succession};
use serde_json::{Value, json};
use std::{collections::HashSet, sync::Arc};

pub struct Admission {
    parent: Arc<Epoch>,
    view: ProposalView,
    harm: Harm,
    /// What to sign against it, each with those of our keys that can.
    votes: Vec<(Choice, Vec<PublicKey>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    /// It gives the key a seat, or a better one.
    Admits,
    /// The stolen key proposed it.
    IsTheKeys,
    /// It waits, and will make our change stale. It may be wanted, so its veto is left to people.
    Outruns,
    /// It ends a freeze before the revocation, and the stolen key's vote is all that it lacks.
    Thaws,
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
        let listed = self.session.client()?.proposals(Some(self.old), false).await?;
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
        for more in each("listing proposals", committees, list).await {
            listed.proposals.extend(more.map_err(|why| unexamined.push(why)).unwrap_or_default());
        }
        let mut seen = HashSet::new();
        listed.proposals.retain(|view| seen.insert(view.id));
        let is_the_keys =
            |view: &ProposalView| self.goal.revoke && view.proposal.body.proposer == self.old;
        let retires = |view: &ProposalView| self.is_done(&view.proposal.body.next);
        let removals = Vec::from_iter(listed.proposals.iter().filter(|it| retires(it)));
        let outruns_removal = |view: &ProposalView| {
            let parent = view.proposal.body.next.parent();
            let rivals = removals.iter().filter(|it| it.proposal.body.next.parent() == parent);
            let removed_ms = rivals.filter_map(|it| it.executes_ms()).min();
            view.executes_ms().is_some_and(|at| removed_ms.is_none_or(|removed| at <= removed))
        };
        let examine = async |view: &ProposalView| -> Result<_> {
            let (committee, id) = (committee_of(view), view.id);
            let read = self.session.proposal(committee, id).await;
            let (view, parent) =
                read.with_context(|| format!("{committee} proposal {}", short(id)))?;
            let next = &view.proposal.body.next;
            let harm = if view.outcome != Outcome::Open || self.would_propose(&parent, &view) {
                return Ok(None);
            } else if gains(&self.old, &parent, next) {
                Harm::Admits
            } else if is_the_keys(&view) {
                Harm::IsTheKeys
            } else if outruns_removal(&view) {
                Harm::Outruns
            } else if self.goal.revoke && is_thaw_for(&self.old, &view, &parent) {
                Harm::Thaws
            } else {
                return Ok(None);
            };
            let may_vote = self.goal.revoke && harm != Harm::Outruns;
            let votes = if may_vote { self.votes_against(&view, &parent) } else { Vec::new() };
            Ok(Some(Admission { parent, view, harm, votes }))
        };
        let suspects =
            Vec::from_iter(listed.proposals.iter().filter(|it| !retires(it) || is_the_keys(it)));
        let mut all = Admissions { found: Vec::new(), unexamined, unreachable: listed.unreachable };
        for examined in each("checking proposals", suspects, examine).await {
            match examined {
                Ok(admission) => all.found.extend(admission),
                Err(why) => all.unexamined.push(why),
            }
        }
        Ok(all)
    }

    fn votes_against(&self, view: &ProposalView, parent: &Epoch) -> Vec<(Choice, Vec<PublicKey>)> {
        let can = |choice, keys: &[PublicKey]| {
            let able = keys.iter().copied().filter(|key| can_cast(choice, key, view, parent));
            Some((choice, Vec::from_iter(able))).filter(|(_, able)| !able.is_empty())
        };
        match &self.keys {
            // A withdrawal ends it at once.
            Some(keys) => match can(Choice::Withdraw, keys) {
                Some(withdrawal) => vec![withdrawal],
                None => [Choice::Veto, Choice::Reject]
                    .into_iter()
                    .filter_map(|it| can(it, keys))
                    .collect(),
            },
            // Every item of a file must be signed, so it gets the one vote that can succeed.
            None => Vec::from_iter(remedy(&self.old, view, parent).map(|it| (it, Vec::new()))),
        }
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

fn gains(key: &PublicKey, old: &Epoch, new: &Epoch) -> bool {
    let powers = |epoch: &Epoch| {
        let may_open = epoch.member(key).is_some_and(|it| it.may_open);
        let is_guardian = epoch.guardian(key).is_some();
        [epoch.holds(key).into(), epoch.weight_of(key), may_open.into(), is_guardian.into()]
    };
    powers(new).into_iter().zip(powers(old)).any(|(new, old)| new > old)
}

fn can_cast(choice: Choice, key: &PublicKey, view: &ProposalView, parent: &Epoch) -> bool {
    let body = &view.proposal.body;
    match choice {
        Choice::Veto => {
            let has_vetoed = view.votes.iter().any(|it| it.key == *key && it.choice == choice);
            view.lock.is_some() && parent.weight_of(key) > 0 && !has_vetoed
        }
        _ if view.is_waiting() => false,
        Choice::Withdraw => body.proposer == *key,
        _ => Succession::of(parent, body).has_a_say(key) && !describe::has_voted(view, key),
    }
}

fn is_thaw_for(old: &PublicKey, view: &ProposalView, parent: &Epoch) -> bool {
    let thaws = parent.config().frozen && !view.proposal.body.next.config().frozen;
    thaws && !view.is_waiting() && passes_with(old, view, parent)
}

/// Whether the thief needs no further vote but his own.
fn passes_with(old: &PublicKey, view: &ProposalView, parent: &Epoch) -> bool {
    let succession = Succession::of(parent, &view.proposal.body);
    let approvers = view.votes.iter().filter(|it| it.choice == Choice::Approve).map(|it| &it.key);
    // The keys that a thief would add are his too.
    let body = &view.proposal.body;
    let added = body.next.keys().filter(|key| body.proposer == *old && !parent.holds(key));
    succession.tally(approvers.chain([old]).chain(added)).passes()
}

/// The vote by which keys other than `old` can still end it.
fn remedy(old: &PublicKey, view: &ProposalView, parent: &Epoch) -> Option<Choice> {
    let others_weight = parent.config().total_weight() - parent.weight_of(old);
    if view.lock.is_some_and(|lock| others_weight >= lock.veto_needed) {
        Some(Choice::Veto)
    } else if !passes_with(old, view, parent) {
        Some(Choice::Reject)
    } else {
        (!view.is_waiting() && view.proposal.body.proposer != *old).then_some(Choice::Withdraw)
    }
}

impl Admission {
    pub fn committee(&self) -> Name {
        committee_of(&self.view)
    }

    pub fn id(&self) -> Id {
        self.view.id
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
    pub fn warning(&self, old: &PublicKey) -> String {
        let next = &self.view.proposal.body.next;
        let harm = match self.harm {
            Harm::Admits => "would ADMIT the key".into(),
            Harm::IsTheKeys => {
                let change = describe::change_summary(self.parent.config(), next.config());
                format!("is THE KEY'S OWN, and can execute ({change})")
            }
            Harm::Thaws => "would THAW the committee on the key's own vote".into(),
            Harm::Outruns if next.holds(old) => {
                "would KEEP the key, and make its removal stale".into()
            }
            Harm::Outruns if !self.parent.holds(old) => "would make the revocation stale".into(),
            Harm::Outruns => "would drop the key UNMARKED, and make its revocation stale".into(),
        };
        let remedy = match remedy(old, &self.view, &self.parent) {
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

    pub fn json(&self, old: &PublicKey) -> Value {
        json!({
            "committee": self.committee(), "id": self.id(), "lock": self.view.lock,
            "remedy": remedy(old, &self.view, &self.parent),
        })
    }
}
