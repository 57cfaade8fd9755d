//! The rules by which a log is applied, each with the format that brought it.
//!
//! A replay must do just what the release that wrote an entry did, faults included, or replicas would
//! differ. So a fix never replaces a rule. It adds a line here, and the state machine keeps both branches.

use crate::state::{Saved, ShardState};
use quorate_protocol::fleet::{Level, since};

/// The answers to all that the state machine may ask about a log's format, at one place in that log.
#[derive(Clone, Copy)]
pub(in crate::state) struct Rules {
    format: Level,
    /// The ledger gains its marks as the log leaves format 1, and that is all that a checkpoint stores of it.
    has_left_format_1: bool,
}

impl Saved {
    pub(in crate::state) fn rules(&self) -> Rules {
        Rules { format: self.format.newest, has_left_format_1: self.ledger.has_marks() }
    }
}

impl ShardState {
    /// The rules that are in force after the last entry.
    pub(in crate::state) fn rules(&self) -> Rules {
        self.saved.rules()
    }
}

/// Makes a question of each line. `name: 6` is true from the log's first entry of format 6 on.
macro_rules! rules {
    ($($(#[$doc:meta])+ $name:ident: $format:expr,)*) => {
        impl Rules {$(
            $(#[$doc])+
            pub fn $name(self) -> bool {
                self.has_entered($format)
            }
        )*}
    };
}

// A node can run without these, so each goes by a gate of the fleet's level.
rules! {
    /// The ledger gets the hashes of outcomes, and a salvage keeps just the outcomes that those prove.
    proves_forks: since::PROVED_FORKS,
    /// The hash of the outcomes covers the epoch that each decision captured.
    hashes_captured_epochs: since::PROVED_FORKS,
    /// The state keeps a hash and a date of all that has opened.
    hashes_opens: since::HASHED_OPENS,
    /// An approval by a suspect is set aside, and does not count at once.
    defers_approvals_by_suspects: since::DEFERRED_APPROVALS,
    /// Every replica refuses a founding that does not name the shard's generation.
    requires_stamps: since::STAMPED_FOUNDINGS,
    /// Every replica refuses to let a key leave in a freeze without being revoked.
    revokes_leavers_in_a_freeze: since::REVOKED_LEAVERS,
    /// Holds can be records in the ledger, and replies can say that an approval is held.
    can_record_holds: since::RECORDED_HOLDS,
    /// A rotation can be sealed before it is activated.
    can_seal: since::SEALED_ROTATIONS,
    /// Old entries can move to a shelf.
    can_shelve: since::SHELF,
    /// Expiries can be leased before they are due.
    leases_ahead: since::LEASES_AHEAD,
    /// A step of a time lock counts in full although it ends seconds late.
    counts_slow_steps: since::SOUNDINGS,
    /// When a short retention is raised, spent ids linger on until the horizon that it left has passed.
    ids_linger_until_the_horizon: since::LINGERING_IDS,
    /// A leader does not open again what its opener has withdrawn in the live epoch.
    keeps_withdrawals: since::KEPT_WITHDRAWALS,
}

// A running node has all of these in force. They are off only while it replays an older log.
rules! {
    /// A request must sign its generation's id.
    requires_generation_ids: 7,
    /// A shard that is founded counts generation 0 as used.
    founding_uses_generation_zero: 7,
    /// The ledger is told where each generation has ended.
    records_ends_of_generations: 7,
    /// Each outcome is stored with the hash of those before it.
    hashes_outcomes: 7,
    /// Each cohort of the archive knows the last outcome that was archived before it.
    numbers_cohorts: 7,
    /// A reader whose start was lost within the present generation is fenced by the time.
    fences_within_a_generation: 7,
    /// An inbox is told of an item that was lost.
    tells_inboxes_of_losses: 7,
    /// Rows of the table of dates keep their peak as they merge.
    keeps_peaks_of_dates: 7,
    /// A proved chain must fit in the lost period with all its waits added up.
    adds_up_proved_waits: 7,
    /// An open whose text has a character that a wallet does not show is refused.
    refuses_unseen_characters: 7,
    /// A new reference that looks like another is refused.
    refuses_second_spellings: 7,
    /// No rotation may leave too short a life for another one.
    keeps_time_to_rotate: 7,
    /// Every leader vets a key that may be returning in the same way, so its refusal is final.
    vetting_is_final: 7,
    /// Each seat has room set aside for a proposal that removes a key.
    sets_room_aside: 7,
    /// An enactment must pass by its own approvals, with none of an earlier copy's.
    enactments_stand_alone: 7,
    /// An enactment that has to wait is kept as its difference from the live epoch.
    folds_waiting_enactments: 7,
    /// A vote on a proposal has been checked by the time that it is counted, and so needs no audit.
    trusts_counted_votes: 7,
    /// A revocation that a quorum has approved holds the committee's approvals, however it ends.
    holds_for_revocations: 7,
    /// A report is taken of a key that counts as revoked, if that key is about to get a seat.
    takes_reports_of_newcomers: 7,
    /// A new report bars a pardon that is under way, even one that lists the reported key.
    reports_bar_pardons: 7,
    /// A report stands on when its reporter is revoked.
    reports_outlive_reporters: 7,
    /// Only a key that already has a seat implies a report by its approval.
    only_seats_imply_reports: 7,
    /// A pardon may leave out some reports, which then stand on.
    allows_partial_pardons: 7,
    /// On a restored shard, an inquiry leaves its committee in doubt.
    doubts_restored_inquiries: 7,

    /// Each generation has an id, and the ledger has its birth.
    names_generations: 6,
    /// Entries carry the shard's uptime, and losses and the archive are dated by it.
    counts_uptime: 6,
    /// A term's later marks in the ledger are ticks.
    marks_by_ticks: 6,
    /// The state remembers that proving has been closed.
    remembers_closed_proving: 6,
    /// A salvage frees the name of a committee whose founding the fleet lacks.
    frees_names_of_lost_foundings: 6,
    /// Stolen keys can be reported, and a proposal to revoke one implies a report.
    keeps_reports: 6,

    /// A checkpoint holds the last events.
    saves_events: 5,
    /// A proposal that has ended counts against its proposer only while it could be accepted again.
    discounts_ended_proposals: 5,
    /// A salvage blocks each committee's free references until that committee rotates.
    salvage_blocks_references: 5,

    /// Spent ids are kept when a generation begins.
    spent_ids_outlive_generations: 4,
    /// A proposal's votes are audited before one of them shuts out another by the same key.
    audits_disputed_votes: 4,
    /// A restore's gap lasts at least until the first adoption.
    dates_restores_by_replicas: 4,

    /// A restored shard draws its generations from numbers that no other does.
    numbers_restores_apart: 3,
    /// A restore notes the period that it has lost, and a proved link must fit in that.
    keeps_lost_periods: 3,
    /// A proposal that has to wait raises alarms.
    raises_alarms: 3,

    /// The state keeps how far each generation came, and a new one begins after any possible loss.
    keeps_lineage: 2,
    /// A decision leaves the arena as soon as the witnesses have what its ending reveals.
    releases_ended_decisions: 2,
    /// A checkpoint holds the spent ids.
    saves_spent_ids: 2,
    /// The leader shares out the room for decisions, so no replica counts them as it applies an open.
    leader_shares_out_room: 2,
    /// A link says when it was activated.
    dates_links: 2,
}

impl Rules {
    /// Whether each replica checks a proposal's signature before it applies it. Only format 3 left that
    /// to the audit.
    pub fn checks_proposals_on_arrival(self) -> bool {
        self.format != 3
    }

    /// Whether each replica checks a vote on a proposal before it counts it. Formats 3 to 6 left that to
    /// the audit.
    pub fn checks_votes_on_arrival(self) -> bool {
        !(3..=6).contains(&self.format)
    }

    pub(super) fn has_entered(self, format: Level) -> bool {
        match format {
            2 => self.has_left_format_1,
            _ => self.format >= format,
        }
    }
}
