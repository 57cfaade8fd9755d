//! Retiring a key covers the seats that it is about to get.

use crate::desk::{Desk, ONE_NODE, treasury};
use serde_json::{Value, json};

const ALL: &str = "-k alice.key -k bob.key -k carol.key";

/// `treasury`, and `vault` with the same members under a lock. Dana is in neither.
fn desk() -> Desk {
    let desk = treasury(ONE_NODE);
    desk.json(&format!("quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h {ALL}"));
    desk
}

fn outcome(desk: &Desk, committee: &str, id: &str) -> Value {
    desk.json(&format!("quorate rotation show {committee} {id}"))["outcome"].take()
}

#[test]
fn revoking_a_key_stops_what_would_admit_it_and_fails_until_then() {
    let desk = desk();
    let unapproved = desk.id("quorate rotation propose treasury --add dana.pub -p carol");
    let waiting = desk
        .id(&format!("quorate rotation propose vault --add dana.pub --approve {ALL} -k dana.key"));
    let unrelated = desk.id("quorate rotation propose treasury --threshold 3");

    let shown = desk.exits(10, "quorate key revoke dana.pub -p alice -y", "2 ways to a seat");
    assert!(shown.contains("would ADMIT the key, unless enough members veto it"), "{shown}");
    desk.ok("quorate key revoke dana.pub -p bob -y");
    assert_eq!(outcome(&desk, "treasury", &unapproved), "rejected");
    assert_eq!(outcome(&desk, "vault", &waiting), "vetoed");
    assert_eq!(outcome(&desk, "treasury", &unrelated), "open");
}

#[test]
fn what_lacks_only_the_keys_consent_is_named_until_its_proposer_withdraws_it() {
    let desk = desk();
    let id =
        desk.id(&format!("quorate rotation propose treasury --guardian dana.pub --approve {ALL}"));
    let output = desk.exits(10, "quorate key revoke dana.pub -p bob -y --json 2>/dev/null", "");
    let left = &serde_json::from_str::<Value>(&output).unwrap()["admissions"];
    assert_eq!(
        *left,
        json!([{"committee": "treasury", "id": id, "lock": null, "remedy": "withdraw"}])
    );
    desk.exits(
        10,
        "quorate key replace dana.pub net/fleet/operator.pub -p alice -y",
        "would ADMIT",
    );
    desk.exits(0, "quorate key revoke dana.pub -p alice -y", "is withdrawn");
}

#[test]
fn a_file_stops_admissions_too() {
    let desk = desk();
    let id = desk
        .id(&format!("quorate rotation propose vault --add dana.pub --approve {ALL} -k dana.key"));
    desk.ok("quorate key revoke dana.pub --out revoke.json");
    desk.ok("quorate sign revoke.json -k alice.key -k bob.key -y && quorate submit revoke.json");
    assert_eq!(outcome(&desk, "vault", &id), "vetoed");
}

#[test]
fn a_waiting_rotation_that_would_make_the_removal_stale_is_named() {
    let desk = desk();
    let rival = desk.id(&format!("quorate rotation propose vault --threshold 3 --approve {ALL}"));
    desk.exits(10, "quorate key revoke carol.pub -k alice.key -k bob.key -y", "would KEEP the key");
    assert_eq!(outcome(&desk, "vault", &rival), "open");
    desk.ok("quorate key revoke carol.pub --freeze -k alice.key -k bob.key -y");
    assert_eq!(outcome(&desk, "vault", &rival), "stale");
}
