//! Who could sign at a given time: the epoch that was live, and the keys of earlier ones that still counted.
//!
//! The answer may name a key that had nothing left to sign, but never omits one. It rests on the chain
//! and not on the decisions, since nothing proves that a list of those is whole.
//!
//! Slow clocks may have dated an epoch early. So it covers every date that the shard may have shown at that time.
//!
//! Release 0.1.0 did not record when it activated an epoch. Such a time is still bounded: a proposal
//! is accepted at most a day before its `submit_by_ms`, and executes by its deadline, unless it has to wait.

use crate::describe::{self, exact_time};
use crate::exit::{Stop, failure};
use crate::terminal::{indent, table};
use anyhow::Result;
use quorate_crypto::PublicKey;
use quorate_export::dates::{bounds, parse as time};
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::{Gap, GapCause};
use quorate_protocol::{EpochNumber, Link, Millis, Name, Refusal};
use serde::Serialize;
use std::{collections::HashSet, ops::RangeInclusive, sync::Arc};

const DAY_MS: Millis = 24 * 60 * 60 * 1000;

/// An instant, or a whole day in UTC. Both ends are included.
#[derive(Clone, Copy, Serialize)]
pub struct When {
    from_ms: Millis,
    until_ms: Millis,
}

impl When {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        // Every form of a time of day follows the date after a `T` or a space.
        let is_day = !text.trim().contains(['T', 't', ' ']);
        let from_ms = time(text)?;
        Ok(Self { from_ms, until_ms: from_ms + if is_day { DAY_MS - 1 } else { 0 } })
    }
}

/// What is known of the shard's history.
pub struct Past {
    pub gaps: Vec<Gap>,
    /// One from each source that has any. A bare chain has none.
    pub datings: Vec<Dating>,
    pub allow_gaps: bool,
}

#[derive(Serialize)]
pub struct Signers {
    #[serde(flatten)]
    pub when: When,
    /// The place in the chain of the epoch that was live at the end, by the recorded dates.
    #[serde(skip)]
    pub place: usize,
    /// If those were early, any epoch back to this one may have been live instead.
    earliest_epoch: EpochNumber,
    /// No uptime bounds how early they were.
    dates_on_trust: bool,
    /// The losses that `--allow-gaps` has passed over.
    gaps: Vec<Gap>,
    /// Keys that could sign although that epoch does not let them.
    earlier_keys: Vec<EarlierKey>,
}

#[derive(Serialize)]
struct EarlierKey {
    name: Name,
    key: PublicKey,
    epoch: EpochNumber,
    because: Because,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Because {
    MayHaveBeenLive,
    LiveThatDay,
    OpenDecision,
    /// A restored fleet serves its backup's epoch until it is shown the later ones, and releases before 0.8.0 did not record when that was.
    Restore,
}

impl Signers {
    /// `links` is a whole chain. `seen_live` may give a time by which an undated epoch is known to have been activated.
    pub fn of(
        links: &[Arc<Link>],
        Past { gaps, datings, allow_gaps }: &Past,
        when: When,
        seen_live: impl Fn(EpochNumber) -> Option<Millis>,
    ) -> Result<Self> {
        let losses = || gaps.iter().filter(|gap| gap.cause == GapCause::Loss);
        let lost = Vec::from_iter(
            losses().filter(|gap| overlaps(gap, &(when.from_ms..=when.until_ms))).copied(),
        );
        if let Some(gap) = lost.first().filter(|_| !allow_gaps) {
            let (committee, gap) = (links[0].epoch().committee(), describe::gap(gap));
            let summary = format!(
                "the shard may have lost or misdated the epoch that {committee} had then: {gap}; --allow-gaps answers from the chain as it is"
            );
            return Err(Stop::Undecided(summary).into());
        }
        // No epoch is activated during an outage. So the shard's time was set back over this one, which
        // may have been live already when the shard came to the time in question again.
        let was_set_back = |gap: &Gap| {
            let later = when.until_ms + 1..=gap.until_ms;
            gap.cause == GapCause::Restart
                && gap.from_ms <= when.until_ms
                && links.iter().any(|it| it.activated_ms().is_some_and(|at| later.contains(&at)))
        };
        // A loss leaves such a gap too.
        if lost.is_empty() && gaps.iter().any(was_set_back) {
            let summary =
                "the shard's time was set back, so it may have had two epochs at that time";
            return Err(Stop::Undecided(summary.into()).into());
        }
        let place = live_at(links, when.until_ms, seen_live)?;
        let live = links[place].epoch();
        let earliest = |ms| datings.iter().map(|it| it.earliest_date_ms(ms)).fold(ms, Millis::min);
        let (first_ms, last_ms) = (earliest(when.from_ms), earliest(when.until_ms + 1));
        let mut earliest_epoch = live.number();
        let (mut earlier_keys, mut named) = (Vec::new(), HashSet::new());
        // A restored fleet takes no proofs for a committee once it has rotated that itself.
        let restores = Vec::from_iter(losses().filter(|gap| {
            let has_rotated =
                |it: &Arc<Link>| (gap.until_ms + 1..=when.from_ms).contains(bounds(it).start());
            datings.is_empty() && gap.until_ms < when.until_ms && !links.iter().any(has_rotated)
        }));
        for [link, successor] in links[..=place].array_windows().rev() {
            let (epoch, retired) = (link.epoch(), bounds(successor));
            let because = if successor.activated_ms().is_some_and(|at| at >= last_ms) {
                earliest_epoch = epoch.number();
                Because::MayHaveBeenLive
            } else if when.from_ms < when.until_ms && first_ms < *retired.end() {
                Because::LiveThatDay
            } else if restores.iter().any(|gap| overlaps(gap, &retired)) {
                Because::Restore
            } else if first_ms <= retired.end().saturating_add(epoch.config().max_life_ms) {
                Because::OpenDecision
            } else {
                continue;
            };
            for member in epoch.members() {
                let (name, key) = (member.name, member.key);
                let stays =
                    live.member(&key).is_some() && (live.decides(&key) || !epoch.decides(&key));
                if !stays && named.insert(key) {
                    earlier_keys.push(EarlierKey { name, key, epoch: epoch.number(), because });
                }
            }
        }
        let vouches = |it: &Dating| when.from_ms <= it.now_ms && !it.trusts_dates_at(when.from_ms);
        let dates_on_trust = !datings.iter().any(vouches);
        Ok(Self { when, place, earliest_epoch, dates_on_trust, gaps: lost, earlier_keys })
    }

    /// It begins a sentence that goes on to describe the live epoch.
    pub fn phrase(&self) -> String {
        let is_day = self.when.from_ms < self.when.until_ms;
        let when = if is_day { "At the end of that day, in UTC," } else { "At that time" };
        match (self.earliest_epoch, self.place as EpochNumber + 1) {
            (first, last) if first == last => format!("{when} epoch {last} was live"),
            (first, last) => format!(
                "{when} any of epochs {first} to {last} may have been live. By the recorded dates, epoch {last} was live"
            ),
        }
    }

    pub fn describe_the_rest(&self) -> String {
        let row = |EarlierKey { name, key, epoch, because }: &EarlierKey| {
            let because = match because {
                Because::MayHaveBeenLive => format!("if epoch {epoch} was still live"),
                Because::LiveThatDay => format!("epoch {epoch} was live earlier that day"),
                Because::OpenDecision => format!("on any open decision of epoch {epoch}"),
                Because::Restore => format!("if a restore had put epoch {epoch} back"),
            };
            [name.to_string(), because, key.to_string()]
        };
        let mut text = String::new();
        if !self.earlier_keys.is_empty() {
            text +=
                &format!("Could also sign:\n{}", indent(&table(self.earlier_keys.iter().map(row))));
        }
        for gap in &self.gaps {
            text += &format!("An epoch may be missing or misdated: {}.\n", describe::gap(gap));
        }
        if self.dates_on_trust {
            text += "This takes the recorded dates on trust, since no uptime of that time is known here.\n";
        }
        text
    }
}

fn overlaps(gap: &Gap, times: &RangeInclusive<Millis>) -> bool {
    gap.from_ms <= *times.end() && *times.start() <= gap.until_ms
}

/// The place of the epoch that was live `at` that time.
fn live_at(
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
    let known = links[..=last].iter().rposition(was_activated);
    if known.is_none() && last == 0 {
        let summary = format!(
            "{committee} may have been founded later, since that time is not recorded here"
        );
        return Err(Stop::Undecided(summary).into());
    }
    let first = known.unwrap_or(0);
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
    let upgraded_ms = bounds(&links[2]).start() + quorate_protocol::MAX_SUBMIT_WINDOW_MS;
    assert_eq!(live_at(&links, upgraded_ms, |_| Some(upgraded_ms)).unwrap(), 2);
    assert!(live_at(&links, upgraded_ms - 1, |_| Some(upgraded_ms)).is_err());
    assert_eq!(live_at(&links[..1], 5, |_| Some(5)).unwrap(), 0);
    assert!(live_at(&links[..1], 4, |_| Some(5)).is_err(), "it may not have been founded yet");
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::dating::DateOffset;

    /// For epochs that are dated 100 and 900: the first and the last that may have been live.
    fn epochs(past: &Past, at: Millis) -> Option<(EpochNumber, usize)> {
        let chain = include_str!("../../tests/fixtures/v1/chain.json");
        let links = serde_json::from_str::<quorate_protocol::proof::Chain>(chain).unwrap().links;
        let dated = [(0, 100), (1, 900)].map(|(at, ms)| links[at].clone().dated(Some(ms)));
        let signers = Signers::of(&dated, past, When { from_ms: at, until_ms: at }, |_| None);
        signers.ok().map(|it| (it.earliest_epoch, it.place + 1))
    }

    fn with_gap(from_ms: Millis, until_ms: Millis, cause: GapCause) -> Past {
        Past {
            gaps: vec![Gap { from_ms, until_ms, cause }],
            datings: Vec::new(),
            allow_gaps: false,
        }
    }

    #[test]
    fn a_time_that_the_shard_has_had_twice_names_no_epoch() {
        let past = with_gap(200, 1000, GapCause::Restart);
        assert_eq!([150, 500, 950].map(|at| epochs(&past, at)), [Some((1, 1)), None, Some((2, 2))]);
        assert_eq!(
            epochs(&with_gap(200, 800, GapCause::Restart), 500),
            Some((1, 1)),
            "that was an outage"
        );
    }

    /// The later epoch may be the restored fleet's own, dated by a slow clock.
    #[test]
    fn a_later_epoch_within_a_loss_does_not_show_that_none_is_missing() {
        let past = with_gap(200, 1000, GapCause::Loss);
        assert_eq!(
            [150, 500, 950, 1050].map(|at| epochs(&past, at)),
            [Some((1, 1)), None, None, Some((2, 2))]
        );
        assert_eq!(epochs(&with_gap(0, 1000, GapCause::Loss), 500), None);
        assert_eq!(epochs(&Past { allow_gaps: true, ..past }, 500), Some((1, 1)));
    }

    #[test]
    fn an_epoch_that_may_have_been_dated_early_does_not_hide_the_one_before() {
        let offsets = vec![DateOffset { uptime_ms: 0, offset_ms: -300 }];
        let dating = Dating {
            now_ms: 5000,
            uptime_ms: 5000 + Dating::SLACK_MS,
            offsets,
            trusted_until_ms: 0,
        };
        let past = Past { gaps: Vec::new(), datings: vec![dating], allow_gaps: false };
        assert_eq!(
            [899, 900, 1199, 1200].map(|at| epochs(&past, at).unwrap()),
            [(1, 1), (1, 2), (1, 2), (2, 2)]
        );
    }
}
