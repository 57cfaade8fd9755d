//! Why a server cannot start, or cannot take new credentials.

use quorate_protocol::Name;
use rustls::pki_types::pem;
use std::{io, net::SocketAddr};

pub(crate) const MIN_TOKEN_CHARS: usize = 16;

/// A flaw in its address, credentials or certificate.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum SetupError {
    #[error("{0} is not a loopback address, so clients need both TLS and a token")]
    Exposed(SocketAddr),
    #[error(
        "credential `{0}` needs a token, and each is at least {MIN_TOKEN_CHARS} ASCII characters, with no spaces"
    )]
    WeakToken(Name),
    #[error("credentials `{0}` and `{1}` have a token in common")]
    SharedToken(Box<Name>, Box<Name>),
    #[error("`{0}` is the name of the token file's credential, so no other may have it")]
    NameOfToken(Name),
    #[error("the credentials file holds no credential")]
    NoCredentials,
    #[error("the TLS certificate is not valid PEM: {0}")]
    Certificate(pem::Error),
    #[error("the TLS key is not valid PEM: {0}")]
    Key(pem::Error),
    #[error("the TLS certificate and key are unusable: {0}")]
    Tls(#[from] rustls::Error),
    #[error("the listener has no address: {0}")]
    Address(#[from] io::Error),
}
