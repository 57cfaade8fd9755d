//! Of which time an export holds every decision.

use crate::dates::{self, exact_time, is_certain};
use crate::payments::payable;
use crate::{AllowedGaps, Entry, Refused};
use anyhow::{Result, bail};
use quorate_client::{Client, now_ms};
use quorate_crypto::PublicKey;
use quorate_protocol::dating::Dating;
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::{Gap, GapCause, Items, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Selection};
use quorate_protocol::{Epoch, Failure, Id, Millis, Name, Reference, Refusal, Topic};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, path::Path};

/// What an export is asked for.
pub(super) struct Period {
    /// Both are true times.
    since_ms: Millis,
    until_ms: Millis,
    /// The dates that a decision of the period may have.
    pub dates: Range<Millis>,
    /// After an earlier export: the kinds of gap that there have been since.
    missed: Option<Vec<GapCause>>,
    /// That export, if it holds what the retention has taken of this period.
    pub kept_by: Option<Coverage>,
}

impl Period {
    /// `page` is any of the history that was read after the export began.
    pub fn of(asked: Range<Millis>, page: &Items) -> Self {
        let since_ms = asked.start;
        let first_ms = page.dating.as_ref().map_or(since_ms, |it| it.earliest_date_ms(since_ms));
        let dates = first_ms..end_of_dates(asked.end, page);
        Self { since_ms, until_ms: asked.end, dates, missed: None, kept_by: None }
    }

    /// By the place that `previous` has in the shard's lineage, so no outage or older loss matters.
    pub async fn after(
        asked: Range<Millis>,
        page: &Items,
        previous: Coverage,
        client: &Client,
        committee: Name,
    ) -> Result<Self> {
        let Some(bookmark) = previous.bookmark.as_deref() else {
            let since = exact_time(asked.start);
            bail!(Refused::Usage(format!(
                "an export by a release before 0.8.0 has no bookmark; pass --since {since}"
            )));
        };
        let place = Bookmark { time_ms: asked.start, ..*bookmark };
        let located = client.locate(Topic::Committee(committee), place).await?;
        // Any other gap that it names had ended by its place.
        let (hold, since_ms) = match previous.complete_from_ms {
            Gap::END_UNKNOWN_MS.. => (Some(GapCause::Loss), asked.start),
            from_ms => (None, from_ms.max(asked.start)),
        };
        let is_kept = located.gap == Some(GapCause::Retention)
            && previous.has_all_that_is_dropped(client, committee).await?;
        let missed = Some(hold.into_iter().chain(located.gap.filter(|_| !is_kept)).collect());
        // If its generation is lost, the shard goes by an ancestor's end, at which older decisions were open.
        let dates = located.from_ms.min(asked.start)..end_of_dates(asked.end, page);
        Ok(Self {
            since_ms,
            until_ms: asked.end,
            dates,
            missed,
            kept_by: is_kept.then_some(previous),
        })
    }

    fn has(&self, gap: &Gap) -> bool {
        let since_ms = if is_certain(gap) { self.since_ms } else { self.dates.start };
        let overlaps = gap.from_ms < self.dates.end && gap.until_ms >= since_ms;
        match self.missed.as_ref().filter(|_| is_certain(gap)) {
            // The lineage tells only of the gravest cause.
            Some(missed) => {
                missed.contains(&gap.cause) || overlaps && missed.contains(&GapCause::Loss)
            }
            None => overlaps,
        }
    }
}

/// What opened before `until_ms` while most clocks were fast is dated after it.
fn end_of_dates(until_ms: Millis, page: &Items) -> Millis {
    page.dating.as_ref().map_or(until_ms, |it| it.latest_date_ms(until_ms, now_ms()))
}

/// The opening times of which an export holds every decision, on the service's word.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coverage {
    complete_from_ms: Millis,
    /// Not included. It is no later than the opening of any decision that had yet to end, or whose
    /// epoch the export lacks, so that an export which starts here has its outcome.
    pub(super) complete_until_ms: Millis,
    /// The history's gaps within the period that was asked for.
    pub gaps: Vec<Gap>,
    /// Those outside it. This and the dating are for `verify --at`. Releases before 0.8.0 wrote nothing from here on.
    #[serde(default)]
    pub other_gaps: Vec<Gap>,
    /// How early the shard's dates may be.
    pub dating: Option<Dating>,
    /// Where the shard was when the export began, for `--after`.
    pub(super) bookmark: Option<Box<Bookmark>>,
    /// If it was read from an export: the proposals that were open, and any `--until` that cut a decision off.
    #[serde(skip)]
    open_proposals: Vec<Id>,
    #[serde(skip)]
    asked_until_ms: Option<Millis>,
    /// Likewise, the approvals of a vault whose payments it does not mark as final.
    #[serde(skip)]
    unsettled: BTreeSet<Reference>,
    /// Likewise, the references that each key of a gate has vouched for.
    #[serde(skip)]
    vouched: BTreeMap<PublicKey, BTreeSet<Reference>>,
}

impl Coverage {
    pub(super) fn of(period: &Period, page: &Items) -> Self {
        let (mut gaps, other_gaps): (Vec<Gap>, _) = page.gaps.iter().partition(|it| period.has(it));
        // Only the earlier export shows this rollback, which the shard took for a restart.
        let is_lost = period.missed.as_ref().is_some_and(|it| it.contains(&GapCause::Loss));
        if is_lost
            && !gaps.iter().any(|it| it.cause == GapCause::Loss && it.until_ms >= period.since_ms)
        {
            gaps.push(Gap {
                from_ms: 0,
                until_ms: page.dating.as_ref().map_or(now_ms(), |it| it.now_ms),
                cause: GapCause::Loss,
            });
        }
        let is_kept_earlier =
            |it: &&Gap| it.cause == GapCause::Retention && period.kept_by.is_some();
        let lacking = gaps
            .iter()
            .filter(|gap| is_certain(gap))
            .chain(page.gaps.iter().filter(is_kept_earlier));
        let ends = lacking.map(|gap| gap.until_ms + 1);
        Self {
            complete_from_ms: ends.fold(period.since_ms, Millis::max),
            complete_until_ms: period.until_ms,
            gaps,
            other_gaps,
            dating: page.dating.clone(),
            bookmark: None,
            open_proposals: Vec::new(),
            asked_until_ms: None,
            unsettled: BTreeSet::new(),
            vouched: BTreeMap::new(),
        }
    }

    /// The payments that the next export must ask about again, if its chain ends with `live`: those that were not
    /// final, and those whose vouchers no longer count.
    pub(super) fn carried(&self, live: &Epoch) -> BTreeSet<Reference> {
        let void = self.vouched.iter().filter(|(key, _)| live.has_revoked(key));
        self.unsettled.iter().chain(void.flat_map(|(_, all)| all)).cloned().collect()
    }

    /// Whether all that the retention has dropped had ended when this export began, and opened before its end.
    pub(super) async fn has_all_that_is_dropped(
        &self,
        client: &Client,
        committee: Name,
    ) -> Result<bool> {
        let Some(began) = self.bookmark.as_deref() else { return Ok(false) };
        if let Some(until_ms) = self.asked_until_ms {
            let gaps = crate::listing::end(client, committee).await?.gaps;
            if gaps.iter().any(|it| it.cause == GapCause::Retention && it.until_ms >= until_ms) {
                return Ok(false);
            }
        }
        for &id in &self.open_proposals {
            match client.proposal(committee, id).await {
                Err(Failure::Refused(_)) => return Ok(false),
                found => drop(found?),
            }
        }
        let selection = Selection { committee: Some(committee), ..Selection::default() };
        let query = FeedQuery { selection, after: Some(began.unnamed()), ..FeedQuery::default() };
        let ended_since = client.unsigned_outcomes(query).await?.gap;
        let opened_since = client.locate(Topic::Committee(committee), *began).await?.gap;
        Ok([ended_since, opened_since].iter().flatten().all(|it| *it == GapCause::Restart))
    }

    /// That of each section of an export, which is taken at its word. It must have one of `committees`.
    pub fn read(path: &Path, committees: &[Name]) -> Result<BTreeMap<Name, Self>> {
        let (mut all, mut open, mut proposals) = (BTreeMap::new(), None, Vec::new());
        let (mut asked_until_ms, mut unsettled) = (None, BTreeSet::new());
        let mut vouched = BTreeMap::<_, BTreeSet<_>>::new();
        let broken = || Refused::Usage("it is not a whole audit export".into());
        let values = serde_json::Deserializer::from_reader(quorate_files::open_text(path)?);
        for value in values.into_iter::<Box<RawValue>>() {
            let value = value.map_err(|_| broken())?;
            match (serde_json::from_str(value.get()), open) {
                (Ok(Entry::Export { committee, until_ms, .. }), None) => {
                    (open, asked_until_ms) = (Some(committee), until_ms);
                }
                (Ok(Entry::Proposal(it)), Some(_)) if it.outcome == Outcome::Open => {
                    proposals.push(it.id);
                }
                (Ok(Entry::Payment(it)), Some(_)) if it.is_final => {
                    _ = unsettled.remove(&it.reference)
                }
                (Ok(Entry::Payment(it)), Some(_)) => _ = unsettled.insert(it.reference),
                (Ok(Entry::Voucher(it)), Some(_)) => {
                    _ = vouched.entry(it.gate.key).or_default().insert(it.reference)
                }
                // Only a vault's certificates are worth parsing. They come before its payments.
                (Err(_), Some(_)) if value.get().contains("\"policy\"") => {
                    let found = serde_json::from_str::<Certificate>(value.get());
                    unsettled.extend(found.as_ref().ok().and_then(payable).cloned());
                }
                (Ok(Entry::End { coverage: Some(it), .. }), Some(committee)) => {
                    let unsettled = std::mem::take(&mut unsettled);
                    let vouched = std::mem::take(&mut vouched);
                    let open_proposals = std::mem::take(&mut proposals);
                    all.insert(
                        committee,
                        Self { open_proposals, asked_until_ms, unsettled, vouched, ..it },
                    );
                    open = None;
                }
                (Ok(Entry::Export { .. } | Entry::End { .. }), _) | (_, None) => bail!(broken()),
                _ => {}
            }
        }
        let first = all.keys().next().filter(|_| open.is_none()).ok_or_else(broken)?;
        if !committees.iter().any(|it| all.contains_key(it)) {
            bail!(Refused::Usage(format!("it is an export of {first}")));
        }
        Ok(all)
    }

    /// The opening times for which it claims to be whole.
    pub(super) fn period(&self) -> Range<Millis> {
        self.complete_from_ms..self.complete_until_ms
    }

    /// The period for which all of them are complete, in words.
    pub(super) fn shared_period<'a>(all: impl IntoIterator<Item = &'a Self>) -> String {
        let narrow = |(from, until), it: &Self| {
            (it.complete_from_ms.max(from), it.complete_until_ms.min(until))
        };
        let (from_ms, until_ms) = all.into_iter().fold((0, Millis::MAX), narrow);
        dates::period(from_ms, until_ms)
    }

    /// Fails if any part of the period is known to be missing, and is not `allowed` to be.
    pub(super) fn check(&self, allowed: AllowedGaps) -> Result<()> {
        let bars = |gap: &&Gap| is_certain(gap) && !allowed.covers(gap);
        let Some(gap) = self.gaps.iter().rfind(bars) else { return Ok(()) };
        let refusal = match gap.cause {
            GapCause::Retention => Refusal::PastRetention,
            _ => Refusal::Interrupted,
        };
        let since = match gap.until_ms {
            Gap::END_UNKNOWN_MS => String::new(),
            // The gap's end moves by whatever time the shard fails to count before the next try.
            _ => format!("--since {}, or ", exact_time(self.complete_from_ms + Dating::SLACK_MS)),
        };
        let (stop, why) = (anyhow::Error::from(Refused::Incomplete(refusal)), dates::gap(gap));
        let allow = AllowedGaps::option_for(self.complete_from_ms);
        Err(stop.context(format!("nothing is written, because {why}; pass {since}{allow}")))
    }

    /// Pairs of a label and a value. `label` is that of the period, and says whose word it is.
    pub fn facts(&self, label: &'static str) -> Vec<(&'static str, String)> {
        let (from_ms, complete) = (self.complete_from_ms, Self::shared_period([self]));
        let gap = |gap: &Gap| (if is_certain(gap) { "GAP" } else { "restart" }, dates::gap(gap));
        let trusted = self.dating.iter().filter(|it| from_ms > 0 && it.trusts_dates_at(from_ms));
        let trusted = trusted.map(|it| {
            let until = exact_time(it.trusted_until_ms);
            ("on trust", format!("the dates up to {until}, which a release before 0.8.0 gave"))
        });
        std::iter::once((label, complete)).chain(self.gaps.iter().map(gap)).chain(trusted).collect()
    }
}

#[test]
fn only_a_certain_gap_within_the_period_fails_an_export() {
    use quorate_protocol::dating::DateOffset;
    let gaps =
        [(0, 99, GapCause::Retention), (0, 299, GapCause::Loss), (400, 499, GapCause::Restart)];
    // Each date is 100 early.
    let offsets = vec![DateOffset { uptime_ms: 0, offset_ms: -100 }];
    let (now_ms, uptime_ms) = (2000, 2000 + Dating::SLACK_MS);
    let page = Items {
        decisions: Vec::new(),
        proposals: Vec::new(),
        next: None,
        cursor: quorate_protocol::Cursor::FOUNDING,
        gaps: gaps.map(|(from_ms, until_ms, cause)| Gap { from_ms, until_ms, cause }).into(),
        dating: Some(Dating { now_ms, uptime_ms, offsets, trusted_until_ms: 0 }),
    };
    for (asked, complete_from, stated) in [
        (99..150, 300, 2),
        (100..200, 300, 1),
        (0..1000, 300, 3),
        (599..1000, 599, 1),
        (600..1000, 600, 0),
    ] {
        let coverage = Coverage::of(&Period::of(asked.clone(), &page), &page);
        assert_eq!((coverage.complete_from_ms, coverage.gaps.len()), (complete_from, stated));
        assert_eq!(coverage.check(AllowedGaps::default()).is_ok(), complete_from == asked.start);
    }
}
