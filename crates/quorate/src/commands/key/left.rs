//! The ways in that the key still has, looked for anew once everything is signed.

use super::admissions::Admissions;
use super::forms::OtherForms;
use super::plan::Planner;
use crate::describe::{self, count};
use crate::exit::{self, Partly};
use anyhow::{Result, ensure};
use quorate_protocol::{Epoch, Name};
use quorate_session::Task;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub struct Left {
    pub admissions: Admissions,
    /// Committees that have admitted it since they were listed.
    pub admitted: Vec<Name>,
    /// Where it is not yet retired.
    pub unfinished: BTreeMap<Name, Arc<Epoch>>,
    pub forms: OtherForms,
}

impl Left {
    pub async fn find(planner: &Planner<'_>, planned: &[Name], seatless: &[Name]) -> Result<Self> {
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

    /// Where what a stolen key signs is still paid.
    pub fn unstopped(&self, planner: &Planner<'_>) -> Vec<Name> {
        let paying = self.unfinished.values().filter(|it| !planner.goal.is_stopped(it));
        let paying = paying.filter(|_| planner.goal.revoke).map(|it| it.committee());
        BTreeSet::from_iter(paying.chain(self.forms.unstopped())).into_iter().collect()
    }

    pub fn warnings(&self, planner: &Planner<'_>) -> String {
        let admitted =
            |name| format!("WARNING: {name} has just ADMITTED the key. Run this again.\n");
        let open = self.admissions.found.iter().map(|it| it.warning(&planner.goal));
        let mut text: String = open.chain(self.admitted.iter().map(admitted)).collect();
        let (frozen, paying): (Vec<_>, Vec<_>) = self
            .unfinished
            .values()
            .filter(|_| planner.goal.revoke)
            .partition(|it| it.config().frozen);
        let (ours, others) =
            paying.into_iter().partition(|it| planner.any_of_ours(|key| it.holds(key)));
        let paid = "What it signs there is paid until enough";
        for (epochs, standing, advice) in [
            (
                frozen,
                "the key is stopped by a freeze",
                "Revoke it before the thaw, or with it".into(),
            ),
            (ours, "WARNING: the key is NOT YET STOPPED", format!("{paid} members have run this")),
            (
                others,
                "WARNING: the key is NOT YET STOPPED",
                format!("You have no seat there. {paid} of those who do have run this"),
            ),
        ] {
            let names = Vec::<&Arc<Epoch>>::into_iter(epochs).map(|it| it.committee());
            if names.len() > 0 {
                text += &format!("{standing} in {}. {advice}.\n", describe::list(names));
            }
        }
        text + &self.forms.warnings()
    }

    /// Fails while the key can be paid, or has a way in.
    pub fn conclude(&self, planner: &Planner<'_>) -> Result<()> {
        let open = self.admissions.found.iter().filter(|it| !it.is_noise(&planner.goal));
        none_left(open.count() + self.admitted.len())?;
        let paying = self.unstopped(planner).len();
        let summary = format!("the key is not yet stopped in {}", count(paying, "committee"));
        ensure!(paying == 0, Partly { code: exit::PARTLY_DONE, summary });
        Ok(())
    }
}

pub fn none_left(ways_in: usize) -> Result<()> {
    let summary = format!("the key still has {} to a seat or to power", count(ways_in, "way"));
    ensure!(ways_in == 0, Partly { code: exit::PARTLY_DONE, summary });
    Ok(())
}
