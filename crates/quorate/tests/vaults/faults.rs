//! The gate and the relay are killed, lose the record, and are given bad input.

use crate::rig::{ETH, POLICY, Rig, until, with_tools};
use quorate_protocol::{Choice, MAX_PAYLOAD_BYTES};
use quorate_relay::status::{State, Status};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

#[test]
fn each_reference_is_paid_once_however_the_gate_and_the_relay_are_killed() {
    let mut rig = Rig::new(3, "--block-time 0.2");
    rig.start_relay("--confirmations 1");
    for round in 0..12 {
        rig.open_all("small", (0..9).map(|nth| (nth % 3, format!("w-{round}-{nth}"), "1 ETH")));
        std::thread::sleep(Duration::from_millis(round * round));
        if round % 3 == 2 { rig.start_relay("--confirmations 1") } else { rig.start_gate() }
    }
    until("every payment", || (rig.mined() >= 108).then_some(()).ok_or(rig.desk.read("relay.log")));
    assert_eq!(rig.await_status("w-11-0", "is paid by"), 0);
    assert_eq!((rig.received(None), rig.mined()), (108 * ETH, 108));
}

#[test]
fn a_gate_starts_although_its_last_write_to_the_token_was_cut_short() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    rig.gate = None;
    rig.desk.ok(": > $(ls -t tokens/*/*-*.object | head -n 1)");
    rig.start_gate();
    rig.open("w-2", "1 ETH");
    assert_eq!(rig.await_status("w-2", "is paid by"), 0);
    assert_eq!(rig.received(None), 2 * ETH);
}

#[test]
fn an_old_record_is_refused_and_a_new_one_trusts_no_limit() {
    let mut rig = Rig::new(1, "");
    rig.desk.exits(1, &with_tools("quorate-gate run"), "which a running gate keeps locked");
    rig.gate = None;
    rig.desk.ok("mkdir copy && cp gate.db* copy");
    rig.start_gate();
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "20 ETH");
    rig.await_status("w-1", "is paid by");

    rig.gate = None;
    rig.desk.exits(
        1,
        &with_tools("rm gate.db* && cp copy/* . && quorate-gate run"),
        "is an old copy",
    );
    rig.desk.exits(1, &with_tools("rm gate.db* && quorate-gate run"), "there is no record");
    rig.desk.exits(1, &with_tools("quorate-gate init"), "--replace-lost-record");
    rig.desk.ok(&with_tools("quorate-gate init --replace-lost-record"));
    rig.start_gate();
    rig.open("w-2", "1 ETH");
    rig.await_status("w-2", "the gate's record is new");
    // The new record must not vouch that what the old one paid is unpaid.
    assert_eq!(rig.await_status("w-1", "is unknown to the gate, and may have been paid"), 6);
    rig.desk.exits(6, &format!("{} --wait 1h --json", rig.payment("w-1")), r#""unknown""#);
    assert_eq!(rig.mined(), 1);
}

#[test]
fn a_freeze_holds_a_transfer_and_a_stop_while_no_relay_runs_is_vouched_for() {
    let mut rig = Rig::new(1, "");
    rig.open("w-1", "1 ETH");
    rig.open_all("slow", [(0, "w-2".into(), "2 ETH")]);
    rig.vote("w-2", Choice::Withdraw);
    rig.desk.json("quorate rotation propose v0 --freeze --approve");
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("w-1", "the committee is frozen"), 6);
    assert_eq!(rig.await_status("w-2", "never paid, since ann stopped it"), 8);
    rig.desk.json("quorate rotation propose v0 --unfreeze --approve");
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    assert_eq!(rig.received(None), ETH);

    // A relay that says "never" of what it has paid would get the backend to pay again.
    let read = |reference| {
        serde_json::from_value::<Status>(
            rig.desk.json(&format!("{} --json || true #", rig.payment(reference))),
        )
        .unwrap()
    };
    let (paid, never, chain) = (read("w-1"), read("w-2"), &[&*rig.vaults[0].epoch]);
    paid.verify(chain, |_| None).and(never.verify(chain, |_| None)).unwrap();
    let mut forged = never.voucher.clone();
    forged.as_mut().unwrap().reference = paid.reference.clone();
    for voucher in [None, paid.voucher.clone(), never.voucher, forged] {
        assert!(
            Status { state: State::Never, voucher, ..paid.clone() }
                .verify(chain, |_| None)
                .is_err()
        );
    }
}

#[test]
fn the_log_tells_of_a_hold_that_began_before_the_people_had_approved() {
    let mut rig = Rig::new(1, "");
    rig.open_all("manned", [(0, "w-1".into(), "1 ETH")]);
    rig.desk.json("quorate rotation propose v0 --freeze --approve");
    rig.start_relay("");
    rig.await_status("w-1", "the committee is frozen");
    rig.vote("w-1", Choice::Approve);
    assert!(rig.await_line("relay", "w-1 held: ").contains("the committee is frozen"));
}

#[test]
fn bad_input_gets_a_clear_error_and_the_gate_goes_on() {
    let mut rig = Rig::new(1, "");
    let ask = |line: &[u8]| {
        let (mut stream, mut answer) =
            (UnixStream::connect(rig.desk.path("gate.sock")).unwrap(), String::new());
        stream.write_all(line).unwrap();
        stream.read_to_string(&mut answer).map(|_| answer).unwrap()
    };
    assert!(ask(b"\xff{\n").contains("malformed"));
    assert!(ask(&vec![b' '; 16 << 20]).contains("has under"));
    assert!(
        ask(b"{\"find\":{\"vault\":\"other\",\"reference\":\"a\"}}\n")
            .contains("no asset key for other")
    );
    assert!(
        ask(b"{\"policy\":{\"vault\":\"v0\",\"text\":\"chain = 1\"}}\n")
            .contains("no epoch of v0 has")
    );
    rig.desk.exits(
        1,
        &with_tools(&format!("quorate-gate add v0={}", "1".repeat(64))),
        "already has a key for v0",
    );
    rig.desk.exits(3, &with_tools("echo 9 > bad && sed 's/\"pin\"/\"bad\"/' gate.toml > bad.conf && quorate-gate accounts --config bad.conf"), "cannot log in");

    rig.start_relay("--confirmations 1");
    let open = "quorate decision open v0 --rule small -p backend";
    rig.desk.json(&format!("{open} --reference text 'pay Acme'"));
    assert!(rig.await_line("relay", "text reject: ").contains("not a transfer"));
    rig.open("fine", "0.0000001 USDC");
    assert!(rig.await_line("relay", "fine reject: ").contains("too fine"));
    rig.desk.exits(
        0,
        &format!("curl -s '{}/payments/v0?ref=1'", rig.relay_url()),
        "`reference=TEXT` alone",
    );
    rig.open("w-1", "1 ETH");
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
}

#[test]
fn a_flood_of_the_largest_opens_stops_no_payment() {
    let mut rig = Rig::new(1, "");
    let junk = |nth| (0, format!("junk-{nth}"), vec![b'x'; MAX_PAYLOAD_BYTES]);
    rig.open_payloads("small", (0..70).map(junk));
    rig.open("w-1", "1 ETH");
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    for nth in 0..70 {
        rig.await_line("relay", &format!("junk-{nth} reject: "));
    }
}

#[test]
fn a_wait_is_served_while_the_ethereum_node_hangs() {
    let mut rig = Rig::new(1, "");
    rig.desk.write("sooner.toml", POLICY.replace("1h", "15s"));
    rig.desk.json("quorate rotation propose v0 --policy sooner.toml --approve");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    rig.hang_chain();
    rig.open_all("slow", [(0, "w-2".into(), "1 ETH")]);
    rig.await_line("relay", "w-2 approve");
}
