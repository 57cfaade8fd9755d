//! One node's wrong clock does not decide which opens are late.

use crate::backup::connect;
use crate::desk::treasury;
use crate::executor::until;
use quorate_protocol::{Open, Payload};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

#[test]
fn an_idle_node_with_a_fast_clock_takes_fresh_opens() {
    let desk = treasury("--nodes 3 --shards 1 --threads 1");
    let cluster = desk.cluster();
    let fast = [
        ("LD_PRELOAD", quorate_bench::LIBFAKETIME),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME", "+1h"),
    ];
    cluster.stop(2).unwrap();
    cluster.set_environment(2, fast.map(|(name, value)| (name, value.into())).into());
    cluster.start(2).unwrap();
    let url = cluster.node(2).unwrap().http;
    until("it is ready", || desk.run(&format!("curl -fs {url}/readyz")).0 == 0);

    let key =
        quorate_keys::read_secret_key(desk.path("alice.key"), quorate_keys::no_passphrase).unwrap();
    let committee = "treasury".parse().unwrap();
    let read = async { connect(&desk, "net").committee(committee).await.unwrap() };
    let live = Runtime::new().unwrap().block_on(read);
    let open = |_| {
        let open = Open {
            committee,
            genesis: live.epoch.genesis(),
            opener: key.public_key(),
            terms: quorate_client::terms(&live, 600_000),
            payload: Payload::default(),
            reference: None,
            rule: None,
        };
        json!({"open": open.sign(&key)})
    };
    desk.write("batch.json", Value::from_iter((0..1000).map(open)).to_string());
    let post = "curl -fs -H 'content-type: application/json' --data-binary @batch.json";
    let shed = desk.ok(&format!("{post} {url}/v1/batch")).matches("\"not_admitted\"").count();
    assert!(shed < 500, "it refused {shed} opens of 1,000");
}
