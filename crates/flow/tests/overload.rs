//! Drives the admission of opens with a fluid model of a node, over many layouts and kinds of client.

use quorate_flow::{Asker, NewWork, Opens};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

const VOTES_PER_OPEN: usize = 12;
const LIFE_MS: usize = 10_000;
const OVERLOAD: Range<usize> = 10_000..30_000;

/// Where a node's backlog shows.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Bottleneck {
    Signatures,
    Loops,
    Socket,
}

/// What clients do with an open that is turned away.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Clients {
    Drop,
    RetryNewest,
    /// They send their oldest open again, however often it is refused.
    RetryOldest,
    /// They send any of their opens again at once, whatever its age.
    RetryBlindly,
}

#[derive(Debug, Clone, Copy)]
struct Layout {
    /// In decisions a millisecond.
    capacity: f32,
    /// The votes of an open come evenly over this time.
    spread_ms: usize,
    bottleneck: Bottleneck,
    clients: Clients,
}

fn layouts() -> impl Iterator<Item = Layout> {
    use {Bottleneck::*, Clients::*};
    let mut all = Vec::new();
    for (capacity, clients) in [(1.0, RetryBlindly), (4.0, RetryNewest), (20.0, Drop)] {
        for spread_ms in [100, 2000, 3000] {
            let at = |bottleneck| Layout { capacity, spread_ms, bottleneck, clients };
            all.extend([Signatures, Loops, Socket].map(at));
        }
    }
    all.into_iter()
}

/// What happened in one millisecond.
#[derive(Default)]
struct Moment {
    taken: usize,
    /// Of opens with life enough. Stale ones are turned away until they are late.
    refused: usize,
    /// Opens that were taken with too little life left for their votes.
    doomed: usize,
    wait_ms: f32,
}

/// How the machine treats the node in one millisecond.
#[derive(Clone, Copy)]
struct Host {
    /// The share of the capacity that the node has.
    speed: f32,
    /// It does not even read its sockets.
    is_frozen: bool,
    /// And it can tell so afterwards.
    is_stolen: bool,
    /// What every request waits for a core, whatever the load.
    added_ms: u64,
}

impl Host {
    const QUIET: Self = Self { speed: 1.0, is_frozen: false, is_stolen: false, added_ms: 0 };

    /// Either the whole node stands still, or only its disk does.
    fn stalled_if(is_stalled: bool, freezes: bool) -> Self {
        Self { speed: f32::from(!is_stalled), is_frozen: is_stalled && freezes, ..Self::QUIET }
    }

    fn stolen_if(is_stolen: bool) -> Self {
        Self { is_stolen, ..Self::stalled_if(is_stolen, true) }
    }
}

/// `demand` and `speed` give the shares of the capacity that are asked for, and that the node has, in each millisecond.
fn play(
    layout: Layout,
    demand: impl Fn(usize) -> f32,
    speed: impl Fn(usize) -> f32,
) -> Vec<Moment> {
    play_on(layout, demand, |ms| Host { speed: speed(ms), ..Host::QUIET })
}

fn play_on(
    layout: Layout,
    demand: impl Fn(usize) -> f32,
    host: impl Fn(usize) -> Host,
) -> Vec<Moment> {
    let Layout { capacity, spread_ms, bottleneck, clients } = layout;
    let served = capacity * (1 + VOTES_PER_OPEN) as f32;
    let (mut opens, start, mut moments) = (Opens::default(), Instant::now(), Vec::<Moment>::new());
    let mut asker = Asker::default();
    // The times at which clients made the opens that they still hold.
    let (mut held, mut late) = (VecDeque::new(), 0);
    let (mut due, mut voting, mut queued, mut unread_ms) = (0.0, 0, 0.0, 0);
    let (mut stolen, mut frozen_ms) = (0.0f32, 0);
    for ms in 0..45_000 {
        let Host { speed, is_frozen, is_stolen, added_ms } = host(ms);
        let mut moment = Moment { wait_ms: queued / served, ..Moment::default() };
        let wait = Duration::from_secs_f32(moment.wait_ms / 1000.0);
        // A front reads a few milliseconds' worth in one turn.
        unread_ms = if moment.wait_ms > 5.0 { unread_ms + 1 } else { 0 };
        let shown =
            if bottleneck == Bottleneck::Socket { Duration::from_millis(unread_ms) } else { wait };
        frozen_ms += usize::from(is_stolen);
        if !is_frozen {
            // The node's meter learns of a stall after the first batch, and weighs it as 100 ms at most.
            opens.note_theft(stolen as u8);
            let kept = 0.5f32.powf(std::mem::take(&mut frozen_ms).min(100) as f32 / 200.0);
            stolen = (100.0 - kept * (100.0 - stolen)) * 0.5f32.powf(1.0 / 200.0);
            let shown = shown + Duration::from_millis(added_ms);
            opens.advance(start + Duration::from_millis(ms as u64), shown);
        }
        let has_room = bottleneck != Bottleneck::Signatures
            || wait < Duration::from_millis(150)
            || !opens.has_backlog();

        due += capacity * demand(ms);
        held.extend(std::iter::repeat_n(ms, due as usize));
        due = due.fract();
        while held.pop_front_if(|made| ms - *made >= LIFE_MS).is_some() {
            late += 1;
        }
        let tries = if is_frozen { 0 } else { (6.0 * capacity) as usize };
        for nth in 0..tries.min(held.len()) {
            let at = match clients {
                Clients::RetryBlindly => (ms * 7919 + nth * 104_729) % held.len(),
                Clients::RetryOldest => 0,
                _ => held.len() - 1,
            };
            let life_ms = LIFE_MS - (ms - held[at]);
            let life = Duration::from_millis(life_ms as u64);
            if opens.admit(NewWork::Open { life }, has_room, |now| asker.is_modest(now)) {
                held.remove(at);
                moment.taken += 1;
                moment.doomed += usize::from(life_ms < spread_ms);
            } else {
                moment.refused += usize::from(life_ms >= 6000);
                if clients == Clients::Drop {
                    held.remove(at);
                }
            }
        }
        let late_taken = (0..tries.min(late))
            .filter(|_| opens.admit(NewWork::LateOpen, has_room, |_| false))
            .count();
        late -= late_taken;

        voting += moment.taken;
        voting -= ms.checked_sub(spread_ms).map_or(0, |then| moments[then].taken);
        let votes = (VOTES_PER_OPEN * voting) as f32 / spread_ms as f32;
        queued = (queued + (moment.taken + late_taken) as f32 + votes - served * speed).max(0.0);
        moments.push(moment);
    }
    moments
}

fn total(moments: &[Moment], of: impl Fn(&Moment) -> usize) -> f32 {
    moments.iter().map(of).sum::<usize>() as f32
}

fn longest_wait_ms(moments: &[Moment]) -> f32 {
    moments.iter().map(|it| it.wait_ms).fold(0.0, f32::max)
}

#[test]
fn an_overload_leaves_a_node_busy_and_quick_and_ends_with_its_cause() {
    for layout in layouts() {
        let all = play(layout, |ms| if OVERLOAD.contains(&ms) { 3.0 } else { 0.5 }, |_| 1.0);
        let used = total(&all[OVERLOAD], |it| it.taken) / layout.capacity / OVERLOAD.len() as f32;
        let doomed = total(&all, |it| it.doomed) / total(&all, |it| it.taken);
        let [worst, after] = [0, OVERLOAD.end + 3000].map(|from| longest_wait_ms(&all[from..]));
        let settled = longest_wait_ms(&all[OVERLOAD.start + 15_000..OVERLOAD.end]);
        let refused_later = total(&all[OVERLOAD.end + 7000..], |it| it.refused);
        let figures =
            format!("{layout:?}: {used} {doomed} {worst} {settled} {after} {refused_later}");
        // A socket shows that a backlog stands, but not that it is shrinking, so the ceiling falls too far.
        let least_used = if layout.bottleneck == Bottleneck::Socket { 0.85 } else { 0.9 };
        let (most_settled, most_after) = match layout.clients {
            Clients::Drop => (80.0, 100.0),
            Clients::RetryNewest | Clients::RetryOldest => (100.0, 100.0),
            Clients::RetryBlindly => (150.0, 150.0),
        };
        assert!(used > least_used && doomed < 0.001, "{figures}");
        assert!(worst < 1000.0 && settled < most_settled && after < most_after, "{figures}");
        assert!(refused_later == 0.0, "{figures}");
    }
}

#[test]
#[should_panic(expected = "open bug V12: ")]
fn so_does_one_whose_clients_send_their_oldest_opens_first() {
    for layout in layouts().map(|it| Layout { clients: Clients::RetryOldest, ..it }) {
        let all = play(layout, |ms| if OVERLOAD.contains(&ms) { 3.0 } else { 0.5 }, |_| 1.0);
        let used = total(&all[OVERLOAD], |it| it.taken) / layout.capacity / OVERLOAD.len() as f32;
        assert!(used > 0.85, "open bug V12: {layout:?} uses {used} of the node");
    }
}

#[test]
fn a_calm_peak_is_taken_whole_though_the_node_stalls_now_and_then() {
    for layout in layouts() {
        let all = play(layout, |_| 0.8, |ms| f32::from(ms % 2000 < 1970));
        assert_eq!(total(&all, |it| it.refused), 0.0, "{layout:?}");
    }
}

/// Stalls of 20 to 80 ms, which take a quarter of the time.
fn is_jittering(ms: usize) -> bool {
    let draw = (ms / 200).wrapping_mul(2_654_435_761) >> 8;
    (ms % 200).checked_sub(draw % 120).is_some_and(|it| it < 20 + draw / 120 % 61)
}

/// A longer wait for signatures leaves no room for opens, whatever the ceiling.
fn layouts_with_room() -> impl Iterator<Item = Layout> {
    layouts().filter(|it| it.bottleneck != Bottleneck::Signatures)
}

#[test]
fn one_stall_of_the_host_or_the_disk_refuses_nothing_of_a_calm_load() {
    for (layout, freezes) in layouts_with_room().flat_map(|it| [(it, true), (it, false)]) {
        for (load, from, stall_ms) in [(0.8, 10_000, 300), (0.5, 10_000, 800), (0.5, 1000, 100)] {
            let host = |ms| Host::stalled_if((from..from + stall_ms).contains(&ms), freezes);
            let refused = total(&play_on(layout, |_| load, host), |it| it.refused);
            assert_eq!(refused, 0.0, "{layout:?} {freezes} {load} {stall_ms}");
        }
    }
}

/// A rising load beside a standing backlog is just how an overload begins.
#[test]
#[should_panic(expected = "open bug V12: ")]
fn nor_does_a_long_stall_as_the_load_begins() {
    for layout in layouts_with_room() {
        let all = play(layout, |_| 0.5, |ms| f32::from(!(500..1300).contains(&ms)));
        let refused = total(&all, |it| it.refused);
        assert!(refused == 0.0, "open bug V12: {layout:?} refused {refused}");
    }
}

#[test]
fn a_crowded_machine_refuses_nothing_of_a_load_that_it_carries() {
    for layout in layouts() {
        for added_ms in [0, 25, 45] {
            let host = |ms| Host { added_ms, ..Host::stalled_if(is_jittering(ms), true) };
            let all = play_on(layout, |ms| if ms < 8000 { 0.1 } else { 0.5 }, host);
            assert_eq!(total(&all, |it| it.refused), 0.0, "{layout:?} {added_ms}");
        }
    }
}

#[test]
fn an_overload_ends_with_its_cause_on_a_crowded_machine_too() {
    for layout in layouts() {
        for added_ms in [0, 25] {
            let host = |ms| Host { added_ms, ..Host::stalled_if(is_jittering(ms), true) };
            // Three times and half of what the stalls leave.
            let all = play_on(layout, |ms| if OVERLOAD.contains(&ms) { 2.25 } else { 0.375 }, host);
            let used =
                total(&all[OVERLOAD], |it| it.taken) / layout.capacity / OVERLOAD.len() as f32;
            let later = &all[OVERLOAD.end + 7000..];
            let refusing = total(later, |it| it.refused.min(1)) / later.len() as f32;
            let figures =
                format!("{layout:?} {added_ms}: {used} {refusing} {}", longest_wait_ms(&all));
            assert!(used > 0.6 && refusing < 0.03 && longest_wait_ms(&all) < 1500.0, "{figures}");
        }
    }
}

#[test]
fn a_node_that_loses_half_its_speed_under_a_steady_load_soon_holds_opens_back() {
    for layout in layouts() {
        let all = play(layout, |_| 0.8, |ms| if ms < 10_000 { 1.0 } else { 0.5 });
        let [worst, settled] = [0, 20_000].map(|from| longest_wait_ms(&all[from..]));
        assert!(worst < 2500.0 && settled < 300.0, "{layout:?}: {worst} {settled}");
    }
}

#[test]
fn a_burst_on_an_idle_node_is_taken_whole() {
    for layout in layouts() {
        let all = play(layout, |ms| 0.8 * f32::from(ms % 7500 > 7000), |_| 1.0);
        assert_eq!(total(&all, |it| it.refused), 0.0, "{layout:?}");
    }
}

#[test]
fn a_node_that_was_slow_as_its_load_began_soon_takes_all_of_it() {
    const START: usize = 5000;
    for layout in layouts().filter(|it| it.clients == Clients::Drop) {
        for (speed, cold_ms) in [(0.04, 1500), (0.12, 2000), (0.23, 3000)] {
            let cold = START..START + cold_ms;
            let demand = |ms| if ms < START { 0.1 } else { 0.8 };
            let all = play(layout, demand, |ms| if cold.contains(&ms) { speed } else { 1.0 });
            let refused_until = all.iter().rposition(|it| it.refused > 0).unwrap_or(0);
            assert!(refused_until < cold.end + 4000, "{layout:?} {cold_ms}: {refused_until}");
        }
    }
}

/// The node led a quarter of this load before, and can carry twice as much.
#[test]
fn a_node_that_takes_over_shards_after_an_outage_soon_takes_all_their_opens() {
    const OUTAGE: Range<usize> = 20_000..22_000;
    let is_chosen = |it: &Layout| it.clients == Clients::RetryNewest;
    for layout in layouts().filter(is_chosen) {
        let demand = |ms| if ms < OUTAGE.start { 0.125 } else { 0.5 };
        let all = play(layout, demand, |ms| f32::from(!OUTAGE.contains(&ms)));
        let refused_until = all.iter().rposition(|it| it.refused > 0).unwrap_or(0);
        assert!(refused_until < OUTAGE.end + 6000, "{layout:?}: {refused_until}");
    }
}

/// Stalls of 10 to 60 ms, and now and then one of 250, which take about `share` of the time.
fn thefts(seed: u64, share: f32) -> Vec<bool> {
    let mut state = seed;
    let mut draw = move || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((state >> 40) as f32 + 0.5) / (1 << 24) as f32
    };
    let mut all = Vec::new();
    while all.len() < 45_000 {
        all.extend(std::iter::repeat_n(
            false,
            (-draw().ln() * 40.0 * (1.0 / share - 1.0)) as usize,
        ));
        all.extend(std::iter::repeat_n(
            true,
            if draw() < 0.025 { 250 } else { 10 + (draw() * 50.0) as usize },
        ));
    }
    all
}

/// Every ten seconds a hot committee comes or goes, and the load grows or shrinks tenfold.
#[test]
fn stolen_time_refuses_nothing_of_a_surge_that_the_node_can_carry() {
    for (seed, layout) in (0..).zip(layouts()) {
        // A socket shows any backlog as a long wait, however small it is.
        let load = if layout.bottleneck == Bottleneck::Socket { 0.4 } else { 0.75 };
        for share in [0.1, 0.3, 0.5] {
            let stolen = thefts(seed, share);
            let demand = |ms: usize| load * (1.0 - share) * [0.1, 1.0][ms / 10_000 % 2];
            let all = play_on(layout, demand, |ms| Host::stolen_if(stolen[ms]));
            assert_eq!(total(&all, |it| it.refused), 0.0, "{layout:?} {share}");
        }
    }
}

#[test]
#[should_panic(expected = "open bug K80: ")]
fn nor_of_a_larger_one_whose_backlog_lies_in_the_sockets() {
    let sockets = layouts().filter(|it| it.bottleneck == Bottleneck::Socket);
    for (seed, layout) in (0..).zip(sockets) {
        for share in [0.1, 0.3, 0.5] {
            let stolen = thefts(seed, share);
            let demand = |ms: usize| 0.75 * (1.0 - share) * [0.1, 1.0][ms / 10_000 % 2];
            let all = play_on(layout, demand, |ms| Host::stolen_if(stolen[ms]));
            let refused = total(&all, |it| it.refused);
            assert!(refused == 0.0, "open bug K80: {layout:?} refused {refused} at {share}");
        }
    }
}

#[test]
fn nor_does_it_hide_an_overload() {
    for (seed, layout) in (0..).zip(layouts()) {
        let stolen = thefts(seed, 0.3);
        let demand = |ms| 0.7 * if OVERLOAD.contains(&ms) { 3.0 } else { 0.5 };
        let all = play_on(layout, demand, |ms| Host::stolen_if(stolen[ms]));
        let used = total(&all[OVERLOAD], |it| it.taken) / layout.capacity / OVERLOAD.len() as f32;
        let [worst, settled] = [0, OVERLOAD.end - 5000].map(|from| longest_wait_ms(&all[from..]));
        let doomed = total(&all, |it| it.doomed) / total(&all, |it| it.taken);
        let figures = format!("{layout:?}: {used} {worst} {settled} {doomed}");
        assert!(used > 0.5 && worst < 2000.0 && settled < 1000.0 && doomed < 0.001, "{figures}");
    }
}
