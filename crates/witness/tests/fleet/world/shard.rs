//! A mock shard: one log that commits at once, a leader, and the host's duties towards its witness.
//!
//! It can lose data, and it never tells a deposed leader to stop. Every head that anybody could
//! reveal goes through [`Shard::report`], which fails the test on a fork or a lost record.

use std::collections::{BTreeMap, BTreeSet};

use quorate_crypto::Hash;
use quorate_protocol::fleet::Order;
use quorate_protocol::ledger::{Ballot, Head, Placement, Record};
use quorate_protocol::{Name, NodeId, ShardId};
use quorate_witness::{Event, Token};
use rand::Rng;

use super::{Input, World, fixtures};

const READ_INDEX_MS: u64 = 2;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Phase {
    Sweeping,
    /// The sweep's ballot is in the log, and not yet witnessed.
    Adopting,
    Serving,
}

pub struct Shard {
    pub leader: Option<NodeId>,
    pub placement: Placement,
    pub phase: Phase,
    /// The longest prefix that anybody was told of.
    pub reported: Head,
    /// The longest that an answer has shown, without its last ticks. A seal is witnessed before that.
    pub shown: Head,
    /// The positions of the links that are not active yet, and the length that the leader knows to be witnessed.
    seals: BTreeSet<u64>,
    stored: u64,
    /// Its leader activates nothing unless it is told to.
    pub holds_seals: bool,
    has_had_seals: bool,
    ticks: BTreeSet<Hash>,
    term: u32,
    ballot: Ballot,
    log: Vec<(Record, Head)>,
    /// The log's own mark of what has passed the gate.
    pub marked: Head,
    /// Every head there has ever been, orphans too, with the head before it.
    parents: BTreeMap<Hash, Head>,
}

impl Shard {
    pub fn new(voters: &[NodeId]) -> Self {
        Self {
            leader: None,
            placement: Placement { voters: voters.to_vec(), ..Placement::default() },
            phase: Phase::Sweeping,
            reported: Head::EMPTY,
            shown: Head::EMPTY,
            seals: BTreeSet::new(),
            stored: 0,
            holds_seals: false,
            has_had_seals: false,
            ticks: BTreeSet::new(),
            term: 0,
            ballot: Ballot::default(),
            log: Vec::new(),
            marked: Head::EMPTY,
            parents: BTreeMap::new(),
        }
    }

    pub fn head(&self) -> Head {
        self.log.last().map_or(Head::EMPTY, |&(_, head)| head)
    }

    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.log.iter().map(|(record, _)| record)
    }

    pub fn is_serving(&self) -> bool {
        self.leader.is_some() && self.phase == Phase::Serving
    }

    pub fn is_at_rest(&self) -> bool {
        self.is_serving() && self.marked == self.head()
    }

    fn push(&mut self, record: Record) {
        if let Record::Ticks(count @ 2..) = record {
            return (0..count).for_each(|_| self.push(Record::Ticks(1)));
        }
        let head = self.head().after(&record);
        self.parents.insert(head.digest, self.head());
        self.ticks.extend(matches!(record, Record::Ticks(_)).then_some(head.digest));
        if let Record::Witnesses(_) = record {
            self.seals.clear();
        }
        self.log.push((record, head));
    }

    /// What a fallback read that begins now must show.
    pub fn floor(&self) -> Head {
        if self.has_had_seals { self.shown } else { self.reported }
    }

    pub fn active(&self) -> Head {
        self.seals.first().map_or(self.head(), |at| self.log[*at as usize - 2].1)
    }

    fn show(&mut self, mut head: Head) {
        assert!(self.seals.first().is_none_or(|at| head.length < *at), "a sealed link was shown");
        while self.ticks.contains(&head.digest) {
            head = self.parents[&head.digest];
        }
        self.shown = std::cmp::max_by_key(self.shown, head, |it| it.length);
    }

    fn extends(&self, mut head: Head, prefix: Head) -> bool {
        while head.length > prefix.length {
            head = self.parents[&head.digest];
        }
        head == prefix
    }

    fn report(&mut self, head: Head) {
        if !self.extends(self.reported, head) {
            assert!(self.extends(head, self.reported), "the ledger forked");
            self.reported = head;
        }
        let lacks_it = self.phase == Phase::Serving && !self.extends(self.head(), self.reported);
        assert!(!lacks_it, "the shard serves without a record that was reported");
    }
}

impl World {
    /// An ordinary election: the log is intact.
    pub fn elect(&mut self, id: ShardId, leader: NodeId) {
        let (now, shard) = (self.now, &mut self.shards[id as usize]);
        (shard.leader, shard.term) = (Some(leader), shard.term + 1);
        (shard.seals, shard.stored) = Default::default();
        if shard.phase == Phase::Sweeping {
            let (placement, floor) = (shard.placement.clone(), shard.marked.length);
            self.call(leader).sweep(now, id, placement, floor);
        } else {
            self.call(leader).stop_leading(id);
            self.publish(id);
        }
    }

    /// An election by every replica, which may have lost the log.
    pub fn elect_unanimously(&mut self, id: ShardId, leader: NodeId) {
        self.shards[id as usize].phase = Phase::Sweeping;
        self.elect(id, leader);
    }

    /// Makes the shard lose all but the first `length` records, and its leader.
    pub fn lose_records(&mut self, id: ShardId, length: u64) {
        let shard = &mut self.shards[id as usize];
        shard.log.truncate(length as usize);
        shard.seals.clear();
        (shard.leader, shard.phase, shard.marked) = (None, Phase::Sweeping, Head::EMPTY);
    }

    /// Commits and publishes a record, and returns the new head.
    pub fn append(&mut self, id: ShardId, record: Record) -> Head {
        assert!(self.shards[id as usize].is_serving());
        self.shards[id as usize].push(record);
        self.publish(id);
        self.shards[id as usize].head()
    }

    /// Founds or rotates a committee, to a member with the key numbered `member`.
    pub fn rotate_to(&mut self, id: ShardId, committee: Name, member: u64) -> Head {
        self.append(id, self.next_link(id, committee, member))
    }

    fn next_link(&self, id: ShardId, committee: Name, member: u64) -> Record {
        let parent = self.shards[id as usize].records().rev().find_map(|record| match record {
            Record::Link(link) if link.epoch().committee() == committee => {
                Some(link.epoch().clone())
            }
            _ => None,
        });
        fixtures::link(committee, parent.as_deref(), member)
    }

    /// A rotation that is not active until it has been witnessed.
    pub fn seal(&mut self, id: ShardId) -> Head {
        let member = self.rng.random();
        let link = self.next_link(id, fixtures::name("treasury"), member);
        let shard = &mut self.shards[id as usize];
        if !shard.records().any(|it| *it == Record::Sealing) {
            shard.push(Record::Sealing);
        }
        shard.has_had_seals = true;
        shard.seals.insert(shard.head().length + 1);
        self.append(id, link)
    }

    /// Activates the seals that the leader knows to be witnessed.
    pub fn activate(&mut self, id: ShardId) {
        let Shard { seals, stored, .. } = &mut self.shards[id as usize];
        if seals.extract_if(..=*stored, |_| true).count() > 0 {
            self.publish(id);
        }
    }

    pub fn rotate(&mut self, id: ShardId) -> Head {
        let member = self.rng.random();
        self.rotate_to(id, fixtures::name("treasury"), member)
    }

    /// Rotates, and waits until that is reported.
    pub fn rotate_and_wait(&mut self, id: ShardId) -> Head {
        let head = self.rotate(id);
        self.expect_within(10_000, "a rotation", |world| world.shards[id as usize].is_at_rest());
        head
    }

    pub fn fleet_shard(&self) -> ShardId {
        Name::fleet().shard(self.shards.len() as u32)
    }

    /// Records a roster order in the fleet committee's shard.
    pub fn order_roster(&mut self, put: &[NodeId], remove: &[NodeId]) {
        let records = self.shards[self.fleet_shard() as usize].records();
        let order = Order::ChangeRoster {
            from_version: records.filter(|record| matches!(record, Record::Roster(_))).count()
                as u64,
            put: put.iter().map(|&id| fixtures::node(id)).collect(),
            remove: remove.to_vec(),
        };
        self.append(self.fleet_shard(), Record::Roster(fixtures::signed(order).into()));
    }

    pub(super) fn handle_event(&mut self, node: NodeId, event: Event) {
        let leads = |world: &Self, id: ShardId| world.shards[id as usize].leader == Some(node);
        match event {
            Event::Witnessed { shard: id, ballot, head, active } => {
                let is_leader = leads(self, id);
                let shard = &mut self.shards[id as usize];
                if is_leader && shard.ballot == ballot && shard.phase != Phase::Sweeping {
                    shard.marked = std::cmp::max_by_key(shard.marked, active, |it| it.length);
                    shard.stored = head.length;
                    if active == shard.head() {
                        shard.phase = Phase::Serving;
                    }
                    if !shard.holds_seals {
                        self.activate(id);
                    }
                }
                self.shards[id as usize].show(active);
                self.reveal(node, id, head);
            }
            Event::LedgerChanged { shard } => {
                self.reveal(node, shard, self.witness(node).witnessed(shard).head());
            }
            Event::Outbid { shard } if leads(self, shard) => self.elect_unanimously(shard, node),
            Event::Swept { shard, ballot, witnessed, best } if leads(self, shard) => {
                self.adopt(node, shard, ballot, witnessed, best);
            }
            Event::ConfirmHead { shard, token } => {
                let (life, term) =
                    (self.hosts[node as usize].life, self.shards[shard as usize].term);
                let done = Input::ReadIndex { life, shard, term, token };
                self.schedule(self.now + READ_INDEX_MS, node, done);
            }
            Event::Refreshed { token, ref heads } => {
                let floors = self.floors.remove(&(node, token)).unwrap();
                for (id, head) in heads.iter().filter_map(|&(id, head)| Some((id, head?))) {
                    let is_fresh = self.shards[id as usize].extends(head, floors[&id]);
                    assert!(is_fresh, "a fallback read missed a record that was reported");
                    self.shards[id as usize].show(head);
                    self.reveal(node, id, head);
                }
                self.events.push((node, event));
            }
            _ => self.events.push((node, event)),
        }
    }

    pub(super) fn finish_read_index(&mut self, node: NodeId, id: ShardId, term: u32, token: Token) {
        let shard = &self.shards[id as usize];
        if (shard.leader, shard.term) == (Some(node), term) {
            self.call(node).head_confirmed(id, token);
        }
    }

    fn reveal(&mut self, node: NodeId, id: ShardId, head: Head) {
        assert!(self.witness(node).view(id, head).unwrap().is_some(), "the local copy lacks it");
        self.shards[id as usize].report(head);
    }

    fn adopt(&mut self, node: NodeId, id: ShardId, ballot: Ballot, witnessed: Head, best: Head) {
        let view = self.witness(node).view(id, best).unwrap().expect("the local copy has the best");
        let records = view.records(0, usize::MAX).unwrap();
        let shard = &mut self.shards[id as usize];
        if !shard.extends(shard.head(), best) {
            shard.log.clear();
            records.into_iter().for_each(|record| shard.push(record));
        }
        (shard.ballot, shard.marked, shard.phase) = (ballot, witnessed, Phase::Adopting);
        self.publish(id);
    }

    pub fn publish(&mut self, id: ShardId) {
        let shard = &self.shards[id as usize];
        let tail = shard.records().skip(shard.marked.length as usize).cloned().collect();
        let (ballot, marked) = (shard.ballot, shard.marked);
        let active = shard.has_had_seals.then(|| shard.active());
        self.call(shard.leader.unwrap()).publish(id, ballot, marked, tail, active, true);
    }
}
