//! Holds each history against the true time. No wrong clock and no loss excuses anything here.
//!
//! An export since the moment at which a decision was first sent must list it, whatever its date.
//! If the history lacks a decision that was acknowledged, that export must name a gap.

use crate::Summary;
use quorate_protocol::reply::{Gap, GapCause, Items};
use quorate_protocol::{Id, Millis, Name, Reply, Request};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Dates(BTreeMap<Id, Decision>);

/// Its times are true times of day.
struct Decision {
    committee: Name,
    sent_ms: Millis,
    acknowledged_ms: Option<Millis>,
    /// A restore is a known loss, which must not pass for a mere restart.
    precedes_restore: bool,
}

impl Dates {
    pub fn sending(&mut self, request: &Request, now_ms: Millis) {
        if let Request::Open(open) = request {
            let committee = open.body.committee;
            let (acknowledged_ms, precedes_restore) = (None, false);
            let decision =
                Decision { committee, sent_ms: now_ms, acknowledged_ms, precedes_restore };
            self.0.entry(open.body.id()).or_insert(decision);
        }
    }

    /// Nothing tells a fleet that has lost every disk of what it held.
    pub fn start_anew(&mut self) {
        self.0.values_mut().for_each(|it| it.acknowledged_ms = None);
    }

    pub fn note_restore(&mut self) {
        self.0.values_mut().for_each(|it| it.precedes_restore = it.acknowledged_ms.is_some());
    }

    /// # Panics
    /// If an export by this page would leave a decision out in silence.
    pub fn judge(
        &mut self,
        (request, sent_ms): (&Request, Millis),
        (reply, now_ms): (&Reply, Millis),
        summary: &mut Summary,
    ) {
        match (request, reply) {
            (Request::Open(open), Reply::Opened(opened)) => {
                let id = opened.id.as_deref().copied().unwrap_or(open.body.id());
                self.0.entry(id).and_modify(|it| _ = it.acknowledged_ms.get_or_insert(now_ms));
            }
            (Request::History { committee, after, .. }, Reply::Items(page)) => {
                let page = page.clone().received_at(now_ms);
                for (id, decision) in self.0.iter().filter(|(_, it)| it.committee == *committee) {
                    let is_due = decision.acknowledged_ms.is_some_and(|at| at < sent_ms)
                        && after.is_none_or(|after| place(&after) < place(id))
                        && page.next.is_none_or(|next| place(id) <= place(&next));
                    judge_decision(id, decision, is_due, &page, summary);
                }
            }
            _ => {}
        }
    }
}

/// In a list.
fn place(id: &Id) -> (u64, Id) {
    (id.stamp(), *id)
}

fn judge_decision(id: &Id, decision: &Decision, is_due: bool, page: &Items, summary: &mut Summary) {
    let Decision { sent_ms, precedes_restore, .. } = *decision;
    let dating = page.dating.as_ref().expect("a history has a dating");
    let earliest_ms = dating.earliest_date_ms(sent_ms);
    if let Some(view) = page.decisions.iter().find(|it| it.id == *id) {
        let date_ms = view.opened_ms;
        assert!(earliest_ms <= date_ms, "an export since {sent_ms} omits {view:?}: {dating:?}");
        summary.add("dates", "early", u64::from(date_ms + 3000 < sent_ms));
    } else if is_due {
        let is_named = |gap: &&Gap| match gap.cause {
            GapCause::Restart => !precedes_restore && gap.until_ms >= sent_ms,
            GapCause::Loss | GapCause::Retention => gap.until_ms >= sent_ms,
        };
        let Some(gap) = page.gaps.iter().find(is_named) else {
            panic!("no gap has {id}, which was sent at {sent_ms}: {:?}, {dating:?}", page.gaps)
        };
        summary.note("dates", gap.cause);
    }
}
