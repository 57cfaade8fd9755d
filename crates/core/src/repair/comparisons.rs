//! Compares an old entry with the other replicas' before anything is made of it.
//!
//! A release before 0.9.0 may have copied an entry of another log into this one. The [audit](super::audit)
//! looks for those, but it can take hours, and sees only the last entry of each term. So whoever would apply
//! such an old entry, or take a vote's time from it, first asks [`Copies`] whether the others have the same.
//! If that does not know, it notes the question, and the caller tries again once the others have answered.
//!
//! A question names a committed position of this log, and a lender answers only if its own log leads up to
//! that. So a difference is never a tail that is yet to be cut, nor another life of the log. One side has a
//! foreign entry, and neither uses its own until the operator has stopped or refilled that node.
//!
//! A lender that lags cannot tell whether its log leads there, though it may have the only true entry. So before a
//! closed replica goes on without enough lenders, it asks the others for their entries as they are.
//!
//! Nothing is stored. `journal/storage/comparing-old-entries.md` has the reasons.

use super::{RepairMessage, holders, replica};
use crate::frame::Message;
use crate::host::{Host, Pending};
use crate::shard::{Group, Shards, position_reaching};
use crate::{Stop, format};
use quorate_consensus::{Entry, Index, Payload, Position, Term};
use quorate_planted::planted;
use quorate_protocol::majority::is_half_or_more;
use quorate_protocol::{NodeId, Unknown};
use quorate_shard::state::ShardState;
use quorate_store::{Store, Supply, Want};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use xxhash_rust::xxh3::xxh3_64;

/// A lender gives at most this many entries.
const ENTRIES_PER_ANSWER: u64 = 256;
const MOST_QUESTIONS: usize = 16;
/// Past so many entries, all that was heard is forgotten.
const MOST_KNOWN: usize = 1 << 16;
/// Past so many, a request is told at once to try again.
const MOST_WAITING: usize = 256;
const RESEND_MS: u64 = 300;
/// A replica that has not answered within this time counts as down.
const PATIENCE_MS: u64 = 1000;
/// A question that too few have answered stays out for so long. A slow disk's answer would be lost without it.
const LONGEST_WAIT_MS: u64 = 5000;
/// How soon the others are asked again about an entry that differs.
const REST_MS: u64 = 1000;
const REPORT_EVERY_MS: u64 = 30_000;

type Place = (Group, Index);
/// Of the entries that a question is about, in order.
type Prints = Vec<Option<Print>>;

/// What the other replicas have of some old entries. Any thread may ask it.
#[derive(Clone, Default)]
pub(crate) struct Copies(Arc<Mutex<Heard>>);

#[derive(Default)]
struct Heard {
    known: BTreeMap<Place, Theirs>,
    wanted: BTreeSet<Place>,
}

#[derive(Clone, Copy, PartialEq)]
enum Theirs {
    Lacking,
    Same(Print),
    Various,
}

/// Tells two entries of one index apart.
#[derive(Clone, Copy, PartialEq)]
struct Print {
    term: Term,
    hash: u64,
}

impl Print {
    fn of(entry: &Entry) -> Self {
        let hash = match &entry.payload {
            Payload::Data(batch) => xxh3_64(batch),
            other => xxh3_64(&postcard::to_allocvec(other).expect("it serialises")),
        };
        Self { term: entry.term, hash }
    }

    /// The print of a stored entry. The empty bytes that stand for an entry which a lender lacks have none.
    fn of_record(record: &[u8]) -> Option<Self> {
        Some(Self::of(&format::decode(record).ok()?.0))
    }
}

impl Copies {
    /// Whether the others have been asked for this entry, and none has another.
    pub fn confirm(&self, group: Group, entry: &Entry) -> bool {
        self.judge((group, entry.index), |it| it == Print::of(entry))
    }

    /// Like `confirm`, for an entry of which only the hash of its batch is at hand.
    pub fn confirm_batch(&self, group: Group, index: Index, hash: u64) -> bool {
        self.judge((group, index), |it| it.hash == hash)
    }

    fn judge(&self, place: Place, is_own: impl FnOnce(Print) -> bool) -> bool {
        let theirs = self.lock().known.get(&place).copied();
        let is_confirmed = match theirs {
            Some(Theirs::Lacking) => true,
            Some(Theirs::Same(print)) => is_own(print),
            Some(Theirs::Various) | None => false,
        } || planted!("old-entries-are-not-compared");
        self.lock().wanted.extend((!is_confirmed).then_some(place));
        is_confirmed
    }

    fn lock(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Host {
    /// What old entries are compared with. None while the simulator has it stand in for an earlier release.
    pub fn copies(&self) -> Option<&Copies> {
        (self.level >= ShardState::FIRST_VETTED_FORMAT).then_some(&self.disk.comparisons.copies)
    }
}

/// The questions that are out, and the requests that wait for them.
#[derive(Default)]
pub(crate) struct Comparisons {
    pub copies: Copies,
    questions: BTreeMap<Place, Question>,
    waiting: Vec<(Place, Pending)>,
    /// The nodes that have let a question pass, and answered none since. They are asked, and not awaited.
    absent: BTreeSet<NodeId>,
    report_at: u64,
    /// The last entry that was reported to differ.
    disputed: Option<Place>,
}

struct Question {
    /// The others answer only for the log that leads up to this entry. It moves on while too few have answered.
    prefix: Option<Position>,
    /// Each replica's answer, which is `None` if its log does not lead up to `prefix`.
    answers: BTreeMap<NodeId, Option<Prints>>,
    /// What those of the second kind have, with the index of each one's checkpoint.
    unshared: BTreeMap<NodeId, (Prints, Index)>,
    /// Those that were asked for that since the question was last sent.
    asked_again: BTreeSet<NodeId>,
    /// Whether the question was answered before, and the entry was not confirmed.
    is_repeated: bool,
    send_at: u64,
    patient_until: u64,
    dropped_at: u64,
}

/// The want of a comparison. It is longer than any of a repair or an audit, so their answers are never taken for its
/// own.
fn want_from(from: Index) -> Want {
    Want::AnyOf { from, until: from + ENTRIES_PER_ANSWER + 1 }
}

/// A lender gives this whatever its log leads up to, as it does for a repair.
fn unshared_want_from(from: Index) -> Want {
    Want::AnyOf { from, until: from + ENTRIES_PER_ANSWER + 2 }
}

/// As much of a want as a log may lend that has the asker's through `shared`, if it is for a comparison.
pub(super) fn shared_part(want: &Want, shared: Index) -> Option<Option<Want>> {
    let std::ops::Range { start: from, end } = want.entries();
    let part = || Want::AnyOf { from, until: end.min(shared + 1) };
    (*want == want_from(from)).then(|| (from <= shared).then(part))
}

/// Ends the answer to a comparison before the first entry that this store keeps and may yet be able to read. The asker
/// would take that for one which the lender lacks, and believe its own. Returns whether anything is left to send.
pub(super) fn end_before_doubt(
    store: &Store,
    (group, want): (Group, &Want),
    supply: &mut Supply,
) -> bool {
    let (id, first) = (group.id(), want.entries().start);
    let Supply::Entries(entries) = supply else { return true };
    if ![want_from(first), unshared_want_from(first)].contains(want)
        || planted!("unread-entry-passes-for-lacking")
    {
        return true;
    }
    let is_unsettled = store.is_inspecting() || store.has_failed_reads();
    let may_come_back = |index| {
        (store.first_index(id)..=store.last_index(id)).contains(&index)
            && (is_unsettled
                || store.may_salvage(id, &Want::Entries { from: index, until: index + 1 }))
    };
    let doubted = (first..).zip(&*entries).position(|(at, it)| it.is_empty() && may_come_back(at));
    entries.truncate(doubted.unwrap_or(usize::MAX));
    doubted != Some(0)
}

/// Has the request start again once the entry has been compared.
pub(crate) fn await_comparison(host: &mut Host, group: Group, index: Index, pending: Pending) {
    match host.disk.comparisons.waiting.len() < MOST_WAITING {
        true => host.disk.comparisons.waiting.push(((group, index), pending)),
        false => host.reply(pending.caller, Err(Unknown::Busy.into())),
    }
}

impl Comparisons {
    /// What the status says while the replicas differ in an entry that is being asked for.
    pub fn dispute(&self, now: u64) -> Option<String> {
        let (group, index) = self.disputed.filter(|_| now < self.report_at + LONGEST_WAIT_MS)?;
        Some(format!("the replicas of shard {} differ in entry {index}; see its log", group.shard))
    }

    pub(super) fn hear(
        &mut self,
        from: NodeId,
        (group, want): (Group, &Want),
        supply: &Supply,
        checkpointed: Index,
    ) {
        let first = want.entries().start;
        self.absent.remove(&from);
        let Some(question) = self.questions.get_mut(&(group, first)) else { return };
        let prints = || match supply {
            Supply::Entries(all) => Some(all.iter().map(|it| Print::of_record(it)).collect()),
            _ => None,
        };
        if *want == want_from(first) {
            question.answers.insert(from, prints());
        } else if *want == unshared_want_from(first) {
            let nothing = || vec![None; ENTRIES_PER_ANSWER as usize];
            question.unshared.insert(from, (prints().unwrap_or_else(nothing), checkpointed));
        }
    }

    /// Call this at each step.
    pub(super) fn advance(host: &mut Host, shards: &Shards) -> Result<(), Stop> {
        let Self { copies, questions, waiting, .. } = &host.disk.comparisons;
        if questions.is_empty() && waiting.is_empty() && copies.lock().wanted.is_empty() {
            return Ok(());
        }
        let mut this = std::mem::take(&mut host.disk.comparisons);
        this.open_questions(host.clock());
        let asked = this.settle_questions(host, shards);
        this.release_requests(host);
        host.disk.comparisons = this;
        asked
    }

    fn open_questions(&mut self, now: u64) {
        let Heard { known, wanted } = &mut *self.copies.lock();
        for place in std::mem::take(wanted) {
            let is_repeated = known.contains_key(&place);
            let send_at = now + if is_repeated { REST_MS } else { 0 };
            if self.questions.len() < MOST_QUESTIONS {
                self.questions.entry(place).or_insert(Question {
                    prefix: None,
                    answers: BTreeMap::new(),
                    unshared: BTreeMap::new(),
                    asked_again: BTreeSet::new(),
                    is_repeated,
                    send_at,
                    patient_until: send_at + PATIENCE_MS,
                    dropped_at: send_at + LONGEST_WAIT_MS,
                });
            }
        }
    }

    fn settle_questions(&mut self, host: &mut Host, shards: &Shards) -> Result<(), Stop> {
        for (place @ (group, first), mut question) in std::mem::take(&mut self.questions) {
            let (now, peers) = (host.clock(), holders(host, shards, group));
            let silent = peers.iter().filter(|it| !question.answers.contains_key(it));
            let silent = Vec::from_iter(silent.copied());
            let is_overdue = now >= question.patient_until;
            if question.prefix.is_some()
                && (is_overdue || silent.iter().all(|it| self.absent.contains(it)))
                && question.has_enough(host.id(), shards, group, &peers)
            {
                self.absent.extend(silent);
                let is_shared = question.is_shared(host.id(), shards, group, &peers);
                question.take_unshared(host, place, is_shared);
                self.report(host, place, &question);
                question.conclude(place, &mut self.copies.lock().known);
                continue;
            }
            if now >= question.send_at {
                question.send_at = now + RESEND_MS;
                if question.prefix.is_none() || is_overdue {
                    let later = committed_position(host, shards, place)?;
                    question.prefix = later.or(question.prefix);
                }
                // One that could not tell may have caught up since.
                let unable = question.answers.iter().filter(|it| is_overdue && it.1.is_none());
                let silent = silent.into_iter().chain(unable.map(|it| *it.0));
                let (want, prefix) = (want_from(first), question.prefix);
                for node in silent.filter(|_| prefix.is_some()) {
                    ask(host, node, group, want.clone(), prefix);
                }
                question.asked_again.clear();
            }
            if replica(shards, group).is_none() {
                for node in Vec::from_iter(question.undecided()) {
                    if question.asked_again.insert(node) {
                        ask(host, node, group, unshared_want_from(first), None);
                    }
                }
            }
            self.questions.extend((now < question.dropped_at).then_some((place, question)));
        }
        Ok(())
    }

    /// Names the nodes that differ. It reads this one's entry, so it does that seldom.
    fn report(&mut self, host: &Host, (group, index): Place, question: &Question) {
        if !question.is_repeated || host.clock() < self.report_at {
            return;
        }
        (self.report_at, self.disputed) = (host.clock() + REPORT_EVERY_MS, None);
        let own = own_print(host, (group, index));
        let differs =
            |prints: &[Option<Print>]| matches!(prints, [theirs @ Some(_), ..] if *theirs != own);
        let nodes = question.answers.iter().filter(|it| it.1.as_deref().is_some_and(differs));
        let nodes = Vec::from_iter(nodes.map(|it| *it.0));
        if !nodes.is_empty() {
            self.disputed = Some((group, index));
            tracing::error!(
                shard = group.shard,
                index,
                ?nodes,
                "these nodes have another entry here, so an earlier release copied one from another log. \
                 What needs it waits. This may be the sound copy: delete nothing. Find the node that got the \
                 wrong one, stop it, move its data directory aside, and start it again so that it refills"
            );
        }
    }

    fn release_requests(&mut self, host: &mut Host) {
        let now = host.clock();
        let is_over = |(place, pending): &mut (Place, Pending)| {
            !self.questions.contains_key(place) || pending.caller.until <= now
        };
        for (place, pending) in self.waiting.extract_if(.., is_over) {
            match now < pending.caller.until && self.copies.lock().known.contains_key(&place) {
                true => host.io.returned.push(pending.into()),
                false => host.reply(pending.caller, Err(Unknown::Busy.into())),
            }
        }
    }
}

fn ask(host: &mut Host, node: NodeId, group: Group, want: Want, prefix: Option<Position>) {
    host.io
        .outbox
        .send(node, Message::Repair(Box::new(RepairMessage::Ask { group, want, prefix })));
}

fn own_print(host: &Host, (group, index): Place) -> Option<Print> {
    Print::of_record(&host.disk.store.entry(group.id(), index).ok()?)
}

/// The latest entry that this node knows to be committed, unless that is before `index`.
fn committed_position(
    host: &Host,
    shards: &Shards,
    (group, index): Place,
) -> Result<Option<Position>, Stop> {
    let checkpointed = host.disk.store.checkpoint_index(group.id()).unwrap_or(0);
    let committed = replica(shards, group).map_or(0, |it| it.raft().commit_index());
    let position = position_reaching(group, host, shards, committed.max(checkpointed))?;
    Ok(position.filter(|it| it.index >= index))
}

impl Question {
    /// Only the lenders that share the named position count. One that lags may have the true entry, and a follower may
    /// have that position from a foreign run. Without enough of them, the question is put again with a later position.
    ///
    /// A closed replica gets no later one, and after a loss it may have the only log. So it also goes on if nobody is
    /// silent, and each lender that cannot tell has shown its entries.
    fn has_enough(&self, own: NodeId, shards: &Shards, group: Group, peers: &[NodeId]) -> bool {
        if replica(shards, group).is_none()
            && peers.iter().all(|it| self.answers.contains_key(it))
            && (self.undecided().count() == 0 || planted!("lagging-lender-is-not-compared"))
        {
            return true;
        }
        self.is_shared(own, shards, group, peers)
    }

    fn is_shared(&self, own: NodeId, shards: &Shards, group: Group, peers: &[NodeId]) -> bool {
        let counts =
            |node: NodeId| node == own || self.answers.get(&node).is_some_and(Option::is_some);
        match replica(shards, group).and_then(|it| it.raft().membership()) {
            Some(voters) => voters.is_quorum(counts),
            None => is_half_or_more(peers.iter().filter(|it| counts(**it)).count(), peers.len()),
        }
    }

    /// The lenders that cannot tell, and have yet to show their entries.
    fn undecided(&self) -> impl Iterator<Item = NodeId> {
        let unable = self.answers.iter().filter(|(_, prints)| prints.is_none());
        unable.map(|(node, _)| *node).filter(|node| !self.unshared.contains_key(node))
    }

    /// Counts those entries as answers. One that lies past its lender's checkpoint, and has another term than this
    /// log's, may be of a tail that is yet to be cut. It is passed over only if enough others share this log.
    fn take_unshared(&mut self, host: &Host, (group, first): Place, is_shared: bool) {
        for (node, (prints, checkpointed)) in std::mem::take(&mut self.unshared) {
            let counts = |index, theirs: &Print| {
                !is_shared && !planted!("lagging-lenders-other-term-is-passed-over")
                    || index <= checkpointed
                    || own_print(host, (group, index)).is_some_and(|it| it.term == theirs.term)
            };
            let prints = (first..).zip(prints).map(|(at, it)| it.filter(|it| counts(at, it)));
            self.answers.entry(node).or_default().get_or_insert(prints.collect());
        }
    }

    /// Notes what they have of as many entries as each has sent.
    fn conclude(&self, (group, first): Place, known: &mut BTreeMap<Place, Theirs>) {
        if known.len() >= MOST_KNOWN {
            known.clear();
        }
        let answers = Vec::from_iter(self.answers.values().flatten());
        let count = answers.iter().map(|it| it.len() as u64).fold(ENTRIES_PER_ANSWER, u64::min);
        let last = self.prefix.map_or(0, |it| it.index);
        for (nth, index) in (first..first + count).take_while(|it| *it <= last).enumerate() {
            let prints = answers.iter().filter_map(|it| it[nth]);
            let theirs = prints.fold(Theirs::Lacking, |others, print| match others {
                Theirs::Lacking => Theirs::Same(print),
                Theirs::Same(it) if it == print => others,
                _ => Theirs::Various,
            });
            known.insert((group, index), theirs);
        }
    }
}
