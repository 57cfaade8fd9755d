//! Three real copies of a ledger, from two timelines, gossip in every order.

use std::sync::Arc;

use quorate_protocol::ledger::{Ballot, Head, Record};
use quorate_store::SimDisk;

use crate::ledger::{Ledgers, Stamp};
use crate::message::Offer;
use crate::{SEGMENT_BYTES, files};

const PAIRS: [(usize, usize); 6] = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
const STEPS: u32 = 4;
const LIVE: [Record; 2] = [Record::Generation(1), Record::Generation(2)];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Knows {
    is_witnessed: bool,
    is_sure: bool,
}

const ALL_IT_CAN: Knows = Knows { is_witnessed: true, is_sure: true };

fn head(records: &[Record]) -> Head {
    records.iter().fold(Head::EMPTY, Head::after)
}

fn copy(round: u64, records: &[Record], knows: Knows) -> Ledgers {
    let store = files::open(Arc::new(SimDisk::new(0)), SEGMENT_BYTES).unwrap();
    let mut copy = Ledgers::load(store, 1).unwrap();
    let stamp = Stamp { ballot: Ballot { round, ..Ballot::default() }, head: head(records) };
    copy.absorb(&Offer::published(0, stamp, Head::EMPTY, records.to_vec())).unwrap();
    if knows.is_witnessed {
        copy.mark_witnessed(0, stamp).unwrap();
    }
    if knows.is_sure {
        copy.catch_up_to(0, stamp);
    }
    copy
}

/// A copy that is contradicted has stopped its node.
fn gossip(copies: &mut [Ledgers], (mut from, mut to): (usize, usize)) {
    for _ in 0..2 {
        if [from, to].iter().any(|it| copies[*it].contradicted.is_some()) {
            return;
        }
        let offer = copies[from].offer(0, 0).unwrap();
        copies[to].absorb(&offer).unwrap();
        if copies[to].to_show.take().is_none() {
            return;
        }
        (from, to) = (to, from);
    }
    panic!("they show each other their copies without end");
}

/// Copy 0 knows the live timeline to be witnessed, copy 1 may know less, and copy 2 is abandoned.
fn check(new: impl Fn() -> [Ledgers; 3]) {
    for schedule in 0..PAIRS.len().pow(STEPS) {
        let mut copies = new();
        for step in 0..STEPS {
            gossip(&mut copies, PAIRS[schedule / PAIRS.len().pow(step) % PAIRS.len()]);
            for (at, copy) in copies.iter().enumerate() {
                let is_live = copy.get(0).accepted.head == head(&LIVE);
                assert!(is_live || at > 0 && !copy.is_sure(), "{at} has strayed in {schedule}");
                assert!(!is_live || copy.contradicted.is_none(), "{at} has stopped in {schedule}");
            }
        }
        gossip(&mut copies, (0, 2));
        let is_noticed = copies[2].fork_or_stop(0) || copies[0].fork_or_stop(0);
        assert!(if copies[0].is_sure() { copies[2].contradicted.is_some() } else { is_noticed });
    }
}

impl Ledgers {
    fn is_sure(&self) -> bool {
        self.get(0).is_sure()
    }

    fn fork_or_stop(&self, shard: u32) -> bool {
        self.get(shard).fork().is_some() || self.contradicted.is_some()
    }
}

#[test]
fn no_order_of_gossip_stops_a_live_copy_or_leaves_a_stray_one_sure() {
    let abandoned = [1, 3, 4].map(Record::Generation);
    let both = [false, true];
    let kinds = both.map(|is_witnessed| both.map(|is_sure| Knows { is_witnessed, is_sure }));
    for (round, length) in [(1, 2), (1, 3), (3, 1), (3, 2), (3, 3)] {
        for is_sure in both {
            let first = || copy(2, &LIVE, Knows { is_sure, ..ALL_IT_CAN });
            let last = || copy(round, &abandoned[..length], Knows { is_sure: false, ..ALL_IT_CAN });
            check(|| [first(), copy(0, &[], kinds[0][0]), last()]);
            for knows in kinds.concat() {
                check(|| [first(), copy(2, &LIVE, knows), last()]);
            }
        }
    }
}

/// Founders that began again apart from their grown fleet have the higher ballot.
#[test]
fn of_two_sure_copies_the_older_roster_stops_and_else_the_lower_ballot() {
    for (other, stopped) in
        [(Record::Witnesses(1), [true, false]), (Record::Generation(3), [false, true])]
    {
        for pair in [(0, 1), (1, 0)] {
            let mut copies =
                [copy(9, &LIVE, ALL_IT_CAN), copy(1, std::slice::from_ref(&other), ALL_IT_CAN)];
            gossip(&mut copies, pair);
            assert_eq!(copies.map(|it| it.contradicted.is_some()), stopped);
        }
    }
}

#[test]
fn a_longer_run_of_the_witnessed_ticks_is_no_other_timeline() {
    let ticked = |count| copy(1, &[Record::Generation(1), Record::Ticks(count)], ALL_IT_CAN);
    let mut copies = [ticked(5), ticked(2)];
    gossip(&mut copies, (0, 1));
    assert_eq!(copies[1].get(0).witnessed, copies[0].get(0).witnessed);
    assert!(copies.iter().all(|it| it.contradicted.is_none()));
}
