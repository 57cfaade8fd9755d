//! Clocks, sleeping and bells.

use crate::options::OPTIONS;
use quorate_roofline::nanoseconds;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::time::{ClockId, Timespec};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

/// For making tables, when one process plays every part.
const SET_UP_NS: i64 = 2_000_000_000;

static ORIGIN: LazyLock<AtomicI64> = LazyLock::new(|| {
    let left = |start| i64::from(start) * 1_000_000_000 - nanoseconds(ClockId::Realtime);
    AtomicI64::new(nanoseconds(ClockId::Monotonic) + OPTIONS.start.map_or(SET_UP_NS, left))
});

/// In µs since the start, so negative while setting up.
pub fn now() -> i64 {
    (nanoseconds(ClockId::Monotonic) - ORIGIN.load(Relaxed)) / 1000
}

pub fn put_clock_forward(us: i64) {
    ORIGIN.fetch_sub(us * 1000, Relaxed);
}

pub fn sleep_until(moment: i64) {
    while let left @ 1.. = moment - now() {
        std::thread::sleep(Duration::from_micros(left as u64));
    }
}

/// In ns, as is the next.
pub fn thread_cpu() -> i64 {
    nanoseconds(ClockId::ThreadCPUTime)
}

pub fn process_cpu() -> i64 {
    nanoseconds(ClockId::ProcessCPUTime)
}

pub fn readable(fd: &impl AsFd) -> PollFd<'_> {
    PollFd::new(fd, PollFlags::IN)
}

/// Sleeps until one of `fds` is ready, or at most until `moment`. Gives those that are, as bits.
pub fn poll_until(fds: &mut [PollFd], moment: i64) -> u32 {
    let time =
        Timespec { tv_sec: 0, tv_nsec: moment.saturating_sub(now()).clamp(0, 100_000) * 1000 };
    rustix::io::retry_on_intr(|| poll(fds, Some(&time))).expect("open descriptors");
    fds.iter().rfold(0, |bits, fd| bits << 1 | u32::from(!fd.revents().is_empty()))
}

/// How long this thread has waited for a core, in ns.
pub fn queued() -> i64 {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    stat.split(' ').nth(1).map_or(0, |it| it.parse().unwrap())
}

/// How often this thread has slept.
pub fn sleeps() -> i64 {
    let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
    let count = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
    count.unwrap().trim().parse().unwrap()
}

/// Wakes a thread that polls it. It stays open for the whole run.
#[derive(Clone, Copy)]
pub struct Bell(pub BorrowedFd<'static>);

impl Bell {
    pub fn new() -> Self {
        let fd: &'static _ = Box::leak(Box::new(eventfd(0, EventfdFlags::NONBLOCK).unwrap()));
        Self(fd.as_fd())
    }

    pub fn ring(self) {
        rustix::io::write(self.0, &1u64.to_ne_bytes()).unwrap();
    }

    pub fn silence(self) {
        _ = rustix::io::read(self.0, &mut [0; 8]);
    }
}

pub fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap())
}

/// The median, p99 and p99.9 in ms, of times in µs.
pub fn quantiles(mut times: Vec<u32>) -> [f64; 3] {
    times.sort_unstable();
    [0.5, 0.99, 0.999].map(|q| {
        times.get((times.len() as f64 * q) as usize).map_or(0.0, |us| f64::from(*us) / 1e3)
    })
}
