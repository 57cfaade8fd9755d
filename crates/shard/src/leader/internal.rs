//! What a serving leader logs unasked.
//!
//! Some entries are needed though no request calls for them: notes of what is witnessed, marks, records of outcomes,
//! expiries, checkpoints, and the steps of time locks and of the shard's age. `InternalCommands::due` gathers what is
//! due for the next entry, and nothing more is due until that entry is applied.

use super::gate::Gate;
use super::old_history::Searcher;
use super::service_clock::{Probe, ServiceClock};
use crate::replicated::Replicated;
use crate::state::{Command, LEASE_MS, LEASES_APART_MS, PARTS_OF_RETENTION};
use crate::{Context, Effect, Output, Shortage};
use quorate_consensus::Index;
use quorate_protocol::fleet::RosterReceipt;
use quorate_protocol::fleet::since;
use quorate_protocol::ledger::{Ballot, Head};
use quorate_protocol::{Millis, Name, ShardId};

/// Every node stores every mark, so the time between two grows with the number of shards. The fleet then
/// witnesses at most 1,000 a second.
const MARK_GAP_MS_PER_SHARD: u64 = 1;
/// How many moments at which shards record their outcomes lie within the longest wait for one.
const MOMENTS_TO_RECORD: u64 = 6;
/// The longest between two entries that make a shard with a retention older.
const MAX_AGE_STEP_MS: u64 = 60_000;
/// The shortest, unless the retention is so short that it needs more.
const MIN_AGE_STEP_MS: u64 = 1000;
/// Comparing clocks loses a little of each step of the locks, so a neighbour must not make them tiny.
const MIN_LOCK_STEP_MS: u64 = 50;
/// How long most clocks must stay behind the log's time before it is set back.
const BEHIND_FOR_MS: u64 = 1000;
/// Disks that take no votes have no room for an entry at each deadline either, so expiries gather for this long.
const SPARING_EXPIRY_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct InternalCommands {
    /// The last entry with internal commands. No more are due until it is applied.
    logged_at: Index,
    /// When the next mark may be logged, by the monotonic clock.
    next_mark_at: u64,
    /// When the outcomes that lack a record in the ledger are due for one, by the same clock.
    record_outcomes_at: Option<u64>,
    behind_since: Option<u64>,
    /// The clock of the time locks. It asks the shard's own witnesses, since those of the fleet committee may be
    /// unsure for long.
    lock_clock: ServiceClock,
    age_clock: ServiceClock,
    /// The step of age that is due, and since when. It deletes, so it waits for a roster as new as that.
    lived: Option<(Millis, u64)>,
    /// The last version of the roster for which it has logged a second receipt.
    vouched: u64,
    pub searcher: Searcher,
}

/// An entry that the shard needs even if no request does. It may be for its time alone.
pub(super) struct Due {
    pub commands: Vec<Command>,
    pub wants_checkpoint: bool,
}

impl InternalCommands {
    pub fn due(
        &mut self,
        cx: &Context<'_>,
        shard: &mut Replicated,
        ballot: Ballot,
        gate: &Gate,
    ) -> Option<Due> {
        self.lock_clock.listen(cx, gate);
        if self.lived.is_none() {
            self.age_clock.listen(cx, gate);
        }
        if shard.applied < self.logged_at {
            return None;
        }
        let (state, ledger, length) = (&shard.state, shard.state.ledger(), gate.witnessed().length);
        let mut commands = Vec::new();
        if length > ledger.witnessed().length || !ledger.is_established() {
            commands.push(Command::Witnessed { ballot, length });
        }
        // Two rosters at a time must agree, so the last change has to pass the gate first.
        let roster_version = cx.roster.version();
        let follows_roster = roster_version > ledger.roster_version()
            && roster_version == cx.live_roster
            && !ledger.changes_witnesses_after(length);
        if follows_roster {
            commands.push(Command::WitnessBy { roster_version });
        }
        // A gate does without all who are excused in any record that it covers, so these pass one at a time.
        let excuse = cx.excuses.get(&shard.group.shard).filter(|it| {
            it.roster_version == ledger.roster_version()
                && !ledger.changes_witnesses_after(length)
                && !ledger.excuses_after(length)
        });
        commands.extend(excuse.cloned().map(Command::Excuse));
        if let Some(until_ms) = wanted_lease_ms(cx, shard, gate) {
            commands.push(Command::Lease { until_ms });
        } else if self.mark_at(shard, gate) <= cx.clock() {
            commands.push(Command::Mark { lease_ms: LEASE_MS });
        }
        commands.extend(self.wants_record(cx, shard, gate).then_some(Command::RecordOutcomes));
        let begins_hold = cx.is_restored && state.lacks_hold();
        commands.extend(begins_hold.then_some(Command::Hold { closed_by_ms: None }));
        let closes = cx.has_closed_proving && (begins_hold || state.awaits_closing());
        commands.extend(closes.then_some(Command::CloseProving));
        // A salvage forgets that proving is open, so the node's own word counts too.
        let is_closed =
            closes || !state.awaits_closing() && (!cx.is_restored || cx.has_closed_proving);
        commands.extend(self.searcher.finding());
        // The closing of proving cannot wait, since a committee founded after it would be held for the loss.
        if is_closed
            && (closes || !state.has_guesses_to_check())
            && !state.records_holds()
            && cx.level.max(state.level()) >= since::RECORDED_HOLDS
        {
            commands.push(Command::RecordHolds);
        }
        let lost = cx.lost_histories.get(&shard.group.id()).map(|it| it.through);
        if let Some(through) = lost.filter(|it| *it > state.lost_through()) {
            commands.push(Command::HistoryLost { through });
        }
        // The limits are those of the ledger's roster. So they never go back, and its version tells of them.
        let limits = cx.roster.limits(&cx.settings.charter);
        if limits != *state.limits()
            && (follows_roster || roster_version == ledger.roster_version())
        {
            commands.push(Command::Limits(limits));
        }
        commands
            .extend(self.receipt(cx, shard).map(|it| Command::RosterReceipt(it.clone().into())));
        let shelved = shard.shelved.clone().filter(|(term, _)| *term == shard.raft.term());
        commands.extend(shelved.map(|(_, it)| Command::Shelved(it)));
        commands.extend(self.step_of_age(cx, shard, gate));
        let longest_ms = shard.state.next_step_ms().filter(|_| !cx.fails_readers);
        let lengths_ms = longest_ms.map(|longest_ms| MIN_LOCK_STEP_MS..=longest_ms);
        let is_dense = shard.state.is_wait_ending() && cx.level >= since::SOUNDINGS;
        let probe = Probe { ledger: shard.group.shard, takes_round: true, is_dense };
        let served_ms = self.lock_clock.advance(cx, shard, gate, probe, lengths_ms);
        commands.extend(served_ms.map(|span_ms| Command::Served { span_ms }));
        commands.extend((shard.state.level() < cx.level).then_some(Command::Tick));
        if self.has_time_been_ahead(cx, shard) {
            commands.push(Command::SetTimeBack);
        }
        let wants_checkpoint = wants_checkpoint(cx, shard);
        let expires = wants_expiry(cx, shard);
        (!commands.is_empty() || wants_checkpoint || expires || shard.owes_tick())
            .then_some(Due { commands, wants_checkpoint })
    }

    /// Notes that what was [due](Self::due) is in the log.
    pub fn logged(
        &mut self,
        cx: &Context<'_>,
        shard: &mut Replicated,
        index: Index,
        has_mark: bool,
    ) {
        (self.logged_at, shard.shelved) = (index, None);
        self.searcher.logged();
        self.record_outcomes_at.take_if(|at| *at <= cx.clock());
        self.vouched = self.receipt(cx, shard).map_or(self.vouched, |it| it.version);
        self.lock_clock.logged(cx, shard);
        if self.lived.take_if(|(_, since)| cx.has_read_since(fleet_shard(cx), *since)).is_some() {
            self.age_clock.logged(cx, shard);
        }
        if has_mark {
            let gap_ms = MARK_GAP_MS_PER_SHARD * u64::from(cx.settings.charter.shards);
            self.next_mark_at = cx.clock() + gap_ms;
        }
    }

    /// Goes on with the search of the old history, unless its last finding may have yet to be applied.
    pub fn search(
        &mut self,
        cx: &Context<'_>,
        shard: &Replicated,
        ledger: (Ballot, Head),
        out: &mut Output,
    ) {
        if shard.applied >= self.logged_at {
            self.searcher.advance(cx.clock(), shard, ledger, out);
        }
    }

    fn receipt<'a>(&self, cx: &Context<'a>, shard: &Replicated) -> Option<&'a RosterReceipt> {
        cx.roster_receipt
            .filter(|it| it.version > self.vouched && shard.group.shard == fleet_shard(cx))
    }

    /// Whether a time lock runs, whose probes each take a round. Those of the retention only need the
    /// followers' clocks, which come with the answers to a dozing leader's heartbeats.
    pub fn takes_rounds(&self) -> bool {
        self.lock_clock.is_running()
    }

    /// Whether a step of age waits for a read of the fleet, or for the followers' clocks.
    pub fn is_measuring_age(&self) -> bool {
        self.lived.is_some() || self.age_clock.is_running()
    }

    /// What its clocks need of the node.
    pub fn effects(&self, cx: &Context<'_>) -> impl Iterator<Item = Effect> {
        let shard = fleet_shard(cx);
        let for_age = match self.lived {
            Some((_, since)) if cx.has_read_since(shard, since) => None,
            Some((_, since)) => Some(Effect::ReadFleet { shard, since }),
            None => self.age_clock.question(cx),
        };
        let stutters = self.lock_clock.stutters(cx).then_some(Effect::Stutters);
        [self.lock_clock.question(cx), for_age, stutters].into_iter().flatten()
    }

    /// When the monotonic clock alone next makes something due.
    pub fn next_deadline(&self, cx: &Context<'_>, shard: &Replicated, gate: &Gate) -> u64 {
        let times =
            [shard.state.next_deadline(), shard.state.next_lease_ms(gate.witnessed().length)];
        let spans =
            times.into_iter().flatten().filter_map(|it| it.checked_sub(shard.time_reached(cx)));
        let steps = [&self.lock_clock, &self.age_clock].map(|it| it.next_deadline(cx.clock()));
        let due = spans.map(|span| cx.clock() + span).chain(steps.into_iter().flatten());
        let due = due.chain([self.mark_at(shard, gate)]).chain(self.record_outcomes_at);
        let due = due.chain([self.searcher.next_deadline(shard)]);
        due.filter(|at| *at > cx.clock()).min().unwrap_or(u64::MAX)
    }

    /// When the next mark is due, if one is wanted. One at a time is awaited from the witnesses, so a fleet that is
    /// slow gets few.
    fn mark_at(&self, shard: &Replicated, gate: &Gate) -> u64 {
        let (ledger, length) = (shard.state.ledger(), shard.state.ledger().head().length);
        let is_wanted = ledger.owes_mark()
            || gate.waits_for() > length
            || shard.state.expiry_awaits_mark_of_term();
        let is_free = || !shard.state.awaits_records_after(gate.witnessed().length);
        if is_wanted && is_free() { self.next_mark_at } else { u64::MAX }
    }

    /// Whether a record of outcomes is due. One at a time is on its way, so a fleet that is out of reach is not owed
    /// many. The wait under earlier leaders counts, or a shard that often changes its leader would record nothing.
    fn wants_record(&mut self, cx: &Context<'_>, shard: &Replicated, gate: &Gate) -> bool {
        self.record_outcomes_at = shard.state.unrecorded_for_ms().map(|waited_ms| {
            self.record_outcomes_at.unwrap_or_else(|| cx.clock() + until_record_ms(cx, waited_ms))
        });
        self.record_outcomes_at.is_some_and(|at| at <= cx.clock())
            && !shard.state.ledger().records_outcomes_after(gate.witnessed().length)
    }

    /// A leader that lacks the history cannot give old outcomes, so they grow no older meanwhile.
    fn step_of_age(
        &mut self,
        cx: &Context<'_>,
        shard: &mut Replicated,
        gate: &Gate,
    ) -> Option<Command> {
        let Some(life_ms) = cx.roster.local_life_ms().filter(|_| shard.is_whole) else {
            self.age_clock.stop(cx);
            self.lived = None;
            return None;
        };
        if self.lived.is_none() {
            let longest_ms = MAX_AGE_STEP_MS.min(life_ms / PARTS_OF_RETENTION);
            let lengths_ms = Some(MIN_AGE_STEP_MS.min(longest_ms)..=longest_ms);
            let probe = Probe { ledger: fleet_shard(cx), takes_round: false, is_dense: false };
            let lived_ms = self.age_clock.advance(cx, shard, gate, probe, lengths_ms);
            self.lived = lived_ms.map(|it| (it, cx.clock()));
        }
        let (lived_ms, since) = self.lived?;
        // A shelf's window goes by the age too, also where nothing is ever dropped.
        let retention_ms = cx.roster.retention_ms().unwrap_or(Millis::MAX);
        cx.has_read_since(fleet_shard(cx), since).then_some(Command::Age { lived_ms, retention_ms })
    }

    fn has_time_been_ahead(&mut self, cx: &Context<'_>, shard: &Replicated) -> bool {
        let now = cx.clock();
        self.behind_since = shard.is_time_ahead(cx).then(|| self.behind_since.unwrap_or(now));
        self.behind_since.is_some_and(|since| now >= since + BEHIND_FOR_MS)
    }
}

/// A record costs every node a few syncs. So all shards keep to the same moments by the time of day, and
/// share those with each other and with the leases. The slack keeps a busy shard from falling just short of the moment that is due.
fn until_record_ms(cx: &Context<'_>, waited_ms: Millis) -> u64 {
    let apart_ms = cx.settings.record_outcomes_ms.div_ceil(MOMENTS_TO_RECORD);
    let apart_ms =
        if apart_ms < LEASES_APART_MS { apart_ms } else { apart_ms - apart_ms % LEASES_APART_MS };
    let left_ms = (cx.settings.record_outcomes_ms + apart_ms / 20).saturating_sub(waited_ms);
    left_ms.saturating_sub((cx.now.wall_ms + left_ms) % apart_ms)
}

/// The end of the lease that is due. It goes by a quorum's clocks, so one that is wrong costs the fleet no sync.
fn wanted_lease_ms(cx: &Context<'_>, shard: &Replicated, gate: &Gate) -> Option<Millis> {
    let due_ms = shard.state.next_lease_ms(gate.witnessed().length)?;
    let now_ms = shard.time_reached(cx);
    (due_ms <= now_ms && !is_spent(cx, shard)).then(|| now_ms - now_ms % LEASES_APART_MS + LEASE_MS)
}

/// Whether the shard's disks take no more votes.
fn is_spent(cx: &Context<'_>, shard: &Replicated) -> bool {
    cx.is_short(shard.raft.membership(), |it| it.for_votes)
}

fn wants_expiry(cx: &Context<'_>, shard: &Replicated) -> bool {
    let late_ms = shard.state.next_deadline().and_then(|it| shard.time_reached(cx).checked_sub(it));
    late_ms.is_some_and(|late_ms| late_ms >= SPARING_EXPIRY_MS || !is_spent(cx, shard))
}

/// Whether a checkpoint is due, and fits. One that does not fit waits until the retention has dropped what the earlier
/// ones let go.
fn wants_checkpoint(cx: &Context<'_>, shard: &Replicated) -> bool {
    let is_due = shard.checkpoints.is_due(cx, &shard.state)
        || shard.state.holds_many_executed() && shard.checkpoints.are_stored();
    let lacks = |it: &Shortage| it.for_checkpoints.contains(&shard.group.shard);
    is_due && !cx.is_short(shard.raft.membership(), lacks)
}

/// The shard of the fleet committee, whose ledger holds the roster.
fn fleet_shard(cx: &Context<'_>) -> ShardId {
    Name::fleet().shard(cx.settings.charter.shards)
}
