//! Shards and nodes that are cut off or paused, and what they heard before.

use crate::harness::{BINARY, Network, until};
use quorate_protocol::Name;
use std::process::Command;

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
