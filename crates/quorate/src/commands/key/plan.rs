//! What retiring a key takes in one committee.
//!
//! A proposer may withdraw, so a thief with the old key could propose the change first, collect the
//! approvals, and take them away. A proposal by the old key therefore never stands in for our own.

use super::each;
use crate::accusation;
use crate::commands::{all_reached, rotation::USUAL_LIFE_MS};
use crate::describe::{self, count};
use crate::edits::Edits;
use crate::exit::{self, usage};
use crate::hindsight::Lingering;
use crate::session::Session;
use crate::signing::{Act, Offline, Signable};
use anyhow::{Context, Result, ensure};
use quorate_crypto::PublicKey;
use quorate_protocol::reply::{CommitteeView, ProposalView};
use quorate_protocol::{
    Choice, Config, Epoch, EpochNumber, MAX_PAGE, Millis, Name, Succession, Topic,
};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

#[derive(Clone, Copy, Default)]
pub struct Goal {
    /// The key that takes the old key's seats. Without one, they go.
    pub heir: Option<PublicKey>,
    /// The old key is stolen, so it is marked and its proposals are opposed.
    pub revoke: bool,
    pub freeze: bool,
    pub reject_opened: bool,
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
        let mut plan = self.rotation(committee).await?;
        self.add_decisions(&mut plan).await?;
        Ok(plan)
    }

    /// A thief chooses how long this takes, by how many he opens.
    pub async fn add_decisions(&self, plan: &mut Plan) -> Result<()> {
        let live = &plan.live.clone();
        if self.is_done(live) && !self.goal.reject_opened {
            return Ok(());
        }
        let pending = self.session.client()?.pending(Topic::Committee(live.committee())).await?;
        plan.lingering =
            self.session.lingering_among(live, &pending.decisions, &[self.old]).await?;
        let warning = |name| Lingering::warning(&plan.lingering, name, &self.old);
        plan.warnings.extend(live.name_of(&self.old).and_then(warning));
        if self.goal.reject_opened {
            plan.rejections = self.rejections(plan).await?;
        }
        Ok(())
    }

    /// A plan that leaves out the open decisions.
    pub async fn rotation(&self, committee: Name) -> Result<Plan> {
        let view = self.session.live(committee).await?;
        let live = &view.epoch;
        let mut plan = Plan::idle(live.clone());
        if live.config().frozen && (!self.is_done(live) || self.goal.reject_opened) {
            plan.warnings += &format!("WARNING: {committee} is FROZEN, and stays so.\n");
        }
        if self.is_done(live) {
            return Ok(plan);
        }
        let pending = self.session.client()?.proposals_of(committee, false).await?;
        if let Some(next) = self.choose_next(&mut plan) {
            self.add_votes(&mut plan, &view, Arc::new(next), &pending).await?;
        } else if self.goal.revoke {
            plan.votes.extend(self.bare_accusation(&view, &pending).await?);
        }
        Ok(plan)
    }

    /// For a committee that cannot drop the key. It changes nothing, and is there for a thaw to find.
    async fn bare_accusation(
        &self,
        view: &CommitteeView,
        pending: &[ProposalView],
    ) -> Result<Option<Signable>> {
        let is_ours = |key: &PublicKey| self.keys.iter().flatten().any(|own| own == key);
        let is_made =
            pending.iter().any(|it| is_ours(&it.proposal.body.proposer) && self.accuses(it));
        let may_propose = self.keys.is_none()
            || view.epoch.members().iter().any(|it| it.weight > 0 && is_ours(&it.key));
        match unchanged(&view.epoch).filter(|_| may_propose && !is_made) {
            Some(next) => self.proposal(view, next.into()).await.map(Some),
            None => Ok(None),
        }
    }

    async fn proposal(&self, view: &CommitteeView, next: Arc<Epoch>) -> Result<Signable> {
        let mut terms = self.offline.terms(self.session, view, self.life, USUAL_LIFE_MS).await?;
        if self.must_accuse(&next) {
            terms.nonce = accusation::nonce(&self.old);
        }
        Ok(Signable::new(view.epoch.clone(), Act::Propose { terms, next }))
    }

    /// Whether a proposal of `next` would not say by itself that the key is stolen.
    fn must_accuse(&self, next: &Epoch) -> bool {
        self.goal.revoke && !self.is_done(next)
    }

    pub fn accuses(&self, view: &ProposalView) -> bool {
        accusation::names(&view.proposal.body.terms, &self.old)
    }

    /// Whether nothing is left to do in a committee that has reached `epoch`.
    pub fn is_done(&self, epoch: &Epoch) -> bool {
        if self.goal.revoke { epoch.has_revoked(&self.old) } else { !epoch.holds(&self.old) }
    }

    /// Whether this command could have made the same proposal, with or without a freeze.
    pub fn would_propose(&self, parent: &Epoch, view: &ProposalView) -> bool {
        let next = &*view.proposal.body.next;
        let freeze = only_frozen(parent).filter(|_| view.lock.is_none());
        // Under a lock, one that is being passed could make the removal stale. Ours gets no vote.
        let is_idle = view.lock.is_none_or(|lock| !lock.recovery && view.votes.is_empty());
        let accusation = unchanged(parent).filter(|_| is_idle && self.accuses(view));
        let retired = self.retired(parent, next.config().frozen);
        retired.iter().chain(&freeze).chain(&accusation).any(|it| it == next)
    }

    /// What follows `live`, once the old key is retired.
    fn retired(&self, live: &Epoch, freeze: bool) -> Result<Epoch> {
        let mut edits = Edits { freeze, ..Edits::default() };
        match (live.name_of(&self.old), self.goal.heir) {
            (Some(name), Some(heir)) => edits.rekey.push((name, heir)),
            (name, _) => edits.remove.extend(name),
        }
        let mut config = edits.apply(live.config())?;
        if self.goal.revoke {
            config.revoke(self.old);
        }
        Ok(live.successor(config)?)
    }

    fn choose_next(&self, plan: &mut Plan) -> Option<Epoch> {
        let (live, committee) = (plan.live.clone(), plan.live.committee());
        let instead = match self.goal.heir {
            Some(_) => "",
            None => {
                "; use `key replace --revoke`, or `rotation propose --revoke` with a lower threshold"
            }
        };
        let config = live.config();
        let is_locked = config.safeguards.as_ref().is_some_and(|it| it.rotation_delay_ms > 0);
        let next = self.retired(&live, self.goal.freeze).map_err(|why| {
            plan.warnings +=
                &format!("WARNING: {committee} CANNOT drop this key: {why}{instead}.\n");
            plan.skipped = "the key cannot be dropped".into();
            plan.obstacle = Some(usage(format!("the key stays: {why}{instead}")));
        });
        if config.total_weight() - live.weight_of(&self.old) < config.rotation_threshold {
            plan.warnings +=
                &format!("WARNING: {committee} cannot rotate without the old key's own vote.\n");
        }
        if self.goal.freeze && !config.frozen && (is_locked || next.is_err()) {
            plan.removal_follows = next.is_ok();
            return only_frozen(&live);
        }
        next.ok()
    }

    async fn add_votes(
        &self,
        plan: &mut Plan,
        view: &CommitteeView,
        next: Arc<Epoch>,
        pending: &[ProposalView],
    ) -> Result<()> {
        let (live, committee) = (&view.epoch, view.epoch.committee());
        let is_ours = |view: &&ProposalView| {
            let body = &view.proposal.body;
            body.next == next
                && live.guardian(&body.proposer).is_none()
                && !accusation::names_another(&body.terms, &self.old)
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
        // A bare freeze is worth approving, and does not stand in for one that accuses the key.
        let is_proposed = firm.iter().any(|it| !self.must_accuse(&next) || self.accuses(it));
        if !is_proposed && voters.any(|key| *key != self.old || by_old_key.is_none()) {
            plan.votes.push(Signable { approve: true, ..self.proposal(view, next).await? });
        } else if firm.is_empty() && by_old_key.is_some() {
            plan.warnings += &format!(
                "WARNING: in {committee} only the old key has proposed this, and it can withdraw. Run this again after another voter has.\n"
            );
        }
        plan.skipped = match firm.first().or(by_old_key.as_ref()) {
            Some(view) => format!("you have voted, and it is {}", describe::standing(view)),
            None => "a voter must propose the swap before the new key consents".into(),
        };
        if let Some(item) = plan.votes.last() {
            self.session.refuse_returners(item).await?;
        }
        plan.votes.iter().try_for_each(Signable::check)
    }

    /// Where our keys sit, if the old key is stolen. A seat takes its key's consent, so neither a
    /// thief nor a stranger can add to these, but for those of the stolen key, which are left out.
    pub async fn own_committees(&self) -> Result<Vec<Arc<Epoch>>> {
        let mut own = Vec::new();
        for key in self.keys.iter().flatten().filter(|key| self.goal.revoke && **key != self.old) {
            own.extend(self.session.client()?.committees(Some(*key)).await?.epochs);
        }
        Ok(own)
    }

    /// A whole network's chains are slow to read, so this is for when nothing more urgent is left.
    pub async fn former_seats_anywhere(&self) -> Result<Vec<Name>> {
        let all = self.session.client()?.committees(None).await?;
        all_reached(&all.unreachable)?;
        self.former_seats_among(&all.epochs).await
    }

    /// Where the key is out already, and what it opened may still lack our rejections.
    pub async fn left_to_reject(&self) -> Result<Vec<Name>> {
        let seats =
            self.keys.as_ref().map_or(vec![None], |keys| keys.iter().copied().map(Some).collect());
        let mut names = Vec::new();
        for key in seats.into_iter().filter(|_| self.goal.reject_opened) {
            let listed = self.session.client()?.committees(key).await?;
            all_reached(&listed.unreachable)?;
            names.extend(
                listed.epochs.iter().filter(|it| self.is_done(it)).map(|it| it.committee()),
            );
        }
        Ok(names)
    }

    /// The committees in which the old key once had a seat, and is not yet revoked. What it signed
    /// there may be still unpaid.
    pub async fn former_seats_among(&self, lives: &[Arc<Epoch>]) -> Result<Vec<Name>> {
        let client = self.session.client()?;
        let unmarked = lives.iter().filter(|live| !live.holds(&self.old) && !self.is_done(live));
        let unmarked = BTreeMap::from_iter(unmarked.map(|live| (live.committee(), live.number())));
        let search = async |(name, live): (Name, EpochNumber)| {
            let mut from = 1;
            while from < live {
                let links = client.chain_page(name, from, MAX_PAGE).await.context(name)?.links;
                ensure!(!links.is_empty(), "the chain of {name} lacks epoch {from}");
                if links.iter().any(|link| link.epoch().holds(&self.old)) {
                    return Ok(Some(name));
                }
                from += links.len() as EpochNumber;
            }
            Ok(None)
        };
        let found = each("reading chains", unmarked, search).await;
        found.into_iter().filter_map(Result::transpose).collect()
    }

    /// For each open decision that the old key opened, and on which we can still vote.
    async fn rejections(&self, plan: &Plan) -> Result<Vec<Signable>> {
        let for_any_of_ours = |can: &dyn Fn(&PublicKey) -> bool| {
            self.keys.as_ref().is_none_or(|keys| keys.iter().any(can))
        };
        let reject = async |opened: &Lingering| -> Result<_> {
            let found = self.session.decision(plan.live.committee(), opened.id).await?;
            let voted =
                |key| found.approvals.iter().chain(&found.rejections).any(|by| by.key == key);
            let can_vote = for_any_of_ours(&|key| found.epoch.weight_of(key) > 0 && !voted(*key));
            // The list was only the server's word for who opened it.
            let is_wanted = found.open.body.opener == self.old && can_vote;
            let act = Act::VoteOnDecision { choice: Choice::Reject, open: found.open };
            Ok(is_wanted.then(|| Signable::new(found.epoch, act)))
        };
        let mut items = Vec::new();
        for it in plan.lingering.iter().filter(|it| it.opened) {
            if for_any_of_ours(&|key| it.captured.weight_of(key) > 0) {
                items.extend(reject(it).await?);
            }
        }
        Ok(items)
    }
}

/// It does not wait for a time lock.
fn only_frozen(live: &Epoch) -> Option<Epoch> {
    live.successor(Config { frozen: true, ..live.config().clone() }).ok()
}

fn unchanged(live: &Epoch) -> Option<Epoch> {
    live.successor(live.config().clone()).ok()
}

impl Plan {
    pub fn idle(live: Arc<Epoch>) -> Self {
        Self {
            live,
            votes: Vec::new(),
            skipped: "it no longer holds the old key".into(),
            removal_follows: false,
            obstacle: None,
            rejections: Vec::new(),
            lingering: Vec::new(),
            warnings: String::new(),
        }
    }

    /// Its one proposal changes nothing.
    pub fn only_accuses(&self) -> bool {
        self.votes
            .last()
            .and_then(Signable::next)
            .is_some_and(|it| it.config() == self.live.config())
    }

    pub fn code(&self) -> u8 {
        self.obstacle.as_ref().map_or(0, exit::code)
    }

    /// What signing would do, on one line.
    pub fn summary(&self) -> String {
        let mut steps = Vec::new();
        if let Some(last) = self.votes.last()
            && let Some(next) = last.next()
        {
            let verb = match last.act {
                Act::Propose { .. } if last.approve => "propose and approve",
                Act::Propose { .. } => "to bar a thaw, propose without approving",
                _ => "approve",
            };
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
