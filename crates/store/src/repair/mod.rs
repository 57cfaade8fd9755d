//! Finding damage and mending it. The [`Store`](crate::Store)'s side of this is `store::repairs`.
//!
//! A read that fails only names its file as a *suspect*. An [`Inspection`] then checks the whole
//! file, as the scrubber does with every file in turn. It corrects what the file itself can show, and
//! leaves a [`Repair`] for the rest. A repair has [`Want`]s, which the caller gets supplied.

mod inspection;
mod mending;
mod scrubber;
mod want;

pub use inspection::{Finding, Inspection};
pub use mending::{CheckpointRepair, Repair, Repaired};
pub use scrubber::{Scrub, Scrubber};
pub(crate) use want::Source;
pub use want::{Finality, Loan, Lost, Supply, Want};

/// About what one job reads or writes, so that checkpoints never wait long for the lane.
pub const STEP_BYTES: u64 = 1 << 20;

/// What one job did.
#[derive(Default)]
pub struct Tally {
    pub bytes: u64,
    pub corrected: u64,
}

/// What a store knows of its own damage. The counters start at each opening.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// Records that await repair. A file that is not yet inspected, or is being replaced, counts as one more,
    /// and so do all withheld segments and entries together.
    pub damaged: u32,
    /// Records corrected or written anew, and files replaced.
    pub repaired: u64,
    /// What the scrubber has read since the store was opened.
    pub scrubbed_bytes: u64,
    /// Passes that the scrubber has finished.
    pub scrub_passes: u64,
    /// What is left of the present pass.
    pub scrub_left_files: u64,
}

impl Health {
    /// The health of two stores together.
    pub fn and(self, other: Self) -> Self {
        Self {
            damaged: self.damaged.saturating_add(other.damaged),
            repaired: self.repaired + other.repaired,
            scrubbed_bytes: self.scrubbed_bytes + other.scrubbed_bytes,
            scrub_passes: self.scrub_passes.min(other.scrub_passes),
            scrub_left_files: self.scrub_left_files + other.scrub_left_files,
        }
    }
}
