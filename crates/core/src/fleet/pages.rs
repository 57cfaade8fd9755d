//! Reads of the ledgers that the fleet has vouched for. They run on the core's loop, so they are paced.
//!
//! A read is charged for what it took from the store, once it has run. Each credential has a line for each kind of
//! read, and a line rests until it has paid. Lines that wait together share one rate. So a flood holds up only
//! its own line, however large its records are.

use super::{or_busy, reads};
use crate::Stop;
use crate::host::{Caller, Host, Origin};
use quorate_planted::planted;
use quorate_protocol::fleet::Level;
use quorate_protocol::ledger::Head;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::{Answer, Name, Reply, Request, ShardId, Unknown, Verified};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Costs are in the bytes of [`Witness::read_cost`](quorate_witness::Witness::read_cost). This rate takes at most
/// about a quarter of the loop.
const BYTES_PER_MS: u64 = 32 << 10;
/// A line may save up so much, and a step begins no read once it has spent so much.
const BURST_BYTES: u64 = 8 * BYTES_PER_MS;
/// What it costs to hand an answer to one caller.
const CALLER_BYTES: u64 = 128;
/// What a page costs beside its records: a receipt, or a look at every shard.
const PAGE_BYTES: u64 = 4096;
/// The most seats in all the [`Remembered`] epochs, which then take about 8 MiB.
const MOST_SEATS_REMEMBERED: usize = 64 << 10;
/// What an answer takes beside its epoch's seats, counted in seats.
const SEATS_PER_ANSWER: usize = 4;
/// They are all forgotten so long after the first, which makes room for those that are asked for now.
const REMEMBERED_FOR_MS: u64 = 10_000;

/// The credential whose turn a read takes.
pub(super) type Reader = Option<Name>;

/// Payers and founders do not wait for their own credential's lists, nor a lone read for long attestations.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Live,
    /// The committees of an attestation after its first read.
    Further,
    Founding,
    Page,
}

impl Kind {
    fn of(caller: &Caller, request: &Request) -> Self {
        match request {
            Request::Committee { .. } if matches!(caller.origin, Origin::Part { nth: 1.., .. }) => {
                Self::Further
            }
            Request::Committee { .. } => Self::Live,
            Request::Founding { .. } => Self::Founding,
            _ => Self::Page,
        }
    }
}

/// Whether it is a plain read of a committee, or the first of an attestation.
pub(super) fn is_lone(caller: &Caller, request: &Request) -> bool {
    Kind::of(caller, request) == Kind::Live
}

/// The committees that were lately read while other reads waited. A ledger stands still while its shard is down, so
/// each later round finds the same head, and a head and a level determine the answer.
#[derive(Default)]
struct Remembered {
    views: BTreeMap<Name, ((Head, Level), CommitteeView)>,
    seats: usize,
    until: u64,
}

impl Remembered {
    fn answer(&mut self, host: &Host, read: &Read, is_crowded: bool) -> Result<Answer, Stop> {
        let afresh = || or_busy(reads::answer(host, &read.request, &read.heads));
        let (&Request::Committee { committee }, &[(_, Some(head))]) =
            (&*read.request, &*read.heads)
        else {
            return afresh();
        };
        let basis = (head, host.level);
        if let Some((_, view)) = self.views.get(&committee).filter(|it| it.0 == basis) {
            return Ok(Ok(Reply::Committee(view.clone())));
        }
        let answer = afresh()?;
        if let Ok(Reply::Committee(view)) = &answer
            && is_crowded
            && self.seats < MOST_SEATS_REMEMBERED
            && !planted!("each-round-reads-the-ledger-again")
        {
            if self.views.is_empty() {
                self.until = host.clock() + REMEMBERED_FOR_MS;
            }
            let seats = |view: &CommitteeView| SEATS_PER_ANSWER + view.epoch.size();
            self.seats += seats(view);
            let older = self.views.insert(committee, (basis, view.clone()));
            self.seats -= older.map_or(0, |it| seats(&it.1));
        }
        Ok(answer)
    }
}

/// One read, for all who asked for it in one round of the fleet.
struct Read {
    callers: Vec<Caller>,
    request: Verified,
    heads: Arc<[(ShardId, Option<Head>)]>,
}

#[derive(Default)]
struct Line {
    reads: VecDeque<Read>,
    callers: usize,
    /// When it will have paid, as the monotonic clock times [`BYTES_PER_MS`].
    due: u64,
}

#[derive(Default)]
pub(super) struct Pages {
    /// An empty line stays while it owes.
    lines: BTreeMap<(Reader, Kind), Line>,
    /// The lines that are not empty, by when they are due.
    turns: BTreeSet<(u64, (Reader, Kind))>,
    remembered: Remembered,
}

impl Pages {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn callers_of(&self, reader: Reader) -> usize {
        let lines = self.lines.range((reader, Kind::Live)..=(reader, Kind::Page));
        lines.map(|(_, line)| line.callers).sum()
    }

    pub fn next_deadline(&self) -> u64 {
        self.turns.first().map_or(u64::MAX, |(due, _)| due / BYTES_PER_MS)
    }

    /// Takes the requests of one round, and the `heads` that it found.
    pub fn push(
        &mut self,
        round: impl Iterator<Item = (Caller, Verified)>,
        heads: &[(ShardId, Option<Head>)],
    ) {
        let (heads, mut places) = (Arc::from(heads), BTreeMap::new());
        for (caller, request) in round {
            let key @ (_, kind) = (request.reader(), Kind::of(&caller, &request));
            let line = self.lines.entry(key).or_default();
            let mut place = line.reads.len();
            if kind != Kind::Page {
                place = *places.entry((key, request.committee())).or_insert(place);
            }
            if place == line.reads.len() {
                line.reads.push_back(Read { callers: vec![], request, heads: Arc::clone(&heads) });
                self.turns.insert((line.due, key));
            }
            line.reads[place].callers.push(caller);
            line.callers += 1;
        }
    }

    /// Answers the reads whose lines have paid, as far as one step may.
    pub fn advance(&mut self, host: &mut Host) -> Result<(), Stop> {
        let (now, mut spent) = (host.clock(), 0);
        while self.next_deadline() <= now && spent < BURST_BYTES {
            let sharers = self.turns.len() as u64;
            let (_, key @ (_, kind)) = self.turns.pop_first().expect("a line is due");
            let line = self.lines.get_mut(&key).expect("each turn has a line");
            let read = line.reads.pop_front().expect("it has a read");
            let before = host.witness.read_cost();
            let answer = self.remembered.answer(host, &read, !line.reads.is_empty())?;
            let callers = read.callers;
            let own = if kind == Kind::Page { PAGE_BYTES } else { 0 };
            let stored = host.witness.read_cost() - before;
            let stored = if planted!("reads-of-the-ledger-are-free") { 0 } else { stored };
            let cost = stored + own + CALLER_BYTES * callers.len() as u64;
            spent += cost;
            let least = (now * BYTES_PER_MS).saturating_sub(BURST_BYTES);
            line.due = line.due.max(least) + sharers * cost;
            line.callers -= callers.len();
            self.turns.extend((!line.reads.is_empty()).then_some((line.due, key)));
            callers.into_iter().for_each(|caller| host.reply(caller, answer.clone()));
        }
        Ok(())
    }

    /// Gives up on the reads whose callers' time is over, and forgets the lines that have paid.
    pub fn give_up(&mut self, host: &mut Host) {
        let now = host.clock();
        if now >= self.remembered.until {
            self.remembered = Remembered::default();
        }
        self.lines.retain(|key, line| {
            let is_late = |read: &mut Read| read.callers.iter().all(|it| now >= it.until);
            while let Some(Read { callers, .. }) = line.reads.pop_front_if(is_late) {
                line.callers -= callers.len();
                callers.into_iter().for_each(|it| host.reply(it, Err(Unknown::Busy.into())));
            }
            if line.reads.is_empty() {
                self.turns.remove(&(line.due, *key));
            }
            !line.reads.is_empty() || line.due > now * BYTES_PER_MS
        });
    }
}
