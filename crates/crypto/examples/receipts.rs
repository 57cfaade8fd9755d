//! Times the signing of receipts, one at a time and together. `QUORATE_VERIFIER` names the engine.
//!
//!     cargo run --release -p quorate-crypto --example receipts

use quorate_crypto::{BulkVerifier, Engine, SecretKey};
use std::{hint::black_box, time::Instant};

fn main() {
    let (key, checker) = (SecretKey::from_seed([7; 32]), BulkVerifier::default());
    let messages = Vec::from_iter((0..=255).map(|byte| [byte; 115]));
    let messages = Vec::from_iter(messages.iter().map(|message| &message[..]));
    print!("{}, µs each by the size of a call:", Engine::chosen().name());
    for count in [1, 3, 4, 8, 16, 64, 256] {
        let mut times = [0.0; 101].map(|_| {
            let start = Instant::now();
            black_box(key.sign_all(&messages[..count], &checker));
            start.elapsed().as_secs_f64() * 1e6 / count as f64
        });
        times.sort_by(f64::total_cmp);
        print!(" {count}: {:.1};", times[50]);
    }
    println!();
}
