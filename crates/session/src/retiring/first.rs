//! What a revocation sends first: the reports, removals and vetoes of our own committees.
//!
//! A thief can found committees and open decisions by the thousand, and a stranger can invite the key
//! as often. None of that is read until these are sent, or he would choose how long a freeze waits.
//! The question is asked of the list of committees alone, and from then on none waits for another.

use super::admissions::Admission;
use super::lanes::Lanes;
use super::plan::Plan;
use super::steps::{self, Steps};
use super::waves::waves;
use super::{Planner, Question};
use crate::signing::{Done, Signable};
use crate::{IN_FLIGHT, Task};
use anyhow::Result;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt};
use quorate_protocol::{Epoch, Name, Proposals};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long a step waits for the one before, whose stragglers then follow when they can.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct First {
    /// Those of our own committees that the key had left unmarked.
    pub former: Vec<Name>,
    pub steps: BTreeMap<Name, Steps>,
    pub opposed: Vec<Admission>,
    pub opposition: Vec<Vec<Result<Done>>>,
    /// The user's answer stands for all later votes against the key, and for no other rotation.
    pub is_confirmed: bool,
    pub unexamined: Vec<anyhow::Error>,
}

impl First {
    /// What cannot be read here is left to the search of all committees, which reports it.
    pub async fn send(planner: &Planner<'_>) -> Result<Self> {
        let (mut first, goal) = (Self::default(), planner.goal);
        let own = planner.own_committees().await;
        let own = own.map_err(|why| first.unexamined.push(why)).unwrap_or_default();
        let (mut urgent, others): (Vec<_>, Vec<_>) =
            own.into_iter().filter(|it| !goal.is_done(it)).partition(|it| {
                it.holds(&goal.old) || planner.options.also_in.contains(&it.committee())
            });

        let search = stream::iter(&others).map(|it| planner.former_seat(it));
        let mut search = pin!(search.buffer_unordered(IN_FLIGHT).fuse());
        let patience = if urgent.is_empty() { Duration::MAX } else { PATIENCE };
        urgent
            .extend(first.note_former(search.as_mut().take_until(sleep(patience)).collect().await));
        first.stop(planner, urgent).await?;
        first.note_former(search.collect().await);

        // Only now, since these may be many.
        let offers = offers_of_a_seat(planner, others.iter().map(|it| it.committee()).collect());
        let found = planner.admissions_among(offers.await?, &[]).await?.found;
        let found = Vec::from_iter(found.into_iter().filter(Admission::has_votes));
        first.confirm(planner, planner.review(&[], &found))?;
        planner.sign_ahead(&Vec::from_iter(found.iter().flat_map(Admission::signables)));
        first
            .opposition
            .extend(planner.session.each(Task::Opposing, &found, |it| planner.oppose(it)).await);
        first.opposed.extend(found);
        Ok(first)
    }

    fn note_former(&mut self, searched: Vec<Result<Option<Arc<Epoch>>>>) -> Vec<Arc<Epoch>> {
        let found = searched.into_iter().map(|it| it.map_err(|why| self.unexamined.push(why)));
        let found = Vec::from_iter(found.flatten().flatten());
        self.former.extend(found.iter().map(|it| it.committee()));
        found
    }

    async fn stop(&mut self, planner: &Planner<'_>, listed: Vec<Arc<Epoch>>) -> Result<()> {
        if listed.is_empty() {
            return Ok(());
        }
        let plans = Vec::from_iter(listed.into_iter().map(|it| planner.outline(it)));
        self.confirm(planner, planner.review(&Vec::from_iter(&plans), &[]))?;
        let lanes = &Lanes::new(planner.session).await?;
        let progress = planner.session.observer.begin(Task::Signing, Some(2 * plans.len()));

        let reporting_first = plans.iter().filter(|it| planner.goal.reports_first(&it.live));
        planner.sign_ahead(reporting_first.filter_map(|it| it.report.as_ref()));
        let report = async |plan: Plan| {
            let mut steps = Steps::new(plan);
            let live = &steps.plan.live;
            if let Some(item) = steps.plan.report.take_if(|_| planner.goal.reports_first(live)) {
                steps.report =
                    Some(lanes.run(live.committee(), steps::report(planner, item)).await);
            }
            progress.advance();
            steps
        };
        let mut reporting = FuturesUnordered::from_iter(plans.into_iter().map(report));
        let mut reported = Vec::new();
        while let Ok(Some(steps)) = timeout(PATIENCE, reporting.next()).await {
            reported.push(steps);
        }

        let remove_and_oppose = async |mut steps: Steps| {
            let (name, mut opposed) = (steps.plan.live.committee(), Vec::new());
            let work = async {
                steps.resume(planner).await;
                let found = match steps.is_done(planner) {
                    true => Vec::new(),
                    false => planner.admissions_in(name).await?,
                };
                for admission in found.into_iter().filter(Admission::has_votes) {
                    let results = planner.oppose(&admission).await;
                    opposed.push((admission, results));
                }
                Ok(())
            };
            let result = lanes.run(name, work).await;
            progress.advance();
            (name, steps, opposed, result)
        };
        let all = stream::iter(reported).chain(reporting);
        let all = match planner.session.signs_in_batches() {
            true => signed_ahead(planner, lanes, all).left_stream(),
            false => all.right_stream(),
        };
        let mut all = pin!(all.map(remove_and_oppose).buffer_unordered(usize::MAX));
        while let Some((name, mut steps, opposed, result)) = all.next().await {
            result.unwrap_or_else(|why| steps.fail(why));
            self.steps.insert(name, steps);
            for (admission, results) in opposed {
                self.opposed.push(admission);
                self.opposition.push(results);
            }
        }
        Ok(())
    }

    fn confirm(&mut self, planner: &Planner<'_>, committees: usize) -> Result<()> {
        if committees > 0 && !self.is_confirmed {
            planner.reviewer.confirm(planner, Question { committees, covers_later_votes: true })?;
            self.is_confirmed = true;
        }
        Ok(())
    }

    /// Whatever fails after a signature, the retirement goes on to say what it has done.
    pub fn outlast<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        match self.is_confirmed {
            true => Ok(result.map_err(|why| self.unexamined.push(why)).unwrap_or_default()),
            false => result,
        }
    }

    /// What is left to do in a committee.
    pub async fn rest_of(&self, planner: &Planner<'_>, name: Name) -> Result<Plan> {
        let Some(steps) = self.steps.get(&name) else { return planner.plan(name).await };
        let mut plan = Plan::idle(steps.plan.live.clone());
        if !steps.is_unknown() {
            planner.add_decisions(&mut plan).await?;
        }
        Ok(plan)
    }

    /// All the steps of a committee.
    pub fn joined(&mut self, name: Name, rest: Result<Steps>) -> Result<Steps> {
        let Some(mut steps) = self.steps.remove(&name) else { return rest };
        match rest {
            Ok(rest) => {
                steps.plan.lingering = rest.plan.lingering;
                steps.rejections = rest.rejections;
            }
            Err(why) => self.unexamined.push(why.context(format!("the decisions of {name}"))),
        }
        Ok(steps)
    }
}

/// Plans each committee's removal and finds what to vote against, and has each wave of those signed at once.
fn signed_ahead(
    planner: &Planner<'_>,
    lanes: &Lanes,
    all: impl Stream<Item = Steps>,
) -> impl Stream<Item = Steps> {
    let prepare = async |mut steps: Steps| {
        let name = steps.plan.live.committee();
        let work = async {
            steps.prepare(planner).await;
            planner.admissions_in(name).await
        };
        // Those are read again after the removal, which reports any failure.
        let found = lanes.run(name, work).await.unwrap_or_default();
        (steps, Vec::from_iter(found.iter().flat_map(Admission::signables)))
    };
    waves(all.map(prepare).buffer_unordered(usize::MAX)).flat_map(
        |wave: Vec<(Steps, Vec<Signable>)>| {
            planner.sign_ahead(
                wave.iter().flat_map(|(steps, against)| steps.unsigned().chain(against)),
            );
            stream::iter(wave.into_iter().map(|(steps, _)| steps))
        },
    )
}

/// The open proposals of `committees` that would seat the key, by whichever way is quicker. The thief
/// can make the key's own list long, and under a rate a read of each committee takes long too.
async fn offers_of_a_seat(planner: &Planner<'_>, committees: BTreeSet<Name>) -> Result<Proposals> {
    let (client, old) = (planner.session.client()?, planner.goal.old);
    let by_committee = async {
        let mut open = Vec::new();
        // One at a time, which leaves most of a rate to the other way.
        for name in &committees {
            open.extend(client.proposals_of(*name, false).await.unwrap_or_default());
        }
        open
    };
    let mut proposals = tokio::select! {
        biased;
        open = by_committee => open,
        Ok(by_key) = client.proposals(Some(old), false) => by_key.proposals,
    };
    proposals.retain(|it| {
        let next = &it.proposal.body.next;
        next.holds(&old) && committees.contains(&next.committee())
    });
    Ok(Proposals { proposals, ..Proposals::default() })
}
