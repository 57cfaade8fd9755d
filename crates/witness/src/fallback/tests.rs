use std::sync::Arc;

use quorate_protocol::ledger::{Ballot, Record};
use quorate_store::SimDisk;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;
use crate::fleet::Fleet;
use crate::inheritance::Inheritance;
use crate::ledger::Ledgers;
use crate::message::Offer;
use crate::{SEGMENT_BYTES, files};

#[expect(dead_code, reason = "only its roster is needed here")]
#[path = "../../tests/fleet/world/fixtures.rs"]
mod fixtures;

fn stamp(round: u64, records: &[Record]) -> Stamp {
    let head = records.iter().fold(Head::EMPTY, Head::after);
    Stamp { ballot: Ballot { round, ..Ballot::default() }, head }
}

/// A witness that knows these records to be witnessed.
fn holding(round: u64, records: &[Record]) -> Context {
    let store = files::open(Arc::new(SimDisk::new(0)), SEGMENT_BYTES).unwrap();
    let (mut ledgers, held) = (Ledgers::load(store, 1).unwrap(), stamp(round, records));
    ledgers.absorb(&Offer::published(0, held, Head::EMPTY, records.to_vec())).unwrap();
    ledgers.mark_witnessed(0, held).unwrap();
    let fleet = Fleet::open(0, fixtures::roster(5, 1), &ledgers.store).unwrap();
    Context {
        counter: Default::default(),
        now: 0,
        announces_changes: false,
        announces_marks: false,
        rng: SmallRng::seed_from_u64(0),
        inheritance: Inheritance::of(&fleet, &ledgers),
        comparison: Default::default(),
        fleet,
        spare_logs: BTreeMap::new(),
        ledgers,
        peers: Peers::new(0, 0, 5),
        waves: Default::default(),
        fetches: Default::default(),
        events: Default::default(),
    }
}

/// A disk from an abandoned timeline may outrank the answer without holding it.
#[test]
fn a_read_ends_only_on_a_copy_that_holds_its_answer() {
    let copy = [1, 2].map(Record::Generation);
    let other = [1, 3, 4].map(Record::Generation);
    for (answer, is_held) in
        [(&copy[..1], true), (&copy, true), (&other[..2], false), (&other, false)]
    {
        let shards = [(0, Some(Told { stamp: stamp(1, answer), active: None }))].into();
        let mut refresh = Refresh { deadline: 0, shards, heads: Vec::new() };
        refresh.collect_heads(&mut holding(2, &copy)).unwrap();
        let expected = Vec::from_iter(is_held.then_some((0, Some(stamp(2, &copy).head))));
        assert_eq!(refresh.heads, expected, "{answer:?}");
    }
}
