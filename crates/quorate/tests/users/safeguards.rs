//! Time locks, guardians and retiring keys, from the command line against real nodes.

use crate::desk::{Desk, ONE_NODE, treasury};
use serde_json::{Value, json};

const FOUNDERS: &str = "-k alice.key -k bob.key -k carol.key";

fn live(desk: &Desk, committee: &str) -> Value {
    desk.json(&format!("quorate committee show {committee}"))
}

fn names(live: &Value) -> Vec<&str> {
    live["members"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

fn found(desk: &Desk, committee: &str, options: &str) {
    desk.json(&format!(
        "quorate committee found {committee} alice.pub bob.pub carol.pub --threshold 2 {FOUNDERS} {options}"
    ));
}

#[test]
fn under_a_lock_revoking_freezes_at_once_and_removes_after_the_delay() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol"]);
    found(&desk, "slow", "--rotation-delay 48h");
    found(&desk, "quick", "--rotation-delay 200ms");
    let revoke = |who| desk.json(&format!("quorate key revoke carol.pub --freeze -p {who}"));
    desk.exits(10, "quorate key revoke carol.pub --freeze -y", "NOT YET STOPPED in quick, slow");
    revoke("bob");
    assert_eq!(
        (&live(&desk, "slow")["epoch"], &live(&desk, "slow")["frozen"]),
        (&json!(2), &json!(true))
    );
    let results = revoke("alice")["results"].clone();
    let [quick, slow] = [0, 1].map(|at| results[at]["id"].as_str().unwrap());
    desk.ok(&format!("quorate rotation wait quick {quick}"));
    assert_eq!(names(&live(&desk, "quick")), ["alice", "bob"]);

    desk.exits(0, &format!("quorate rotation veto slow {slow} -p carol -y"), "1 of 2 vetoes");
    desk.exits(2, &format!("quorate rotation reject slow {slow} -p carol -y"), "rotation veto");
    desk.exits(3, &format!("quorate rotation withdraw slow {slow} -p bob -y"), "only vetoes");
    assert!(revoke("bob")["results"][0]["skipped"].as_str().unwrap().contains("waits until"));

    // The nodes cannot tell this from a restore that has lost a second veto.
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.exits(6, &format!("quorate rotation wait slow {slow}"), "propose it again");
    assert_eq!(names(&live(&desk, "slow")), ["alice", "bob", "carol"]);
}

#[test]
fn one_file_replaces_a_key_as_member_and_as_guardian() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found estate bob.pub --threshold 1 --guardian carol.pub -k bob.key -k carol.key");
    desk.ok("quorate key replace carol.pub dana.pub --out swap.json");
    desk.exits(3, "quorate sign swap.json -p dana -y", "no vote");
    for who in ["alice", "bob", "dana"] {
        desk.ok(&format!("QUORATE_HOME=offline quorate sign swap.json -k {who}.key -y"));
    }
    desk.ok("quorate submit swap.json && quorate submit swap.json");
    let dana = desk.json("quorate key show dana.pub")["key"].clone();
    assert_eq!(live(&desk, "treasury")["members"][2]["key"], dana);
    assert_eq!(live(&desk, "estate")["safeguards"]["recovery"]["guardians"][0]["key"], dana);

    desk.json("quorate key revoke dana.pub -k alice.key -k bob.key");
    assert_eq!(live(&desk, "estate")["safeguards"], Value::Null);
}

#[test]
fn a_file_of_settings_takes_safeguards_and_bad_ones_are_refused() {
    let desk = treasury(ONE_NODE);
    desk.write(
        "vault.toml",
        "threshold = 1\r\nrotation_delay = \"40d\"\r\n\
         members = [{name = \"alice\", key = \"alice.pub\", weight = 3}, {name = \"bob\", key = \"bob.pub\"}]\r\n\
         guardians = [{name = \"Dana\", key = \"dana.pub\"}]\r\n",
    );
    let found = "quorate committee found vault --file vault.toml -y -k alice.key -k bob.key";
    desk.exits(2, found, "missing: dana");
    desk.exits(2, &format!("{found} --recovery-delay 39d"), "at least the rotation delay");
    desk.exits(2, &format!("{found} --rotation-delay 400d --recovery-delay 400d"), "365 days");
    desk.ok(&format!("{found} -k dana.key"));
    let safeguards = &live(&desk, "vault")["safeguards"];
    assert_eq!(safeguards["veto_threshold"], 4);
    assert_eq!(safeguards["recovery"]["delay_ms"], safeguards["rotation_delay_ms"]);

    let propose = "quorate rotation propose treasury -y";
    desk.exits(2, &format!("{propose} --veto-threshold 2"), "needs a rotation delay");
    desk.exits(2, &format!("{propose} --recovery-delay 1d"), "needs a guardian");
    desk.exits(0, &format!("{propose} --rotation-delay 1h --veto-threshold 1"), "its own removal");
}

#[test]
fn a_keys_signatures_include_failed_proposals_and_orders() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate rotation propose treasury --add dana.pub");
    desk.json(&format!("quorate rotation reject treasury {id} -p dana"));
    desk.json("quorate fleet retention 30d -k net/fleet/operator.key");
    let signed = |key: &str| {
        let rows = desk.json(&format!("quorate key signed {key}"))["signed"].clone();
        let brief = |row: &Value| json!([row["kind"], row["signed"], row["outcome"]]);
        Value::from_iter(rows.as_array().unwrap().iter().map(brief))
    };
    assert_eq!(signed("dana.pub"), json!([["proposal", ["reject"], "rejected"]]));
    // Its time to submit is a minute ahead, and must not pass for the time of the vote.
    assert_eq!(desk.json("quorate key signed dana.pub")["signed"][0]["time_ms"], Value::Null);
    desk.exits(0, "quorate key signed dana.pub", "proposed before");
    assert_eq!(signed("net/fleet/operator.pub"), json!([["order", ["approve"], "executed"]]));
}

#[test]
fn an_auditor_learns_who_could_sign_at_a_time() {
    let desk = treasury(ONE_NODE);
    desk.json(&format!("quorate rotation propose treasury --remove carol --approve {FOUNDERS}"));
    let at = |time: &str| desk.json(&format!("quorate committee show treasury --at {time}"));
    let rotated_ms = at("2999-01-01")["activated_ms"].as_i64().unwrap();
    let [before, then] = [rotated_ms - 1, rotated_ms]
        .map(|ms| at(&jiff::Timestamp::from_millisecond(ms).unwrap().to_string()));
    assert_eq!((&before["epoch"], &before["retired_ms"]), (&json!(1), &json!(rotated_ms)));
    assert_eq!(names(&then), ["alice", "bob"]);
    desk.exits(4, "quorate committee show treasury --at 2001-01-01", "founded later");

    assert!(!desk.ok("quorate committee history treasury --json").contains("activated_ms"));
    desk.ok("quorate committee history treasury --times --out chain.json");
    desk.ok("quorate verify chain.json");
    let moved =
        desk.read("chain.json").replace(&rotated_ms.to_string(), &(rotated_ms + 1).to_string());
    desk.write("moved.json", moved);
    desk.exits(7, "quorate verify moved.json", "receipt");
}
