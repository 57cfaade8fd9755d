//! Times the verifiers and the load signer, in microseconds per signature.
//!
//! `cargo run --release -p quorate-crypto --features loadgen --example speed`

use quorate_crypto::loadgen::{ThrowawayKey, sign_many};
use quorate_crypto::{Algorithm, BulkVerifier, Claim, PublicKey, SecretKey, Signature};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{hint::black_box, thread, time::Instant};

const KEYS: usize = 60_000;
const CALL_SIZES: [usize; 7] = [1, 2, 4, 8, 32, 128, 512];
const PASSES: usize = 5;
const BUDGET: usize = BulkVerifier::DEFAULT_CACHE_BYTES;

struct Signed {
    key: PublicKey,
    message: Vec<u8>,
    signature: Signature,
}

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    let keys: Vec<_> = (0..KEYS).map(|_| ThrowawayKey::from_seed(rng.random())).collect();
    let mut sign = |key: &ThrowawayKey| {
        let message: Vec<u8> = (0..90).map(|_| rng.random()).collect();
        Signed { key: key.public_key(), signature: key.sign(&message), message }
    };
    let enrolment: Vec<_> = keys.iter().map(&mut sign).collect();
    let few: Vec<_> = keys[..20].iter().cycle().take(KEYS).map(&mut sign).collect();
    // In another order than their tables lie in memory.
    let mut scattered: Vec<_> = keys.iter().collect();
    scattered.shuffle(&mut StdRng::seed_from_u64(2));
    let scattered: Vec<_> = scattered.into_iter().map(sign).collect();
    let (enrolment, few, scattered) = (claims(&enrolment), claims(&few), claims(&scattered));

    row("signatures per call", |size| size as f64);
    row("reference", |size| time(&scattered[..1024], size, reference));
    for new in [BulkVerifier::new, BulkVerifier::portable] {
        let warm = new(BUDGET);
        let engine = warm.engine();
        let sample = if engine == "portable" { 2048 } else { KEYS };
        warm.verify(&enrolment);
        let check = |claims: &[Claim<'_>]| assert!(!warm.verify(claims).contains(&false));
        row(&format!("{engine}, 20 keys"), |size| time(&few[..sample], size, check));
        row(&format!("{engine}, {KEYS} keys"), |size| time(&scattered[..sample], size, check));
        row(&format!("{engine}, the same, 4 threads"), |size| {
            thread::scope(|scope| {
                let parts = scattered.chunks(sample / 4).take(4);
                let threads: Vec<_> =
                    parts.map(|part| scope.spawn(move || time(part, size, check))).collect();
                threads.into_iter().map(|thread| thread.join().unwrap()).sum::<f64>() / 4.0
            })
        });
        row(&format!("{engine}, keys never seen"), |size| {
            median(|| {
                let cold = new(BUDGET);
                pass(&scattered[..2048], size, |claims| {
                    assert!(!cold.verify(claims).contains(&false))
                })
            })
        });
    }

    let jobs: Vec<_> =
        keys.iter().zip(&scattered).map(|(key, claim)| (key, claim.message)).collect();
    row("load signer", |size| time(&jobs, size, |jobs| drop(black_box(sign_many(jobs)))));

    let (key, message) = (SecretKey::generate(Algorithm::P256), vec![0; 90]);
    let p256 = [Signed { key: key.public_key(), signature: key.sign(&message), message }];
    row("P-256", |size| time(&claims(&p256).repeat(512), size, reference));
}

fn reference(claims: &[Claim<'_>]) {
    assert!(claims.iter().all(|claim| claim.key.verify(claim.message, claim.signature)));
}

fn claims(signed: &[Signed]) -> Vec<Claim<'_>> {
    signed
        .iter()
        .map(|s| Claim { key: &s.key, message: &s.message, signature: &s.signature })
        .collect()
}

fn row(name: &str, measure: impl Fn(usize) -> f64) {
    println!("{name:34}{}", CALL_SIZES.map(|size| format!("{:8.2}", measure(size))).concat());
}

fn time<T>(items: &[T], call_size: usize, call: impl Fn(&[T])) -> f64 {
    median(|| pass(items, call_size, &call))
}

fn pass<T>(items: &[T], call_size: usize, call: impl Fn(&[T])) -> f64 {
    let start = Instant::now();
    items.chunks(call_size).for_each(call);
    start.elapsed().as_secs_f64() * 1e6 / items.len() as f64
}

fn median(measure: impl Fn() -> f64) -> f64 {
    let mut times = [(); PASSES].map(|()| measure());
    times.sort_by(f64::total_cmp);
    times[PASSES / 2]
}
