//! What a run found, as JSON and as text.

use crate::faults::{FaultLog, Step};
use crate::measures::{Count, Ends, Kind, Measures, Waits};
use crate::usage::Usage;
use crate::{SECOND, seconds};
use anyhow::{Result, ensure};
use quorate_check::Verdict;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// Of the `raw` section.
pub const VERSION: u32 = 2;
/// A run is void if the generator's p99 lag is above this. Requests leave once a millisecond, so
/// a generator that keeps up has 1 to 3, and the lag is part of every wait.
const MOST_LAG_MS: f64 = 10.0;

/// What was run. Parts of one run agree on it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    pub workload: String,
    pub seed: i64,
    pub scale: f64,
    pub ttl_ms: u32,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub nodes: usize,
    pub replicas: usize,
    pub shards: u32,
    pub parts: u32,
    pub signers: Option<u32>,
}

/// Everything measured, in a form that adds up.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Raw {
    pub version: u32,
    pub setting: Setting,
    /// The parts that this covers, from 0.
    pub covers: BTreeSet<u32>,
    pub start_unix_s: f64,
    pub threads: usize,
    pub measures: Measures,
    pub verdict: Verdict,
    pub usage: Usage,
    pub faults: FaultLog,
    pub elections: Option<u64>,
    #[serde(default)]
    pub abuses: crate::abuser::Tallies,
}

impl Raw {
    pub fn merge(mut self, other: Self) -> Result<Self> {
        let same_start = (self.start_unix_s - other.start_unix_s).abs() < 0.001;
        ensure!(self.setting == other.setting && same_start, "the reports are of different runs");
        ensure!(self.covers.is_disjoint(&other.covers), "a part is given twice");
        self.covers.extend(other.covers);
        self.threads += other.threads;
        self.measures.merge(other.measures);
        self.verdict.merge(other.verdict);
        self.elections = self.elections.max(other.elections);
        self.usage.merge(other.usage);
        self.faults.steps.extend(other.faults.steps);
        self.faults.crashes.extend(other.faults.crashes);
        for (abuse, answers) in other.abuses {
            let tally = self.abuses.entry(abuse).or_default();
            answers.into_iter().for_each(|(word, count)| *tally.entry(word).or_default() += count);
        }
        Ok(self)
    }
}

type ByKind<T> = BTreeMap<Kind, T>;

#[derive(Serialize)]
pub struct Report<'a> {
    #[serde(flatten)]
    setting: &'a Setting,
    start_unix_s: f64,
    /// The generator was late, so the rates and waits do not describe the cluster.
    void: bool,
    offered_per_s: f64,
    decisions_per_s: f64,
    /// Null unless the bench could see a node's process.
    decisions_per_core_s: Option<f64>,
    node_cores: f64,
    nodes_measured: usize,
    max_node_rss_mib: Option<f64>,
    last_node_rss_mib: Option<f64>,
    disk_bytes_per_decision: Option<f64>,
    p50_ms: ByKind<f64>,
    p99_ms: ByKind<f64>,
    max_ms: ByKind<f64>,
    /// The worst p99 of any one second after the warm-up.
    worst_p99_ms: ByKind<f64>,
    measured: ByKind<u64>,
    storm_p99_ms: Option<ByKind<f64>>,
    opens_refused: u64,
    elections: Option<u64>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    abuses: &'a crate::abuser::Tallies,
    decisions: Decisions,
    proposals: Proposals,
    rounds: Vec<Rounds>,
    pub violations: u64,
    pub unanswered: u64,
    missed: u64,
    faults_injected: usize,
    verdict: &'a Verdict,
    counts: &'a BTreeMap<Count, u64>,
    failures: &'a BTreeMap<String, u64>,
    faults: &'a [Step],
    crashes: &'a [String],
    generator: Generator,
    timeline: Timeline,
    /// Only while parts are missing.
    #[serde(skip_serializing_if = "Option::is_none")]
    raw: Option<&'a Raw>,
}

#[derive(Serialize)]
struct Decisions {
    approved: u64,
    rejected: u64,
    #[serde(flatten)]
    undecided: Undecided,
}

#[derive(Serialize)]
struct Proposals {
    executed: u64,
    rejected: u64,
    stale: u64,
    #[serde(flatten)]
    undecided: Undecided,
}

#[derive(Clone, Copy, Serialize)]
struct Undecided {
    expired: u64,
    #[serde(skip_serializing_if = "is_zero")]
    withdrawn: u64,
    #[serde(skip_serializing_if = "is_zero")]
    interrupted: u64,
    refused: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How many rounds ended in one way.
#[derive(Serialize)]
struct Rounds {
    rounds: u64,
    #[serde(flatten)]
    each: Proposals,
}

#[derive(Serialize)]
struct Generator {
    threads: usize,
    cores: f64,
    rss_mib: f64,
    lag_p50_ms: f64,
    lag_p99_ms: f64,
    lag_max_ms: f64,
}

/// One entry for each second of the workload.
#[derive(Serialize)]
struct Timeline {
    offered: Vec<u64>,
    decisions: Vec<u64>,
    p99_ms: Vec<f64>,
    p99_ms_by_kind: ByKind<Vec<f64>>,
    max_ms: Vec<f64>,
}

impl From<Ends> for Proposals {
    fn from(ends @ Ends { passed, rejected, stale, .. }: Ends) -> Self {
        Self { executed: passed, rejected, stale, undecided: ends.into() }
    }
}

impl From<Ends> for Undecided {
    fn from(Ends { expired, withdrawn, interrupted, refused, .. }: Ends) -> Self {
        Self { expired, withdrawn, interrupted, refused }
    }
}

impl<'a> From<&'a Raw> for Report<'a> {
    fn from(raw: &'a Raw) -> Self {
        let Raw { setting, measures, usage, verdict, faults, .. } = raw;
        let window_s = seconds(measures.window.end.saturating_sub(measures.window.start));
        let finished = measures.total(Count::Finished) as f64;
        let node_cpu_s = usage.nodes.values().fold(0.0, |sum, node| sum + node.cpu_s);
        let quantile = |waits: &[Waits], quantile| {
            Kind::ALL.into_iter().zip(waits.iter().map(|it| it.quantile_ms(quantile))).collect()
        };
        let (mut proposals, mut rounds) = (Ends::default(), BTreeMap::<Ends, u64>::new());
        for round in &measures.rounds {
            proposals.merge(round);
            *rounds.entry(*round).or_default() += 1;
        }
        let Ends { passed: approved, rejected, .. } = measures.decisions;
        let stormed = measures.storm_waits.iter().any(|waits| waits.count() > 0);
        let each_second = || measures.seconds.iter();
        let p99s = |kind| each_second().map(move |it| it.waits[kind as usize].quantile_ms(0.99));
        let warmup = measures.window.start.div_ceil(SECOND) as usize;
        let worst = |kind| (kind, p99s(kind).skip(warmup).fold(0.0, f64::max));
        let written: u64 = usage.nodes.values().map(|node| node.written_bytes).sum();
        Self {
            setting,
            start_unix_s: raw.start_unix_s,
            void: measures.lag.quantile_ms(0.99) > MOST_LAG_MS,
            offered_per_s: tidy(measures.total(Count::Offered) as f64 / window_s),
            decisions_per_s: tidy(finished / window_s),
            decisions_per_core_s: (node_cpu_s > 0.0).then(|| tidy(finished / node_cpu_s)),
            node_cores: tidy(node_cpu_s / window_s),
            nodes_measured: usage.nodes.len(),
            max_node_rss_mib: usage.nodes.values().map(|it| tidy(it.rss_mib)).reduce(f64::max),
            last_node_rss_mib: usage
                .nodes
                .values()
                .map(|it| tidy(it.last_rss_mib))
                .reduce(f64::max),
            disk_bytes_per_decision: (written > 0 && finished > 0.0)
                .then(|| (written as f64 / finished).round()),
            worst_p99_ms: Kind::ALL.map(worst).into(),
            opens_refused: measures.decisions.refused,
            elections: raw.elections,
            abuses: &raw.abuses,
            p50_ms: quantile(&measures.waits, 0.5),
            p99_ms: quantile(&measures.waits, 0.99),
            max_ms: quantile(&measures.waits, 1.0),
            measured: Kind::ALL.into_iter().zip(measures.waits.iter().map(Waits::count)).collect(),
            storm_p99_ms: stormed.then(|| quantile(&measures.storm_waits, 0.99)),
            decisions: Decisions { approved, rejected, undecided: measures.decisions.into() },
            proposals: proposals.into(),
            rounds: rounds
                .into_iter()
                .map(|(it, rounds)| Rounds { rounds, each: it.into() })
                .collect(),
            violations: verdict.violations,
            unanswered: measures.total(Count::Unanswered),
            missed: measures.total(Count::NoticesMissed) + measures.total(Count::ApprovalsMissed),
            faults_injected: faults.steps.iter().filter(|step| step.is_fault).count(),
            verdict,
            counts: &measures.counts,
            failures: &measures.failures,
            faults: &faults.steps,
            crashes: &faults.crashes,
            generator: Generator {
                threads: raw.threads,
                cores: tidy(usage.generator.cpu_s / window_s),
                rss_mib: tidy(usage.generator.rss_mib),
                lag_p50_ms: measures.lag.quantile_ms(0.5),
                lag_p99_ms: measures.lag.quantile_ms(0.99),
                lag_max_ms: measures.lag.quantile_ms(1.0),
            },
            timeline: Timeline {
                offered: each_second().map(|second| second.offered).collect(),
                decisions: each_second().map(|second| second.finished).collect(),
                p99_ms: each_second().map(|second| second.all_waits().quantile_ms(0.99)).collect(),
                p99_ms_by_kind: Kind::ALL.map(|kind| (kind, p99s(kind).collect())).into(),
                max_ms: each_second().map(|second| second.all_waits().quantile_ms(1.0)).collect(),
            },
            raw: (raw.covers.len() < setting.parts as usize).then_some(raw),
        }
    }
}

fn tidy(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl fmt::Display for Proposals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { executed, rejected, stale, undecided } = self;
        write!(f, "{executed} executed, {rejected} rejected, {stale} stale, {undecided}")
    }
}

impl fmt::Display for Undecided {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { expired, withdrawn, interrupted, refused } = self;
        write!(f, "{expired} expired, {withdrawn} withdrawn, ")?;
        write!(f, "{interrupted} interrupted, {refused} refused")
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Setting { workload, scale, duration_s, nodes, replicas, shards, .. } = self.setting;
        write!(f, "{workload} at scale {scale} for {duration_s} s: ")?;
        writeln!(f, "{nodes} nodes, {shards} shards of {replicas} replicas\n")?;
        if self.void {
            writeln!(
                f,
                "VOID: the generator was over {MOST_LAG_MS} ms late, so these rates and waits are not the cluster's."
            )?;
            writeln!(
                f,
                "Give it more --threads, more cores or more machines. The check still holds.\n"
            )?;
        }
        self.write_waits(f)?;
        let (offered, finished) = (self.offered_per_s, self.decisions_per_s);
        writeln!(f, "\nrate        {finished:.0} decisions/s finished, {offered:.0} offered")?;
        if let (Some(per_core), Some(rss)) = (self.decisions_per_core_s, self.max_node_rss_mib) {
            let (cores, measured) = (self.node_cores, self.nodes_measured);
            write!(f, "nodes       {per_core:.0} decisions per core-second; ")?;
            writeln!(f, "{measured} nodes used {cores} cores, and at most {rss:.0} MiB each")?;
        }
        let Generator { threads, cores, lag_p99_ms, lag_max_ms, .. } = self.generator;
        write!(f, "generator   {cores} cores in {threads} lanes; ")?;
        writeln!(f, "late by {lag_p99_ms:.1} ms at p99, {lag_max_ms:.1} ms at most")?;
        let Decisions { approved, rejected, undecided } = self.decisions;
        write!(f, "decisions   {approved} approved, {rejected} rejected, ")?;
        writeln!(f, "{undecided}\nproposals   {}", self.proposals)?;
        for Rounds { rounds, each } in &self.rounds {
            writeln!(f, "{rounds:>11} rounds with {each}")?;
        }
        if !self.failures.is_empty() {
            let each: Vec<_> =
                self.failures.iter().map(|(code, n)| format!("{n} {code}")).collect();
            writeln!(f, "failures    {}", each.join(", "))?;
        }
        for crash in self.crashes {
            writeln!(f, "CRASH       {crash}")?;
        }
        self.setting.signers.iter().try_for_each(|_| writeln!(f, "missed      {}", self.missed))?;
        self.elections.iter().try_for_each(|count| writeln!(f, "elections   {count}"))?;
        self.abuses.iter().try_for_each(|(name, it)| writeln!(f, "abuser      {name} {it:?}"))?;
        writeln!(f, "faults      {}\nunanswered  {}", self.faults_injected, self.unanswered)?;
        write!(f, "check       {}", self.verdict)
    }
}

impl Report<'_> {
    fn write_waits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = [
            ("p50", &self.p50_ms),
            ("p99", &self.p99_ms),
            ("worst p99", &self.worst_p99_ms),
            ("max", &self.max_ms),
        ];
        let storm = self.storm_p99_ms.as_ref().map(|column| ("storm p99", column));
        let columns: Vec<_> = columns.into_iter().chain(storm).collect();
        write!(f, "{:10}{:>12}", "wait, ms", "count")?;
        columns.iter().try_for_each(|(title, _)| write!(f, "{title:>11}"))?;
        for (kind, count) in self.measured.iter().filter(|(_, count)| **count > 0) {
            write!(f, "\n{:10}{count:>12}", format!("{kind:?}").to_lowercase())?;
            columns.iter().try_for_each(|(_, column)| write!(f, "{:>11.1}", column[kind]))?;
        }
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MILLISECOND, Micros, Workload};
    use serde_json::{from_value, json, to_value};

    /// One of two parts, which sent 1,000 requests on time and `late` more 700 ms after they were `due`.
    fn part(number: u32, late: usize, due: Micros) -> Raw {
        let peak = Workload::parse(include_str!("../../../workloads/peak.toml")).unwrap();
        let mut measures = Measures::new(&peak);
        measures.depart(20 * SECOND, MILLISECOND, 1000);
        measures.depart(due, 700 * MILLISECOND, late);
        let setting = json!({
            "workload": "peak.toml", "seed": 2, "scale": 1, "ttl_ms": 10_000, "duration_s": 130,
            "warmup_s": 10, "nodes": 5, "replicas": 5, "shards": 20, "parts": 2,
        });
        Raw {
            version: VERSION,
            setting: from_value(setting).unwrap(),
            covers: [number].into(),
            start_unix_s: 0.0,
            threads: 1,
            measures,
            verdict: Verdict::default(),
            usage: Usage::default(),
            faults: FaultLog::default(),
            elections: None,
            abuses: Default::default(),
        }
    }

    fn is_void(raw: Raw) -> bool {
        let report = Report::from(&raw);
        let in_text = report.to_string().contains("VOID");
        assert_eq!(to_value(&report).unwrap()["void"], in_text);
        in_text
    }

    #[test]
    fn a_run_is_void_if_its_generator_was_late_enough_to_move_the_p99() {
        assert!(is_void(part(0, 20, 20 * SECOND)));
        assert!(!is_void(part(0, 5, 20 * SECOND)));
        assert!(!is_void(part(0, 500, 5 * SECOND)), "the warm-up is not measured");
        assert!(is_void(part(0, 1, 0).merge(part(1, 50, 20 * SECOND)).unwrap()));
    }
}
