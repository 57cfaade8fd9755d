//! The workload file, which `workloads/README.md` describes key by key.

use crate::draw::{Bands, Rule};
use crate::{MILLISECOND, Micros};
use anyhow::{Context, Result, ensure};
use quorate_protocol::{DEFAULT_MAX_LIFE_MS, MAX_MEMBERS, MAX_PAYLOAD_BYTES};
use serde::Deserialize;
use std::{fs, path::Path};

const MAX_COMMITTEES: u32 = 1_000_000;
const MAX_OPERATORS: u32 = 10_000_000;
const MAX_SECONDS: f64 = 1e6;
const MAX_RATE: f64 = 1e8;
const MAX_EXPONENT: f64 = 100.0;
const MAX_PROPOSALS_PER_ROUND: u32 = 10_000;
/// The generator's tick. Nothing can change more often.
const MIN_PERIOD_S: f64 = 0.001;

/// What the clients do in a run. `workloads/README.md` explains each key of the file.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default = "one")]
    pub(crate) seed: i64,
    pub(crate) duration_s: f64,
    #[serde(default)]
    pub(crate) warmup_s: f64,
    pub(crate) committees: u32,
    #[serde(default = "band::<5, 31>")]
    pub(crate) size: Bands,
    pub(crate) operators: u32,
    #[serde(default)]
    pub(crate) operator_zipf: f64,
    #[serde(default = "two_thirds")]
    pub(crate) threshold: Rule,
    pub(crate) rotation_threshold: Option<Rule>,
    #[serde(default = "band::<1, 1>")]
    pub(crate) weight: Bands,
    #[serde(default)]
    pub(crate) opener_only_share: f64,
    #[serde(default)]
    pub(crate) voter_only_share: f64,
    #[serde(default)]
    pub(crate) p256_share: f64,
    pub(crate) phases: Vec<Phase>,
    #[serde(default)]
    pub(crate) zipf: f64,
    #[serde(default)]
    pub(crate) hot_move_s: f64,
    #[serde(default = "band::<32, 32>")]
    pub(crate) payload_bytes: Bands,
    #[serde(default = "band::<50, 3000>")]
    pub(crate) vote_delay_ms: Bands,
    #[serde(default = "ten_seconds")]
    pub(crate) ttl_ms: u32,
    #[serde(default = "band::<1, 1>")]
    pub(crate) pace: Bands,
    #[serde(default)]
    pub(crate) absent_share: f64,
    #[serde(default)]
    pub(crate) reject_share: f64,
    #[serde(default)]
    pub(crate) late_share: f64,
    #[serde(default)]
    pub(crate) duplicate_share: f64,
    #[serde(default)]
    pub(crate) removed_share: f64,
    #[serde(default)]
    pub(crate) bad_signature_share: f64,
    #[serde(default)]
    pub(crate) withdraw_share: f64,
    #[serde(default)]
    pub(crate) reads_per_s: f64,
    #[serde(default)]
    pub(crate) list_share: f64,
    #[serde(default)]
    pub(crate) rotations_per_min: f64,
    #[serde(default)]
    pub(crate) rotation_zipf: f64,
    #[serde(default)]
    pub(crate) rotation_fail_share: f64,
    #[serde(default)]
    pub(crate) freeze_share: f64,
    #[serde(default = "band::<0, 0>")]
    pub(crate) rotation_delay_ms: Bands,
    #[serde(default)]
    pub(crate) veto_share: f64,
    #[serde(default)]
    pub(crate) veto_every: u64,
    #[serde(default)]
    pub(crate) recovery_share: f64,
    #[serde(default = "one")]
    pub(crate) rotation_swap: u32,
    #[serde(default = "one")]
    pub(crate) competing: u32,
    #[serde(default)]
    pub(crate) storms: Vec<Storm>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Phase {
    pub seconds: f64,
    pub per_s: f64,
}

impl TryFrom<Vec<f64>> for Phase {
    type Error = &'static str;
    fn try_from(row: Vec<f64>) -> Result<Self, Self::Error> {
        let [seconds, per_s] = row.try_into().or(Err("a phase is [seconds, decisions_per_s]"))?;
        Ok(Self { seconds, per_s })
    }
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "Vec<toml::Value>")]
pub struct Storm {
    pub at_s: f64,
    pub over_s: f64,
    pub count: u32,
    pub proposals: u32,
    pub rule: Rule,
}

impl TryFrom<Vec<toml::Value>> for Storm {
    type Error = String;
    fn try_from(row: Vec<toml::Value>) -> Result<Self, String> {
        const SHAPE: &str = "a storm is [at_s, over_s, count, proposals, rule]";
        // The toml crate fills a tuple from a longer array without complaint.
        if row.len() != 5 {
            return Err(SHAPE.into());
        }
        let (at_s, over_s, count, proposals, rule) =
            toml::Value::Array(row).try_into().map_err(|why| format!("{SHAPE}: {why}"))?;
        Ok(Self { at_s, over_s, count, proposals, rule })
    }
}

fn one<T: From<u8>>() -> T {
    1.into()
}

fn band<const LO: u32, const HI: u32>() -> Bands {
    Bands::one(LO, HI)
}

fn two_thirds() -> Rule {
    Rule::Fraction(2, 3)
}

fn ten_seconds() -> u32 {
    10_000
}

impl Workload {
    /// Reads and checks a workload's TOML file.
    pub fn load(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path);
        let text = text.with_context(|| format!("cannot read the workload {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a workload", path.display()))
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.check()?;
        Ok(workload)
    }

    pub(crate) fn scale(&mut self, factor: f64) {
        self.phases.iter_mut().for_each(|phase| phase.per_s *= factor);
        self.reads_per_s *= factor;
    }

    pub(crate) fn cycle_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }

    pub(crate) fn mean_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds * phase.per_s).sum::<f64>() / self.cycle_s()
    }

    /// How long after its open a decision may still have something due: a duplicate of a slow vote,
    /// or its expiry. A proposal may then wait out a time lock.
    pub(crate) fn longest_life(&self) -> Micros {
        let millis = (2 * u64::from(self.vote_delay_ms.most())).max(self.ttl_ms.into());
        (millis * u64::from(self.pace.most()) + u64::from(self.rotation_delay_ms.most()))
            * MILLISECOND
    }

    pub(crate) fn check(&self) -> Result<()> {
        within("duration_s", self.duration_s, MIN_PERIOD_S, MAX_SECONDS)?;
        within("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        ensure!(self.warmup_s < self.duration_s, "warmup_s must be less than duration_s");
        within("committees", self.committees, 1, MAX_COMMITTEES)?;
        within("size", self.size.least(), 1, MAX_MEMBERS as u32)?;
        within("size", self.size.most(), 1, MAX_MEMBERS as u32)?;
        within("operators", self.operators, 2 * self.size.most() + 1, MAX_OPERATORS)?;
        within("weight", self.weight.least(), 1, u16::MAX.into())?;
        within("weight", self.weight.most(), 1, u16::MAX.into())?;
        within("payload_bytes", self.payload_bytes.most(), 0, MAX_PAYLOAD_BYTES as u32)?;
        within("pace", self.pace.least(), 1, u32::MAX)?;
        let paced = |millis: u32| u64::from(millis) * u64::from(self.pace.most());
        within("ttl_ms times pace", paced(self.ttl_ms), 1, DEFAULT_MAX_LIFE_MS)?;
        let slowest_vote = paced(self.vote_delay_ms.most());
        within("vote_delay_ms times pace", slowest_vote, 0, DEFAULT_MAX_LIFE_MS)?;
        within("reads_per_s", self.reads_per_s, 0.0, MAX_RATE)?;
        within("rotations_per_min", self.rotations_per_min, 0.0, MAX_RATE)?;
        within("rotation_swap", self.rotation_swap, 1, u32::MAX)?;
        within("competing", self.competing, 1, MAX_PROPOSALS_PER_ROUND)?;
        if self.hot_move_s != 0.0 {
            within("hot_move_s, if not 0,", self.hot_move_s, MIN_PERIOD_S, MAX_SECONDS)?;
        }
        for (key, exponent) in [
            ("operator_zipf", self.operator_zipf),
            ("zipf", self.zipf),
            ("rotation_zipf", self.rotation_zipf),
        ] {
            within(key, exponent, 0.0, MAX_EXPONENT)?;
        }
        for (key, share) in [
            ("opener_only_share", self.opener_only_share),
            ("voter_only_share", self.voter_only_share),
            ("p256_share", self.p256_share),
            ("withdraw_share", self.withdraw_share),
            ("list_share", self.list_share),
            ("freeze_share", self.freeze_share),
            ("veto_share", self.veto_share),
            ("recovery_share", self.recovery_share),
            ("absent_share", self.absent_share),
            ("reject_share", self.reject_share),
            ("late_share", self.late_share),
            ("duplicate_share", self.duplicate_share),
            ("removed_share", self.removed_share),
            ("bad_signature_share", self.bad_signature_share),
            ("rotation_fail_share", self.rotation_fail_share),
        ] {
            within(key, share, 0.0, 1.0)?;
        }
        for phase in &self.phases {
            within("a phase's seconds", phase.seconds, 0.0, MAX_SECONDS)?;
            within("a phase's rate", phase.per_s, 0.0, MAX_RATE)?;
        }
        ensure!(self.cycle_s() >= MIN_PERIOD_S, "the phases must last {MIN_PERIOD_S} s or more");
        for storm in &self.storms {
            within("a storm's at_s", storm.at_s, 0.0, MAX_SECONDS)?;
            within("a storm's over_s", storm.over_s, 0.0, MAX_SECONDS)?;
            within("a storm's count", storm.count, 0, self.committees)?;
            within("a storm's proposals", storm.proposals, 1, MAX_PROPOSALS_PER_ROUND)?;
        }
        Ok(())
    }
}

fn within<T: PartialOrd + std::fmt::Display>(key: &str, value: T, least: T, most: T) -> Result<()> {
    ensure!(least <= value && value <= most, "{key} must be from {least} to {most}, not {value}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = "duration_s = 2\ncommittees = 3\noperators = 63\nphases = [[1, 5]]\n";

    #[test]
    fn every_shipped_workload_loads() {
        let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
        let paths = files.map(|file| file.unwrap().path()).filter(|it| !it.ends_with("README.md"));
        let loaded: Vec<_> = paths.map(|path| Workload::load(&path)).collect();
        assert!(loaded.len() >= 4 && loaded.iter().all(Result::is_ok), "{loaded:?}");
    }

    #[test]
    fn a_file_from_windows_loads_with_the_defaults() {
        let workload =
            Workload::parse(&format!("\u{feff}{}", LEAST.replace('\n', "\r\n"))).unwrap();
        assert_eq!((workload.seed, workload.ttl_ms, workload.size.most()), (1, 10_000, 31));
    }

    #[test]
    fn a_mistake_is_named() {
        for (line, complaint) in [
            ("zipff = 1", "unknown field `zipff`"),
            ("late_share = 1.5", "late_share must be from 0 to 1"),
            ("zipf = nan", "zipf must be"),
            ("ttl_ms = 1.5", "expected u32"),
            ("size = [[9, 5, 1]]", "lo at most hi"),
            ("size = [[5, 9, 1, 1]]", "a band is"),
            ("weight = [[0, 3, 1]]", "weight must be from 1 to 65535"),
            ("size = []", "a weight above 0"),
            ("size = [[5, 32, 1]]", "operators must be from 65"),
            ("threshold = \"1/0\"", "a rule is"),
            ("warmup_s = 2", "less than duration_s"),
            ("storms = [[1, 0, 4, 1, \"1\"]]", "a storm's count must be from 0 to 3"),
            ("storms = [[1, 0, 1, 1, \"1\", 2]]", "a storm is"),
        ] {
            let error = Workload::parse(&format!("{LEAST}{line}")).unwrap_err().to_string();
            assert!(error.contains(complaint), "{line}: {error}");
        }
        let missing = Workload::parse("duration_s = 1").unwrap_err().to_string();
        assert!(missing.contains("missing field `committees`"), "{missing}");
    }
}
