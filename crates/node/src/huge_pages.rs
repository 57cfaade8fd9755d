//! Huge pages for a busy node's heap and tables. `journal/speed/huge-pages.md` has what they gain.
//!
//! Each costs 2 MiB, and a machine may run thousands of idle nodes. So the kernel gives a node none
//! until it is busy, and the node goes back to small pages once it has been calm for a while.
//! Only speed and memory depend on any call here, so failures are ignored.

use crate::memory::Budget;
use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_purge_delay};
use rustix::param::page_size;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use std::{ffi::c_long, ops::Range, time::Duration};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// They add under a tenth to a budget of this size.
const LEAST_BUDGET_BYTES: u64 = 1 << 30;
/// In cores. A lone writer costs a third of a core in wake-ups, which huge pages do not shorten.
const BUSY_FROM: f64 = 0.5;
const CALM_BELOW: f64 = 0.1;
/// Huge pages outlast a pause that is shorter than this.
const CALM_FOR: Duration = Duration::from_secs(20);
/// Longer than the time between two checkpoints at the peak, so that their buffers are used again.
const BUSY_PURGE_DELAY_MS: c_long = 30_000;
/// The allocator's arenas are of a GiB. No stack or table comes near this.
const LEAST_ARENA_BYTES: usize = 128 << 20;

pub(crate) struct HugePages {
    are_allowed: bool,
    load: Load,
    calm_purge_delay_ms: c_long,
    /// The addresses of the heap's pieces whose pages do not yet have the size that the load calls for.
    unmoved: Vec<usize>,
}

impl HugePages {
    /// An operator who has turned them off for this process keeps them off.
    pub fn turn_off(budget: Budget) -> Self {
        let were_off = transparent_huge_pages_are_disabled().unwrap_or(true);
        if !were_off {
            let _ = disable_transparent_huge_pages(true);
        }
        Self {
            are_allowed: !were_off && budget.bytes >= LEAST_BUDGET_BYTES,
            load: Load::Calm,
            calm_purge_delay_ms: mimalloc::option_get(mi_option_purge_delay),
            unmoved: Vec::new(),
        }
    }

    pub fn are_on(&self) -> bool {
        self.load != Load::Calm
    }

    /// The process has used `cpu` in the last `period`.
    pub fn follow(&mut self, cpu: Duration, period: Duration) {
        let were_on = self.are_on();
        if self.are_allowed {
            self.load = self.load.after(cpu, period);
        }
        let is_on = self.are_on();
        if is_on == were_on {
            return;
        }
        let _ = disable_transparent_huge_pages(!is_on);
        // To give back part of a huge page would split it.
        let (delay_ms, least_kib) = match is_on {
            true => (BUSY_PURGE_DELAY_MS, (HUGE_PAGE_BYTES >> 10) as c_long),
            false => (self.calm_purge_delay_ms, 0),
        };
        mimalloc::option_set(mi_option_purge_delay, delay_ms);
        mimalloc::option_set(mi_option_arena_purge_min_size, least_kib);
        self.unmoved.clear();
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        for arena in maps.lines().filter_map(arena) {
            if is_on {
                advise(arena.clone(), libc::MADV_HUGEPAGE);
            }
            let pieces = arena.step_by(HUGE_PAGE_BYTES);
            self.unmoved.extend(pieces.filter(|piece| first_page_in_use(*piece).is_some()));
        }
    }

    /// The work of moving one more piece of the heap, which takes milliseconds. What a busy heap touches
    /// later is huge from the start. The kernel would move the rest too, but only 16 MiB in ten seconds.
    pub fn next_move(&mut self) -> Option<impl FnOnce() + use<>> {
        let (piece, are_on) = (self.unmoved.pop()?, self.are_on());
        Some(move || if are_on { collapse(piece) } else { split(piece) })
    }
}

fn collapse(piece: usize) {
    advise(piece..piece + HUGE_PAGE_BYTES, MADV_COLLAPSE);
}

/// The allocator cannot give back the parts of a huge page that it never touched, since it does not know that
/// it holds them. This advice on a part makes Linux split the page, and since 6.12 that frees the parts that are zero.
fn split(piece: usize) {
    if let Some(page) = first_page_in_use(piece) {
        advise(page..page + page_size(), libc::MADV_COLD);
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Load {
    Calm,
    Busy { calm_for: Duration },
}

impl Load {
    fn after(self, cpu: Duration, period: Duration) -> Self {
        let cores = cpu.div_duration_f64(period);
        match self {
            Self::Calm if cores < BUSY_FROM => self,
            Self::Busy { calm_for } if cores < CALM_BELOW => match calm_for + period {
                calm_for if calm_for < CALM_FOR => Self::Busy { calm_for },
                _ => Self::Calm,
            },
            _ => Self::Busy { calm_for: Duration::ZERO },
        }
    }
}

/// The whole huge pages of a line of `/proc/self/maps`, if it is one of the allocator's arenas.
fn arena(line: &str) -> Option<Range<usize>> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let [addresses, "rw-p", _, _, "0", ..] = fields[..] else { return None };
    let (start, end) = addresses.split_once('-')?;
    let [start, end] = [start, end].map(|hex| usize::from_str_radix(hex, 16).ok());
    let pages = start?.next_multiple_of(HUGE_PAGE_BYTES)..end? / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    (pages.len() >= LEAST_ARENA_BYTES).then_some(pages)
}

/// Linux has had it since 6.1. `libc` names it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

#[allow(unsafe_code, reason = "no library that we use gives advice on memory that it does not own")]
fn advise(pages: Range<usize>, advice: libc::c_int) {
    assert!([libc::MADV_HUGEPAGE, MADV_COLLAPSE, libc::MADV_COLD].contains(&advice));
    // SAFETY: none of these changes what any address holds, and all fail where nothing is mapped.
    unsafe { libc::madvise(pages.start as *mut _, pages.len(), advice) };
}

#[allow(unsafe_code, reason = "no library that we use has this call")]
fn first_page_in_use(piece: usize) -> Option<usize> {
    let mut pages = [0_u8; HUGE_PAGE_BYTES / 4096];
    // SAFETY: it writes one byte for each page of the piece, and no page is smaller than 4 KiB.
    unsafe { libc::mincore(piece as *mut _, HUGE_PAGE_BYTES, pages.as_mut_ptr()) };
    pages.iter().position(|page| page & 1 == 1).map(|nth| piece + nth * page_size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_busy_at_once_and_calm_only_after_a_long_pause() {
        let second = Duration::from_secs(1);
        let after = |load: Load, cores, seconds| {
            (0..seconds).fold(load, |load, _| load.after(second.mul_f64(cores), second))
        };
        assert_eq!(after(Load::Calm, 0.4, 100), Load::Calm);
        let busy = after(Load::Calm, 0.6, 1);
        assert_ne!(busy, Load::Calm);
        assert_eq!(after(busy, 0.2, 100), busy);
        assert_eq!(after(after(busy, 0.0, 19), 0.2, 1), busy);
        assert_eq!(after(busy, 0.0, 20), Load::Calm);
    }

    #[test]
    fn the_kernel_gives_them_to_a_busy_node_alone_and_never_against_its_operator() {
        let (second, large) = (Duration::from_secs(1), Budget { bytes: LEAST_BUDGET_BYTES });
        let are_off = || transparent_huge_pages_are_disabled().unwrap();
        let turns_on = |mut pages: HugePages| {
            pages.follow(second, second);
            pages.are_on() || !are_off()
        };
        disable_transparent_huge_pages(false).unwrap();
        assert!(!turns_on(HugePages::turn_off(Budget { bytes: large.bytes - 1 })));
        assert!(!turns_on(HugePages::turn_off(large)), "they were off already");

        let mut heap = vec![0_u8; 2 * LEAST_ARENA_BYTES];
        let used = std::ptr::from_mut(&mut heap[LEAST_ARENA_BYTES]).addr();
        let piece = used - used % HUGE_PAGE_BYTES;
        *std::hint::black_box(&mut heap[LEAST_ARENA_BYTES]) = 1;
        disable_transparent_huge_pages(false).unwrap();
        let mut pages = HugePages::turn_off(large);
        pages.follow(second, second);
        assert!(!are_off() && pages.unmoved.contains(&piece));
        let move_piece = |pages: &mut HugePages| {
            pages.unmoved.retain(|it| *it == piece);
            pages.next_move().expect("the piece is to be moved")();
        };
        move_piece(&mut pages);
        pages.follow(Duration::ZERO, CALM_FOR);
        move_piece(&mut pages);
        assert!(are_off());
        assert_eq!(std::hint::black_box(&heap)[LEAST_ARENA_BYTES..][..2], [1, 0]);
        assert_eq!(mimalloc::option_get(mi_option_purge_delay), pages.calm_purge_delay_ms);
    }

    #[test]
    fn only_large_writable_memory_that_is_no_file_counts_as_an_arena() {
        let found = arena("7f0000001000-7f0040001000 rw-p 00000000 00:00 0   [anon:mimalloc]");
        assert_eq!(found, Some(0x7f00_0020_0000..0x7f00_4000_0000));
        assert_eq!(arena("7f0000000000-7f0000800000 rw-p 00000000 00:00 0"), None);
        assert_eq!(arena("7f0000000000-7f0040000000 ---p 00000000 00:00 0"), None);
        assert_eq!(arena("7f0000000000-7f0040000000 rw-p 00000000 fe:00 12 /var/a file"), None);
    }

    #[test]
    fn a_piece_that_was_never_touched_is_left_alone() {
        let mut memory = vec![0_u8; LEAST_ARENA_BYTES];
        let skipped = memory.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES + 8 * HUGE_PAGE_BYTES;
        let piece = memory.as_ptr().addr() + skipped;
        assert_eq!(first_page_in_use(piece), None);
        *std::hint::black_box(&mut memory[skipped + 5000]) = 7;
        assert!(first_page_in_use(piece).is_some());
        collapse(piece);
        assert_eq!(memory[skipped + 5000], 7);
    }
}
