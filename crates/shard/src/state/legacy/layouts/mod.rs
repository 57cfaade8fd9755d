//! The bytes of an entry and of a checkpoint, in each format. Both begin with one byte that names it.
//!
//! They are postcard, which is positional. So a format never changes an earlier layout. It puts what it
//! adds in front, and the earlier layout follows whole. [`quorate_protocol::stored`] explains how the layout
//! of a type is frozen. The parts that have had one layout ever since they came are in
//! [`stored`](crate::state::stored).

mod checkpoints;
mod commands;
mod entries;
mod v1;
mod v2;

pub(crate) use checkpoints::{checkpoint_head, split_checkpoint};
pub use entries::commands_in;
pub(in crate::state) use entries::{Logged, asks_for_inspection, asks_for_precheck};
pub(in crate::state) use v1::decode_first_decision;
