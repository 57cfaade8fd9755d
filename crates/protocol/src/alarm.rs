//! What members must hear of in time to veto it.

use crate::ShardId;
use crate::reply::{LockView, Outcome, ProposalView};
use crate::signed::Id;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// News of a proposal that has to wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Alarm {
    /// What has happened.
    pub cause: AlarmCause,
    /// The proposal's lock, just after that.
    pub lock: LockView,
}

/// What raises an [`Alarm`].
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AlarmCause {
    /// A guardian has proposed it. Members are not asked to approve that.
    Recovery,
    /// It is approved, and its delay has begun.
    Waiting,
    /// A member has vetoed it.
    Veto,
    /// Made by a watch: it ended as `interrupted`, so it changes nothing unless it is proposed again.
    Interrupted,
}

impl LockView {
    /// The alarms that it has raised so far, with one for all its vetoes.
    pub fn alarms(self) -> impl Iterator<Item = Alarm> {
        let causes = [
            self.recovery.then_some(AlarmCause::Recovery),
            self.approved_ms.map(|_| AlarmCause::Waiting),
            (self.veto_weight > 0).then_some(AlarmCause::Veto),
        ];
        causes.into_iter().flatten().map(move |cause| Alarm { cause, lock: self })
    }
}

impl ProposalView {
    /// Every alarm that it has raised, even if it has ended since.
    pub fn alarms(&self) -> impl Iterator<Item = Alarm> + use<> {
        let interrupted = self.lock.filter(|_| self.outcome == Outcome::Interrupted);
        let interrupted = interrupted.map(|lock| Alarm { cause: AlarmCause::Interrupted, lock });
        self.lock.into_iter().flat_map(LockView::alarms).chain(interrupted)
    }
}

/// Open proposals of every shard, in the order of [`Id::stamp`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Proposals {
    /// The page's proposals.
    pub proposals: Vec<ProposalView>,
    /// Pass this as `after` for the next page. Absent on the last.
    pub next: Option<Id>,
    /// Shards whose proposals may be missing from this page.
    pub unreachable: Vec<ShardId>,
}
