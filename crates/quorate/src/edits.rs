//! How people spell a committee's configuration: as changes on the command line, or whole in a file.

use crate::exit::usage;
use crate::files::{self, Version};
use crate::signing::MINUTE_MS;
use anyhow::{Context, Result};
use quorate_crypto::PublicKey;
use quorate_protocol::{
    Config, Guardian, Member, Millis, Name, NameError, RecoveryQuorum, Safeguards, Weight,
};
use serde::Deserialize;
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Far above any network's limit, and far below where sums of times could overflow.
const LONGEST_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

const USUAL_RECOVERY_DELAY_MS: Millis = 30 * 24 * 60 * 60 * 1000;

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
fn delay(text: &str) -> Result<Millis, String> {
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
    /// The safeguards of `config`, which was `before` until its members changed and now has
    /// `guardians`. A veto or recovery threshold that was the default follows the default.
    fn apply(
        &self,
        before: &Config,
        config: &Config,
        mut guardians: Vec<Guardian>,
    ) -> Result<Option<Safeguards>> {
        let majority = |guardians: &[Guardian]| guardians.len() as Weight / 2 + 1;
        let (old, old_recovery) = (before.safeguards.as_ref(), before.recovery());
        let rotation_delay_ms =
            self.rotation_delay.or(old.map(|it| it.rotation_delay_ms)).unwrap_or(0);
        guardians.extend(self.guardian.iter().map(|&(name, key)| Guardian { name, key }));
        let chosen = old_recovery.filter(|it| it.threshold != majority(&it.guardians));
        let threshold = self.recovery_threshold.or(chosen.map(|it| it.threshold));
        let delay_ms = self.recovery_delay.or(old_recovery.map(|it| it.delay_ms));
        let recovery = (!guardians.is_empty()).then(|| RecoveryQuorum {
            threshold: threshold.unwrap_or(majority(&guardians)),
            delay_ms: delay_ms.unwrap_or(USUAL_RECOVERY_DELAY_MS.max(rotation_delay_ms)),
            guardians,
        });
        if recovery.is_none()
            && (self.recovery_threshold.is_some() || self.recovery_delay.is_some())
        {
            return Err(usage("a recovery threshold or delay needs a guardian"));
        }
        if rotation_delay_ms == 0 && recovery.is_none() && self.veto_threshold.is_none() {
            return Ok(None);
        }
        let chosen =
            old.map(|it| it.veto_threshold).filter(|it| *it != before.default_veto_threshold());
        let veto_threshold =
            self.veto_threshold.or(chosen).unwrap_or(config.default_veto_threshold());
        Ok(Some(Safeguards { rotation_delay_ms, veto_threshold, recovery }))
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
    /// The keys that leave were not stolen. Otherwise one that leaves with or during a freeze is revoked
    #[arg(long)]
    pub routine: bool,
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
        let mut config = settings.file.as_deref().map_or_else(|| Ok(to.clone()), read)?;
        // A file is kept for years, so it cannot speak for whoever proposes it today.
        if to.frozen && !(config.frozen || self.freeze || self.unfreeze) {
            return Err(usage(
                "the committee is frozen, and the file says `frozen = false`; pass --unfreeze to thaw it, or --freeze to keep it frozen",
            ));
        }
        let keeps_least = config.rotation_threshold == config.least_rotation_threshold();
        let (before, mut guardians) = (config.clone(), config.guardians().to_vec());
        for name in &self.remove {
            if guardians.extract_if(.., |it| it.name == *name).count() == 0 {
                member(&mut config, *name)?;
                config.members.retain(|member| member.name != *name);
            }
        }
        let voter = |&(name, key): &(Name, PublicKey)| Member::voter(name, key);
        config.members.extend(self.add.iter().map(voter));
        config.members.extend(settings.opener.iter().map(|it| Member { weight: 0, ..voter(it) }));
        for (name, key) in &self.rekey {
            match guardians.iter_mut().find(|it| it.name == *name) {
                Some(guardian) => guardian.key = *key,
                None => member(&mut config, *name)?.key = *key,
            }
        }
        config.revoked.extend(&to.revoked);
        for key in &self.revoke {
            config.members.retain(|member| member.key != *key);
            guardians.retain(|guardian| guardian.key != *key);
            config.revoke(*key);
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
        // A committee that already has a shorter one must still be able to freeze.
        if config.max_life_ms < MINUTE_MS && config.max_life_ms != to.max_life_ms {
            return Err(usage(
                "the longest life must be at least a minute, since it also bounds the proposal that would raise it",
            ));
        }
        config.frozen = (config.frozen || self.freeze) && !self.unfreeze;
        if let Some(threshold) = settings.rotation_threshold {
            config.rotation_threshold = threshold;
        } else if keeps_least {
            config.rotation_threshold = config.least_rotation_threshold();
        }
        config.safeguards = settings.safeguards.apply(&before, &config, guardians)?;
        // A freeze says that something is wrong, and the thaw must not free what a thief signed.
        if (to.frozen || config.frozen) && !self.routine {
            let staying = HashSet::<_>::from_iter(config.holders().map(|(_, key)| *key));
            to.holders()
                .filter(|(_, key)| !staying.contains(key))
                .for_each(|(_, key)| config.revoke(*key));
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
        let defaults = Config::new(members, file.threshold);
        let guardians = file.guardians.iter().map(|entry| holder(&entry.name, &entry.key));
        let safeguards = SafeguardEdits {
            rotation_delay: span("rotation_delay", &file.rotation_delay, delay)?,
            veto_threshold: file.veto_threshold,
            guardian: guardians.collect::<Result<_>>()?,
            recovery_threshold: file.recovery_threshold,
            recovery_delay: span("recovery_delay", &file.recovery_delay, millis)?,
        };
        anyhow::Ok(Config {
            rotation_threshold: file.rotation_threshold.unwrap_or(defaults.rotation_threshold),
            max_life_ms: span("max_life", &file.max_life, millis)?.unwrap_or(defaults.max_life_ms),
            frozen: file.frozen.unwrap_or(is_frozen),
            safeguards: safeguards.apply(&defaults, &defaults, Vec::new())?,
            ..defaults
        })
    };
    build().with_context(|| path.display().to_string())
}
