//! How those who send requests to a node spare it while it is short of CPU.

/// The least time between two batches for a node that waits for a core `percent` of its time.
///
/// A packet costs a node as much as a dozen requests. The gap stays below the node's own beat, which
/// lengthens likewise.
pub fn batch_gap_ms(percent: u32) -> u64 {
    static DIV: std::sync::LazyLock<u32> =
        std::sync::LazyLock::new(|| std::env::var("QX_DIV").map_or(3, |it| it.parse().unwrap()));
    (percent.saturating_sub(6) / *DIV).min(8).into()
}
