//! Answers from a newer release.
//!
//! What a member would sign is never read in part. Any other value becomes the most cautious one that
//! this release has.

use super::{without_place, write};
use crate::Error;
use crate::error::invalid;
use crate::watch::LeftOut;
use quorate_protocol::reply::{Change, DecisionView, Event, GapCause, Outcome, ProposalView};
use quorate_protocol::stream::{Outcomes, Proof};
use quorate_protocol::{Clearance, Epoch, Id, MAX_PAGE, Name, Refusal};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use std::collections::BTreeSet;

pub(super) fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body)
        .or_else(|_| serde_json::from_slice(&write(softened(body)?)))
        .map_err(unreadable)
}

/// A list does without what it cannot read, and an event becomes `unrecognized`.
pub(super) fn read_list<T: DeserializeOwned>(
    body: &[u8],
    left_out: &mut BTreeSet<LeftOut>,
) -> Result<T, Error> {
    serde_json::from_slice(body)
        .or_else(|_| serde_json::from_slice(&write(sifted(body, left_out)?)))
        .map_err(unreadable)
}

fn sifted(body: &[u8], left_out: &mut BTreeSet<LeftOut>) -> serde_json::Result<Value> {
    let mut page = softened(body)?;
    sift::<DecisionView>(&mut page, "decisions", "/committee", left_out);
    sift::<ProposalView>(&mut page, "proposals", "/proposal/body/next/committee", left_out);
    sift::<Epoch>(&mut page, "epochs", "/committee", left_out);
    for list in ["events", "alarms"] {
        for event in page.get_mut(list).and_then(Value::as_array_mut).into_iter().flatten() {
            if event.is_object() && Event::deserialize(&*event).is_err() {
                (event["change"], event["alarm"]) = (json!(Change::Unrecognized), Value::Null);
            }
        }
    }
    Ok(page)
}

fn sift<T: DeserializeOwned>(
    page: &mut Value,
    list: &str,
    committee_at: &str,
    left_out: &mut BTreeSet<LeftOut>,
) {
    let Some(list) = page.get_mut(list).and_then(Value::as_array_mut) else { return };
    list.retain(|it| {
        let Err(why) = serde_json::from_slice::<T>(&write(it)) else { return true };
        let committee = it.pointer(committee_at).and_then(|it| Name::deserialize(it).ok());
        if left_out.len() < MAX_PAGE as usize {
            left_out.insert((committee, Id::deserialize(&it["id"]).ok(), without_place(&why)));
        }
        false
    });
}

pub(super) fn unreadable(why: serde_json::Error) -> Error {
    let why = without_place(&why);
    if !["unknown field", "unknown variant", "a key is `"].iter().any(|it| why.starts_with(it)) {
        return invalid(format!("the answer is malformed: {why}"));
    }
    let reason = format!("this needs a newer release of the client: {why}");
    Error::Failure(Refusal::Unrecognized { reason }.into())
}

/// A page of the feed, and the decisions whose proofs it has had to drop.
pub(super) fn salvage(body: &[u8]) -> serde_json::Result<(Outcomes, Vec<Id>)> {
    let (mut page, mut too_new) = (softened(body)?, Vec::new());
    for list in ["endings", "withheld"] {
        for ending in page.get_mut(list).and_then(Value::as_array_mut).into_iter().flatten() {
            if ending.get_mut("proof").is_some_and(|it| replace::<Proof>(it, None)) {
                too_new.push(Id::deserialize(&ending["id"])?);
            }
        }
    }
    Ok((Outcomes::deserialize(page)?, too_new))
}

pub(super) fn softened(body: &[u8]) -> serde_json::Result<Value> {
    let mut answer = serde_json::from_slice(body)?;
    soften(&mut answer);
    Ok(answer)
}

fn soften(value: &mut Value) {
    value.as_array_mut().into_iter().flatten().for_each(soften);
    let is_gap = value.get("until_ms").is_some();
    for (name, it) in value.as_object_mut().into_iter().flatten() {
        match name.as_str() {
            "outcome" => _ = replace(it, Some(Outcome::Unrecognized)),
            "clearance" => _ = replace(it, Some(Clearance::Frozen)),
            "gap" | "other_gap" => _ = replace(it, Some(GapCause::Loss)),
            "cause" if is_gap => _ = replace(it, Some(GapCause::Loss)),
            _ => soften(it),
        }
    }
}

/// Returns whether the value was one that this release cannot read.
fn replace<T: DeserializeOwned + Serialize>(value: &mut Value, cautious: Option<T>) -> bool {
    let is_novel = Option::<T>::deserialize(&*value).is_err();
    if is_novel {
        *value = json!(cautious);
    }
    is_novel
}
