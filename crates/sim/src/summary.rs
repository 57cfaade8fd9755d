//! What runs got through, so that one can see what they never reach.

use std::collections::BTreeMap;
use std::fmt;

/// Counts by kind and name, such as `("refusal", "Frozen")`. Equal seeds give equal summaries.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Summary(BTreeMap<&'static str, BTreeMap<String, u64>>);

impl Summary {
    /// How often `name` was met among this kind.
    pub fn get(&self, kind: &str, name: &str) -> u64 {
        self.0.get(kind).and_then(|counts| counts.get(name)).copied().unwrap_or(0)
    }

    /// Adds another run's counts.
    pub fn merge(&mut self, other: Self) {
        for (kind, counts) in other.0 {
            counts.into_iter().for_each(|(name, count)| self.add(kind, name, count));
        }
    }

    pub(crate) fn add(&mut self, kind: &'static str, name: impl Into<String>, count: u64) {
        *self.0.entry(kind).or_default().entry(name.into()).or_default() += count;
    }

    /// Counts a value of an enum under the name of its variant.
    pub(crate) fn note(&mut self, kind: &'static str, value: impl fmt::Debug) {
        let text = format!("{value:?}");
        self.add(kind, text.split([' ', '(']).next().unwrap_or_default(), 1);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(kind, counts)| {
            let counts: Vec<_> =
                counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
            writeln!(f, "{kind}: {}", counts.join(", "))
        })
    }
}
