//! How a watch by key tells an invitation from a seat.

use crate::desk::Desk;
use crate::new_values::serve_relay;
use quorate_protocol::Request;
use serde_json::Value;

/// The relay stands for a rate limit, which a stranger with many committees makes the watch reach.
#[test]
fn a_seats_alarm_comes_first_with_no_read_of_each_committee() {
    let desk = Desk::with_cluster("--nodes 1 --shards 1", &["alice", "erin", "notary"]);
    let found = |name: &str, who: &str| {
        desk.json(&format!(
            "quorate committee found {name} {who}.pub -k {who}.key --threshold 1 --rotation-delay 1h --guardian notary.pub -k notary.key"
        ))
    };
    let lures = ["a", "b", "c", "d"];
    for name in lures {
        found(name, "erin");
    }
    found("vault", "alice");
    let watch = "timeout 120 quorate watch -p alice --state watch.json";
    desk.ok(&format!("{watch} --count 0"));
    for name in lures {
        desk.id(&format!("quorate rotation propose {name} --add alice.pub -p notary"));
    }
    desk.id("quorate rotation propose vault --remove alice --add erin.pub -p notary");
    let passes = |it: &Request| !matches!(it, Request::Committee { .. } | Request::Chain { .. });
    let _relay = serve_relay(&desk, "limited.toml", passes, |_| ());
    desk.ok(&format!("{watch} -c limited.toml --count 10 -- sh -c 'cat >> paged'"));
    let paged = desk.read("paged");
    let alarms = Vec::from_iter(paged.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
    let committees = Vec::from_iter(alarms.iter().map(|it| &it["committee"]));
    assert_eq!(committees, ["vault", "a", "b", "c", "d"]);
    // A program may drop what is marked as invited, and a takeover can end a seat before it is listed.
    assert!(alarms.iter().all(|it| it["invited"].is_null()), "{paged}");
    assert!(alarms.iter().all(|it| (it["unlisted"] == true) == (it["committee"] != "vault")));
}
