//! What a serving leader logs unasked.

use super::gate::Gate;
use super::{Checkpointed, Replicated};
use crate::host::Host;
use quorate_consensus::Index;
use quorate_protocol::ledger::Ballot;
use quorate_protocol::{Millis, Name};
use quorate_shard::state::{Batch, Command, PARTS_OF_RETENTION, Settled};

/// A checkpoint is taken once the log has grown by this many times the size of the last one.
const LOG_PER_CHECKPOINT: u64 = 8;
/// Every node stores every mark, so both spans grow with the number of shards. The fleet then
/// witnesses at most 20 marks a second for expiries, and 1,000 for everything else.
const LEASE_MS_PER_SHARD: u64 = 50;
const MARK_GAP_MS_PER_SHARD: u64 = 1;
/// The longest between two entries that make a shard with a retention older.
const MAX_AGE_STEP_MS: u64 = 60_000;
/// How long most clocks must stay behind the log's time before it is set back.
const BEHIND_FOR_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Chores {
    /// The last entry with any. No more are due until it is applied.
    logged_at: Index,
    /// By the monotonic clock.
    next_mark_at: u64,
    behind_since: Option<u64>,
}

impl Chores {
    /// An entry that the shard needs even if no request does.
    pub fn due(
        &mut self,
        host: &Host,
        core: &Replicated,
        ballot: Ballot,
        gate: &Gate,
    ) -> Option<Batch> {
        if core.applied < self.logged_at {
            return None;
        }
        let (ledger, clocks, length) =
            (core.book.ledger(), core.clocks(host), gate.witnessed().length);
        let mut commands = Vec::new();
        if length > ledger.witnessed().length || !ledger.is_established() {
            commands.push(Command::Witnessed { ballot, length });
        }
        // Two rosters at a time must agree, so the last change has to pass the gate first.
        let roster_version = host.witness.roster().version();
        if roster_version > ledger.roster_version() && !ledger.changes_witnesses_after(length) {
            commands.push(Command::WitnessBy { roster_version });
        }
        if self.mark_at(core, gate) <= host.clock() {
            let lease_ms = LEASE_MS_PER_SHARD * u64::from(host.settings.charter.shards);
            commands.push(Command::Mark { lease_ms });
        }
        let lived_ms = core.lifetime.lived_since(core.book.age_ms());
        if let Some(retention_ms) = current_retention_ms(host, core)
            && lived_ms >= MAX_AGE_STEP_MS.min(retention_ms / PARTS_OF_RETENTION)
        {
            commands.push(Command::Age { lived_ms, retention_ms });
        }
        if self.has_time_been_ahead(host, core) {
            tracing::warn!(
                shard = core.group.shard,
                ahead_ms = core.book.time_ms().saturating_sub(clocks.likely_ms),
                "most clocks are behind the shard's time; setting it back under a new generation"
            );
            commands.push(Command::SetTimeBack);
        }
        let settled = Settled { index: core.applied, time_ms: core.book.time_ms() };
        let checkpoint = core.wants_checkpoint(host).then_some(settled);
        let expires =
            core.book.next_deadline().is_some_and(|deadline| deadline <= clocks.reached_ms);
        let is_due = !commands.is_empty() || checkpoint.is_some() || expires;
        is_due.then_some(Batch { clocks, checkpoint, commands, is_v1: false })
    }

    /// Notes that the entry from [`Chores::due`] is in the log.
    pub fn logged(&mut self, host: &Host, index: Index, has_mark: bool) {
        self.logged_at = index;
        if has_mark {
            let gap_ms = MARK_GAP_MS_PER_SHARD * u64::from(host.settings.charter.shards);
            self.next_mark_at = host.clock() + gap_ms;
        }
    }

    /// When the monotonic clock alone next makes a chore due, given the shard's time.
    pub fn next_deadline(&self, host: &Host, core: &Replicated, gate: &Gate, time: Millis) -> u64 {
        let expiry = core.book.next_deadline().filter(|deadline| *deadline > time);
        let expiry = expiry.map(|deadline| host.clock() + (deadline - time));
        let mark = Some(self.mark_at(core, gate)).filter(|at| *at > host.clock());
        expiry.into_iter().chain(mark).min().unwrap_or(u64::MAX)
    }

    /// One mark at a time is on its way to the witnesses, so a fleet that is slow gets few.
    fn mark_at(&self, core: &Replicated, gate: &Gate) -> u64 {
        let (ledger, length) = (core.book.ledger(), core.book.ledger().head().length);
        let is_wanted = ledger.owes_mark() || gate.waits_for() > length;
        if is_wanted && gate.witnessed().length >= length { self.next_mark_at } else { u64::MAX }
    }

    fn has_time_been_ahead(&mut self, host: &Host, core: &Replicated) -> bool {
        let now = host.clock();
        self.behind_since = core.is_time_ahead(host).then(|| self.behind_since.unwrap_or(now));
        self.behind_since.is_some_and(|since| now >= since + BEHIND_FOR_MS)
    }
}

/// The network's retention, unless this node may have an old one: a copy that was wiped starts
/// from the charter's, which may be far shorter.
fn current_retention_ms(host: &Host, core: &Replicated) -> Option<Millis> {
    let roster = host.witness.roster();
    roster.retention_ms().filter(|_| {
        host.witness.is_sure(Name::fleet().shard(host.settings.charter.shards))
            && roster.version() >= core.book.ledger().roster_version()
    })
}

impl Replicated {
    fn wants_checkpoint(&self, host: &Host) -> bool {
        let (Checkpointed { bytes, at, logged_since }, tuning) =
            (&self.checkpointed, &host.settings.tuning);
        let waited_ms = host.clock() - at;
        let holds_ended = self.book.resident_items() > self.book.open_items();
        // Only a checkpoint lets the log before it go, and even an idle shard logs its age.
        let trails_retention = host.witness.roster().retention_ms().is_some_and(|retention_ms| {
            waited_ms >= tuning.checkpoint_ms.max(retention_ms / PARTS_OF_RETENTION)
        });
        *logged_since >= tuning.checkpoint_bytes.max(bytes * LOG_PER_CHECKPOINT)
            || holds_ended && waited_ms >= tuning.checkpoint_ms
            || trails_retention
    }
}
