//! Shards and nodes that are cut off or paused, and what they heard before.

use crate::harness::{BINARY, Network, until};
use quorate_protocol::{Id, Name, Reply, Request, Topic};
use serde_json::Value;
use std::process::Command;
use std::time::Duration;

/// No node can tell a shard that is down from one that is cut off, and opens under its old limits.
#[test]
fn new_limits_are_not_reported_while_a_shard_has_not_heard_of_them() {
    let network = Network::up(7, 3);
    let shards = network.with_client(async |client| client.network().await.unwrap().shards);
    let fleets = &shards[Name::fleet().shard(shards.len() as u32) as usize].replicas;
    let apart = shards.iter().map(|shard| {
        Vec::from_iter(shard.replicas.iter().copied().filter(|node| !fleets.contains(node)))
    });
    network.kill(apart.max_by_key(Vec::len).unwrap());

    network.quorate("fleet limits open_per_member=7 --out order --timeout 90s");
    network.quorate("sign order --key fleet/operator.key --yes");
    let mut submit = Command::new(BINARY);
    submit.args(["submit", "order"]).current_dir(network.dir.path());
    submit.envs([("QUORATE_HOME", "home"), ("QUORATE_CLUSTER", "cluster.toml")]);
    until("the order is accepted", || {
        let output = submit.output().unwrap();
        assert_eq!(output.status.code(), Some(6), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains("the old limits may hold on shard")
    });

    network.heal();
    network.quorate("submit order --timeout 90s");
}

fn json(network: &Network, line: &str) -> Value {
    network.quorate(&format!("{line} --json --yes --timeout 90s")).parse().unwrap()
}

fn with_treasury(options: &str) -> Network {
    let network = Network::up(1, 1);
    network.quorate("key generate alice.key");
    json(&network, &format!("committee found treasury alice.pub {options} --key alice.key"));
    network
}

/// A generation can be drawn again on old disks, so a request must soon be too late.
#[test]
fn what_the_command_line_signs_can_be_submitted_for_a_minute_at_most() {
    let network = with_treasury("--threshold 1");
    network.quorate("key generate bob.key");
    let opened = json(&network, "decision open --no-reference treasury pay --key alice.key");
    let proposed = json(&network, "rotation propose treasury --drill --key alice.key");
    let replaced = json(&network, "key replace alice.pub bob.pub --key alice.key");
    let latest_ms = jiff::Timestamp::now().as_millisecond() as u64 + 60_000;
    for id in [&opened["id"], &proposed["id"], &replaced["results"][0]["id"]] {
        assert!(id.as_str().unwrap().parse::<Id>().unwrap().submit_by_ms() <= latest_ms);
    }
}

/// Decisions are dated by the shard's time, which the auditor's clock may be ahead of.
#[test]
fn an_export_is_complete_only_up_to_the_time_of_its_shard() {
    let network = with_treasury("--threshold 1");
    let idle_since_ms = jiff::Timestamp::now().as_millisecond() as u64;
    std::thread::sleep(Duration::from_millis(1100));
    let export = json(&network, "audit export treasury --out export");
    let shards_ms = network.with_client(async |client| {
        let topic = Topic::Committee("treasury".parse().unwrap());
        let response = client.call(Request::Events { topic, after: None, wait_ms: 0 }).await;
        let Ok(Reply::Events(page)) = response.answer else { panic!("{response:?}") };
        page.time_ms
    });
    let until_ms = export["coverage"]["complete_until_ms"].as_u64().unwrap();
    assert!((idle_since_ms..=shards_ms).contains(&until_ms), "{export}, at {shards_ms}");
}

#[test]
fn an_export_has_the_proposals_that_were_open_when_its_period_began() {
    let network = with_treasury("--threshold 1 --rotation-delay 1h");
    let waiting = json(&network, "rotation propose treasury --drill --approve --key alice.key");
    let lapses_ms = waiting["id"].as_str().unwrap().parse::<Id>().unwrap().submit_by_ms();
    let since = jiff::Timestamp::from_millisecond(lapses_ms as i64 + 10).unwrap();
    let export = json(&network, &format!("audit export treasury --since {since} --out export"));
    assert_eq!(export["proposals"], 1, "{export}");
}
