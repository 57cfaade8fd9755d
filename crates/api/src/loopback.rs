//! The one place where nodes and clients do without TLS.

use std::net::IpAddr;
use tonic::codegen::http::uri::Authority;

/// Whether `host` or `host:port` is this machine, whatever a resolver would say.
pub fn is_loopback(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
    })
}
