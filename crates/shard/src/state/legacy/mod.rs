//! All that the state machine knows of the formats in which its log and checkpoints may be written.
//!
//! A shard keeps its log across releases, and a replica that is refilled replays all of it. So one state
//! machine has to apply entries of every format, each just as the release that wrote it did. A converter
//! at the edge could not do instead, since an old log can end in entries that only a later election commits.
//!
//! A log's format only rises. It does so at the first entry in the new one, which its leader logs once the
//! fleet's [level](quorate_protocol::fleet::Level) has risen, so every replica can read it and switches at
//! the same index. That number is private to this module. The rest of the state machine asks for a rule by
//! its name, as in `self.rules().hashes_outcomes()`.
//!
//! | Module | What it has |
//! |---|---|
//! | [`rules`] | Each rule, and the format that brought it |
//! | [`upgrade`] | What happens once, at a log's first entry of a format |
//! | [`layouts`] | The bytes of an entry and of a checkpoint, in each format |
//! | [`first_release`] | The rules of format 1, whose entries are applied apart |
//! | [`inherited`] | The decisions that format 1 archived, which have no numbers |
//! | [`elders`] | The committees from before format 6, when there were no reports |
//! | [`foreign`] | The entries from before format 7, which may have been copied from another log |
//! | [`inferred`] | The holds that format 7 infers, where format 8 records them |
//! | [`old_history`] | The search for the holds that a history from before format 7 calls for |
//! | [`counts`] | Where two timelines part, if that was before format 8 |
//!
//! To change a rule, add a gate to [`since`](quorate_protocol::fleet::since) and a line to [`rules`]. To store
//! something new, add a field to [`Saved`](super::Saved) and list it under the newest format in [`layouts`].

mod counts;
mod elders;
mod first_release;
mod foreign;
mod inferred;
mod inherited;
mod layouts;
mod old_history;
mod rules;
mod upgrade;

pub(super) use elders::{Elders, Inquiries, Inquiry};
pub(super) use first_release::FirstBatch;
pub(super) use foreign::may_be_foreign;
pub(super) use inferred::CutShort;
pub(super) use inherited::Inherited;
pub use layouts::commands_in;
pub(super) use layouts::{Logged, asks_for_inspection, asks_for_precheck, decode_first_decision};
pub(crate) use layouts::{checkpoint_head, split_checkpoint};
pub(super) use old_history::Unsearched;
pub use old_history::{Finding, HistorySearch};
pub(super) use rules::Rules;

use quorate_protocol::fleet::{LEVEL, Level};

/// The format that this release writes.
pub const FORMAT: u8 = LEVEL;

/// How far a log has come through the formats, and what it has noted on the way.
#[derive(Default, Clone)]
pub(super) struct Format {
    /// The highest format of any entry so far. The trial level counts as [`FORMAT`].
    newest: Level,
    /// The opens since the first entry at the trial level, once there has been one.
    trial_opens: Option<u64>,
}
