//! A *level* names what nodes send, store and compute: the peer protocol, the data format and the rules.
//!
//! A release that changes any of them speaks a new level. It keeps to the fleet's until the fleet committee
//! [raises](super::Order::RaiseLevel) the fleet's, so until then it runs beside the release before it, and
//! can give its disk back to that one.

/// It is also the first byte of a frame, of an entry's data and of a checkpoint.
pub type Level = u8;

/// The lowest level at which a node runs, which is the lowest of the release before this one too.
///
/// Data of every lower level can still be read, once an operator has migrated its directory.
pub const OLDEST_LEVEL: Level = 7;

/// The level of this release, at which a new network is founded.
///
/// Never compare a fleet's level with it to decide a rule, since the next release raises it. Use [`since`].
pub const LEVEL: Level = 9;

/// Stands in for the next release's level, and changes a frame, an entry and a checkpoint. No release
/// will have this number, so none takes such data for its own.
pub const TRIAL_LEVEL: Level = 200;

/// The level from which each feature is in force, as in `level >= since::SOME_FEATURE`.
///
/// Each is a number, and stays that number when [`LEVEL`] rises.
pub mod since {
    use super::Level;

    /// A watch's cursor has a hash of the events up to it.
    pub const HASHED_CURSORS: Level = 8;

    /// Every founding has a stamp, which names the generation of its shard.
    pub const STAMPED_FOUNDINGS: Level = 8;

    /// A record is reported only once most witnesses have stored that it is witnessed.
    pub const STORED_PASSAGE: Level = 8;

    /// The wave that announces a record's passage may carry the active mark.
    pub const ANNOUNCED_MARKS: Level = 9;

    /// The clocks of time locks and of the retention hear the fleet by soundings, and a lock's step may be slow.
    pub const SOUNDINGS: Level = 9;

    /// Holds are records in the ledger, and no salvage has to guess them.
    pub const RECORDED_HOLDS: Level = 8;

    /// Nodes agree on each write-off and revival before it is in force.
    pub const AGREED_GIVE_UPS: Level = 8;

    /// An epoch may have a policy's hash and stoppers, and a rejection a reason.
    pub const GOVERNED_PAYMENTS: Level = 8;

    /// Of the logs that were given up the best leads, even from a node that its shard has left.
    pub const LAST_RESORTS: Level = 8;

    /// News of a decision passes between nodes in the bytes that streams are sent.
    pub const ENCODED_NOTICES: Level = 8;

    /// The fleet committee may order that old log entries move to a shelf.
    pub const SHELF: Level = 8;

    /// A log may begin after a checkpoint that has no state, and replicas tell each other where theirs begin.
    pub const HOLLOW_BASES: Level = 9;

    /// A replica that cannot start may ask its peers for entries from their packs.
    pub const LOANS_FROM_PACKS: Level = 9;

    /// A replica that cannot start may ask its peers for their claims, and drop the entries that they do not need.
    pub const NEEDLESS_ENTRIES: Level = 9;

    /// A stream's backlog may put off a decision whose request the shelf does not give.
    pub const PUT_OFF_DECISIONS: Level = 9;

    /// A shard leases its expiries before they are due, and the witnesses gather records for which nothing waits.
    pub const LEASES_AHEAD: Level = 9;

    /// Spent ids linger on after a short retention is raised.
    pub const LINGERING_IDS: Level = 9;

    /// A withdrawn decision keeps its reference against the same payload, within its epoch.
    pub const KEPT_WITHDRAWALS: Level = 9;

    /// The fleet committee may name the zones that lead.
    pub const LEADING_ZONES: Level = 8;

    /// A ledger excuses a node that is long dead, so that no sweep waits for it.
    pub const EXCUSED_WITNESSES: Level = 8;

    /// Voters that are far apart tell each other what they accept, and followers find the commit from that.
    pub const SHARED_ACCEPTANCES: Level = 8;

    /// Stores keep their long lists in rolls, and archive files list their committees.
    pub const STORE_SUMMARIES: Level = 8;

    /// The ledger has the hashes of a shard's outcomes, which prove where two of its timelines part.
    pub const PROVED_FORKS: Level = 8;

    /// A shard keeps a hash of all that has opened.
    pub const HASHED_OPENS: Level = 8;

    /// An approval by a suspect is set aside, and does not count at once.
    pub const DEFERRED_APPROVALS: Level = 8;

    /// A key that leaves in a freeze must be revoked.
    pub const REVOKED_LEAVERS: Level = 8;

    /// A rotation may be sealed before it is activated.
    pub const SEALED_ROTATIONS: Level = 8;

    /// A witness compares all its ledgers with the fleet's before it passes on what it has started with.
    pub const COMPARED_STARTS: Level = 9;
}
