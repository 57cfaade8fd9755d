//! Exports of many committees, and the spreadsheet that is made of them.

use crate::desk::{Desk, ONE_NODE, treasury};
use std::collections::BTreeMap;

type Row = BTreeMap<String, String>;

fn decisions_in(desk: &Desk, file: &str) -> Vec<Row> {
    let rows = csv::Reader::from_path(desk.path(file)).unwrap().into_deserialize::<Row>();
    rows.map(Result::unwrap).filter(|it| it["kind"] == "decision").collect()
}

fn found(desk: &Desk, name: &str) {
    let rest = "alice.pub bob.pub carol.pub --threshold 2 -k alice.key -k bob.key -k carol.key";
    desk.json(&format!("quorate committee found {name} {rest}"));
}

fn pay(desk: &Desk, committee: &str, words: &str) {
    let id = desk.id(&format!("quorate decision open {committee} {words} --approve -k alice.key"));
    desk.json(&format!("quorate decision approve {committee} {id} -k bob.key"));
}

#[test]
fn a_spreadsheet_has_the_time_of_each_approval_and_names_stolen_keys() {
    let desk = treasury(ONE_NODE);
    ["vault-1", "vault-2"].into_iter().for_each(|name| found(&desk, name));
    let id = desk.id("quorate decision open vault-1 =1+1 --reference 007 --approve -k alice.key");
    desk.json(&format!("sleep 2; quorate decision approve vault-1 {id} -k bob.key"));
    ["vault-2", "treasury"].into_iter().for_each(|name| pay(&desk, name, "wages"));
    desk.json("quorate audit export vault-1 --out early.jsonl");
    desk.json("quorate rotation propose vault-1 --remove bob --revoke bob.pub --approve -k alice.key -k carol.key");
    let export = "quorate audit export --prefix vault- --out all.jsonl --csv all.csv";
    desk.exits(0, export, "2 committees, 3 epochs, 2 certificates");

    let rows = decisions_in(&desk, "all.csv");
    let columns =
        ["committee", "action", "member", "key_status", "clearance", "reference", "content"];
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| columns.map(|it| &*row[it]).join("|"))),
        [
            "vault-1|open|alice|current|revoked|'007|'=1+1",
            "vault-1|approve|alice|current|revoked|'007|'=1+1",
            "vault-1|approve|bob|STOLEN: revoked|revoked|'007|'=1+1",
            "vault-2|open|alice|current|clear||wages",
            "vault-2|approve|alice|current|clear||wages",
            "vault-2|approve|bob|STOLEN: revoked by vault-1 but not here|clear||wages",
        ]
    );
    assert!(rows[0]["time"] <= rows[1]["time"] && rows[1]["time"] < rows[2]["time"]);
    assert_eq!(rows[0]["decided"], rows[2]["time"]);

    // A later file names the thief of an earlier one, with no node and no pin.
    desk.ok("quorate cluster down --dir net");
    desk.ok("QUORATE_HOME=auditor quorate verify -c net/cluster.toml early.jsonl all.jsonl --csv again.csv");
    assert_eq!(desk.read("again.csv"), desk.read("all.csv"));
    desk.ok(r#"sed 's/"voted_ms":\[1/"voted_ms":[2/' all.jsonl > redated.jsonl"#);
    desk.exits(7, "quorate verify redated.jsonl --csv none.csv", "receipt");
    assert!(!desk.path("none.csv").exists());
}

#[test]
fn an_export_after_another_takes_a_new_committee_from_its_founding() {
    let desk = treasury(ONE_NODE);
    found(&desk, "vault-1");
    pay(&desk, "vault-1", "old");
    pay(&desk, "treasury", "unseen");
    desk.json("sleep 2; quorate decision open vault-1 open -k alice.key");
    desk.json("quorate audit export --prefix vault- --out first.jsonl");
    found(&desk, "vault-2");
    pay(&desk, "vault-2", "new");
    let next =
        desk.json("quorate audit export --all --after first.jsonl --out next.jsonl --csv next.csv");
    assert_eq!(next["committees"].as_array().unwrap().len(), 4);
    let opens = decisions_in(&desk, "next.csv").into_iter().filter(|it| it["action"] == "open");
    assert_eq!(Vec::from_iter(opens.map(|it| it["content"].clone())), ["unseen", "open", "new"]);

    desk.exits(2, "quorate audit export --prefix none --out none.jsonl", "no such committee");
    desk.exits(4, "quorate audit export treasury absent --out none.jsonl", "absent");
    assert!(!desk.path("none.jsonl").exists());
}
