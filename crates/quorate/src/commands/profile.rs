//! `quorate profile`.

use crate::exit::usage;
use crate::profiles::{Profile, Profiles};
use crate::session::{self, Session};
use crate::{edits, terminal};
use anyhow::Result;
use quorate_protocol::Name;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::{Path, absolute};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save --cluster and --key under a name, or update them; the first profile becomes the current one
    Add(Named),
    /// Make a profile the current one
    Use(Named),
    /// Delete a profile; its key file stays
    Remove(Named),
    /// List the profiles
    List,
}

#[derive(clap::Args)]
pub struct Named {
    #[arg(value_parser = edits::name)]
    name: Name,
}

pub async fn run(session: &Session, command: Command) -> Result<()> {
    let is_change = !matches!(command, Command::List);
    let _lock = is_change.then(|| Profiles::lock(session.home())).transpose()?;
    let mut all = Profiles::load(session.home())?;
    match command {
        Command::Add(Named { name }) => {
            update(all.profiles.entry(name).or_default(), session)?;
            all.current.get_or_insert(name);
        }
        Command::Use(Named { name }) => all.current = all.get(name).map(|_| Some(name))?,
        Command::Remove(Named { name }) => {
            all.get(name)?;
            all.profiles.remove(&name);
            all.current.take_if(|current| *current == name);
        }
        Command::List => return print(session, &all),
    }
    all.save(session.home())?;
    print(session, &all)
}

/// Paths are made absolute, so that a profile works from any folder.
fn update(profile: &mut Profile, session: &Session) -> Result<()> {
    if let Some(path) = &session.options.cluster {
        session.cluster()?;
        profile.cluster = Some(absolute(path)?);
    }
    match session.options.keys.as_slice() {
        [] if session.options.cluster.is_none() => {
            return Err(usage("give --cluster, --key or both"));
        }
        [] => {}
        [spec] => {
            session::public_key(spec)?;
            let (scheme, path) =
                spec.strip_prefix("agent:").map_or(("", &**spec), |path| ("agent:", path));
            let is_file = Path::new(path).is_file();
            profile.key = Some(if is_file {
                format!("{scheme}{}", absolute(path)?.display())
            } else {
                spec.clone()
            });
        }
        _ => return Err(usage("a profile holds one key")),
    }
    Ok(())
}

fn print(session: &Session, all: &Profiles) -> Result<()> {
    let profiles: BTreeMap<_, _> =
        all.profiles.iter().map(|(name, profile)| (*name, profile.redacted())).collect();
    session.print(&json!({"current": all.current, "profiles": profiles}), || {
        let row = |(name, profile): (&Name, &Profile)| {
            [
                format!("{name}{}", if all.current == Some(*name) { " (current)" } else { "" }),
                profile.cluster.as_ref().map_or("-".into(), |path| path.display().to_string()),
                profile.key.clone().unwrap_or("-".into()),
            ]
        };
        terminal::listing(["PROFILE", "CLUSTER", "KEY"], profiles.iter().map(row), "no profiles")
    })
}
