//! How people spell a committee's configuration: as changes on the command line, or whole in a file.

use crate::exit::usage;
use crate::files::{self, Version};
use crate::signing::MINUTE_MS;
use anyhow::{Context, Result};
use quorate_client::Changes;
use quorate_crypto::PublicKey;
use quorate_protocol::{
    Config, Guardian, Member, Millis, Name, NameError, Rule, RuleError, Suspect, Weight,
};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Far above any network's limit, and far below where sums of times could overflow.
const LONGEST_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

/// Names have one case, so `Alice` is `alice`.
pub fn name(text: &str) -> Result<Name, NameError> {
    text.trim().to_ascii_lowercase().parse()
}

pub fn duration(text: &str) -> Result<Duration, String> {
    Some(quorate_node::duration::parse(text)?)
        .filter(|it| (Duration::from_millis(1)..=LONGEST_DURATION).contains(it))
        .ok_or_else(|| format!("{text:?} is not a duration from 1ms to 100y"))
}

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

fn rule(text: &str) -> Result<Rule, RuleError> {
    text.to_ascii_lowercase().parse()
}

fn named_weight(text: &str) -> Result<(Name, u16)> {
    let (owner, weight) = text.split_once('=').context("expected NAME=WEIGHT")?;
    Ok((name(owner)?, weight.trim().parse().context("a weight is from 0 to 65535")?))
}

/// A key in any form, the fingerprint by which a refusal named one, or `lost`.
pub fn suspect(text: &str) -> Result<Suspect> {
    if text == "lost" {
        return Ok(Suspect::LOST);
    }
    text.trim().parse().or_else(|_| Ok(quorate_keys::read_public_key(text)?.into()))
}

/// A weight, or `default`.
#[derive(Clone, Copy)]
struct StopThreshold(Option<Weight>);

fn stop_threshold(text: &str) -> Result<StopThreshold> {
    let weight = (!text.trim().eq_ignore_ascii_case("default")).then(|| text.trim().parse());
    Ok(StopThreshold(weight.transpose().context("expected a weight, or `default`")?))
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
    /// In place of a threshold, add or replace a rule that decisions can name, such as 'large=2 of a,b; 1 of c,d'
    #[arg(long, value_name = "NAME=CLAUSES", value_parser = rule, conflicts_with = "threshold")]
    pub rule: Vec<Rule>,
    /// The weight that approves a rotation [default: the least allowed, and more than any one clause has]
    #[arg(long, value_name = "N")]
    rotation_threshold: Option<Weight>,
    /// The weight of reports of a stolen key that freezes it, or `default`: the weight that could block every decision
    #[arg(long, value_name = "N", value_parser = stop_threshold)]
    stop_threshold: Option<StopThreshold>,
    /// The longest life of a decision or proposal, such as 48h; at least 1min
    #[arg(long, value_name = "DURATION", value_parser = millis)]
    max_life: Option<Millis>,
    #[command(flatten)]
    safeguards: SafeguardEdits,
}

#[derive(clap::Args, Default)]
struct SafeguardEdits {
    /// A time lock: how long an approved rotation waits for vetoes, such as 48h, or `none`
    #[arg(long, value_name = "DURATION", value_parser = delay)]
    rotation_delay: Option<Millis>,
    /// The weight that vetoes a waiting rotation or recovery [default: more than any one member has]
    #[arg(long, value_name = "N")]
    veto_threshold: Option<Weight>,
    /// Add a guardian: a key outside the committee that can help to recover it
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    guardian: Vec<(Name, PublicKey)>,
    /// How many guardians must approve a recovery [default: a majority]
    #[arg(long, value_name = "N")]
    recovery_threshold: Option<Weight>,
    /// How long an approved recovery waits for vetoes [default: 30d, or the rotation delay if longer]
    #[arg(long, value_name = "DURATION", value_parser = millis)]
    recovery_delay: Option<Millis>,
}

impl SafeguardEdits {
    fn changes(&self) -> Changes {
        Changes {
            guardians: self.guardian.iter().map(|&(name, key)| Guardian { name, key }).collect(),
            rotation_delay_ms: self.rotation_delay,
            veto_threshold: self.veto_threshold,
            recovery_threshold: self.recovery_threshold,
            recovery_delay_ms: self.recovery_delay,
            ..Changes::default()
        }
    }
}

#[derive(clap::Args, Default)]
pub struct Edits {
    /// Add a voter
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    pub add: Vec<(Name, PublicKey)>,
    /// Remove a member or a guardian
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub remove: Vec<Name>,
    /// Give a member or a guardian a new key
    #[arg(long, value_name = "NAME=KEY", value_parser = named_key)]
    pub rekey: Vec<(Name, PublicKey)>,
    /// Mark a public key as stolen, for good: it loses any seat, and the approvals that rest on it are held
    #[arg(long, value_name = "KEY", value_parser = quorate_keys::read_public_key)]
    pub revoke: Vec<PublicKey>,
    /// The keys that leave unrevoked were not stolen. It must be said if any leaves with or during a freeze
    #[arg(long)]
    pub routine: bool,
    /// End a rule; after the last, give --threshold
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub remove_rule: Vec<Name>,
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
        let read = |path| read_config(path, to.frozen);
        let mut base = settings.file.as_deref().map_or_else(|| Ok(to.clone()), read)?;
        // A file is kept for years, so it cannot speak for whoever proposes it today.
        if to.frozen && !(base.frozen || self.freeze || self.unfreeze) {
            return Err(usage(
                "the committee is frozen, and the file says `frozen = false`; pass --unfreeze to thaw it, or --freeze to keep it frozen",
            ));
        }
        base.revoked.extend(&to.revoked);
        let config = self.changes().apply(&base).map_err(usage)?;
        // A committee that already has a shorter one must still be able to freeze.
        if config.max_life_ms < MINUTE_MS && config.max_life_ms != to.max_life_ms {
            return Err(usage(
                "the longest life must be at least a minute, since it also bounds the proposal that would raise it",
            ));
        }
        let is_explained = |key: &PublicKey| self.routine || self.revoke.contains(key);
        if let Some((name, key)) =
            quorate_client::guards::unexplained_leaver(to, &config, is_explained)
        {
            return Err(usage(format!(
                "{name}'s key leaves in a freeze, so say whether it was stolen: pass --revoke {key}, or --routine"
            )));
        }
        Ok(config)
    }

    fn changes(&self) -> Changes {
        let settings = &self.settings;
        let voter = |&(name, key): &(Name, PublicKey)| Member::voter(name, key);
        let openers = settings.opener.iter().map(|it| Member { weight: 0, ..voter(it) });
        let allowed = self.allow_open.iter().map(|name| (*name, true));
        Changes {
            add: self.add.iter().map(voter).chain(openers).collect(),
            remove: self.remove.clone(),
            rekey: self.rekey.clone(),
            revoke: self.revoke.clone(),
            weights: settings.weight.clone(),
            may_open: allowed.chain(settings.deny_open.iter().map(|it| (*it, false))).collect(),
            rules: settings.rule.clone(),
            remove_rules: self.remove_rule.clone(),
            threshold: settings.threshold,
            rotation_threshold: settings.rotation_threshold,
            stop_threshold: settings.stop_threshold.map(|it| it.0),
            max_life_ms: settings.max_life,
            frozen: (self.freeze || self.unfreeze).then_some(self.freeze),
            ..settings.safeguards.changes()
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CommitteeFile {
    #[serde(default, rename = "version")]
    _version: Version,
    threshold: Option<Weight>,
    /// The clauses of each, by its name.
    #[serde(default)]
    rules: BTreeMap<String, String>,
    rotation_threshold: Option<Weight>,
    stop_threshold: Option<Weight>,
    max_life: Option<String>,
    frozen: Option<bool>,
    rotation_delay: Option<String>,
    veto_threshold: Option<Weight>,
    recovery_threshold: Option<Weight>,
    recovery_delay: Option<String>,
    members: Vec<MemberEntry>,
    #[serde(default)]
    guardians: Vec<GuardianEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct GuardianEntry {
    name: String,
    key: String,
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

fn read_config(path: &Path, is_frozen: bool) -> Result<Config> {
    let file: CommitteeFile = files::read_toml(path)?;
    let holder = |owner: &str, key: &str| {
        let beside = path.with_file_name(key.trim());
        let source = beside.to_str().filter(|_| beside.is_file()).unwrap_or(key);
        let name = name(owner)?;
        let key = quorate_keys::read_public_key(source).with_context(|| format!("{name}'s key"))?;
        anyhow::Ok((name, key))
    };
    let member = |entry: &MemberEntry| {
        let (name, key) = holder(&entry.name, &entry.key)?;
        let (weight, may_open) = (entry.weight.unwrap_or(1), entry.may_open.unwrap_or(true));
        anyhow::Ok(Member { name, key, weight, may_open })
    };
    let span = |field: &'static str, text: &Option<String>, parse: fn(&str) -> _| {
        text.as_deref().map(parse).transpose().map_err(|why: String| usage(why)).context(field)
    };
    let build = || {
        let members = file.members.iter().map(member).collect::<Result<_>>()?;
        anyhow::ensure!(
            file.threshold.is_some() == file.rules.is_empty(),
            usage("give either `threshold` or `[rules]`")
        );
        let defaults = Config::new(members, file.threshold.unwrap_or(0));
        let rules = file.rules.iter().map(|(name, clauses)| rule(&format!("{name}={clauses}")));
        let guardians = file.guardians.iter().map(|entry| holder(&entry.name, &entry.key));
        let safeguards = SafeguardEdits {
            rotation_delay: span("rotation_delay", &file.rotation_delay, delay)?,
            veto_threshold: file.veto_threshold,
            guardian: guardians.collect::<Result<_>>()?,
            recovery_threshold: file.recovery_threshold,
            recovery_delay: span("recovery_delay", &file.recovery_delay, millis)?,
        };
        let changes = Changes {
            rules: rules.collect::<Result<_, _>>().map_err(usage)?,
            rotation_threshold: file.rotation_threshold,
            ..safeguards.changes()
        };
        anyhow::Ok(Config {
            max_life_ms: span("max_life", &file.max_life, millis)?.unwrap_or(defaults.max_life_ms),
            frozen: file.frozen.unwrap_or(is_frozen),
            stop_threshold: file.stop_threshold,
            ..changes.apply(&defaults).map_err(usage)?
        })
    };
    build().with_context(|| path.display().to_string())
}
