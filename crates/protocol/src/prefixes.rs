//! Sets of committees, given by their names or by how those start.

use crate::Name;
use quorate_crypto::Hash;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::sync::Arc;

/// Prefixes in one set.
pub const MAX_PREFIXES: usize = 64;

/// What ends the first part of a name, as in `acme-treasury`.
const SEPARATORS: [char; 4] = ['-', '.', '_', '@'];

/// A set of committees, written as a list. `treasury` is that committee alone. `acme*` is every name
/// that starts so, and so is an entry that ends in a separator, such as `acme-`. `*` is all of them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Prefixes(Option<Arc<[Names]>>);

/// One entry: a range of names, of which `first` is the least.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Names {
    /// The name, or the prefix.
    pub first: Name,
    is_alone: bool,
}

impl Names {
    /// Whether it is that name, or starts with that prefix.
    pub fn covers(&self, name: &Name) -> bool {
        if self.is_alone { *name == self.first } else { name.starts_with(&self.first) }
    }

    fn spelling(&self) -> String {
        let is_plain = self.is_alone || self.first.as_str().ends_with(SEPARATORS);
        format!("{}{}", self.first, if is_plain { "" } else { "*" })
    }
}

pub(crate) fn fingerprint(Hash([a, b, c, d, ..]): Hash) -> u32 {
    u32::from_be_bytes([a, b, c, d])
}

impl Prefixes {
    /// Covers every committee.
    pub const ALL: Self = Self(None);

    /// Covers no committee.
    pub fn none() -> Self {
        Self(Some(Arc::default()))
    }

    /// Entries may repeat or cover one another.
    pub fn parse<'a>(texts: impl IntoIterator<Item = &'a str>) -> Result<Self, String> {
        let (mut starts, mut is_all) = (Vec::new(), false);
        for text in texts.into_iter().map(str::trim) {
            if text == "*" {
                is_all = true;
            } else {
                let first = text.strip_suffix('*').unwrap_or(text).parse();
                let first =
                    first.map_err(|why| format!("expected a name, `PREFIX*` or `*`: {why}"))?;
                starts.push(Names {
                    first,
                    is_alone: !text.ends_with('*') && !text.ends_with(SEPARATORS),
                });
            }
        }
        starts.sort_unstable();
        starts.dedup_by(|longer, shorter| shorter.covers(&longer.first));
        if starts.len() > MAX_PREFIXES {
            return Err(format!("a list holds at most {MAX_PREFIXES} names or prefixes"));
        }
        Ok(Self((!is_all).then(|| starts.into())))
    }

    /// Whether it is [`Self::ALL`].
    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// Whether it covers no committee.
    pub fn is_empty(&self) -> bool {
        self.starts().is_some_and(<[Names]>::is_empty)
    }

    /// In order, and none overlaps another. Absent for all.
    pub fn starts(&self) -> Option<&[Names]> {
        self.0.as_deref()
    }

    /// Tells one set from another. It is 0 only for [`Self::ALL`].
    pub fn fingerprint(&self) -> u32 {
        self.starts().map_or(0, |starts| {
            // Bookmarks hold this, so a prefix counts as it always has.
            let text = |it: &Names| format!("{}{}", it.first, if it.is_alone { "$" } else { "" });
            let list = Vec::from_iter(starts.iter().map(text)).join(",");
            fingerprint(Hash::of(list.as_bytes())).max(1)
        })
    }

    /// Those of them that start with `start`.
    pub(crate) fn starting_with(&self, start: &Name) -> Self {
        let all = [Names { first: *start, is_alone: false }];
        let starts = self.starts().unwrap_or(&all);
        Self(Some(starts.iter().filter(|it| it.first.starts_with(start)).copied().collect()))
    }

    /// Whether the committee is one of them.
    pub fn covers(&self, committee: &Name) -> bool {
        self.is_all() || self.entry_of(committee).is_some()
    }

    /// Whether every name that starts with `start` is one of them.
    pub(crate) fn covers_all_under(&self, start: &Name) -> bool {
        self.is_all() || self.entry_of(start).is_some_and(|it| !it.is_alone)
    }

    fn entry_of(&self, name: &Name) -> Option<&Names> {
        let starts = self.starts()?;
        starts[..starts.partition_point(|it| it.first <= *name)].last().filter(|it| it.covers(name))
    }
}

impl Serialize for Prefixes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.starts() {
            Some(starts) => to.collect_seq(starts.iter().map(Names::spelling)),
            None => to.collect_seq(["*"]),
        }
    }
}

impl<'de> Deserialize<'de> for Prefixes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let texts = Vec::<String>::deserialize(from)?;
        Self::parse(texts.iter().map(String::as_str)).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_covers_itself_alone_and_a_prefix_what_it_starts() {
        let set = Prefixes::parse(["b-x", "b-", " d* ", "d", "a.1", "d9", "c", "c2*"]).unwrap();
        let covers = |name: &str| set.covers(&name.parse().unwrap());
        assert!(["a.1", "b-", "b-a", "b-y", "c", "c2", "c20", "d", "dz"].into_iter().all(covers));
        assert!(!["a", "a.10", "a.2", "b", "b.", "c-", "c1", "c3", "e"].into_iter().any(covers));
        let json = serde_json::to_string(&set).unwrap();
        assert_eq!(json, r#"["a.1","b-","c","c2*","d*"]"#);
        assert_eq!(serde_json::from_str::<Prefixes>(&json).unwrap(), set);
        let [name, prefix] = ["c", "c*"].map(|it| Prefixes::parse([it]).unwrap());
        assert_ne!(name.fingerprint(), prefix.fingerprint());
        assert_eq!(
            [name, prefix].map(|it| it.covers_all_under(&"c".parse().unwrap())),
            [false, true]
        );
        assert!(Prefixes::parse(["a", "*"]).unwrap().is_all());
        assert!(!Prefixes::none().covers(&Name::fleet()));
        for wrong in ["", "Acme", "a*b"] {
            assert!(Prefixes::parse([wrong]).is_err(), "{wrong}");
        }
    }
}
