//! SIGHUP: new credentials and certificates. Only connections whose credential changed are dropped.

use crate::backend::Node;
use crate::certificate::{Hosts, Validity, check_authority, check_use, pem_of};
use crate::config::Config;
use crate::input::Input;
use crate::{make_durable, private};
use anyhow::{Context, Result};
use quorate_keys::{read_pem, read_text, read_toml, tokens};
use quorate_server::{Credentials, Security, Tls};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use tokio::signal::unix::Signal;
use tracing::{error, info, warn};

/// The settings that a reload applies.
const RELOADED: [&str; 3] = ["token_file", "credentials_file", "tls"];

pub struct Reloader {
    pub path: PathBuf,
    /// The file as the node read it when it started.
    pub running: Config,
    /// Where clients are told to find the node.
    pub listed_address: String,
    /// The certificate in service, if there is any.
    pub served_pem: Mutex<String>,
    pub credentials: Credentials,
    pub node: Arc<Node>,
}

impl Reloader {
    pub async fn run(self, mut hangups: Signal) {
        let this = Arc::new(self);
        this.report_access();
        let mut last_read = this.running.clone();
        let mut last_texts = texts_of(&last_read, <_>::default());
        while hangups.recv().await.is_some() {
            let reloader = this.clone();
            let reload = move || {
                let config = Config::load(&reloader.path).unwrap_or(last_read);
                let texts = texts_of(&config, last_texts);
                (
                    reloader.reload().inspect_err(|_| reloader.withdraw_deleted(&texts)),
                    config,
                    texts,
                )
            };
            let Ok((reloaded, config, texts)) = tokio::task::spawn_blocking(reload).await else {
                return;
            };
            (last_read, last_texts) = (config, texts);
            this.node.report().reload_failed = reloaded.is_err();
            match reloaded {
                Ok(()) => info!("reloaded the tokens and the certificate"),
                Err(error) => error!(
                    "cannot reload, so the old credentials stay, except for deleted tokens: {error:#}"
                ),
            }
        }
    }

    fn report_access(&self) {
        self.node.input_queue.push(Input::Access(self.credentials.digest()));
    }

    /// A mistake anywhere else must not keep a leaked token good. The credentials may be no TOML, so
    /// whatever stands between their quotes counts.
    fn withdraw_deleted(&self, texts: &[String]) {
        let lines = texts.iter().flat_map(|it| tokens(it));
        let words = lines.flat_map(|it| it.split('"').chain(it.split('\'')).chain([it]));
        self.credentials.keep_only(words.map(str::trim));
        self.report_access();
    }

    fn reload(&self) -> Result<()> {
        let mut config = Config::load(&self.path)?;
        guard_secrets(&config);
        let security = read_security(&config)?;
        let (running, new) = (self.node.report().certificate, Validity::of(&security));
        // One that expired in service must not keep a token from being withdrawn.
        if new != running && security.tls.is_some() {
            new.context("the TLS certificate cannot be read")?.check()?;
        }
        let mut served = self.served_pem.lock().expect("no holder panics");
        let pem = pem_of(&security);
        if let Some(tls) = config.tls.as_ref().filter(|_| pem != *served) {
            Hosts::of(&served).check_successor(&Hosts::of(&pem), &self.listed_address)?;
            check_use(&pem)?;
            check_authority(&served, &pem, &tls.certificate)?;
        }
        self.credentials.replace(&security)?;
        *served = pem;
        self.report_access();
        self.node.report().certificate = new;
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
    let token = token.map(|text| Vec::from_iter(tokens(&text)).join("\n"));
    let tls = config.tls.as_ref().map(|tls| {
        let (certificate_pem, key_pem) = (read_pem(&tls.certificate)?, read_text(&tls.key)?);
        anyhow::Ok(Tls { certificate_pem, key_pem })
    });
    let named = config.credentials_file.as_deref().map(read_toml).transpose()?;
    Ok(Security { tls: tls.transpose()?, token, named })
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

/// The files of tokens and of credentials, less whatever is no text. One that cannot be read shows no deletion.
fn texts_of(config: &Config, [tokens, credentials]: [String; 2]) -> [String; 2] {
    let text = |bytes: Vec<u8>| {
        String::from_utf8_lossy(&bytes).replace(['\0', '\u{feff}', '\u{fffd}'], "")
    };
    [(&config.token_file, tokens), (&config.credentials_file, credentials)].map(|(path, last)| {
        path.as_ref().map(|it| std::fs::read(it).map_or(last, text)).unwrap_or_default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::Name;
    use quorate_server::Credential;
    use std::collections::BTreeMap;

    #[test]
    fn a_mistake_in_the_credentials_is_located_and_shows_no_token() {
        let dir = tempfile::tempdir().unwrap();
        let read = |line: &str| {
            let path = dir.path().join("credentials.toml");
            std::fs::write(&path, format!("\u{feff}[acme]\r\nread = ['acme-*']\r\n{line}\r\n"))
                .unwrap();
            read_toml::<BTreeMap<Name, Credential>>(&path)
        };
        assert_eq!(
            read("tokens = ['s3cret']").unwrap().values().next().unwrap().tokens,
            ["s3cret"]
        );
        for (line, hint) in [
            ("tokens = 's3cret'", "expected a sequence"),
            ("token = ['s3cret']", "unknown field `token`"),
            ("tokens = ['s3cret", "line 3"),
            ("write = ['Acme']", "lower-case"),
            ("quota.connections = 0", "nonzero"),
        ] {
            let error = read(line).err().unwrap().to_string();
            assert!(
                error.contains(hint) && error.contains("line 3") && !error.contains("s3cret"),
                "{error}"
            );
        }
    }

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
