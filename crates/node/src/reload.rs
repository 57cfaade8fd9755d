//! SIGHUP: new tokens and certificates, with no connection dropped.

use crate::backend::Node;
use crate::config::Config;
use crate::{make_durable, private};
use anyhow::Result;
use quorate_keys::read_text;
use quorate_server::{Credentials, Security, Tls};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::signal::unix::Signal;
use tracing::{error, info, warn};

/// The settings that a reload applies.
const RELOADED: [&str; 2] = ["token_file", "tls"];

pub struct Reloader {
    pub path: PathBuf,
    /// The file as the node read it when it started.
    pub running: Config,
    pub credentials: Credentials,
    pub node: Arc<Node>,
}

impl Reloader {
    pub async fn run(self, mut hangups: Signal) {
        let this = Arc::new(self);
        while hangups.recv().await.is_some() {
            let reloader = this.clone();
            let Ok(reloaded) = tokio::task::spawn_blocking(move || reloader.reload()).await else {
                return;
            };
            this.node.report().reload_failed = reloaded.is_err();
            match reloaded {
                Ok(()) => info!("reloaded the tokens and the certificate"),
                Err(error) => error!("cannot reload, so the old credentials stay: {error:#}"),
            }
        }
    }

    fn reload(&self) -> Result<()> {
        let mut config = Config::load(&self.path)?;
        guard_secrets(&config);
        self.credentials.replace(&read_security(&config)?)?;
        let changed = needing_restart(&self.running, &config)?;
        if !changed.is_empty() {
            warn!(settings = ?changed, "these changes take effect only at a restart");
        }
        make_durable(config.paths().into_iter().map(|path| &**path).chain([&*self.path]));
        Ok(())
    }
}

pub fn read_security(config: &Config) -> Result<Security> {
    let token = config.token_file.as_ref().map(read_text).transpose()?;
    let tls = config.tls.as_ref().map(|tls| {
        let (certificate_pem, key_pem) = (read_text(&tls.certificate)?, read_text(&tls.key)?);
        anyhow::Ok(Tls { certificate_pem, key_pem })
    });
    Ok(Security { tls: tls.transpose()?, token })
}

/// A secret on a read-only mount cannot be mended, and is no reason to stay down.
pub fn guard_secrets(config: &Config) {
    for error in config.secrets().filter_map(|path| private::restrict(path).err()) {
        warn!("{error:#}");
    }
}

fn needing_restart(old: &Config, new: &Config) -> Result<BTreeSet<String>> {
    let settings = |config| anyhow::Ok(toml::to_string(config)?.parse::<toml::Table>()?);
    let (old, new) = (settings(old)?, settings(new)?);
    let differs =
        |name: &&String| old.get(*name) != new.get(*name) && !RELOADED.contains(&name.as_str());
    Ok(old.keys().chain(new.keys()).filter(differs).cloned().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_credentials_change_without_a_restart() {
        let old = Config { disk_reserve_mib: Some(1), ..Config::default() };
        let new = Config {
            token_file: Some("token".into()),
            dial: [(7, "gateway:1".into())].into(),
            ..Config::default()
        };
        let changed = needing_restart(&old, &new).unwrap();
        assert_eq!(Vec::from_iter(changed), ["dial", "disk_reserve_mib"]);
    }
}
