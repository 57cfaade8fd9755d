//! Where the plan puts shards, and which roster changes are allowed.

use crate::shard::config;
use quorate_crypto::SecretKey;
use quorate_protocol::fleet::{Charter, FleetError, Node, Order, Roster};
use quorate_protocol::{NodeId, Nonce};
use std::collections::{BTreeMap, BTreeSet};

/// Three nodes to a machine, and machines dealt over five zones.
fn node(id: NodeId) -> Node {
    let key = SecretKey::from_seed(quorate_crypto::Hash::of(&id.to_be_bytes()).0).public_key();
    let (machine, address) = (id / 3, |port| format!("m{}:{port}", id / 3));
    Node {
        id,
        key,
        peer_address: address(id % 3),
        client_address: address(9),
        zone: format!("z{}", machine % 5),
    }
}

fn found(nodes: u32, shards: u32) -> Roster {
    let nodes = (0..nodes).map(node).collect();
    let charter = Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce::ZERO,
        shards,
        replicas: 5,
        limits: Default::default(),
        fleet: config("z", 1),
        nodes,
    };
    charter.check().unwrap();
    charter.roster()
}

fn change(
    roster: &Roster,
    put: impl Iterator<Item = NodeId>,
    remove: impl Iterator<Item = NodeId>,
) -> Result<Roster, FleetError> {
    roster.apply(&Order::ChangeRoster {
        from_version: roster.version(),
        put: put.map(node).collect(),
        remove: remove.collect(),
    })
}

#[test]
fn at_full_size_each_shard_spans_five_zones_and_each_node_has_four_peers() {
    let roster = found(3000, 600);
    let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for replicas in (0..600).map(|shard| roster.planned(shard)) {
        let zones: BTreeSet<_> =
            replicas.iter().map(|id| &roster.node(*id).unwrap().zone).collect();
        assert_eq!(zones.len(), 5);
        replicas.iter().for_each(|id| peers.entry(*id).or_default().extend(replicas));
    }
    assert_eq!(peers.len(), 3000);
    assert!(peers.values().all(|cell| cell.len() == 5));
}

#[test]
fn leaders_are_spread_evenly() {
    let roster = found(5, 20);
    let led = |id| (0..20).filter(|shard| roster.preferred_leader(*shard) == id).count();
    assert!((0..5).all(|id| led(id) == 4));
}

#[test]
fn no_machine_of_a_large_fleet_leads_twice_and_every_zone_leads() {
    for (nodes, shards) in [(300, 60), (3000, 50), (3000, 600)] {
        let roster = found(nodes, shards);
        let machines = BTreeSet::from_iter((0..shards).map(|it| roster.preferred_leader(it) / 3));
        assert_eq!(machines.len(), shards as usize);
        let in_zone = |zone| machines.iter().filter(|it| *it % 5 == zone).count() as u32;
        assert!((0..5).all(|zone| in_zone(zone) >= shards / 6));
    }
}

#[test]
fn replacing_one_node_moves_one_replica_of_its_shards_and_nothing_else() {
    let before = found(60, 24);
    let after = change(&before, 60..61, 7..8).unwrap();
    for shard in 0..24 {
        let leaving: Vec<_> =
            before.planned(shard).iter().filter(|id| !after.planned(shard).contains(id)).collect();
        assert!(leaving.iter().all(|id| **id == 7), "shard {shard} leaves {leaving:?}");
    }
}

#[test]
fn every_size_from_five_to_fifty_and_back_has_a_whole_plan() {
    let mut roster = found(5, 20);
    for step in 5..95 {
        let (put, remove) =
            if step < 50 { (step..step + 1, 0..0) } else { (0..0, step - 50..step - 49) };
        roster = change(&roster, put, remove).unwrap();
        for shard in 0..20 {
            let replicas: BTreeSet<_> =
                roster.planned(shard).iter().filter_map(|id| roster.position(*id)).collect();
            assert_eq!(replicas.len(), 5, "shard {shard} after step {step}");
        }
    }
    assert!(matches!(change(&roster, 0..0, 49..50), Err(FleetError::Size { nodes: 4, .. })));
    assert_eq!(change(&roster, 3..4, 0..0), Err(FleetError::Node(3, "its number was used before")));
}

#[test]
fn no_change_of_roster_gives_one_machine_most_of_a_shard() {
    for (machines, added, removed) in
        (3..9).flat_map(|it| (0..4).flat_map(move |added| (0..2).map(move |out| (it, added, out))))
    {
        let (founders, all) = (3 * machines, 3 * (machines + added));
        let roster = change(&found(founders, 20), founders..all, 0..removed).unwrap();
        for shard in 0..20 {
            let planned = roster.planned(shard);
            let on = |id: &NodeId| planned.iter().filter(|it| *it / 3 == id / 3).count();
            assert!(planned.iter().all(|id| on(id) <= 2), "{founders} to {all}: {planned:?}");
            assert_eq!(BTreeSet::from_iter(planned).len(), 5);
            assert!(planned.contains(&roster.preferred_leader(shard)));
        }
    }
}

/// The roster after a founding and one growth, with a machine for each node and these zones.
fn grown(replicas: u32, founders: &str, added: &str) -> Roster {
    let zones = (0..).zip(founders.chars().chain(added.chars()));
    let mut nodes =
        Vec::from_iter(zones.map(|(id, zone)| Node { id, zone: zone.into(), ..node(3 * id) }));
    let put = nodes.split_off(founders.len());
    let (limits, fleet) = (Default::default(), config("z", 1));
    let charter = Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce::ZERO,
        shards: 60,
        replicas,
        limits,
        fleet,
        nodes,
    };
    charter.roster().apply(&Order::ChangeRoster { from_version: 0, put, remove: vec![] }).unwrap()
}

#[test]
fn no_growth_gives_one_zone_most_of_a_shard_where_the_others_can_bear_it() {
    for (replicas, founders, added) in
        [(3, "abcabc", "ddd"), (3, "abcabc", "aaa"), (5, "abcdeabcde", "fffff")]
    {
        let roster = grown(replicas, founders, added);
        for shard in 0..60 {
            let zones = Vec::from_iter(
                roster.planned(shard).iter().map(|id| roster.node(*id).unwrap().zone()),
            );
            let most = zones.iter().map(|zone| zones.iter().filter(|it| *it == zone).count()).max();
            assert!(most <= Some(replicas as usize / 2), "{founders} and {added}: {zones:?}");
        }
    }
}

#[test]
fn the_first_node_of_a_third_zone_is_not_given_every_shard() {
    let roster = grown(3, &"ab".repeat(9), "c");
    assert!((0..60).filter(|shard| roster.planned(*shard).contains(&18)).count() <= 20);
}

fn led_in(roster: &Roster, zones: &[&str]) -> Result<Roster, FleetError> {
    let zones = zones.iter().map(|it| it.to_string()).collect();
    roster.apply(&Order::SetLeadingZones { from_version: roster.version(), zones })
}

#[test]
fn leading_zones_get_what_they_may_of_each_shard_and_no_place_gets_most() {
    for nodes in [15, 16, 31, 90, 300] {
        let before = found(nodes, 60);
        let roster = led_in(&before, &["z3", "z1"]).unwrap();
        let mut led = BTreeMap::<_, u32>::new();
        for shard in 0..60 {
            let zone = |id: &NodeId| roster.node(*id).unwrap().zone();
            let zones = Vec::from_iter(roster.succession(shard).iter().map(zone));
            assert_eq!(zones[..4], ["z3", "z3", "z1", "z1"], "{nodes} nodes");
            *led.entry(roster.preferred_leader(shard)).or_default() += 1;
        }
        for domain in [Node::machine, Node::zone] {
            assert_eq!(roster.crowded(roster.nodes(), domain), None);
        }
        let leaders = roster.nodes().iter().filter(|it| it.zone == "z3").count() as u32;
        assert!(led.values().all(|it| *it <= 60u32.div_ceil(leaders) + 2), "{led:?}");
        let after = led_in(&roster, &[]).unwrap();
        assert!((0..60).all(|shard| after.succession(shard) == before.succession(shard)));
    }
}

#[test]
fn a_leading_zone_must_exist_when_it_is_named_and_may_lose_its_nodes_later() {
    let roster = found(15, 20);
    assert!(matches!(led_in(&roster, &["z0", "Z1"]), Err(FleetError::UnknownZone { .. })));
    assert!(matches!(led_in(&roster, &["z0", "z0"]), Err(FleetError::LeadingZones { .. })));
    let roster = change(&led_in(&roster, &["z0", "z1"]).unwrap(), 0..0, 0..3).unwrap();
    assert!((0..20).all(|shard| (3..6).contains(&roster.preferred_leader(shard))));
}
