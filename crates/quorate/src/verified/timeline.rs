//! Which epoch was live at a given time.
//!
//! Release 0.1.0 did not record when it activated an epoch. Such a time is still bounded: a proposal
//! is accepted at most a day before its `submit_by_ms`, and executes by its deadline.

use crate::describe::exact_time;
use crate::exit::{Stop, failure};
use anyhow::Result;
use quorate_protocol::{EpochNumber, Link, MAX_SUBMIT_WINDOW_MS, Millis, Refusal};
use std::{ops::RangeInclusive, sync::Arc};

/// The earliest and the latest time at which it can have been activated.
fn bounds(link: &Link) -> RangeInclusive<Millis> {
    match (link.activated_ms(), link) {
        (Some(at), _) => at..=at,
        (None, Link::Genesis { .. }) => 0..=Millis::MAX,
        (None, Link::Rotation { proposal, .. }) => {
            let terms = &proposal.body.terms;
            terms.submit_by_ms.saturating_sub(MAX_SUBMIT_WINDOW_MS)..=terms.deadline_ms
        }
    }
}

/// The place, in a whole chain, of the epoch that was live `at` that time. `seen_live` may give a
/// time by which an undated epoch is known to have been activated.
pub fn live_at(
    links: &[Arc<Link>],
    at: Millis,
    seen_live: impl Fn(EpochNumber) -> Option<Millis>,
) -> Result<usize> {
    let committee = links[0].epoch().committee();
    // From the end, since a shard's time can be set back: the later epoch is the one to believe.
    let last = links.iter().rposition(|link| *bounds(link).start() <= at).ok_or_else(|| {
        let founded = exact_time(*bounds(&links[0]).start());
        failure(Refusal::NoSuchCommittee)
            .context(format!("{committee} was founded later, at {founded}"))
    })?;
    let was_activated = |link: &Arc<Link>| {
        let seen = seen_live(link.epoch().number()).filter(|_| link.activated_ms().is_none());
        *bounds(link).end() <= at || seen.is_some_and(|seen| seen <= at)
    };
    let first = links[..=last].iter().rposition(was_activated).unwrap_or(0);
    if first < last {
        let (first, last) = (first + 1, last + 1);
        let summary = format!(
            "one of epochs {first} to {last} of {committee} was live then, and their times are not recorded here"
        );
        return Err(Stop::Undecided(summary).into());
    }
    Ok(last)
}

pub fn activation(link: &Link) -> String {
    link.activated_ms().map_or("not recorded".into(), exact_time)
}

#[test]
fn the_last_undated_epoch_is_live_from_when_it_was_seen_to_be() {
    let chain = include_str!("../../tests/fixtures/v1/chain.json");
    let links = serde_json::from_str::<quorate_protocol::proof::Chain>(chain).unwrap().links;
    let upgraded_ms = bounds(&links[2]).start() + MAX_SUBMIT_WINDOW_MS;
    assert_eq!(live_at(&links, upgraded_ms, |_| Some(upgraded_ms)).unwrap(), 2);
    assert!(live_at(&links, upgraded_ms - 1, |_| Some(upgraded_ms)).is_err());
    assert_eq!(live_at(&links[..1], 0, |_| None).unwrap(), 0);
}
