//! The fleet restarts or is restored, and the gate's record may be lost with it.

use crate::rig::{ETH, GATES_KEY, Rig, until, with_tools};
use quorate_protocol::Choice;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

const OPEN: &str = "quorate decision open v0 --pay '1 ETH' --to Acme --policies . -p backend";

/// Makes a new fleet from the backup, and takes the manual's steps.
fn restore(rig: &mut Rig) {
    (rig.gate, rig.relay) = (None, None);
    rig.desk.ok("quorate cluster down --dir net && mv net lost");
    rig.desk.ok("quorate cluster restore --from backup --dir net && quorate cluster up --dir net");
    rig.desk.json("quorate fleet close-proving -k lost/fleet/operator.key --timeout 60s");
    rig.desk.json("quorate rotation propose v0 --pardon lost --approve");
}

fn await_health(rig: &Rig) {
    until("health", || {
        let (code, said) = rig.desk.run(&format!("curl -sf {}/healthz", rig.relay_url()));
        (code == 0).then_some(()).ok_or(said + &rig.desk.read("relay.log"))
    });
}

/// The lost fleet has replaced its only node, and a stop has come while no relay ran. Nobody asks about it.
#[test]
fn a_restored_vault_pays_again_and_keeps_what_an_idle_gate_had_learned() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("quorate fleet backup --out backup");
    rig.open_all("slow", [(0, "stopped".into(), "1 ETH")]);
    rig.vote("stopped", Choice::Withdraw);
    rig.desk.ok("quorate cluster grow --dir net --nodes 1 && quorate cluster remove --dir net 0");
    rig.start_relay("--confirmations 1");
    await_health(&rig);

    restore(&mut rig);
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("stopped", "never paid, since ann stopped it"), 8);
    rig.desk.json(&format!("{OPEN} --rule small --reference w-1"));
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
}

#[test]
fn the_relay_is_unhealthy_while_a_vault_names_no_key_that_the_gate_has() {
    let mut rig = Rig::new(2, "");
    rig.start_relay("");
    await_health(&rig);
    rig.desk.ok(&with_tools("quorate-gate key --new > heir.pub"));
    let change = "--rekey gate=heir.pub --policies . --approve -k ann.key";
    rig.desk.json(&with_tools(&format!("quorate rotation propose v1 {change} {GATES_KEY}")));
    until("sickness", || {
        let (_, said) = rig.desk.run(&format!("curl -si {}/healthz", rig.relay_url()));
        (said.contains(" 503 ") && said.contains("no key that the gate has"))
            .then_some(())
            .ok_or(said)
    });
    rig.await_line("relay", "no rule of v1 ends with a key that the gate has");
    assert!(!rig.desk.read("relay.log").contains("no rule of v0"));
    rig.start_gate();
    await_health(&rig);
}

#[test]
fn an_idle_gate_learns_each_epoch_and_policy_and_the_relay_says_what_it_lacks() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    await_health(&rig);
    rig.desk.ok("mkdir apart && sed 's/500 ETH/400 ETH/' policy.toml > apart/next");
    rig.desk.json("quorate rotation propose v0 --policy apart/next --approve");
    rig.await_line("relay", "is in no folder");
    until("sickness", || {
        let (_, said) = rig.desk.run(&format!("curl -s {}/healthz", rig.relay_url()));
        said.contains("has not caught up").then_some(()).ok_or(said)
    });
    rig.desk.ok("mv apart/next .");
    await_health(&rig);

    let (mut gate, mut answer) =
        (UnixStream::connect(rig.desk.path("gate.sock")).unwrap(), String::new());
    gate.write_all(b"{\"standing\":{\"vault\":\"v0\",\"chain\":31337}}\n").unwrap();
    gate.read_to_string(&mut answer).unwrap();
    let standing = &answer.parse::<serde_json::Value>().unwrap()["Ok"]["standing"];
    assert_eq!(standing["epoch"], 2);
    assert_eq!(
        standing["documents"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| **it == standing["policy"])
            .count(),
        1
    );
}

#[test]
fn a_paid_reference_that_the_record_and_the_fleet_have_both_lost_reads_unknown() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("quorate fleet backup --out backup");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    restore(&mut rig);
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("w-1", "is unknown to the gate, and may have been paid"), 6);
}

#[test]
#[should_panic(expected = "open bug Z4")]
fn a_reference_that_the_record_and_the_fleet_have_both_lost_is_not_paid_again() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("quorate fleet backup --out backup");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    restore(&mut rig);
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    // A new record takes each limit as used up for as long as that covers.
    rig.desk.ok("sed s/24h/1s/g policy.toml > brief.toml");
    rig.desk.json("quorate rotation propose v0 --policy brief.toml --approve");
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    rig.desk.json(&format!("{OPEN} --rule small --reference w-1"));
    rig.desk.run(&format!("{} --wait 2min", rig.payment("w-1")));
    assert_eq!(rig.received(None), ETH, "open bug Z4");
}

/// Such a stop reads `interrupted`, and a new record cannot vouch for it.
#[test]
fn a_stop_after_a_restart_outlasts_a_restore_under_a_new_record() {
    let mut rig = Rig::new(1, "");
    rig.gate = None;
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    rig.desk.ok("quorate fleet backup --out backup");
    rig.open_all("manned", [(0, "w-1".into(), "1 ETH")]);
    rig.desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    rig.vote("w-1", Choice::Withdraw);
    rig.start_gate();
    rig.start_relay("");
    await_health(&rig);

    restore(&mut rig);
    rig.start_gate();
    rig.start_relay("");
    rig.desk.json(&format!("{OPEN} --rule small --reference w-1"));
    rig.await_line("relay", "w-1 held: its reference is closed");
    assert_eq!(rig.await_status("w-1", "is unknown to the gate"), 6);
}

#[test]
fn a_rejection_leaves_its_reference_free_after_a_restart_under_a_new_record() {
    let mut rig = Rig::new(1, "");
    rig.gate = None;
    rig.desk.ok(&with_tools("rm gate.db* && quorate-gate init --replace-lost-record"));
    rig.start_gate();
    rig.start_relay("");
    rig.open("too-much", "201 ETH");
    rig.await_status("too-much", "is rejected");
    rig.desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    assert_eq!(rig.await_status("too-much", "is unknown to the gate"), 6);
    rig.desk.json(&format!("{OPEN} --rule small --reference too-much"));
    // Only the new record's limit holds it back.
    assert_eq!(rig.await_status("too-much", "the gate's record is new"), 6);
}

#[test]
fn an_approval_that_a_restore_has_lost_holds_up_no_other() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("quorate fleet backup --out backup");
    rig.start_relay("");
    for reference in ["w-1", "w-2"] {
        rig.open(reference, "200 ETH");
        rig.await_status(reference, "has too little");
    }
    restore(&mut rig);
    rig.fund(rig.accounts[0], 300 * ETH);
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    rig.desk.json(&format!("{} --rule small --reference w-1", OPEN.replace("'1 ", "'200 ")));
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    until("no held decision", || {
        let metrics = rig.desk.ok(&format!("curl -sf {}/metrics", rig.relay_url()));
        metrics.contains("\nquorate_relay_held 0\n").then_some(()).ok_or(metrics)
    });
}

/// The gate cannot tell a restart from a rollback that has lost a stop.
#[test]
fn a_restart_of_the_shard_ends_its_unsigned_transfers_with_a_verified_never() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("unfunded", "200 ETH");
    rig.await_status("unfunded", "has too little");
    rig.open_all("manned", [(0, "unapproved".into(), "1 ETH")]);
    rig.desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    rig.fund(rig.accounts[0], 300 * ETH);
    for reference in ["unfunded", "unapproved"] {
        assert_eq!(rig.await_status(reference, "never paid, since its shard is no longer"), 8);
    }
    rig.desk.json(&format!("{OPEN} --rule small --reference again"));
    assert_eq!(rig.await_status("again", "is paid by"), 0);
    assert_eq!(rig.received(None), ETH);
}

#[test]
fn a_transfer_outlives_its_wait_by_default_and_is_rejected_if_it_cannot() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    rig.desk.json(&format!("{OPEN} --rule slow --reference short --life 59min"));
    assert!(rig.await_line("relay", "short reject: ").contains("before its tier's wait is over"));
    let id = rig.desk.id(&format!("{OPEN} --rule slow --reference usual"));
    let url = rig.desk.cluster().node(0).unwrap().http;
    let view: serde_json::Value =
        rig.desk.ok(&format!("curl -s {url}/v1/committees/v0/decisions/{id}")).parse().unwrap();
    let [opened_ms, deadline_ms] =
        ["opened_ms", "deadline_ms"].map(|it| view[it].as_u64().unwrap());
    assert_eq!((deadline_ms - opened_ms + 1_800_000) / 3_600_000, 25);
}
