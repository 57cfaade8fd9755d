//! Two random timelines, and a random meeting of them. `TIMELINE_SEEDS=0..10000` runs more than the usual share.
//!
//! The ordinary seeds draw these too, but among so much else that they seldom meet the narrow moments.

use super::{ALL, Timelines, listing};
use crate::script::Script;
use quorate_core::{give_up, timeline};
use quorate_protocol::fleet::Order;
use quorate_protocol::ledger::{Ballot, Head};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, pick};
use quorate_store::SimImage;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::sync::Arc;

#[derive(Debug, Clone, Copy)]
enum Step {
    Rotate,
    Sweep,
    /// A log remembers its last 64 terms.
    Elect(u32),
    WriteOff,
}

fn draw_steps(rng: &mut SmallRng) -> Vec<Step> {
    let step = |rng: &mut SmallRng| match rng.random_range(0..20) {
        0..8 => Step::Rotate,
        8..17 => Step::Sweep,
        _ => Step::Elect(pick(rng, &[1, 1, 70])),
    };
    (0..rng.random_range(1..7)).map(|_| step(rng)).collect()
}

/// Notes each term in which a replica leads meanwhile.
fn rest(script: &mut Script, span_ms: u64, terms: &mut BTreeSet<u64>) {
    for _ in 0..span_ms / 20 {
        script.world.sleep(20);
        let leading = |id| script.world.replica(id, 0).filter(|it| it.leader() == Some(id));
        terms.extend(ALL.into_iter().filter_map(leading).map(|it| it.term()));
    }
}

/// Each step ends with an approval, through `node`.
fn take(step: Step, script: &mut Script, node: NodeId, terms: &mut BTreeSet<u64>) {
    match step {
        // No two timelines make the same epoch.
        Step::Rotate => {
            let now = script.world.now();
            let proposal = script.propose(node, |it| it.max_life_ms -= now);
            script.execute(node, proposal.vote(Choice::Approve));
        }
        Step::Sweep => script.restart(&ALL),
        Step::Elect(times) => (0..times).for_each(|_| {
            let leader = script.replicas(node)[0];
            script.restart(&[leader]);
            rest(script, 1000, terms);
        }),
        Step::WriteOff => {
            script.cut_power(&ALL);
            script.start(&ALL[..4]);
            script.order(node, Order::WriteOff { nodes: vec![4] }).unwrap();
        }
    }
    script.approved(node);
    rest(script, 2000, terms);
}

struct Play {
    it: Timelines,
    rng: SmallRng,
    live_terms: BTreeSet<u64>,
    /// The abandoned time gave one. A disk that gives up only its ledger keeps that.
    has_order: bool,
}

impl Play {
    /// Node 4's witness misses the end of the sweep with which the live time begins.
    fn leave_a_witness_behind(&mut self) {
        let world = &mut self.it.script.world;
        if self.rng.random() {
            while !world.replica(4, 0).unwrap().is_sure() {
                world.sleep(1);
            }
            world.machine(4).slow_lanes_ms.insert(Lane::Witness, 60_000);
        } else {
            (0..4).for_each(|id| _ = world.machine(id).slow_lanes_ms.insert(Lane::Witness, 200));
            while !world.metrics(4).unwrap().witness_sure {
                world.sleep(1);
            }
            world.isolate(&[4]);
            world.drop_frames();
        }
    }

    /// The abandoned disk of `old` comes back, and may at first meet only node 4.
    fn meet(&mut self, old: NodeId, meets_one: bool) {
        let Self { it, rng, .. } = self;
        let (script, others) = (&mut it.script, Vec::from_iter((0..5).filter(|id| *id != old)));
        script.world.cuts.clear();
        if rng.random() {
            script.cut_power(&ALL);
        }
        script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
        script.world.finish_jobs();
        if meets_one {
            script.world.isolate(&[old, 4]);
        }
        script.world.drop_frames();
        script.restore(&it.abandoned[old as usize..=old as usize]);
        script.start(&others);
        (0..50).for_each(|after_ms| script.world.submit_after(after_ms, old, 0, listing()));
        it.assert_shows_only_the_live_epoch();
        it.script.world.cuts.clear();
    }

    /// Does what the runbook says, or what that of 0.7.0 did, on each node that has the abandoned ledger.
    fn attend(&mut self, old: NodeId, may_have_copied: bool) {
        rest(&mut self.it.script, 10_000, &mut self.live_terms);
        let (mut nodes, script) = (self.it.stopped(), &mut self.it.script);
        let side = |id| Some(script.world.core(id)?.branches().first()?.timeline);
        nodes.extend(ALL.into_iter().filter(|id| side(old).is_some() && side(*id) == side(old)));
        assert!(nodes.contains(&old), "the abandoned disk goes on");
        assert!(
            may_have_copied || nodes.len() == 1 || side(old).is_some(),
            "{nodes:?} have stopped"
        );
        script.cut_power(&nodes);
        for &id in &nodes {
            script.world.machine(id).stopped = None;
            let disk = Arc::new(script.world.machine(id).disk.clone());
            match self.has_order || self.rng.random() {
                true => timeline::give_up(disk, &[0], 1).unwrap(),
                false => drop(give_up::ledger(disk, 0).unwrap()),
            }
        }
        script.start(&nodes);
    }
}

/// How two timelines are made to differ, where chance would seldom do it.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Shape {
    /// They take the same steps, so their ledgers may have the same rank.
    Twins,
    /// The live log has forgotten the terms of all that the abandoned one holds.
    LongLive,
    /// The abandoned log has forgotten the terms of all that the live one holds.
    LongAbandoned,
}

/// The abandoned disk comes back to a running fleet, and no request helps to give it away.
fn play_quietly(seed: u64) {
    use Shape::*;
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario::calm(5, 5, 1);
    scenario.tuning.checkpoint_ms = pick(&mut rng, &[1000, 10_000]);
    let mut script = Script::seeded(scenario, seed);
    let (first, first_epoch) = (script.back_up(&ALL), script.epoch.clone());
    let shape = pick(&mut rng, &[Twins, Twins, LongLive, LongAbandoned]);
    let has_open_decision = rng.random();
    let mut live_once = |is_long| {
        script.world.drop_frames();
        script.restore(&first);
        script.epoch = first_epoch.clone();
        // It keeps the log from being trimmed.
        if has_open_decision {
            script.open(0, 3_600_000);
        }
        let elections = if is_long { rng.random_range(70..140) } else { 0 };
        for step in [Step::Rotate, Step::Elect(elections), Step::Sweep] {
            take(step, &mut script, 0, &mut BTreeSet::new());
        }
        let approval = script.approved(0);
        script.world.sleep(12_000);
        (approval, script.back_up(&ALL))
    };
    let (abandoned_approval, abandoned) = live_once(shape == LongAbandoned);
    let (item, _) = live_once(shape == LongLive);

    let (mut it, old) = (Timelines { script, abandoned, abandoned_approval }, pick(&mut rng, &ALL));
    it.script.restore(&it.abandoned[old as usize..=old as usize]);
    it.script.world.sleep(10_000);
    assert_eq!(it.stopped(), [old], "{shape:?}");
    it.script.cut_power(&[old]);
    give_up::ledger(Arc::new(it.script.world.machine(old).disk.clone()), 0).unwrap();
    it.script.start(&[old]);
    it.assert_all_serve(it.script.epoch.number(), &item);
    let [own, other] = [old, (old + 1) % 5].map(|id| it.script.world.replica(id, 0).unwrap());
    assert_eq!(own.beginning(), other.beginning(), "{shape:?}: the abandoned log goes on");
}

/// A disk that has promised a higher ballot makes the leader sweep again, which adds no record.
/// Returns all the disks from just before that sweep, if there is one.
fn outbid(script: &mut Script, disk: &[(NodeId, SimImage)]) -> Option<Vec<(NodeId, SimImage)>> {
    fn witness(script: &Script) -> Option<(Ballot, Head)> {
        let witness = script.world.core(3)?.witness();
        Some((witness.witnessed_ballot(0), witness.accepted(0).head()))
    }
    let item = script.open(0, 3_600_000);
    script.restore(disk);
    script.world.sleep(3000);
    let ((ballot, head), mut before) = (witness(script)?, None);
    // Otherwise a majority accepts the withdrawal before the leader hears the refusal.
    (0..4).for_each(|id| _ = script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, 100));
    script.world.submit(0, 0, item.vote(Choice::Withdraw));
    for _ in 0..2000 {
        script.world.sleep(1);
        match witness(script)? {
            (later, _) if later != ballot => return before,
            (_, later) if later != head => _ = before.get_or_insert_with(|| script.back_up(&ALL)),
            _ => {}
        }
    }
    None
}

/// The abandoned disk is copied in the middle of a recovery, or its ledger is a mere prefix of the live one.
fn play_briefly(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
    let (abandoned_approval, mut first) = (script.approved(0), script.back_up(&ALL));
    // Within ten milliseconds the witnesses have promised, and accepted nothing.
    let longest_ms = pick(&mut rng, &[10, 10, 20]);
    let lived_ms = rng.random_range(2..longest_ms);
    for _ in 0..rng.random_range(2..5) {
        script.world.drop_frames();
        script.restart(&ALL);
        while ALL.iter().all(|id| script.world.replica(*id, 0).unwrap().leader().is_none()) {
            script.world.sleep(1);
        }
        script.world.sleep(lived_ms);
    }
    let mut abandoned = script.back_up(&ALL);
    if lived_ms < 10 {
        script.world.drop_frames();
        script.restore(&first);
        if let Some(before) = outbid(&mut script, &abandoned[4..]) {
            (first, abandoned) = (before, script.back_up(&ALL));
        }
        script.world.machine(4).stopped = None;
        script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
    }
    script.world.drop_frames();
    script.restore(&first);

    let it = Timelines { script, abandoned, abandoned_approval };
    let mut play = Play { it, rng, live_terms: BTreeSet::new(), has_order: false };
    play.leave_a_witness_behind();
    let (item, old) = (play.it.script.approved(0), play.rng.random_range(0..4));
    play.meet(old, true);
    play.it.script.world.sleep(10_000);
    let stopped = play.it.stopped();
    assert!(stopped.iter().all(|id| [old, 4].contains(id)), "{stopped:?} have stopped");
    if play.it.script.world.core(old).is_none_or(|it| !it.branches().is_empty()) {
        play.attend(old, true);
    }
    play.it.assert_all_serve(1, &item);
}

fn play(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut script = Script::seeded(Scenario::calm(5, 5, 1), seed);
    let (first, first_epoch) = (script.back_up(&ALL), script.epoch.clone());
    let (mut steps, is_mirrored) = (draw_steps(&mut rng), rng.random_bool(0.3));
    let is_hasty = !is_mirrored && rng.random_bool(0.6);
    // Without a sweep, the abandoned ledger could be a mere prefix of the live one.
    let has_order = !is_mirrored && !is_hasty && rng.random();
    steps.push(if has_order { Step::WriteOff } else { Step::Sweep });
    let mut abandoned_terms = BTreeSet::new();
    script.restore(&first);
    steps.iter().for_each(|step| take(*step, &mut script, 0, &mut abandoned_terms));
    let (abandoned_approval, abandoned) = (script.approved(0), script.back_up(&ALL));
    take(Step::Elect(2), &mut script, 0, &mut abandoned_terms);
    script.world.drop_frames();
    script.restore(&first);
    script.epoch = first_epoch;

    let it = Timelines { script, abandoned, abandoned_approval };
    let mut play = Play { it, rng, live_terms: BTreeSet::new(), has_order };
    if is_hasty {
        play.leave_a_witness_behind();
    } else {
        for step in if is_mirrored { steps } else { draw_steps(&mut play.rng) } {
            take(step, &mut play.it.script, 0, &mut play.live_terms);
        }
    }
    let (item, old) = (play.it.script.approved(0), play.rng.random_range(0..4));
    rest(&mut play.it.script, pick(&mut play.rng, &[0, 3000]), &mut play.live_terms);
    let began_live = play.it.script.world.replica(4, 0).unwrap().beginning()
        == play.it.script.world.replica(0, 0).unwrap().beginning();
    play.meet(old, is_hasty);
    play.attend(old, is_hasty);
    let has_log = play.it.script.world.replica(4, 0).unwrap().last_index() > 0;
    assert!(!began_live || has_log, "a live log was given up");
    rest(&mut play.it.script, 5000, &mut play.live_terms);
    let epoch = play.it.script.epoch.number();
    play.it.assert_all_serve(epoch, &item);
    take(Step::Elect(1), &mut play.it.script, 0, &mut play.live_terms);
    assert!(abandoned_terms.is_disjoint(&play.live_terms), "two timelines have shared a term");
}

#[test]
fn no_abandoned_disk_shows_an_epoch_stops_a_good_node_or_undoes_an_approval() {
    play_each("0..60", play);
}

#[test]
fn an_idle_fleet_finds_an_abandoned_disk_however_long_either_timeline_is() {
    play_each("0..20", play_quietly);
}

#[test]
fn a_disk_from_the_middle_of_an_abandoned_recovery_stops_no_good_node() {
    play_each("0..60", play_briefly);
}

pub(super) fn play_each(usual_seeds: &str, play: fn(u64)) {
    let seeds = std::env::var("TIMELINE_SEEDS").unwrap_or(usual_seeds.into());
    let (first, end) = seeds.split_once("..").expect("TIMELINE_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()));
    assert!(failed.is_empty(), "failed with the seeds {failed:?}");
}
