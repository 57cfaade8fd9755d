//! Promise S: an approval's clearance is that of an epoch which was live while it was asked for.

use super::Committee;
use crate::moment::Moment;
use crate::record::{Choice, Clearance, Epoch, ItemId};
use crate::violation::{Checked, breach, require};

impl Committee {
    pub(super) fn check_clearance(
        &self,
        item: ItemId,
        shown: Option<Clearance>,
        moment: &Moment,
    ) -> Checked {
        let shown = shown.ok_or_else(|| breach!(S, "an approval comes with no clearance"))?;
        let Some(decision) = self.decisions.get(&item) else { return Ok(()) };
        let Some(jury) = &decision.jury else { return Ok(()) };
        // Not every answer lists the votes, so it may not be known just who approved.
        let fits = |live: &Epoch| {
            let ballots = &decision.item.ballots;
            let may_approve = |key| ballots.may_count((key, Choice::Approve));
            let is_short = |approves: &dyn Fn(_) -> bool| {
                jury.approvals(|key| approves(key) && !live.has_revoked(key)) < jury.threshold
            };
            let is_stolen = live.has_revoked(decision.item.terms.author);
            match shown {
                Clearance::Revoked => {
                    is_stolen
                        || jury.epoch.keys().any(|key| live.has_revoked(key) && may_approve(key))
                            && is_short(&|key| ballots.has_counted((key, Choice::Approve)))
                }
                _ => {
                    let is_revoking = || {
                        moment.header.first_level >= 7
                            && self.proposals.values().any(|it| it.surely_holds(live, moment.sent))
                    };
                    let is_due = match shown {
                        Clearance::Frozen => live.frozen || self.may_be_revoking(live, moment),
                        _ => !live.frozen && !is_revoking(),
                    };
                    is_due && (live.revoked.is_empty() || !is_stolen && !is_short(&may_approve))
                }
            }
        };
        let reported = self.chain.epochs.get(&self.chain.reported_by(moment.sent));
        let is_right = reported.is_some_and(|it| fits(it)) || self.may_be_live(moment.sent, fits);
        require!(is_right, S, "no epoch that was live meanwhile makes it {shown:?}");
        Ok(())
    }
}
