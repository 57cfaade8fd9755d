//! Follows one shard's news as a node does for its inbox streams, which must skip no open decision.

use crate::World;
use crate::client::Client;
use quorate_consensus::Role;
use quorate_observer::Upset;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::{Addressed, Carried, Notice, Notices, Subscription, Withheld};
use quorate_protocol::{
    Answer, Cursor, Failure, Id, Name, Refusal, Reply, Request, ShardId, Subject,
};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};

/// The load's own reads never wait this long, which tells the answer to this one from theirs.
const CHECK_WAIT_MS: u32 = 1;

#[derive(Default)]
pub(crate) struct Inbox {
    shard: ShardId,
    cursor: Option<Cursor>,
    withheld: Vec<Withheld>,
    /// Decisions that were signed since its first cursor, and of which it has not been told.
    untold: BTreeMap<Id, (Name, Stage)>,
    told: BTreeSet<Id>,
    /// The highest that any replica was seen to have.
    newest_term: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Signed,
    Opened,
    /// It had opened before the present poll was sent, and no leader that may lack it was left by then.
    Due,
    /// That poll has reached the present without it, so it must have ended.
    Passed,
}

impl Inbox {
    pub fn follow(world: &mut World, client: &mut Client, shard: ShardId) -> Self {
        let mut inbox = Self { shard, ..Self::default() };
        inbox.poll(world, client);
        inbox
    }

    pub fn note_signed(&mut self, id: Id, committee: Name) {
        if self.cursor.is_some() {
            self.untold.insert(id, (committee, Stage::Signed));
        }
    }

    /// Takes the answer to any request for its shard. It polls again unless the run `is_calm` and
    /// nothing is withheld, so a run cannot end while anything is.
    ///
    /// # Panics
    /// If the news goes back, repeats a decision or skips one.
    pub fn handle_answer(
        &mut self,
        world: &mut World,
        client: &mut Client,
        request: &Request,
        answer: &Answer,
        is_calm: bool,
    ) {
        match (request, answer) {
            (Request::Open(open), Ok(_)) => {
                if let Some((_, stage @ Stage::Signed)) = self.untold.get_mut(&open.body.id()) {
                    *stage = Stage::Opened;
                }
                self.note_terms(world);
            }
            (Request::Item { wait_ms: CHECK_WAIT_MS, .. }, Ok(Reply::Decision(view))) => {
                let is_passed = matches!(self.untold.remove(&view.id), Some((_, Stage::Passed)));
                // A loss can open again what had ended, and then the cursor expires.
                let may_reopen = client.upsets.has_befallen(self.shard, Upset::Loss);
                let is_skipped = is_passed && view.tally.outcome == Outcome::Open && !may_reopen;
                assert!(!is_skipped, "an inbox was never told of {}", view.id);
            }
            (Request::Notices(_), Ok(Reply::Notices(page))) => self.read(world, client, page),
            (Request::Notices(_), Err(Failure::Refused(refusal))) => {
                assert_eq!(*refusal, Refusal::CursorExpired);
                *self = Self { shard: self.shard, ..Self::default() };
            }
            _ => {}
        }
        if matches!(request, Request::Notices(_)) && !(is_calm && self.withheld.is_empty()) {
            self.poll(world, client);
        }
    }

    fn read(&mut self, world: &mut World, client: &mut Client, page: &Notices) {
        let before = self.cursor.replace(page.cursor);
        assert!(before <= self.cursor, "the news goes from {before:?} to {:?}", page.cursor);
        for Addressed { committee, notice, .. } in &page.news {
            let notice = match notice {
                Carried::Nothing => None,
                Carried::Plain(notice) => Some(notice.clone()),
                Carried::Encoded(bytes) => {
                    client.summary.add("runs", "encoded_invitations", 1);
                    Some(quorate_api::read_notice(bytes.clone()).expect("a leader encoded it"))
                }
            };
            match notice {
                Some(Notice::Decision(invitation)) => {
                    assert_eq!(invitation.open.body.id(), invitation.id);
                    assert!(self.told.insert(invitation.id), "{} is news twice", invitation.id);
                    self.untold.remove(&invitation.id);
                    client.summary.add("runs", "invitations", 1);
                }
                // The page had no room, so a stream would ask for all that it is owed.
                None => self.untold.retain(|_, (of, _)| of != committee),
                Some(_) => {}
            }
        }
        self.withheld.clone_from(&page.withheld);
        client.summary.add("runs", "withheld", page.withheld.len() as u64);
        let is_told =
            |of: &Name| !page.has_more && page.withheld.iter().all(|it| it.committee != *of);
        let due = self.untold.iter_mut().filter(|(_, (of, it))| *it == Stage::Due && is_told(of));
        for (&id, &mut (committee, ref mut stage)) in due {
            *stage = Stage::Passed;
            let (subject, wait_ms) = (Subject::Decision, CHECK_WAIT_MS);
            client.send(
                world,
                0,
                Request::Item { committee, subject, id, wait_ms, generation_id: None },
            );
        }
    }

    fn note_terms(&mut self, world: &World) {
        let terms = world.ids().filter_map(|id| world.replica(id, self.shard)).map(|it| it.term());
        self.newest_term = terms.fold(self.newest_term, u64::max);
    }

    /// News needs no quorum. So a leader that wakes from a pause can give a page that ends before its
    /// successor's decisions. The cursor ends there too, and the next poll after it has stepped down owes them.
    fn may_lag(&mut self, world: &World) -> bool {
        self.note_terms(world);
        let mut replicas = world.ids().filter_map(|id| world.replica(id, self.shard));
        replicas.any(|it| it.role() == Role::Leader && it.term() < self.newest_term)
    }

    fn poll(&mut self, world: &mut World, client: &mut Client) {
        if !self.may_lag(world) {
            let opened = self.untold.values_mut().filter(|(_, stage)| *stage == Stage::Opened);
            opened.for_each(|(_, stage)| *stage = Stage::Due);
        }
        let (shard, after, withheld) = (self.shard, self.cursor, self.withheld.clone());
        let subscription =
            Subscription { shard, after, withheld, wait_ms: 2000, ..Subscription::default() };
        let within_ms = if world.rng.random_bool(0.1) { 3000 } else { 100 };
        client.send(world, within_ms, Request::Notices(Box::new(subscription)));
    }
}
