//! What retiring a key takes in one committee: the reads behind a [`Retirement`], and the items to sign.

use super::Planner;
use crate::error::usage;
use crate::lingering::Lingering;
use crate::signing::{Act, Signable};
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{CommitteeView, ProposalView};
use quorate_protocol::{Choice, Epoch, Name, Succession, Topic};
use std::sync::Arc;

/// Why our keys have no vote to cast for a removal.
#[derive(Debug)]
pub enum Skipped {
    /// The key is retired here already.
    Done,
    /// They have no say in it.
    NoVote,
    /// This proposal would do it, and only waits for vetoes.
    Waiting(ProposalView),
    /// They have voted on this proposal, which leads.
    Voted(ProposalView),
    /// They can only consent, and no voter has proposed it.
    Unproposed,
}

/// What a signer should know of one committee's plan.
#[derive(Debug)]
pub enum Warning {
    /// The committee is frozen, and this does not thaw it.
    Frozen,
    /// It would be no valid committee without the key, for this reason.
    CannotDrop(String),
    /// It cannot rotate without the old key's own vote.
    NeedsOldKey,
    /// The removal makes a proposal stale that is approved and waits.
    StalesWaiting,
    /// Only the old key has proposed its removal, and it can withdraw that.
    ProposedByOldKey,
    /// The key of this member still counts on the [lingering](Plan::lingering) decisions.
    Lingers(Name),
}

/// What our keys would sign in one committee.
pub struct Plan {
    /// The epoch that it was made for.
    pub live: Arc<Epoch>,
    /// That the key is stolen.
    pub report: Option<Signable>,
    /// The epoch without the key.
    pub next: Option<Arc<Epoch>>,
    /// Approvals of that, and last any proposal of our own.
    pub votes: Vec<Signable>,
    /// Why there are none.
    pub skipped: Skipped,
    /// Why the key cannot be retired here.
    pub obstacle: Option<anyhow::Error>,
    /// Of the open decisions that the key opened, if those were asked for.
    pub rejections: Vec<Signable>,
    /// The open decisions in which the key has a part.
    pub lingering: Vec<Lingering>,
    /// To be shown before it is signed.
    pub warnings: Vec<Warning>,
}

impl Planner<'_> {
    pub(crate) async fn plan(&self, committee: Name) -> Result<Plan> {
        let mut plan = self.rotation(committee).await?;
        self.add_decisions(&mut plan).await?;
        Ok(plan)
    }

    /// A thief chooses how long this takes, by how many he opens.
    pub(crate) async fn add_decisions(&self, plan: &mut Plan) -> Result<()> {
        let (live, old) = (&plan.live.clone(), self.goal.old);
        if self.goal.is_done(live) && !self.options.reject_opened {
            return Ok(());
        }
        let pending = self.session.client()?.pending(Topic::Committee(live.committee())).await?;
        plan.lingering = self.session.lingering_among(live, &pending.decisions, &[old]).await?;
        let warning = |name| plan.lingering.first().map(|_| Warning::Lingers(name));
        plan.warnings.extend(live.name_of(&old).and_then(warning));
        if self.options.reject_opened {
            plan.rejections = self.rejections(plan).await?;
        }
        Ok(())
    }

    /// A plan that leaves out the open decisions.
    pub(crate) async fn rotation(&self, committee: Name) -> Result<Plan> {
        let view = self.session.live(committee).await?;
        let mut plan = self.outline(view.epoch.clone());
        if let Some(next) = plan.next.clone().filter(|_| !self.goal.awaits_freeze(&view.epoch)) {
            let open = self.session.client()?.proposals_of(committee, false).await?;
            self.add_votes(&mut plan, &view, next, &open).await?;
        }
        Ok(plan)
    }

    /// All of a plan that follows from the epoch alone.
    pub(crate) fn outline(&self, live: Arc<Epoch>) -> Plan {
        let (goal, config) = (self.goal, live.config());
        let mut plan = Plan::idle(live.clone());
        if config.frozen && (!goal.is_done(&live) || self.options.reject_opened) {
            plan.warnings.push(Warning::Frozen);
        }
        if goal.is_done(&live) {
            return plan;
        }
        plan.skipped = Skipped::NoVote;
        if goal.revoke && self.any_of_ours(|key| live.holds(key)) {
            plan.report = Some(Signable::new(live.clone(), Act::Report { stolen: goal.old }));
        }
        if config.frozen && !goal.revoke {
            let why = "it is frozen: pass --revoke if the key was stolen, and otherwise replace it after the thaw";
            plan.obstacle = Some(usage(why));
            return plan;
        }
        match goal.retired(&live) {
            Ok(next) => plan.next = Some(next.into()),
            Err(why) => {
                let instead = match goal.heir {
                    Some(_) => "",
                    None => {
                        "; use `key replace --revoke`, or `rotation propose --revoke` with a lower threshold"
                    }
                };
                plan.warnings.push(Warning::CannotDrop(format!("{why}{instead}")));
                // Whoever asked for a freeze has what they came for.
                plan.obstacle =
                    (!goal.freeze).then(|| usage(format!("the key stays: {why}{instead}")));
            }
        }
        if config.total_weight() - live.weight_of(&goal.old) < config.rotation_threshold {
            plan.warnings.push(Warning::NeedsOldKey);
        }
        plan
    }

    /// Whether any key that will sign `can`. Whoever signs a file may have any key.
    pub fn any_of_ours(&self, can: impl Fn(&PublicKey) -> bool) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.iter().any(can))
    }

    async fn add_votes(
        &self,
        plan: &mut Plan,
        view: &CommitteeView,
        next: Arc<Epoch>,
        open: &[ProposalView],
    ) -> Result<()> {
        let live = &view.epoch;
        let removal = self.goal.removal(live, &next, open, self.keys.as_deref());
        if let Some(waiting) = removal.leading.filter(|it| it.is_waiting()) {
            plan.skipped = Skipped::Waiting(waiting.clone());
            return Ok(());
        }
        let rotation = Succession::by_vote(live, &next);
        if rotation.delay_ms().is_none() && open.iter().any(ProposalView::is_waiting) {
            plan.warnings.push(Warning::StalesWaiting);
        }
        if !self.any_of_ours(|key| rotation.has_a_say(key)) {
            return Ok(());
        }
        let approve = |it: &&ProposalView| Signable::vote_on(live.clone(), it, Choice::Approve);
        plan.votes = removal.approve.iter().map(approve).collect();
        if removal.propose {
            let terms =
                self.session.proposal_terms(view, self.options.life_ms, self.signing()).await?;
            let proposal = Signable::new(live.clone(), Act::Propose { terms, next });
            plan.votes.push(Signable { approve: true, ..proposal });
        } else if removal.leading.is_some_and(|it| it.proposal.body.proposer == self.goal.old) {
            plan.warnings.push(Warning::ProposedByOldKey);
        }
        plan.skipped = match removal.leading {
            Some(view) => Skipped::Voted(view.clone()),
            None => Skipped::Unproposed,
        };
        if let Some(item) = plan.votes.last() {
            self.session.refuse_returners(item).await?;
        }
        plan.votes.iter().try_for_each(Signable::check)
    }

    /// For each open decision that the old key opened, and on which we can still vote.
    async fn rejections(&self, plan: &Plan) -> Result<Vec<Signable>> {
        let reject = async |opened: &Lingering| -> Result<_> {
            let found = self.session.decision(plan.live.committee(), opened.id).await?.into_inner();
            let voted =
                Vec::from_iter(found.approvals.iter().chain(&found.rejections).map(|by| by.key));
            let can_vote = self.any_of_ours(|key| {
                found.jury().is_ok_and(|it| it.has(key)) && !voted.contains(key)
            });
            // The list was only the server's word for who opened it.
            let is_wanted = found.open.body.opener == self.goal.old && can_vote;
            let act = Act::VoteOnDecision { choice: Choice::Reject, open: found.open };
            Ok(is_wanted.then(|| Signable { voted, ..Signable::new(found.epoch, act) }))
        };
        let mut items = Vec::new();
        for it in plan.lingering.iter().filter(|it| it.opened) {
            if self.any_of_ours(|key| it.captured.decides(key)) {
                items.extend(reject(it).await?);
            }
        }
        Ok(items)
    }
}

impl Plan {
    pub(crate) fn idle(live: Arc<Epoch>) -> Self {
        Self {
            live,
            report: None,
            next: None,
            votes: Vec::new(),
            skipped: Skipped::Done,
            obstacle: None,
            rejections: Vec::new(),
            lingering: Vec::new(),
            warnings: Vec::new(),
        }
    }

    /// Whether it would help to change the committee.
    pub fn rotates(&self) -> bool {
        self.report.is_some() || !self.votes.is_empty()
    }

    /// All that it would sign.
    pub fn items(&self) -> impl Iterator<Item = &Signable> {
        self.votes.iter().chain(&self.report).chain(&self.rejections)
    }
}
