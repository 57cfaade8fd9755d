//! Joins the findings of all lanes, and checks the promises that span them.
//!
//! One lane changes a committee, but lanes on other machines read it. P1 fails across two lanes
//! exactly if one sent a read that showed epoch N after the other had heard of a later one. So the
//! last such read for each N, and the first report of each N, are all that needs comparing.

use crate::chain::Chain;
use crate::record::{Epoch, Header, Micros};
use crate::violation::{Breach, Checked, require};
use crate::{Promise, Violation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{fmt, sync::Arc};

/// Violations of each promise that are described; the rest are only counted.
const MAX_EXAMPLES: usize = 5;

/// The result of a check.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// How many were judged.
    pub records: u64,
    /// How many broke a promise.
    pub violations: u64,
    /// The same count, for each promise that was broken.
    pub by_promise: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub examples: Vec<Violation>,
}

impl Verdict {
    /// Counts a violation, and keeps it if it is among the first of its promise.
    pub fn add(&mut self, violation: Violation) {
        self.violations += 1;
        *self.by_promise.entry(violation.promise).or_default() += 1;
        self.describe(violation);
    }

    fn describe(&mut self, violation: Violation) {
        let alike = self.examples.iter().filter(|each| each.promise == violation.promise);
        if alike.count() < MAX_EXAMPLES {
            self.examples.push(violation);
        }
    }

    /// Adds another lane's or machine's verdict.
    pub fn merge(&mut self, other: Self) {
        self.records += other.records;
        self.violations += other.violations;
        for (promise, count) in other.by_promise {
            *self.by_promise.entry(promise).or_default() += count;
        }
        other.examples.into_iter().for_each(|violation| self.describe(violation));
        self.examples.sort_by(|a, b| a.unix_s.total_cmp(&b.unix_s));
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.violations == 0 {
            return write!(f, "no violation in {} records", self.records);
        }
        write!(
            f,
            "{} VIOLATIONS in {} records: {:?}",
            self.violations, self.records, self.by_promise
        )?;
        self.examples.iter().try_for_each(|violation| write!(f, "\n  {violation}"))
    }
}

/// What one lane found, and what it knows of each chain.
pub struct Findings {
    pub(crate) header: Header,
    pub(crate) chains: Vec<(String, Chain)>,
    pub(crate) verdict: Verdict,
}

/// The verdict on some lanes, whose clocks differ by at most `skew`.
pub fn judge(lanes: Vec<Findings>, skew: Micros) -> Verdict {
    let mut verdict = Verdict::default();
    let mut views = BTreeMap::<_, Vec<_>>::new();
    for Findings { header, chains, verdict: found } in &lanes {
        verdict.merge(found.clone());
        for (committee, chain) in chains {
            views.entry((header.network, committee)).or_default().push((header, chain));
        }
    }
    for ((_, committee), views) in views.into_iter().filter(|(_, views)| views.len() > 1) {
        if let Err(Breach(promise, detail)) = compare(&views, skew) {
            let unix_s = views[0].0.origin_unix_us as f64 / 1e6;
            verdict.add(Violation { promise, committee: committee.clone(), unix_s, detail });
        }
    }
    verdict
}

fn compare(views: &[(&Header, &Chain)], skew: Micros) -> Checked {
    let mut whole = Chain::default();
    let mut reports = Vec::new();
    for (header, chain) in views {
        for epoch in chain.epochs.values() {
            // Its hash stands for the rest, which version 1 wrote otherwise.
            let Epoch { number, hash, parent, .. } = **epoch;
            whole.link(&Arc::new(Epoch { number, hash, parent, ..Epoch::default() }))?;
        }
        let surely_by = |at: Micros| at.saturating_add(header.origin_unix_us).saturating_add(skew);
        reports.extend(chain.reported.iter().map(|&(number, at)| (surely_by(at), number)));
    }
    reports.sort_unstable();
    reports.into_iter().for_each(|(at, number)| whole.report(number, at));
    for (header, chain) in views {
        for (&number, &sent) in &chain.read_live {
            let sent = sent.saturating_add(header.origin_unix_us);
            let floor = whole.reported_by(sent.saturating_sub(1));
            require!(
                number >= floor,
                P1,
                "a request sent at {:.3} shows epoch {number}, after another client saw epoch {floor}",
                sent as f64 / 1e6
            );
        }
    }
    Ok(())
}
