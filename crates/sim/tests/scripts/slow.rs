//! Slow is not dead. All times are simulated.

use crate::script::Script;
use quorate_core::Load;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use std::time::Duration;

impl Script {
    fn leads(&self, node: NodeId) -> usize {
        self.world.metrics(node).unwrap().leading
    }

    /// Reads through `node` at 500 a second, for so long.
    fn keep_reading(&mut self, node: NodeId, span_ms: u64) {
        for nth in 0..span_ms / 2 {
            self.world.submit_after(2 * nth, node, nth, self.reading());
        }
        let until = self.world.now() + span_ms + 50;
        while self.world.now() < until {
            self.world.advance(until);
        }
    }
}

#[test]
fn a_shard_whose_needed_disks_are_slow_answers_every_try_and_rotates() {
    // A write takes two syncs, so the last of these stands for syncs of a second.
    for (nodes, slow, slow_ms) in
        [(3, 1..2, 800), (3, 1..2, 2000), (5, 0..5, 2000), (7, 0..7, 2000)]
    {
        let mut script = Script::new(Scenario::calm(nodes, nodes.min(5), 1));
        let shard = script.replicas(0);
        let opens = Vec::from_iter((0..200).map(|_| script.decision(shard[0]).0));
        let mut all = [shard.clone(), script.others(&shard)].concat();
        if nodes == 3 {
            script.cut_power(&all.split_off(2));
        }
        all[slow].iter().for_each(|id| script.world.machine(*id).slow_disk_ms = slow_ms);
        let entry = *all.last().unwrap();
        for (nth, open) in (0..).zip(opens) {
            script.world.submit_after(200 * nth, entry, nth, open);
        }
        let mut answers = Vec::new();
        while answers.len() < 200 {
            answers.extend(script.world.advance(u64::MAX));
        }
        // The first ten seconds are for finding out how slow it is.
        let failed = Vec::from_iter(answers.iter().filter(|(nth, it)| *nth >= 50 && it.is_err()));
        assert!(failed.is_empty(), "{nodes} nodes, {slow_ms} ms: {failed:?}");
        script.rotate(entry);
        let reports = script.fleet(entry).reports;
        let mut causes = reports.iter().flat_map(|it| &it.held_back);
        assert!(causes.any(|it| it.starts_with("commits take")), "{nodes} nodes, {slow_ms} ms");
    }
}

#[test]
fn a_starved_node_leads_nothing_and_forwards_little_until_it_is_fed() {
    starve_and_feed(None);
}

#[test]
fn so_does_one_that_had_much_to_do() {
    starve_and_feed(Some(Load::new(60, 0)));
}

fn starve_and_feed(usual: Option<Load>) {
    let mut script = Script::new(Scenario::calm(5, 5, 10));
    let node = script.replicas(0)[0];
    usual.into_iter().for_each(|it| script.world.set_load(node, it));
    script.keep_reading(node, 1000);
    assert_eq!(script.leads(node), 2);
    script.world.set_load(node, Load::new(20, 80));
    script.keep_reading(node, 300);
    assert_eq!(script.leads(node), 0);
    assert!(script.fleet(node).reports[node as usize].held_back[0].contains("CPU"));

    (0..1000).for_each(|nth| script.world.submit(node, nth, script.reading()));
    let mut answers = Vec::new();
    while answers.len() < 1000 {
        answers.extend(script.world.advance(u64::MAX).into_iter().map(|it| it.1));
    }
    answers.retain(|it| *it != Err(Unknown::NotAdmitted { try_another_node: true }.into()));
    assert!((256..600).contains(&answers.len()) && answers.iter().all(Result::is_ok));

    script.world.set_load(node, Load::default());
    script.world.sleep(10_000);
    assert_eq!(script.leads(node), 2);
}

#[test]
fn beside_busy_peers_a_leader_hands_over_once_its_starvation_has_lasted() {
    let mut script = Script::new(Scenario::calm(5, 5, 10));
    let node = script.replicas(0)[0];
    let waiting = |waiting| Load::new(20, waiting);
    script.world.ids().for_each(|id| script.world.set_load(id, waiting(25)));
    for (percent, ms) in [(80, 1200), (25, 300)].repeat(3) {
        script.world.set_load(node, waiting(percent));
        script.keep_reading(node, ms);
        assert_eq!(script.leads(node), 2, "a moment's wait moved its shards");
    }
    script.world.set_load(node, waiting(80));
    script.keep_reading(node, 3000);
    assert_eq!(script.leads(node), 0);
}

#[test]
fn a_fleet_that_is_starved_all_over_moves_no_leader() {
    let mut script = Script::new(Scenario::calm(5, 5, 10));
    let node = script.replicas(0)[0];
    for id in script.world.ids() {
        script.world.set_load(id, Load::new(20, if id == node { 80 } else { 45 }));
    }
    script.keep_reading(node, 3000);
    assert_eq!(script.leads(node), 2);
}

#[test]
fn a_storm_of_governance_waits_and_the_decisions_beside_it_do_not() {
    const STORM: u64 = 15_000;
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let node = script.replicas(0)[0];
    let opens = Vec::from_iter((0..150).map(|_| script.decision(node).0));
    let (proposal, _) = script.prepare_rotation(node);
    // It can take 10,000 requests a second, and for one second gets half as many again.
    script.world.machine(node).request_cost = Duration::from_micros(100);
    for nth in 0..STORM {
        script.world.submit_after(nth * 1000 / STORM, node, 1000 + nth, proposal.clone());
    }
    for (nth, open) in (0..).zip(opens) {
        script.world.submit_after(10 * nth, node, nth, open);
    }
    let (start, mut left) = (script.world.now(), STORM + 150);
    while left > 0 {
        for (ticket, answer) in script.world.advance(u64::MAX) {
            answer.unwrap();
            let wait = (script.world.now() - start).saturating_sub(10 * ticket);
            assert!(ticket >= 1000 || wait < 60, "open {ticket} waited {wait} ms");
            left -= 1;
        }
    }
    assert!(script.world.now() - start < 1700, "the node stood idle");
}

#[test]
fn a_busy_node_leaves_at_its_first_hung_sync_unless_all_disks_hang() {
    for (hanging, most_ms, leads) in [(1, 200, 0), (5, 2000, 1)] {
        let mut script = Script::new(Scenario::calm(5, 5, 1));
        let shard = script.replicas(0);
        let opens = Vec::from_iter((0..600).map(|_| script.decision(shard[0]).0));
        let start = script.world.now();
        for (nth, open) in (0..).zip(opens) {
            script.world.submit_after(4 * nth, shard[1], nth, open);
        }
        script.world.sleep(1000);
        let mut left = 600 - script.world.advance(0).len();
        shard[..hanging].iter().for_each(|id| script.world.machine(*id).slow_disk_ms = 600);
        while left > 0 {
            for (nth, _) in script.world.advance(u64::MAX) {
                let wait = script.world.now() - start - 4 * nth;
                assert!(wait <= most_ms, "{wait} ms, with {hanging} disks");
                left -= 1;
            }
        }
        assert_eq!(script.leads(shard[0]), leads);
    }
}

/// A veto may need a chain, so a time lock would run out meanwhile.
#[test]
fn more_reads_than_every_disk_can_serve_keep_out_no_other_committees() {
    let mut script = crate::references::archiving(Scenario::calm(5, 5, 1));
    let (id, leader) = (script.approved(0).id, script.replicas(0)[0]);
    script.world.sleep(crate::references::ARCHIVED_MS);
    for node in script.world.ids() {
        script.world.machine(node).slow_lanes_ms.insert(Lane::Lookup, 400);
        script.world.machine(node).queues_slow_jobs = true;
    }
    let read =
        Request::Certificate { committee: script.name, id, generation_id: None, times: false };
    let chain = Request::Chain { committee: Name::fleet(), from: 1, limit: 1, times: false };
    (0..600).for_each(|nth| script.world.submit_after(50 * nth, leader, nth, read.clone()));
    (10..30).for_each(|at| script.world.submit_after(1000 * at, leader, 1000 * at, chain.clone()));
    let mut answers = Vec::new();
    while answers.len() < 620 {
        answers.extend(script.world.advance(u64::MAX));
    }
    let served = answers.iter().filter(|(_, it)| it.is_ok());
    let (chains, certificates): (Vec<_>, Vec<_>) = served.partition(|(tag, _)| *tag >= 600);
    assert_eq!(chains.len(), 20);
    // In 30 s a disk has time for 55 beside those.
    assert!(certificates.len() >= 25, "{}", certificates.len());
}

/// Each read takes most of a request's patience, so none that first waits for another can be in time.
#[test]
#[should_panic(expected = "open bug V10: ")]
fn a_chain_waits_for_no_certificate_of_another_committee() {
    let mut script = crate::references::archiving(Scenario::calm(1, 1, 1));
    let id = script.approved(0).id;
    script.world.sleep(crate::references::ARCHIVED_MS);
    script.world.machine(0).slow_lanes_ms.insert(Lane::Lookup, 1800);
    let read =
        Request::Certificate { committee: script.name, id, generation_id: None, times: false };
    let chain = Request::Chain { committee: Name::fleet(), from: 1, limit: 1, times: false };
    (0..600).for_each(|nth| script.world.submit_after(50 * nth, 0, nth, read.clone()));
    (1..=10).for_each(|at| script.world.submit_after(2500 * at, 0, 1000 * at, chain.clone()));
    let mut answers = Vec::new();
    while answers.len() < 610 {
        answers.extend(script.world.advance(u64::MAX));
    }
    let served = answers.iter().filter(|(tag, it)| *tag >= 600 && it.is_ok()).count();
    assert_eq!(served, 10, "open bug V10: the certificates keep chains out");
}

#[test]
fn a_leader_whose_reads_are_slow_or_hang_hands_over_although_its_syncs_are_quick() {
    for (lane, slow_ms) in [
        (Lane::Lookup, 400),
        (Lane::Lookup, 2500),
        (Lane::Lookup, 600_000),
        (Lane::Background, 600_000),
    ] {
        let mut script = crate::references::archiving(Scenario::calm(5, 5, 1));
        let (id, leader) = (script.approved(0).id, script.replicas(0)[0]);
        script.world.sleep(crate::references::ARCHIVED_MS);
        script.world.machine(leader).slow_lanes_ms.insert(lane, slow_ms);
        script.approved(0);
        let read =
            Request::Certificate { committee: script.name, id, generation_id: None, times: false };
        let entry = script.others(&[leader])[0];
        (0..80).for_each(|nth| script.world.submit_after(500 * nth, entry, nth, read.clone()));
        let (mut answers, mut has_handed_over) = (Vec::new(), false);
        while answers.len() < 80 {
            answers.extend(script.world.advance(u64::MAX));
            has_handed_over |= answers.len() <= 20 && script.leads(leader) == 0;
        }
        assert!(has_handed_over, "{lane:?}, {slow_ms} ms");
        // It is tried again after ever longer rests, which costs the reads that are then under way.
        answers.sort_by_key(|(nth, _)| *nth);
        let is_outage = |reads: &[(u64, Answer)]| reads.iter().all(|(_, it)| it.is_err());
        assert!(!answers[20..].windows(6).any(is_outage), "{lane:?}, {slow_ms} ms: {answers:?}");
    }
}
