//! Binding the two ports.

use anyhow::{Context, Result};
use rustix::io::Errno;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use tokio::net::{TcpListener, TcpSocket};

const BACKLOG: u32 = 1024;

/// `address` is `host:port`, or `*:port` for every address of the machine, IPv4 and IPv6.
pub async fn listen(address: &str) -> Result<TcpListener> {
    let bind = async {
        anyhow::Ok(match address.strip_prefix("*:") {
            Some(port) => everywhere(port.parse()?).await?,
            None => TcpListener::bind(address).await?,
        })
    };
    let listener = bind.await.with_context(|| format!("cannot listen on {address}"))?;
    keep_pace_steady(&listener);
    Ok(listener)
}

/// BBR holds a busy connection to four packets for 200 ms of every 10 s, to measure its round trip.
/// So this asks for Linux's own default, where that is allowed. Accepted connections inherit it.
pub(crate) fn keep_pace_steady(_socket: impl std::os::fd::AsFd) {
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_congestion(_socket, "cubic");
}

async fn everywhere(port: u16) -> io::Result<TcpListener> {
    let socket = match TcpSocket::new_v6() {
        // Hardened machines often run a kernel with no IPv6 at all.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            return TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await;
        }
        socket => socket?,
    };
    rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv6Addr::UNSPECIFIED, port).into())?;
    socket.listen(BACKLOG)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpStream;

    #[tokio::test]
    async fn a_star_takes_calls_on_each_loopback_address_that_the_machine_has() {
        let listener = listen("*:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        let has_ipv6 = TcpListener::bind("[::1]:0").await.is_ok();
        assert_eq!(TcpStream::connect(("::1", port)).await.is_ok(), has_ipv6);
    }
}
