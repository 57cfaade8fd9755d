//! Rotations that are witnessed first, and activated afterwards.

use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;

const SLOW_SYNC_MS: u64 = 200;
const CONSENT: u64 = 1 << 50;

fn sealing(nodes: u32, seed: u64) -> (Script, Vec<NodeId>) {
    let mut scenario = Scenario::calm(nodes, 3, 1);
    scenario.tuning.always_seals = true;
    let mut script = Script::seeded(scenario, seed);
    let shard = script.replicas(0);
    (script, shard)
}

fn slow_witnesses(script: &mut Script, nodes: &[NodeId], sync_ms: u64) {
    for &node in nodes {
        script.world.machine(node).slow_lanes_ms.insert(Lane::Witness, sync_ms);
    }
}

/// The member stays, so an open or a report fits both epochs.
fn last_vote_of_an_edit(script: &mut Script, node: NodeId) -> Request {
    let (key, member) = quorate_sim::operator(1);
    let next = Config { max_life_ms: 600_000, ..Config::new(vec![member], 1) };
    let Request::Open(open) = script.decision(node).0 else { unreachable!() };
    let next = script.epoch.successor(next).unwrap().into();
    let proposal = Proposal { next, proposer: key.public_key(), terms: open.body.terms };
    let vote = Vote::sign(Subject::Proposal, &script.epoch, proposal.id(), Choice::Approve, key);
    script.insist(node, Request::Propose(Box::new(proposal.sign(key)))).unwrap();
    Request::Vote(vote)
}

fn epoch_in(answer: &Answer) -> Option<EpochNumber> {
    match answer.as_ref().ok()? {
        Reply::Committee(view) => Some(view.epoch.number()),
        Reply::Committees(page) => page.epochs.iter().map(|it| it.number()).max(),
        Reply::Opened(opened) => Some(opened.tally.epoch),
        Reply::Proposal(view) => Some(view.proposal.body.next.number()),
        _ => None,
    }
}

/// The longest wait of the reads that come every 10 ms across a rotation, and the wait of its last vote.
fn waits_across_a_rotation(reads_before: usize) -> (u64, u64) {
    let mut script = Script::new(Scenario::calm(9, 3, 1));
    let leader = script.replicas(0)[0];
    let (_, consent) = script.prepare_rotation(leader);
    script.world.sleep(5000);
    let all = script.others(&[]);
    slow_witnesses(&mut script, &all, SLOW_SYNC_MS);
    (0..reads_before).for_each(|_| _ = script.read(leader));
    let began = script.world.now();
    script.world.submit(leader, CONSENT, consent);
    for after_ms in (10..1500).step_by(10) {
        script.world.submit_after(after_ms, leader, after_ms, script.reading());
    }
    let mut waits = BTreeMap::new();
    while waits.len() < 150 {
        for (ticket, answer) in script.world.advance(began + 10_000) {
            assert!(ticket != CONSENT || epoch_in(&answer) == Some(2), "{answer:?}");
            waits.insert(ticket, script.world.now() - began - ticket % CONSENT);
        }
    }
    assert_eq!(script.world.metrics(leader).unwrap().seals, u64::from(reads_before > 0));
    let own = waits.remove(&CONSENT).unwrap();
    (waits.into_values().max().unwrap(), own)
}

#[test]
fn the_bystanders_of_a_busy_shard_wait_for_no_sync_and_an_idle_one_seals_nothing() {
    let ((busy, sealed), (idle, unsealed)) =
        (waits_across_a_rotation(40), waits_across_a_rotation(0));
    println!("reads wait {busy} ms and {idle} ms, and the rotation {sealed} ms and {unsealed} ms");
    assert!(busy < SLOW_SYNC_MS / 10 && idle > 3 * SLOW_SYNC_MS / 2);
    assert!(sealed > 2 * SLOW_SYNC_MS && sealed < unsealed + SLOW_SYNC_MS / 10);
}

/// Z83. Half a second without news from the gate used to end all sealing, just when a storm needs it.
#[test]
fn a_rotation_behind_a_slow_gate_is_sealed_too() {
    let (mut script, shard) = sealing(9, 1);
    let ((key, member), leader) = (quorate_sim::operator(1), shard[0]);
    let other = script.first_epoch(leader, "other".parse().unwrap(), Config::new(vec![member], 1));
    let (_, consent) = script.prepare_rotation(leader);
    let all = script.others(&[]);
    slow_witnesses(&mut script, &all, 5 * SLOW_SYNC_MS);
    script.world.submit(leader, 0, Request::Found(Link::found(other, [key]).into()));
    script.world.sleep(4 * SLOW_SYNC_MS);
    script.world.submit(leader, CONSENT, consent);
    script.world.sleep(SLOW_SYNC_MS);
    let began = script.world.now();
    assert_eq!(script.read(leader).0, 1);
    assert!(script.world.now() < began + SLOW_SYNC_MS / 10);
    assert_eq!(script.world.metrics(leader).unwrap().seals, 1);
}

/// The followers' witnesses are slow, so the fleet has the link long before the shard may activate it.
#[test]
fn a_fallback_read_does_not_show_a_seal() {
    let (mut script, shard) = sealing(9, 1);
    let (_, consent) = script.prepare_rotation(shard[0]);
    let (open, _) = script.decision(shard[0]);
    slow_witnesses(&mut script, &shard[1..], 8000);
    script.world.submit(shard[0], CONSENT, consent);
    script.world.sleep(200);
    script.world.isolate(&shard);
    let outsider = script.others(&shard)[0];
    assert_eq!(script.read(outsider).0, 1);
    assert_eq!(epoch_in(&script.world.call(shard[0], open)), Some(1));
}

/// Every holder of the mark restarts in turn, and then the shard dies.
#[test]
fn the_mark_outlasts_the_restart_of_all_who_had_it() {
    let (mut script, shard) = sealing(7, 1);
    script.rotate(shard[0]);
    let outsiders = script.others(&shard);
    for &node in &outsiders {
        script.restart(&[node]);
        script.await_that("it was ready", |it| it.world.metrics(node).unwrap().ready);
    }
    script.cut_power(&shard);
    assert_eq!(script.read(outsiders[0]).0, 2);
}

/// The leader is cut off with an open under the old epoch in its log, and the disks are copied. Its successor
/// reports that open under the new epoch, and the copies are put back.
#[test]
fn an_open_in_a_lost_tail_does_not_come_back_under_the_epoch_before_a_seal() {
    let (mut script, shard) = sealing(9, 1);
    let (open, vote) = (script.decision(shard[0]).0, last_vote_of_an_edit(&mut script, shard[0]));
    slow_witnesses(&mut script, &shard[1..], 1000);
    script.world.submit(shard[0], CONSENT, vote);
    script.world.sleep(200);
    script.send_to_be_logged(shard[0], std::slice::from_ref(&open), 10);
    script.world.isolate(&shard[..1]);
    script.world.sleep(20);
    let copies = script.back_up(&shard);
    script.cut_power(&shard[..1]);
    script.world.cuts.clear();
    slow_witnesses(&mut script, &shard, 0);
    assert_eq!(epoch_in(&script.insist(shard[1], open.clone()).map_err(Into::into)), Some(2));

    script.world.drop_frames();
    script.restore(&copies);
    assert_eq!(script.insist(shard[0], open), Err(Refusal::Interrupted));
}

/// What the clients of a run have been told.
#[derive(Default)]
struct Told {
    newest: EpochNumber,
    /// By ticket: the newest epoch when it was sent, and the open that it carries.
    asked: Vec<(EpochNumber, Option<Id>)>,
    captured: BTreeMap<Id, EpochNumber>,
    hashes: BTreeMap<EpochNumber, quorate_crypto::Hash>,
    written_off: Vec<NodeId>,
}

impl Told {
    fn ask(&mut self, script: &mut Script, node: NodeId, request: Request) {
        let id = if let Request::Open(open) = &request { Some(open.body.id()) } else { None };
        // A retry, or the first answer to an open that was sent earlier, may show an older epoch.
        let is_read = matches!(request, Request::Committee { .. } | Request::Committees { .. });
        script.world.submit(node, self.asked.len() as u64, request);
        self.asked.push((if is_read { self.newest } else { 0 }, id));
    }

    fn listen(&mut self, script: &mut Script, span_ms: u64) {
        let until = script.world.now() + span_ms;
        while script.world.now() < until {
            for (ticket, answer) in script.world.advance(until) {
                let Some(number) = epoch_in(&answer) else { continue };
                let (floor, id) = self.asked.get(ticket as usize).copied().unwrap_or_default();
                assert!(number >= floor, "an answer went back to {number}");
                self.newest = self.newest.max(number);
                if let Some(id) = id {
                    assert_eq!(*self.captured.entry(id).or_insert(number), number, "two epochs");
                }
                let hash = match &answer {
                    Ok(Reply::Committee(view)) => view.epoch.hash(),
                    Ok(Reply::Proposal(view)) => view.proposal.body.next.hash(),
                    _ => continue,
                };
                assert_eq!(*self.hashes.entry(number).or_insert(hash), hash, "the chain forked");
            }
        }
    }
}

/// Each seed strikes at another moment of a rotation, while all nodes are asked for the epoch all the time.
/// `SEAL_SEEDS=1000..2000` runs other seeds.
#[test]
fn no_answer_goes_back_whenever_a_fault_meets_a_seal() {
    let seeds = std::env::var("SEAL_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("SEAL_SEEDS is FIRST..END");
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        assert!(std::panic::catch_unwind(|| play(seed)).is_ok(), "seed {seed} failed");
    }
}

fn play(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut script, shard) = sealing(*[7, 9].choose(rng).unwrap(), seed);
    let (script, mut told) = (&mut script, Told::default());
    let (all, vote) = (script.others(&[]), last_vote_of_an_edit(script, shard[0]));
    let opens = [(); 3].map(|()| script.decision(shard[0]).0);
    for &node in &all {
        slow_witnesses(script, &[node], *[0, 0, 3, 10].choose(rng).unwrap());
    }
    // The fleet then has the link long before the shard may activate it.
    if rng.random_bool(0.4) {
        slow_witnesses(script, &shard[1..], *[300, 1500].choose(rng).unwrap());
    }
    told.ask(script, shard[0], vote);
    let (strikes_at, mut copies) = (rng.random_range(0..40), Vec::new());
    for step in 0..150 {
        if step == strikes_at {
            copies = strike(script, &mut told, &shard, &opens[0], rng);
        } else if step == 105 {
            script.world.cuts.clear();
            script.restore(&copies);
            let standing = script.others(&told.written_off);
            let down = Vec::from_iter(standing.into_iter().filter(|it| !script.world.is_up(*it)));
            script.start(&down);
        }
        let list = Request::Committees { key: None, after: None, limit: 9 };
        let open = opens.choose(rng).filter(|_| step > strikes_at && step % 8 == 0).cloned();
        for request in [list, script.reading()].into_iter().chain(open) {
            told.ask(script, *all.choose(rng).unwrap(), request);
        }
        told.listen(script, if step < 50 { 1 } else { 60 });
    }
    let outsider = script.others(&shard)[0];
    assert!(script.read(outsider).0 >= told.newest, "the fleet went back");
}

/// Returns the copies of disks that are to be put back later.
fn strike(
    script: &mut Script,
    told: &mut Told,
    shard: &[NodeId],
    open: &Request,
    rng: &mut SmallRng,
) -> Vec<(NodeId, quorate_store::SimImage)> {
    let (all, others) = (script.others(&[]), script.others(shard));
    let some = Vec::from_iter(all.choose_multiple(rng, 3).copied());
    match rng.random_range(0..15) {
        0 => script.cut_power(&shard[..1]),
        1 => script.cut_power(shard),
        2 => script.world.isolate(shard),
        3 => script.world.isolate(&shard[..1]),
        4 => script.world.isolate(&some),
        5 => script.restart(&some),
        6 => script.restart(&all),
        7 => {
            let key = quorate_sim::operator(1).0;
            let report = Report::sign(&script.epoch, key.public_key(), key);
            told.ask(script, shard[0], Request::Report(Box::new(report)));
        }
        8 => {
            let later = [(); 4].map(|()| script.world.add_machine(all.clone()));
            let put = later.map(quorate_sim::node).into();
            let order = Order::ChangeRoster { from_version: 0, put, remove: Vec::new() };
            told.ask(script, shard[0], script.sign_order(order));
        }
        9 => {
            told.written_off = shard.into();
            script.cut_power(shard);
            script.order(others[0], Order::WriteOff { nodes: shard.into() }).unwrap();
            let rebuild = script.rebuild(others[0], &others);
            script.order(others[0], rebuild).unwrap();
        }
        10 => return script.back_up(shard),
        // The mark reaches the fleet, and the activation no follower.
        11..14 => script.world.cuts.extend(shard[1..].iter().map(|it| (shard[0], *it))),
        _ => {
            script.send_to_be_logged(shard[0], std::slice::from_ref(open), 1);
            script.world.isolate(&shard[..1]);
            script.world.sleep(20);
            return script.back_up(shard);
        }
    }
    Vec::new()
}
