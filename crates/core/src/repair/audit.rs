//! Finds entries of another log among those that releases before 0.9.0 wrote.
//!
//! Those releases believed a peer's segment that had been copied to a node, and it may end in entries that
//! were never committed. A refill, a repair or a backup then put such entries into files that pass every
//! checksum. So each replica reads the old part of its log, and splits it into *runs* of one term. One leader
//! wrote a run, so all of it is of the true log if its last entry is. That entry is in doubt in three cases:
//!
//! - Consensus knows another term for its index, from the checkpoint.
//! - A sound entry of another term follows it, and that is not the election of a later leader.
//! - Another replica has another entry there, and its log goes on like this one. The checkpoint cannot clear
//!   the entry, since a replica may have got it from its leader and applied it. A replica whose own disk
//!   proves it wrong does not show its entry, so the others doubt theirs only where no disk can tell.
//!
//! A doubted run is withheld, and the operator is told to refill the node. No file changes, since replicas copy
//! from each other and this one may have the last true copy. Nothing is stored either. The audit is repeated
//! at each start and after each refill or repair, so it also covers what came from a backup or an unaudited peer.
//! The replica serves meanwhile. `journal/storage/auditing-old-entries.md` has the reasons.

use super::{LoanTag, ask, holders, replica};
use crate::host::Host;
use crate::shard::{Group, Shard, Shards};
use crate::{Job, Stop, format};
use bytes::Bytes;
use quorate_consensus::{Entry, Index, Payload, Position, Term};
use quorate_planted::planted;
use quorate_protocol::NodeId;
use quorate_shard::state::ShardState;
use quorate_store::{Doubts, Store, Supply, Want};
use std::collections::{BTreeMap, BTreeSet};

const ROUND_MS: u64 = 1000;
/// A round asks the other replicas about this many runs.
const RUNS_PER_ROUND: usize = 32;
const FIRST_REPORT_MS: u64 = 5000;
const REPORT_EVERY_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Audits {
    /// The store was marked as unvetted at the start, so entries of every format are audited.
    reads_all: bool,
    audits: BTreeMap<Group, Audit>,
    /// The group whose entries the disk is reading. It is `Some(None)` if that audit has been dropped since.
    reading: Option<Option<Group>>,
}

#[derive(Default)]
struct Audit {
    /// How many repairs the store had made when the last scan began.
    repaired: Option<u64>,
    /// The last entry that a scan has read before it was applied. The findings hold only while the log has that.
    unapplied: Option<Position>,
    scan: Option<Scan>,
    /// What the last complete scan found, oldest first.
    runs: Vec<Run>,
    /// What each other replica last said of the entry that ends a run.
    answers: BTreeMap<Position, BTreeMap<NodeId, Answer>>,
    /// The next round begins with the runs that end after this index.
    asked_through: Index,
    round_at: u64,
    report_at: Option<u64>,
    /// The scan has ended, every other replica has answered, and nothing is in doubt.
    has_passed: bool,
}

struct Scan {
    next: Index,
    /// Later entries came from a leader since the scan began.
    last: Index,
    runs: Vec<Run>,
}

#[derive(Debug)]
struct Run {
    first: Index,
    last: Position,
    /// Peers are compared by these, since a restore and the earliest releases could use a term twice.
    last_bytes: Bytes,
    then: Sequel,
}

/// What directly follows a run.
#[derive(Debug, PartialEq)]
enum Sequel {
    /// The scan ended there, or the entry is damaged.
    Unknown,
    /// This first entry of a later leader.
    Election(Bytes),
    /// An entry that no log has after that run.
    Break,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Answer {
    Agrees,
    CannotTell,
    /// The peer has another entry there, which may be a tail that it has yet to cut.
    Differs,
    /// The peer has another entry there, and the same election after it.
    Contradicts,
}

impl Audits {
    pub fn new(store: &Store) -> Self {
        Self { reads_all: store.is_unvetted(), ..Self::default() }
    }

    pub fn tick(&mut self, host: &mut Host, shards: &Shards) -> Result<(), Stop> {
        // A replica that takes a leader's checkpoint gets its history anew.
        let is_replaced = |group: &Group, audit: &mut Audit| {
            let is_cut = |it: &Shard| {
                audit.unapplied.is_some_and(|last| it.raft().position(last.index) != Some(last))
            };
            replica(shards, *group).is_none_or(is_cut) || !host.disk.has_history(*group)
        };
        for (group, _) in Vec::from_iter(self.audits.extract_if(.., is_replaced)) {
            host.disk.store.withhold_entries(group.id(), Doubts::default());
            self.reading.iter_mut().for_each(|it| _ = it.take_if(|it| *it == group));
        }
        let mut has_passed = true;
        for shard in shards.values() {
            let group = shard.group();
            if !(self.reads_all || shard.state().has_legacy_history()) {
                continue;
            }
            if !host.disk.has_history(group) {
                has_passed = false;
                continue;
            }
            let audit = self.audits.entry(group).or_default();
            audit.scan_if_repaired(&host.disk.store, group);
            if host.clock() >= audit.round_at {
                audit.hold_round(host, shards, shard)?;
            }
            has_passed &= audit.has_passed;
        }
        host.disk.store.note_audit(has_passed || !self.reads_all);
        Ok(())
    }

    /// Has the disk read the next committed entries of some scan, as a loan to this node itself.
    ///
    /// A replica that its shard has left may never learn whether its last entries are committed, so those are read too.
    pub fn advance(&mut self, host: &mut Host, shards: &Shards) {
        if self.reading.is_some() || !host.disk.slack.may_copy() {
            return;
        }
        for (&group, audit) in &mut self.audits {
            let (Some(scan), Some(shard)) = (&mut audit.scan, replica(shards, group)) else {
                continue;
            };
            let (store, id) = (&host.disk.store, group.id());
            scan.next = scan.next.max(store.first_index(id));
            scan.last = scan.last.min(store.last_index(id));
            let mut until = scan.last.min(shard.applied()) + 1;
            if (until..=scan.last).contains(&scan.next)
                && shard.applied() >= shard.raft().stable_index()
                && shard.seems_retired(host)
                && let Some(last) = shard.raft().position(scan.last)
                && audit.unapplied.is_none_or(|it| shard.raft().position(it.index) == Some(it))
            {
                audit.unapplied = Some(last);
                until = scan.last + 1;
            }
            if scan.next > scan.last {
                audit.finish_scan();
            } else if scan.next < until {
                let want = Want::AnyOf { from: scan.next, until };
                let loan = store.lend_for_audit(id, want.entries());
                let tag = LoanTag { group, want, trimmed_before: 0, checkpointed: 0 };
                host.io.outbox.output.jobs.push(Job::of_loan(host.id(), tag, loan));
                self.reading = Some(Some(group));
                return;
            }
        }
    }

    pub fn handle_read(&mut self, host: &mut Host, supply: Supply) {
        host.disk.slack.count_copied(supply.size());
        let audit = self.reading.take().flatten().and_then(|it| self.audits.get_mut(&it));
        let (Some(audit), Supply::Entries(entries)) = (audit, supply) else { return };
        let scan = audit.scan.as_mut().expect("only a read ends a scan that is being read");
        for bytes in entries {
            if scan.take(&bytes) >= Some(ShardState::FIRST_VETTED_FORMAT) && !self.reads_all {
                audit.finish_scan();
                break;
            }
        }
    }

    pub fn hear(&mut self, from: NodeId, group: Group, want: &Want, supply: &Supply) {
        let Some(audit) = self.audits.get_mut(&group) else { return };
        let at = audit.runs.partition_point(|run| run.last.index < want.entries().start);
        if let Some(run) = audit.runs.get(at).filter(|run| run.question() == *want) {
            audit.answers.entry(run.last).or_default().insert(from, run.compare(supply));
        }
    }
}

impl Audit {
    /// A repair may have filled a hole, or taken a whole segment from a peer.
    fn scan_if_repaired(&mut self, store: &Store, group: Group) {
        let repaired = Some(store.health().repaired);
        if self.scan.is_none() && self.repaired != repaired {
            let (next, last) = (store.first_index(group.id()), store.last_index(group.id()));
            (self.scan, self.repaired) = (Some(Scan { next, last, runs: Vec::new() }), repaired);
            self.has_passed = false;
        }
    }

    fn finish_scan(&mut self) {
        self.runs = self.scan.take().map(|it| it.runs).unwrap_or_default();
        self.round_at = 0;
    }

    /// Withholds what is in doubt, and asks the other replicas about the runs that are not settled.
    fn hold_round(&mut self, host: &mut Host, shards: &Shards, shard: &Shard) -> Result<(), Stop> {
        let (now, group) = (host.clock(), shard.group());
        self.round_at = now + ROUND_MS;
        let first_kept = host.disk.store.first_index(group.id());
        self.runs.retain(|run| run.last.index >= first_kept);
        self.answers.retain(|last, _| last.index >= first_kept);
        let listed = |index| shard.raft().position(index).map(|it| it.term);
        let peers = holders(host, shards, group);
        self.answers.values_mut().for_each(|all| all.retain(|node, _| peers.contains(node)));

        let (mut doubts, mut others) = (Doubts::default(), BTreeSet::new());
        let (mut open, mut is_answered, mut is_next_doubted) = (Vec::new(), true, false);
        let mut is_lost = true;
        for run in self.runs.iter().rev() {
            let answers = self.answers.entry(run.last).or_default();
            // A next run that is itself in doubt proves nothing, so then any peer that differs is enough.
            let own_term = listed(run.last.index);
            let is_proved = own_term
                .map_or(run.then == Sequel::Break && !is_next_doubted, |it| it != run.last.term);
            let disputes = |it: &Answer| {
                *it == Answer::Contradicts || is_next_doubted && it.has_another_entry()
            };
            let is_doubted = (is_proved || answers.values().any(disputes))
                && !planted!("old-entries-are-not-audited");
            is_next_doubted = is_doubted;
            let has_all_answers = answers.len() == peers.len();
            if is_doubted {
                let first = if is_proved { run.first_unlisted(listed) } else { run.first };
                doubts.entries.push(first..run.last.index + 1);
                doubts.is_proved |= is_proved;
                let differing = answers.iter().filter(|it| it.1.has_another_entry());
                others.extend(differing.map(|it| *it.0));
                is_lost &= has_all_answers && others.is_empty();
            }
            is_answered &= has_all_answers;
            // A peer that cannot tell may be refilling, and one that differs may be cutting its tail.
            let is_confirmed = !is_doubted && answers.values().any(|it| *it == Answer::Agrees);
            let is_done = |node: &NodeId| {
                is_confirmed && answers.get(node).is_some_and(|it| !it.has_another_entry())
            };
            let asked = Vec::from_iter(peers.iter().copied().filter(|node| !is_done(node)));
            open.extend((!asked.is_empty()).then_some((run, asked)));
        }
        doubts.is_lost = is_lost;
        self.has_passed = self.scan.is_none() && is_answered && doubts.entries.is_empty();
        // The advice depends on the answers, so the first report waits for them too.
        if doubts.entries.is_empty() {
            self.report_at = None;
        } else if now >= *self.report_at.get_or_insert(now + FIRST_REPORT_MS) {
            self.report_at = Some(now + REPORT_EVERY_MS);
            report(group, &doubts, &others);
        }
        host.disk.store.withhold_entries(group.id(), doubts);

        open.sort_by_key(|(run, _)| (run.last.index <= self.asked_through, run.last.index));
        for (run, nodes) in open.into_iter().take(RUNS_PER_ROUND) {
            self.asked_through = run.last.index;
            nodes.into_iter().try_for_each(|it| ask(host, shards, it, group, run.question()))?;
        }
        Ok(())
    }
}

fn report(
    Group { shard, .. }: Group,
    Doubts { entries, is_proved, is_lost }: &Doubts,
    nodes: &BTreeSet<NodeId>,
) {
    if *is_lost {
        tracing::error!(
            shard,
            ?entries,
            "an earlier release copied some of these entries from another log, and no replica has the \
             true ones. They are not read, so certificates that need them read `interrupted`"
        );
    } else if *is_proved {
        tracing::error!(
            shard,
            ?entries,
            "an earlier release copied some of these entries from another log, so they are not read. \
             Stop this node, move its data directory aside, and start it again so that it refills"
        );
    } else {
        tracing::error!(
            shard,
            ?entries,
            ?nodes,
            "these nodes have other entries here, so an earlier release copied some from another log. \
             They are not read. This may be the sound copy: delete nothing. Find the node that got the \
             wrong ones, stop it, move its data directory aside, and start it again so that it refills"
        );
    }
}

impl Scan {
    /// Takes the next entry, which is empty if it is damaged. Returns the format of its batch, if it has one.
    fn take(&mut self, bytes: &Bytes) -> Option<u8> {
        self.next += 1;
        let entry: Entry = format::decode(bytes).ok()?.0;
        match self.runs.last_mut() {
            Some(run) if run.last.term == entry.term => {
                (run.last, run.last_bytes) = (entry.position(), bytes.clone())
            }
            before => {
                if let Some(run) = before.filter(|run| run.last.index + 1 == entry.index) {
                    let is_election = matches!(entry.payload, Payload::Elected { .. });
                    run.then = match is_election && entry.term > run.last.term {
                        true => Sequel::Election(bytes.clone()),
                        false => Sequel::Break,
                    };
                }
                let (first, last, last_bytes) = (entry.index, entry.position(), bytes.clone());
                self.runs.push(Run { first, last, last_bytes, then: Sequel::Unknown });
            }
        }
        if let Payload::Data(batch) = entry.payload { batch.first().copied() } else { None }
    }
}

impl Run {
    /// A lender answers this even for entries that it withholds itself.
    fn question(&self) -> Want {
        Want::AnyOf { from: self.last.index, until: self.last.index + 2 }
    }

    fn compare(&self, supply: &Supply) -> Answer {
        let Supply::Entries(entries) = supply else { return Answer::CannotTell };
        match (entries.first().filter(|it| !it.is_empty()), &self.then) {
            (None, _) => Answer::CannotTell,
            (Some(theirs), _) if *theirs == self.last_bytes => Answer::Agrees,
            // A lender leaves out the second entry only if the first is very large.
            (_, Sequel::Election(own)) if entries.get(1).is_none_or(|it| it == own) => {
                Answer::Contradicts
            }
            _ => Answer::Differs,
        }
    }

    /// The first entry of a foreign run that the `listed` terms do not show to be true. Those never fall along a log.
    fn first_unlisted(&self, listed: impl Fn(Index) -> Option<Term>) -> Index {
        let (mut low, mut high) = (self.first, self.last.index);
        while low < high {
            let middle = low.midpoint(high);
            match listed(middle) <= Some(self.last.term) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        if listed(low - 1) == Some(self.last.term) { low } else { self.first }
    }
}

impl Answer {
    fn has_another_entry(self) -> bool {
        matches!(self, Self::Differs | Self::Contradicts)
    }
}
