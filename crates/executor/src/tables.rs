//! Lets the verifier's tables follow the executor's load, as a node's do.

use quorate_crypto::BulkVerifier;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::sleep};

const PERIOD: Duration = Duration::from_secs(2);
/// A move waits for every thread that verifies, and holds them up meanwhile.
const MOVES_PER_PERIOD: u32 = 50;

pub async fn tend(verifier: Arc<BulkVerifier>) -> Infallible {
    loop {
        let mut left = PERIOD;
        while !left.is_zero()
            && let verifier = verifier.clone()
            && matches!(spawn_blocking(move || verifier.move_to_huge_pages()).await, Ok(true))
        {
            sleep(PERIOD / MOVES_PER_PERIOD).await;
            left -= PERIOD / MOVES_PER_PERIOD;
        }
        sleep(left).await;
        verifier.end_period();
    }
}
