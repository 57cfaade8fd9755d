//! How those who send requests to a node spare it while it is short of CPU.

/// A node waits this much, in percent, behind its own packets and syncs.
const USUAL_WAITING: u32 = 6;
const PERCENT_PER_MS: u32 = 3;
const LONGEST_GAP_MS: u32 = 8;

/// The least time between two batches for a node that waits for a core `percent` of its time.
///
/// A packet costs a node as much as a dozen requests, and it reads them only once a beat anyway.
pub fn batch_gap_ms(percent: u32) -> u64 {
    (percent.saturating_sub(USUAL_WAITING) / PERCENT_PER_MS).min(LONGEST_GAP_MS).into()
}

/// The crowding that a node reports while it is short of CPU and its peers are not. It then leads nothing.
pub const STARVED_PERCENT: u8 = 100;
