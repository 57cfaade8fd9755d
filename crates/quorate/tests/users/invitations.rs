//! How a watch by key tells an invitation from a seat.

use crate::desk::Desk;
use crate::new_values::serve_relay;
use quorate_protocol::Request;
use serde_json::Value;

/// The relay stands for a rate limit, which a stranger with many committees makes the watch reach.
#[test]
#[should_panic(expected = "open bug W2: an invitation counts as a seat")]
fn an_invitation_is_known_with_no_read_of_each_committee() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &["alice", "erin", "notary"]);
    desk.json(
        "quorate committee found lure erin.pub -k erin.key --threshold 1 --rotation-delay 1h --guardian notary.pub -k notary.key",
    );
    let watch = "timeout 60 quorate watch -p alice --state watch.json";
    desk.ok(&format!("{watch} --count 0"));
    desk.id("quorate rotation propose lure --add alice.pub -p notary");
    let passes = |it: &Request| !matches!(it, Request::Committee { .. });
    let _relay = serve_relay(&desk, "limited.toml", passes, |_| ());
    desk.ok(&format!("{watch} -c limited.toml --count 2 -- sh -c 'cat >> paged'"));
    let alarm: Value = serde_json::from_str(&desk.read("paged")).unwrap();
    assert_eq!(alarm["committee"], "lure");
    assert!(alarm["invited"] == true, "open bug W2: an invitation counts as a seat");
}
