//! Nothing whose size a thief chooses is read before our own committees are frozen.

use crate::desk::{Desk, ONE_NODE, Running, treasury};
use crate::new_values::serve_relay;
use quorate_protocol::Request;
use std::sync::Mutex;
use std::time::{Duration, Instant};

const REVOKE: &str = "quorate key revoke carol.pub --freeze --reject-opened";

/// Its pin is a pipe that nobody writes to, so that reading this committee takes for ever.
fn found_endless(desk: &Desk) {
    desk.json("quorate committee found zq carol.pub --threshold 1 -k carol.key");
    desk.ok("cd home/pins/$(ls home/pins | grep -v locks) && rm zq.pin && mkfifo zq.pin");
}

#[test]
fn a_freeze_does_not_wait_for_the_thiefs_own_committees() {
    for also in ["", "-k carol.key"] {
        let desk = treasury(ONE_NODE);
        found_endless(&desk);
        let _revoke =
            Running::start(&desk, &format!("{REVOKE} -k alice.key -k bob.key {also} --yes"));
        let show = "QUORATE_HOME=other quorate committee show treasury -c net/cluster.toml --json";
        desk.ok(&format!(
            "timeout 120 sh -c 'until {show} | grep -q \"frozen.: *true\"; do sleep 0.1; done'"
        ));
    }
}

#[test]
fn the_veto_of_a_seat_for_the_key_does_not_wait_for_the_thiefs_own_committees() {
    let desk = Desk::with_cluster(ONE_NODE, &["alice", "bob", "carol"]);
    let both = "-k alice.key -k bob.key";
    desk.json(&format!(
        "quorate committee found vault alice.pub bob.pub --threshold 2 --rotation-delay 1h {both}"
    ));
    let propose = format!("quorate rotation propose vault --approve {both}");
    let unrelated = desk.id(&format!("{propose} --drill"));
    let id = desk.id(&format!("{propose} --add carol.pub -k carol.key"));
    found_endless(&desk);
    let _revoke = Running::start(&desk, &format!("{REVOKE} {both} --yes"));
    let show = "QUORATE_HOME=other quorate rotation show -c net/cluster.toml --json vault";
    desk.ok(&format!(
        "timeout 120 sh -c 'until {show} {id} | grep -q \"outcome.: *.vetoed\"; do sleep 0.1; done'"
    ));
    assert!(!desk.ok(&format!("{show} {unrelated}")).contains("\"veto\""));
}

#[test]
fn what_the_key_opened_is_read_after_the_rotation_is_signed_and_rejected_on_the_same_answer() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury theft -p carol");
    let shown = desk.ok(&format!("echo y | {REVOKE} -k alice.key -k bob.key 2>&1"));
    let (before, after) = shown.split_once("[y/N]").unwrap();
    assert!(!before.contains(&id[..12]) && after.contains("reject 1 decision"), "{shown}");
    assert_eq!(desk.json(&format!("quorate decision show treasury {id}"))["outcome"], "rejected");
}

#[test]
fn a_rotation_that_the_first_answer_did_not_cover_is_not_signed_on_it() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found zq carol.pub --threshold 1 -k carol.key");
    let (code, shown) =
        desk.run(&format!("echo y | {REVOKE} -k alice.key -k bob.key -k carol.key"));
    let frozen = |name| desk.json(&format!("quorate committee show {name}"))["frozen"].take();
    assert!(code != 0 && shown.contains("is executed as epoch 3"), "{shown}");
    assert_eq!([frozen("treasury"), frozen("zq")], [true, false]);
}

#[test]
fn a_thaw_is_barred_after_a_removal_that_is_short_of_votes() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate rotation propose treasury --freeze --approve -k alice.key -k bob.key");
    let thaw = desk.id("quorate rotation propose treasury --unfreeze --approve");
    desk.ok("quorate key revoke carol.pub --yes");
    assert_eq!(desk.json(&format!("quorate rotation show treasury {thaw}"))["outcome"], "barred");
}

/// Opening the pipe returns once the command has come to read that committee.
#[test]
#[should_panic(expected = "open bug P45: ")]
fn a_file_of_removals_does_not_wait_for_the_thiefs_own_committees() {
    let desk = treasury(ONE_NODE);
    found_endless(&desk);
    let _filing = Running::start(&desk, "quorate key revoke carol.pub --out revoke.json");
    let look = "exec 3> $(ls home/pins/*/zq.pin); sleep 5; ls";
    let files = desk.ok(&format!("timeout 120 sh -c '{look}'"));
    assert!(files.contains("revoke.json"), "open bug P45: nothing is written meanwhile");
}

#[test]
fn neither_a_file_nor_the_stolen_key_alone_waits_for_the_thiefs_own_committees() {
    let desk = treasury(ONE_NODE);
    found_endless(&desk);
    let until = |it: &str| desk.ok(&format!("timeout 120 sh -c 'until {it}; do sleep 0.1; done'"));
    let _filing = Running::start(&desk, &format!("{REVOKE} --out revoke.json"));
    until("test -e revoke.json");
    let _reporting = Running::start(&desk, &format!("{REVOKE} -k carol.key --yes"));
    let other = "QUORATE_HOME=other QUORATE_CLUSTER=net/cluster.toml quorate";
    until(&format!("{other} committee show treasury | grep -q \"stolen by carol\""));
    desk.ok(&format!("{other} sign revoke.json -k alice.key -y"));
    desk.exits(0, &format!("{other} submit revoke.json"), "treasury is FROZEN");
}

#[test]
fn nothing_is_signed_after_a_no_to_the_second_question() {
    let desk = treasury(ONE_NODE);
    desk.json("quorate committee found other carol.pub bob.pub dana.pub --threshold 2 -k carol.key -k bob.key -k dana.key");
    desk.json("quorate committee found third carol.pub bob.pub dana.pub --threshold 2 -k carol.key -k bob.key -k dana.key");
    let id = desk.id("quorate decision open treasury payroll -k carol.key");
    let revoke = "quorate key revoke carol.pub --reject-opened -k alice.key -k carol.key";
    let (code, said) = desk.run(&format!("printf 'y\\nn\\n' | {revoke}"));
    assert!(code == 10 && !said.contains("could not be read"), "{code}: {said}");
    assert!(said.contains("treasury FAILED: you have NOT REJECTED 1 decision"), "{said}");
    assert_eq!(said.matches("[y/N]").count(), 2, "{said}");
    let shown = desk.json(&format!("quorate decision show treasury {id}"));
    assert_eq!(shown["rejections"], 0, "{said}");
}

#[test]
fn a_veto_waits_for_no_committee_in_which_the_key_has_no_part() {
    static STEPS: Mutex<Vec<&str>> = Mutex::new(Vec::new());
    let desk = super::desk();
    desk.json("quorate committee found unrelated alice.pub --threshold 1");
    desk.json("quorate rotation propose vault --drill -p carol");
    let record = |request: &Request| {
        let text = format!("{request:?}");
        STEPS.lock().unwrap().extend(match request {
            Request::Vote(_) if text.contains("Veto") => Some("veto"),
            Request::Vote(_) => None,
            _ => text.contains("unrelated").then_some("read"),
        });
        true
    };
    let _relay = serve_relay(&desk, "relay.toml", record, |_| {});
    let (_, said) = desk.run("quorate key revoke carol.pub -c relay.toml -y");
    let steps = STEPS.lock().unwrap().clone();
    assert_eq!(steps.first(), Some(&"veto"), "{steps:?}: {said}");
}

/// Revokes Carol's key while `treasury` does not answer, for so long or until it has vetoed in `vault`.
fn revoke_beside_a_silent_committee(
    passes: fn(&Request) -> bool,
    steps: &Steps,
    options: &str,
    at_most_s: u64,
) -> Vec<&'static str> {
    let desk = super::desk();
    desk.json("quorate rotation propose vault --drill -p carol");
    let _relay = serve_relay(&desk, "relay.toml", passes, |_| {});
    let revoke = format!("quorate key revoke carol.pub -c relay.toml -y {options}");
    let (_revoking, began) = (Running::start(&desk, &revoke), Instant::now());
    while !steps.lock().unwrap().contains(&"veto") && began.elapsed().as_secs() < at_most_s {
        std::thread::sleep(Duration::from_millis(50));
    }
    steps.lock().unwrap().clone()
}

type Steps = Mutex<Vec<&'static str>>;

fn silence_the_treasury(request: &Request, steps: &Steps) -> bool {
    let text = format!("{request:?}");
    steps.lock().unwrap().extend(match request {
        Request::Vote(_) if text.contains("Veto") => Some("veto"),
        _ => None,
    });
    !text.contains("treasury")
}

#[test]
fn a_veto_does_not_wait_at_all_for_a_committee_that_does_not_answer() {
    static STEPS: Steps = Mutex::new(Vec::new());
    let passes = |it: &Request| silence_the_treasury(it, &STEPS);
    let steps = revoke_beside_a_silent_committee(passes, &STEPS, "--timeout 1h", 300);
    assert!(steps.contains(&"veto"), "it waits for the other committee's timeout");
}
