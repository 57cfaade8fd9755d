//! What a revocation sends first: the rotations of our own committees.
//!
//! A thief can found committees and open decisions by the thousand, and a stranger can invite the key
//! as often. None of that is read until these are sent, or he would choose how long a freeze waits.

use super::admissions::{Admission, Admissions};
use super::each;
use super::plan::{Plan, Planner};
use super::retire::{Report, carry_out, review};
use crate::describe::count;
use crate::signing::Done;
use crate::terminal;
use anyhow::Result;
use quorate_protocol::{Failure, Name, Proposals};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct First {
    /// Those of our own committees in which the key had a seat as the command began.
    pub held: Vec<Name>,
    /// Those that it had left unmarked.
    pub former: Vec<Name>,
    pub reports: BTreeMap<Name, Report>,
    pub opposed: Vec<Admission>,
    pub opposition: Vec<Vec<Result<Done>>>,
    /// The user's answer stands for all later votes against the key, and for no other rotation.
    pub is_confirmed: bool,
    pub unexamined: Vec<anyhow::Error>,
}

impl First {
    /// What cannot be read here is left to the search of all committees, which reports it.
    pub async fn send(planner: &Planner<'_>, also_in: &[Name]) -> Result<Self> {
        let mut first = Self::default();
        let own = planner.own_committees().await;
        let own = own.map_err(|why| first.unexamined.push(why)).unwrap_or_default();
        let former = planner.former_seats_among(&own).await;
        first.former = former.map_err(|why| first.unexamined.push(why)).unwrap_or_default();
        let held = own.iter().filter(|it| it.holds(&planner.old)).map(|it| it.committee());
        first.held = Vec::from_iter(BTreeSet::from_iter(held));
        let named = own.iter().map(|it| it.committee()).filter(|name| also_in.contains(name));
        let names = first.held.iter().chain(&first.former).copied().chain(named);

        let names = BTreeSet::from_iter(names);
        let plans = each("checking committees", &names, |name| planner.rotation(*name)).await;
        let (mut answering, mut silent) = (Vec::new(), Vec::new());
        for (name, plan) in names.iter().zip(&plans).filter(|it| first.held.contains(it.0)) {
            match plan.as_ref().map_err(anyhow::Error::downcast_ref) {
                Err(Some(Failure::Unknown(_))) => silent.push(*name),
                _ => answering.push(*name),
            }
        }
        let plans = Vec::from_iter(plans.into_iter().flatten());
        first.confirm(planner, review(planner, &Vec::from_iter(&plans), &[]))?;
        let reports = each("signing", plans, |plan| carry_out(planner, plan)).await;
        first.reports = reports.into_iter().map(|it| (it.plan.live.committee(), it)).collect();

        // A veto has a deadline, so it does not wait for the search either.
        for held in [answering, silent] {
            first.oppose(planner, planner.admissions_among(<_>::default(), &held).await?).await?;
        }
        // Only now, since these may be many, or on a shard that is away.
        let others = own.iter().filter(|it| !it.holds(&planner.old) && !planner.is_done(it));
        let offers = offers_of_a_seat(planner, others.map(|it| it.committee()).collect()).await?;
        first.oppose(planner, planner.admissions_among(offers, &[]).await?).await?;
        Ok(first)
    }

    async fn oppose(&mut self, planner: &Planner<'_>, admissions: Admissions) -> Result<()> {
        let found = Vec::from_iter(admissions.found.into_iter().filter(Admission::has_votes));
        self.confirm(planner, review(planner, &[], &found))?;
        self.opposition.extend(each("opposing", &found, |it| planner.oppose(it)).await);
        self.opposed.extend(found);
        Ok(())
    }

    fn confirm(&mut self, planner: &Planner<'_>, committees: usize) -> Result<()> {
        if committees > 0 && !self.is_confirmed {
            let opened =
                if planner.goal.reject_opened { ", and rejects what it opened" } else { "" };
            terminal::note(format!(
                "Without asking again, this then votes against proposals that would give the key power{opened}."
            ));
            planner.session.confirm(&format!("Sign in {}?", count(committees, "committee")))?;
            self.is_confirmed = true;
        }
        Ok(())
    }

    /// Whatever fails after a signature, the command goes on to say what it has done.
    pub fn outlast<T: Default>(&mut self, result: Result<T>) -> Result<T> {
        match self.is_confirmed {
            true => Ok(result.map_err(|why| self.unexamined.push(why)).unwrap_or_default()),
            false => result,
        }
    }

    /// What is left to do in a committee.
    pub async fn rest_of(&self, planner: &Planner<'_>, name: Name) -> Result<Plan> {
        let Some(report) = self.reports.get(&name) else { return planner.plan(name).await };
        let mut plan = Plan::idle(report.plan.live.clone());
        planner.add_decisions(&mut plan).await.map(|()| plan)
    }

    /// The one report of a committee.
    pub fn joined(&mut self, name: Name, rest: Result<Report>) -> Result<Report> {
        let Some(mut report) = self.reports.remove(&name) else { return rest };
        match rest {
            Ok(rest) => {
                report.plan.lingering = rest.plan.lingering;
                report.rejections = rest.rejections;
            }
            Err(why) => self.unexamined.push(why.context(format!("the decisions of {name}"))),
        }
        Ok(report)
    }
}

/// The open proposals of `committees` that would seat the key, by whichever way is quicker. The thief
/// can make the key's own list long, and under a rate a read of each committee takes long too.
async fn offers_of_a_seat(planner: &Planner<'_>, committees: BTreeSet<Name>) -> Result<Proposals> {
    let client = planner.session.client()?;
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
        Ok(by_key) = client.proposals(Some(planner.old), false) => by_key.proposals,
    };
    proposals.retain(|it| {
        let next = &it.proposal.body.next;
        next.holds(&planner.old) && committees.contains(&next.committee())
    });
    Ok(Proposals { proposals, ..Proposals::default() })
}
