//! When clients will take the node's TLS certificate.

use anyhow::{Result, ensure};
use quorate_server::Security;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::time::SystemTime;

/// In seconds since 1970.
#[derive(Clone, Copy, PartialEq)]
pub struct Validity {
    /// The span of the node's own certificate. Clients may not need the others.
    own: [i64; 2],
    /// The earliest end of any in the chain.
    pub until: i64,
}

impl Validity {
    /// None with no TLS, or if the node's own certificate cannot be read. It reads PEM as the server does.
    pub fn of(security: &Security) -> Option<Self> {
        let chain =
            CertificateDer::pem_slice_iter(security.tls.as_ref()?.certificate_pem.as_bytes());
        let span = |der: CertificateDer<'_>| {
            let valid = x509_parser::parse_x509_certificate(&der).ok()?.1.validity().clone();
            Some([valid.not_before.timestamp(), valid.not_after.timestamp()])
        };
        let mut spans = chain.map_while(Result::ok).map(span);
        let own = spans.next()??;
        Some(Self { own, until: spans.flatten().map(|[_, end]| end).fold(own[1], i64::min) })
    }

    pub fn check(self) -> Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        ensure!(now <= self.own[1], "the TLS certificate has expired");
        ensure!(self.own[0] <= now, "the TLS certificate is not valid yet");
        Ok(())
    }
}
