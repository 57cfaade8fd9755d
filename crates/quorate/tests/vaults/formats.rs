//! Today's gate goes on from the record and the token of each release. See `../fixtures/README.md`.

use crate::desk::Desk;
use crate::rig::{ETH, GATES_KEY, Rig, as_tokens_user, await_line, start, until, with_tools};
use serde_json::Value;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const QUORATE: &str = "QUORATE_HOME=home QUORATE_CLUSTER=net/cluster.toml quorate";

fn restored(version: u32) -> Desk {
    let desk = Desk::new();
    desk.ok(&format!("tar xJf '{FIXTURES}/v{version}-users/files.tar.xz' --no-same-owner"));
    desk.ok("echo \"directories.tokendir = $PWD/tokens\" > softhsm2.conf");
    desk.ok("quorate cluster restore --from backup --dir net --shelf $PWD/shelf.toml");
    desk.ok("quorate cluster up --dir net");
    desk.json(&format!("{QUORATE} fleet close-proving -k operator.key --timeout 60s"));
    desk
}

fn upgraded() -> Desk {
    let desk = restored(8);
    desk.exits(1, &with_tools("quorate-gate run"), "delete `keys`");
    desk.ok(&with_tools("sed -i /^keys/d gate.toml && quorate-gate key > new.pub"));
    assert!(desk.ok(&with_tools("quorate-gate accounts")).starts_with("hot 0x"));
    desk
}

/// Returns the relay's address, and the programs that run.
fn serve(desk: &Desk) -> (String, impl Sized) {
    let anvil = start(desk, "anvil", "anvil --port 0");
    let rpc = await_line(desk, "anvil", "Listening on ");
    let gate = start(desk, "gate", "quorate-gate run");
    await_line(desk, "gate", "listens at ");
    let options = format!("--gate gate.sock --rpc http://{rpc} --policies policies");
    let relaying =
        start(desk, "relay", &format!("env {QUORATE} relay {options} --listen 127.0.0.1:0"));
    (await_line(desk, "relay", "metrics are at "), [relaying, gate, anvil])
}

#[test]
fn the_gate_still_vouches_for_what_it_paid_and_for_what_was_stopped() {
    let desk = upgraded();
    // The gate meets this stop only once it no longer has the key that the decision captured.
    let transfer = "--pay '1 ETH' --to Acme --rule large --reference late -k alice.key";
    desk.json(&format!("{QUORATE} decision open hot {transfer}"));
    desk.json(&format!("{QUORATE} decision stop hot --reference late -k bob.key"));

    let (relay, _programs) = serve(&desk);

    // This chain is new, and has neither the transaction nor the funds for it.
    let recorded: Value = desk.read("payment.json").parse().unwrap();
    let transaction = recorded["voucher"]["transaction"]["hash"].as_str().unwrap();
    let await_vouchers_by = |key: &str| {
        for (reference, words) in [("paid", transaction), ("stopped", "bob stopped it")] {
            until(words, || {
                let ask = format!("{QUORATE} payment hot {reference} --relay {relay} --json");
                let (_, said) = desk.run(&ask);
                (said.contains(words) && said.contains(key)).then_some(()).ok_or(said)
            });
        }
    };
    let old = recorded["voucher"]["gate"]["key"].as_str().unwrap();
    await_vouchers_by(old);
    let keys = format!("--policies policies -k alice.key -k bob.key {GATES_KEY}");
    desk.json(&with_tools(&format!("{QUORATE} key replace {old} new.pub {keys}")));
    await_vouchers_by(desk.read("new.pub").trim());
    until("the late stop", || {
        let (code, said) = desk.run(&format!("{QUORATE} payment hot late --relay {relay}"));
        (code == 8 && said.contains("bob stopped it")).then_some(()).ok_or(said)
    });
}

#[test]
fn the_gate_of_version_9_still_has_its_key_and_its_vouchers() {
    let desk = restored(9);
    assert_eq!(desk.ok(&with_tools("quorate-gate key")), desk.read("gate.pub"));
    let (relay, _programs) = serve(&desk);
    let recorded: Value = desk.read("payment.json").parse().unwrap();
    let transaction = recorded["voucher"]["transaction"]["hash"].as_str().unwrap();
    for (reference, words) in [("paid", transaction), ("stopped", "bob stopped it")] {
        until(words, || {
            let (_, said) =
                desk.run(&format!("{QUORATE} payment hot {reference} --relay {relay} --json"));
            let has_key = said.contains(desk.read("gate.pub").trim());
            (said.contains(words) && has_key).then_some(()).ok_or(said)
        });
    }
}

/// Y440. The lost record may have paid that reference.
#[test]
fn a_record_that_had_replaced_a_lost_one_no_longer_vouches_its_never() {
    let desk = upgraded();
    let edit = "UPDATE facts SET json = replace(json, 'false', 'true') WHERE name = 'birth'";
    desk.write("edit.sql", edit);
    desk.ok(r#"python3 -c 'import sqlite3; sqlite3.connect("gate.db").executescript(open("edit.sql").read())'"#);
    let (relay, _programs) = serve(&desk);
    until("the doubt", || {
        let (code, said) = desk.run(&format!("{QUORATE} payment hot stopped --relay {relay}"));
        assert_ne!(code, 8, "{said}");
        (code == 6 && said.contains("a record that the gate has lost")).then_some(()).ok_or(said)
    });
}

/// The key of 0.10.0 was in a file, so an upgraded gate has that release's votes in its record and lacks their key.
#[test]
fn the_gate_pays_what_it_approved_under_a_key_that_it_no_longer_has() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("unfunded", "200 ETH");
    rig.await_status("unfunded", "has too little");
    rig.gate = None;
    rig.replace_gates_key("");
    as_tokens_user(&rig.desk, "destroy");

    rig.start_gate();
    rig.fund(rig.accounts[0], 300 * ETH);
    assert_eq!(rig.await_status("unfunded", "is paid by"), 0);
    assert_eq!(rig.received(None), 200 * ETH);
}
