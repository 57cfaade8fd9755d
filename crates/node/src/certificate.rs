//! When the node's TLS certificate expires.

use quorate_server::Security;
use x509_parser::pem::Pem;

/// The earliest end of any certificate in the chain, in seconds since 1970.
pub fn expiry(security: &Security) -> Option<i64> {
    let chain = Pem::iter_from_buffer(security.tls.as_ref()?.certificate_pem.as_bytes());
    let end = |pem: Pem| Some(pem.parse_x509().ok()?.validity().not_after.timestamp());
    chain.map_while(Result::ok).filter_map(end).min()
}
