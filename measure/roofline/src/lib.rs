//! What `floor` and `units` both ask of the machine. `docs/performance.md` says how to run them.
//!
//! Both are instruments: whatever goes wrong makes their figures worthless, so they panic.

use memmap2::{Advice, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::time::{ClockId, clock_gettime};
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::{fs::File, num::NonZero, os::unix::fs::OpenOptionsExt, path::Path};

pub fn nanoseconds(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// By default the kernel lets a thread's sleeps run 50 µs over.
pub fn wake_on_time() {
    rustix::thread::set_current_timer_slack(NonZero::new(1000)).expect("any thread may");
}

pub fn prefetch<T>(value: &T) {
    // SAFETY: every x86-64 has SSE, and a prefetch cannot fault.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
}

/// Zeros that stay mapped, in huge pages or in small ones. Only what is touched takes memory.
pub fn map(bytes: usize, huge: bool) -> &'static mut [u8] {
    const HUGE: usize = 2 << 20;
    let map = MmapOptions::new().len(bytes + HUGE).no_reserve_swap().map_anon();
    let map = Box::leak(Box::new(map.expect("address space")));
    map.advise(if huge { Advice::HugePage } else { Advice::NoHugePage }).expect("huge pages");
    let start = map.as_ptr().align_offset(HUGE);
    &mut map[start..][..bytes]
}

/// A file in `dir` with no name, written past the page cache, with room for `size` bytes.
///
/// The flags are libc's, because rustix's `DSYNC` is really `O_SYNC`.
pub fn scratch_file(dir: &Path, flags: i32, mode: FallocateFlags, size: u64) -> File {
    let flags = flags | libc::O_DIRECT | libc::O_TMPFILE;
    let file = File::options().write(true).custom_flags(flags).open(dir);
    let file = file.unwrap_or_else(|why| panic!("cannot write in {}: {why}", dir.display()));
    fallocate(&file, mode, 0, size).expect("room on the disk");
    file
}
