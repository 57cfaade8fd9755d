//! Which member is the gate, when its key is replaced, when there is a second gate, and when other rules end with one member too.

use crate::rig::{ETH, GATES_KEY, Rig, await_line, start, with_tools};

#[test]
fn a_gate_whose_key_is_replaced_pays_what_it_had_approved_and_vouches_anew() {
    let mut rig = Rig::new(1, "");
    rig.desk.json("quorate rotation propose v0 --rule 'notes=1 of ann' --policies . --approve");
    rig.start_relay("--confirmations 1");
    rig.open("paid", "1 ETH");
    rig.await_status("paid", "is paid by");
    rig.open("unfunded", "200 ETH");
    rig.await_status("unfunded", "has too little");
    rig.replace_gates_key("");
    rig.desk.exits(7, &rig.payment("paid"), "the gate needs the new one");

    rig.start_gate();
    rig.fund(rig.accounts[0], 300 * ETH);
    for reference in ["unfunded", "paid"] {
        assert_eq!(rig.await_status(reference, "is paid by"), 0);
    }
    assert_eq!(rig.received(None), 201 * ETH);

    // It takes the policy to tell Ann from the gate. A machine that lacks it gets it from the relay or the export.
    let stranger = "QUORATE_HOME=stranger QUORATE_CLUSTER=net/cluster.toml";
    rig.desk.ok(&format!("{stranger} {}", rig.payment("paid")));
    rig.desk.ok(&format!(
        "{stranger} quorate audit export v0 --relay {} --out all.jsonl",
        rig.relay_url()
    ));
    rig.desk.exits(0, &format!("{stranger} quorate verify all.jsonl"), "2 transactions");
    assert!(rig.desk.read("all.jsonl").contains("\n{\"policy\":\"chain = 31337"));
}

/// As after an upgrade from 0.10.0, whose key was in a file. Nothing in the record names that key.
#[test]
fn a_stop_under_a_key_that_was_never_in_the_token_is_vouched_for() {
    let mut rig = Rig::new(1, "");
    rig.desk.json("quorate key generate file.key");
    let keys = "--policies . -k ann.key";
    rig.desk.json(&format!("quorate key replace gate.pub file.pub {keys} -k file.key"));
    let transfer = "--pay '1 ETH' --to Acme --rule slow --reference w-1 --policies .";
    rig.desk.json(&format!("quorate decision open v0 {transfer} -k backend.key"));
    rig.desk.json(&format!("quorate decision stop v0 --reference w-1 {keys}"));
    rig.desk
        .json(&with_tools(&format!("quorate key replace file.pub gate.pub {keys} {GATES_KEY}")));
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("w-1", "never paid, since ann stopped it"), 8);
}

/// The second gate has a token, a record, a relay and a funded account of its own, and a copy of every other file.
#[test]
fn two_gates_cannot_be_one_member_and_so_do_not_both_pay_one_reference() {
    let mut rig = Rig::new(1, "");
    rig.desk.ok("mkdir -p second/tokens && cp gate.toml pin pins.json second");
    let there = |command: &str| format!("cd second; {}", with_tools(command));
    rig.desk
        .ok(&there("ln -s ../net && echo \"directories.tokendir = $PWD/tokens\" > softhsm2.conf"));
    rig.desk
        .ok(&there("softhsm2-util --init-token --free --label assets --pin 1234 --so-pin 5678"));
    rig.desk.ok(&there("quorate-gate init"));
    let added = rig.desk.ok(&there("quorate-gate add --pins pins.json"));
    rig.fund(added.split(' ').nth(1).unwrap().parse().unwrap(), 100 * ETH);
    let borrowing = "(echo \"keys = ['command:quorate-gate member --config ../gate.toml']\"; cat gate.toml) > old.toml";
    rig.desk.exits(
        1,
        &there(&format!("{borrowing}; quorate-gate run --config old.toml")),
        "delete `keys`",
    );
    rig.desk.exits(1, &there("quorate-gate run"), "`quorate-gate key` makes one");
    assert_ne!(rig.desk.ok(&there("quorate-gate key")), rig.desk.read("gate.pub"));
    let _gate = start(&rig.desk, "second", &format!("sh -c '{}'", there("exec quorate-gate run")));
    await_line(&rig.desk, "second", "listens at ");
    let chain = rig.await_line("anvil", "Listening on ");
    let options =
        format!("--rpc http://{chain} --policies . --confirmations 1 --listen 127.0.0.1:0");
    let _relay =
        start(&rig.desk, "other", &format!("quorate relay --gate second/gate.sock {options}"));
    let other = rig.await_line("other", "metrics are at ");

    rig.open("w-1", "1 ETH");
    rig.start_relay("--confirmations 1");
    rig.await_status("w-1", "is paid by");
    // Even once the second gate is the vault's, it neither pays that reference nor says that it is never paid.
    let replace =
        format!("quorate key replace ../gate.pub next.pub --policies .. -k ../ann.key {GATES_KEY}");
    rig.desk.json(&there(&format!("quorate-gate key > next.pub && {replace}")));
    rig.open("w-2", "2 ETH");
    let ask = |reference| rig.payment(reference).replace(&rig.relay_url(), &other);
    rig.desk.exits(0, &format!("{} --wait 2min", ask("w-2")), "is paid by");
    let (_, said) = rig.desk.run(&ask("w-1"));
    assert!(said.contains("unknown") && !said.contains("never"), "{said}");
    assert_eq!(rig.received(None), 3 * ETH);
}

#[test]
fn the_gates_key_votes_on_no_decision_outside_the_gate() {
    let rig = Rig::new(1, "");
    let id = rig.desk.id("quorate decision open v0 note --rule small -k backend.key");
    let approve = format!("quorate decision approve v0 {id} --policies . -y {GATES_KEY}");
    let (code, said) = rig.desk.run(&with_tools(&approve));
    assert!(code != 0 && said.contains("signs only foundings"), "{said}");
}
