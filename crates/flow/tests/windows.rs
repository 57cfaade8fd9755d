//! Drives the admission of opens with a client that has a window, as the Rust one does.
//!
//! The window bounds the node's backlog, so the rest lies in the client. That sends votes first, and opens
//! only once no vote is left.

use quorate_flow::{NewWork, Opens};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW: usize = 16_384;
const VOTES_PER_OPEN: usize = 9;
const SPREAD_MS: usize = 3000;
const LIFE_MS: usize = 10_000;
const RUN_MS: usize = 40_000;

/// Each has the time at which its decision was made.
#[derive(Clone, Copy)]
enum Request {
    Open { made: usize },
    Vote { made: usize, due: usize },
}

#[derive(Debug, Default)]
struct Figures {
    taken: usize,
    refused: usize,
    /// Votes that were answered after their decision's deadline.
    late: usize,
    /// That of a vote, in the first quarter of the run and in the rest.
    longest_wait_ms: [usize; 2],
}

/// The host stops the node for `stolen` ms of every 100. With that, it carries `capacity` decisions a millisecond.
fn play(capacity: usize, stolen: usize, demand: impl Fn(usize) -> f32) -> Figures {
    play_through(1, capacity, stolen, demand)
}

/// The client's writes enter through so many nodes in turn. It moves on whenever its votes have all left.
fn play_through(
    entries: usize,
    capacity: usize,
    stolen: usize,
    demand: impl Fn(usize) -> f32,
) -> Figures {
    let served = capacity * (1 + VOTES_PER_OPEN) * 100 / (100 - stolen);
    let (start, mut figures) = (Instant::now(), Figures::default());
    let mut nodes = VecDeque::from_iter((0..entries).map(|_| Opens::default()));
    nodes.iter_mut().for_each(|it| it.note_theft(stolen as u8));
    let (mut held_opens, mut held_votes) = (Vec::new(), VecDeque::new());
    let (mut due, mut due_votes) = (0.0, vec![Vec::new(); RUN_MS + SPREAD_MS]);
    // The node reads all that it has been sent, and then commits and answers it together.
    let (mut unread, mut read, mut work, mut began) = (VecDeque::new(), Vec::new(), 0, 0);
    let (mut opens_window, mut was_full) = (WINDOW, false);
    for ms in 0..RUN_MS {
        due += capacity as f32 * demand(ms);
        held_opens.extend(std::iter::repeat_n(Request::Open { made: ms }, due as usize));
        due = due.fract();
        held_votes.append(&mut std::mem::take(&mut due_votes[ms]).into());
        if unread.is_empty() && read.is_empty() {
            unread.extend(held_votes.drain(..WINDOW.min(held_votes.len())));
            let is_full = unread.len() == WINDOW;
            nodes.rotate_left(usize::from(std::mem::replace(&mut was_full, is_full) && !is_full));
            let room = opens_window.min(WINDOW - unread.len());
            unread.extend(held_opens.drain(held_opens.len().saturating_sub(room)..).rev());
            began = ms;
        }
        if ms % 100 < stolen {
            continue;
        }
        if !unread.is_empty() {
            let (opens, wait) = (&mut nodes[0], Duration::from_millis((ms - began) as u64));
            opens.advance(start + Duration::from_millis(ms as u64), wait);
            for request in unread.drain(..unread.len().min(4 * served)) {
                if let Request::Open { made } = request {
                    let work =
                        NewWork::open((made + LIFE_MS) as u64, (made + LIFE_MS) as u64, ms as u64);
                    if !opens.admit(work, true, |_| false) || work == NewWork::LateOpen {
                        figures.refused += 1;
                        opens_window = 4.max(opens_window - 1);
                        continue;
                    }
                }
                read.push(request);
                work += 1usize;
            }
            opens.note_window(read.len() as u32);
        }
        work = work.saturating_sub(served);
        for request in read.extract_if(.., |_| work == 0 && unread.is_empty()) {
            match request {
                Request::Open { made } => {
                    figures.taken += 1;
                    opens_window = WINDOW.min(opens_window + 1);
                    for nth in 0..VOTES_PER_OPEN {
                        let due = ms + 1 + (figures.taken * 7919 + nth * 331) % SPREAD_MS;
                        due_votes[due].push(Request::Vote { made, due });
                    }
                }
                Request::Vote { made, due } => {
                    figures.late += usize::from(ms > made + LIFE_MS);
                    let longest = &mut figures.longest_wait_ms[usize::from(due > RUN_MS / 4)];
                    *longest = (ms - due).max(*longest);
                }
            }
        }
    }
    figures
}

#[test]
fn an_overload_that_lies_in_the_client_is_seen_though_theft_explains_every_wait() {
    for (capacity, stolen) in [(3, 70), (3, 50), (7, 70), (7, 30), (14, 30), (14, 0)] {
        for demand in [1.7, 4.0] {
            let figures = play(capacity, stolen, |_| demand);
            let used = figures.taken as f32 / (capacity * RUN_MS) as f32;
            // In the time that the node needs for one window.
            let longest = (figures.longest_wait_ms[1] * capacity * (1 + VOTES_PER_OPEN)) as f32
                / WINDOW as f32;
            let all = format!("{capacity} {stolen} {demand}: {used} {longest} {figures:?}");
            assert!(figures.late == 0 && used > 0.8 && longest < 6.0, "{all}");
        }
    }
}

#[test]
fn a_surge_that_the_node_carries_is_taken_whole_from_such_a_client() {
    for (capacity, stolen) in [(3, 70), (3, 50), (7, 70), (7, 30), (14, 30), (14, 0)] {
        let figures = play(capacity, stolen, |ms| [0.06, 0.6][ms / 10_000 % 2]);
        assert_eq!(figures.refused, 0, "{capacity} {stolen}");
    }
}

/// Each node learns a ceiling of its own, so the opens that have waited reach one that has none.
#[test]
fn no_vote_is_late_although_the_client_moves_from_node_to_node() {
    let figures = play_through(5, 3, 70, |_| 4.0);
    assert_eq!(figures.late, 0, "{figures:?}");
}

/// Until its votes have come, an overload looks like a surge that the node can carry.
#[test]
#[should_panic(expected = "open bug Y233: ")]
fn the_votes_of_an_overloads_first_opens_wait_for_less_than_a_second() {
    let figures = play(3, 70, |_| 4.0);
    assert!(figures.longest_wait_ms[0] < 1000, "open bug Y233: {figures:?}");
}

#[test]
#[should_panic(expected = "open bug K79: ")]
fn its_votes_then_wait_hardly_longer() {
    let [alone, moving] = [1, 5].map(|it| play_through(it, 3, 70, |_| 4.0).longest_wait_ms[1]);
    assert!(moving < alone * 5 / 4, "open bug K79: {moving} ms against {alone}");
}

/// A client sends 100,000 long-lived opens through its window, and repeats those that are refused. Another connection
/// has opens that live for `life_s`. Returns whether the node would refuse one as the last of the batch is taken, and
/// for how many milliseconds it then refuses them although it is idle.
fn brief_opens_beside_a_batch(stolen: usize, life_s: u64) -> (bool, usize) {
    const READ_PER_MS: usize = 220;
    let [long, brief] = [3600, life_s].map(|s| NewWork::Open { life: Duration::from_secs(s) });
    let (start, mut node) = (Instant::now(), Opens::default());
    let at = |ms| start + Duration::from_millis(ms as u64);
    node.note_theft(stolen as u8);
    let (mut left, mut unread, mut unanswered, mut began, mut ms) = (100_000, 0, 0, 0, 0);
    while left > 0 {
        assert!(ms < 10 * RUN_MS, "the batch never ends");
        if unread == 0 {
            (unread, unanswered, began) = (WINDOW.min(left), 0, ms);
        }
        if ms % 100 >= stolen {
            node.advance(at(ms), at(ms) - at(began));
            let read = READ_PER_MS.min(unread);
            let taken = (0..read).filter(|_| node.admit(long, true, |_| false)).count();
            (left, unread, unanswered) = (left - taken, unread - read, unanswered + taken);
            node.note_window(unanswered as u32);
        }
        ms += 1;
    }
    let is_refused_at_once = !node.admit(brief, true, |_| true);
    let is_refused = |ms: &usize| {
        node.advance(at(*ms), Duration::ZERO);
        !node.admit(brief, true, |_| true)
    };
    (is_refused_at_once, 100 * (ms..ms + RUN_MS).step_by(100).filter(is_refused).count())
}

/// Y376.
#[test]
fn a_starved_node_takes_brief_opens_once_a_large_batch_has_ended() {
    assert_eq!(brief_opens_beside_a_batch(0, 5).1, 0, "a node that has its time refuses them");
    let (_, refused_ms) = brief_opens_beside_a_batch(85, 5);
    assert!(refused_ms < 1000, "they are refused for {refused_ms} ms");
}

#[test]
#[should_panic(expected = "open bug Y376: ")]
fn it_also_takes_them_during_the_batch() {
    assert!(!brief_opens_beside_a_batch(0, 5).0, "a node that has its time refuses them");
    assert!(!brief_opens_beside_a_batch(85, 5).0, "open bug Y376: they are refused");
}

#[test]
#[should_panic(expected = "open bug Y376: ")]
fn after_the_batch_it_also_takes_opens_that_live_for_a_second() {
    assert_eq!(brief_opens_beside_a_batch(0, 1).1, 0, "a node that has its time refuses them");
    let (_, refused_ms) = brief_opens_beside_a_batch(85, 1);
    assert!(refused_ms < 1000, "open bug Y376: they are refused for {refused_ms} ms");
}
