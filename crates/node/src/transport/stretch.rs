//! Timeouts that grow while the node is starved. If it gave up on its connections then, it would spend
//! the little that it has on handshakes.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// How many usual timeouts are added to the first.
#[derive(Default)]
pub(super) struct Stretch(AtomicU32);

impl Stretch {
    pub fn set(&self, factor: u32) {
        self.0.store(factor.saturating_sub(1), Relaxed);
    }

    pub fn of(&self, usual: Duration) -> Duration {
        usual * (1 + self.0.load(Relaxed))
    }

    /// It looks at the factor again after each `usual` time, since that may rise or fall meanwhile.
    pub async fn timeout<T>(
        &self,
        usual: Duration,
        mut work: impl Future<Output = T> + Unpin,
    ) -> io::Result<T> {
        let began = Instant::now();
        loop {
            match timeout(usual, &mut work).await {
                Err(_) if began.elapsed() < self.of(usual) => {}
                ended => return Ok(ended?),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_timeout_follows_the_factor_as_it_changes() {
    let (stretch, second, began) = (Stretch::default(), Duration::from_secs(1), Instant::now());
    let work = async {
        stretch.set(32);
        tokio::time::sleep(second * 9 / 2).await;
        stretch.set(1);
        std::future::pending::<()>().await
    };
    assert!(stretch.timeout(second, Box::pin(work)).await.is_err());
    assert_eq!(began.elapsed().as_secs(), 5);
}
