//! How a broken promise is described.

use serde::{Deserialize, Serialize};
use std::fmt;

/// What a violation breaks. `crates/check/README.md` says when each one fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// A reported epoch is shown by every later read.
    P1,
    /// Every epoch seen is wholly one that was proposed.
    P2,
    /// One gap-free chain, on which a proposal runs only against the epoch that it names.
    P3,
    /// A decision is judged by the epoch that it captured.
    P4,
    /// A decision opened after a rotation rejects the signers that it removed.
    P5,
    /// A request takes no effect once every send of it has been refused.
    R,
    /// An id has one outcome and one captured epoch, even if its shard's disks are lost.
    F,
    /// A proposal that has to wait does not run early, nor against enough vetoes.
    L,
    /// The feed gives every outcome, once and in one order, or says that it cannot.
    O,
    /// Whatever was acknowledged stays.
    Durability,
    /// An outcome never changes, and a late vote never counts.
    Finality,
    /// A retry gets the first result.
    Retry,
    /// A count, an outcome or a refusal rests on what was really sent, or on the time.
    Justification,
    /// A watch has no gap, repeat or reordering.
    Watch,
    /// A list is in order, holds all that it should, and says where it may not.
    List,
    /// Chains and certificates verify.
    Proof,
    /// The answer does not fit the request, or the history contradicts itself.
    Protocol,
    /// At most one decision with a given reference is approved, and opening it again finds that.
    U,
    /// An approval comes with the clearance that a fresh epoch gives it.
    S,
    /// A report stands until it is settled, bars every thaw until then, and enough of them freeze.
    T,
}

/// One answer that breaks a promise.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise that it breaks.
    pub promise: Promise,
    /// The name of the committee that it is about.
    pub committee: String,
    /// When it was seen, in seconds since 1970, to set beside the nodes' logs.
    pub unix_s: f64,
    /// What is wrong, and the record.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}, {} at {:.3}: {}", self.promise, self.committee, self.unix_s, self.detail)
    }
}

/// A violation, before it is given its time and place.
pub(crate) struct Breach(pub Promise, pub String);

pub(crate) type Checked<T = ()> = Result<T, Breach>;

macro_rules! breach {
    ($promise:ident, $($detail:tt)+) => {
        $crate::violation::Breach($crate::Promise::$promise, format!($($detail)+))
    };
}

macro_rules! require {
    ($holds:expr, $promise:ident, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err($crate::violation::breach!($promise, $($detail)+));
        }
    };
}

pub(crate) use {breach, require};
