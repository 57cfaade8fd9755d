//! Raw counts and histograms, which add up across lanes and machines.

use crate::{MILLISECOND, Micros, SECOND, Workload, micros};
use hdrhistogram::Histogram;
use quorate_protocol::reply::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// What a wait is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Open,
    Vote,
    Outcome,
    Read,
    Propose,
    Rotation,
    Notify,
    Deliver,
}

impl Kind {
    pub const ALL: [Self; 8] = [
        Self::Open,
        Self::Vote,
        Self::Outcome,
        Self::Read,
        Self::Propose,
        Self::Rotation,
        Self::Notify,
        Self::Deliver,
    ];
}

/// Waits, kept to within 1%. They are stored as `(wait, count)` pairs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(Micros, u64)>", into = "Vec<(Micros, u64)>")]
pub struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Waits {
    /// Eleven days. It keeps a report file from asking for an impossible histogram.
    const LONGEST: Micros = 1_000_000 * SECOND;

    pub fn add(&mut self, wait: Micros, count: u64) {
        self.0.record_n(wait.min(Self::LONGEST), count).expect("the histogram grows to fit");
    }

    fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// Rounded up. Zero if there are no waits.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / MILLISECOND as f64
    }
}

impl From<Vec<(Micros, u64)>> for Waits {
    fn from(pairs: Vec<(Micros, u64)>) -> Self {
        let mut waits = Self::default();
        pairs.into_iter().for_each(|(wait, count)| waits.add(wait, count));
        waits
    }
}

impl From<Waits> for Vec<(Micros, u64)> {
    fn from(waits: Waits) -> Self {
        waits.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect()
    }
}

/// How some decisions or proposals ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ends {
    /// Approved, or executed.
    pub passed: u64,
    pub rejected: u64,
    pub stale: u64,
    pub expired: u64,
    #[serde(default)]
    pub withdrawn: u64,
    /// By that outcome, or by the refusal of that name.
    #[serde(default)]
    pub interrupted: u64,
    /// Never opened.
    pub refused: u64,
}

impl Ends {
    /// `None` is a refusal.
    pub fn add(&mut self, outcome: Option<Outcome>) {
        *match outcome {
            Some(Outcome::Approved | Outcome::Executed) => &mut self.passed,
            Some(Outcome::Rejected | Outcome::Vetoed | Outcome::Barred) => &mut self.rejected,
            Some(Outcome::Stale) => &mut self.stale,
            Some(Outcome::Expired) => &mut self.expired,
            Some(Outcome::Withdrawn) => &mut self.withdrawn,
            Some(Outcome::Interrupted) => &mut self.interrupted,
            Some(Outcome::Open | Outcome::Unrecognized) | None => &mut self.refused,
        } += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.passed += other.passed;
        self.rejected += other.rejected;
        self.stale += other.stale;
        self.expired += other.expired;
        self.withdrawn += other.withdrawn;
        self.interrupted += other.interrupted;
        self.refused += other.refused;
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub offered: u64,
    pub finished: u64,
    /// For what was due in this second.
    pub waits: [Waits; Kind::ALL.len()],
}

impl Second {
    pub fn all_waits(&self) -> Waits {
        let mut all = Waits::default();
        self.waits.iter().for_each(|waits| all.merge(waits));
        all
    }
}

/// What is counted besides waits and outcomes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// Decisions due between the warm-up and the end.
    Offered,
    /// Decisions approved or rejected in that time.
    Finished,
    Unanswered,
    Requests,
    /// Further attempts that the client made by itself.
    Retries,
    Signatures,
    Probes,
    Events,
    WatchesLost,
    Pages,
    /// Times that a lane saw a shard in a new generation.
    Generations,
    ReadBack,
    Proofs,
    /// Proposals that were. They also count as rejected.
    Vetoed,
    Recovered,
    /// Opens whose reference another decision had.
    TurnedAway,
    /// Outcomes that the executor got from the feed.
    Collected,
    NoticesMissed,
    /// Those of them that a stream left out, however long it was given.
    NoticesSkipped,
    ApprovalsMissed,
    /// Approvals that the executor never got, after the feed had told of a gap.
    ApprovalsInGaps,
    /// Decisions that an overload kept out, though the bench was not told to shed.
    Dropped,
}

/// Times are from the start of the workload.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Measures {
    pub window: Range<Micros>,
    /// From the start of each storm until its last vote is due, and a second more.
    storm_windows: Vec<Range<Micros>>,
    pub waits: [Waits; Kind::ALL.len()],
    pub storm_waits: [Waits; Kind::ALL.len()],
    /// How long after it was due a request had been signed and handed to the client, after the warm-up.
    pub lag: Waits,
    pub seconds: Vec<Second>,
    pub counts: BTreeMap<Count, u64>,
    pub decisions: Ends,
    pub rounds: Vec<Ends>,
    /// Refusals of opens and proposals, and answers of "unknown", by their code.
    pub failures: BTreeMap<String, u64>,
}

impl Measures {
    pub fn new(workload: &Workload) -> Self {
        let settles = u64::from(workload.vote_delay_ms.most()) * MILLISECOND + SECOND;
        let storms = workload.storms.iter();
        Self {
            window: micros(workload.warmup_s)..micros(workload.duration_s),
            storm_windows: storms
                .map(|storm| micros(storm.at_s)..micros(storm.at_s + storm.over_s) + settles)
                .collect(),
            ..Self::default()
        }
    }

    pub fn count(&mut self, count: Count, more: u64) {
        *self.counts.entry(count).or_default() += more;
    }

    pub fn total(&self, count: Count) -> u64 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    pub fn offer(&mut self, due: Micros) {
        self.second(due).offered += 1;
        self.count(Count::Offered, self.window.contains(&due).into());
    }

    pub fn end_decision(&mut self, outcome: Option<Outcome>, time: Micros) {
        self.decisions.add(outcome);
        if matches!(outcome, Some(Outcome::Approved | Outcome::Rejected)) {
            self.second(time).finished += 1;
            self.count(Count::Finished, self.window.contains(&time).into());
        }
    }

    pub fn wait(&mut self, kind: Kind, due: Micros, wait: Micros) {
        self.second(due).waits[kind as usize].add(wait, 1);
        if due >= self.window.start {
            self.waits[kind as usize].add(wait, 1);
        }
        if self.storm_windows.iter().any(|window| window.contains(&due)) {
            self.storm_waits[kind as usize].add(wait, 1);
        }
    }

    pub fn depart(&mut self, due: Micros, lag: Micros, requests: usize) {
        if due >= self.window.start {
            self.lag.add(lag, requests as u64);
        }
    }

    fn second(&mut self, time: Micros) -> &mut Second {
        let second = (time / SECOND) as usize;
        if second >= self.seconds.len() {
            self.seconds.resize_with(second + 1, Second::default);
        }
        &mut self.seconds[second]
    }

    pub fn merge(&mut self, other: Self) {
        self.waits.iter_mut().zip(&other.waits).for_each(|(ours, theirs)| ours.merge(theirs));
        self.storm_waits.iter_mut().zip(&other.storm_waits).for_each(|(a, b)| a.merge(b));
        self.lag.merge(&other.lag);
        for (second, theirs) in (0..).zip(other.seconds) {
            let ours = self.second(second * SECOND);
            ours.offered += theirs.offered;
            ours.finished += theirs.finished;
            ours.waits.iter_mut().zip(&theirs.waits).for_each(|(a, b)| a.merge(b));
        }
        other.counts.into_iter().for_each(|(count, more)| self.count(count, more));
        self.decisions.merge(&other.decisions);
        self.rounds.extend(other.rounds);
        for (code, more) in other.failures {
            *self.failures.entry(code).or_default() += more;
        }
    }
}
