//! Who may talk to this listener.
//!
//! Signatures already guard every change. The token guards reading, and the node's capacity.
//! Without a token, being on this machine is the credential, so a web page that the machine's
//! browser happens to show must not borrow it: see [`Access::check`].

use crate::SetupError;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::{HeaderMap, Uri, uri::Authority};
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_api::NETWORK_HEADER;
use quorate_crypto::Hash;
use rustls::crypto::ring;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, RwLock};
use subtle::ConstantTimeEq;
use tokio_rustls::TlsAcceptor;

pub(crate) const MIN_TOKEN_CHARS: usize = 16;

/// A listener off loopback needs both parts.
#[derive(Clone, Default)]
pub struct Security {
    pub tls: Option<Tls>,
    /// What clients must present, as a bearer token or as the password of Basic authentication.
    /// Each line is a token and any will do, so that a new one can overlap the old.
    pub token: Option<String>,
}

#[derive(Clone)]
pub struct Tls {
    /// The node's certificate, then any intermediates.
    pub certificate_pem: String,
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
    access: Arc<RwLock<Arc<Access>>>,
}

impl Credentials {
    pub(crate) fn new(
        security: &Security,
        address: SocketAddr,
        network: Hash,
    ) -> Result<Self, SetupError> {
        let access = Arc::new(Access::new(security, address, network)?);
        Ok(Self { address, access: Arc::new(access.into()) })
    }

    /// Later handshakes and calls use `security`. On an error, nothing changes.
    pub fn replace(&self, security: &Security) -> Result<(), SetupError> {
        let access = Access::new(security, self.address, self.access().network)?;
        *self.access.write().expect("no holder of this lock panics") = Arc::new(access);
        Ok(())
    }

    pub(crate) fn access(&self) -> Arc<Access> {
        self.access.read().expect("no holder of this lock panics").clone()
    }
}

pub(crate) struct Access {
    pub tls: Option<TlsAcceptor>,
    /// Comparing digests keeps even a token's length out of the timing.
    token_digests: Option<Vec<Hash>>,
    network: Hash,
}

impl Access {
    fn new(security: &Security, address: SocketAddr, network: Hash) -> Result<Self, SetupError> {
        let Security { tls, token } = security;
        if !address.ip().to_canonical().is_loopback() && (tls.is_none() || token.is_none()) {
            return Err(SetupError::Exposed(address));
        }
        let token_digests = token.as_deref().map(digests).transpose()?;
        Ok(Self { tls: tls.as_ref().map(Tls::acceptor).transpose()?, token_digests, network })
    }

    /// A hostile page can post to this port, which `Origin` gives away, or rebind its own name to
    /// 127.0.0.1 and then read as well, which `Host` gives away.
    pub fn check(&self, uri: &Uri, headers: &HeaderMap) -> Result<(), Denial> {
        let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let host = uri.authority().map(Authority::as_str).or_else(|| text(HOST.as_str()));
        match &self.token_digests {
            Some(expected) => {
                let given = text(AUTHORIZATION.as_str()).and_then(presented_token_digest);
                let is_known = |given: Hash| expected.iter().any(|it| given.0.ct_eq(&it.0).into());
                if !given.is_some_and(is_known) {
                    return Err(Denial::Token);
                }
            }
            None if !host.is_some_and(is_loopback) => return Err(Denial::Host),
            None => {}
        }
        let is_own =
            |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
        if !text(ORIGIN.as_str()).is_none_or(is_own) {
            return Err(Denial::Origin);
        }
        if text(NETWORK_HEADER).is_some_and(|named| named.parse() != Ok(self.network)) {
            return Err(Denial::Network);
        }
        Ok(())
    }
}

fn digests(lines: &str) -> Result<Vec<Hash>, SetupError> {
    let tokens: Vec<_> = lines.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
    let is_sound = |token: &&str| {
        token.len() >= MIN_TOKEN_CHARS && token.bytes().all(|byte| byte.is_ascii_graphic())
    };
    if tokens.is_empty() || !tokens.iter().all(is_sound) {
        return Err(SetupError::WeakToken);
    }
    Ok(tokens.iter().map(|token| Hash::of(token.as_bytes())).collect())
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

fn is_loopback(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}
