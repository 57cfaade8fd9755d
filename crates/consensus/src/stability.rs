//! Which entries may be applied, and which of them a unanimous election keeps.
//!
//! A cut-off leader logs x, and every disk is copied. Its successor overwrites x, and says things
//! that x contradicts. Then the copies are put back, and the log with x is the best one. It must
//! lose x. But had three of five acknowledged x, and two of those lost their disks in a power cut,
//! the disks would be the same, and x would have to stay. So a commit is not enough to apply an entry.
//!
//! Each disk holds [`Claims`]: what it accepted, and what it knows to be committed. An entry is
//! *stable*, and may be applied, once either holds:
//!
//! - **Every voter claims to have accepted it.** That takes one round. A majority still says so
//!   after the loss of a minority, and what a majority accepted was committed.
//! - **A majority has recorded its commit.** That takes a second round, and one record survives.
//!
//! A unanimous winner keeps what its electors' claims prove to have been committed, and drops the
//! rest. So it keeps all that was stable, and nothing that an ordinary successor can have overwritten.
//! A claim stays true for ever, so the disks may be from different moments. The argument needs:
//!
//! - **Only a sure replica claims to accept.** C votes for E, rolls back, and takes x from A. A and
//!   C are a majority, and E overwrites x.
//! - **Only in the entry's own term.** To hold it is not enough, by figure 8 of the Raft paper.
//! - **A replica is sure only once it has recorded what its leader knew.** Otherwise the disks
//!   are lost and refilled one after another, and the entry is on all of them with no claim.
//! - **The winner records what it keeps before it leads,** for the same reason.
//! - **An intact quorum drops nothing.** Its host does not treat that election as a possible loss.
//! - **Acceptances count only from the latest membership on,** since an earlier entry had other quorums.
//!   What was committed before that step is in the record that was written along with it.
//! - **A joint membership always takes two rounds.** To prove an entry takes a majority of the outgoing
//!   voters too, and the first round does not wait for them all.
//!
//! A disk that began empty, or whose log was cut, also says that it [has lost its claims](Claims::are_lost),
//! and if most voters say so, the winner knows that stable entries may be gone. A disk stops saying so:
//!
//! - **Once it records the commit of the entry that admits it.** To hold a winner's first entry is not
//!   enough, since the next election may drop that entry, and its word of the loss.
//! - **Or when it votes for an empty log,** as at a founding. Every member was then empty, which the host
//!   judges by itself. Otherwise a founder that missed the first entries would pass for a lost disk.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::log::Log;
use crate::{Index, NodeId, Position, Term};

/// After this many terms without a known commit, a replica claims no more, and entries take two rounds.
const MAX_ACCEPTED_TERMS: usize = 16;

/// What a disk says about entries, for a unanimous election to judge them by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The last entry that the replica knows to be committed.
    committed: Position,
    /// Past `committed`, the last entry of each term that the replica took from that term's leader while sure.
    accepted: SmallVec<[Position; 1]>,
    /// The log was written without claims up to here, so any of that may have been applied.
    /// Or it is [`LOST`] or [`ABANDONED`].
    unclaimed: Option<Position>,
}

/// Stands in `unclaimed` for a loss. No entry is at this position, so an election keeps nothing for it, even under a
/// release that gives it no meaning.
const LOST: Position = Position { term: 0, index: 0 };
/// Stands in `unclaimed` for a log whose timeline was given up. No entry is at this position either.
const ABANDONED: Position = Position { term: 0, index: 1 };

impl Claims {
    /// The claims for a log that was written without any. A unanimous election drops none of that log.
    pub fn covering_all() -> Self {
        Self { unclaimed: Some(Position { term: Term::MAX, index: Index::MAX }), ..Self::default() }
    }

    /// Notes that the log may lack entries which this replica has acknowledged.
    pub fn lose(&mut self) {
        self.unclaimed.get_or_insert(LOST);
    }

    /// What is left of the claims when the log is dropped though nothing is lost. An earlier loss still shows.
    pub fn of_no_entries(&self) -> Self {
        Self { unclaimed: self.are_lost().then_some(LOST), ..Self::default() }
    }

    /// Whether the log was [marked as lacking entries](Self::lose) or abandoned, and the replica has not caught up
    /// since.
    pub fn are_lost(&self) -> bool {
        self.unclaimed == Some(LOST) || self.are_abandoned()
    }

    /// Notes that an operator has given up the log's timeline. That is a loss, and the log is now a last resort.
    pub fn abandon(&mut self) {
        self.unclaimed = Some(ABANDONED);
    }

    /// Whether the log's timeline was given up, and the group has not gone on from that log since.
    pub fn are_abandoned(&self) -> bool {
        self.unclaimed == Some(ABANDONED)
    }

    /// The last entry that it knows to be committed.
    pub fn committed(&self) -> Position {
        self.committed
    }

    /// The latest entry that it has accepted or knows to be committed.
    pub fn latest(&self) -> Position {
        self.accepted.iter().copied().fold(self.committed, Position::max)
    }

    /// Whether they say nothing of any entry from `index` on, in any term.
    pub fn end_before(&self, index: Index) -> bool {
        let unclaimed = self.unclaimed.iter().filter(|_| !self.are_lost());
        self.accepted.iter().chain([&self.committed]).chain(unclaimed).all(|it| it.index < index)
    }

    /// Whether `log` has an entry of the latest term that it claims, and so every election before it.
    pub(crate) fn last_term_is_in(&self, log: &Log) -> bool {
        log.reach(self.latest()) > 0
    }

    /// For each term, the last entry of `log` that it has accepted.
    fn accepted_in<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = Position> + 'a {
        self.accepted.iter().map(|&it| Position { index: log.reach(it), ..it })
    }
}

/// How much of `log` the electors' claims prove to have been committed.
pub(crate) fn proven(log: &Log, votes: &BTreeMap<NodeId, Claims>) -> Index {
    let recorded = votes.values().map(|claims| log.reach(claims.committed));
    let is_chosen = |entry: &Position| {
        let covers = |it: Position| it.term == entry.term && it.index >= entry.index;
        let accepted = |node| votes.get(&node).is_some_and(|it| it.accepted_in(log).any(covers));
        entry.index >= log.membership_index()
            && log.membership().is_some_and(|it| it.is_quorum(accepted))
    };
    let chosen = votes.values().flat_map(|claims| claims.accepted_in(log)).filter(is_chosen);
    recorded.chain(chosen.map(|entry| entry.index)).fold(log.commit(), Index::max)
}

/// How much of `log` may be on an elector's disk from before there were claims.
pub(crate) fn unclaimed(log: &Log, votes: &BTreeMap<NodeId, Claims>) -> Index {
    let ends = votes.values().filter(|it| !it.are_lost()).filter_map(|claims| claims.unclaimed);
    ends.map(|end| log.last_possible_match(end).index).max().unwrap_or(0)
}

/// How far a disk's claims reach in the log of the present term's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    /// The disk has accepted the entries up to here in this term, or recorded their commit.
    pub accepted: Index,
    /// The disk has recorded the commit of the entries up to here.
    pub recorded: Index,
}

impl Claimed {
    pub(crate) fn merge(&mut self, other: Self) {
        self.accepted = self.accepted.max(other.accepted);
        self.recorded = self.recorded.max(other.recorded);
    }
}

/// This replica's claims, on their way to its disk.
#[derive(Clone, Debug)]
pub(crate) struct Claimant {
    claims: Claims,
    /// The last entry accepted, and how much of the log is recorded, as of the last finished write.
    durable: (Position, Index),
    /// What `durable` becomes when each write under way finishes, by that write's sequence number.
    writes: VecDeque<(u64, (Position, Index))>,
    /// Whether an acceptance, or the end of a loss, has yet to be written.
    has_unwritten_news: bool,
    /// While the disk may say that the log is lost, the first write that no longer does, or the highest number.
    loss_ends_with: Option<u64>,
}

impl Claimant {
    pub fn new(mut claims: Claims, log: &Log) -> Self {
        claims.unclaimed = claims.unclaimed.map(|end| end.min(log.last()));
        let durable = (Position::default(), log.reach(claims.committed));
        let loss_ends_with = (claims.unclaimed == Some(LOST)).then_some(u64::MAX);
        Self { claims, durable, writes: VecDeque::new(), has_unwritten_news: false, loss_ends_with }
    }

    /// Notes that this sure replica holds `entry`, which is of the present term.
    pub fn accept(&mut self, entry: Position) {
        let accepted = &mut self.claims.accepted;
        let is_new = entry > self.claims.committed && accepted.last().is_none_or(|it| entry > *it);
        if is_new && accepted.len() < MAX_ACCEPTED_TERMS {
            accepted.retain(|earlier| earlier.term != entry.term);
            accepted.push(entry);
            self.has_unwritten_news = true;
        }
    }

    /// Notes that this replica no longer lacks anything that the group knows of. The next write records that.
    pub fn end_loss(&mut self) {
        self.has_unwritten_news |= self.claims.unclaimed.take_if(|it| *it == LOST).is_some();
    }

    /// Notes that the entries which it is about to write are of an abandoned log.
    pub fn abandon(&mut self) {
        self.claims.abandon();
    }

    pub fn is_abandoned(&self) -> bool {
        self.claims.are_abandoned()
    }

    pub fn has_lost_claims(&self) -> bool {
        self.claims.are_lost()
    }

    /// Whether a restart could still find the mark of a loss.
    pub fn has_loss_on_disk(&self) -> bool {
        self.loss_ends_with.is_some()
    }

    pub fn wants_write(&self, log: &Log, for_record: bool) -> bool {
        self.has_unwritten_news || for_record && log.reach(self.claims.committed) < log.commit()
    }

    /// All that the replica can claim, whether or not that is on disk.
    pub fn claims(&self, log: &Log) -> Claims {
        let mut claims = self.claims.clone();
        if log.reach(claims.committed) < log.commit() {
            claims.committed = log.position(log.commit());
            claims.accepted.retain(|entry| *entry > claims.committed);
        }
        claims
    }

    /// The claims that the write with this sequence number carries. `sure_in` is the present term, if the replica is
    /// sure.
    pub fn begin_write(&mut self, sequence: u64, log: &Log, sure_in: Option<Term>) -> Claims {
        self.claims = self.claims(log);
        self.claims.unclaimed.take_if(|_| sure_in == Some(self.claims.committed.term));
        self.has_unwritten_news = false;
        if self.claims.unclaimed != Some(LOST) {
            self.loss_ends_with = self.loss_ends_with.map(|it| it.min(sequence));
        }
        let accepted = self.claims.accepted.last().copied().unwrap_or_default();
        self.writes.push_back((sequence, (accepted, log.reach(self.claims.committed))));
        self.claims.clone()
    }

    pub fn finish_writes(&mut self, through: u64) {
        self.loss_ends_with.take_if(|it| *it <= through);
        while let Some((_, durable)) = self.writes.pop_front_if(|write| write.0 <= through) {
            self.durable = durable;
        }
    }

    /// What is on disk, given that this log equals that of `term`'s leader up to `matched`.
    pub fn claimed(&self, term: Term, matched: Index) -> Claimed {
        let (entry, recorded) = (self.durable.0, self.durable.1.min(matched));
        let accepted = if entry.term == term { entry.index.min(matched) } else { 0 };
        Claimed { accepted: accepted.max(recorded), recorded }
    }
}
