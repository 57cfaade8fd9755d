//! When clients will take the node's TLS certificate.

use anyhow::{Result, ensure};
use quorate_server::Security;
use std::time::SystemTime;
use x509_parser::pem::Pem;

/// The span in which every certificate of the chain is valid, in seconds since 1970.
#[derive(Clone, Copy, PartialEq)]
pub struct Validity {
    from: i64,
    pub until: i64,
}

impl Validity {
    pub fn of(security: &Security) -> Option<Self> {
        let chain = Pem::iter_from_buffer(security.tls.as_ref()?.certificate_pem.as_bytes());
        let span = |pem: Pem| {
            let valid = pem.parse_x509().ok()?.validity().clone();
            Some(Self { from: valid.not_before.timestamp(), until: valid.not_after.timestamp() })
        };
        let both =
            |a: Self, b: Self| Self { from: a.from.max(b.from), until: a.until.min(b.until) };
        chain.map_while(Result::ok).filter_map(span).reduce(both)
    }

    pub fn check(self) -> Result<()> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        ensure!(now <= self.until, "the TLS certificate has expired");
        ensure!(self.from <= now, "the TLS certificate is not valid yet");
        Ok(())
    }
}
