//! Carrying out one committee's [`Plan`], while other members do the same.

use super::Planner;
use super::plan::Plan;
use crate::error::{Stop, is_unknown};
use crate::signing::{Act, Done, Signable};
use anyhow::{Context, Result};
use futures_util::{StreamExt, future, stream};
use quorate_client::words::count;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{Failure, Refusal, Reply};
use std::mem;

/// Enough for a proposal and a look at its rivals, both before a freeze and after it.
const MOST_PLANS: usize = 5;

/// What became of one committee's plan.
pub struct Steps {
    /// The latest.
    pub plan: Plan,
    /// Nothing if no report was sent.
    pub report: Option<Result<Done>>,
    /// Nothing if there was no proposal to sign.
    pub rotation: Option<Result<Done>>,
    /// One for each decision that was to be rejected.
    pub rejections: Vec<Result<Done>>,
    /// Its plan has just been made, and may have been signed ahead.
    is_prepared: bool,
}

impl Steps {
    pub(crate) fn new(plan: Plan) -> Self {
        Self { plan, report: None, rotation: None, rejections: Vec::new(), is_prepared: false }
    }

    pub(crate) fn declined(plan: Plan) -> Self {
        let rotation = plan.rotates().then(|| Err(Stop::Declined.into()));
        let left = count(plan.rejections.len(), "decision");
        let left = format!("you have NOT REJECTED {left} that the key opened");
        let rejections = plan.rejections.first().map(|_| Err(Stop::Declined).context(left));
        Self { rotation, rejections: Vec::from_iter(rejections), ..Self::new(plan) }
    }

    pub(crate) async fn carry_out(planner: &Planner<'_>, mut plan: Plan) -> Self {
        let to_reject = mem::take(&mut plan.rejections);
        let mut steps = Self::new(plan);
        // Together, since under a rate a thief's thousand decisions would hold up the freeze for minutes.
        let rejections = stream::iter(to_reject).then(|it| sign_and_submit(planner, it)).collect();
        steps.rejections = future::join(rejections, steps.advance(planner)).await.0;
        steps
    }

    /// Makes the plan that [`Self::resume`] will carry out, and signs nothing.
    pub(crate) async fn prepare(&mut self, planner: &Planner<'_>) {
        self.plan_again(planner).await;
        planner.fix_terms(&mut self.plan).await;
        self.is_prepared = true;
    }

    /// What is left of its plan, apart from rejections.
    pub(crate) fn unsigned(&self) -> impl Iterator<Item = &Signable> {
        let report = self.plan.report.iter().filter(|_| !matches!(self.report, Some(Ok(_))));
        self.plan.votes.iter().chain(report)
    }

    /// Reads the committee afresh, unless it is prepared, and signs what is left.
    pub(crate) async fn resume(&mut self, planner: &Planner<'_>) {
        if !mem::take(&mut self.is_prepared) {
            self.plan_again(planner).await;
        }
        self.advance(planner).await;
    }

    async fn advance(&mut self, planner: &Planner<'_>) {
        let mut proposed_in = None;
        for _ in 0..MOST_PLANS {
            let (mut votes, number) = (mem::take(&mut self.plan.votes), self.plan.live.number());
            // A thief whose key is needed can reject each of ours.
            votes.retain(|it| !is_proposal(it) || proposed_in != Some(number));
            let has_proposed = votes.last().is_some_and(is_proposal);
            proposed_in = if has_proposed { Some(number) } else { proposed_in };
            let result = vote(planner, votes).await;
            let is_outdated = result.as_ref().is_some_and(|it| match it {
                Ok(done) if done.outcome() == Some(Outcome::Open) && done.setback.is_none() => {
                    has_proposed && !done.is_waiting()
                }
                Ok(done) => done.setback.as_ref().is_some_and(has_ended),
                Err(why) => has_ended(why),
            });
            // A rival that was withdrawn takes nothing from a vote that has counted.
            let has_counted = matches!(self.rotation, Some(Ok(_)));
            let result = result.filter(|it| !(has_counted && it.as_ref().is_err_and(has_ended)));
            self.rotation = result.or(self.rotation.take());
            if self.has_executed() || !(is_outdated || self.send_report(planner).await) {
                return;
            }
            self.plan_again(planner).await;
        }
        self.send_report(planner).await;
    }

    /// Returns whether the committee has moved on since the plan was made.
    async fn send_report(&mut self, planner: &Planner<'_>) -> bool {
        let is_sent = matches!(self.report, Some(Ok(_)));
        let Some(item) = self.plan.report.take().filter(|_| !is_sent) else { return false };
        let report = self.report.insert(report(planner, item).await);
        matches!(report, Ok(Done { reply: Reply::Reports(it), .. }) if it.epoch != self.plan.live)
    }

    /// If that fails, the old plan still has its report to send.
    async fn plan_again(&mut self, planner: &Planner<'_>) {
        match planner.rotation(self.plan.live.committee()).await {
            Ok(plan) => {
                // Whatever we signed for an earlier epoch no longer matters.
                self.rotation.take_if(|_| plan.live != self.plan.live);
                self.plan = Plan { lingering: mem::take(&mut self.plan.lingering), ..plan };
            }
            Err(why) => self.fail(why),
        }
    }

    pub(crate) fn fail(&mut self, why: anyhow::Error) {
        match (&mut self.rotation, &self.report) {
            (Some(Ok(done)), _) => done.setback = Some(why),
            (Some(Err(_)), _) | (None, Some(Err(_))) => {}
            (rotation @ None, _) => *rotation = Some(Err(why)),
        }
    }

    /// Whether the key is retired here, as far as is known.
    pub fn is_done(&self, planner: &Planner<'_>) -> bool {
        self.has_executed() || planner.goal.is_done(&self.plan.live)
    }

    /// Whether the removal waits only for other members' reports.
    pub fn awaits_freeze(&self, planner: &Planner<'_>) -> bool {
        matches!(self.report, Some(Ok(_))) && planner.goal.awaits_freeze(&self.plan.live)
    }

    pub(crate) fn is_unknown(&self) -> bool {
        let is_open = |it: &Result<Done>| {
            it.as_ref().map_or_else(is_unknown, |done| done.failures().any(is_unknown))
        };
        self.results().any(is_open)
    }

    fn has_executed(&self) -> bool {
        self.rotation.as_ref().is_some_and(is_executed)
    }

    /// Those of the report, the rotation and the rejections.
    pub fn results(&self) -> impl Iterator<Item = &Result<Done>> {
        self.report.iter().chain(&self.rotation).chain(&self.rejections)
    }
}

/// It reads no pin and no chain. A report says the same of any epoch, and is of no use under another genesis.
pub async fn report(planner: &Planner<'_>, mut item: Signable) -> Result<Done> {
    planner.session.pins.check(&item.epoch, None)?;
    planner.session.sign_confirmed(&mut item)?;
    planner.session.deliver(&item).await
}

fn is_proposal(item: &Signable) -> bool {
    matches!(item.act, Act::Propose { .. })
}

fn is_executed(result: &Result<Done>) -> bool {
    result.as_ref().is_ok_and(|done| done.outcome() == Some(Outcome::Executed))
}

/// Whether somebody else's vote or report came first.
fn has_ended(why: &anyhow::Error) -> bool {
    let why = match why.downcast_ref() {
        Some(Stop::NoVoteCounted(votes)) => votes.gravest(),
        _ => why,
    };
    matches!(
        why.downcast_ref(),
        Some(Failure::Refused(Refusal::Stale { .. } | Refusal::ProposalEnded { .. }))
    )
}

/// The result of the proposal that passed, or else of the last that took a signature of ours.
async fn vote(planner: &Planner<'_>, items: Vec<Signable>) -> Option<Result<Done>> {
    let mut result: Option<Result<Done>> = None;
    for item in items {
        let latest = sign_and_submit(planner, item).await;
        result = Some(match (result, latest) {
            (_, done) if is_executed(&done) => return Some(done),
            (_, Ok(done)) if done.is_waiting() => return Some(Ok(done)),
            (Some(Ok(done)), Err(why)) => Ok(Done { setback: Some(why), ..done }),
            (Some(Err(earlier)), Err(_)) if is_unknown(&earlier) => Err(earlier),
            (_, latest) => latest,
        });
    }
    result
}

async fn sign_and_submit(planner: &Planner<'_>, mut item: Signable) -> Result<Done> {
    let session = planner.session;
    if !is_proposal(&item) {
        session.sign_confirmed(&mut item)?;
        return session.submit_one(&item).await;
    }
    let voters = session.signers()?.iter().filter(|it| item.epoch.weight_of(&it.public_key()) > 0);
    if let Some(proposer) = voters.min_by_key(|signer| signer.public_key() == planner.goal.old) {
        session.shorten_window(&mut item).await?;
        item.sign(proposer.as_ref())?;
    }
    session.submit_and_approve(&item).await
}
