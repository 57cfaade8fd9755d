//! Whom new nodes let in: those whom the fleet does, whatever the files of its founding say.

use crate::files::{CLUSTER_FILE, CREDENTIALS, TOKEN, TOKENS, create_private_dir};
use crate::founding::shared;
use crate::source::Source;
use anyhow::{Context, Result, ensure};
use quorate_client::ClusterFile;
use quorate_keys::read_text;
use quorate_node::config::{Config, read_toml};
use quorate_node::private;
use quorate_protocol::{Name, reply::FleetView};
use quorate_server::{AccessList, Credential, DEFAULT_CREDENTIAL, hashed};
use std::collections::BTreeMap;
use std::path::Path;

type Credentials = BTreeMap<Name, Credential>;

/// What a machine's token file and credentials file must say. Tokens are hashed, but for `known`.
pub struct Access {
    /// The tokens with every scope and no name.
    default: Vec<String>,
    named: Credentials,
    /// The operator's own, so that commands on that machine are let in too.
    known: Vec<String>,
}

impl Access {
    fn new(mut named: Credentials, known: Vec<String>) -> Self {
        let is_default = |name: &Name, it: &mut Credential| {
            name.as_str() == DEFAULT_CREDENTIAL && *it == Credential::full(it.tokens.clone())
        };
        let default = named.extract_if(.., is_default).flat_map(|(_, it)| it.tokens).collect();
        Self { default, named, known }
    }

    /// That of every node that runs in the network of `dir`. They must agree.
    pub fn of_fleet(dir: &Path, fleet: &FleetView) -> Result<Self> {
        let file = ClusterFile::load(dir.join(CLUSTER_FILE))?;
        let source = Source::new(&file)?;
        let mut first = None;
        for node in fleet.network.nodes.iter().filter(|node| !fleet.down.contains(&node.id)) {
            let own = match source.access(node) {
                Err(why) if why.downcast_ref().is_some_and(reqwest::Error::is_connect) => continue,
                list => {
                    list.with_context(|| format!("cannot ask node {} whom it lets in", node.id))?
                }
            };
            let (other, agreed) = first.get_or_insert((node.id, own.credentials.clone()));
            ensure!(
                own.credentials == *agreed,
                "nodes {other} and {} have different tokens or credentials; give every node the same, \
                 and reload them",
                node.id
            );
        }
        let (_, credentials) = first.context("no node says whom it lets in")?;
        let lines = read_text(dir.join(TOKEN)).unwrap_or_default();
        Ok(Self::new(credentials, quorate_keys::tokens(&lines).map(String::from).collect()))
    }

    /// Puts a new token into `out`, for a new or restored network. Every lost machine had the tokens
    /// of the token file, so it replaces those. If there were none, it joins the backup's credential.
    ///
    /// Any token of a backup may have been withdrawn since, so each named credential gets a new one too.
    pub fn with_new_token(before: Option<AccessList>, out: &Path) -> Result<Self> {
        let token = new_token(&out.join(TOKEN))?;
        let (caller, credentials) = before.map(|it| (it.caller, it.credentials)).unzip();
        let mut access = Self::new(credentials.unwrap_or_default(), vec![token.clone()]);
        for (name, credential) in &mut access.named {
            create_private_dir(&out.join(TOKENS))?;
            credential.tokens = vec![hashed(&new_token(&out.join(TOKENS).join(name.as_str()))?)];
        }
        match caller.and_then(|name| access.named.get_mut(&name)) {
            Some(credential) if access.default.is_empty() => credential.tokens.push(hashed(&token)),
            _ => access.default = vec![hashed(&token)],
        }
        Ok(access)
    }

    /// The settings of a node in a directory that [`Self::write`] has written to.
    pub fn config(&self) -> Config {
        Config {
            token_file: (!self.default.is_empty()).then(|| shared(TOKEN)),
            credentials_file: (!self.named.is_empty()).then(|| shared(CREDENTIALS)),
            ..Config::default()
        }
    }

    /// A file that already says the same is left as the operator wrote it.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let (tokens, path) = (self.token_lines(), dir.join(TOKEN));
        let text = read_text(&path).unwrap_or_default();
        if !tokens.is_empty()
            && hashes(quorate_keys::tokens(&text)) != hashes(tokens.iter().copied())
        {
            private::write(&path, &(tokens.join("\n") + "\n"))?;
        }
        let path = dir.join(CREDENTIALS);
        let present = read_toml::<Credentials>(&path).unwrap_or_default();
        if !self.named.is_empty() && all_hashed(present) != all_hashed(self.named.clone()) {
            private::write(&path, &toml::to_string(&self.named)?)?;
        }
        Ok(())
    }

    /// A client takes the first line. Where no node reads the file, it is for clients alone.
    fn token_lines(&self) -> Vec<&str> {
        let named = self.named.values().flat_map(|it| &it.tokens);
        let accepted =
            Vec::from_iter(self.default.iter().chain(named.filter(|_| self.default.is_empty())));
        let known = self.known.iter().filter(|it| accepted.contains(&&hashed(it)));
        let others =
            self.default.iter().filter(|it| self.known.iter().all(|own| hashed(own) != **it));
        known.chain(others).map(String::as_str).collect()
    }
}

fn new_token(path: &Path) -> Result<String> {
    let token = hex::encode(rand::random::<[u8; 32]>());
    private::write(path, &format!("{token}\n")).map(|()| token)
}

fn hashes<'a>(tokens: impl Iterator<Item = &'a str>) -> Vec<String> {
    std::collections::BTreeSet::from_iter(tokens.map(hashed)).into_iter().collect()
}

fn all_hashed(mut credentials: Credentials) -> Credentials {
    for Credential { tokens, .. } in credentials.values_mut() {
        *tokens = hashes(tokens.iter().map(String::as_str));
    }
    credentials
}

/// Settings under which a node beside `sibling` reads the same files as it does, and so follows each change.
pub fn shared_with(sibling: Config) -> Result<Config> {
    let Config { token_file, credentials_file, shelf_file, .. } = sibling;
    for path in token_file.iter().chain(&credentials_file).chain(&shelf_file) {
        ensure!(
            path.is_absolute() || path.starts_with(".."),
            "a new node cannot share {}, which lies in another node's directory; move it out",
            path.display()
        );
    }
    Ok(Config { token_file, credentials_file, shelf_file, ..Config::default() })
}
