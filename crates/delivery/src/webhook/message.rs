//! The id and the body of a delivery. Like all that a watch says, it is the server's word.

use crate::summary::{changes_in_words, proposal_in_json};
use crate::{INVITED, ROUTINE};
use anyhow::{Context, Result};
use futures_util::future::try_join;
use jiff::Timestamp;
use quorate_client::Client;
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::reply::{Cast, Change, Event, Outcome};
use quorate_protocol::{
    AlarmCause, Choice, Epoch, EpochNumber, Failure, Id, Name, Refusal, Subject, Succession,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// The field of kept news that says when the watch learnt of it.
pub const SEEN_MS: &str = "seen_ms";
/// Every other delivery waits for these reads.
const PATIENCE: Duration = Duration::from_secs(5);

/// The events among which a receiver can choose.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A decision or a proposal has opened
    Opens,
    /// One has ended
    Outcomes,
    /// Any new epoch
    Epochs,
    /// Only the epochs that freeze or thaw
    Freezes,
    /// Recoveries, waits, vetoes, and reports of stolen keys
    Alarms,
}

impl Kind {
    /// None for news that may hide an event of any kind, such as a gap.
    pub fn of(news: &Value) -> Option<Self> {
        let event = Event::deserialize(news).ok()?;
        match (event.change, event.alarm) {
            (Change::Unrecognized, _) => None,
            (Change::Reported { .. }, _) | (_, Some(_)) => Some(Self::Alarms),
            (Change::EpochActivated, _) => Some(Self::Epochs),
            (Change::Item { outcome: Outcome::Open, .. }, _) => Some(Self::Opens),
            (Change::Item { .. }, _) => Some(Self::Outcomes),
        }
    }
}

/// It is the same for every try and every watch. So it leaves out the cursor, which an event
/// that is worked out from the history has lost.
pub fn id_of(news: &Value) -> String {
    let identity = match Event::deserialize(news) {
        Ok(Event { change: Change::Unrecognized, epoch_hash, cursor, .. }) => {
            json!([epoch_hash, cursor])
        }
        Ok(Event { epoch_hash, change, alarm, .. }) => {
            let vetoes =
                alarm.filter(|it| it.cause == AlarmCause::Veto).map(|it| it.lock.veto_weight);
            json!([epoch_hash, change, alarm.map(|it| it.cause), vetoes])
        }
        Err(_) => json!([news["missing"], news["text"]]),
    };
    format!("msg_{:.32}", Hash::of(identity.to_string().as_bytes()))
}

fn type_of(news: &Value) -> String {
    let Ok(Event { change, alarm, .. }) = Event::deserialize(news) else {
        return if news["missing"].is_null() { "watch.unverified" } else { "watch.gap" }.into();
    };
    let word = |value: Value| value.as_str().expect("it is one word").to_owned();
    match (change, alarm) {
        (Change::Unrecognized, _) => "watch.unrecognized".into(),
        (Change::Reported { .. }, _) => "alarm.reported".into(),
        (_, Some(alarm)) => format!("alarm.{}", word(json!(alarm.cause))),
        (Change::EpochActivated, _) => match (news["was_frozen"] == true, news["frozen"] == true) {
            (false, true) => "epoch.frozen",
            (true, false) => "epoch.thawed",
            _ => "epoch.activated",
        }
        .into(),
        (Change::Item { subject, outcome, .. }, _) => {
            let step = if outcome == Outcome::Open { "opened" } else { "ended" };
            format!("{}.{step}", word(json!(subject)))
        }
    }
}

pub struct Writer {
    pub client: Client,
    pub key: Option<PublicKey>,
    /// Empty for all.
    pub kinds: Vec<Kind>,
}

impl Writer {
    fn wants(&self, kind: Kind) -> bool {
        self.kinds.is_empty() || self.kinds.contains(&kind)
    }

    /// Only a read of an epoch shows whether it freezes.
    pub fn may_want(&self, kind: Option<Kind>) -> bool {
        kind.is_none_or(|it| self.wants(it) || it == Kind::Epochs && self.wants(Kind::Freezes))
    }

    /// Fails if its details may be readable later. An alarm does not wait for them.
    pub async fn write(&self, mut news: Value) -> Result<Option<Value>> {
        let kind = Kind::of(&news);
        let details = match Event::deserialize(&news) {
            Ok(event) => {
                let read = tokio::time::timeout(PATIENCE, self.details(&event)).await;
                match read.context("no answer came in time").and_then(|it| Ok(it?)) {
                    Ok(details) => details,
                    Err(why) if kind == Some(Kind::Alarms) || is_gone(&why) => {
                        json!({"unread": format!("{why:#}")})
                    }
                    Err(why) => return Err(why),
                }
            }
            Err(_) => json!({}),
        };
        let leaves_freeze_alone =
            details["frozen"].is_boolean() && details["frozen"] == details["was_frozen"];
        if leaves_freeze_alone && !self.wants(Kind::Epochs) {
            return Ok(None);
        }
        let fields =
            news.as_object_mut().context("the state file holds something else than news")?;
        fields.extend(details.as_object().cloned().unwrap_or_default());
        fields.remove(ROUTINE);
        let seen_ms = fields.remove(SEEN_MS).and_then(|it| it.as_i64());
        let seen = Timestamp::from_millisecond(
            seen_ms.unwrap_or_else(|| Timestamp::now().as_millisecond()),
        )?;
        Ok(Some(json!({"type": type_of(&news), "timestamp": seen.to_string(), "data": news})))
    }

    async fn details(&self, event: &Event) -> Result<Value, Failure> {
        match event.change {
            Change::EpochActivated => self.of_epoch(event).await,
            Change::Item { subject: Subject::Decision, id, .. } => {
                self.of_decision(event, id).await
            }
            Change::Item { subject: Subject::Proposal, id, .. } => {
                self.of_proposal(event, id).await
            }
            Change::Reported { .. } | Change::Unrecognized => Ok(json!({})),
        }
    }

    async fn epoch(&self, committee: Name, number: EpochNumber) -> Result<Arc<Epoch>, Failure> {
        let page = self.client.chain_page(committee, number, 1).await?;
        Ok(page.links.first().ok_or(Refusal::NoSuchItem)?.epoch().clone())
    }

    /// A restore may have put another in its place.
    async fn named_by(&self, event: &Event) -> Result<Arc<Epoch>, Failure> {
        let epoch = self.epoch(event.committee, event.epoch).await?;
        Ok(Some(epoch).filter(|it| it.hash() == event.epoch_hash).ok_or(Refusal::NoSuchItem)?)
    }

    async fn of_epoch(&self, event: &Event) -> Result<Value, Failure> {
        let epoch = self.named_by(event).await?;
        let config = epoch.config();
        if event.epoch == 1 {
            return Ok(json!({"frozen": config.frozen, "was_frozen": false}));
        }
        let parent = self.epoch(event.committee, event.epoch - 1).await?;
        let changes = changes_in_words(&parent, &epoch);
        Ok(
            json!({"frozen": config.frozen, "was_frozen": parent.config().frozen, "changes": changes}),
        )
    }

    async fn of_decision(&self, event: &Event, id: Id) -> Result<Value, Failure> {
        let (view, epoch) =
            try_join(self.client.decision(event.committee, id), self.named_by(event)).await?;
        let jury = view.jury(&epoch).ok_or(Refusal::NoSuchItem)?;
        let voters = jury.still_needed(&view.votes).map(|it| (it.name, &it.key));
        let yet_to_vote = yet_to_vote(voters, &view.votes, view.tally.outcome == Outcome::Open);
        Ok(json!({
            "reference": view.reference, "opener": view.opener, "deadline_ms": view.deadline_ms,
            "tally": view.tally, "yet_to_vote": yet_to_vote,
            "rule": view.rule, "clauses": jury.clauses(&view.votes),
        }))
    }

    async fn of_proposal(&self, event: &Event, id: Id) -> Result<Value, Failure> {
        let (view, parent) =
            try_join(self.client.proposal(event.committee, id), self.named_by(event)).await?;
        let body = &view.proposal.body;
        let succession = Succession::of(&parent, body);
        let holders = parent.config().holders().chain(body.next.config().holders());
        let voters = holders.filter(|(_, key)| succession.has_a_say(key));
        let takes_votes = view.outcome == Outcome::Open && !view.is_waiting();
        let mut details = json!({
            "proposal": proposal_in_json(&view, &parent),
            "deadline_ms": body.terms.deadline_ms, "executes_ms": view.executes_ms(),
            "yet_to_vote": yet_to_vote(voters, &view.votes, takes_votes),
        });
        if self.key.is_some_and(|key| !parent.holds(&key)) {
            details[INVITED] = true.into();
        }
        Ok(details)
    }
}

/// Each key once, under its first name.
fn yet_to_vote<'a>(
    voters: impl Iterator<Item = (Name, &'a PublicKey)>,
    votes: &[Cast],
    takes_votes: bool,
) -> Vec<Value> {
    let verdicts = votes.iter().filter(|it| matches!(it.choice, Choice::Approve | Choice::Reject));
    let mut seen = BTreeSet::from_iter(verdicts.map(|it| it.key));
    let due = voters.filter(|(_, key)| takes_votes && seen.insert(**key));
    due.map(|(name, key)| json!({"name": name, "key": key})).collect()
}

/// Whether no later read could do better.
fn is_gone(why: &anyhow::Error) -> bool {
    use Refusal::{LimitReached, Unauthenticated};
    let may_pass = |it: &Refusal| matches!(it, LimitReached { .. } | Unauthenticated { .. });
    matches!(why.downcast_ref(), Some(Failure::Refused(refusal)) if !may_pass(refusal))
}
