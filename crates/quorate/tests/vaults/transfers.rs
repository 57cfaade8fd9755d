//! What becomes of transfers on a chain that is slow, drops them, undoes them or refuses them.

use crate::rig::{ETH, POLICY, Rig, TOKEN, until};
use serde_json::json;

/// A token with `balanceOf` and `transfer` alone. An account's balance is in the slot of its address.
/// While slot 0 is set, a transfer does nothing and returns `false`, as some real tokens do.
const TOKEN_CODE: [&str; 9] = [
    "0x600435",           // Load the address.
    "60243614604f57",     // A call of 36 bytes is `balanceOf`.
    "5f54604a57",         // Skip the transfer if slot 0 is set.
    "602435803354033355", // Load the amount, and take it from the caller.
    "808254018255",       // Give it to the recipient.
    "5f52337fddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef60205fa3", // Log it.
    "60015f52",           // Answer `true`.
    "5b60205ff3",         // Return the answer.
    "5b545f5260205ff3",   // Return the balance.
];

#[test]
fn a_token_is_paid_and_one_that_returns_false_is_reported_as_failed() {
    let mut rig = Rig::new(1, "");
    let store = |rig: &Rig, slot: &str, value: u64| {
        rig.rpc(
            "anvil_setStorageAt",
            json!([TOKEN, format!("0x{slot:0>64}"), format!("{value:#066x}")]),
        );
    };
    rig.rpc("anvil_setCode", json!([TOKEN, TOKEN_CODE.concat()]));
    rig.start_relay("--confirmations 1");
    rig.open("a/../b c", "1250.5 USDC");
    assert_eq!(rig.await_status("a/../b c", "has too little of the token"), 6);
    store(&rig, &hex::encode(rig.accounts[0].0), 3_000_000_000);
    assert_eq!(rig.await_status("a/../b c", "is paid by transaction 0x"), 0);

    store(&rig, "0", 1);
    rig.open("w-2", "1 USDC");
    assert_eq!(rig.await_status("w-2", "failed in block"), 8);
    rig.await_line("relay", "was mined, but moved nothing");
    assert_eq!((rig.received(Some(TOKEN)), rig.received(None), rig.mined()), (1_250_500_000, 0, 2));

    let relay = rig.relay_url();
    rig.desk.ok(&format!("quorate audit export v0 --out all.jsonl --csv all.csv --relay {relay}"));
    rig.desk.exits(0, "quorate verify all.jsonl", "1 transaction FAILED AND MOVED NOTHING");
    rig.desk.write("odd.jsonl", rig.desk.read("all.jsonl").replace(r#""failed""#, r#""unknown""#));
    rig.desk.exits(0, "quorate verify odd.jsonl", "1 transaction NOT KNOWN TO HAVE PAID");
    let rows = rig.desk.read("all.csv");
    let failed = Vec::from_iter(rows.lines().filter(|it| it.contains("FAILED AND MOVED NOTHING")));
    assert!(failed.len() == 1 && failed[0].contains("w-2"), "{rows}");
}

#[test]
fn a_transfer_that_is_slow_dropped_and_undone_is_paid_once() {
    let mut rig = Rig::new(1, "--no-mining");
    let before = rig.rpc("evm_snapshot", json!([]));
    let mine_until = |rig: &Rig, count| {
        until("its block", || {
            rig.rpc("evm_mine", json!([]));
            (rig.mined() == count).then_some(()).ok_or(rig.desk.read("relay.log"))
        });
    };
    rig.start_relay("--confirmations 1 --raise-after 1s");
    rig.open("w-1", "20 ETH");
    let first = rig.await_line("relay", "w-1 signed ");
    assert_ne!(rig.await_line("relay", "w-1 raised "), first);
    assert_eq!(rig.await_status("w-1", "not known to be mined"), 6);

    // The node forgets it, and a new relay knows nothing of the old one's work.
    rig.relay = None;
    rig.rpc("anvil_dropAllTransactions", json!([]));
    rig.start_relay("--confirmations 1");
    mine_until(&rig, 1);
    let hash = rig.await_line("relay", "w-1 paid ");
    assert_eq!(rig.await_status("w-1", &format!("paid by transaction {hash}")), 0);

    rig.rpc("evm_revert", json!([before]));
    assert_eq!(rig.received(None), 0);
    rig.open("w-2", "1 ETH");
    // A shorter chain may be a back end that lags. Another block at the same height cannot be.
    until("the alarm", || {
        rig.rpc("evm_mine", json!([]));
        let log = rig.desk.read("relay.log");
        log.contains("ALARM: in v0, the chain has undone").then_some(()).ok_or(log)
    });
    mine_until(&rig, 2);
    assert_eq!(rig.await_status("w-2", "is paid by"), 0);
    assert_eq!(rig.received(None), 21 * ETH);
}

#[test]
fn a_transfer_is_final_only_once_the_node_says_so() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("");
    rig.open("w-1", "1 ETH");
    assert_eq!(rig.await_status("w-1", "which is not final yet"), 6);
    rig.rpc("anvil_mine", json!([64]));
    rig.desk.exits(0, &format!("{} --wait 2min", rig.payment("w-1")), "is paid by");
}

#[test]
fn a_transfer_that_cannot_be_mined_is_not_signed_and_holds_up_no_other() {
    let mut rig = Rig::new(1, "");
    rig.start_relay("--confirmations 1");
    rig.open("large", "150 ETH");
    rig.await_status("large", "has too little of the chain's coin");
    rig.open("small", "1 ETH");
    assert_eq!(rig.await_status("small", "is paid by"), 0);
    let metrics = format!("curl -s {}/metrics", rig.relay_url());
    until("its metric", || {
        Some(rig.desk.ok(&metrics))
            .filter(|it| it.contains("\nquorate_relay_held 1\n"))
            .ok_or(String::new())
    });

    rig.rpc("anvil_setNextBlockBaseFeePerGas", json!([format!("{:#x}", 200_000_000_000u64)]));
    rig.rpc("evm_mine", json!([]));
    rig.await_status("large", "gas costs more than");
    rig.fund(rig.accounts[0], 200 * ETH);
    rig.rpc("anvil_mine", json!([20]));
    assert_eq!(rig.await_status("large", "is paid by"), 0);
    assert_eq!(rig.received(None), 151 * ETH);
}

#[test]
fn a_vote_for_a_higher_fee_frees_a_vault_whose_transaction_is_too_cheap() {
    let mut rig = Rig::new(1, "--no-mining");
    rig.start_relay("--confirmations 1 --raise-after 1s");
    rig.open("w-1", "20 ETH");
    rig.await_line("relay", "w-1 signed ");
    // Its cap is 100 gwei.
    let mine_dearly = || {
        rig.rpc("anvil_setNextBlockBaseFeePerGas", json!([format!("{:#x}", 300_000_000_000u64)]));
        rig.rpc("evm_mine", json!([]));
    };
    mine_dearly();
    rig.await_line("relay", "the live policy has no higher `max_fee`");
    assert_eq!(rig.mined(), 0);

    rig.desk.write("dearer.toml", POLICY.replace("0.01 ETH", "0.05 ETH"));
    rig.desk.json("quorate rotation propose v0 --policy dearer.toml --approve");
    rig.open("w-2", "1 ETH");
    until("both blocks", || {
        mine_dearly();
        (rig.mined() == 2).then_some(()).ok_or(rig.desk.read("relay.log"))
    });
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    assert_eq!(rig.received(None), 21 * ETH);
}

#[test]
fn the_log_tells_of_a_payment_although_the_node_has_pruned_the_final_state() {
    let mut rig = Rig::new(1, "--slots-in-an-epoch 20 --prune-history 8");
    rig.rpc("anvil_mine", json!([80]));
    rig.start_relay("");
    rig.open("w-1", "1 ETH");
    rig.await_status("w-1", "which is not final yet");
    rig.rpc("anvil_mine", json!([80]));
    rig.await_line("relay", "w-1 paid ");
    assert!(!rig.desk.read("relay.log").contains("ALARM"));
}

#[test]
fn a_vote_for_more_gas_frees_a_vault_whose_transaction_has_too_little() {
    let mut rig = Rig::new(1, "");
    rig.rpc("anvil_setCode", json!([TOKEN, TOKEN_CODE.concat()]));
    let slot = format!("0x{:0>64}", hex::encode(rig.accounts[0].0));
    rig.rpc("anvil_setStorageAt", json!([TOKEN, slot, format!("{:#066x}", 5_000_000)]));
    rig.desk.write("short.toml", POLICY.replace("decimals = 6", "decimals = 6, gas = 21000"));
    rig.desk.json("quorate rotation propose v0 --policy short.toml --approve");
    rig.start_relay("--confirmations 1 --raise-after 1s");
    rig.open("w-1", "1 USDC");
    rig.await_line("relay", "w-1 raised ");
    assert_eq!(rig.mined(), 0);
    // A node that has taken the transaction replaces it only at a higher price.
    rig.desk.write("ample.toml", POLICY.replace("0.01 ETH", "0.1 ETH"));
    rig.desk.json("quorate rotation propose v0 --policy ample.toml --approve");
    assert_eq!(rig.await_status("w-1", "is paid by"), 0);
    assert_eq!(rig.received(Some(TOKEN)), 1_000_000);
}

#[test]
fn a_transfer_whose_opener_has_left_and_is_reported_waits_for_a_pardon() {
    let mut rig = Rig::new(1, "");
    rig.open("w-1", "1 ETH");
    rig.desk.ok("quorate key generate heir.key");
    rig.desk.json("quorate key replace backend.pub heir.pub --policies . -k ann.key -k heir.key");
    let said = rig.desk.run("quorate key revoke backend.pub --freeze -k heir.key --wait 0s -y").1;
    assert!(said.contains("report"), "{said}");
    rig.start_relay("--confirmations 1");
    assert_eq!(rig.await_status("w-1", "has left and is reported as stolen"), 6);
    assert_eq!(rig.mined(), 0);

    rig.desk.json("quorate rotation propose v0 --pardon backend.pub --approve -k ann.key");
    assert_eq!(rig.await_status("w-1", "is paid by transaction 0x"), 0);
}
