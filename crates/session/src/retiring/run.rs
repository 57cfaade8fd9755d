//! A whole retirement, in the order that gives a thief the least time.

use super::first::First;
use super::{
    Admission, Admissions, Drafted, Left, OtherForms, Plan, Planner, Question, Retired, Steps,
};
use crate::Task;
use crate::error::usage;
use crate::signing::{Signable, Signing};
use anyhow::{Result, ensure};
use quorate_protocol::{Name, ShardId};
use std::collections::{BTreeSet, HashSet};
use std::mem;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// What is left to do everywhere, once whatever is urgent has been sent.
struct Survey {
    /// In order, and each with a plan.
    names: Vec<Name>,
    plans: Vec<Result<Plan>>,
    /// Those of them in which the key has no seat now.
    seatless: Vec<Name>,
    opposed: Vec<Admission>,
    unopposed: Vec<Admission>,
    /// In how many committees there is something to sign.
    signing: usize,
    unreachable: BTreeSet<ShardId>,
    unexamined: Vec<anyhow::Error>,
    unverified_proposals: Vec<anyhow::Error>,
    is_scoped: bool,
}

impl Planner<'_> {
    /// Signs and sends all that our keys can. It waits up to `wait` for others' reports to freeze a
    /// committee, so as to sign the removal too. Once anything is signed, it returns what was done.
    pub async fn carry_out(&self, wait: Duration) -> Result<Retired> {
        ensure!(self.signing() == Signing::Now, usage("this retirement was planned for a file"));
        let mut first = if self.goal.revoke { First::send(self).await? } else { First::default() };
        let Survey {
            names,
            mut plans,
            seatless,
            mut opposed,
            signing,
            mut unreachable,
            mut unexamined,
            is_scoped,
            ..
        } = self.survey(&mut first, &BTreeSet::new()).await?;
        let question = Question { committees: signing, covers_later_votes: false };
        let mut is_declined = false;
        if signing > 0 && !first.is_confirmed {
            self.reviewer.confirm(self, question)?;
        } else if plans.iter().flatten().any(Plan::rotates)
            && self.reviewer.confirm(self, question).is_err()
        {
            is_declined = true;
            opposed.clear();
        }
        if !is_declined && self.session.signs_in_batches() {
            let planned = Vec::from_iter(plans.iter_mut().flatten());
            self.session.each(Task::CheckingCommittees, planned, |it| self.fix_terms(it)).await;
            let against = Vec::from_iter(opposed.iter().flat_map(Admission::signables));
            self.sign_ahead(plans.iter().flatten().flat_map(Plan::items).chain(&against));
        }
        let opposition = self.session.each(Task::Opposing, &opposed, |it| self.oppose(it)).await;
        let results = self
            .session
            .each(Task::Signing, plans, async |plan| match is_declined {
                true => Ok(Steps::declined(plan?)),
                false => Ok(Steps::carry_out(self, plan?).await),
            })
            .await;
        let mut results =
            Vec::from_iter(names.iter().zip(results).map(|(name, it)| first.joined(*name, it)));
        await_freezes(self, &mut results, wait).await;
        unexamined.append(&mut first.unexamined);
        let opposition =
            first.opposed.iter().zip(first.opposition).chain(opposed.iter().zip(opposition));
        let opposition = Vec::from_iter(
            opposition.flat_map(|(it, all)| all.into_iter().map(|vote| (it.committee(), vote))),
        );
        // What was done is returned even if this fails.
        let left = Left::find(self, &names, &seatless).await.unwrap_or_else(|why| Left {
            admissions: Admissions { unexamined: vec![why], ..<_>::default() },
            ..<_>::default()
        });
        unreachable.extend(&left.admissions.unreachable);
        let unreachable = Vec::from_iter(unreachable);
        let committees = names.into_iter().zip(results).collect();
        Ok(Retired { committees, opposition, left, unreachable, unexamined, is_scoped })
    }

    /// The reports alone, for a file that freezes the key's committees. It reads only the list of the
    /// key's seats, so that nothing else a thief does can delay it.
    pub async fn draft_reports(&self) -> Result<Vec<Signable>> {
        let client = self.session.client()?;
        let mut listed = client.committees(Some(self.goal.old)).await?.epochs;
        let named = self
            .session
            .each(Task::CheckingCommittees, &self.options.also_in, |name| client.committee(*name))
            .await;
        listed.extend(named.into_iter().flatten().map(|it| it.epoch));
        let mut filed = BTreeSet::new();
        let plans = listed.into_iter().map(|it| self.outline(it));
        let plans = plans.filter(|it| it.report.is_some() && filed.insert(it.live.committee()));
        let plans = Vec::from_iter(plans);
        self.review(&Vec::from_iter(&plans), &[]);
        Ok(plans.into_iter().filter_map(|it| it.report).collect())
    }

    /// All that is to be signed, but for the [reports](Self::draft_reports) that are `filed` already.
    pub async fn draft(&self, filed: &[Signable]) -> Result<Drafted> {
        let filed = filed.iter().map(|it| it.epoch.committee()).collect();
        let found = self.survey(&mut First::default(), &filed).await?;
        let votes = found.plans.iter().flatten().flat_map(Plan::items).cloned();
        let mut items =
            Vec::from_iter(found.opposed.iter().flat_map(Admission::signables).chain(votes));
        if self.goal.revoke {
            items.iter_mut().for_each(Signable::mark_as_part_of_revocation);
        }
        // Only then, since release 0.8.0 cannot sign a file that has this field.
        if self.goal.revoke && items.iter().all(|it| it.stolen().is_none()) {
            items.iter_mut().for_each(|it| it.against = Some(self.goal.old));
        }
        Ok(Drafted {
            items,
            committees: found.names.into_iter().zip(found.plans).collect(),
            unopposed: found.unopposed,
            unreachable: found.unreachable,
            unexamined: found.unverified_proposals.into_iter().chain(found.unexamined).collect(),
            is_scoped: found.is_scoped,
        })
    }

    /// What is left of a revocation once its file has been submitted. `named` are that file's committees.
    /// The others are searched too, since the job may have a second file, or the first may have lost items.
    /// It also says whether the credential's scope hides some committees.
    pub async fn left_by_file(&self, named: &BTreeSet<Name>) -> Result<(Left, bool)> {
        let former = self.former_seats_anywhere().await;
        let names = Vec::from_iter(named | &BTreeSet::from_iter(former.names));
        let mut left = Left::find(self, &names, &names).await?;
        left.admitted.clear();
        left.admissions.unexamined.extend(former.unexamined);
        left.admissions.unreachable.extend(former.unreachable);
        let is_scoped = self.session.is_scoped(self.goal.old, &left.admissions.unreachable).await?;
        Ok((left, is_scoped))
    }

    /// The seats that a draft leaves out, since the key has another form there. It lists every committee.
    pub async fn other_forms(&self) -> Result<OtherForms> {
        OtherForms::find(self).await
    }

    async fn survey(&self, first: &mut First, filed: &BTreeSet<Name>) -> Result<Survey> {
        let (Self { session, goal, .. }, old, also_in) =
            (self, self.goal.old, &self.options.also_in[..]);
        let client = session.client()?;
        // In this order, a proposal that executes meanwhile is found as one or the other.
        let mut admissions = first.outlast(self.admissions(&[]).await)?;
        let holders = client.committees(Some(old)).await.map(|it| (it.epochs, it.unreachable));
        let (holders, unlisted) = first.outlast(holders.map_err(Into::into))?;
        // No failure of these may keep the key from being retired where it sits.
        let mut unexamined = mem::take(&mut first.unexamined);
        let mut former = mem::take(&mut first.former);
        let mut unsearched = Vec::new();
        if goal.revoke {
            let found = self.former_seats_anywhere().await;
            former.extend(found.names);
            unexamined.extend(found.unexamined);
            unsearched = found.unreachable;
        }
        let is_scoped = session.is_scoped(old, &unlisted).await;
        let is_scoped = is_scoped.map_err(|why| unexamined.push(why)).unwrap_or_default();
        let revoked = self.left_to_reject().await.map_err(|why| unexamined.push(why));
        let seatless = [&former, &revoked.unwrap_or_default(), also_in].concat();
        let seatless = Vec::from_iter(BTreeSet::from_iter(seatless));
        // Otherwise they are looked for once everything is signed.
        if self.signing() == Signing::ByFile && !seatless.is_empty() {
            admissions = self.admissions(&seatless).await?;
        }

        let unreachable =
            BTreeSet::from_iter([unlisted, unsearched, admissions.unreachable].concat());
        let tried = HashSet::<_>::from_iter(first.opposed.iter().map(Admission::id));
        admissions.found.retain(|it| !tried.contains(&it.id()));
        let (opposed, unopposed): (Vec<_>, Vec<_>) =
            admissions.found.into_iter().partition(Admission::has_votes);
        let names = holders.iter().map(|epoch| epoch.committee());
        let names = names.chain(first.steps.keys().copied());
        let names = Vec::from_iter(BTreeSet::from_iter(names.chain(seatless.iter().copied())));
        let mut plans = self
            .session
            .each(Task::CheckingCommittees, &names, |name| first.rest_of(self, *name))
            .await;
        for plan in plans.iter_mut().flatten().filter(|it| filed.contains(&it.live.committee())) {
            (plan.report, plan.warnings) = (None, Vec::new());
        }
        let signing = self.review(&plans.iter().flatten().collect::<Vec<_>>(), &opposed);
        let unverified_proposals = admissions.unexamined;
        Ok(Survey {
            names,
            plans,
            seatless,
            opposed,
            unopposed,
            signing,
            unreachable,
            unexamined,
            unverified_proposals,
            is_scoped,
        })
    }
}

/// A removal names the frozen epoch, so it can be signed only once the last report has come.
async fn await_freezes(planner: &Planner<'_>, all: &mut [Result<Steps>], wait: Duration) {
    let began = Instant::now();
    loop {
        let all = all.iter_mut().flatten();
        let mut waiting = Vec::from_iter(all.filter(|it| it.awaits_freeze(planner)));
        if waiting.is_empty() || began.elapsed() >= wait {
            return;
        }

        let progress = planner.session.observer.begin(Task::AwaitingReports(waiting.len()), None);
        tokio::time::sleep(LOOK_EVERY).await;
        let own = planner.own_committees().await.unwrap_or_default();
        let stopped = own.iter().filter(|it| planner.goal.is_stopped(it));
        let stopped = HashSet::<_>::from_iter(stopped.map(|it| it.committee()));
        waiting.retain(|it| stopped.contains(&it.plan.live.committee()));
        drop(progress);
        if planner.session.signs_in_batches() {
            let prepare = async |it: &mut &mut Steps| it.prepare(planner).await;
            planner.session.each(Task::CheckingCommittees, &mut waiting, prepare).await;
            planner.sign_ahead(waiting.iter().flat_map(|it| it.unsigned()));
        }
        planner.session.each(Task::Signing, waiting, |it| it.resume(planner)).await;
    }
}
