//! Times the verifier as a node at the peak uses it: from a cold start, in calls of 70 from two
//! threads, with the CPU's caches emptied between calls.
//!
//! `cargo run --release -p quorate-crypto --features loadgen --example cold [SECONDS]`

use quorate_crypto::loadgen::{ThrowawayKey, sign_many};
use quorate_crypto::{BulkVerifier, Claim};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::time::{Duration, Instant};
use std::{hint::black_box, thread};

const KEYS: usize = 60_000;
/// One node's fifth of the peak's.
const COMMITTEES: usize = 800;
const CALL_SIZE: usize = 70;
const CALLS_PER_SECOND: usize = 1_000;
const SECONDS_PER_RANKING: usize = 10;
/// Read between calls, each time from another part of a far larger buffer.
const EVICTED_BYTES: usize = 2 << 20;

type Committee<'a> = Vec<&'a ThrowawayKey>;

fn main() {
    let seconds = std::env::args().nth(1).map_or(8, |it| it.parse().expect("a number of seconds"));
    let rng = &mut StdRng::seed_from_u64(1);
    let keys = Vec::from_iter((0..KEYS).map(|_| ThrowawayKey::from_seed(rng.random())));
    let committees =
        Vec::from_iter((0..COMMITTEES).map(|_| {
            Vec::from_iter((0..rng.random_range(5..=31)).map(|_| keys.choose(rng).unwrap()))
        }));
    let clutter = vec![1; 128 * EVICTED_BYTES];
    let verifier = BulkVerifier::default().growing();
    let times = thread::scope(|scope| {
        let (verifier, committees, clutter) = (&verifier, &committees, &clutter);
        scope.spawn(move || tend(verifier, seconds));
        let run = |seed| scope.spawn(move || calls(verifier, committees, clutter, seconds, seed));
        [1, 2].map(run).map(|thread| thread.join().unwrap())
    });
    println!("{}, {} MiB of tables", verifier.engine(), verifier.cached_bytes() >> 20);
    println!("second  µs a signature: mean  median   longest call, ms");
    for second in 0..seconds {
        let calls =
            times.iter().flat_map(|it| &it[second * CALLS_PER_SECOND..][..CALLS_PER_SECOND]);
        let mut calls = Vec::from_iter(calls.map(|it| it.as_secs_f64() * 1e6));
        calls.sort_by(f64::total_cmp);
        let [mean, median] =
            [calls.iter().sum::<f64>() / calls.len() as f64, calls[calls.len() / 2]]
                .map(|micros| micros / CALL_SIZE as f64);
        println!("{second:6}{mean:22.2}{median:8.2}{:19.2}", calls[calls.len() - 1] / 1e3);
    }
}

/// As a node does.
fn tend(verifier: &BulkVerifier, seconds: usize) {
    let start = Instant::now();
    for end in (2..seconds as u64).step_by(2) {
        thread::sleep(Duration::from_secs(end).saturating_sub(start.elapsed()));
        verifier.end_period();
        for _ in (0..50).take_while(|_| verifier.move_to_huge_pages()) {
            thread::sleep(Duration::from_millis(20));
        }
    }
}

/// The time of each call.
fn calls(
    verifier: &BulkVerifier,
    committees: &[Committee<'_>],
    clutter: &[u8],
    seconds: usize,
    seed: u64,
) -> Vec<Duration> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let ranks = WeightedIndex::new((1..=COMMITTEES).map(|rank| (rank as f64).powf(-0.99))).unwrap();
    let start = Instant::now();
    let call = |(call, clutter): (usize, &[u8])| {
        let hottest = call / (SECONDS_PER_RANKING * CALLS_PER_SECOND) * 337;
        let messages: [[u8; 90]; CALL_SIZE] = std::array::from_fn(|_| rng.random());
        let jobs = Vec::from_iter(messages.iter().map(|message| {
            let committee = &committees[(hottest + ranks.sample(rng)) % COMMITTEES];
            (*committee.choose(rng).unwrap(), &message[..])
        }));
        let due = start + Duration::from_secs(call as u64) / CALLS_PER_SECOND as u32;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let signatures = sign_many(&jobs);
        black_box(clutter.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
        // A node has just read its requests, so they are in the cache.
        let signed = Vec::from_iter(
            jobs.iter()
                .zip(signatures)
                .map(|((key, message), it)| (key.public_key(), message.to_vec(), it)),
        );
        let claims =
            signed.iter().map(|(key, message, signature)| Claim { key, message, signature });
        let (claims, began) = (Vec::from_iter(claims), Instant::now());
        assert!(!verifier.verify(&claims).contains(&false));
        began.elapsed()
    };
    (0..seconds * CALLS_PER_SECOND).zip(clutter.chunks(EVICTED_BYTES).cycle()).map(call).collect()
}
