//! What retiring a key takes in one committee.
//!
//! A proposer may withdraw, so a thief with the old key could propose the change first, collect the
//! approvals, and take them away. A proposal by the old key therefore never stands in for our own.

use crate::commands::rotation::USUAL_LIFE_MS;
use crate::describe::{self, count};
use crate::edits::Edits;
use crate::exit::{self, usage};
use crate::hindsight::Lingering;
use crate::session::Session;
use crate::signing::{Act, Offline, Signable};
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{CommitteeView, ProposalView};
use quorate_protocol::{Choice, Config, Epoch, Millis, Name, Succession, Topic};
use std::{cmp::Reverse, sync::Arc};

#[derive(Clone, Copy)]
pub enum Goal {
    Replace { new: PublicKey },
    Revoke { freeze: bool, reject_opened: bool },
}

pub struct Planner<'a> {
    pub session: &'a Session,
    pub old: PublicKey,
    pub goal: Goal,
    /// Who will sign. Unknown if the plan goes to a file.
    pub keys: Option<Vec<PublicKey>>,
    pub life: Option<Millis>,
    pub offline: &'a Offline,
}

pub struct Plan {
    pub live: Arc<Epoch>,
    /// Approvals, and last any proposal of our own. All are for one next epoch.
    pub votes: Vec<Signable>,
    /// Why there are none.
    pub skipped: String,
    /// That epoch only freezes, and the key is to be removed from it.
    pub removal_follows: bool,
    /// Why the key cannot be retired here.
    pub obstacle: Option<anyhow::Error>,
    pub rejections: Vec<Signable>,
    pub lingering: Vec<Lingering>,
    pub warnings: String,
}

impl Planner<'_> {
    pub async fn plan(&self, committee: Name) -> Result<Plan> {
        let view = self.session.live(committee).await?;
        let live = &view.epoch;
        let mut plan = Plan {
            live: live.clone(),
            votes: Vec::new(),
            skipped: "it no longer holds the old key".into(),
            removal_follows: false,
            obstacle: None,
            rejections: Vec::new(),
            lingering: Vec::new(),
            warnings: String::new(),
        };
        let Some(name) = live.name_of(&self.old) else { return Ok(plan) };
        let pending = self.session.client()?.pending(Topic::Committee(committee)).await?;
        plan.lingering =
            self.session.lingering_among(live, &pending.decisions, &[self.old]).await?;
        plan.warnings.extend(Lingering::warning(&plan.lingering, name, &self.old));
        if live.config().frozen {
            plan.warnings += &format!("WARNING: {committee} is FROZEN, and stays so.\n");
        }
        if let Goal::Revoke { reject_opened: true, .. } = self.goal {
            plan.rejections = self.rejections(&plan).await?;
        }
        if let Some(next) = self.choose_next(&mut plan, name) {
            self.add_votes(&mut plan, &view, Arc::new(next), &pending.proposals)?;
        }
        Ok(plan)
    }

    fn choose_next(&self, plan: &mut Plan, name: Name) -> Option<Epoch> {
        let (live, committee) = (plan.live.clone(), plan.live.committee());
        let (edits, instead) = match self.goal {
            Goal::Replace { new } => (Edits { rekey: vec![(name, new)], ..<_>::default() }, ""),
            Goal::Revoke { freeze, .. } => (
                Edits { remove: vec![name], freeze, ..<_>::default() },
                "; use `key replace`, or `rotation propose --remove` with a lower threshold",
            ),
        };
        let next = edits.apply(live.config()).and_then(|config| Ok(live.successor(config)?));
        let next = next.map_err(|why| {
            plan.warnings +=
                &format!("WARNING: {committee} CANNOT drop this key: {why}{instead}.\n");
            plan.skipped = "the key cannot be dropped".into();
            plan.obstacle = Some(usage(format!("the key stays: {why}{instead}")));
        });
        let config = live.config();
        if config.total_weight() - live.weight_of(&self.old) < config.rotation_threshold {
            plan.warnings +=
                &format!("WARNING: {committee} cannot rotate without the old key's own vote.\n");
        }
        let is_locked = config.safeguards.as_ref().is_some_and(|it| it.rotation_delay_ms > 0);
        if edits.freeze && !config.frozen && (is_locked || next.is_err()) {
            plan.removal_follows = next.is_ok();
            return live.successor(Config { frozen: true, ..config.clone() }).ok();
        }
        next.ok()
    }

    fn add_votes(
        &self,
        plan: &mut Plan,
        view: &CommitteeView,
        next: Arc<Epoch>,
        pending: &[ProposalView],
    ) -> Result<()> {
        let (live, committee) = (&view.epoch, view.epoch.committee());
        let is_ours = |view: &&ProposalView| {
            view.proposal.body.next == next && live.guardian(&view.proposal.body.proposer).is_none()
        };
        if let Some(waiting) = pending.iter().filter(is_ours).find(|view| view.is_waiting()) {
            plan.skipped = format!("it is {}", describe::standing(waiting));
            return Ok(());
        }
        let rotation = Succession::by_vote(live, &next);
        if rotation.delay_ms().is_none() && pending.iter().any(ProposalView::is_waiting) {
            plan.warnings +=
                &format!("WARNING: in {committee} this makes a waiting proposal stale.\n");
        }
        let everyone = || live.keys().chain(next.keys()).copied().collect();
        let mut keys: Vec<_> = self.keys.clone().unwrap_or_else(everyone);
        keys.retain(|key| rotation.has_a_say(key));
        if keys.is_empty() {
            plan.skipped = "you have no vote in it".into();
            return Ok(());
        }
        let (by_old_key, firm): (Vec<_>, Vec<_>) = pending
            .iter()
            .filter(is_ours)
            .partition(|view| view.proposal.body.proposer == self.old);
        // The old key may be honest, and its vote needed. It cannot make us sign for a heap of its own.
        let by_old_key = by_old_key.into_iter().min_by_key(|view| Reverse(view.votes.len()));
        let unvoted = |view: &&ProposalView| keys.iter().any(|key| !describe::has_voted(view, key));
        let approve = |view: &ProposalView| {
            let act =
                Act::VoteOnProposal { choice: Choice::Approve, proposal: view.proposal.clone() };
            Signable::new(live.clone(), act)
        };
        // Two members may have proposed at once. Approving both lets either pass.
        let candidates = by_old_key.into_iter().chain(firm.iter().copied());
        plan.votes = candidates.filter(unvoted).map(approve).collect();
        let mut voters = keys.iter().filter(|key| live.weight_of(key) > 0);
        if firm.is_empty() && voters.any(|key| *key != self.old || by_old_key.is_none()) {
            let terms = self.offline.terms(view, self.life, USUAL_LIFE_MS)?;
            let propose = Signable::new(live.clone(), Act::Propose { terms, next });
            plan.votes.push(Signable { approve: true, ..propose });
        } else if firm.is_empty() && by_old_key.is_some() {
            plan.warnings += &format!(
                "WARNING: in {committee} only the old key has proposed this, and it can withdraw. Run this again after another voter has.\n"
            );
        }
        plan.skipped = match firm.first().or(by_old_key.as_ref()) {
            Some(view) => format!("you have voted, and it is {}", describe::standing(view)),
            None => "a voter must propose the swap before the new key consents".into(),
        };
        plan.votes.iter().try_for_each(Signable::check)
    }

    /// For each open decision that the old key opened, and on which we can still vote.
    async fn rejections(&self, plan: &Plan) -> Result<Vec<Signable>> {
        let mut items = Vec::new();
        for opened in plan.lingering.iter().filter(|it| it.opened) {
            let found = self.session.decision(plan.live.committee(), opened.id).await?;
            let voted =
                |key| found.approvals.iter().chain(&found.rejections).any(|by| by.key == key);
            let can_vote = |key: &PublicKey| found.epoch.weight_of(key) > 0 && !voted(*key);
            // The list was only the server's word for who opened it.
            if found.open.body.opener == self.old
                && self.keys.as_ref().is_none_or(|keys| keys.iter().any(can_vote))
            {
                let act = Act::VoteOnDecision { choice: Choice::Reject, open: found.open };
                items.push(Signable::new(found.epoch, act));
            }
        }
        Ok(items)
    }
}

impl Plan {
    pub fn code(&self) -> u8 {
        self.obstacle.as_ref().map_or(0, exit::code)
    }

    /// What signing would do, on one line.
    pub fn summary(&self) -> String {
        let mut steps = Vec::new();
        if let Some(last) = self.votes.last()
            && let Some(next) = last.next()
        {
            let verb = if last.approve { "propose and approve" } else { "approve" };
            let change = describe::change_summary(self.live.config(), next.config());
            steps.push(format!("{verb}: {change}"));
            let delay_ms = Succession::by_vote(&self.live, next).delay_ms();
            steps.extend(delay_ms.map(|ms| format!("it then waits {}", describe::life(ms))));
        }
        if self.removal_follows {
            steps.push("once frozen, propose the removal, which all must sign anew".into());
        }
        if !self.rejections.is_empty() {
            steps.push(format!("reject {}", count(self.rejections.len(), "decision")));
        }
        steps.join("; ")
    }
}
