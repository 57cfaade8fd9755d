//! When a link gives the room of a buffer back.
//!
//! A busy link would fault its pages in again for every batch, so it shrinks a buffer only by degrees. But
//! most links of a large fleet carry one long frame, with the news of every start, and next to nothing
//! after it. They give that room back at once.

use std::time::Duration;
use tokio::time::Instant;

const SMALL_BYTES: usize = 4 << 10;
/// A link is busy for this long after it has needed more than a small buffer.
const BUSY_FOR: Duration = Duration::from_millis(100);
/// What a busy link keeps in any case.
const BUSY_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Trimmer {
    busy_until: Option<Instant>,
}

impl Trimmer {
    /// The buffer must be empty.
    pub fn trim(&mut self, buffer: &mut Vec<u8>, last_used: usize) {
        let capacity = buffer.capacity();
        if capacity <= SMALL_BYTES {
            return;
        }
        let now = Instant::now();
        if self.busy_until < Some(now) {
            *buffer = Vec::new();
        } else if capacity > BUSY_BYTES.max(16 * last_used) && rand::random_ratio(1, 16) {
            buffer.shrink_to(capacity / 2);
        }
        if last_used > SMALL_BYTES / 2 {
            self.busy_until = Some(now + BUSY_FOR);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_busy_link_keeps_a_large_buffer() {
    let (mut trimmer, mut buffer) = (Trimmer::default(), Vec::new());
    let mut is_kept_after = |bytes| {
        buffer.reserve(bytes);
        trimmer.trim(&mut buffer, bytes);
        buffer.capacity() > 0
    };
    assert_eq!([100, 40_000, 40_000, 100].map(&mut is_kept_after), [true, false, true, true]);
    tokio::time::sleep(2 * BUSY_FOR).await;
    assert!(!is_kept_after(100));
}
