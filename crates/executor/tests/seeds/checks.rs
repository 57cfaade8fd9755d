//! The promises, judged from outside the machine: by the service, the disk and the program.

use crate::service::Approval;
use crate::world::{Kind, World};
use quorate_executor::machine::{Answer, PATIENCE};
use quorate_executor::record::{Key, Order, Record, Ruling};
use quorate_protocol::{EpochNumber, Id, Millis, Name};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Account {
    /// The last read of each committee's live epoch that no start has used.
    pub asked_at: BTreeMap<Name, Millis>,
    /// When each last started.
    pub started: BTreeMap<Id, Millis>,
    paid: BTreeSet<Id>,
    /// For each approval, the revocations of its key that stood, or that it was held for, at a release.
    released: BTreeMap<Id, BTreeSet<(EpochNumber, Millis)>>,
    /// An operator was told that these never started.
    stopped: BTreeSet<Id>,
    /// When each skip was stored.
    skipped_at: BTreeMap<Id, Millis>,
    /// Those that were gone when a gap was reported for them or their shard.
    reported: BTreeSet<Id>,
    /// So many of each committee's first approvals need not be looked at again for their order.
    in_order: BTreeMap<Name, usize>,
}

impl World {
    pub fn check_start(&mut self, committee: Name, ids: &[Id]) {
        let (life, it) = (self.life.as_ref().unwrap(), &self.service.committees[&committee]);
        let asked_at =
            self.account.asked_at.remove(&committee).expect("a start needs a read of its own");
        let fresh_from = asked_at.max(self.now.saturating_sub(PATIENCE));
        assert!(it.is_pinned, "{committee} is a stranger");
        assert!(!life.is_stopping, "it was told to stop");
        assert!(it.frozen_since.is_none_or(|at| at >= fresh_from), "{committee} is frozen");
        assert!(
            self.kind != Kind::Sequential || life.running.is_empty(),
            "a line waits in the pipe"
        );
        assert!(self.now >= life.reads_from, "the program is not reading");
        assert!(self.kind == Kind::Batches || ids.len() == 1, "a line waits behind another");
        if self.kind == Kind::PerPayment {
            let young =
                life.running.keys().filter(|id| self.account.started[id] + PATIENCE > self.now);
            assert!(young.count() < self.rules.places, "more than --jobs run");
        }
        for id in ids {
            assert!(!life.running.contains_key(id), "two copies of {id} run");
            assert!(
                !self.account.stopped.contains(id),
                "{id} is paid after a skip that found it unstarted"
            );
            if self.service.revocation(*id).is_some_and(|it| it.1 < fresh_from) {
                assert!(self.account.released.contains_key(id), "{id} rests on a revoked key");
                self.marks.insert("a release was paid");
            }
            self.account.started.insert(*id, self.now);
        }
        // A crash may bring back what was paid. Nothing overtakes what was not, unless that is out of the way.
        let first = &self.service.approvals[&ids[0]];
        let from = self.account.in_order.entry(committee).or_default();
        for id in it.approvals.get(*from..first.nth).unwrap_or_default() {
            let Approval { key, is_gone, .. } = &self.service.approvals[id];
            let is_aside = *is_gone
                || self.service.ever_revoked.contains(&(committee, *key))
                || self.account.skipped_at.contains_key(id);
            assert!(self.account.paid.contains(id) || is_aside, "{} has overtaken {id}", ids[0]);
            *from += 1;
        }
    }

    pub fn note_answer(&mut self, id: Id, answer: &Answer) {
        self.account.paid.extend((*answer == Answer::Done).then_some(id));
    }

    pub fn hear_note(&mut self, text: &str) {
        if text.starts_with("HELD: c") {
            self.marks.insert("an approval was held");
        } else if text.contains("slow to answer") {
            self.marks.insert("the live epoch came too late");
        } else if let Some(gap) = text.strip_prefix("GAP: ") {
            assert!(self.rules.allow_gaps, "it has passed a gap unbidden");
            let words = Vec::from_iter(gap.split(' '));
            if let ["shard", shard, ..] = words[..] {
                self.marks.insert("a gap was passed");
                let is_its =
                    |it: &Approval| self.service.shard_of(it.committee).to_string() == shard;
                let gone = self.service.approvals.iter().filter(|(_, it)| it.is_gone && is_its(it));
                self.account.reported.extend(gone.map(|(id, _)| *id));
            } else {
                self.marks.insert("an approval was gone");
                self.account.reported.insert(words[words.len() - 1].parse().unwrap());
            }
        }
    }

    fn store(&mut self, order: Order) {
        let number = self.last_order() + 1;
        self.disk.insert(Key::Order(number), Record::Order(number, order));
    }

    /// As `executor release` does. Earlier programs recorded no keys, and a clock may be `ahead`.
    pub fn release(&mut self, id: Id, has_keys: bool, ahead: Millis) {
        let (committee, standing) =
            (self.service.approvals[&id].committee, self.service.revocation(id));
        let ruling = Ruling::ReleasedIn(self.service.committees[&committee].epoch);
        let excused =
            has_keys.then(|| Vec::from_iter(standing.map(|_| self.service.public_key(id))));
        let mut order = Order {
            excuses_reference: false,
            committee,
            id,
            ruling,
            at_ms: self.now + ahead,
            excused,
            answered: None,
            reference: None,
        };
        let mut known = Vec::from_iter(standing);
        if let Some(Record::Held(_, hold)) = self.disk.get(&Key::Held(id)).filter(|_| has_keys) {
            assert!(self.service.is_true(id, hold), "{id} is held for a revocation that never was");
            order = order.answering(hold);
            known.push((hold.since, hold.since_ms));
        }
        for revocation in known {
            self.account.released.entry(id).or_default().insert(revocation);
        }
        self.store(order);
    }

    /// Marks each hold that a release would have lifted by its epoch's number.
    pub fn note_outlived_releases(&mut self) {
        for record in self.disk.values() {
            if let Record::Order(_, order @ Order { ruling: Ruling::ReleasedIn(epoch), .. }) =
                record
                && let Some(Record::Held(_, hold)) = self.disk.get(&Key::Held(order.id))
                && *epoch >= hold.since
            {
                self.marks.insert(match order.excused {
                    None => "a release without keys outlived its epoch",
                    Some(_) if order.at_ms >= hold.since_ms => {
                        "a postdated release outlived its epoch"
                    }
                    Some(_) => continue,
                });
            }
        }
    }

    /// As `executor skip` does: one transaction stores the order and finds its approval.
    pub fn skip(&mut self, id: Id) {
        let committee = self.service.approvals[&id].committee;
        self.store(Order {
            excuses_reference: false,
            committee,
            id,
            ruling: Ruling::Skipped,
            at_ms: self.now,
            excused: None,
            answered: None,
            reference: None,
        });
        self.account.skipped_at.entry(id).or_insert(self.now);
        let found = self.disk.values().find_map(|record| match record {
            Record::Waiting(it) | Record::Held(it, _) if it.id == id => Some(it.may_have_started),
            _ => None,
        });
        if found == Some(false) {
            self.marks.insert("a skip found it unstarted");
            assert!(
                !self.account.started.contains_key(&id),
                "a skip found {id} unstarted, and it had started"
            );
        }
        if found != Some(true) && !self.account.started.contains_key(&id) {
            self.account.stopped.insert(id);
        }
    }

    /// For a time in which every answer comes soon.
    pub fn check_skips_have_ended(&self) {
        for id in self.life.iter().flat_map(|it| it.running.keys()) {
            let at = self.account.skipped_at.get(id);
            assert!(at.is_none_or(|at| self.now < at + PATIENCE), "{id} runs on after its skip");
        }
    }

    pub fn unpaid(&self, committee: Name) -> usize {
        let approvals = &self.service.committees[&committee].approvals;
        approvals.iter().filter(|id| !self.account.paid.contains(id)).count()
    }

    /// An approval that is not paid, skipped by an order, rightly held, or reported as a gap.
    pub fn unaccounted(&self) -> Option<Id> {
        let Account { paid, skipped_at, reported, released, .. } = &self.account;
        let is_held = |id: &Id| {
            let Some(Record::Held(_, hold)) = self.disk.get(&Key::Held(*id)) else { return false };
            self.service.is_true(*id, hold)
                && released.get(id).is_none_or(|it| !it.contains(&(hold.since, hold.since_ms)))
        };
        let is_settled = |(id, it): &(&Id, &Approval)| {
            paid.contains(id)
                || skipped_at.contains_key(id)
                || it.is_gone && reported.contains(id)
                || is_held(id)
        };
        self.service.approvals.iter().find(|it| !is_settled(it)).map(|(id, _)| *id)
    }
}
