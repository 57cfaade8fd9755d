//! What a watch says, in words.

use crate::describe::{self, short};
use crate::terminal;
use anyhow::Result;
use quorate_client::Missing;
use quorate_daemons::watch::{Audience, Details, Story};
use quorate_delivery::proposal_in_words;
use quorate_protocol::reply::{Change, Event, Outcome};
use quorate_protocol::{Alarm, AlarmCause, Subject};
use serde_json::Value;

pub struct Screen {
    pub as_json: bool,
}

impl Audience for Screen {
    fn words(&self, story: Story<'_>) -> String {
        match story {
            Story::Event { event, details, is_invited } => {
                of_event(event, details)
                    + if is_invited { " [Your key is only invited there.]" } else { "" }
            }
            Story::Gap(missing) => of_gap(missing),
            Story::Unverified(committee, why) => format!("ALARM: {committee} {why}"),
        }
    }

    fn tell(&self, json: &Value, text: &str) -> Result<()> {
        if self.as_json { terminal::print_json(json) } else { terminal::print(text) }
    }

    fn note(&self, text: &str) {
        terminal::note(text);
    }

    /// To standard error, since standard output is for the events alone.
    fn relay(&self, output: &[u8]) {
        terminal::note_trusted(output);
    }
}

fn of_gap(missing: &Missing) -> String {
    match missing {
        Missing::Period(gap) => format!("GAP: {}", describe::gap(gap)),
        Missing::Reports { committee, epoch } => format!(
            "ALARM: {committee}: epoch {epoch} has PARDONED OR REVOKED A KEY, and reports of its theft may have been missed; see `quorate committee history {committee}`"
        ),
        Missing::Item { committee, subject, id } => {
            let kind = kind(*subject);
            format!("GAP: {committee}: {kind} {id} has been dropped with its outcome")
        }
    }
}

fn of_event(
    &Event { committee, epoch, change, alarm, .. }: &Event,
    details: Option<&Details>,
) -> String {
    match (change, alarm) {
        (Change::EpochActivated, _) => format!("{committee}: epoch {epoch} is live"),
        (Change::Reported { stolen, reporter }, _) => {
            format!("ALARM: {committee}: {stolen} is REPORTED AS STOLEN, by {reporter}")
        }
        (Change::Unrecognized, _) => format!(
            "{committee}: SOMETHING HAS HAPPENED that needs a newer release of quorate (epoch {epoch})"
        ),
        (Change::Item { id, .. }, Some(alarm)) => {
            let details = details.map(|it| of_proposal(it, alarm)).unwrap_or_default();
            format!("ALARM: {committee} proposal {} {} {details}", short(id), headline(alarm))
        }
        (Change::Item { subject, id, outcome }, None) => {
            let (kind, caveat) = (kind(subject), describe::caveat(outcome));
            let what = match outcome {
                Outcome::Open => "opened".into(),
                ended => format!("is {ended}"),
            };
            format!("{committee}: {kind} {} {what} (epoch {epoch}){caveat}", short(id))
        }
    }
}

fn kind(subject: Subject) -> &'static str {
    if subject == Subject::Decision { "decision" } else { "proposal" }
}

fn headline(Alarm { cause, lock }: Alarm) -> &'static str {
    match cause {
        AlarmCause::Recovery => "is a RECOVERY by the guardians.",
        AlarmCause::Waiting if lock.recovery => "is an APPROVED RECOVERY.",
        AlarmCause::Waiting => "is an APPROVED rotation.",
        AlarmCause::Veto => "has a new VETO.",
        AlarmCause::Interrupted => "was INTERRUPTED, and will not execute.",
    }
}

fn of_proposal(details: &Details, alarm: Alarm) -> String {
    match details {
        Details::Read { view, parent } => {
            let (proposer, changes) = proposal_in_words(view, parent);
            format!("Proposed by {proposer}: {changes}. It is {}", describe::standing(view))
        }
        Details::Unread { executes_ms, why } => {
            let due =
                executes_ms.map(|at| format!(", and was to execute at {}", describe::moment(at)));
            let (vetoes, due) = (describe::vetoes(alarm.lock), due.unwrap_or_default());
            format!("It had {vetoes}{due}. It cannot be read now: {why:#}")
        }
    }
}
