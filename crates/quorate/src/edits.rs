//! How people spell a committee's configuration: as changes on the command line, or whole in a file.

use crate::exit::usage;
use crate::files::{self, Version};
use anyhow::{Context, Result};
use quorate_crypto::PublicKey;
use quorate_protocol::{Config, Member, Millis, Name, NameError, Weight};
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Far above any network's limit, and far below where sums of times could overflow.
const LONGEST_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

/// Names have one case, so `Alice` is `alice`.
pub fn name(text: &str) -> Result<Name, NameError> {
    text.trim().to_ascii_lowercase().parse()
}

pub fn duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text.trim()) {
        Ok(duration) if (Duration::from_millis(1)..=LONGEST_DURATION).contains(&duration) => {
            Ok(duration)
        }
        _ => Err(format!("{text:?} is not a duration from 1ms to 100y, such as 90s, 15m or 7d")),
    }
}

pub fn millis(text: &str) -> Result<Millis, String> {
    duration(text).map(|duration| duration.as_millis() as Millis)
}

/// `NAME=KEY`, or a file that is named after its owner.
pub fn named_key(text: &str) -> Result<(Name, PublicKey)> {
    let (owner, source) = match text.split_once('=') {
        Some(pair) => pair,
        None if Path::new(text).is_file() => {
            (Path::new(text).file_stem().and_then(|stem| stem.to_str()).unwrap_or_default(), text)
        }
        None => anyhow::bail!("expected NAME=KEY, or a public key file such as dana.pub"),
    };
    Ok((name(owner)?, quorate_keys::read_public_key(source)?))
}

fn named_weight(text: &str) -> Result<(Name, u16)> {
    let (owner, weight) = text.split_once('=').context("expected NAME=WEIGHT")?;
    Ok((name(owner)?, weight.trim().parse().context("a weight is from 0 to 65535")?))
}

/// The settings that founding and rotating share.
#[derive(clap::Args, Default)]
pub struct Settings {
    /// The whole configuration, in TOML; other options are applied on top
    #[arg(long, value_name = "FILE")]
    pub file: Option<PathBuf>,
    /// Add a member who opens decisions but has no vote
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    opener: Vec<(Name, PublicKey)>,
    /// Set a member's voting weight
    #[arg(long, value_name = "NAME=N", value_parser = named_weight)]
    weight: Vec<(Name, u16)>,
    /// Stop a member from opening decisions
    #[arg(long, value_name = "NAME", value_parser = name)]
    deny_open: Vec<Name>,
    /// The weight that approves a decision
    #[arg(long, value_name = "N")]
    pub threshold: Option<Weight>,
    /// The weight that approves a rotation [default: the least allowed, unless set higher before]
    #[arg(long, value_name = "N")]
    rotation_threshold: Option<Weight>,
    /// The longest life of a decision, such as 48h
    #[arg(long, value_name = "DURATION", value_parser = millis)]
    max_life: Option<Millis>,
}

#[derive(clap::Args, Default)]
pub struct Edits {
    /// Add a voter
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    pub add: Vec<(Name, PublicKey)>,
    /// Remove a member
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub remove: Vec<Name>,
    /// Give a member a new key
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    pub rekey: Vec<(Name, PublicKey)>,
    /// Let a member open decisions again
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub allow_open: Vec<Name>,
    /// Open no decisions until a later rotation unfreezes
    #[arg(long, conflicts_with = "unfreeze")]
    pub freeze: bool,
    /// Open decisions again
    #[arg(long)]
    pub unfreeze: bool,
    #[command(flatten)]
    pub settings: Settings,
}

impl Edits {
    /// The result is not yet checked: only the finished change is judged, when it becomes an epoch.
    pub fn apply(&self, to: &Config) -> Result<Config> {
        let settings = &self.settings;
        let mut config = settings.file.as_deref().map_or_else(|| Ok(to.clone()), read_config)?;
        let keeps_least = config.rotation_threshold == config.least_rotation_threshold();
        for name in &self.remove {
            member(&mut config, *name)?;
            config.members.retain(|member| member.name != *name);
        }
        let voter = |&(name, key): &(Name, PublicKey)| Member::voter(name, key);
        config.members.extend(self.add.iter().map(voter));
        config.members.extend(settings.opener.iter().map(|it| Member { weight: 0, ..voter(it) }));
        for (name, key) in &self.rekey {
            member(&mut config, *name)?.key = *key;
        }
        for (name, weight) in &settings.weight {
            member(&mut config, *name)?.weight = *weight;
        }
        for (names, may_open) in [(&self.allow_open, true), (&settings.deny_open, false)] {
            for name in names {
                member(&mut config, *name)?.may_open = may_open;
            }
        }
        config.threshold = settings.threshold.unwrap_or(config.threshold);
        config.max_life_ms = settings.max_life.unwrap_or(config.max_life_ms);
        config.frozen = (config.frozen || self.freeze) && !self.unfreeze;
        if let Some(threshold) = settings.rotation_threshold {
            config.rotation_threshold = threshold;
        } else if keeps_least {
            config.rotation_threshold = config.least_rotation_threshold();
        }
        Ok(config)
    }
}

fn member(config: &mut Config, name: Name) -> Result<&mut Member> {
    match config.members.iter().position(|member| member.name == name) {
        Some(seat) => Ok(&mut config.members[seat]),
        None => {
            let members = crate::describe::list(config.members.iter().map(|member| member.name));
            Err(usage(format!("{name} is not a member; the members are {members}")))
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitteeFile {
    #[serde(default, rename = "version")]
    _version: Version,
    threshold: Weight,
    rotation_threshold: Option<Weight>,
    max_life: Option<String>,
    #[serde(default)]
    frozen: bool,
    members: Vec<MemberEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberEntry {
    name: String,
    /// The key itself, or a file beside the committee's.
    key: String,
    weight: Option<u16>,
    may_open: Option<bool>,
}

fn read_config(path: &Path) -> Result<Config> {
    let file: CommitteeFile = files::read_toml(path)?;
    let member = |entry: &MemberEntry| {
        let beside = path.with_file_name(entry.key.trim());
        let source = beside.to_str().filter(|_| beside.is_file()).unwrap_or(&entry.key);
        let name = name(&entry.name)?;
        anyhow::Ok(Member {
            name,
            key: quorate_keys::read_public_key(source).with_context(|| format!("{name}'s key"))?,
            weight: entry.weight.unwrap_or(1),
            may_open: entry.may_open.unwrap_or(true),
        })
    };
    let build = || {
        let members = file.members.iter().map(member).collect::<Result<_>>()?;
        let defaults = Config::new(members, file.threshold);
        let max_life = file.max_life.as_deref().map(millis).transpose();
        anyhow::Ok(Config {
            rotation_threshold: file.rotation_threshold.unwrap_or(defaults.rotation_threshold),
            max_life_ms: max_life
                .map_err(usage)
                .context("max_life")?
                .unwrap_or(defaults.max_life_ms),
            frozen: file.frozen,
            ..defaults
        })
    };
    build().with_context(|| path.display().to_string())
}
