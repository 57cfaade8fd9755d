//! Which member is the gate, when its key is replaced and when other rules end with one member too.

use crate::rig::{ETH, Rig};

#[test]
fn a_gate_that_has_dropped_its_key_pays_what_it_had_approved_and_vouches_anew() {
    let mut rig = Rig::new(1, "");
    rig.desk.json("quorate rotation propose v0 --rule 'notes=1 of ann' --policies . --approve");
    rig.start_relay("--confirmations 1");
    rig.open("paid", "1 ETH");
    rig.await_status("paid", "is paid by");
    rig.open("unfunded", "200 ETH");
    rig.await_status("unfunded", "has too little");
    rig.desk.ok("quorate key generate heir.key");
    rig.desk.json("quorate key replace gate.pub heir.pub --policies . -k ann.key -k heir.key");
    rig.desk.exits(7, &rig.payment("paid"), "the gate needs the new one");

    rig.desk.ok("sed -i s/gate.key/heir.key/ gate.toml");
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
