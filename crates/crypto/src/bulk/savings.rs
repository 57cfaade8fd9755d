//! What pays for larger tables.
//!
//! Each signature saves one unit, and each period costs a rent. Only what exceeds the next rent can be
//! spent. So a verifier that judges less than the rent in a period stays small for ever, and a busier
//! one grows a piece at a time, at a pace that follows its load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// In a period of two seconds, it is a tenth of a core or more without IFMA.
pub(super) const RENT: u64 = 50_000;
/// A piece takes about as long to build as 200 signatures to judge, so building adds at most a fifth.
pub(super) const PIECE: u64 = 1_000;

/// A new key's table takes about as long as so many signatures. Building waits for a cold start to pass.
const NEW_KEY: u64 = 8;

#[derive(Default)]
pub(super) struct Savings(AtomicU64);

impl Savings {
    pub fn earn(&self, signatures: u64, new_keys: u64) {
        self.0.fetch_add(signatures.saturating_sub(NEW_KEY * new_keys), Relaxed);
    }

    /// A load that has ended leaves nothing for the next.
    pub fn pay_rent(&self) {
        self.0.update(Relaxed, Relaxed, |saved| saved.saturating_sub(RENT).min(RENT));
    }

    pub fn affords_piece(&self) -> bool {
        self.0.load(Relaxed) >= RENT + PIECE
    }

    pub fn pay_for_piece(&self) {
        self.0.update(Relaxed, Relaxed, |saved| saved.saturating_sub(PIECE));
    }
}
