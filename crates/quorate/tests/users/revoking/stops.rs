//! One command from each member stops a key, together or in turn, and says truly whether it has.

use super::{ALL, revoked};
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::new_values::serve_relay;
use quorate_protocol::{Name, Request};
use serde_json::{Value, json};
use std::sync::Mutex;

fn is_frozen(desk: &Desk, committee: &str) -> bool {
    desk.json(&format!("quorate committee show {committee}"))["frozen"] == true
}

/// Each is 3 of Alice, Bob, Carol and Dana.
fn vaults(options: &str, count: usize) -> (Desk, Vec<String>) {
    let desk = Desk::with_cluster(options, &["alice", "bob", "carol", "dana", "erin"]);
    let names = Vec::from_iter((0..count).map(|it| format!("vault-{it}")));
    for name in &names {
        desk.json(&format!(
            "quorate committee found {name} alice.pub bob.pub carol.pub dana.pub --threshold 3 {ALL} -k dana.key"
        ));
    }
    (desk, names)
}

/// All have been asked before any answers. Returns their exit codes and what they said.
fn together(desk: &Desk, command: &str, people: &[&str]) -> Vec<(i32, String)> {
    let files = people.iter().map(|who| format!("grep -qs y/N {who}.out"));
    let all_asked = Vec::from_iter(files).join(" && ");
    let run = |who: &str| {
        let (code, _) = desk.run(&format!(
            "{{ timeout 300 sh -c 'until {all_asked}; do sleep 0.1; done'; echo y; }} |
             {command} -p {who} > {who}.out 2>&1"
        ));
        (code, desk.read(&format!("{who}.out")))
    };
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(people.iter().map(|who| scope.spawn(|| run(who))));
        runs.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn members_who_run_it_together_freeze_and_revoke_everywhere() {
    let (desk, names) = vaults(ONE_NODE, 8);
    let revoke = "quorate key revoke dana.pub --freeze --wait 5min";
    for (code, said) in together(&desk, revoke, &["alice", "bob", "carol"]) {
        assert_eq!(code, 0, "{said}");
    }
    assert!(names.iter().all(|it| is_frozen(&desk, it) && revoked(&desk, it, "dana")));
}

#[test]
fn members_who_replace_a_key_together_approve_one_anothers_proposals() {
    let (desk, _) = vaults(ONE_NODE, 4);
    let replace = "quorate key replace dana.pub erin.pub";
    together(&desk, replace, &["alice", "bob", "carol"]);
    desk.json(&format!("{replace} -p erin"));
    desk.exits(0, replace, "no committee holds the old key");
}

#[test]
fn in_turn_it_fails_until_every_freeze_holds() {
    let (desk, names) = vaults(ONE_NODE, 2);
    let revoke = "quorate key revoke dana.pub --freeze -y";
    let said = desk.exits(10, &format!("{revoke} --json 2>/dev/null"), "");
    assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["unstopped"], json!(names));
    desk.exits(0, &format!("{revoke} -p bob"), "stopped by a freeze in vault-0, vault-1");
    let thaw = format!("quorate rotation propose vault-0 --unfreeze --approve {ALL} -y");
    desk.exits(3, &thaw, "dana's key is reported as stolen by alice, bob");
    desk.ok(&format!("{thaw} --revoke dana.pub"));
    desk.exits(0, "quorate committee history vault-0", "dana's key is reported");
    desk.ok("quorate audit export vault-0 --out audit.jsonl");
    desk.exits(0, "quorate verify audit.jsonl", "in epoch 3: revoke dana's key");
}

#[test]
fn a_thiefs_proposal_in_a_frozen_committee_is_a_failure_only_once_it_could_pass() {
    let desk = treasury(ONE_NODE);
    desk.json(&format!("quorate rotation propose treasury --freeze --approve {ALL}"));
    let id = desk.id("quorate rotation propose treasury --add dana.pub --approve -p carol");
    desk.exits(0, "quorate key revoke carol.pub --freeze -y", "THE KEY'S OWN");
    desk.json(&format!("quorate rotation approve treasury {id} -p bob"));
    desk.exits(10, "quorate key revoke carol.pub --freeze -y", "1 way to a seat or to power");
}

#[test]
fn with_a_shard_away_the_rest_freeze_and_the_remainder_is_named() {
    fn is_away(name: Name) -> bool {
        name.shard(2) == 0
    }
    let (desk, names) = vaults(ONE_NODE, 6);
    let passes = |it: &Request| !it.committee().is_some_and(is_away);
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| {});
    let revoke = "quorate key revoke dana.pub --freeze -k alice.key -k bob.key -c relay.toml -y";
    let said = desk.exits(6, revoke, "");
    let (away, rest): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|it| is_away(it.parse().unwrap()));
    assert!(said.contains(&format!("NOT YET STOPPED in {}.", away.join(", "))), "{said}");
    assert!(!rest.is_empty() && rest.iter().all(|it| is_frozen(&desk, it)), "{said}");
}

#[test]
fn where_every_key_is_needed_a_copy_of_one_ends_neither_the_freeze_nor_the_revocation() {
    static SENT: Mutex<Vec<&str>> = Mutex::new(Vec::new());
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "dana"]);
    desk.json(
        "quorate committee found pair alice.pub dana.pub --threshold 2 -k alice.key -k dana.key",
    );
    desk.exits(0, "quorate key revoke dana.pub --freeze -y", "pair is FROZEN");

    desk.ok("quorate key replace dana.pub bob.pub --revoke --out swap.json");
    desk.ok("for who in alice dana bob; do quorate sign swap.json -p $who -y; done");
    let record = |request: &Request| {
        SENT.lock().unwrap().extend(match request {
            Request::Enact(_) => Some("whole"),
            Request::Propose(_) | Request::Vote(_) => Some("a part, which a thief could end"),
            _ => None,
        });
        true
    };
    let _relay = serve_relay(&desk, "relay.toml", record, |_| {});
    desk.ok("quorate submit swap.json -c relay.toml");
    assert!(revoked(&desk, "pair", "dana"));
    desk.json(
        "quorate rotation propose pair --unfreeze --approve -k alice.key -k bob.key -c relay.toml",
    );
    SENT.lock().unwrap().dedup();
    assert_eq!(*SENT.lock().unwrap(), ["whole"]);
}

#[test]
fn the_stop_threshold_is_set_at_founding_and_by_rotation() {
    let desk = treasury(ONE_NODE);
    let stop = |name: &str| {
        desk.json(&format!("quorate committee show {name}"))["reports"]["stop_threshold"].take()
    };
    let found =
        format!("quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 {ALL} -y");
    desk.exits(
        2,
        &format!("{found} --stop-threshold 3"),
        "must be from 1 to the rotation threshold",
    );
    desk.ok(&format!("{found} --stop-threshold 1"));
    assert_eq!([stop("treasury"), stop("vault")], [2, 1]);

    let rotate = format!("quorate rotation propose treasury --approve {ALL} -y --stop-threshold");
    desk.exits(0, &format!("{rotate} 1"), "default -> 1");
    desk.exits(0, &format!("{rotate} default"), "1 -> default");
    desk.exits(10, "quorate key revoke carol.pub --freeze -y", "NOT YET STOPPED in treasury.");
    assert!(is_frozen(&desk, "vault"));
    // The report that stands has the weight now.
    desk.ok(&format!("{rotate} 1"));
    assert!(is_frozen(&desk, "treasury"));
}

#[test]
fn copies_of_a_file_of_reports_are_signed_apart_and_outlast_a_rotation() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury theft -p carol");
    desk.ok(
        "quorate key revoke carol.pub --freeze --reject-opened --out a.json && cp a.json b.json",
    );
    desk.exits(0, "quorate sign a.json -p alice -y", "REPORT carol's key as stolen in treasury");
    desk.ok("quorate sign b.json -p bob -y");
    desk.exits(10, "quorate submit a.json", "NOT YET STOPPED in treasury");
    desk.json(&format!("quorate rotation propose treasury --drill --approve {ALL}"));
    desk.exits(0, "quorate submit a.json b.json", "treasury is FROZEN");

    desk.ok("quorate sign a.rest.json -k alice.key -k bob.key -y && quorate submit a.rest.json");
    assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["outcome"], "rejected");
}

#[test]
fn a_report_reaches_a_watch_that_is_new_or_has_lost_its_cursor() {
    let desk = treasury(ONE_NODE);
    let watch = |about, count| format!("timeout 120 quorate watch {about} --count {count}");
    let old = ["treasury --state one", "--key alice.pub --state all"];
    old.iter().for_each(|about| _ = desk.ok(&watch(about, 0)));
    desk.ok("quorate key revoke carol.pub --freeze --out reports.json -p bob");
    desk.exits(10, "quorate sign reports.json -p bob -y && quorate submit reports.json", "");
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.json("quorate decision open treasury pay");
    for (about, count) in [(&old[0], 1), (&old[1], 1), (&"treasury", 0), (&"--key alice.pub", 0)] {
        desk.exits(0, &watch(about, count), "is REPORTED AS STOLEN");
    }
    assert!(!desk.ok(&watch(&old[0], 0)).contains("REPORTED"));
}

#[test]
fn a_report_that_froze_nothing_shows_in_an_approvals_review_and_among_the_alarms() {
    let desk = treasury(ONE_NODE);
    let open = |who| {
        let opened = desk.json(&format!("quorate decision open treasury pay -k {who}.key"));
        opened["id"].as_str().unwrap().to_owned()
    };
    let (loot, rent) = (open("carol"), open("alice"));
    desk.ok("quorate key revoke carol.pub --freeze --out reports.json -p bob");
    desk.exits(10, "quorate sign reports.json -p bob -y && quorate submit reports.json", "");
    assert!(!is_frozen(&desk, "treasury"));

    let report = "carol's key is reported as stolen by bob";
    let rests = format!("WARNING: this decision RESTS ON A REPORTED KEY, since {report}");
    desk.exits(0, &format!("quorate decision show treasury {loot}"), &rests);
    desk.exits(0, "quorate inbox -p alice", &rests["WARNING: ".len()..]);
    desk.ok(&format!("quorate decision approve treasury {loot} --out vote.json -p alice"));
    desk.exits(0, "quorate sign vote.json --review -p alice", &rests);
    desk.exits(0, "quorate decision open treasury more --approve -y -p carol", &rests);
    let approve = |id| format!("quorate decision approve treasury {id} -p alice -y");
    desk.exits(0, &approve(&loot), &rests);
    desk.exits(0, &approve(&rent), &format!("WARNING: {report}"));
    for which in ["", "treasury"] {
        let alarms = format!("quorate rotation alarms {which}");
        desk.exits(0, &alarms, &format!("ALARM: treasury: {report}"));
        assert_eq!(desk.json(&alarms)["reports"]["treasury"][0]["weight"], 1);
    }
}
