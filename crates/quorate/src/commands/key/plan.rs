//! What retiring a key takes in one committee: the reads behind a [`Retirement`], and the items to sign.

use crate::describe::{self, count};
use crate::exit::{self, usage};
use crate::session::Session;
use crate::signing::Offline;
use anyhow::Result;
use quorate_client::retirement::Retirement;
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{CommitteeView, ProposalView};
use quorate_protocol::{Choice, Epoch, Millis, Name, Succession, Topic};
use quorate_session::lingering::Lingering;
use quorate_session::signing::{Act, Signable};
use std::sync::Arc;

pub struct Planner<'a> {
    pub session: &'a Session,
    pub goal: Retirement,
    pub reject_opened: bool,
    /// The user has said that the key was not stolen.
    pub is_routine: bool,
    /// Who will sign. Unknown if the plan goes to a file.
    pub keys: Option<Vec<PublicKey>>,
    pub life: Option<Millis>,
    pub offline: &'a Offline,
}

pub struct Plan {
    pub live: Arc<Epoch>,
    /// That the key is stolen.
    pub report: Option<Signable>,
    /// The epoch without the key.
    pub next: Option<Arc<Epoch>>,
    /// Approvals of that, and last any proposal of our own.
    pub votes: Vec<Signable>,
    /// Why there are none.
    pub skipped: String,
    /// Why the key cannot be retired here.
    pub obstacle: Option<anyhow::Error>,
    pub rejections: Vec<Signable>,
    pub lingering: Vec<Lingering>,
    pub warnings: String,
}

impl Planner<'_> {
    pub async fn plan(&self, committee: Name) -> Result<Plan> {
        let mut plan = self.rotation(committee).await?;
        self.add_decisions(&mut plan).await?;
        Ok(plan)
    }

    /// A thief chooses how long this takes, by how many he opens.
    pub async fn add_decisions(&self, plan: &mut Plan) -> Result<()> {
        let (live, old) = (&plan.live.clone(), self.goal.old);
        if self.goal.is_done(live) && !self.reject_opened {
            return Ok(());
        }
        let pending = self.session.client()?.pending(Topic::Committee(live.committee())).await?;
        plan.lingering = self.session.lingering_among(live, &pending.decisions, &[old]).await?;
        let warning = |name| crate::lingering::warning(&plan.lingering, name, &old);
        plan.warnings.extend(live.name_of(&old).and_then(warning));
        if self.reject_opened {
            plan.rejections = self.rejections(plan).await?;
        }
        Ok(())
    }

    /// A plan that leaves out the open decisions.
    pub async fn rotation(&self, committee: Name) -> Result<Plan> {
        let view = self.session.live(committee).await?;
        let mut plan = self.outline(view.epoch.clone());
        if let Some(next) = plan.next.clone().filter(|_| !self.goal.awaits_freeze(&view.epoch)) {
            let open = self.session.client()?.proposals_of(committee, false).await?;
            self.add_votes(&mut plan, &view, next, &open).await?;
        }
        Ok(plan)
    }

    /// All of a plan that follows from the epoch alone.
    pub fn outline(&self, live: Arc<Epoch>) -> Plan {
        let (goal, config, committee) = (self.goal, live.config(), live.committee());
        let mut plan = Plan::idle(live.clone());
        if config.frozen && (!goal.is_done(&live) || self.reject_opened) {
            plan.warnings += &format!("WARNING: {committee} is FROZEN, and stays so.\n");
        }
        if goal.is_done(&live) {
            return plan;
        }
        plan.skipped = "you have no vote in it".into();
        if goal.revoke && self.any_of_ours(|key| live.holds(key)) {
            plan.report = Some(Signable::new(live.clone(), Act::Report { stolen: goal.old }));
        }
        if config.frozen && !goal.revoke && !self.is_routine {
            let why = "it is frozen, so say whether the key was stolen: pass --revoke or --routine";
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
                plan.warnings +=
                    &format!("WARNING: {committee} CANNOT drop this key: {why}{instead}.\n");
                // Whoever asked for a freeze has what they came for.
                plan.obstacle =
                    (!goal.freeze).then(|| usage(format!("the key stays: {why}{instead}")));
            }
        }
        if config.total_weight() - live.weight_of(&goal.old) < config.rotation_threshold {
            plan.warnings +=
                &format!("WARNING: {committee} cannot rotate without the old key's own vote.\n");
        }
        plan
    }

    /// Whoever signs a file may have any key.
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
        let (live, committee) = (&view.epoch, view.epoch.committee());
        let removal = self.goal.removal(live, &next, open, self.keys.as_deref());
        if let Some(waiting) = removal.leading.filter(|it| it.is_waiting()) {
            plan.skipped = format!("it is {}", describe::standing(waiting));
            return Ok(());
        }
        let rotation = Succession::by_vote(live, &next);
        if rotation.delay_ms().is_none() && open.iter().any(ProposalView::is_waiting) {
            plan.warnings +=
                &format!("WARNING: in {committee} this makes a waiting proposal stale.\n");
        }
        if !self.any_of_ours(|key| rotation.has_a_say(key)) {
            return Ok(());
        }
        let approve = |it: &&ProposalView| Signable::vote_on(live.clone(), it, Choice::Approve);
        plan.votes = removal.approve.iter().map(approve).collect();
        if removal.propose {
            let terms =
                self.session.proposal_terms(view, self.life, self.offline.signing()).await?;
            let proposal = Signable::new(live.clone(), Act::Propose { terms, next });
            plan.votes.push(Signable { approve: true, ..proposal });
        } else if removal.leading.is_some_and(|it| it.proposal.body.proposer == self.goal.old) {
            plan.warnings += &format!(
                "WARNING: in {committee} only the old key has proposed this, and it can withdraw. Run this again after another voter has.\n"
            );
        }
        plan.skipped = match removal.leading {
            Some(view) => format!("you have voted, and it is {}", describe::standing(view)),
            None => "a voter must propose the swap before the new key consents".into(),
        };
        if let Some(item) = plan.votes.last() {
            self.session.refuse_returners(item).await?;
        }
        plan.votes.iter().try_for_each(Signable::check)
    }

    /// For each open decision that the old key opened, and on which we can still vote.
    async fn rejections(&self, plan: &Plan) -> Result<Vec<Signable>> {
        let reject = async |opened: &Lingering| -> Result<_> {
            let found = self.session.decision(plan.live.committee(), opened.id).await?;
            let voted =
                |key| found.approvals.iter().chain(&found.rejections).any(|by| by.key == key);
            let can_vote =
                self.any_of_ours(|key| found.jury().is_ok_and(|it| it.has(key)) && !voted(*key));
            // The list was only the server's word for who opened it.
            let is_wanted = found.open.body.opener == self.goal.old && can_vote;
            let act = Act::VoteOnDecision { choice: Choice::Reject, open: found.open };
            Ok(is_wanted.then(|| Signable::new(found.epoch, act)))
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
    pub fn idle(live: Arc<Epoch>) -> Self {
        Self {
            live,
            report: None,
            next: None,
            votes: Vec::new(),
            skipped: "it no longer holds the old key".into(),
            obstacle: None,
            rejections: Vec::new(),
            lingering: Vec::new(),
            warnings: String::new(),
        }
    }

    /// Whether it would help to change the committee.
    pub fn rotates(&self) -> bool {
        self.report.is_some() || !self.votes.is_empty()
    }

    pub fn items(&self) -> impl Iterator<Item = &Signable> {
        self.votes.iter().chain(&self.report).chain(&self.rejections)
    }

    pub fn code(&self) -> u8 {
        self.obstacle.as_ref().map_or(0, exit::code)
    }

    /// What signing would do, on one line.
    pub fn summary(&self, planner: &Planner<'_>) -> String {
        let is_first = planner.goal.reports_first(&self.live);
        let report = |now, text: &str| self.report.as_ref().filter(|_| now).map(|_| text.into());
        let mut steps = Vec::from_iter(report(is_first, "report it, to freeze"));
        // A file holds only what could be planned.
        let may_follow = self.report.is_some() && planner.keys.is_some();
        if let Some(next) = self.next.as_ref().filter(|_| may_follow || !self.votes.is_empty()) {
            let verb = match self.votes.last().map(|it| &it.act) {
                Some(Act::Propose { .. }) => "propose and approve",
                _ => "approve",
            };
            let change = describe::change_summary(self.live.config(), next.config());
            steps.push(format!("{verb}: {change}"));
            let delay_ms = Succession::by_vote(&self.live, next).delay_ms();
            steps.extend(delay_ms.map(|ms| format!("it then waits {}", describe::life(ms))));
        }
        steps.extend(report(!is_first, "unless that executes, report it, to freeze"));
        if !self.rejections.is_empty() {
            steps.push(format!("reject {}", count(self.rejections.len(), "decision")));
        }
        steps.join("; ")
    }
}
