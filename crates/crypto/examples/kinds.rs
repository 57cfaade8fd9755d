//! Times the check of each kind of signature, in calls of 64 as a busy node makes them.
//!
//!     cargo run --release -p quorate-crypto --example kinds

use quorate_crypto::{Algorithm, Batch, BulkVerifier, Claim, Hash, SecretKey, Signature};
use std::time::Instant;

fn time(what: &str, key: &SecretKey, message: &[u8], signature: &Signature) {
    let (key, verifier) = (&key.public_key(), BulkVerifier::default());
    let claims = [Claim { key, message, signature }; 64];
    let mut times = [0.0; 21].map(|_| {
        let start = Instant::now();
        assert!(!verifier.verify(&claims).contains(&false));
        start.elapsed().as_secs_f64() * 1e6 / claims.len() as f64
    });
    times.sort_by(f64::total_cmp);
    let (sent, kept) = (signature.as_bytes().len(), signature.without_open().as_bytes().len());
    let kind = key.algorithm();
    println!("{kind}, {what}: {:.1} µs, {sent} bytes sent, {kept} kept", times[10]);
}

/// The canonical bytes of an open with a binary payload, and the message of its approval.
fn decision(payload_bytes: usize) -> (Vec<u8>, Vec<u8>) {
    let sized = |length: usize| [&(length as u64).to_be_bytes()[..], &vec![0; length]].concat();
    let (committee, payload) = (sized(8), sized(payload_bytes));
    let (genesis, opener, terms) = ([0; 32], [1; 33], [0; 40]);
    let open =
        [&b"quorate/1/decision\0"[..], &committee, &genesis, &opener, &terms, &payload].concat();
    let vote = [&b"quorate/1/vote\0\x01"[..], &genesis, &Hash::of(&open).0, &[1; 9]].concat();
    (open, vote)
}

fn main() {
    let founding = [&b"quorate/1/found\0"[..], &[0; 32]].concat();
    let batch = Batch::new([&founding; 4000]).unwrap();
    for key in Algorithm::ALL.map(SecretKey::generate) {
        for bytes in [200, 128 << 10] {
            let (open, vote) = decision(bytes);
            let signature = key.sign_about(&vote, Some(&open)).unwrap();
            time(&format!("a vote on {bytes} bytes"), &key, &vote, &signature);
        }
        let signature = batch.signature_for(0, &key.sign(&batch.message()));
        time("one of a batch of 4,000", &key, &founding, &signature);
    }
}
