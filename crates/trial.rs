/// A trial: each second of the clock has its own mix of four changes, unless `TRIAL` fixes one.
fn trial(bit: u32) -> bool {
    static FIXED: std::sync::LazyLock<Option<u64>> =
        std::sync::LazyLock::new(|| std::env::var("TRIAL").ok()?.parse().ok());
    let second = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let mixed = second.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 60;
    FIXED.unwrap_or(mixed) >> bit & 1 == 1
}
