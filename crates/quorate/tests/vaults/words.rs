//! Exit codes and messages that send their user the right way.

use crate::rig::{Rig, until};

#[test]
fn a_payment_is_unknown_while_its_relay_is_down() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    let payment = rig.payment("w-1");
    rig.relay = None;
    let (code, said) = rig.desk.run(&payment);
    assert!(code == 6, "it exits with {code}: {said}");
}

#[test]
fn a_revocation_succeeds_though_its_signer_had_approved_what_the_key_opened() {
    let desk = crate::desk::treasury(crate::desk::ONE_NODE);
    let id = desk.id("quorate decision open treasury loot -p carol");
    desk.json(&format!("quorate decision approve treasury {id}"));
    let revoke = "quorate key revoke carol.pub --freeze --reject-opened -k alice.key -k bob.key -y";
    let (code, said) = desk.run(revoke);
    desk.exits(0, "quorate committee show treasury", "FROZEN");
    assert!(code == 0, "it exits with {code}: {said}");
}

#[test]
fn an_old_payment_tells_that_its_gates_key_was_revoked() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    rig.replace_gates_key("--revoke");
    let (code, said) = rig.desk.run(&rig.payment("w-1"));
    assert!(code == 0 || said.contains("revoked"), "it exits with {code}: {said}");
}

#[test]
fn a_relay_finds_a_policy_whatever_the_case_of_its_files_name() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("mv policy.toml Desk.TOML && rm -rf home/policies");
    rig.open("w-1", "1 ETH");
    rig.start_relay("--confirmations 1");
    until("the payment", || {
        let (code, said) = rig.desk.run(&rig.payment("w-1"));
        assert!(!said.contains("has not been given the policy"), "{said}");
        (code == 0).then_some(()).ok_or(said)
    });
}

#[test]
fn a_trace_asks_no_relay_about_a_committee_that_is_no_vault() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    rig.desk.json("quorate committee found ops ann.pub --threshold 1");
    rig.desk.json("quorate decision open ops hello --reference h-1 --approve");
    let trace = "quorate decision trace ops h-1";
    rig.desk.ok(trace);
    let (code, said) = rig.desk.run(&format!("QUORATE_RELAY={} {trace}", rig.relay_url()));
    assert!(code == 0, "it exits with {code}: {said}");
}

#[test]
fn a_wait_for_a_payment_ends_at_its_rejection() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    rig.open("too-much", "201 ETH");
    rig.desk.exits(6, &format!("{} --wait 1h", rig.payment("too-much")), "is rejected");
}
