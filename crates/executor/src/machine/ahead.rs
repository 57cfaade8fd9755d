//! How many committees read their live epoch at once, for a program that takes one line at a time.
//!
//! One read at a time allows one payment for each round trip. But an answer that has to wait for the
//! program grows stale, and must be read again. So there are as many reads as the program takes lines
//! during one, and a program that is slower than the network has just one.
//! `journal/clients/reading-ahead.md` has the measurements.

use quorate_protocol::{Millis, Name};
use std::collections::VecDeque;

/// A line that the clock cannot time counts as this fraction of a millisecond.
const LINES_PER_MILLI: Millis = 4;
const MOST_READS: Millis = 256;
/// An answer may wait for as long as a read takes, and this much more.
const SLACK: Millis = 10;

#[derive(Default)]
pub struct Ahead {
    /// The committees whose answer has come, oldest first. Each keeps its place.
    pub cleared: VecDeque<Name>,
    /// How long the last read took.
    pub read: Millis,
    /// How long the program last took to want a line.
    pub line: Millis,
}

impl Ahead {
    pub fn places(&self) -> usize {
        (LINES_PER_MILLI * self.read / (LINES_PER_MILLI * self.line + 1)).clamp(1, MOST_READS)
            as usize
    }

    pub fn shelf_life(&self) -> Millis {
        self.read + SLACK
    }
}
