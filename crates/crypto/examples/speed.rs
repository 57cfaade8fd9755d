//! Times the verifiers and the load signer, in microseconds per signature.
//!
//! `cargo run --release -p quorate-crypto --features loadgen --example speed`
//!
//! Every figure is a median over passes that visit all the rows in turn, so a noisy neighbour
//! slows them alike.

use quorate_crypto::loadgen::{ThrowawayKey, sign_many};
use quorate_crypto::{Algorithm, BulkVerifier, Claim, Engine, PublicKey, SecretKey, Signature};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{hint::black_box, thread, time::Instant};

const KEYS: usize = 60_000;
const MESSAGE_BYTES: usize = 90;
const CALL_SIZES: [usize; 6] = [1, 4, 8, 32, 128, 512];
const SIGNATURES_PER_SAMPLE: usize = 512;
const PASSES: usize = 21;

struct Signed {
    key: PublicKey,
    message: Vec<u8>,
    signature: Signature,
}

/// A name, and a way to take one sample at a given call size.
type Row<'a> = (String, Box<dyn Fn(usize) -> f64 + 'a>);

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    let keys: Vec<_> = (0..KEYS).map(|_| ThrowawayKey::from_seed(rng.random())).collect();
    let mut sign = |key: &ThrowawayKey| {
        let message = rng.random::<[u8; MESSAGE_BYTES]>().to_vec();
        Signed { key: key.public_key(), signature: key.sign(&message), message }
    };
    let enrolment: Vec<_> = keys.iter().map(&mut sign).collect();
    let few: Vec<_> = keys[..20].iter().cycle().take(KEYS).map(&mut sign).collect();
    // In another order than their tables lie in memory.
    let mut scattered: Vec<_> = keys.iter().collect();
    scattered.shuffle(&mut StdRng::seed_from_u64(2));
    let scattered: Vec<_> = scattered.into_iter().map(sign).collect();
    let (key, message) = (SecretKey::generate(Algorithm::P256), vec![0; MESSAGE_BYTES]);
    let p256 = [Signed { key: key.public_key(), signature: key.sign(&message), message }];

    let (few, scattered, p256) = (&claims(&few), &claims(&scattered), &claims(&p256).repeat(KEYS));
    let jobs: Vec<_> =
        keys.iter().zip(scattered).map(|(key, claim)| (key, claim.message)).collect();
    let new = |engine| BulkVerifier::on(engine, usize::MAX);
    let engines: Vec<_> =
        Engine::available().map(|engine| (engine, new(engine).growing())).collect();

    let mut rows = vec![row("reference", |size| sample(scattered, size, reference))];
    for (engine, warm) in &engines {
        // Enough to earn the larger tables.
        [&claims(&enrolment), few, few, few].iter().for_each(|claims| bulk(warm)(claims));
        while warm.move_to_huge_pages() {}
        let name = |case| format!("{}, {case}", warm.engine());
        let all_keys = |size| sample(scattered, size, bulk(warm));
        rows.extend([
            row(name("20 keys"), |size| sample(few, size, bulk(warm))),
            row(name("60,000 keys"), all_keys),
            row(name("60,000 keys, 4 threads"), move |size| on_four_threads(|| all_keys(size))),
            row(name("keys never seen"), |size| sample(scattered, size, bulk(&new(*engine)))),
        ]);
    }
    rows.push(row("P-256", |size| sample(p256, size, reference)));
    rows.push(row("load signer", |size| {
        sample(&jobs, size, |jobs| drop(black_box(sign_many(jobs))))
    }));
    report(&rows);
}

fn claims(signed: &[Signed]) -> Vec<Claim<'_>> {
    signed
        .iter()
        .map(|s| Claim { key: &s.key, message: &s.message, signature: &s.signature })
        .collect()
}

fn reference(claims: &[Claim<'_>]) {
    assert!(claims.iter().all(|claim| claim.key.verify(claim.message, claim.signature)));
}

fn bulk(verifier: &BulkVerifier) -> impl Fn(&[Claim<'_>]) {
    |claims| assert!(!verifier.verify(claims).contains(&false))
}

fn row<'a>(name: impl Into<String>, sample: impl Fn(usize) -> f64 + 'a) -> Row<'a> {
    (name.into(), Box::new(sample))
}

/// Times the next stretch of `items`. No sample finds the tables of a recent one in the CPU's cache.
fn sample<T>(items: &[T], call_size: usize, call: impl Fn(&[T])) -> f64 {
    static TAKEN: AtomicUsize = AtomicUsize::new(0);
    let stretch = TAKEN.fetch_add(1, Relaxed) % (items.len() / SIGNATURES_PER_SAMPLE);
    let start = Instant::now();
    items[stretch * SIGNATURES_PER_SAMPLE..][..SIGNATURES_PER_SAMPLE]
        .chunks(call_size)
        .for_each(call);
    start.elapsed().as_secs_f64() * 1e6 / SIGNATURES_PER_SAMPLE as f64
}

/// Several samples on each thread, so that the threads overlap.
fn on_four_threads(sample: impl Fn() -> f64 + Sync) -> f64 {
    thread::scope(|scope| {
        let threads = [(); 4].map(|()| scope.spawn(|| [(); 5].map(|()| sample())));
        median(threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect())
    })
}

fn report(rows: &[Row<'_>]) {
    let pass = |_| rows.iter().map(|(_, sample)| CALL_SIZES.map(sample)).collect();
    let passes: Vec<Vec<_>> = (0..PASSES).map(pass).collect();
    println!("{:38}{}", "signatures per call", CALL_SIZES.map(|size| format!("{size:8}")).concat());
    for (row, (name, _)) in rows.iter().enumerate() {
        let cell = |column: usize| median(passes.iter().map(|pass| pass[row][column]).collect());
        let cells: String = (0..CALL_SIZES.len()).map(|i| format!("{:8.2}", cell(i))).collect();
        println!("{name:38}{cells}");
    }
}

fn median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}
