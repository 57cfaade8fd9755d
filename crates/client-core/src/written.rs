//! Configurations as people write them: one committee's, or a list of thousands.
//!
//! What a file leaves out takes its default, as at a founding. Only the policy and a freeze stay as they are,
//! so that a file for a recovery needs neither. The host reads the file, and the keys and the policy that it names.

use crate::error::{invalid, require};
use crate::{Changes, Error};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{
    Config, Guardian, Member, Millis, Name, NameError, Rule, RuleError, Weight,
};
use serde::de::{MapAccess, Visitor, value::MapAccessDeserializer};
use serde::{Deserialize, Deserializer};
use std::{collections::BTreeMap, fmt, time::Duration};

/// Far above any network's limit, and far below where sums of times could overflow.
const LONGEST_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
const SHORTEST_LIFE_MS: Millis = 60_000;

/// Gives the key that a text spells, or that is in the file which it names.
pub type ReadKey<'a> = &'a dyn Fn(&str) -> Result<PublicKey, String>;

/// Gives the hash of the policy that is in the file which a text names.
pub type ReadPolicy<'a> = &'a dyn Fn(&str) -> Result<Hash, String>;

/// A file, the hash itself, or `none`.
pub fn policy(text: &str, read_policy: ReadPolicy<'_>) -> Result<Option<Hash>, String> {
    match text.trim() {
        "none" => Ok(None),
        text => text.parse().or_else(|_| read_policy(text)).map(Some),
    }
}

/// Names have one case, so `Alice` is `alice`.
pub fn name(text: &str) -> Result<Name, NameError> {
    text.trim().to_ascii_lowercase().parse()
}

/// Likewise in any case.
pub fn rule(text: &str) -> Result<Rule, RuleError> {
    text.to_ascii_lowercase().parse()
}

/// From a millisecond to a century.
pub fn duration(text: &str) -> Result<Duration, String> {
    Some(quorate_protocol::duration::parse(text)?)
        .filter(|it| (Duration::from_millis(1)..=LONGEST_DURATION).contains(it))
        .ok_or_else(|| format!("{text:?} is not a duration from 1ms to 100y"))
}

/// The same, in milliseconds.
pub fn millis(text: &str) -> Result<Millis, String> {
    duration(text).map(|duration| duration.as_millis() as Millis)
}

/// A duration, or `none`.
pub fn delay(text: &str) -> Result<Millis, String> {
    if ["none", "0", "0s"].contains(&&*text.trim().to_ascii_lowercase()) {
        Ok(0)
    } else {
        millis(text)
    }
}

/// One committee's whole configuration.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    version: Option<u32>,
    threshold: Option<Weight>,
    /// The clauses of each, by its name.
    #[serde(default)]
    rules: BTreeMap<String, String>,
    policy: Option<String>,
    /// Members, or groups of them.
    #[serde(default)]
    stoppers: Vec<String>,
    rotation_threshold: Option<Weight>,
    stop_threshold: Option<Weight>,
    max_life: Option<String>,
    frozen: Option<bool>,
    rotation_delay: Option<String>,
    veto_threshold: Option<Weight>,
    recovery_threshold: Option<Weight>,
    recovery_delay: Option<String>,
    members: Vec<Seat>,
    #[serde(default)]
    guardians: Vec<Seat>,
}

/// In a list it may be a bare name, of a person or of a group.
#[derive(Default, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
struct Seat {
    name: String,
    key: Option<String>,
    weight: Option<u16>,
    may_open: Option<bool>,
}

/// Many committees, with the people who sit in them.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct List {
    version: Option<u32>,
    #[serde(default)]
    people: BTreeMap<String, String>,
    #[serde(default)]
    groups: BTreeMap<String, Vec<String>>,
    committees: BTreeMap<String, Layout>,
}

/// Who is meant by each name of a list. A person's stands for that one alone.
#[derive(Default)]
pub struct People(BTreeMap<Name, Vec<(Name, PublicKey)>>);

impl List {
    /// Reads its people's keys.
    pub fn open(self, read_key: ReadKey<'_>) -> Result<(People, BTreeMap<Name, Layout>), Error> {
        check_version(self.version)?;
        let person = |name, key: String| Ok(vec![(name, key_of(name, &key, read_key)?)]);
        let mut people = by_name(self.people, person)?;
        let groups = by_name(self.groups, |group, members| {
            require!(!people.contains_key(&group), "{group} is both a person and a group");
            let person = |text: &String| {
                let name = name(text).map_err(invalid)?;
                let found = people.get(&name).map(|alone| alone[0]);
                found.ok_or_else(|| invalid(format!("{name} of {group} is not among the `people`")))
            };
            members.iter().map(person).collect()
        })?;
        people.extend(groups);
        Ok((People(people), by_name(self.committees, |_, layout| Ok(layout))?))
    }
}

impl Layout {
    /// Unless it says so itself, it has the policy of `live`, and is frozen if that is.
    pub fn config(
        &self,
        people: &People,
        read_key: ReadKey<'_>,
        read_policy: ReadPolicy<'_>,
        live: &Config,
    ) -> Result<Config, Error> {
        check_version(self.version)?;
        require!(
            self.threshold.is_some() == self.rules.is_empty(),
            "give either `threshold` or `rules`"
        );
        let (mut members, mut guardians) = (Vec::new(), Vec::new());
        for seat in &self.members {
            let (weight, may_open) = (seat.weight.unwrap_or(1), seat.may_open.unwrap_or(true));
            let holders = seat.holders(people, read_key)?.into_iter();
            members.extend(holders.map(|(name, key)| Member { name, key, weight, may_open }));
        }
        for seat in &self.guardians {
            let is_bare = seat.weight.is_none() && seat.may_open.is_none();
            require!(is_bare, "a guardian has no `weight` or `may_open`");
            let holders = seat.holders(people, read_key)?.into_iter();
            guardians.extend(holders.map(|(name, key)| Guardian { name, key }));
        }
        let span = |field: &str,
                    text: &Option<String>,
                    parse: fn(&str) -> Result<Millis, String>| {
            text.as_deref().map(parse).transpose().map_err(|why| invalid(format!("{field}: {why}")))
        };
        let chosen = self.policy.as_deref().map(|it| policy(it, read_policy)).transpose();
        let stoppers = self.stoppers.iter().map(|it| name(it).map_err(invalid));
        let stoppers = stoppers.collect::<Result<Vec<_>, _>>()?;
        let changes = Changes {
            guardians,
            policy: chosen.map_err(invalid)?.unwrap_or(live.policy),
            stoppers: stoppers.iter().flat_map(|it| people.meant_by(it)).collect(),
            rules: self.rules.iter().map(|it| people.rule(it)).collect::<Result<_, _>>()?,
            rotation_threshold: self.rotation_threshold,
            stop_threshold: Some(self.stop_threshold),
            max_life_ms: span("max_life", &self.max_life, millis)?,
            frozen: self.frozen.or(Some(live.frozen)),
            rotation_delay_ms: span("rotation_delay", &self.rotation_delay, delay)?,
            veto_threshold: self.veto_threshold,
            recovery_threshold: self.recovery_threshold,
            recovery_delay_ms: span("recovery_delay", &self.recovery_delay, millis)?,
            ..Changes::default()
        };
        changes.apply(&Config::new(members, self.threshold.unwrap_or(0))).map_err(invalid)
    }
}

/// What `live` becomes by `changes`, which are made to the configuration of a `file` if there is one.
pub fn next_config(
    live: &Config,
    file: Option<Config>,
    changes: &Changes,
) -> Result<Config, Error> {
    let mut base = file.unwrap_or_else(|| live.clone());
    // A file is kept for years, so it cannot speak for whoever proposes it today.
    require!(
        !live.frozen || base.frozen || changes.frozen.is_some(),
        "the committee is frozen, and the file says `frozen = false`; pass --unfreeze to thaw it, or --freeze to keep it frozen"
    );
    base.revoked.extend(&live.revoked);
    let config = changes.apply(&base).map_err(invalid)?;
    // Another order of the names would make a freeze wait out the time lock, as any other change does.
    let alike = Config { frozen: config.frozen, ..live.clone() };
    let config = if crate::plan::is_unchanged(&alike, &config) { alike } else { config };
    // A committee that already has a shorter one must still be able to freeze.
    require!(
        config.max_life_ms >= SHORTEST_LIFE_MS || config.max_life_ms == live.max_life_ms,
        "the longest life must be at least a minute, since it also bounds the proposal that would raise it"
    );
    Ok(config)
}

impl People {
    /// With the people of each group in its place.
    fn rule(&self, (name, clauses): (&String, &String)) -> Result<Rule, Error> {
        let mut rule = rule(&format!("{name}={clauses}")).map_err(invalid)?;
        for clause in &mut rule.clauses {
            clause.members = clause.members.iter().flat_map(|it| self.meant_by(it)).collect();
        }
        Ok(rule)
    }

    fn meant_by(&self, name: &Name) -> Vec<Name> {
        match self.0.get(name) {
            Some(people) => people.iter().map(|(name, _)| *name).collect(),
            None => vec![*name],
        }
    }
}

impl Seat {
    fn holders(
        &self,
        people: &People,
        read_key: ReadKey<'_>,
    ) -> Result<Vec<(Name, PublicKey)>, Error> {
        let name = name(&self.name).map_err(invalid)?;
        match (&self.key, people.0.get(&name)) {
            (Some(key), None) => Ok(vec![(name, key_of(name, key, read_key)?)]),
            (None, Some(listed)) => Ok(listed.clone()),
            (Some(_), Some(_)) => {
                Err(invalid(format!("{name} is listed already, and takes no `key`")))
            }
            (None, None) => {
                Err(invalid(format!("{name} has no `key`, and is not among the `people`")))
            }
        }
    }
}

impl<'de> Deserialize<'de> for Seat {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        struct NameOrTable;
        impl<'de> Visitor<'de> for NameOrTable {
            type Value = Seat;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a name, or a table that has one")
            }
            fn visit_str<E>(self, name: &str) -> Result<Seat, E> {
                Ok(Seat { name: name.into(), ..Seat::default() })
            }
            fn visit_map<A: MapAccess<'de>>(self, table: A) -> Result<Seat, A::Error> {
                Seat::deserialize(MapAccessDeserializer::new(table))
            }
        }
        from.deserialize_any(NameOrTable)
    }
}

fn check_version(version: Option<u32>) -> Result<(), Error> {
    let version = version.unwrap_or(1);
    require!(version == 1, "this program reads version 1, not {version}");
    Ok(())
}

fn key_of(name: Name, text: &str, read_key: ReadKey<'_>) -> Result<PublicKey, Error> {
    read_key(text).map_err(|why| invalid(format!("{name}'s key: {why}")))
}

fn by_name<T, U>(
    table: BTreeMap<String, T>,
    read: impl Fn(Name, T) -> Result<U, Error>,
) -> Result<BTreeMap<Name, U>, Error> {
    let mut all = BTreeMap::new();
    for (text, value) in table {
        let name = name(&text).map_err(invalid)?;
        require!(all.insert(name, read(name, value)?).is_none(), "{name} is listed twice");
    }
    Ok(all)
}
