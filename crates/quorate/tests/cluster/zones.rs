//! Promise Z, and fleets that shrink.

use crate::harness::{BINARY, Network, run};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_protocol::Name;
use quorate_protocol::reply::ShardView;

const SIGNED: &str = "--key fleet/operator.key --yes";

fn in_three_zones(nodes: u32, shards: u32) -> Network {
    let (dir, shards) = (tempfile::tempdir().unwrap(), Some(shards));
    let options = LocalOptions { nodes, replicas: 3, shards, zones: 3, ..Default::default() };
    let network =
        Network::of(LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap(), dir);
    network.heal();
    network
}

#[test]
fn a_fatal_zone_takes_an_order_that_says_so_and_then_shows_in_the_status() {
    let network = in_three_zones(5, 2);
    network.quorate("fleet status --healthy --wait 90s");
    let order = format!("fleet remove 4 {SIGNED}");
    let refused = format!("! QUORATE_HOME=home '{BINARY}' {order} --cluster cluster.toml 2>&1");
    let said = run("sh", &["-c", &refused], network.dir.path());
    assert!(said.contains("the zone zone-0 would hold most of a shard or half"), "{said}");

    network.quorate(&format!("{order} --allow-fatal-zone"));
    crate::until("the status names it", || {
        let said = network.quorate("fleet status");
        said.starts_with("NEEDS ATTENTION") && said.contains("the zone zone-0 is FATAL")
    });
    let fatal = r#"quorate_zone_fatal{zone="zone-0"}"#;
    crate::until("a metric names it", || network.metric(1, fatal) == Some(1.0));
}

#[test]
fn a_removed_node_serves_clients_while_it_holds_a_replica() {
    let network = in_three_zones(6, 8);
    let mut committees = network.found_committees();
    let fleet = network.with_client(async |client| client.fleet().await.unwrap());
    let own = &fleet.network.shards[Name::fleet().shard(8) as usize].replicas;
    let leaving = Vec::from_iter((0..6).filter(|id| !own.contains(id)).map(|id| id.to_string()));
    // While one of the three nodes that are left is away, the shards that move keep one old replica.
    network.quorate(&format!("fleet drain {} --for 1h {SIGNED}", own[2]));
    network.cluster.stop(own[2]).unwrap();
    network.quorate(&format!("fleet remove {} {SIGNED}", leaving.join(",")));
    network.work(&mut committees);
    let path = format!("/v1/committees/{}", committees[0].name());
    // It forwards nothing, so it answers only for a shard that it still leads.
    let is_the_shards_word = |it: &str| it.starts_with("HTTP/1.1 200") || it.contains("no_leader");
    crate::until("such a replica answers", || {
        let fleet = network.with_client(async |client| client.fleet().await.unwrap());
        let kept = |it: &ShardView| {
            Vec::from_iter(it.replicas.iter().copied().filter(|id| !own.contains(id)))
        };
        let kept = Vec::from_iter(fleet.network.shards.iter().map(kept));
        let serves = |id: &u32| {
            network.metric(*id, "quorate_roster_version") == Some(1.0)
                && is_the_shards_word(&network.get(*id, &path))
        };
        kept.iter().all(|it| it.len() <= 1) && kept.concat().first().is_some_and(serves)
    });

    // With the others drained, the removed nodes lead those shards for good, and must serve them.
    network.quorate(&format!("fleet drain {},{} --for 1h {SIGNED}", own[0], own[1]));
    crate::until("a removed leader serves", || {
        (0..6).filter(|id| !own.contains(id)).any(|id| {
            let mut paths = committees.iter().map(|it| format!("/v1/committees/{}", it.name()));
            network.metric(id, "quorate_roster_version") == Some(1.0)
                && paths.any(|path| network.get(id, &path).starts_with("HTTP/1.1 200"))
        })
    });
}

#[test]
fn a_drain_for_no_time_ends_the_last() {
    let network = in_three_zones(3, 1);
    let drained = || network.with_client(async |client| client.fleet().await.unwrap()).drained;
    network.quorate(&format!("fleet drain 1 --for 1h {SIGNED}"));
    crate::until("the status shows the drain", || drained().len() == 1);
    network.quorate(&format!("fleet drain 1 --for 0s {SIGNED}"));
    crate::until("the drain has ended", || drained().is_empty());
}

#[test]
fn leaders_move_to_the_zone_that_an_order_names() {
    let network = in_three_zones(6, 4);
    let wrong = format!("fleet leading-zones east {SIGNED} --cluster cluster.toml");
    let refused = format!("! QUORATE_HOME=home '{BINARY}' {wrong} 2>&1");
    let said = run("sh", &["-c", &refused], network.dir.path());
    assert!(said.contains(r#""east"; the zones are zone-0, zone-1, zone-2"#), "{said}");

    network.quorate("fleet status --healthy --wait 90s");
    network.quorate(&format!("fleet leading-zones zone-1 zone-0 {SIGNED}"));
    crate::until("the status shows them there", || {
        network.quorate("fleet status").contains("zone-1: 2 nodes, leading 4 shards")
    });
    assert_eq!(network.quorate("fleet leading-zones").trim(), "zone-1, zone-0");
}
