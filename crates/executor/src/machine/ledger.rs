//! The machine's memory of bookmarks, holds, payments and orders, and the changes that it has yet to save.

use crate::record::{Approval, Changes, Hold, Key, Order, Record, ReferenceHash, Rulings};
use quorate_client::Bookmarks;
use quorate_protocol::stream::Bookmark;
use quorate_protocol::{Generation, Id, Name, ShardId};
use std::collections::{HashMap, HashSet};

#[derive(Default)]
pub struct Ledger {
    changes: Changes,
    bookmarks: Bookmarks,
    holds: HashMap<Id, (Hold, Approval)>,
    rulings: Rulings,
    served: HashSet<Name>,
    rewound: HashSet<ShardId>,
    /// The payments that are remembered, and each by its key.
    paid: HashSet<Id>,
    paid_under: HashMap<Key, Id>,
    payments: u64,
    last_number: u64,
}

impl Ledger {
    pub fn load(&mut self, record: &Record) {
        match record {
            Record::Bookmark(shard, bookmark) => drop(self.bookmarks.insert(*shard, **bookmark)),
            Record::Held(approval, hold) => {
                self.holds.insert(approval.id, (hold.clone(), *approval));
            }
            Record::Served(committee) => drop(self.served.insert(*committee)),
            Record::Rewound(shard, _) => drop(self.rewound.insert(*shard)),
            Record::Paid(number, id) => {
                if let Some(oldest) = self.paid_under.insert(record.key(), *id) {
                    self.paid.remove(&oldest);
                }
                self.paid.insert(*id);
                self.payments = self.payments.max(number + 1);
            }
            _ => {}
        }
        if let Record::Waiting(approval) | Record::Held(approval, _) = record {
            self.last_number = self.last_number.max(approval.number);
        }
    }

    pub fn put(&mut self, record: Record) {
        self.load(&record);
        self.changes.push((record.key(), Some(record)));
    }

    pub fn delete(&mut self, key: Key) {
        self.changes.push((key, None));
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    /// It is greater than that of any approval which is stored.
    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    pub fn bookmarks(&self) -> &Bookmarks {
        &self.bookmarks
    }

    pub fn advance(&mut self, shard: ShardId, bookmark: Bookmark) {
        self.put(Record::Bookmark(shard, bookmark.into()));
    }

    pub fn note_loss(&mut self, shard: ShardId) {
        self.put(Record::Rewound(shard, 0));
    }

    pub fn has_met_loss(&self, shard: ShardId) -> bool {
        self.rewound.contains(&shard)
    }

    /// Whether an approval that the feed gives now may have been given, and paid, before a loss.
    pub fn may_repeat(&self, shard: ShardId, id: Id, present: Generation) -> bool {
        self.has_met_loss(shard) && id.generation() != present
    }

    pub fn note_paid(&mut self, id: Id) {
        self.put(Record::Paid(self.payments, id));
    }

    /// It may have paid one that it no longer remembers.
    pub fn has_paid(&self, id: Id) -> bool {
        self.paid.contains(&id)
    }

    pub fn held(&self) -> usize {
        self.holds.len()
    }

    pub fn is_held(&self, id: Id) -> bool {
        self.holds.contains_key(&id)
    }

    pub fn drop_hold(&mut self, id: Id) {
        self.holds.remove(&id);
        self.delete(Key::Held(id));
    }

    pub fn has_served(&self, committee: Name) -> bool {
        self.served.contains(&committee)
    }

    pub fn skips(&self, id: Id) -> bool {
        self.rulings.skips(id)
    }

    pub fn blind_skips(&self) -> impl Iterator<Item = (Name, Id)> {
        self.rulings.blind_skips()
    }

    pub fn hold_by_reference(&self, id: Id, reference: Option<ReferenceHash>) -> Option<Hold> {
        self.rulings.hold_by_reference(id, reference)
    }

    pub fn excuses(&self, id: Id, hold: &Hold) -> bool {
        self.rulings.excuses(id, hold)
    }

    /// Returns the approval if the order has released it from its hold.
    pub fn obey(&mut self, order: Order) -> Option<Approval> {
        let id = order.id;
        self.rulings.add(order);
        let &(ref hold, approval) = self.holds.get(&id)?;
        if !self.skips(id) && !self.excuses(id, hold) {
            return None;
        }
        self.drop_hold(id);
        let number = self.next_number();
        (!self.skips(id)).then_some(Approval { number, ..approval })
    }
}
