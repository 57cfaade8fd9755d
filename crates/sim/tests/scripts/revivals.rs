//! New machines take the places of dead nodes, by a detached order.

use crate::script::Script;
use crate::zones::seeds;
use quorate_protocol::fleet::{LEVEL, Level, Node, OLDEST_LEVEL, Order};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{NodeId, Refusal, Reply, Request};
use quorate_sim::{Scenario, node, node_key};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

impl Script {
    /// Starts new machines for `dead`, and returns the two orders that let them in.
    pub fn revival(&mut self, asked: NodeId, dead: &[NodeId]) -> [Order; 2] {
        let new = |&id| Node { key: self.world.replace_machine(id), ..node(id) };
        let nodes = Vec::from_iter(dead.iter().map(new));
        self.fleet(asked).network.revive(&nodes).try_into().unwrap()
    }
}

#[track_caller]
pub fn says(refusal: Result<impl std::fmt::Debug, Refusal>, words: &str) {
    let refusal = refusal.unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
}

#[test]
fn after_power_cuts_with_dead_machines_reviving_brings_back_every_certificate() {
    let majorities: u32 = seeds("REVIVAL_SEEDS", 24).map(cut_power_and_revive).sum();
    assert!(majorities > 0, "no seed revived most of a shard");
}

/// Any minority of the fleet dies, short of a whole shard. Returns how often that was most of one.
fn cut_power_and_revive(seed: u64) -> u32 {
    println!("seed {seed}");
    let mut rng = SmallRng::seed_from_u64(seed);
    let (nodes, shards) = (rng.random_range(5..=12), rng.random_range(1..=3));
    let mut script = Script::seeded(Scenario::calm(nodes, 5, shards), seed);
    let (mut all, mut approved, mut majorities) = (Vec::from_iter(0..nodes), Vec::new(), 0);
    for _ in 0..2 {
        all.shuffle(&mut rng);
        let (dead, living) = all.split_at(rng.random_range(1..=((nodes as usize - 1) / 2).min(4)));
        let asked = living[0];
        approved.push(script.approved(asked));
        script.rotate(asked);
        // Every replica has then stored it.
        script.world.sleep(300);
        majorities +=
            u32::from(script.replicas(asked).iter().filter(|it| dead.contains(it)).count() > 2);
        let stopped = if rng.random_bool(0.7) { &all[..] } else { dead };
        script.cut_power(stopped);
        script.start(living);
        script.world.sleep(rng.random_range(0..4000));

        let [revive, list] = script.revival(asked, dead);
        script.order(asked, revive.clone()).unwrap();
        script.world.sleep(rng.random_range(0..500));
        if rng.random_bool(0.3) {
            script.cut_power(&all);
            script.start(&all);
        }
        script.order(asked, revive).unwrap();
        script.order(asked, list).unwrap();
        script.world.sleep(15_000);
        for &node in &all {
            assert!(script.world.metrics(node).unwrap().ready, "node {node} is not ready");
            assert_eq!(script.read(node).0, script.epoch.number());
        }
        for item in &approved {
            assert_eq!(script.certify(dead[0], item), Ok(Outcome::Approved));
        }
    }
    majorities
}

#[test]
fn a_revived_node_leads_nothing_until_the_roster_lists_its_key() {
    let mut script = Script::new(Scenario::calm(5, 5, 5));
    let [revive, list] = script.revival(0, &[3]);
    script.order(0, revive).unwrap();
    script.world.sleep(20_000);
    let metrics = script.world.metrics(3).unwrap();
    assert_eq!((metrics.shards, metrics.unsure, metrics.leading), (5, 0, 0));
    script.order(0, list).unwrap();
    script.world.sleep(20_000);
    assert_eq!(script.world.metrics(3).unwrap().leading, 1);
}

/// What a reader who knows only the founders makes of the stored history. The last receipt is the asked node's own.
fn untrusted(script: &mut Script, asked: NodeId) -> Vec<NodeId> {
    let request = Request::Roster { paged: false, links: 0, orders: 0 };
    let Ok(Reply::Roster(mut history)) = script.insist(asked, request) else { panic!("no roster") };
    history.receipts.pop();
    let trust = script.world.charter.trust().extended(&history).unwrap();
    history.nodes().iter().filter(|it| !trust.accepts(&it.key)).map(|it| it.id).collect()
}

/// Every replica of the fleet committee's shard is revived. Returns them, the others, and the order that lists them.
fn revive_the_fleet_committees_shard(level: Level) -> (Script, Vec<NodeId>, Vec<NodeId>, Order) {
    let mut script = Script::new(Scenario { first_level: level, ..Scenario::calm(9, 3, 1) });
    if level < LEVEL {
        for node in script.world.ids() {
            script.world.machine(node).has_next_release = true;
            script.restart(&[node]);
            script.world.sleep(3000);
        }
    }
    let mut dead = script.replicas(0);
    dead.sort_unstable();
    let living = script.others(&dead);
    script.cut_power(&dead);
    script.world.sleep(4000);
    let [revive, list] = script.revival(living[0], &dead);
    script.order(living[0], revive).unwrap();
    (script, dead, living, list)
}

#[test]
fn a_survivor_vouches_for_the_keys_that_a_revived_leader_has_listed() {
    for level in [OLDEST_LEVEL, LEVEL] {
        let (mut script, dead, living, list) = revive_the_fleet_committees_shard(level);
        script.world.sleep(10_000);
        assert_eq!(script.fleet(living[0]).unvouched, dead);
        script.order(living[0], list).unwrap();
        script.world.sleep(5000);
        assert_eq!(untrusted(&mut script, dead[0]), [0; 0]);
        assert_eq!(script.fleet(dead[0]).unvouched, [0; 0]);
    }
}

#[test]
fn the_last_nodes_that_clients_trust_are_not_removed_before_one_has_vouched() {
    let (mut script, _, living, list) = revive_the_fleet_committees_shard(LEVEL);
    script.world.sleep(10_000);
    let Order::ChangeRoster { from_version, put, .. } = list else { panic!("not a change") };
    let change = Order::ChangeRoster { from_version, put, remove: living.clone() };
    let failure = script.world.call(living[0], script.sign_order(change)).unwrap_err();
    assert!(failure.to_string().contains("that clients trust"), "{failure}");
    assert_eq!(script.fleet(living[0]).network.roster_version, from_version);
}

#[test]
fn a_revival_that_is_plainly_wrong_is_refused() {
    let mut script = Script::new(Scenario::calm(7, 5, 1));
    let new = |id| Node { key: node_key(40 + id).public_key(), ..node(id) };
    let revive = |new: Node, old| Order::Revive { nodes: vec![new], replaces: vec![node(old).key] };
    says(script.order(0, revive(new(3), 3)), "still answers");
    script.cut_power(&[3, 4]);
    script.order(0, Order::WriteOff { nodes: vec![4] }).unwrap();
    says(script.order(0, revive(new(4), 4)), "written off");
    says(script.order(0, revive(new(3), 2)), "key has changed");
    says(script.order(0, revive(node(3), 3)), "never had");
    says(script.order(0, revive(Node { zone: "far".into(), ..new(3) }, 3)), "same zone");
    says(script.order(0, revive(Node { key: node(5).key, ..new(3) }, 3)), "another node has");
    script.order(0, revive(new(3), 3)).unwrap();
    // Its new machine never starts either.
    let back = Order::Revive { nodes: vec![node(3)], replaces: vec![new(3).key] };
    says(script.order(0, back), "never had");
}

/// They may only be cut off, with the only copies of a rotation.
#[test]
fn half_the_fleet_is_never_revived() {
    let mut script = Script::new(Scenario::calm(6, 5, 1));
    let network = script.fleet(0).network;
    let nodes = [3, 4, 5].map(|id| Node { key: script.world.replace_machine(id), ..node(id) });
    let order = script.sign_order(network.revive(&nodes).remove(0));
    for _ in 0..3 {
        script.world.call(0, order.clone()).unwrap_err();
    }
    assert_eq!(script.world.metrics(0).unwrap().revivals, 0);
}

#[test]
fn a_node_that_some_other_still_hears_is_not_revived() {
    let mut script = Script::new(Scenario::calm(5, 5, 1));
    let network = script.fleet(0).network;
    // Node 4 hears nobody, and is heard by node 3 alone.
    script.world.isolate(&[4]);
    script.world.cuts.remove(&(4, 3));
    script.world.sleep(3000);
    let revive = network.revive(&[Node { key: node_key(44).public_key(), ..node(4) }]).remove(0);
    let failure = script.world.call(0, script.sign_order(revive)).unwrap_err();
    assert!(failure.to_string().contains("still hears it"), "{failure}");
}
