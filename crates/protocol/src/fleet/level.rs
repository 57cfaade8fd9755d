//! A *level* names what nodes send, store and compute: the peer protocol, the data format and the rules.
//!
//! A release that changes any of them speaks two levels. It keeps to the lower until the fleet committee
//! [raises](super::Order::RaiseLevel) the fleet's, so until then it runs beside the release before it, and
//! can give its disk back to that one.

/// It is also the first byte of a frame, of an entry's data and of a checkpoint.
pub type Level = u8;

/// The level of the release before this one. A node starts at it unless it has recorded a higher one.
pub const OLDEST_LEVEL: Level = 6;

/// The level of this release, at which a new network is founded.
pub const LEVEL: Level = 7;

/// Stands in for the next release's level, and changes a frame, an entry and a checkpoint. No release
/// will have this number, so none takes such data for its own.
pub const TRIAL_LEVEL: Level = 200;
