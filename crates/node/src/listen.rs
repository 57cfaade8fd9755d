//! Binding the two ports.

use anyhow::{Context, Result};
use rustix::io::Errno;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Once;
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tracing::warn;

const BACKLOG: u32 = 1024;

/// `address` is `host:port`, or `*:port` for every address of the machine, IPv4 and IPv6.
pub async fn listen(address: &str) -> Result<TcpListener> {
    let bind = async {
        anyhow::Ok(match address.strip_prefix("*:") {
            Some(port) => everywhere(port.parse()?)?,
            None => named(address).await?,
        })
    };
    let listener = bind.await.with_context(|| format!("cannot listen on {address}"))?;
    keep_pace_steady(&listener);
    Ok(listener)
}

/// BBR holds a busy connection to four packets for 200 ms of every 10 s, to measure its round trip.
/// So this asks for Linux's own default, where that is allowed. Accepted connections inherit it.
pub(crate) fn keep_pace_steady(socket: impl std::os::fd::AsFd) {
    static WARNED: Once = Once::new();
    if let Err(error) = rustix::net::sockopt::set_tcp_congestion(socket, "cubic") {
        WARNED.call_once(|| {
            warn!(%error, "cannot use cubic; under BBR, allow it in net.ipv4.tcp_allowed_congestion_control")
        });
    }
}

/// At the first of the name's addresses that can be bound.
async fn named(address: &str) -> io::Result<TcpListener> {
    let mut bound = Err(io::Error::other("the name has no address"));
    for address in lookup_host(address).await? {
        bound = bound.or_else(|_| at(address));
    }
    bound
}

fn everywhere(port: u16) -> io::Result<TcpListener> {
    match at((Ipv6Addr::UNSPECIFIED, port).into()) {
        // Hardened machines often run a kernel with no IPv6 at all.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            at((Ipv4Addr::UNSPECIFIED, port).into())
        }
        bound => bound,
    }
}

fn at(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if address.is_ipv6() {
        rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpStream;

    #[tokio::test]
    async fn a_named_address_has_the_full_backlog() {
        let listener = listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        // The kernel drops calls past the backlog, and nothing here accepts any.
        let patience = std::time::Duration::from_secs(20);
        let call = |_| std::net::TcpStream::connect_timeout(&address, patience).unwrap();
        assert_eq!(Vec::from_iter((0..300).map(call)).len(), 300);
    }

    #[tokio::test]
    async fn a_star_takes_calls_on_each_loopback_address_that_the_machine_has() {
        let listener = listen("*:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        let has_ipv6 = TcpListener::bind("[::1]:0").await.is_ok();
        assert_eq!(TcpStream::connect(("::1", port)).await.is_ok(), has_ipv6);
    }
}
