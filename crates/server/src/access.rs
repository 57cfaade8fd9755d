//! Who may talk to this listener.
//!
//! Signatures already guard every change. Credentials guard reading, names, and the node's capacity.
//! Without a token, being on this machine is the credential, so a web page that the machine's
//! browser happens to show must not borrow it: see [`Access::check`].

use crate::SetupError;
use crate::account::{Account, Users};
use crate::credential::{Credential, Grant};
use crate::setup_error::MIN_TOKEN_CHARS;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::{HeaderMap, Uri, uri::Authority};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_api::{NETWORK_HEADER, is_loopback};
use quorate_crypto::Hash;
use quorate_protocol::Name;
use rustls::crypto::ring;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

/// The name of the credential that `Security::token` makes, and that of all clients if there is none.
pub const DEFAULT_CREDENTIAL: &str = "default";
const HASHED: &str = "sha256:";

/// Whom a node lets in. It holds no token, so it can be copied to a new node or into a backup.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessList {
    /// Their tokens are [`hashed`]. There are none if the node asks for no token.
    pub credentials: BTreeMap<Name, Credential>,
    /// The credential that asked for this list.
    pub caller: Name,
}

/// What stands for a token in a node's files: `sha256:` and its hash in hex. It opens nothing itself.
pub fn hashed(token: &str) -> String {
    format!("{HASHED}{}", digest(token))
}

fn digest(token: &str) -> Hash {
    let given = token.trim().strip_prefix(HASHED).and_then(|hex| hex.parse().ok());
    given.unwrap_or_else(|| Hash::of(token.trim().as_bytes()))
}

/// A listener off loopback needs TLS, and a token or named credentials.
#[derive(Clone, Default)]
pub struct Security {
    /// Required unless the listener is on loopback.
    pub tls: Option<Tls>,
    /// What clients must present, as a bearer token or as the password of Basic authentication.
    /// Each line is a token and any will do, so that a new one can overlap the old.
    /// They make one credential with every scope.
    pub token: Option<String>,
    /// Credentials with scopes and quotas, by name.
    pub named: Option<BTreeMap<Name, Credential>>,
}

/// What a node shows its clients.
#[derive(Clone)]
pub struct Tls {
    /// The node's certificate, then any intermediates.
    pub certificate_pem: String,
    /// The certificate's private key.
    pub key_pem: String,
}

impl Tls {
    fn acceptor(&self) -> Result<TlsAcceptor, SetupError> {
        let chain = CertificateDer::pem_slice_iter(self.certificate_pem.as_bytes())
            .collect::<Result<_, _>>()
            .map_err(SetupError::Certificate)?;
        let key =
            PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes()).map_err(SetupError::Key)?;
        #[allow(deprecated, reason = "ring is the provider that builds with only a C compiler")]
        let mut provider = ring::default_provider();
        // The default starts with P-384, whose handshake takes milliseconds.
        provider.kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
        let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Arc::new(config).into())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Denial {
    #[error(
        "this node needs its token, as a bearer token or as the password of Basic authentication"
    )]
    Token,
    #[error("a node with no token answers only to `localhost` or a loopback address")]
    Host,
    #[error("requests from another web origin are not allowed")]
    Origin,
    #[error("this node belongs to another network")]
    Network,
}

/// A listener's certificate and tokens, which can be replaced while it runs.
#[derive(Clone)]
pub struct Credentials {
    address: SocketAddr,
    access: watch::Sender<Arc<Access>>,
}

impl Credentials {
    pub(crate) fn new(
        security: &Security,
        address: SocketAddr,
        network: Hash,
    ) -> Result<Self, SetupError> {
        let nobody = Access { tls: None, grants: HashMap::new(), users: Arc::default(), network };
        let access = watch::Sender::new(nobody.successor(security, address)?.into());
        Ok(Self { address, access })
    }

    /// Later handshakes and calls use `security`, and calls whose token it withdraws or whose
    /// credential it changes are ended. On an error, nothing changes.
    pub fn replace(&self, security: &Security) -> Result<(), SetupError> {
        let old = self.access();
        let new = old.successor(security, self.address)?;
        for (key, grant) in &old.grants {
            if !new.grants.get(key).is_some_and(|kept| Arc::ptr_eq(kept, grant)) {
                grant.revoke();
            }
        }
        self.access.send_replace(new.into());
        Ok(())
    }

    /// Withdraws every token but these, and changes nothing else. With none left, nobody is let in.
    pub fn keep_only<'a>(&self, tokens: impl IntoIterator<Item = &'a str>) {
        let (old, kept) = (self.access(), BTreeSet::from_iter(tokens.into_iter().map(digest)));
        let (grants, gone): (HashMap<_, _>, _) = old
            .grants
            .clone()
            .into_iter()
            .partition(|(key, _)| key.is_none_or(|it| kept.contains(&it)));
        gone.values().for_each(|it| it.revoke());
        let (tls, users) = (old.tls.clone(), old.users.clone());
        self.access.send_replace(Access { tls, grants, users, network: old.network }.into());
    }

    /// Tells listeners with other tokens or credentials apart. It is 0 if no token is asked for.
    pub fn digest(&self) -> u32 {
        let credentials = self.access().hashed_credentials();
        let hash = Hash::of(&serde_json::to_vec(&credentials).expect("credentials serialise")).0;
        if credentials.is_empty() {
            0
        } else {
            u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]])
        }
    }

    pub(crate) fn access(&self) -> Arc<Access> {
        self.access.borrow().clone()
    }

    pub(crate) fn reloads(&self) -> watch::Receiver<Arc<Access>> {
        self.access.subscribe()
    }
}

pub(crate) struct Access {
    pub tls: Option<TlsAcceptor>,
    /// By the token's digest, which keeps the token out of a lookup's timing. A node with no token
    /// has one grant, under `None`.
    grants: HashMap<Option<Hash>, Arc<Grant>>,
    users: Arc<Users>,
    network: Hash,
}

impl Access {
    /// Accounts carry over by name, and so do grants that have not changed.
    fn successor(&self, security: &Security, address: SocketAddr) -> Result<Self, SetupError> {
        let is_open = security.token.is_none() && security.named.is_none();
        if !address.ip().to_canonical().is_loopback() && (security.tls.is_none() || is_open) {
            return Err(SetupError::Exposed(address));
        }
        let (accounts, mut grants) = (self.accounts(), HashMap::new());
        for (name, mut terms) in credentials(security)? {
            let tokens = std::mem::take(&mut terms.tokens);
            let keys = if is_open { vec![None] } else { digests(name, &tokens)? };
            let account = accounts.get(&name).map(|it| Arc::clone(it));
            let account = account.unwrap_or_else(|| Account::new(name, self.users.clone()));
            for key in keys {
                let is_same = |old: &&Arc<Grant>| old.terms == terms && old.account.name == name;
                let kept = self.grants.get(&key).filter(is_same).cloned();
                let grant =
                    kept.unwrap_or_else(|| Grant::of_token(key, terms.clone(), account.clone()));
                if let Some(other) = grants.insert(key, grant)
                    && other.account.name != name
                {
                    return Err(SetupError::SharedToken(other.account.name.into(), name.into()));
                }
            }
        }
        let tls = security.tls.as_ref().map(Tls::acceptor).transpose()?;
        let tenants = grants.values().filter(|it| it.terms.has_scope()).map(|it| it.account.name);
        self.users.tenants.store(BTreeSet::from_iter(tenants).len(), Relaxed);
        Ok(Self { tls, grants, users: self.users.clone(), network: self.network })
    }

    pub fn hashed_credentials(&self) -> BTreeMap<Name, Credential> {
        let mut credentials = BTreeMap::<Name, Credential>::new();
        for (digest, grant) in self.grants.iter().filter_map(|(key, it)| Some((key.as_ref()?, it)))
        {
            let credential = credentials.entry(grant.account.name).or_insert(grant.terms.clone());
            credential.tokens.push(format!("{HASHED}{digest}"));
        }
        credentials.values_mut().for_each(|it| it.tokens.sort());
        credentials
    }

    pub fn accounts(&self) -> BTreeMap<Name, &Arc<Account>> {
        self.grants.values().map(|grant| (grant.account.name, &grant.account)).collect()
    }

    /// A hostile page can post to this port, which `Origin` gives away, or rebind its own name to
    /// 127.0.0.1 and then read as well, which `Host` gives away.
    pub fn check(&self, uri: &Uri, headers: &HeaderMap) -> Result<Arc<Grant>, Denial> {
        let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let host = uri.authority().map(Authority::as_str).or_else(|| text(HOST.as_str()));
        let grant = match self.grants.get(&None) {
            Some(open) => host.is_some_and(is_loopback).then_some(open).ok_or(Denial::Host)?,
            None => {
                let given = text(AUTHORIZATION.as_str()).and_then(presented_token_digest);
                self.grants.get(&given).ok_or(Denial::Token)?
            }
        };
        let is_own =
            |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
        // A browser names its origin even when it fetches a page's own modules, and a proxy may have
        // changed `Host`. The console's files are the same on every node, and its reads name no origin.
        let is_console = uri.path().starts_with("/console/");
        if !is_console && !text(ORIGIN.as_str()).is_none_or(is_own) {
            return Err(Denial::Origin);
        }
        if text(NETWORK_HEADER).is_some_and(|named| named.parse() != Ok(self.network)) {
            return Err(Denial::Network);
        }
        Ok(grant.clone())
    }
}

fn credentials(security: &Security) -> Result<BTreeMap<Name, Credential>, SetupError> {
    let mut all = security.named.clone().unwrap_or_default();
    if security.token.is_some() || security.named.is_none() {
        let lines = security.token.iter().flat_map(|text| text.lines());
        let tokens = lines.filter(|line| !line.trim().is_empty()).map(String::from).collect();
        let name = DEFAULT_CREDENTIAL.parse().expect("a valid name");
        if all.insert(name, Credential::full(tokens)).is_some() {
            return Err(SetupError::NameOfToken(name));
        }
    }
    if all.is_empty() { Err(SetupError::NoCredentials) } else { Ok(all) }
}

fn digests(name: Name, tokens: &[String]) -> Result<Vec<Option<Hash>>, SetupError> {
    let tokens = tokens.iter().map(|token| token.trim());
    let is_sound = |token: &str| {
        token.len() >= MIN_TOKEN_CHARS && token.bytes().all(|byte| byte.is_ascii_graphic())
    };
    if tokens.len() == 0 || !tokens.clone().all(is_sound) {
        return Err(SetupError::WeakToken(name));
    }
    Ok(tokens.map(|token| Some(digest(token))).collect())
}

fn presented_token_digest(authorization: &str) -> Option<Hash> {
    let (scheme, credential) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        Some(Hash::of(credential.trim().as_bytes()))
    } else if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(credential.trim()).ok()?;
        pair.splitn(2, |byte| *byte == b':').nth(1).map(Hash::of)
    } else {
        None
    }
}
