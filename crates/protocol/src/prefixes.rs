//! Sets of committees, given by how their names start.

use crate::Name;
use quorate_crypto::Hash;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::sync::Arc;

/// Prefixes in one set.
pub const MAX_PREFIXES: usize = 64;

/// The committees whose names start with any of some prefixes. It is written as a list of them, in
/// which `*` stands for every committee.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Prefixes(Option<Arc<[Name]>>);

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

    /// A prefix may end in `*`, as it would in a shell.
    pub fn parse<'a>(texts: impl IntoIterator<Item = &'a str>) -> Result<Self, String> {
        let (mut starts, mut is_all) = (Vec::new(), false);
        for text in texts.into_iter().map(str::trim) {
            if text == "*" {
                is_all = true;
            } else {
                let start = text.strip_suffix('*').unwrap_or(text).parse::<Name>();
                starts
                    .push(start.map_err(|why| format!("a prefix is `*` or starts a name: {why}"))?);
            }
        }
        starts.sort_unstable();
        starts.dedup_by(|longer, shorter| longer.starts_with(shorter));
        if starts.len() > MAX_PREFIXES {
            return Err(format!("a list holds at most {MAX_PREFIXES} prefixes"));
        }
        Ok(Self((!is_all).then(|| starts.into())))
    }

    /// Whether it is [`Self::ALL`].
    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// Whether it covers no committee.
    pub fn is_empty(&self) -> bool {
        self.starts().is_some_and(<[Name]>::is_empty)
    }

    /// In order, and none starts another, so each is a range of names of its own. Absent for all.
    pub fn starts(&self) -> Option<&[Name]> {
        self.0.as_deref()
    }

    /// Tells one set from another. It is 0 only for [`Self::ALL`].
    pub fn fingerprint(&self) -> u32 {
        self.starts().map_or(0, |starts| {
            let list = Vec::from_iter(starts.iter().map(Name::as_str)).join(",");
            fingerprint(Hash::of(list.as_bytes())).max(1)
        })
    }

    /// Those of them that start with `start`.
    pub(crate) fn starting_with(&self, start: &Name) -> Self {
        let starts = self.starts().unwrap_or(std::slice::from_ref(start));
        Self(Some(starts.iter().filter(|it| it.starts_with(start)).copied().collect()))
    }

    /// Whether the name starts with one of them.
    pub fn covers(&self, committee: &Name) -> bool {
        self.starts().is_none_or(|starts| {
            let not_after = &starts[..starts.partition_point(|start| start <= committee)];
            not_after.last().is_some_and(|start| committee.starts_with(start))
        })
    }
}

impl Serialize for Prefixes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.starts() {
            Some(starts) => to.collect_seq(starts),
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
    fn a_set_covers_what_any_of_its_prefixes_starts() {
        let texts = ["b-x", "b-", " d* ", "a.1", "d9"];
        let set = Prefixes::parse(texts).unwrap();
        for name in ["a", "a.1", "a.10", "a.2", "b", "b-", "b-a", "b-y", "b.", "c", "d", "dz", "e"]
        {
            let naive = texts.iter().any(|it| name.starts_with(it.trim_matches([' ', '*'])));
            assert_eq!(set.covers(&name.parse().unwrap()), naive, "{name}");
        }
        assert!(Prefixes::parse(["a", "*"]).unwrap().is_all());
        assert!(!Prefixes::none().covers(&Name::fleet()));
        for wrong in ["", "Acme", "a*b"] {
            assert!(Prefixes::parse([wrong]).is_err(), "{wrong}");
        }
    }
}
