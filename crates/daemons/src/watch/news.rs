//! What a watch says, in words and as JSON. All of it is the server's word.

use super::Audience;
use super::pinner::Contradiction;
use super::seats::Seatless;
use anyhow::{Context, Result};
use quorate_client::{Client, Missing};
use quorate_delivery::{INVITED, UNLISTED, proposal_in_json};
use quorate_protocol::reply::{Change, Event, ProposalView};
use quorate_protocol::{Alarm, AlarmCause, Epoch, Id, Millis, Name};
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// An alarm goes out without its proposal if that cannot be read in this time.
const PATIENCE_FOR_DETAILS: Duration = Duration::from_secs(5);

/// One piece of news, for an [`Audience`] to put in words.
#[derive(Clone, Copy)]
pub enum Story<'a> {
    /// Something has happened in a committee.
    Event {
        /// What the service told.
        event: &'a Event,
        /// Present if it is an alarm about a proposal.
        details: Option<&'a Details>,
        /// The committee only invites the watched key, as any stranger's can.
        is_invited: bool,
    },
    /// Some outcomes cannot be recovered.
    Gap(&'a Missing),
    /// A committee's chain does not verify, for this reason.
    Unverified(Name, &'a str),
}

/// What is known of the proposal that has raised an alarm.
pub enum Details {
    /// It was read in time.
    Read {
        /// How it stands by now.
        view: Box<ProposalView>,
        /// The epoch that it would replace.
        parent: Arc<Epoch>,
    },
    /// The alarm goes out without it.
    Unread {
        /// When it was to execute, by the alarm alone.
        executes_ms: Option<Millis>,
        /// What kept it from being read.
        why: anyhow::Error,
    },
}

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
    pub async fn read(&self, audience: &dyn Audience) -> News {
        News::of_event(audience, Some(&self.client), &self.event, self.is_recovered, None).await
    }

    pub async fn put_off(self, audience: &dyn Audience) -> News {
        let news = News::of_event(audience, None, &self.event, self.is_recovered, None).await;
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

    pub fn of_gap(audience: &dyn Audience, missing: &Missing) -> Self {
        let text = audience.words(Story::Gap(missing));
        Self::new(json!({"missing": missing}), text, true)
    }

    pub fn of_contradiction(audience: &dyn Audience, (committee, why): Contradiction) -> Self {
        Self::new(
            json!({"unverified": committee}),
            audience.words(Story::Unverified(committee, &why)),
            true,
        )
    }

    /// What an earlier run's program did not take.
    pub fn of_owed(json: Value) -> Self {
        let text = json["text"].as_str().unwrap_or_default().into();
        Self::new(json, text, true)
    }

    /// With no `client`, an alarm goes without its proposal.
    pub async fn of_event(
        audience: &dyn Audience,
        client: Option<&Client>,
        event: &Event,
        is_recovered: bool,
        seatless: Option<Seatless>,
    ) -> Self {
        let (&Event { committee, change, alarm, .. }, mut json) = (event, json!(event));
        if is_recovered {
            json["recovered"] = true.into();
        }
        let details = match (change, alarm) {
            (Change::Item { id, .. }, Some(alarm)) => {
                Some(add_details(client, committee, id, alarm, &mut json).await)
            }
            _ => None,
        };
        let is_invited = matches!(seatless, Some(Seatless::Invited));
        if seatless.is_some() {
            json[if is_invited { INVITED } else { UNLISTED }] = true.into();
        }
        let text = audience.words(Story::Event { event, details: details.as_ref(), is_invited });
        Self::new(
            json,
            text,
            alarm.is_some() || matches!(change, Change::Unrecognized | Change::Reported { .. }),
        )
    }
}

/// Adds who proposed what, and how it stands by now. Returns the same for its words.
async fn add_details(
    client: Option<&Client>,
    committee: Name,
    id: Id,
    Alarm { cause, lock }: Alarm,
    json: &mut Value,
) -> Details {
    let read = async { read(client.context("too many came at once")?, committee, id).await };
    let found = timeout(PATIENCE_FOR_DETAILS, read).await;
    let (view, parent) = match found.context("no answer came in time").flatten() {
        Ok(found) => found,
        Err(why) => {
            let due = lock.approved_ms.filter(|_| cause != AlarmCause::Interrupted);
            let due = due.map(|at| at.saturating_add(lock.delay_ms));
            json["executes_ms"] = json!(due);
            return Details::Unread { executes_ms: due, why };
        }
    };
    json["executes_ms"] = json!(view.executes_ms());
    json["proposal"] = proposal_in_json(&view, &parent);
    Details::Read { view: view.into(), parent }
}

/// Not against the pins: an alarm must get through even if the chain looks wrong.
async fn read(client: &Client, committee: Name, id: Id) -> Result<(ProposalView, Arc<Epoch>)> {
    let view = client.proposal(committee, id).await?;
    let page = client.chain_page(committee, view.proposal.body.next.number() - 1, 1).await?;
    Ok((view, page.links.first().context("the chain lacks its epoch")?.epoch().clone()))
}
