//! An export links each approval to its transaction, and `verify` checks the link offline.

use crate::rig::{ETH, Rig, until};
use serde_json::json;

#[test]
fn an_export_links_each_approval_to_its_transaction() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    let hashes = ["w-0", "w-1", "w-2"].map(|reference| {
        rig.open(reference, "1 ETH");
        rig.await_line("relay", &format!("{reference} paid "))
    });
    rig.open("unfunded", "200 ETH");
    rig.await_status("unfunded", "has too little");
    let desk = &rig.desk;
    desk.ok(&format!(
        "quorate audit export v0 --relay {} --out all.jsonl --csv all.csv",
        rig.relay_url()
    ));
    let said = desk.exits(
        0,
        "quorate verify all.jsonl",
        "3 transactions, 0 never paid, and 1 approval without a voucher",
    );
    assert!(
        said.contains(&format!("nonces 0 to 2 of {} on chain 31337\n", rig.accounts[0])),
        "{said}"
    );
    let row = format!("w-1,,\"transaction {} on chain 31337, nonce 1 of", hashes[1]);
    assert!(
        desk.read("all.csv")
            .lines()
            .any(|it| it.contains(",payment,sign,gate,") && it.contains(&row))
    );

    let export = desk.read("all.jsonl");
    desk.write("forged.jsonl", export.replace(&hashes[1], &hashes[2]));
    desk.exits(7, "quorate verify forged.jsonl", "not signed by a gate");
    // One voucher is put in the place of another, so that the count of lines still fits.
    let voucher = |hash: &String| export.lines().find(|it| it.contains(hash)).unwrap();
    desk.write("cut.jsonl", export.replace(voucher(&hashes[1]), voucher(&hashes[0])));
    desk.exits(0, "quorate verify cut.jsonl", "with 1 MISSING");
}

#[test]
fn monthly_exports_have_each_payment_once_with_the_transaction_that_was_mined() {
    let mut rig = Rig::new(1, "--no-mining");
    rig.start_relay("--confirmations 1 --raise-after 1h");
    rig.open("unfunded", "150 ETH");
    rig.await_status("unfunded", "has too little");
    rig.open("slow", "1 ETH");
    let pending = rig.await_line("relay", "slow signed ");
    let export = |rig: &Rig, month: &str, options: &str| {
        rig.desk.ok(&format!("quorate audit export v0 --out {month}.jsonl {options}"));
    };
    let relay = |rig: &Rig, after: &str| format!("--relay {} {after}", rig.relay_url());
    export(&rig, "jan", &relay(&rig, "--csv jan.csv"));
    assert!(rig.desk.read("jan.csv").contains("NOT KNOWN TO BE FINAL"));
    // Release 0.10.0 did not say how a payment stood.
    let jan = rig.desk.read("jan.jsonl");
    let old = jan.lines().filter(|it| !it.starts_with(r#"{"payment""#));
    rig.desk.write("old.jsonl", String::from_iter(old.map(|it| format!("{it}\n"))));
    export(&rig, "feb", "--after old.jsonl");
    rig.desk.exits(0, "quorate verify feb.jsonl", "2 approvals without a voucher");

    rig.start_relay("--confirmations 1 --raise-after 1s");
    until("a higher fee", || {
        let first = rig.rpc("eth_getTransactionByHash", json!([pending]));
        first.is_null().then_some(()).ok_or(rig.desk.read("relay.log"))
    });
    // A decision that stays open makes the next export repeat all that came after it.
    rig.open_all("manned", [(0, "undecided".into(), "1 ETH")]);
    rig.open("late", "1 ETH");
    rig.fund(rig.accounts[0], 300 * ETH);
    until("all three blocks", || {
        rig.rpc("evm_mine", json!([]));
        (rig.mined() == 3).then_some(()).ok_or(rig.desk.read("relay.log"))
    });
    let mined = ["slow", "late", "unfunded"].map(|reference| {
        rig.await_status(reference, "is paid by");
        let status = rig.desk.json(&rig.payment(reference));
        status["voucher"]["transaction"]["hash"].as_str().unwrap().to_owned()
    });
    assert_ne!(mined[0], pending);
    export(&rig, "mar", &relay(&rig, "--after feb.jsonl"));
    export(&rig, "apr", &relay(&rig, "--after mar.jsonl"));
    assert!(!rig.desk.read("apr.jsonl").contains(r#""reference":"slow""#));

    for months in ["jan feb mar apr", "apr mar feb jan"] {
        let files = months.replace(' ', ".jsonl ") + ".jsonl";
        let verify = format!("rm -f all.csv && quorate verify {files} --csv all.csv");
        let said = rig.desk.exits(0, &verify, "3 transactions, 0 never paid, and 0 approvals");
        assert!(!said.contains("MISSING") && !said.contains("be final"), "{said}");
        let sheet = rig.desk.read("all.csv");
        let rows = Vec::from_iter(sheet.lines().filter(|it| it.contains(",payment,")));
        assert_eq!(rows.len(), 3, "{sheet}");
        assert!(mined.iter().all(|hash| sheet.contains(hash)) && !sheet.contains(&pending));
    }
}

#[test]
fn a_voucher_by_a_revoked_key_counts_in_no_order_of_the_files_and_the_next_export_renews_it() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    let export = |rig: &Rig, options: &str| {
        rig.desk.ok(&format!("quorate audit export v0 --relay {} {options}", rig.relay_url()))
    };
    export(&rig, "--out jan.jsonl");
    rig.replace_gates_key("--revoke");
    rig.start_gate();
    rig.await_status("w-1", "is paid by");
    rig.desk.ok("quorate audit export v0 --after jan.jsonl --out bare.jsonl");
    export(&rig, "--after jan.jsonl --out feb.jsonl");

    let stranger = "QUORATE_HOME=stranger QUORATE_CLUSTER=net/cluster.toml";
    let verify = |files: &str, words: &str| {
        rig.desk.exits(
            0,
            &format!("rm -rf stranger all.csv; {stranger} quorate verify {files} --csv all.csv"),
            words,
        );
        assert_eq!(rig.desk.read("all.csv").matches(",payment,sign,").count(), 1, "{files}");
    };
    let unvouched = "0 transactions, 0 never paid, and 1 approval without a voucher";
    for files in ["jan.jsonl bare.jsonl", "bare.jsonl jan.jsonl"] {
        verify(files, unvouched);
    }
    for files in ["jan.jsonl feb.jsonl", "feb.jsonl jan.jsonl"] {
        verify(files, "1 transaction, 0 never paid, and 0 approvals without a voucher");
    }
    // This machine's pin knows of the revocation.
    rig.desk.exits(0, "quorate verify jan.jsonl", unvouched);
}

/// Once another rule ends with one member, it takes the policy to tell who is the gate.
#[test]
fn each_export_has_the_policy_that_its_vouchers_need_in_any_order_of_the_files() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "is paid by");
    let export = |rig: &Rig, options: &str| {
        rig.desk.ok(&format!("quorate audit export v0 --relay {} {options}", rig.relay_url()))
    };
    let verify = |rig: &Rig, files: &str| {
        let stranger = "QUORATE_HOME=stranger QUORATE_CLUSTER=net/cluster.toml";
        rig.desk.ok(&format!("rm -rf stranger; {stranger} quorate verify {files}"))
    };
    export(&rig, "--out jan.jsonl");
    rig.desk.json("quorate rotation propose v0 --rule 'notes=1 of ann' --policies . --approve");
    rig.desk.json("quorate committee history v0 --out later.json");
    verify(&rig, "later.json jan.jsonl");

    // The gate has yet to start with its new key.
    rig.replace_gates_key("--revoke");
    export(&rig, "--out all.jsonl");
    assert!(rig.desk.read("all.jsonl").contains("\n{\"voucher\":"));
    verify(&rig, "all.jsonl");
}
