//! What became of a signed item, key by key.

use super::{Act, Signable};
use crate::commands::not_held;
use crate::describe::{self, short};
use crate::exit::{self, Stop, Votes};
use crate::session::Session;
use crate::terminal::indent;
use anyhow::Result;
use quorate_protocol::reply::{Opened, Outcome};
use quorate_protocol::{Clearance, Id, Reply, Reports, Subject, Weight};
use serde_json::{Value, json};

/// A signed item that took effect, wholly or in part, and the last reply to it.
pub struct Done {
    pub item: Signable,
    pub reply: Reply,
    /// Empty unless several keys voted.
    pub votes: Votes,
    /// A further step that failed.
    pub setback: Option<anyhow::Error>,
}

impl Done {
    /// The decision that an open has found under its reference, in place of making one.
    pub fn first_opened(&self) -> Option<Id> {
        let Reply::Opened(Opened { id: Some(found), .. }) = &self.reply else { return None };
        Some(**found).filter(|found| self.item.item() != Some((Subject::Decision, *found)))
    }

    fn id(&self) -> Option<Id> {
        self.first_opened().or(self.item.item().map(|(_, id)| id))
    }

    pub fn json(&self) -> Value {
        let mut json = match &self.reply {
            Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => json!(tally),
            Reply::Proposal(view) => json!({
                "epoch": view.proposal.body.next.number(), "outcome": view.outcome, "tally": view.tally,
                "lock": view.lock,
            }),
            Reply::Reports(reports) => json!({
                "epoch": reports.epoch.number(), "stopped": self.has_stopped(),
                "weight": self.weight_in(reports), "stop_threshold": reports.stop_threshold,
            }),
            Reply::Ordered { roster_version } => json!({"roster_version": roster_version}),
            _ => json!({"epoch": 1, "genesis": self.item.epoch.genesis()}),
        };
        json["committee"] = json!(self.item.epoch.committee());
        if let Some(id) = self.id() {
            json["id"] = json!(id);
        }
        if let Act::Open { reference: Some(reference), .. } = &self.item.act {
            json["reference"] = json!(reference);
            json["opened_before"] = self.first_opened().is_some().into();
        }
        if let Act::Order { order, .. } = &self.item.act {
            json["order"] = json!(order);
        }
        if !self.votes.0.is_empty() {
            json["keys"] = self.votes.json();
        }
        if let Some(why) = &self.setback {
            json["failure"] = exit::to_json(why);
        }
        json
    }

    /// Ends in a newline.
    pub fn text(&self) -> String {
        let committee = self.item.epoch.committee();
        let id = self.id().map(short).unwrap_or_default();
        let headline = match (&self.reply, &self.item.act) {
            (Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally), _) => {
                format!("{committee} decision {id} is {}", describe::tally(tally))
            }
            (Reply::Proposal(view), _) => {
                format!("{committee} proposal {id} is {}", describe::standing(view))
            }
            (Reply::Reports(it), _) if it.epoch.config().frozen => {
                format!("{committee} is FROZEN, in epoch {}", it.epoch.number())
            }
            (Reply::Reports(_), _) if self.has_stopped() == Some(true) => {
                format!("{committee} has revoked the key")
            }
            (Reply::Reports(it), _) => format!(
                "{committee} has {} of the {} reports that freeze it",
                self.weight_in(it),
                it.stop_threshold
            ),
            (_, Act::Order { order, .. }) => format!("accepted: {}", super::review::order(order)),
            _ => format!("founded {committee} with genesis {}", self.item.epoch.genesis()),
        };
        let setback = self.setback.as_ref().map(|why| indent(&format!("but {why:#}")));
        let before = self
            .first_opened()
            .map(|_| indent("It was opened before, with this reference and payload."));
        format!(
            "{headline}\n{}{}{}",
            before.unwrap_or_default(),
            self.votes,
            setback.unwrap_or_default()
        )
    }

    pub fn code(&self) -> u8 {
        let setback = self.setback.as_ref().map(exit::code);
        exit::overall([0].into_iter().chain(self.votes.codes()).chain(setback))
    }

    /// Of the decision that an open has found.
    fn clearance(&self) -> Option<Clearance> {
        match (&self.reply, &self.item.act) {
            (Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally), Act::Open { .. }) => {
                tally.clearance
            }
            _ => None,
        }
    }

    /// Prints the result, and fails if any part of it did, or if an open found what can never be paid.
    pub fn print(&self, session: &Session) -> Result<()> {
        session.print(&self.json(), || self.text())?;
        // An unknown invites the same command again.
        if self.code() != exit::UNKNOWN {
            session.forget_reported();
        }
        let summary = match self.code() {
            0 => return not_held(self.clearance().filter(|it| *it == Clearance::Revoked)),
            _ if self.outcome() == Some(Outcome::Interrupted) => "its outcome is `interrupted`",
            exit::UNKNOWN => "part of this took effect, and the rest may have",
            _ => "only part of this took effect",
        };
        Err(Stop::Partly { code: self.code(), summary: summary.into() }.into())
    }

    /// For a report: whether the committee is frozen, or has revoked the key.
    pub fn has_stopped(&self) -> Option<bool> {
        let (Reply::Reports(it), Act::Report { stolen }) = (&self.reply, &self.item.act) else {
            return None;
        };
        Some(it.epoch.config().frozen || it.epoch.has_revoked(stolen))
    }

    fn weight_in(&self, reports: &Reports) -> Weight {
        let Act::Report { stolen } = &self.item.act else { return 0 };
        reports.keys.iter().find(|it| it.key.key() == Some(stolen)).map_or(0, |it| it.weight)
    }

    pub fn is_waiting(&self) -> bool {
        matches!(&self.reply, Reply::Proposal(view) if view.is_waiting())
    }

    pub fn outcome(&self) -> Option<Outcome> {
        outcome(&self.reply)
    }
}

pub fn outcome(reply: &Reply) -> Option<Outcome> {
    match reply {
        Reply::Opened(Opened { tally, .. }) | Reply::Voted(tally) => Some(tally.outcome),
        Reply::Proposal(view) => Some(view.outcome),
        _ => None,
    }
}
