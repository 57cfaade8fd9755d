//! What became of a signed item, key by key.

use super::{Act, Signable};
use crate::error::{Votes, usage};
use quorate_protocol::reply::{Opened, Outcome};
use quorate_protocol::{Clearance, Id, Reply, Reports, Subject, Weight};

/// A signed item that took effect, wholly or in part, and the last reply to it.
pub struct Done {
    /// What was sent.
    pub item: Signable,
    /// The service's last word on it.
    pub reply: Reply,
    /// Empty unless several keys voted.
    pub votes: Votes,
    /// A further step that failed.
    pub setback: Option<anyhow::Error>,
}

impl Done {
    /// The parts of it that failed: the votes of some keys, or a further step.
    pub fn failures(&self) -> impl Iterator<Item = &anyhow::Error> {
        self.votes.failures().chain(&self.setback)
    }

    /// The decision that an open has found under its reference, in place of making one.
    pub fn first_opened(&self) -> Option<Id> {
        let Reply::Opened(Opened { id: Some(found), .. }) = &self.reply else { return None };
        Some(**found).filter(|found| self.item.item() != Some((Subject::Decision, *found)))
    }

    /// The decision or the proposal that it made, found or voted on.
    pub fn id(&self) -> Option<Id> {
        self.first_opened().or(self.item.item().map(|(_, id)| id))
    }

    /// Of the decision that an open has found.
    pub fn clearance(&self) -> Option<Clearance> {
        match (&self.reply, &self.item.act) {
            (Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally), Act::Open { .. }) => {
                tally.clearance
            }
            _ => None,
        }
    }

    /// For a report: whether the committee is frozen, or has revoked the key.
    pub fn has_stopped(&self) -> Option<bool> {
        let (Reply::Reports(it), Act::Report { stolen }) = (&self.reply, &self.item.act) else {
            return None;
        };
        Some(it.epoch.config().frozen || it.epoch.has_revoked(stolen))
    }

    /// For a report: the weight of all who have reported its key.
    pub fn weight_in(&self, reports: &Reports) -> Weight {
        let Act::Report { stolen } = &self.item.act else { return 0 };
        reports.keys.iter().find(|it| it.key.key() == Some(stolen)).map_or(0, |it| it.weight)
    }

    /// Whether its proposal is approved, and waits for vetoes.
    pub fn is_waiting(&self) -> bool {
        matches!(&self.reply, Reply::Proposal(view) if view.is_waiting())
    }

    /// A freeze or a revocation that waits has yet to stop a thief. What `key revoke` drafts, it judges itself.
    pub(super) fn stop_that_waits(&self) -> Option<anyhow::Error> {
        let (old, new) = (self.item.epoch.config(), self.item.backed()?.config());
        let is_open_to_thieves = self.is_waiting() && !old.frozen && self.item.stolen().is_none();
        let what = if new.frozen { "it is NOT YET FROZEN" } else { "the key is NOT YET REVOKED" };
        let meanwhile = match new.revoked == old.revoked {
            true => "payments go on while this waits",
            false => {
                "while this waits, only a fleet and payers that are upgraded to 0.9.0 hold its approvals"
            }
        };
        let is_recovery =
            matches!(&self.reply, Reply::Proposal(view) if view.lock.is_some_and(|it| it.recovery));
        let way_out = match is_recovery {
            true => "All that a guardian proposes waits, even a freeze: have the members run",
            false => "A freeze alone never waits: run",
        };
        (is_open_to_thieves && (new.frozen || new.revoked != old.revoked)).then(|| {
            usage(format!(
                "{what}, and {meanwhile}. {way_out} \
                 `quorate rotation propose {} --freeze`, and then propose any other changes again",
                self.item.epoch.committee()
            ))
        })
    }

    /// Where its decision or proposal stands.
    pub fn outcome(&self) -> Option<Outcome> {
        outcome(&self.reply)
    }
}

pub(super) fn outcome(reply: &Reply) -> Option<Outcome> {
    match reply {
        Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => Some(tally.outcome),
        Reply::Proposal(view) => Some(view.outcome),
        _ => None,
    }
}
