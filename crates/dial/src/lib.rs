//! Connects to whichever of a name's addresses answers, as RFC 8305 describes.
//!
//! A path that drops packets gives no error. A caller that tried the addresses in turn would run out
//! of patience at the first, and begin there again. `journal/clients/racing-addresses.md` has the options.

mod names;

pub use names::Names;

use futures_util::{StreamExt, stream::FuturesUnordered};
use std::{io, net::SocketAddr, time::Duration};
use tokio::{net::TcpStream, time::sleep};

/// An address's start over the next one: the least that the RFC recommends, since a client calls a
/// node silent after 600 ms.
const HEAD_START: Duration = Duration::from_millis(100);

/// Returns the first connection that is made, or the last error. It has no timeout of its own.
pub async fn race(addresses: impl IntoIterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let (mut waiting, mut running) = (by_turns(addresses).into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        running.extend(waiting.next().map(TcpStream::connect));
        tokio::select! {
            biased;
            ended = running.next() => match ended {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(why)) => failure = why,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

/// IPv4 and IPv6 take turns, since a whole family is what usually fails.
fn by_turns(addresses: impl IntoIterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let (mut addresses, mut counts) = (Vec::from_iter(addresses), [0; 2]);
    addresses.sort_by_cached_key(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        *count
    });
    addresses
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    /// The kernel drops what is sent to a listener whose queue is full.
    async fn deaf_listener() -> (SocketAddr, impl Sized) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) = (socket.local_addr().unwrap(), socket.listen(0).unwrap());
        let mut queued = vec![TcpStream::connect(address).await.unwrap()];
        while let Ok(socket) = timeout(5 * HEAD_START, TcpStream::connect(address)).await {
            queued.push(socket.unwrap());
        }
        (address, (listener, queued))
    }

    #[tokio::test]
    async fn addresses_that_drop_packets_or_refuse_are_passed() {
        let (deaf, _kept) = deaf_listener().await;
        let closed = TcpSocket::new_v4().unwrap();
        closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let sound = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (refusing, answering) = (closed.local_addr().unwrap(), sound.local_addr().unwrap());
        // The kernel itself would give up on the first after two minutes.
        let socket = timeout(Duration::from_secs(60), race([deaf, refusing, deaf, answering]));
        assert_eq!(socket.await.unwrap().unwrap().peer_addr().unwrap(), answering);

        assert_eq!(race([refusing]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
        assert!(race([]).await.is_err());
    }

    #[test]
    fn the_families_take_turns_in_the_resolvers_order() {
        let parse = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let given: Vec<SocketAddr> = parse("[::1]:1 [::1]:2 [::1]:3 127.0.0.1:4 127.0.0.1:5");
        assert_eq!(by_turns(given), parse("[::1]:1 127.0.0.1:4 [::1]:2 127.0.0.1:5 [::1]:3"));
    }
}
