//! A node says that it is ready only when the fleet can afford to lose another.

use crate::harness::{BINARY, Network, until};
use quorate_cluster::{LocalCluster, LocalOptions};
use quorate_crypto::SecretKey;
use quorate_protocol::{Config, Link, Member, Name, NodeId, Open, Payload, Refusal, Terms};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

impl Network {
    fn is_ready(&self, id: NodeId) -> bool {
        self.get(id, "/readyz").starts_with("HTTP/1.1 200")
    }

    /// Waits until the node has opened its disk, before which it is unready for that reason alone.
    fn assert_unready(&self, id: NodeId, reason: &str) {
        until("the replica reports", || self.metric(id, "quorate_replicas").is_some());
        assert!(!self.is_ready(id), "node {id} says that it is ready");
        assert_eq!(self.metric(id, "quorate_ready"), Some(0.0));
        let sample = format!("quorate_unready{{reason=\"{reason}\"}}");
        until(&sample, || self.metric(id, &sample).is_some());
    }
}

#[test]
fn replacing_every_disk_in_turn_and_waiting_for_readyz_loses_nothing() {
    let network = Network::up(3, 3);
    network.cluster.grow(3).unwrap();
    network.cluster.remove(&[0, 1, 2]).unwrap();
    let mut committees = network.found_committees();
    network.work(&mut committees);
    for id in 3..6 {
        let others = || (3..6).filter(|other| *other != id);
        let verdict = network.quorate(&format!("fleet can-stop {id} --wipe --wait 90s"));
        assert!(verdict.starts_with("yes"), "{verdict}");
        network.cluster.stop(id).unwrap();
        fs::remove_dir_all(network.data_dir(id)).unwrap();
        // With nobody to refill it, it stays as empty as it is in its first moments.
        others().for_each(|other| network.cluster.pause(other).unwrap());
        network.cluster.start(id).unwrap();
        network.assert_unready(id, "not_in_roster");
        others().for_each(|other| network.cluster.resume(other).unwrap());
        until("it is ready", || network.is_ready(id));
        assert_eq!(network.metric(id, "quorate_replicas"), Some(4.0));
        assert_eq!(network.metric(id, "quorate_replicas_unsure"), Some(0.0));
    }
    network.check(&committees);
    network.quorate("fleet status --healthy --wait 90s");
}

#[test]
fn a_node_that_was_never_voted_in_is_not_ready_and_gets_in_nowhere() {
    let network = Network::up(1, 1);
    network.cluster.prepare(1).unwrap();
    // From its next start, the founder has the new node among its contacts.
    network.kill([0]);
    network.cluster.start(0).unwrap();
    network.cluster.start(1).unwrap();
    network.assert_unready(1, "not_in_roster");
    until("it is refused", || network.log(1).contains("is not in the roster"));
    assert!(network.get(1, "/v1/committees").starts_with("HTTP/1.1 503"));
}

#[test]
fn a_node_that_only_witnesses_is_ready_only_while_sure_and_in_touch() {
    let network = Network::up(5, 1);
    let holds_nothing = |id: &NodeId| network.metric(*id, "quorate_replicas") == Some(0.0);
    let witness = (0..5).find(holds_nothing).expect("four shards leave one node over");
    until("it is ready", || network.is_ready(witness));

    network.kill((0..5).filter(|id| *id != witness));
    until("it notices", || !network.is_ready(witness));
    network.assert_unready(witness, "cut_off");

    network.kill([witness]);
    network.cluster.start(witness).unwrap();
    network.assert_unready(witness, "witness_unsure");
    network.heal();
    until("it is ready again", || network.is_ready(witness));
}

#[test]
fn a_node_that_wakes_from_a_pause_does_not_repeat_its_last_word() {
    let network = Network::up(3, 3);
    until("it is ready", || network.is_ready(0));
    network.cluster.pause(0).unwrap();
    network.kill([1, 2]);
    std::thread::sleep(Duration::from_millis(2500));
    network.cluster.resume(0).unwrap();
    assert!(!network.is_ready(0));
}

#[test]
fn leaders_count_the_shards_that_could_not_bear_another_failure() {
    let network = Network::up(5, 5);
    let at_risk = |up: NodeId| -> f64 {
        (0..up).map(|id| network.metric(id, "quorate_shards_at_risk").unwrap()).sum()
    };
    network.kill([3, 4]);
    until("all four are at risk", || at_risk(3) == 4.0);
    network.cluster.start(3).unwrap();
    until("it is ready", || network.is_ready(3));
    until("none is", || at_risk(4) == 0.0);
}

#[test]
fn damage_that_awaits_repair_shows_in_readyz_and_in_the_fleets_status() {
    // With one replica there is no copy to repair from, so the damage stays to be seen.
    let network = Network::up(1, 1);
    network.work(&mut network.found_committees());
    network.cluster.down().unwrap();
    let segment = crate::sectors::open_segment(&network, 0, "log");
    let mut bytes = fs::read(&segment).unwrap();
    let payload = bytes.windows(3).position(|it| it == b"pay").expect("the first decision");
    bytes[payload] ^= 1;
    fs::write(segment, bytes).unwrap();

    network.cluster.start(0).unwrap();
    network.assert_unready(0, "damaged");
    assert!(network.metric(0, "quorate_damaged_records") > Some(0.0));
    until("the status says so", || network.quorate("fleet status").contains("awaiting repair"));
}

#[test]
fn a_fleet_whose_every_disk_was_wiped_runs_no_old_request_again() {
    runs_no_old_request_again(|data| fs::remove_dir_all(data).unwrap());
}

#[test]
fn a_fleet_that_has_lost_its_stores_and_kept_its_directories_runs_no_old_request_again() {
    runs_no_old_request_again(|data| {
        for store in ["log", "witness"] {
            fs::remove_dir_all(data.join(store)).unwrap();
        }
    });
}

#[test]
fn a_founder_that_restarts_while_it_waits_for_the_others_has_lost_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let options = LocalOptions { nodes: 3, replicas: 3, shards: Some(1), ..Default::default() };
    let cluster = LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap();
    let network = Network::of(cluster, dir);
    network.cluster.start(0).unwrap();
    network.get(0, "/healthz");
    network.cluster.stop(0).unwrap();
    network.heal();
    let fleet = network.with_client(async |client| client.committee(Name::fleet()).await);
    assert_eq!(fleet.unwrap().generation, 0);
}

fn runs_no_old_request_again(lose: fn(PathBuf)) {
    let network = Network::up(3, 3);
    let key = SecretKey::from_seed([7; 32]);
    let config = Config::new(vec![Member::voter("a".parse().unwrap(), key.public_key())], 1);
    let (founding, open) = network.with_client(async |client| {
        let epoch = client.first_epoch("vault".parse().unwrap(), config).await.unwrap();
        let founding = Link::found(epoch, [&key]);
        let live = client.found(founding.clone()).await.unwrap();
        let open = Open {
            committee: live.epoch.committee(),
            genesis: live.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&live, 3_600_000),
            payload: Payload("pay".into()),
            reference: None,
            rule: None,
        };
        let terms = Terms { submit_by_ms: open.terms.deadline_ms, ..open.terms };
        let open = Open { terms, ..open }.sign(&key);
        client.open_without_reference(open.clone()).await.unwrap();
        (founding, open)
    });
    network.kill(0..3);
    (0..3).for_each(|id| lose(network.data_dir(id)));
    (0..3).for_each(|id| network.accept_empty(id));
    network.heal();
    network.with_client(async |client| {
        assert_eq!(client.found(founding.clone()).await, Err(Refusal::Interrupted.into()));
        let (name, config) = (founding.epoch().committee(), founding.epoch().config().clone());
        client
            .found(Link::found(client.first_epoch(name, config).await.unwrap(), [&key]))
            .await
            .unwrap();
        assert_eq!(client.open_without_reference(open).await, Err(Refusal::Interrupted.into()));
    });
}

#[test]
fn the_status_tells_of_a_prepared_node_before_a_power_cut_waits_for_it() {
    let network = Network::up(3, 3);
    let status = || network.quorate("fleet status");
    assert!(!status().contains("prepared"));
    network.cluster.prepare(1).unwrap();
    network.kill([0]);
    network.cluster.start(0).unwrap();
    until("it warns", || status().contains("prepared and not added: 1 node"));

    network.kill(0..3);
    (0..3).for_each(|id| network.cluster.start(id).unwrap());
    until("it names it", || status().contains("WAITING for node 3 to be started\n"));
    network.cluster.start(3).unwrap();
    network.quorate("fleet status --wait 60s");
}

#[test]
fn the_metrics_tell_what_is_stored_and_when_the_last_backup_ended() {
    let network = Network::up(1, 1);
    let backed_up = || network.metric(0, "quorate_backup_timestamp_seconds").unwrap();
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as f64;
    let (before, stored) = (now(), network.metric(0, "quorate_stored_bytes").unwrap());
    assert_eq!(backed_up(), 0.0);
    network.quorate("fleet backup --out backup");
    assert!((before..=now()).contains(&backed_up()));

    let aside = network.data_dir(0).join("log.aside-1");
    std::fs::create_dir(&aside).unwrap();
    std::fs::write(aside.join("1.log"), vec![1; 1 << 20]).unwrap();
    let more = Some(stored + f64::from(1 << 20));
    until("it counts that", || network.metric(0, "quorate_stored_bytes") >= more);
}

/// The only shard has one replica, so no report of a shard shows the cut.
#[test]
fn the_only_link_between_two_halves_may_not_stop() {
    let dir = tempfile::tempdir().unwrap();
    let options = LocalOptions { nodes: 5, replicas: 1, shards: Some(1), ..Default::default() };
    let network =
        Network::of(LocalCluster::found(BINARY.as_ref(), dir.path(), &options).unwrap(), dir);
    network.heal();
    network.quorate("fleet can-stop 2 --wait 90s");
    let nowhere = format!("127.0.0.1:{}", quorate_cluster::reserve_ports(1).unwrap()[0]);
    network.cluster.down().unwrap();
    for (side, others) in [([0, 1], [3, 4]), ([3, 4], [0, 1])] {
        let dial = others.map(|id| (id, nowhere.clone()));
        side.into_iter().for_each(|id| network.cluster.set_dial(id, dial.clone().into()).unwrap());
    }
    network.heal();
    until("the status shows the cut", || {
        let fleet = network.with_client(async |client| client.via(2).fleet().await.unwrap());
        let health = quorate_cluster::Health::of(&fleet);
        health.catching_up.is_empty()
            && health.down.is_empty()
            && health.obstacles_to_stopping(&[2], false)
                == [quorate_cluster::Obstacle::FewWitnesses]
    });
}
