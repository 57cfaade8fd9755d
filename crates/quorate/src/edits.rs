//! How people spell a committee's configuration: as changes on the command line, or whole in a file.

use crate::exit::usage;
use crate::files;
use crate::session::Session;
use anyhow::{Context, Result};
use quorate_client::Changes;
use quorate_client::written::{Layout, People, next_config, policy, rule};
use quorate_crypto::{Hash, PublicKey};
use quorate_protocol::{Config, Guardian, Member, Millis, Name, Rule, Suspect, Weight};
use std::path::{Path, PathBuf};

pub use quorate_client::written::{delay, duration, millis, name};

/// Reads the keys of the file at `path`. Each is the key itself, or a file beside that one.
pub fn keys_beside(path: &Path) -> impl Fn(&str) -> Result<PublicKey, String> {
    move |key| {
        let beside = path.with_file_name(key.trim());
        let source = beside.to_str().filter(|_| beside.is_file()).unwrap_or(key);
        quorate_keys::read_public_key(source)
            .map_err(|why| format!("{:#}", anyhow::Error::from(why)))
    }
}

/// Reads the policies that the file at `path` names, which are files beside it.
pub fn policies_beside(session: &Session, path: &Path) -> impl Fn(&str) -> Result<Hash, String> {
    move |file| session.read_policy(&path.with_file_name(file)).map_err(|why| format!("{why:#}"))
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
    /// The document that says what the gate may pay, or `none`
    #[arg(long, value_name = "FILE")]
    policy: Option<String>,
    /// Let a member stop any open decision, even after approving it
    #[arg(long, value_name = "NAME", value_parser = name)]
    stopper: Vec<Name>,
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
    /// End a rule; after the last, give --threshold
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub remove_rule: Vec<Name>,
    /// Take from a member the right to stop decisions
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub remove_stopper: Vec<Name>,
    /// Let a member open decisions again
    #[arg(long, value_name = "NAME", value_parser = name)]
    pub allow_open: Vec<Name>,
    #[command(flatten)]
    pub incident: Incident,
    #[command(flatten)]
    pub settings: Settings,
}

/// What no file can say, since it is true only on the day.
#[derive(clap::Args, Default)]
pub struct Incident {
    /// Mark a public key as stolen, for good: it loses any seat, and the approvals that rest on it are held
    #[arg(long, value_name = "KEY", value_parser = quorate_keys::read_public_key)]
    revoke: Vec<PublicKey>,
    /// Open no decisions until a later rotation unfreezes
    #[arg(long, conflicts_with = "unfreeze")]
    freeze: bool,
    /// Open decisions again
    #[arg(long)]
    pub unfreeze: bool,
}

impl Incident {
    pub fn changes(&self) -> Changes {
        let frozen = (self.freeze || self.unfreeze).then_some(self.freeze);
        Changes { revoke: self.revoke.clone(), frozen, ..Changes::default() }
    }
}

impl Edits {
    /// The result is not yet checked: only the finished change is judged, when it becomes an epoch.
    pub fn apply(&self, session: &Session, to: &Config) -> Result<Config> {
        let read = |path: &PathBuf| {
            let layout: Layout = files::read_toml(path)?;
            let config = layout.config(
                &People::default(),
                &keys_beside(path),
                &policies_beside(session, path),
                to,
            );
            config.map_err(usage).with_context(|| path.display().to_string())
        };
        let file = self.settings.file.as_ref().map(read).transpose()?;
        let read =
            |file: &str| session.read_policy(file.as_ref()).map_err(|why| format!("{why:#}"));
        let chosen = self.settings.policy.as_deref().map(|it| policy(it, &read));
        let chosen = chosen.transpose().map_err(usage)?;
        let changes = Changes {
            policy: chosen.flatten(),
            remove_policy: chosen == Some(None),
            ..self.changes()
        };
        next_config(to, file, &changes).map_err(usage)
    }

    fn changes(&self) -> Changes {
        let (settings, Changes { revoke, frozen, .. }) = (&self.settings, self.incident.changes());
        let voter = |&(name, key): &(Name, PublicKey)| Member::voter(name, key);
        let openers = settings.opener.iter().map(|it| Member { weight: 0, ..voter(it) });
        let allowed = self.allow_open.iter().map(|name| (*name, true));
        Changes {
            add: self.add.iter().map(voter).chain(openers).collect(),
            remove: self.remove.clone(),
            rekey: self.rekey.clone(),
            revoke,
            weights: settings.weight.clone(),
            may_open: allowed.chain(settings.deny_open.iter().map(|it| (*it, false))).collect(),
            rules: settings.rule.clone(),
            remove_rules: self.remove_rule.clone(),
            stoppers: settings.stopper.clone(),
            remove_stoppers: self.remove_stopper.clone(),
            threshold: settings.threshold,
            rotation_threshold: settings.rotation_threshold,
            stop_threshold: settings.stop_threshold.map(|it| it.0),
            max_life_ms: settings.max_life,
            frozen,
            ..settings.safeguards.changes()
        }
    }
}
