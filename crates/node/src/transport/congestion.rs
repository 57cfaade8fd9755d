//! Moves a connection to BBR once it proves to be both distant and lossy.
//!
//! Connections [start with CUBIC](crate::listen::keep_pace_steady), which takes every lost packet for
//! congestion. At 1% it keeps some ten packets in flight, so heartbeats wait behind entries until
//! shards hold elections. BBR ignores such loss. See `journal/fleet/lossy-links.md`.

use std::os::fd::AsRawFd;
use std::sync::Once;
use tokio::net::TcpStream;
use tracing::{info, warn};

const LOOK_EVERY_BYTES: usize = 32 << 10;
/// Within a data centre, even a small window is enough.
const DISTANT_US: u32 = 2000;
const SMALL_WINDOW_PACKETS: u32 = 32;
/// A slow start may also end at a small window, and a probe may be sent twice with nothing lost.
const LEAST_RESENT_PACKETS: u32 = 3;

/// It stops watching after the move, which lasts as long as the connection.
#[derive(Default)]
pub(super) struct LossWatch {
    unseen_bytes: usize,
    is_done: bool,
}

impl LossWatch {
    pub fn note_written(&mut self, stream: &TcpStream, bytes: usize) {
        if self.is_done {
            return;
        }
        self.unseen_bytes += bytes;
        if self.unseen_bytes >= LOOK_EVERY_BYTES {
            self.unseen_bytes = 0;
            if Path::of(stream).is_some_and(Path::is_choked) {
                self.is_done = true;
                use_bbr(stream);
            }
        }
    }
}

fn use_bbr(stream: &TcpStream) {
    static WARNED: Once = Once::new();
    let address = stream.peer_addr().ok().map(tracing::field::display);
    match rustix::net::sockopt::set_tcp_congestion(stream, "bbr") {
        Ok(()) => info!(address, "a distant link loses packets, and now uses BBR"),
        Err(error) => WARNED.call_once(|| {
            warn!(address, %error, "a distant link loses packets, and cannot use BBR; load the module tcp_bbr")
        }),
    }
}

/// What the kernel has learned of the way to a peer.
#[derive(Clone, Copy)]
struct Path {
    least_trip_us: u32,
    resent_packets: u32,
    /// Where the last loss left the window.
    window_packets: u32,
}

impl Path {
    #[allow(unsafe_code, reason = "no library that we use has this call")]
    fn of(stream: &TcpStream) -> Option<Self> {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: The struct is all integers, and the kernel writes at most `size` bytes to it.
        let (result, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, to) = (stream.as_raw_fd(), (&raw mut info).cast());
            (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut size), info)
        };
        (result == 0).then_some(Self {
            least_trip_us: info.tcpi_min_rtt,
            resent_packets: info.tcpi_total_retrans,
            window_packets: info.tcpi_snd_ssthresh,
        })
    }

    fn is_choked(self) -> bool {
        self.least_trip_us >= DISTANT_US
            && self.resent_packets >= LEAST_RESENT_PACKETS
            && self.window_packets < SMALL_WINDOW_PACKETS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[test]
    fn only_a_distant_path_whose_window_was_cut_by_loss_is_choked() {
        let lossy = Path { least_trip_us: 12_000, resent_packets: 17, window_packets: 7 };
        assert!(lossy.is_choked());
        assert!(!Path { least_trip_us: 300, ..lossy }.is_choked());
        assert!(!Path { resent_packets: 1, ..lossy }.is_choked());
        assert!(!Path { window_packets: 200, ..lossy }.is_choked());
    }

    #[tokio::test]
    async fn a_connection_that_has_lost_nothing_is_left_alone() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        assert_eq!(Path::of(&stream).unwrap().resent_packets, 0);
        let mut watch = LossWatch::default();
        watch.note_written(&stream, LOOK_EVERY_BYTES);
        assert_eq!((watch.unseen_bytes, watch.is_done), (0, false));
    }
}
