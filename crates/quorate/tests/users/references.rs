//! A withdrawal that is opened again is paid once.

use crate::backup::UNPINNED;
use crate::desk::{Desk, ONE_NODE, treasury};
use crate::restores::lose_and_restore;
use serde_json::{Value, json};

const OPEN: &str = "quorate decision open treasury 'pay 400' --reference 'w/17 ü'";

fn get(desk: &Desk, path: &str) -> String {
    desk.ok(&format!(
        "curl -s --max-time 1 '{}/v1{path}'; true",
        desk.cluster().node(0).unwrap().http
    ))
}

fn read(desk: &Desk, path: &str) -> Value {
    serde_json::from_str(&get(desk, path)).unwrap()
}

#[test]
fn opening_again_gives_the_first_decision_even_after_a_restart() {
    let desk = treasury(ONE_NODE);
    let id = desk.id(OPEN);
    let again = desk.json(&format!("{OPEN} -p bob"));
    assert_eq!((&again["id"], &again["opened_before"]), (&json!(id), &json!(true)));
    desk.exits(
        0,
        "quorate decision open treasury 'pay 400' --reference \"$(printf ' w/17 ü\\r')\" -y",
        "opened before",
    );
    desk.exits(3, "quorate decision open treasury 'pay 900' --reference 'w/17 ü' -y", &id);
    desk.exits(2, "quorate decision open treasury pay --reference '' -y", "1 to 128 bytes");

    desk.exits(9, &format!("echo n | quorate decision approve treasury {id}"), "w/17 ü");
    assert_eq!(desk.json(&format!("{OPEN} --approve"))["approvals"], 1);
    desk.ok("quorate signer -p bob --once -- sh -c 'cat >seen; echo approve'");
    assert!(desk.read("seen").contains(r#""reference":"w/17 ü""#));

    desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    let last = desk.json(&format!("{OPEN} --approve -p carol"));
    assert_eq!((&last["id"], &last["outcome"]), (&json!(id), &json!("approved")));
    desk.ok("quorate executor --committee treasury --state payer.json --once --from-start -- tee -a paid");
    let paid: Value = serde_json::from_str(&desk.read("paid")).unwrap();
    assert_eq!((&paid["id"], &paid["reference"]), (&json!(id), &json!("w/17 ü")));

    assert_eq!(desk.json("quorate decision find treasury 'w/17 ü'")["id"], id);
    desk.exits(4, "quorate decision find treasury w/18", "no such decision");
    let by_id = read(&desk, &format!("/committees/treasury/decisions/{id}"));
    assert_eq!(read(&desk, "/committees/treasury/references/w%2F17%20%C3%BC"), by_id);
    assert_eq!(by_id["reference"], "w/17 ü");
}

#[test]
fn opening_again_does_not_undo_a_withdrawal() {
    let desk = treasury(ONE_NODE);
    let id = desk.id(OPEN);
    desk.json(&format!("quorate decision withdraw treasury {id}"));
    for _and_after_a_restart in 0..2 {
        desk.exits(8, &format!("{OPEN} --approve -y"), "its opener withdrew it");
        desk.ok("quorate cluster down --dir net && quorate cluster up --dir net");
    }
    desk.json("quorate rotation propose treasury --drill --approve -k alice.key -k bob.key");
    assert_ne!(desk.id(OPEN), id);
}

#[test]
fn no_text_names_another_reference_than_it_does_in_the_api() {
    let desk = treasury(ONE_NODE);
    let id = desk.id("quorate decision open treasury pay --reference w-1");
    for (text, unseen) in [
        ("\u{feff}w-1", "FEFF"),
        ("w-1\u{a0}", "00A0"),
        ("w\u{200b}-1", "200B"),
        ("w-1\u{3000}\r", "3000"),
    ] {
        desk.exits(4, &format!("quorate decision find treasury '{text}'"), "no such decision");
        desk.exits(
            3,
            &format!("quorate decision open treasury pay --reference '{text}' -y"),
            unseen,
        );
    }
    let inner = desk.json("quorate decision open treasury pay --reference 'w\u{3000}-1'");
    assert!(inner["id"] != id && inner["reference"] == "w\u{3000}-1", "{inner}");
}

#[test]
fn an_inbox_leaves_out_no_reference_and_a_feed_gives_its_proof() {
    let desk = treasury(ONE_NODE);
    let (referring, plain) = (desk.id(OPEN), desk.id("quorate decision open treasury plain"));
    let key = read(&desk, "/committees/treasury")["members"][1]["key"].clone();
    let inbox = format!("/inbox?keys={}", key.as_str().unwrap());
    let unasked = get(&desk, &inbox);
    assert!(unasked.contains(&plain) && unasked.contains(&referring), "{unasked}");
    assert!(get(&desk, &format!("{inbox}&references=true")).contains(&referring));

    for id in [&referring, &plain] {
        desk.json(&format!("quorate decision approve treasury {id} -k alice.key -k bob.key"));
    }
    let feed = "/outcomes/0?committee=treasury&proofs=true";
    let has_proofs = |path: &str| {
        let endings = read(&desk, path)["endings"].as_array().unwrap().clone();
        Vec::from_iter(endings.iter().map(|it| it["proof"].is_object()))
    };
    assert_eq!(has_proofs(feed), [true, true]);
    assert_eq!(has_proofs(&format!("{feed}&references=true")), [true, true]);
}

#[test]
fn a_restore_keeps_the_references_of_its_backup_and_denies_none_that_it_lost() {
    let desk = treasury(ONE_NODE);
    let open = |reference: &str| format!("decision open treasury pay --reference {reference}");
    let paid = desk.id(&format!("quorate {} --approve -k alice.key -k bob.key", open("paid")));
    let pending = desk.id(&format!("quorate {}", open("pending")));
    desk.json("quorate fleet backup --out backup");
    desk.json(&format!("quorate decision approve treasury {pending} -k alice.key -k bob.key"));
    desk.id(&format!("quorate {} --approve -k alice.key -k bob.key", open("lost")));
    let _stopper = lose_and_restore(&desk);

    for _and_after_a_power_cut in 0..2 {
        for (reference, id, code) in [("paid", &paid, 0), ("pending", &pending, 6)] {
            for options in ["", "--approve"] {
                let again =
                    format!("{UNPINNED} {} -k alice.key -y --json {options}", open(reference));
                desk.exits(code, &again, id);
            }
        }
        desk.exits(6, &format!("{UNPINNED} decision find treasury lost"), "interrupted");
        desk.ok("quorate cluster down --dir restored && quorate cluster up --dir restored");
    }
}
