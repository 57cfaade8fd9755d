//! The directory, raced against a plain scan of the records.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use quorate_protocol::ledger::{Cause, Filing, Head, Hold, Record};
use quorate_protocol::{Link, Name, NodeId};
use rand::Rng;

use crate::world::{World, fixtures};

const KEYS: u64 = 12;

fn grow(world: &mut World, records: usize) {
    for _ in 0..records {
        let committee = fixtures::name(["a", "a", "a", "b", "c"][world.rng.random_range(0..5)]);
        match world.rng.random_range(0..=KEYS) {
            KEYS => world.append(0, Record::Generation(world.shards[0].head().length as u16)),
            member => world.rotate_to(0, committee, member),
        };
        if world.rng.random_bool(0.3) {
            let (reporter, stolen) = (fixtures::key(0), fixtures::key(world.rng.random()).into());
            let filing = Filing { committee, since: 1, stolen, reporter, signature: None };
            world.append(0, Record::Report(filing.into()));
            let hold = Hold { committee, epoch: 1, subject: stolen, cause: Cause::Removal };
            world.append(0, Record::Hold(hold.into()));
        }
        if world.rng.random_bool(0.4) {
            let rung = (world.shards[0].head().length, world.rng.random());
            world.append(0, Record::Outcomes([rung].into()));
        }
        world.run(5);
        while world.rng.random_bool(0.5) {
            world.append(0, Record::Ticks(1));
            world.run(3);
        }
    }
}

/// Compares the view at several lengths of the shard's ledger with what a scan finds.
fn check(world: &World, node: NodeId) {
    let (mut head, mut generation) = (Head::EMPTY, 0);
    let mut chains: BTreeMap<Name, Vec<std::sync::Arc<Link>>> = BTreeMap::new();
    let newest = BTreeMap::from_iter(world.shards[0].records().filter_map(|record| match record {
        Record::Link(link) => Some((link.epoch().committee(), link.epoch().number())),
        _ => None,
    }));
    let (mut reports, mut holds, mut outcomes) = (Vec::new(), Vec::new(), Vec::new());
    for record in world.shards[0].records() {
        head = head.after(record);
        match record {
            Record::Link(link) => {
                chains.entry(link.epoch().committee()).or_default().push(link.clone())
            }
            Record::Generation(next) => generation = *next,
            Record::Report(filing) => reports.push(*filing.clone()),
            Record::Hold(hold) => holds.push(**hold),
            Record::Outcomes(rungs) => outcomes.push((head.length, rungs.clone())),
            _ => {}
        }
        let view = world.witness(node).view(0, head).unwrap().expect("the prefix is held");
        let numbers = view.outcome_records(Default::default()).unwrap();
        assert_eq!(Vec::from_iter(numbers.map(|it| view.outcome_record(it).unwrap())), outcomes);
        let rest = world.witness(node).accepted(0).records(head.length, usize::MAX).unwrap();
        assert_eq!(rest.iter().fold(head, Head::after), world.shards[0].head());
        if head.length % 17 != 1 && head != world.shards[0].head() {
            continue;
        }
        assert_eq!(view.generation(), generation);
        assert!(view.committees().eq(chains.keys().copied()));
        for (name, chain) in &chains {
            assert_eq!(view.epoch(name).unwrap().as_ref(), chain.last().map(|link| link.epoch()));
            let own = reports.iter().rev().filter(|it| it.committee == *name);
            assert!(view.reports(chain[0].epoch()).unwrap().iter().eq(own));
            let own = holds.iter().filter(|it| it.committee == *name);
            assert!(view.holds(chain[0].epoch(), usize::MAX).unwrap().unwrap().iter().eq(own));
            assert_eq!(view.epoch_number(name).unwrap(), Some(chain.len() as u64));
            assert_eq!(view.links(name, 0, u64::MAX).unwrap(), *chain);
            for number in 0..chain.len() + 2 {
                let expected = number.checked_sub(1).and_then(|at| chain.get(at));
                assert_eq!(view.link(name, number as u64).unwrap().as_ref(), expected);
            }
        }
        for key in (0..KEYS).map(fixtures::key) {
            let may_hold = |name: &Name, link: &Link| {
                link.epoch().holds(&key) || newest[name] > link.epoch().number()
            };
            let expected = chains.iter().filter(|(name, it)| may_hold(name, it.last().unwrap()));
            let expected = expected.map(|(name, _)| *name);
            assert!(view.names_from(Some(&key), Unbounded).eq(expected.clone()));
            let first = fixtures::name("a");
            assert!(
                view.names_from(Some(&key), Excluded(first)).eq(expected.filter(|it| *it > first))
            );
        }
    }
}

#[test]
fn a_key_on_many_committees_is_listed_in_order_from_any_name() {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    let name = |number: u64| fixtures::name(&format!("c{number:03}"));
    for number in (0..200).rev() {
        world.rotate_to(0, name(number), number % 2);
    }
    world.expect_within(10_000, "gossip", World::has_converged);
    let view = world.witness(0).view(0, world.shards[0].head()).unwrap().unwrap();
    let listed = view.names_from(Some(&fixtures::key(1)), Excluded(name(101)));
    assert!(listed.eq((103..200).step_by(2).map(name)));

    (100..200).for_each(|number| _ = world.rotate_to(0, name(number), 2));
    world.expect_within(10_000, "gossip", World::has_converged);
    let view = world.witness(0).view(0, world.shards[0].head()).unwrap().unwrap();
    let listed = view.names_from(Some(&fixtures::key(2)), Unbounded);
    assert!(listed.eq([32, 65, 98].into_iter().chain(100..200).map(name)), "a long walk can stop");
}

#[test]
fn views_agree_with_a_scan_through_checkpoints_restarts_and_orphans() {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    grow(&mut world, 150);
    world.expect_within(10_000, "gossip", World::has_converged);
    let witnessed = world.shards[0].head();

    world.isolate([0, 1]);
    grow(&mut world, 30);
    let orphan = world.rotate_to(0, fixtures::name("orphan"), 0);
    world.lose_records(0, witnessed.length);
    world.elect_unanimously(0, 2);
    world.expect_within(5_000, "the sweep", |world| world.shards[0].is_serving());
    grow(&mut world, 100);
    world.heal();
    world.expect_within(10_000, "gossip", World::has_converged);
    assert!(world.witness(0).view(0, orphan).unwrap().is_none());
    check(&world, 0);

    world.run(100);
    [0, 3].into_iter().for_each(|node| world.restart(node));
    check(&world, 0);
    check(&world, 3);
}

/// Two witnesses hold more or fewer ticks of the run than the ledger that wins, and then an orphan.
#[test]
fn ledgers_may_part_anywhere_in_a_run_of_ticks_that_is_partly_witnessed() {
    for (orphaned, kept) in (0..3).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut world = World::founded(1, 5, 1);
        let tick = |world: &mut World, count| {
            (0..count).for_each(|_| _ = world.append(0, Record::Ticks(1)))
        };
        world.elect(0, 0);
        world.rotate(0);
        tick(&mut world, 3);
        world.expect_within(10_000, "gossip", World::has_converged);
        let witnessed = world.shards[0].head();
        world.isolate([0, 1]);
        tick(&mut world, orphaned);
        world.rotate_to(0, fixtures::name("orphan"), 0);
        world.run(100);
        world.restart(1);
        world.lose_records(0, witnessed.length);
        world.elect_unanimously(0, 2);
        world.expect_within(5_000, "the sweep", |world| world.shards[0].is_serving());
        tick(&mut world, kept);
        world.rotate(0);
        tick(&mut world, 2);
        world.heal();
        world.expect_within(10_000, "gossip", World::has_converged);
        (0..5).for_each(|node| check(&world, node));
    }
}

#[test]
fn a_wiped_witness_copies_a_ledger_of_many_pieces() {
    let mut world = World::founded(1, 5, 1);
    world.elect(0, 0);
    for member in 0..2_000 {
        world.rotate_to(0, fixtures::name("a"), member % KEYS);
        world.run(4);
    }
    world.restart_wiped(4);
    world.expect_within(1_000, "catch-up", World::is_settled);
    let view = world.witness(4).view(0, world.shards[0].head()).unwrap().unwrap();
    assert!(view.records(0, usize::MAX).unwrap().iter().eq(world.shards[0].records()));
}
