//! How a leader has one pack made and read back, and what the replicas that it asks do.
//!
//! The leader is always among those that read it back. So whatever messages are lost, late or from another
//! life of the log, the pack that it logs holds its own entries.

use super::work::{ShelfJob, Work};
use crate::frame::Message;
use crate::host::Host;
use crate::shard::Shard;
use crate::{Job, Lane};
use quorate_consensus::{Index, Term};
use quorate_planted::planted;
use quorate_protocol::majority::least_majority;
use quorate_protocol::{NodeId, fleet::since};
use quorate_shard::state::{Mark, Shelved};
use quorate_shelf::PackRef;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A shard that fills no pack makes one after this time, or after a quarter of the window if that is less.
const LONGEST_GAP_MS: u64 = 3_600_000;
const PACKS_PER_WINDOW: u64 = 4;
const RESEND_MS: u64 = 1000;
const LONGEST_REST_MS: u64 = 5000;
/// A round that takes longer begins again, with other followers.
const PATIENCE_MS: u64 = 300_000;
/// A follower that has been silent for longer is not counted on.
const SILENT_MS: u64 = 3000;
/// Packs that one node makes at once. Each takes three times its size in memory.
const MOST_JOBS: usize = 3;
/// Full packs whose times are remembered. Any more seem to have filled later than they did.
const MOST_FILLED: usize = 1024;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ShelfMessage {
    Ask(Ask),
    /// The pack that the sender has put in every store, or found there. None if it could not.
    Answer(Ask, Option<PackRef>),
    /// The sender's log begins at this later entry, since its retention has gone further. Only level 9 has it.
    BeginsAt(Ask, Index),
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ask {
    /// The last entry of the list for which the pack is made.
    pub after: Index,
    pub first: Index,
    /// The pack ends here, unless it is full before.
    pub through: Index,
    pub is_read_back: bool,
}

/// A leader's side. It lasts for one term.
#[derive(Default)]
pub(super) struct Rounds {
    /// The term, while this replica leads and should be shelving.
    term: Option<Term>,
    due_at: u64,
    rests_until: u64,
    /// The pack to ask for. It stays the same when a round begins again, so that a failed one leaves no further object
    /// behind.
    wanted: Option<Ask>,
    round: Option<Round>,
    /// Earlier entries have expired, and some replica no longer has them.
    earliest: Index,
    /// Each entry that has filled a pack which is not listed yet, and when it did.
    filled: VecDeque<(Index, u64)>,
    /// The commit index at two recent moments, and when the later one was.
    commits: ([Index; 2], u64),
    /// The follower that has last failed a round. The others are asked first.
    has_failed: Option<NodeId>,
    pub old: super::old::OldEntries,
}

struct Round {
    ask: Ask,
    awaited: Vec<NodeId>,
    /// The replicas that will be asked to read the pack back.
    checkers: Vec<NodeId>,
    pack: Option<PackRef>,
    began_at: u64,
    resend_at: u64,
}

/// An asked replica's side.
#[derive(Default)]
pub(super) struct Duty {
    waiting: Option<(NodeId, Ask)>,
    running: Option<(NodeId, Ask)>,
}

impl Rounds {
    /// For how long a round has been due, while this replica leads and should be shelving.
    pub fn overdue_ms(&self, now: u64) -> Option<u64> {
        let filled = self.filled.front().filter(|_| !planted!("full-packs-never-lag"));
        self.term
            .map(|_| now.saturating_sub(filled.map_or(self.due_at, |it| it.1.min(self.due_at))))
    }
}

impl Shard {
    pub(super) fn lead_rounds(&mut self, host: &mut Host) {
        let (now, term, gap_ms) = (host.clock(), self.raft().term(), gap_ms(host));
        if host.witness.roster().shelf().is_none() || !self.serves() || host.may_be_a_drill() {
            self.shelf.rounds = Rounds::default();
            return;
        }
        let shelving = self.replica.state().shelving();
        let rounds = &mut self.shelf.rounds;
        if rounds.term != Some(term) {
            let since_ms = host.now.wall_ms.abs_diff(shelving.added_ms);
            let waited_ms = if shelving.list.packs() == 0 { gap_ms } else { since_ms };
            let due_at = (now + gap_ms).saturating_sub(waited_ms);
            *rounds = Rounds { term: Some(term), due_at, ..Rounds::default() };
        }
        if rounds.wanted.take_if(|it| it.after != shelving.list.last()).is_some() {
            (rounds.due_at, rounds.round, rounds.rests_until) = (now + gap_ms, None, 0);
        }
        if now >= rounds.commits.1 + SILENT_MS {
            rounds.commits = ([rounds.commits.0[1], self.replica.raft().commit_index()], now);
        }
        self.note_full_packs(host);
        let is_void = |it: &Round| {
            now >= it.began_at + PATIENCE_MS
                || it.awaited.iter().any(|it| !self.keeps_up(host, *it))
        };
        if self.shelf.rounds.round.as_ref().is_some_and(is_void) {
            self.shelf.rounds.round = None;
        }
        if self.shelf.rounds.round.is_none() && now >= self.shelf.rounds.rests_until {
            self.shelf.rounds.round = self.next_round(host);
        }
        self.confirm_old_entries(host);
        self.send_asks(host);
    }

    /// Whether the replica is heard, and holds what was committed some seconds ago. One that is full, or that does
    /// not hear its leader, may still be heard itself.
    fn keeps_up(&self, host: &Host, node: NodeId) -> bool {
        let has_the_log = || {
            let followers = self.raft().status().followers;
            let committed = self.shelf.rounds.commits.0[0];
            followers.iter().any(|it| it.id == node && it.match_index >= committed)
                || planted!("shelf-waits-for-a-laggard")
        };
        node == host.id() || host.peers.heard_within(host.clock(), node, SILENT_MS) && has_the_log()
    }

    fn note_full_packs(&mut self, host: &Host) {
        let Some(shelf) = host.ordered_shelf() else { return };
        let (list, through) = (&self.replica.state().shelving().list, self.packable_through());
        let entry_bytes = list.newest().map_or(0, |it| it.size / (it.last + 1 - it.first));
        let filled = &mut self.shelf.rounds.filled;
        while filled.pop_front_if(|(index, _)| *index <= list.last()).is_some() {}
        let after = filled.back().map_or(list.last(), |(index, _)| *index);
        let is_full =
            through.saturating_sub(after) * entry_bytes >= shelf.sizes().pack_bytes as u64;
        if is_full && filled.len() < MOST_FILLED {
            filled.push_back((through, host.clock()));
        }
    }

    fn next_round(&mut self, host: &mut Host) -> Option<Round> {
        host.ordered_shelf()?;
        let (id, now, store) = (self.group().id(), host.clock(), &host.disk.store);
        let (list, through) = (&self.replica.state().shelving().list, self.packable_through());
        let rounds = &mut self.shelf.rounds;
        // A log that is whole begins later than the list ends only if the retention has taken what lay between.
        let after = list.last();
        let first = store.first_index(id).max(after + 1).max(rounds.earliest);
        let is_due = now >= rounds.due_at || !rounds.filled.is_empty();
        if !is_due || through < first || !store.is_whole(id) {
            return None;
        }
        rounds.wanted.take_if(|it| it.first != first);
        let ask = *rounds.wanted.get_or_insert(Ask { after, first, through, is_read_back: false });
        let voters = &self.replica.raft().membership()?.voters;
        let is_fit = |node: &NodeId| *node != host.id() && self.keeps_up(host, *node);
        let mut checkers = Vec::from_iter(voters.iter().copied().filter(is_fit));
        checkers.shuffle(&mut host.rng);
        checkers.sort_by_key(|node| Some(*node) == self.shelf.rounds.has_failed);
        let others = least_majority(voters.len()) - 1;
        checkers.truncate(others);
        (checkers.len() == others).then_some(())?;
        let packer = checkers.pop().unwrap_or(host.id());
        checkers.push(host.id());
        Some(Round {
            ask,
            awaited: vec![packer],
            checkers,
            pack: None,
            began_at: now,
            resend_at: 0,
        })
    }

    fn send_asks(&mut self, host: &mut Host) {
        let (group, now) = (self.group(), host.clock());
        let Some(round) = self.shelf.rounds.round.as_mut().filter(|it| now >= it.resend_at) else {
            return;
        };
        round.resend_at = now + RESEND_MS;
        let ask = round.ask;
        for node in round.awaited.clone() {
            match node == host.id() {
                true => self.handle_shelf_message(host, node, ShelfMessage::Ask(ask)),
                false => {
                    host.io.outbox.send(node, Message::Shelf(group, ShelfMessage::Ask(ask).into()))
                }
            }
        }
    }

    pub fn handle_shelf_message(&mut self, host: &mut Host, from: NodeId, message: ShelfMessage) {
        match message {
            ShelfMessage::Ask(ask) if self.shelf.duty.running == Some((from, ask)) => {}
            ShelfMessage::Ask(ask) => {
                self.shelf.duty.waiting = Some((from, ask));
                self.do_duty(host);
            }
            ShelfMessage::Answer(ask, pack) => self.handle_shelf_answer(host, from, ask, pack),
            ShelfMessage::BeginsAt(ask, first) => {
                let has_retention = self.state().forgotten_before() > 0;
                let rounds = &mut self.shelf.rounds;
                let is_awaited = |it: &mut Round| it.ask == ask && it.awaited.contains(&from);
                if has_retention && rounds.round.take_if(is_awaited).is_some() {
                    rounds.earliest = rounds.earliest.max(first);
                }
            }
        }
    }

    fn handle_shelf_answer(
        &mut self,
        host: &mut Host,
        from: NodeId,
        ask: Ask,
        pack: Option<PackRef>,
    ) {
        let (id, rounds) = (self.group().id(), &mut self.shelf.rounds);
        let is_awaited = |it: &mut Round| it.ask == ask && it.awaited.contains(&from);
        let Some(mut round) = rounds.round.take_if(is_awaited) else { return };
        // Unless the list grows meanwhile, the next round begins after a rest.
        rounds.rests_until = host.clock() + gap_ms(host).min(LONGEST_REST_MS);
        let Some(pack) = pack.filter(|it| it == round.pack.get_or_insert(*it)) else {
            rounds.has_failed = Some(from);
            return;
        };
        round.awaited.retain(|node| *node != from);
        if !ask.is_read_back && !planted!("pack-is-logged-on-the-packers-word") {
            round.ask = Ask { through: pack.last, is_read_back: true, ..ask };
            (round.awaited, round.resend_at) = (std::mem::take(&mut round.checkers), 0);
        }
        if !round.awaited.is_empty() {
            rounds.round = Some(round);
            return self.send_asks(host);
        }
        let checkpoint = host.disk.store.dated_checkpoint_up_to(id, pack.last);
        let mark =
            checkpoint.map(|(index, stamp, oldest_needed)| Mark { index, stamp, oldest_needed });
        if let Some(term) = rounds.term {
            self.log_shelved(term, Shelved { after: ask.after, pack, mark });
        }
    }

    /// Begins the work that it was asked for, once it has applied as much as its leader had.
    pub(super) fn do_duty(&mut self, host: &mut Host) {
        let (group, list) = (self.group(), &self.replica.state().shelving().list);
        let (duty, leader) = (&mut self.shelf.duty, self.replica.raft().leader());
        duty.waiting.take_if(|(asker, ask)| ask.after < list.last() || leader != Some(*asker));
        let Some((asker, ask)) = duty.waiting.filter(|_| duty.running.is_none()) else { return };
        let can_help = self.replica.raft().is_sure() && self.replica.is_current(host.clock());
        let Some(shelf) = host.ordered_shelf().filter(|_| can_help).cloned() else {
            duty.waiting = None;
            return self.finish_duty(host, asker, ask, None);
        };
        let is_ready = ask.after == list.last() && ask.through <= self.replica.applied();
        let (store, id) = (&host.disk.store, group.id());
        let has_expired = store.is_whole(id) && self.replica.state().forgotten_before() > 0;
        let first = store.first_index(id);
        if is_ready && has_expired && ask.first < first && host.level >= since::HOLLOW_BASES {
            duty.waiting = None;
            return self.tell_asker(host, asker, ShelfMessage::BeginsAt(ask, first));
        }
        if is_ready && host.shelf.packing_jobs < MOST_JOBS {
            (host.shelf.packing_jobs, duty.running) =
                (host.shelf.packing_jobs + 1, duty.waiting.take());
            let work = Work::Pack { asker, ask, log: host.disk.store.snapshot(group.id()) };
            let job = ShelfJob { group, instance: self.instance, shelf, list: list.clone(), work };
            host.io.outbox.output.jobs.push(Job::of_shelf(Lane::Shelf, job));
        }
    }

    pub(super) fn finish_duty(
        &mut self,
        host: &mut Host,
        asker: NodeId,
        ask: Ask,
        pack: Option<PackRef>,
    ) {
        self.shelf.duty.running = None;
        self.tell_asker(host, asker, ShelfMessage::Answer(ask, pack));
    }

    fn tell_asker(&mut self, host: &mut Host, asker: NodeId, answer: ShelfMessage) {
        match asker == host.id() {
            true => self.handle_shelf_message(host, asker, answer),
            false => host.io.outbox.send(asker, Message::Shelf(self.group(), answer.into())),
        }
    }
}

fn gap_ms(host: &Host) -> u64 {
    let window_ms = host.witness.roster().shelf().map_or(u64::MAX, |it| it.window_ms);
    LONGEST_GAP_MS.min(window_ms / PACKS_PER_WINDOW)
}
