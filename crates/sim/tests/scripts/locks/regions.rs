//! Z72. Across regions a neighbour's rotation takes the fleet over a second, and that is no outage.

use super::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

const THREE_CONTINENTS: [u64; 3] = [70, 140, 200];

fn spread(nodes: u32, shards: u32) -> Scenario {
    let calm = Scenario::calm(nodes, 5, shards);
    Scenario { zone_trips_ms: THREE_CONTINENTS, sync_ms: 5, refusals: false, ..calm }
}

/// Committees of the script's shard that read their epoch and rotate, over and over. Each one's ticket is its place.
struct Neighbours {
    node: NodeId,
    rest_ms: u64,
    /// Each with the vote that its proposal awaits.
    each: Vec<(Name, Option<Request>)>,
    rotations: u64,
}

impl Neighbours {
    fn begin(script: &mut Script, node: NodeId, count: usize, rest_ms: u64) -> Self {
        let (shards, own) = (script.world.scenario.shards, script.name);
        let names = (0..).map(|at| format!("neighbour{at}").parse::<Name>().unwrap());
        let names = names.filter(|it| it.shard(shards) == own.shard(shards)).take(count);
        let found = |it: Name| (found_neighbour(script, &it.to_string(), None).committee(), None);
        let each = Vec::from_iter(names.map(found));
        for (ticket, &(committee, _)) in (0..).zip(&each) {
            script.world.submit_after(150 * ticket, node, ticket, Request::Committee { committee });
        }
        Self { node, rest_ms, each, rotations: 0 }
    }

    fn run(&mut self, script: &mut Script, span_ms: u64) {
        let (until, world) = (script.world.now() + span_ms, &mut script.world);
        while world.now() < until {
            for (ticket, answer) in world.advance(until) {
                let (committee, vote) = &mut self.each[ticket as usize];
                let read = Request::Committee { committee: *committee };
                let (after_ms, next) = match answer {
                    Ok(Reply::Committee(view)) => {
                        let nonce = Nonce(world.rng.random());
                        let terms = terms_in(&view, nonce, world.time_of_day() + MINUTE_MS);
                        let (proposal, approval) = sign_drill(&view.epoch, terms, Choice::Approve);
                        *vote = Some(approval);
                        (0, proposal)
                    }
                    Ok(Reply::Proposal(view)) if view.outcome == Outcome::Executed => {
                        self.rotations += 1;
                        (self.rest_ms, read)
                    }
                    _ => (0, vote.take().unwrap_or(read)),
                };
                world.submit_after(after_ms, self.node, ticket, next);
            }
        }
    }
}

/// How long a lock of `delay_ms` takes beside so many neighbours, which rest for so long after each rotation.
fn ms_of_a_lock(scenario: Scenario, delay_ms: Millis, count: usize, rest_ms: u64) -> u64 {
    let (mut script, replicas) = locked(scenario, delay_ms);
    script.world.keep_frames_in_order();
    let mut neighbours = Neighbours::begin(&mut script, replicas[0], count, rest_ms);
    neighbours.run(&mut script, 3000);
    let takeover = begin_takeover(&mut script, replicas[0]);
    let began = script.world.now();
    while script.outcome(replicas[0], &takeover) == Ok(Outcome::Open) {
        assert!(script.world.now() < began + 5 * delay_ms, "the lock stands still");
        neighbours.run(&mut script, 200);
    }
    assert_eq!(script.outcome(replicas[0], &takeover), Ok(Outcome::Executed));
    assert!(neighbours.rotations >= 3 * count as u64, "{} rotations", neighbours.rotations);
    script.world.now() - began
}

#[test]
fn a_lock_opens_on_time_though_its_neighbours_rotate_across_three_continents() {
    let took_ms = ms_of_a_lock(spread(12, 1), 20_000, 3, 0);
    println!("it took {took_ms} ms");
    assert!((20_000..26_000).contains(&took_ms), "a lock of 20 s took {took_ms} ms");
}

#[test]
fn a_lock_takes_under_twice_its_delay_whatever_the_regions_and_the_neighbours() {
    for seed in 0..12 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut draw = |count: usize| rng.random_range(0..count);
        let (nodes, rest_ms) = ([9, 15, 39, 90][seed as usize % 4], [0, 500, 1500][draw(3)]);
        let zone_trips_ms = [THREE_CONTINENTS, [200, 140, 70], [40, 80, 100]][draw(3)];
        let leading_zones =
            ["zone0", "zone1"][..[0, 0, 2][draw(3)]].iter().map(|it| it.to_string());
        let scenario =
            Scenario { zone_trips_ms, leading_zones: leading_zones.collect(), ..spread(nodes, 1) };
        let took_ms = ms_of_a_lock(scenario, 10_000, 1 + draw(6), rest_ms);
        println!("seed {seed}: {nodes} nodes at {zone_trips_ms:?}, {took_ms} ms");
        assert!((10_000..20_000).contains(&took_ms), "seed {seed}: {took_ms} ms");
    }
}

/// Every shard reads the fleet committee's ledger, so that one's neighbours concern them all.
#[test]
fn a_retention_passes_though_the_fleet_committees_neighbours_rotate_across_three_continents() {
    for is_beside_them in [true, false] {
        let mut scenario = Scenario { retention_ms: Some(20_000), ..spread(12, 2) };
        scenario.tuning.checkpoint_ms = 1000;
        let mut script = Script::new(scenario);
        let node = script.replicas(0)[0];
        let mut neighbours = Neighbours::begin(&mut script, node, 3, 0);
        if !is_beside_them {
            script.turn_to(1 - script.name.shard(2));
        }
        let (began, item) = (script.world.now(), script.approved(node));
        while script.outcome(node, &item) == Ok(Outcome::Approved) {
            assert!(script.world.now() < began + 45_000, "the retention stands still");
            neighbours.run(&mut script, 1000);
        }
        println!("it was kept for {} ms", script.world.now() - began);
        assert_eq!(script.outcome(node, &item), Err(Refusal::PastRetention));
        assert!(script.world.now() >= began + 20_000 && neighbours.rotations >= 10);
    }
}

/// The shard itself answers throughout.
#[test]
fn short_cuts_from_the_fleet_do_not_count() {
    for scenario in [Scenario::calm(12, 5, 1), spread(12, 1)] {
        let (mut script, replicas) = locked(scenario, MINUTE_MS);
        let takeover = begin_takeover(&mut script, replicas[0]);
        let outsiders = script.others(&replicas);
        for _ in 0..28 {
            script.world.isolate(&outsiders);
            script.world.sleep(2000);
            script.world.cuts.clear();
            script.world.sleep(1000);
        }
        assert_eq!(script.send(outsiders[0], takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
    }
}

/// Each cut is short, and the whole shard stalls in the midst of it.
#[test]
fn a_lock_stands_still_while_its_shard_stalls_during_slow_reads_of_the_fleet() {
    let (mut script, replicas) = locked(Scenario::calm(7, 3, 1), 10_000);
    let takeover = begin_takeover(&mut script, replicas[0]);
    for _ in 0..30 {
        script.world.isolate(&replicas);
        script.world.sleep(700);
        let until = script.world.now() + 1600;
        replicas.iter().for_each(|it| script.world.machine(*it).paused_until = until);
        script.world.sleep(1700);
        script.world.cuts.clear();
        script.world.sleep(100);
    }
    assert_eq!(script.send(replicas[0], takeover.vote(Choice::Veto)), Ok(Outcome::Vetoed));
}

/// Y163. A connection that is back for a moment may carry no veto, so such moments must not add up.
#[test]
fn a_lock_stands_still_while_its_shard_is_cut_off_again_and_again() {
    for (cut_ms, joined_ms) in [(1300, 100), (1300, 400), (2000, 400), (3600, 500)] {
        let (mut script, replicas) = locked(Scenario::calm(9, 3, 1), 8000);
        let takeover = begin_takeover(&mut script, replicas[0]);
        let outsiders = script.others(&replicas);
        for _ in 0..20 {
            script.world.isolate(&outsiders);
            script.world.sleep(cut_ms);
            script.world.cuts.clear();
            script.world.sleep(joined_ms);
        }
        let said = script.send(outsiders[0], takeover.vote(Choice::Veto));
        assert_eq!(said, Ok(Outcome::Vetoed), "{cut_ms} and {joined_ms} ms");
    }
}

/// Y172. On real links, TCP's back-off can keep a veto out for seconds of this.
#[test]
fn a_lock_stands_still_through_cuts_of_under_a_second() {
    for scenario in [Scenario::calm(9, 3, 1), Scenario::calm(40, 3, 1)] {
        for (cut_ms, joined_ms) in [(700, 150), (900, 300), (600, 100)] {
            let (mut script, replicas) = locked(scenario.clone(), 4000);
            let takeover = begin_takeover(&mut script, replicas[0]);
            let outsiders = script.others(&replicas);
            for _ in 0..40 {
                script.world.isolate(&outsiders);
                script.world.sleep(cut_ms);
                script.world.cuts.clear();
                script.world.sleep(joined_ms);
            }
            let said = script.send(outsiders[0], takeover.vote(Choice::Veto));
            assert_eq!(said, Ok(Outcome::Vetoed), "{cut_ms} and {joined_ms} ms");
        }
    }
}

/// Y171 and Y193. The last rotation takes over two seconds here, and so can the first step and the last.
#[test]
fn a_lock_is_seconds_late_at_most_however_far_its_regions_are_and_however_long_it_is() {
    for seed in 0..8 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut draw = |count: usize| rng.random_range(0..count);
        let (nodes, delay_ms) =
            ([12, 39][seed as usize % 2], [5000, 40_000][seed as usize / 2 % 2]);
        let zone_trips_ms = [[200, 300, 350], [350, 300, 200], [400, 400, 400]][draw(3)];
        let scenario = Scenario { zone_trips_ms, ..spread(nodes, 1) };
        let took_ms = ms_of_a_lock(scenario, delay_ms, 2 + draw(3), 0);
        println!("seed {seed}: {delay_ms} ms on {nodes} nodes at {zone_trips_ms:?} took {took_ms}");
        assert!((delay_ms..delay_ms + 12_000).contains(&took_ms), "seed {seed}: {took_ms} ms");
    }
}

/// A frame that is lost here is lost for good, which is worse than TCP's delay of it.
#[test]
fn a_lock_runs_across_regions_that_lose_one_frame_in_a_hundred() {
    let scenario = Scenario { zone_trips_ms: [200, 300, 350], loss: 0.01, ..spread(12, 1) };
    let took_ms = ms_of_a_lock(scenario, 40_000, 2, 0);
    println!("it took {took_ms} ms");
    assert!((40_000..60_000).contains(&took_ms), "{took_ms} ms");
}

#[derive(Clone, Copy, Debug)]
enum Stutter {
    Pauses,
    Cuts,
    /// While it is away, it loses half of its frames.
    Losses,
}

/// A committee with a lock, on the last shard. Unlike the first, that one is not led by the fleet's reader.
struct Stuttered {
    script: Script,
    delay_ms: Millis,
    replicas: Vec<NodeId>,
    leader: NodeId,
}

impl Stuttered {
    fn new(scenario: &Scenario, delay_ms: Millis) -> Self {
        let (mut script, shard) = (Script::new(scenario.clone()), scenario.shards - 1);
        script.turn_to(shard);
        let locking = script.propose(0, |config| config.safeguards = lock(delay_ms));
        script.execute(0, locking.vote(Choice::Approve));
        script.world.keep_frames_in_order();
        let replicas = script.replicas(0);
        let leader = script.world.replica(replicas[0], shard).and_then(|it| it.leader()).unwrap();
        Self { script, delay_ms, replicas, leader }
    }

    /// How much longer than its delay the lock takes, while `victim` is away for `off_ms` and back for `on_ms` in turn.
    fn late_ms(self, victim: NodeId, stutter: Stutter, (off_ms, on_ms): (u64, u64)) -> u64 {
        let Self { mut script, delay_ms, replicas, .. } = self;
        let via = *replicas.iter().find(|it| **it != victim).unwrap();
        let takeover = begin_takeover(&mut script, via);
        let due_at = script.world.now() + delay_ms;
        let mut asked_at = due_at;
        while script.world.now() < due_at + MINUTE_MS {
            let (back_at, world) = (script.world.now() + off_ms, &mut script.world);
            while world.now() < back_at {
                match stutter {
                    Stutter::Pauses => world.machine(victim).paused_until = back_at,
                    Stutter::Losses if world.rng.random() => {}
                    Stutter::Cuts | Stutter::Losses => world.isolate(&[victim]),
                }
                world.sleep(10);
                world.cuts.clear();
            }
            world.sleep(on_ms);
            // The node has a rest during each read, so those are few.
            if world.now() >= asked_at + 2000 {
                asked_at = world.now();
                if script.outcome(via, &takeover) == Ok(Outcome::Executed) {
                    break;
                }
            }
        }
        script.world.now() - due_at
    }
}

/// Y286. Each node but the leader takes its turn, so the soundings' end and all their relays are among them.
#[test]
fn a_lock_runs_whichever_node_stutters() {
    let mut rng = SmallRng::seed_from_u64(286);
    let calm = |nodes| Scenario::calm(nodes, 3, 3);
    for scenario in [calm(5), calm(9), calm(20), spread(12, 3)] {
        for victim in 0..scenario.nodes {
            let mut stutters = [Stutter::Pauses, Stutter::Cuts, Stutter::Losses];
            stutters.shuffle(&mut rng);
            for &stutter in &stutters[..if victim == 0 { 3 } else { 1 }] {
                let fleet = Stuttered::new(&scenario, 10_000);
                let beat = (rng.random_range(400..900), rng.random_range(50..200));
                if victim != fleet.leader {
                    let late_ms = fleet.late_ms(victim, stutter, beat);
                    let case = format!("node {victim} of {}, {stutter:?} {beat:?}", scenario.nodes);
                    println!("{case}: {late_ms} ms late");
                    assert!(late_ms < 12_000, "{case}: {late_ms} ms late");
                }
            }
        }
    }
}

/// The lock begins with sparse soundings, and outlasts two returns to the first way.
#[test]
fn a_long_lock_runs_though_the_fleets_reader_stutters_throughout() {
    let fleet = Stuttered::new(&Scenario::calm(9, 3, 3), 5 * MINUTE_MS);
    let late_ms = fleet.late_ms(0, Stutter::Pauses, (800, 150));
    println!("{late_ms} ms late");
    assert!(late_ms < 20_000, "{late_ms} ms late");
}

/// Y287. The lock cannot tell such pauses from cuts, so the leader makes way.
#[test]
fn a_lock_runs_while_its_leader_stutters() {
    for scenario in [Scenario::calm(9, 3, 3), spread(12, 3)] {
        for beat in [(400, 200), (450, 50), (600, 150)] {
            let fleet = Stuttered::new(&scenario, 10_000);
            let leader = fleet.leader;
            let late_ms = fleet.late_ms(leader, Stutter::Pauses, beat);
            println!("{} nodes, {beat:?}: {late_ms} ms late", scenario.nodes);
            assert!(late_ms < 12_000, "{beat:?}: {late_ms} ms late");
        }
    }
}

/// Every majority then has the node that stutters, whoever leads.
#[test]
#[should_panic(expected = "open bug Y448: ")]
fn it_also_runs_if_a_follower_is_down_meanwhile() {
    let late_ms = |paused_ms| {
        let mut scenario = Scenario::calm(3, 3, 1);
        scenario.tuning.heal_after_ms = 3_600_000;
        let mut fleet = Stuttered::new(&scenario, 5000);
        let leader = fleet.leader;
        let down = *fleet.replicas.iter().rfind(|it| **it != leader).unwrap();
        fleet.script.cut_power(&[down]);
        fleet.late_ms(leader, Stutter::Pauses, (paused_ms, 150))
    };
    assert!(late_ms(0) < 12_000);
    let late_ms = late_ms(600);
    assert!(late_ms < 12_000, "open bug Y448: it is at least {late_ms} ms late");
}

/// What becomes of a late veto under Y172's cuts, while the leader is also paused for `paused_ms` in every `beat_ms`.
fn is_vetoed_amid_cuts_and_pauses(paused_ms: u64, beat_ms: u64) -> bool {
    let Stuttered { mut script, replicas, leader, .. } =
        Stuttered::new(&Scenario::calm(9, 3, 3), 8000);
    let takeover = begin_takeover(&mut script, leader);
    let outsiders = script.others(&replicas);
    for at in (0..20_000).step_by(50) {
        if at % beat_ms == 0 {
            script.world.machine(leader).paused_until = script.world.now() + paused_ms;
        }
        script.world.cuts.clear();
        if at % 850 < 700 {
            script.world.isolate(&outsiders);
        }
        script.world.sleep(50);
    }
    script.world.cuts.clear();
    script.send(outsiders[0], takeover.vote(Choice::Veto)) == Ok(Outcome::Vetoed)
}

#[test]
fn a_lock_stands_still_through_short_cuts_though_its_leader_stutters() {
    for (paused_ms, beat_ms) in
        [(400, 600), (300, 1000), (300, 850), (600, 750), (600, 850), (750, 850)]
    {
        assert!(
            is_vetoed_amid_cuts_and_pauses(paused_ms, beat_ms),
            "paused for {paused_ms} in {beat_ms} ms"
        );
    }
}

/// Y392. Frozen machines are paused and cut off at once, so no pause may pass for time served.
#[test]
fn a_lock_stands_still_while_its_replicas_are_frozen_again_and_again() {
    let beats = (500..=800).step_by(50).flat_map(|ms| [50, 100, 150].map(|gap| (ms, ms + gap)));
    for (frozen_ms, beat_ms) in beats {
        let Stuttered { mut script, replicas, leader, .. } =
            Stuttered::new(&Scenario::calm(9, 3, 3), 8000);
        let takeover = begin_takeover(&mut script, leader);
        let outsiders = script.others(&replicas);
        for _ in 0..20_000 / beat_ms {
            let thawed_at = script.world.now() + frozen_ms;
            for &replica in &replicas {
                script.world.machine(replica).paused_until = thawed_at;
            }
            script.world.isolate(&outsiders);
            script.world.sleep(frozen_ms);
            script.world.cuts.clear();
            script.world.sleep(beat_ms - frozen_ms);
        }
        let outcome = script.send(outsiders[0], takeover.vote(Choice::Veto));
        assert_eq!(outcome, Ok(Outcome::Vetoed), "frozen for {frozen_ms} in {beat_ms} ms");
    }
}

/// Each crash brings two changes of leader, and each of those loses the slice that is under way.
#[test]
#[should_panic(expected = "open bug Y194")]
fn a_lock_runs_for_as_long_as_it_is_served_across_regions_while_its_leader_keeps_crashing() {
    let (mut script, replicas) = locked(spread(12, 1), 20_000);
    let takeover = begin_takeover(&mut script, replicas[1]);
    let began = script.world.now();
    while script.outcome(replicas[1], &takeover) == Ok(Outcome::Open) {
        assert!(script.world.now() < began + 2 * MINUTE_MS, "the lock stands still");
        script.world.kill(replicas[0]);
        script.world.sleep(500);
        script.world.start(replicas[0]);
        script.world.sleep(4500);
    }
    let took_ms = script.world.now() - began;
    assert!(took_ms < 30_000, "open bug Y194: a lock of 20 s took {took_ms} ms");
}
