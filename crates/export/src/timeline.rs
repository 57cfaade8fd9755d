//! Who could sign at a given time: the epoch that was live, and the keys of earlier ones that still counted.
//!
//! The answer may name a key that had nothing left to sign, but never omits one. It rests on the chain
//! and not on the decisions, since nothing proves that a list of those is whole.
//!
//! Slow clocks may have dated an epoch early. So it covers every date that the shard may have shown at that time.
//!
//! Release 0.1.0 did not record when it activated an epoch. Such a time is still bounded: a proposal
//! is accepted at most a day before its `submit_by_ms`, and executes by its deadline, unless it has to wait.

use crate::AllowedGaps;
use crate::dates::{bounds, parse as time};
use quorate_crypto::PublicKey;
use quorate_protocol::dating::Dating;
use quorate_protocol::reply::{Gap, GapCause};
use quorate_protocol::{EpochNumber, Link, Millis, Name};
use serde::Serialize;
use std::{collections::HashSet, ops::RangeInclusive, sync::Arc};

const DAY_MS: Millis = 24 * 60 * 60 * 1000;

/// An instant, or a whole day in UTC. Both ends are included.
#[derive(Clone, Copy, Serialize)]
pub struct When {
    /// Its first millisecond.
    pub from_ms: Millis,
    /// Its last.
    pub until_ms: Millis,
}

impl When {
    /// A date with no time of day is the whole day.
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        // Every form of a time of day follows the date after a `T` or a space.
        let is_day = !text.trim().contains(['T', 't', ' ']);
        let from_ms = time(text)?;
        Ok(Self { from_ms, until_ms: from_ms + if is_day { DAY_MS - 1 } else { 0 } })
    }
}

/// What is known of the shard's history.
pub struct Past {
    /// Its losses and outages.
    pub gaps: Vec<Gap>,
    /// One from each source that has any. A bare chain has none.
    pub datings: Vec<Dating>,
    /// For a time that lies in these losses, the answer comes from the chain as it is.
    pub allow_gaps: AllowedGaps,
}

/// Who could sign at some time.
#[derive(Serialize)]
pub struct Signers {
    /// The time in question.
    #[serde(flatten)]
    pub when: When,
    /// The place in the chain of the epoch that was live at the end, by the recorded dates.
    #[serde(skip)]
    pub place: usize,
    /// If those were early, any epoch back to this one may have been live instead.
    pub earliest_epoch: EpochNumber,
    /// No uptime bounds how early they were.
    pub dates_on_trust: bool,
    /// The losses that [`Past::allow_gaps`] has passed over.
    pub gaps: Vec<Gap>,
    /// Keys that could sign although that epoch does not let them.
    pub earlier_keys: Vec<EarlierKey>,
}

/// A key of an earlier epoch that still counted.
#[derive(Serialize)]
pub struct EarlierKey {
    /// Its holder in that epoch.
    pub name: Name,
    /// The key.
    pub key: PublicKey,
    /// The latest such epoch.
    pub epoch: EpochNumber,
    /// Why it counted.
    pub because: Because,
}

/// Why an earlier epoch's keys counted.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Because {
    /// Its successor may have been dated early.
    MayHaveBeenLive,
    /// It was live earlier on the day in question.
    LiveThatDay,
    /// One of its decisions may still have been open.
    OpenDecision,
    /// A restored fleet serves its backup's epoch until it is shown the later ones, and releases before 0.8.0 did not record when that was.
    Restore,
}

/// Why no epoch can be named for a time.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    /// The time lies in this loss.
    #[error("the shard may have lost or misdated the epoch of that time")]
    Lost(Gap),
    /// The shard has had that time twice.
    #[error("the shard's time was set back, so it may have had two epochs at that time")]
    SetBack,
    /// The committee did not exist before this.
    #[error("the committee was founded later")]
    FoundedLater(Millis),
    /// The time of the founding is not recorded.
    #[error("the committee may have been founded later")]
    FoundingUndated,
    /// The first and the last of the epochs that may have been live, whose times are not recorded.
    #[error("one of epochs {0} to {1} was live then")]
    Undated(EpochNumber, EpochNumber),
}

impl Signers {
    /// `links` is a whole chain. `seen_live` may give a time by which an undated epoch is known to have been activated.
    pub fn of(
        links: &[Arc<Link>],
        Past { gaps, datings, allow_gaps }: &Past,
        when: When,
        seen_live: impl Fn(EpochNumber) -> Option<Millis>,
    ) -> Result<Self, Unanswered> {
        let losses = || gaps.iter().filter(|gap| gap.cause == GapCause::Loss);
        let lost = Vec::from_iter(
            losses().filter(|gap| overlaps(gap, &(when.from_ms..=when.until_ms))).copied(),
        );
        if let Some(gap) =
            lost.iter().filter(|it| !allow_gaps.covers(it)).max_by_key(|it| it.until_ms)
        {
            return Err(Unanswered::Lost(*gap));
        }
        // No epoch is activated during an outage. So the shard's time was set back over this one, which
        // may have been live already when the shard came to the time in question again.
        let was_set_back = |gap: &Gap| {
            let later = when.until_ms + 1..=gap.until_ms;
            gap.cause == GapCause::Restart
                && gap.from_ms <= when.until_ms
                && links.iter().any(|it| it.activated_ms().is_some_and(|at| later.contains(&at)))
        };
        // The end of any restart moves later with each outage, but then no date has fallen back.
        let may_be_ahead = |it: &Dating| {
            it.trusts_dates_at(when.until_ms)
                || it.latest_date_ms(when.until_ms, it.now_ms) > when.until_ms
        };
        let may_be_ahead = datings.is_empty() || datings.iter().any(may_be_ahead);
        // A loss leaves such a gap too.
        if lost.is_empty() && may_be_ahead && gaps.iter().any(was_set_back) {
            return Err(Unanswered::SetBack);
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
}

fn overlaps(gap: &Gap, times: &RangeInclusive<Millis>) -> bool {
    gap.from_ms <= *times.end() && *times.start() <= gap.until_ms
}

/// The place of the epoch that was live `at` that time.
fn live_at(
    links: &[Arc<Link>],
    at: Millis,
    seen_live: impl Fn(EpochNumber) -> Option<Millis>,
) -> Result<usize, Unanswered> {
    // From the end, since a shard's time can be set back: the later epoch is the one to believe.
    let last = links
        .iter()
        .rposition(|link| *bounds(link).start() <= at)
        .ok_or_else(|| Unanswered::FoundedLater(*bounds(&links[0]).start()))?;
    let was_activated = |link: &Arc<Link>| {
        let seen = seen_live(link.epoch().number()).filter(|_| link.activated_ms().is_none());
        *bounds(link).end() <= at || seen.is_some_and(|seen| seen <= at)
    };
    let known = links[..=last].iter().rposition(was_activated);
    if known.is_none() && last == 0 {
        return Err(Unanswered::FoundingUndated);
    }
    let first = known.unwrap_or(0);
    if first < last {
        return Err(Unanswered::Undated(first as EpochNumber + 1, last as EpochNumber + 1));
    }
    Ok(last)
}

#[test]
fn the_last_undated_epoch_is_live_from_when_it_was_seen_to_be() {
    let chain = include_str!("../../quorate/tests/fixtures/v1/chain.json");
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
        let chain = include_str!("../../quorate/tests/fixtures/v1/chain.json");
        let links = serde_json::from_str::<quorate_protocol::proof::Chain>(chain).unwrap().links;
        let dated = [(0, 100), (1, 900)].map(|(at, ms)| links[at].clone().dated(Some(ms)));
        let signers = Signers::of(&dated, past, When { from_ms: at, until_ms: at }, |_| None);
        signers.ok().map(|it| (it.earliest_epoch, it.place + 1))
    }

    fn with_gap(from_ms: Millis, until_ms: Millis, cause: GapCause) -> Past {
        Past {
            gaps: vec![Gap { from_ms, until_ms, cause }],
            datings: Vec::new(),
            allow_gaps: AllowedGaps::default(),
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
        assert_eq!(epochs(&Past { allow_gaps: AllowedGaps::ALL, ..past }, 500), Some((1, 1)));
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
        let past =
            Past { gaps: Vec::new(), datings: vec![dating], allow_gaps: AllowedGaps::default() };
        assert_eq!(
            [899, 900, 1199, 1200].map(|at| epochs(&past, at).unwrap()),
            [(1, 1), (1, 2), (1, 2), (2, 2)]
        );
    }
}
