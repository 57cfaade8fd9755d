//! The options that every signer's command has, and the session that they describe.

use crate::exit::{PARTLY_DONE, Partly, Stop, usage};
use crate::profiles::Profiles;
use crate::{edits, terminal};
use anyhow::{Context, Result, ensure};
use quorate_crypto::{Hash, PublicKey};
use quorate_keys::Signer;
use quorate_protocol::{Name, NodeId};
use quorate_session::Settings;
use serde::Serialize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct Options {
    /// The saved profile to use
    #[arg(long, short, global = true, env = "QUORATE_PROFILE", value_parser = edits::name)]
    pub profile: Option<Name>,
    /// The cluster's cluster.toml
    #[arg(long, short, global = true, env = "QUORATE_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// A key file, `agent:KEY`, `command:PROGRAM` or `kept-command:PROGRAM`; repeat it to sign with several [env: QUORATE_KEY]
    #[arg(long = "key", short, global = true, value_name = "KEY")]
    pub keys: Vec<String>,
    /// Insist that the committee has this genesis hash
    #[arg(long, global = true, value_name = "HASH")]
    pub genesis: Option<Hash>,
    /// A folder in which to look for policy documents, besides those that you have signed for
    #[arg(long, global = true, env = "QUORATE_POLICIES", value_name = "FOLDER")]
    pub policies: Vec<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// Sign without asking
    // It lets a script sign. It is off because nobody then reviews what is signed. Turn it on if the script
    // has chosen that itself. See `journal/clients/off-by-default.md`.
    #[arg(long, short, global = true)]
    pub yes: bool,
    /// How long to retry each request
    #[arg(long, global = true, default_value = "10s", value_parser = edits::duration, value_name = "DURATION")]
    pub timeout: Duration,
    /// Send requests to this node, for as long as it answers
    #[arg(long, global = true, value_name = "NODE")]
    pub via: Option<NodeId>,
}

/// The library's session, with the options that say how to ask and to print.
pub struct Session {
    pub options: Options,
    key_specs: Vec<String>,
    inner: quorate_session::Session,
}

impl std::ops::Deref for Session {
    type Target = quorate_session::Session;
    fn deref(&self) -> &Self::Target {
        &self.inner
    }
}

impl Session {
    pub fn new(options: Options) -> Result<Self> {
        let home = env::var_os("QUORATE_HOME")
            .map(PathBuf::from)
            .or_else(|| Some(env::home_dir()?.join(".quorate")))
            .context("there is no home folder; set QUORATE_HOME")?;
        let profiles = Profiles::load(&home)?;
        let chosen = options.profile.or(profiles.current);
        let profile =
            chosen.map(|name| profiles.get(name).cloned()).transpose()?.unwrap_or_default();
        let mut key_specs = options.keys.clone();
        if key_specs.is_empty() {
            key_specs.extend(env::var("QUORATE_KEY").ok().or(profile.key));
        }
        let Options { genesis, timeout, via, .. } = options;
        let (cluster, specs) = (options.cluster.clone().or(profile.cluster), key_specs.clone());
        let inner =
            quorate_session::Session::new(Settings { home, cluster, genesis, timeout, via })
                .opening_keys(move || any(&specs)?.iter().map(|spec| open_signer(spec)).collect())
                .with_peer_probe(|nodes, fleets| {
                    Box::pin(quorate_cluster::check_fleet_is_off(
                        nodes,
                        quorate_cluster::Suspects::Of(fleets),
                    ))
                })
                .with_policies_in(options.policies.clone())
                .observed_by(terminal::Narrator);
        Ok(Self { options, key_specs, inner })
    }

    /// Fails if any list was short of something that only a newer release can read.
    pub fn tell_left_out(&self) -> Result<()> {
        let left_out = self.take_left_out();
        left_out.iter().for_each(|element| terminal::note(format!("LEFT OUT: {element}")));
        let summary = "this is incomplete; upgrade quorate".into();
        ensure!(left_out.is_empty(), Partly { code: PARTLY_DONE, summary });
        Ok(())
    }

    /// Fails if neither the options, the environment nor the profile names a key.
    pub fn check_key_is_chosen(&self) -> Result<()> {
        any(&self.key_specs).map(drop)
    }

    /// The one key that this command is about. Its public half is enough.
    pub fn public_key(&self) -> Result<PublicKey> {
        match any(&self.key_specs)? {
            [spec] => public_key(spec),
            _ => Err(usage("this command takes one --key")),
        }
    }

    pub fn confirm(&self, question: &str) -> Result<()> {
        match if self.options.yes { Some(true) } else { terminal::ask(question)? } {
            Some(true) => Ok(()),
            Some(false) => Err(Stop::Declined.into()),
            None => Err(usage("nobody is there to confirm; pass --yes")),
        }
    }

    /// Prints a result in the form that was asked for.
    pub fn print(&self, json: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        if self.options.json { terminal::print_json(json) } else { terminal::print(text()) }
    }
}

fn any(specs: &[String]) -> Result<&[String]> {
    let none = "no key is chosen: pass --key KEY, or save one with `quorate profile add`";
    ensure!(!specs.is_empty(), usage(none));
    Ok(specs)
}

fn open_signer(spec: &str) -> Result<Arc<dyn Signer>> {
    Ok(quorate_keys::open_signer(spec, || passphrase_of(spec))?.into())
}

pub fn public_key(spec: &str) -> Result<PublicKey> {
    Ok(quorate_keys::public_half(spec, || passphrase_of(spec))?)
}

fn passphrase_of(spec: &str) -> io::Result<String> {
    passphrase(&format!("Passphrase of {}: ", terminal::escape(spec, |_| false)))
}

pub fn passphrase(prompt: &str) -> io::Result<String> {
    match env::var_os("QUORATE_PASSPHRASE_FILE") {
        Some(path) => {
            // It may have been set to the passphrase itself.
            let text = quorate_keys::read_text(path).map_err(|why| {
                io::Error::other(format!("QUORATE_PASSPHRASE_FILE: {}", why.problem))
            })?;
            Ok(text.lines().next().unwrap_or_default().into())
        }
        None => rpassword::prompt_password(prompt).map_err(|why| {
            io::Error::other(format!("cannot ask ({why}); set QUORATE_PASSPHRASE_FILE"))
        }),
    }
}
