//! An export links each approval to its transaction, and `verify` checks the link offline.

use crate::rig::Rig;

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
