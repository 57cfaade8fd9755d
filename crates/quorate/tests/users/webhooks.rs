//! `quorate watch --webhook`: each chosen event arrives, signed, whatever befalls the receiver or the watch.

pub mod receiver;

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use receiver::{Excuse, Receiver};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const BOTH: &str = "-k alice.key -k bob.key";

fn desk() -> (Desk, Receiver) {
    let desk = treasury(ONE_NODE);
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub carol.pub --threshold 2 --rotation-delay 1h \
         {BOTH} -k carol.key"
    ));
    desk.ok("echo whsec_$(openssl rand -base64 32) > secret");
    let receiver = Receiver::new(&desk, "secret");
    (desk, receiver)
}

/// The command of a watch of all Alice's committees, which has now begun.
fn begun(desk: &Desk, receiver: &Receiver, state: &str) -> String {
    let url = receiver.url();
    let watch = format!(
        "quorate watch --key alice.pub --state {state} --webhook '{url}' --webhook-secret secret"
    );
    desk.ok(&format!("{watch} --count 0"));
    watch
}

/// Each one's type, its committee, and its reference if it has one.
fn gists(taken: &BTreeMap<String, Value>) -> Vec<String> {
    let mut all = Vec::from_iter(taken.values().map(|it| {
        let parts = [&it["type"], &it["data"]["committee"], &it["data"]["reference"]];
        Vec::from_iter(parts.into_iter().filter_map(Value::as_str)).join(" ")
    }));
    all.sort();
    all
}

fn only<'a>(taken: &'a BTreeMap<String, Value>, kind: &str) -> &'a Value {
    &taken.values().find(|it| it["type"] == kind).expect(kind)["data"]
}

fn names(data: &Value) -> Value {
    data["yet_to_vote"].as_array().unwrap().iter().map(|it| it["name"].clone()).collect()
}

fn open(desk: &Desk, reference: &str, keys: &str) -> String {
    desk.id(&format!("quorate decision open treasury pay --reference {reference} --approve {keys}"))
}

#[test]
fn each_kind_of_event_arrives_with_its_reference_and_who_has_yet_to_vote() {
    let (desk, mut receiver) = desk();
    let watch = begun(&desk, &receiver, "state");
    receiver.start(&[]);
    let id = open(&desk, "w-1", "-k alice.key");
    let drill = desk.id("quorate rotation propose vault --drill --approve -k bob.key");
    let _watch = Running::start(&desk, &format!("{watch} >log"));
    let taken = receiver.wait_for(2);
    assert_eq!(names(only(&taken, "decision.opened")), json!(["bob", "carol"]));
    assert_eq!(names(only(&taken, "proposal.opened")), json!(["alice", "carol"]));

    desk.json(&format!("quorate decision approve treasury {id} -k bob.key"));
    desk.json(&format!("quorate rotation approve vault {drill} -k alice.key"));
    let taken = receiver.wait_for(4);
    let ended = only(&taken, "decision.ended");
    assert_eq!((&ended["tally"]["outcome"], names(ended)), (&json!("approved"), json!([])));
    assert_eq!(only(&taken, "alarm.waiting")["proposal"]["proposer"], "bob");

    desk.json(&format!("quorate rotation propose vault --freeze --approve {BOTH}"));
    let expected = [
        "alarm.waiting vault",
        "decision.ended treasury w-1",
        "decision.opened treasury w-1",
        "epoch.frozen vault",
        "proposal.ended vault",
        "proposal.ended vault",
        "proposal.opened vault",
        "proposal.opened vault",
    ];
    assert_eq!(gists(&receiver.wait_for(expected.len())), expected);
}

#[test]
fn only_the_chosen_kinds_are_posted() {
    let (desk, mut receiver) = desk();
    let watch = begun(&desk, &receiver, "state");
    receiver.start(&[]);
    open(&desk, "w-1", BOTH);
    for edit in ["--drill", "--freeze", "--drill", "--unfreeze"] {
        desk.json(&format!("quorate rotation propose treasury {edit} --approve {BOTH}"));
    }
    desk.ok(&format!("{watch} --events freezes,alarms --count 14"));
    assert_eq!(gists(&receiver.wait_for(0)), ["epoch.frozen treasury", "epoch.thawed treasury"]);
}

#[test]
fn a_receiver_that_fails_redirects_hangs_and_is_restarted_misses_none() {
    let (desk, mut receiver) = desk();
    let watch = format!("{} --events outcomes >>log 2>&1", begun(&desk, &receiver, "state"));
    receiver.start(&[Excuse::Fails, Excuse::Redirects, Excuse::Hangs]);
    let running = Running::start(&desk, &watch);
    open(&desk, "w-1", BOTH);
    let first = receiver.wait_for(1).into_keys().next().unwrap();
    assert_eq!(receiver.tried()[..4], [first.as_str(); 4]);

    receiver.stop();
    open(&desk, "w-2", BOTH);
    desk.ok("timeout 120 sh -c 'until grep -q approved state; do sleep 0.1; done'");
    drop(running);
    open(&desk, "w-3", BOTH);
    let _watch = Running::start(&desk, &watch);
    receiver.start(&[Excuse::Fails]);
    let expected = ["w-1", "w-2", "w-3"].map(|it| format!("decision.ended treasury {it}"));
    assert_eq!(gists(&receiver.wait_for(3)), expected);
    let log = desk.read("log");
    assert!(log.contains("no redirect is followed") && !log.contains("hush"), "{log}");
}

#[test]
fn an_event_that_is_worked_out_from_the_history_has_the_same_id() {
    let (desk, mut early) = desk();
    let mut late = Receiver::new(&desk, "secret");
    let watches = [begun(&desk, &early, "early"), begun(&desk, &late, "late")];
    early.start(&[]);
    late.start(&[]);
    open(&desk, "w-1", BOTH);
    desk.json(&format!("quorate rotation propose treasury --freeze --approve {BOTH}"));
    desk.ok(&format!("{} --count 5", watches[0]));
    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    desk.ok(&format!("{} --count 5", watches[1]));
    let (early, late) = (early.wait_for(5), late.wait_for(5));
    assert!(early.keys().eq(late.keys()), "{early:#?} {late:#?}");
    assert!(late.values().all(|it| it["data"]["recovered"] == true));
}

#[test]
fn a_receiver_can_change_its_secret_and_a_wrong_one_is_never_shown() {
    let (desk, mut receiver) = desk();
    let watch = begun(&desk, &receiver, "state").replace("-secret secret", "-secret");
    receiver.start(&[]);
    open(&desk, "w-1", "-k alice.key");
    let secret = desk.read("secret").trim().to_owned();
    desk.write("short", "whsec_c2hvcnQ=");
    desk.write("empty", "\n");
    for wrong in ["short", "empty", "alice.key", &secret] {
        let said = desk.exits(2, &format!("{watch} {wrong}"), "24 to 64 bytes");
        assert!(!said.contains(&secret), "{said}");
    }
    desk.exits(2, &format!("{} secret", watch.replace("http://", "")), "starts with https://");
    desk.exits(2, &format!("quorate watch --webhook '{}'", receiver.url()), "--webhook-secret");

    desk.write("both", format!("\u{feff}whsec_{}\r\n{secret}\r\n", "A".repeat(44)));
    desk.ok(&format!("{watch} both --count 1"));
    assert_eq!(gists(&receiver.wait_for(1)), ["decision.opened treasury w-1"]);
}

#[test]
fn an_alarm_arrives_though_the_queue_is_full_of_openings_that_are_not_taken() {
    let (desk, mut receiver) = desk();
    let watch = begun(&desk, &receiver, "state");
    open(&desk, "w-1", "-k alice.key");
    let sample = Running::start(&desk, &format!("{watch} > log 2>&1"));
    let read = || quorate_protocol::checked::open::<Value>(&desk.read("state")).unwrap().value;
    crate::executor::until("it owes one", || read()["owed"].is_array());
    drop(sample);
    let mut state = read();
    state["owed"] = json!(vec![&state["owed"][0]; 11_000]);
    desk.write("state", quorate_protocol::checked::seal(&state));

    let waiting = open(&desk, "w-2", "-k alice.key");
    let takeover = desk.id(&format!("quorate rotation propose vault --drill --approve {BOTH}"));
    receiver.take_only("alarm.");
    receiver.start(&[]);
    let _watch = Running::start(&desk, &format!("{watch} > log 2>&1"));
    let taken = receiver.wait_for(1);
    assert_eq!(only(&taken, "alarm.waiting")["change"]["item"]["id"], takeover);
    assert!(!desk.read("log").contains(&waiting[..12]), "the queue has no bound");
}

#[test]
fn a_receiver_that_asks_for_a_rest_gets_nothing_meanwhile_and_everything_afterwards() {
    let (desk, mut receiver) = desk();
    let watch = begun(&desk, &receiver, "state");
    for reference in ["w-1", "w-2", "w-3"] {
        open(&desk, reference, "-k alice.key");
    }
    receiver.start(&[Excuse::AsksForRest(4)]);
    let began = std::time::Instant::now();
    let _watch = Running::start(&desk, &format!("{watch} >log 2>&1"));
    receiver.wait_for(1);
    assert!(began.elapsed().as_secs() >= 4);
    receiver.wait_for(3);
    assert!(desk.read("log").contains("left alone for 4 s"), "{}", desk.read("log"));
}
