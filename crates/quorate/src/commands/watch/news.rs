//! What a watch says, in words and as JSON. All of it is the server's word.

use super::pinner::Contradiction;
use super::seats::Seatless;
use crate::describe::{self, short};
use anyhow::{Context, Result};
use quorate_client::{Client, Missing};
use quorate_delivery::{INVITED, UNLISTED, proposal_in_json, proposal_in_words};
use quorate_protocol::reply::{Change, Event, Outcome, ProposalView};
use quorate_protocol::{Alarm, AlarmCause, Epoch, Id, Name, Subject};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// An alarm goes out without its proposal if that cannot be read in this time.
const PATIENCE_FOR_DETAILS: Duration = Duration::from_secs(5);

pub struct News {
    pub json: Value,
    pub text: String,
    /// It is an alarm, or may stand in the place of one. Its JSON then has the `text` too.
    pub is_urgent: bool,
    /// Present if the program is to get more than is printed.
    pub unread: Option<Box<Unread>>,
}

/// An alarm whose proposal has yet to be read.
#[derive(Clone)]
pub struct Unread {
    pub client: Client,
    pub event: Event,
    pub is_recovered: bool,
}

impl Unread {
    pub async fn read(&self) -> News {
        News::of_event(Some(&self.client), &self.event, self.is_recovered).await
    }

    pub async fn put_off(self) -> News {
        let news = News::of_event(None, &self.event, self.is_recovered).await;
        News { unread: Some(self.into()), ..news }
    }
}

impl News {
    fn new(mut json: Value, text: String, is_urgent: bool) -> Self {
        if is_urgent {
            json["text"] = text.as_str().into();
        }
        Self { json, text, is_urgent, unread: None }
    }

    pub fn of_gap(missing: &Missing) -> Self {
        let text = match missing {
            Missing::Period(gap) => format!("GAP: {}", describe::gap(gap)),
            Missing::Item { committee, subject, id } => {
                let kind = kind(*subject);
                format!("GAP: {committee}: {kind} {id} has been dropped with its outcome")
            }
        };
        Self::new(json!({"missing": missing}), text, true)
    }

    pub fn of_contradiction((committee, why): Contradiction) -> Self {
        Self::new(json!({"unverified": committee}), format!("ALARM: {committee} {why}"), true)
    }

    /// What an earlier run's program did not take.
    pub fn of_owed(json: Value) -> Self {
        let text = json["text"].as_str().unwrap_or_default().into();
        Self::new(json, text, true)
    }

    /// The same, of a committee in which the watched key has no seat.
    pub fn of_invitation(mut self, known: Seatless) -> Self {
        let (field, remark) = match known {
            Seatless::Invited => (INVITED, " [Your key is only invited there.]"),
            Seatless::Unlisted => (UNLISTED, ""),
        };
        self.json[field] = true.into();
        Self::new(self.json, self.text + remark, true)
    }

    /// With no `client`, an alarm goes without its proposal.
    pub async fn of_event(client: Option<&Client>, event: &Event, is_recovered: bool) -> Self {
        let (&Event { committee, epoch, change, alarm, .. }, mut json) = (event, json!(event));
        if is_recovered {
            json["recovered"] = true.into();
        }
        let text = match (change, alarm) {
            (Change::EpochActivated, _) => format!("{committee}: epoch {epoch} is live"),
            (Change::Reported { stolen, reporter }, _) => {
                format!("ALARM: {committee}: {stolen} is REPORTED AS STOLEN, by {reporter}")
            }
            (Change::Unrecognized, _) => format!(
                "{committee}: SOMETHING HAS HAPPENED that needs a newer release of quorate (epoch {epoch})"
            ),
            (Change::Item { id, .. }, Some(alarm)) => {
                let details = add_details(client, committee, id, alarm, &mut json).await;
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
        };
        Self::new(
            json,
            text,
            alarm.is_some() || matches!(change, Change::Unrecognized | Change::Reported { .. }),
        )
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

/// Adds who proposed what, and how it stands by now. Returns the same in words.
async fn add_details(
    client: Option<&Client>,
    committee: Name,
    id: Id,
    Alarm { cause, lock }: Alarm,
    json: &mut Value,
) -> String {
    let read = async { read(client.context("too many came at once")?, committee, id).await };
    let found = timeout(PATIENCE_FOR_DETAILS, read).await;
    let (view, parent) = match found.context("no answer came in time").flatten() {
        Ok(found) => found,
        Err(why) => {
            let due = lock.approved_ms.filter(|_| cause != AlarmCause::Interrupted);
            let due = due.map(|at| at.saturating_add(lock.delay_ms));
            json["executes_ms"] = json!(due);
            let due = due.map(|at| format!(", and was to execute at {}", describe::moment(at)));
            let (vetoes, due) = (describe::vetoes(lock), due.unwrap_or_default());
            return format!("It had {vetoes}{due}. It cannot be read now: {why:#}");
        }
    };
    json["executes_ms"] = json!(view.executes_ms());
    json["proposal"] = proposal_in_json(&view, &parent);
    let (proposer, changes) = proposal_in_words(&view, &parent);
    format!("Proposed by {proposer}: {changes}. It is {}", describe::standing(&view))
}

/// Not against the pins: an alarm must get through even if the chain looks wrong.
async fn read(client: &Client, committee: Name, id: Id) -> Result<(ProposalView, Arc<Epoch>)> {
    let view = client.proposal(committee, id).await?;
    let page = client.chain_page(committee, view.proposal.body.next.number() - 1, 1).await?;
    Ok((view, page.links.first().context("the chain lacks its epoch")?.epoch().clone()))
}
