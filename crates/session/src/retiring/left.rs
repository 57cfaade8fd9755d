//! The ways in that the key still has, looked for anew once everything is signed.

use super::Planner;
use super::admissions::Admissions;
use super::forms::OtherForms;
use crate::Task;
use anyhow::Result;
use quorate_protocol::{Epoch, Name};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a retirement has not achieved.
#[derive(Default)]
pub struct Left {
    /// The proposals that are still open.
    pub admissions: Admissions,
    /// Committees that have admitted it since they were listed.
    pub admitted: Vec<Name>,
    /// Where it is not yet retired.
    pub unfinished: BTreeMap<Name, Arc<Epoch>>,
    /// Where it sits in another form, which takes a retirement of its own.
    pub forms: OtherForms,
}

impl Left {
    pub(crate) async fn find(
        planner: &Planner<'_>,
        planned: &[Name],
        seatless: &[Name],
    ) -> Result<Self> {
        let (client, mut admissions) =
            (planner.session.client()?, planner.admissions(seatless).await?);
        let holders = client.committees(Some(planner.goal.old)).await?;
        admissions.unreachable.extend(holders.unreachable);
        // One that cannot be read is among the admissions that could not be examined.
        let others = planner
            .session
            .each(Task::CheckingAgain, seatless, |name| client.committee(*name))
            .await;
        let live =
            holders.epochs.into_iter().chain(others.into_iter().flatten().map(|it| it.epoch));
        let live = live.filter(|epoch| !planner.goal.is_done(epoch));
        let unfinished = BTreeMap::from_iter(live.map(|it| (it.committee(), it)));
        let admitted = unfinished.keys().filter(|name| planned.binary_search(name).is_err());
        let forms = OtherForms::find(planner).await;
        let forms = forms.map_err(|why| admissions.unexamined.push(why)).unwrap_or_default();
        admissions.unreachable.extend(&forms.unreachable);
        Ok(Self { admissions, admitted: admitted.copied().collect(), unfinished, forms })
    }

    /// How many proposals could still give the key a seat or power, or just have.
    pub fn ways_in(&self, planner: &Planner<'_>) -> usize {
        let open = self.admissions.found.iter().filter(|it| !it.is_noise(&planner.goal));
        open.count() + self.admitted.len()
    }

    /// Where what a stolen key signs is still paid.
    pub fn unstopped(&self, planner: &Planner<'_>) -> Vec<Name> {
        let paying = self.unfinished.values().filter(|it| !planner.goal.is_stopped(it));
        let paying = paying.filter(|_| planner.goal.revoke).map(|it| it.committee());
        BTreeSet::from_iter(paying.chain(self.forms.unstopped())).into_iter().collect()
    }
}
