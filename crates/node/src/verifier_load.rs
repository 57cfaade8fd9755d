//! Tells the verifier, which has no clock, when it is worth its while to spend memory on speed.

use quorate_crypto::BulkVerifier;
use std::{sync::Arc, time::Duration};

const PERIOD: Duration = Duration::from_secs(2);
/// In one period. It is a tenth of a core or more without IFMA.
const HEAVY_SIGNATURES: u64 = 50_000;

pub(crate) async fn keep_told(verifier: Arc<BulkVerifier>) {
    let (mut signatures, mut was_heavy) = (0, false);
    loop {
        tokio::time::sleep(PERIOD).await;
        let before = std::mem::replace(&mut signatures, verifier.signatures());
        let is_heavy = signatures - before >= HEAVY_SIGNATURES;
        if is_heavy != std::mem::replace(&mut was_heavy, is_heavy) {
            // The allocator has turned huge pages off for the whole process, to keep a quiet node small.
            let _ = rustix::thread::disable_transparent_huge_pages(!is_heavy);
            let verifier = verifier.clone();
            let _ = tokio::task::spawn_blocking(move || verifier.set_heavy_load(is_heavy)).await;
        }
    }
}
