//! Holds the shards' feeds to promise O: one order, no repeat, and no gap without a cause.
//!
//! That none is skipped is judged by each committee, which knows what was approved.

use crate::moment::Moment;
use crate::record::{Cause, FeedStep, Upset};
use crate::violation::{Checked, require};
use foldhash::HashMap;

#[derive(Default)]
pub(crate) struct Feeds {
    by_shard: HashMap<u32, Feed>,
    has_lacked_some: bool,
}

#[derive(Default)]
struct Feed {
    /// Since the start, or the last gap that took something.
    reading: Reading,
    /// While it is being read again.
    first: Option<Reading>,
}

#[derive(Default, Clone, Copy, PartialEq)]
struct Reading {
    last: u64,
    digest: u64,
}

impl Feeds {
    pub fn handle(&mut self, shard: u32, step: FeedStep, moment: &Moment) -> Checked {
        let Feed { reading, first } = self.by_shard.entry(shard).or_default();
        match step {
            FeedStep::Gap(Cause::Restart) => {
                require!(moment.may_have_new_generation(0), O, "most of the shard ran throughout");
            }
            FeedStep::Gap(cause) => {
                let has_cause = match cause {
                    Cause::Retention => moment.retention.is_some(),
                    _ => moment.upset_since(Upset::Loss, 0),
                };
                let may_lack =
                    first.take().is_none() || moment.retention.is_some() || self.has_lacked_some;
                (*reading, self.has_lacked_some) = (Reading::default(), true);
                require!(has_cause && may_lack, O, "the gap has no cause");
            }
            FeedStep::Ending { number, item, outcome } => {
                let last = std::mem::replace(&mut reading.last, number);
                let told = item ^ number << 8 ^ outcome as u64;
                reading.digest =
                    (reading.digest.rotate_left(5) ^ told).wrapping_mul(0x517c_c1b7_2722_0a95);
                require!(number > last, O, "it comes after outcome {last}");
            }
            FeedStep::Rewound => *first = Some(std::mem::take(reading)),
            FeedStep::Reread => {
                require!(
                    first.take().is_none_or(|it| it == *reading),
                    O,
                    "a second reading differs"
                );
            }
        }
        Ok(())
    }
}
