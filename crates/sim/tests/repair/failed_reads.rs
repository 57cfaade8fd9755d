//! Reads that fail for a while on every replica at once, and harm no byte.

use crate::{ALL, Aged};
use quorate_core::{Stop, give_up, timeline};
use quorate_protocol::fleet::Order;
use quorate_protocol::{Failure, NodeId, Request};
use quorate_sim::Scenario;
use std::sync::Arc;

impl Aged {
    fn fail_reads(&mut self, ending: &str, share: f64) {
        ALL.into_iter().for_each(|node| self.disk(node).fail_reads(ending, share));
    }

    /// A node exits if it must add to a block that it cannot read.
    fn let_reads_pass(&mut self) {
        self.fail_reads("", 0.0);
        let stopped = Vec::from_iter(ALL.into_iter().filter(|it| !self.script.world.is_up(*it)));
        self.script.start(&stopped);
    }

    /// Asks for certificates, and starts any node that exits, as a service manager would.
    fn assert_nothing_is_called_lost(&mut self, span_ms: u64) {
        let until = self.script.world.now() + span_ms;
        for (turn, id) in self.approved.clone().into_iter().cycle().step_by(7).enumerate() {
            let node = turn as NodeId % 5;
            if !self.script.world.is_up(node) {
                self.script.start(&[node]);
            }
            let answer = self.script.world.call(node, self.certificate(id));
            assert!(!matches!(answer, Err(Failure::Refused(_))), "{id}: {answer:?}");
            self.script.world.sleep(100);
            if self.script.world.now() >= until {
                return;
            }
        }
    }
}

#[test]
fn reads_that_fail_for_a_while_on_every_node_cost_no_certificate() {
    for (seed, (ending, share)) in (1..).zip([(".log", 1.0), (".log", 0.5), ("", 1.0), ("", 0.1)]) {
        for restarts in [false, true] {
            println!("{share} of the reads of *{ending} fail; restarts: {restarts}");
            let mut aged = Aged::new(seed);
            (0..5).for_each(|_| aged.decide());
            aged.fail_reads(ending, share);
            if restarts {
                aged.restart_all();
            }
            aged.assert_nothing_is_called_lost(30_000);
            aged.let_reads_pass();
            aged.assert_heals();
        }
    }
}

/// Nodes 1 to 4 truly lack the entry, and would call it lost on node 0's word.
#[test]
fn the_last_copy_of_an_entry_is_not_called_lost_while_it_cannot_be_read() {
    keep_the_last_copy_unread(false);
}

/// A node that can read nothing never ends its inspection, and so answers no peer anyway.
#[test]
fn nor_is_it_if_only_its_own_segment_cannot_be_read() {
    keep_the_last_copy_unread(true);
}

fn keep_the_last_copy_unread(reads_the_rest: bool) {
    let mut aged = Aged::new(1);
    let (open, vote) = aged.script.decision(0);
    let (Request::Open(signed), Request::Vote(cast)) = (&open, &vote) else { panic!() };
    let (id, signature) = (signed.body.id(), cast.signature.clone());
    [open, vote].into_iter().for_each(|request| drop(aged.script.insist(0, request).unwrap()));
    if reads_the_rest {
        (0..60).for_each(|_| aged.decide());
    }
    aged.script.world.sleep(200_000);
    (1..5).for_each(|node| aged.spoil(node, "log", signature.bare()));
    let mut unread = ".log".to_string();
    if reads_the_rest {
        let mut paths = aged.files(0, "log", ".log").into_iter().map(|it| it.0);
        unread = paths
            .find(|path| aged.contents(0, path).windows(64).any(|it| it == signature.bare()))
            .unwrap();
    }
    aged.disk(0).fail_reads(&unread, 1.0);
    aged.approved = vec![id];
    aged.assert_nothing_is_called_lost(90_000);
    for node in 1..5 {
        let lost = aged.script.world.core(node).unwrap().pin_files().lost_entries;
        assert!(lost.is_empty(), "node {node} would tell a backup that {lost:?} are lost");
    }
    aged.let_reads_pass();
    aged.assert_heals();
}

#[test]
fn no_command_gives_up_what_a_drive_only_fails_to_read() {
    let mut aged = Aged::new(1);
    aged.script.rotate(0);
    aged.decide();
    aged.script.world.kill(0);
    let disk = Arc::new(aged.disk(0));
    for dir in ["log", "witness"] {
        let (newest, _) = aged.files(0, dir, ".log").pop().unwrap();
        let end = aged.contents(0, &newest).iter().rposition(|byte| *byte != 0).unwrap();
        disk.lose_block(&newest, end as u64).unwrap();
    }
    for answer in [
        give_up::log(disk.clone(), 0),
        give_up::history(disk.clone(), 0),
        give_up::ledger(disk.clone(), 0),
        timeline::give_up(disk.clone(), &[0], 1).map(|()| None),
    ] {
        assert!(matches!(answer, Err(Stop::Unread { .. })), "{answer:?}");
    }
    assert!(aged.copies_aside().is_empty());
}

/// Five stopped nodes that have written off a sixth, and where each has that order, in a sealed segment.
fn with_an_old_write_off() -> (Aged, [(String, u64); 5]) {
    let mut scenario = Scenario::calm(6, 5, 1);
    scenario.tuning.witness_segment_bytes = 4096;
    let mut aged = Aged::of(scenario, 1);
    aged.script.world.kill(5);
    aged.script.order(0, Order::WriteOff { nodes: vec![5] }).unwrap();
    // A checkpoint of the ledger must cover that segment, or the ledger alone keeps the node from starting.
    while ALL.iter().any(|node| aged.files(*node, "witness", ".checkpoint").is_empty()) {
        aged.script.rotate(0);
    }
    aged.script.world.sleep(5000);
    aged.script.cut_power(&ALL);
    let signed = aged.script.world.charter.fleet_genesis().hash().0;
    let places = ALL.map(|node| {
        let mut files = aged.files(node, "witness", ".log").into_iter().rev().skip(1);
        let place = files.find_map(|(path, _)| {
            let at = aged.contents(node, &path).windows(32).rposition(|it| it == signed)?;
            Some((path, at as u64))
        });
        place.expect("a sealed segment has the order")
    });
    (aged, places)
}

fn assert_all_know_the_write_off(aged: &mut Aged) {
    aged.wait_for_the_scrubber();
    for node in ALL {
        assert_eq!(aged.script.fleet(node).network.written_off, [5], "node {node}");
    }
    assert_eq!(aged.damaged(), [0; 5]);
}

#[test]
fn a_write_off_outlasts_a_start_at_which_no_drive_reads_it() {
    let (mut aged, places) = with_an_old_write_off();
    ALL.into_iter().for_each(|node| aged.disk(node).fail_reads(&places[node as usize].0, 1.0));
    aged.script.start(&ALL);
    aged.script.world.sleep(5000);
    aged.let_reads_pass();
    assert_all_know_the_write_off(&mut aged);
}

#[test]
fn a_write_off_in_a_bad_sector_is_borrowed_from_a_peer() {
    let (mut aged, [(path, at), ..]) = with_an_old_write_off();
    aged.disk(0).lose_block(&path, at).unwrap();
    aged.script.start(&ALL);
    assert_all_know_the_write_off(&mut aged);
}

#[test]
fn a_write_off_that_is_damaged_on_every_node_is_forgotten_only_by_an_operators_word() {
    for spoilt in [&ALL[1..], &ALL] {
        let (mut aged, _) = with_an_old_write_off();
        let signed = aged.script.world.charter.fleet_genesis().hash().0;
        spoilt.iter().for_each(|node| aged.spoil(*node, "witness", &signed));
        for _ in 0..2 {
            aged.restart_all();
            aged.script.world.sleep(20_000);
        }
        if spoilt == ALL {
            let fleet = aged.script.fleet(0);
            assert!(fleet.network.written_off.is_empty(), "the order was not damaged");
            assert!(fleet.reports.iter().all(|it| it.blank && !it.witness_sure));
            aged.script.cut_power(&ALL);
            for node in ALL {
                assert!(give_up::orders(Arc::new(aged.disk(node))).unwrap());
            }
            aged.script.start(&ALL);
            aged.script.order(0, Order::WriteOff { nodes: vec![5] }).unwrap();
        }
        assert_all_know_the_write_off(&mut aged);
        aged.script.rotate(0);
    }
}
