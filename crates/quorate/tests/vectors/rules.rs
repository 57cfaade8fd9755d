//! `vectors/rules.json`: epochs with named rules, and the decisions that they judge.

use super::{certificate, chain, check, config, endorse, genesis, key, name, open, trust};
use quorate_crypto::BulkVerifier;
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::reply::Outcome::{self, Approved, Rejected};
use quorate_protocol::{Clearance, Config, Epoch, Link, Open, Report, Reported, Signed};
use serde_json::json;

const MEMBERS: [(&str, u16); 5] = [("alice", 1), ("bob", 1), ("carol", 1), ("dana", 1), ("bot", 0)];

fn ruled(members: &[(&str, u16)], rules: &[&str]) -> Config {
    Config { rules: rules.iter().map(|it| it.parse().unwrap()).collect(), ..config(members, 0) }
}

fn first() -> Epoch {
    let rules = ["small=1 of bot", "large=1 of bot; 1 of alice,bob except opener; 1 of carol,dana"];
    Epoch::first(trust().network, name("treasury"), ruled(&MEMBERS, &rules)).unwrap()
}

fn opened(by: &str, rule: &str, reference: &str) -> Signed<Open> {
    let (rule, reference) = (rule.parse().ok(), reference.parse().ok());
    Open { genesis: first().hash(), rule, reference, ..open(by).body }.sign(&key(by))
}

#[test]
fn rules() {
    let first = &first();
    let invalid = [
        ("a threshold beside rules", "/config/threshold", json!(1)),
        ("neither a threshold nor rules", "/config/rules", json!([])),
        ("two rules of one name", "/config/rules/0/name", json!("large")),
        ("a rule with no clause", "/config/rules/0/clauses", json!([])),
        ("a clause that needs nobody", "/config/rules/0/clauses/0/need", json!(0)),
        ("a clause that needs too many", "/config/rules/0/clauses/0/need", json!(2)),
        ("a clause that may need its opener", "/config/rules/1/clauses/1/need", json!(2)),
        ("a stranger in a clause", "/config/rules/0/clauses/0/members/0", json!("mallory")),
        ("a member in two clauses", "/config/rules/1/clauses/2/members/0", json!("bob")),
        ("rules in the fleet committee", "/committee", json!("fleet")),
    ]
    .map(|(what, field, value)| {
        let mut epoch = json!(first);
        *epoch.pointer_mut(field).unwrap() = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });
    let opens = [("large", ""), ("large", "w-17"), ("", "large")].map(|(rule, reference)| {
        let signed = opened("bot", rule, reference);
        let (bytes, id) = (hex::encode(signed.body.canonical_bytes()), signed.body.id());
        json!({"signed": signed, "bytes": bytes, "id": id})
    });
    let proof = |by, rule, outcome: Outcome, yes: &str, no: &str| {
        let [yes, no] = [yes, no].map(|names| Vec::from_iter(names.split_whitespace()));
        certificate(first, opened(by, rule, ""), outcome, [&yes, &no, &[]])
    };
    let mut renamed = proof("bot", "large", Approved, "bot", "");
    renamed.open.body.rule = Some(name("small"));
    let cases = [
        ("a vote with no weight", proof("bot", "small", Approved, "bot", ""), true),
        ("weight outside the rule", proof("bot", "small", Approved, "alice bob carol", ""), false),
        ("every clause", proof("bot", "large", Approved, "bot alice carol", ""), true),
        ("two of one clause", proof("bot", "large", Approved, "bot alice bob", ""), false),
        ("a clause's opener", proof("alice", "large", Approved, "bot alice carol", ""), false),
        ("another of that clause", proof("alice", "large", Approved, "bot bob carol", ""), true),
        ("a clause out of reach", proof("bot", "large", Rejected, "bot", "carol dana"), true),
        ("one against in each clause", proof("bot", "large", Rejected, "", "bob dana"), false),
        ("only the opener is left", proof("alice", "large", Rejected, "", "bob"), true),
        ("no rule", proof("bot", "", Approved, "bot alice bob carol dana", ""), false),
        ("an unknown rule", proof("bot", "huge", Approved, "bot alice bob carol dana", ""), false),
        ("another rule than was signed", renamed, false),
    ]
    .map(|(what, certificate, valid)| {
        let verdict = certificate.verify(&trust(), first, &BulkVerifier::default());
        assert_eq!(verdict.is_ok(), valid, "{what}");
        json!({"what": what, "certificate": certificate, "valid": valid})
    });
    let revoked = [key("alice").public_key()].into();
    let live =
        first.successor(Config { revoked, ..ruled(&MEMBERS[1..], &["all=1 of bob"]) }).unwrap();
    let clearances =
        [("bot alice bob carol", Clearance::Clear), ("bot alice carol dana", Clearance::Revoked)]
            .map(|(yes, clearance)| {
                let certificate = proof("bot", "large", Approved, yes, "");
                assert_eq!(certificate.clearance(&live), Some(clearance));
                let provable = clearance == Clearance::Revoked;
                assert_eq!(certificate.clearance_as_saved(&live).is_ok(), provable);
                json!({
                    "certificate": certificate, "live": live,
                    "clearance": clearance, "provable": provable,
                })
            });
    let founding = genesis(first, &MEMBERS.map(|it| it.0));
    let stops = [
        ("a stop by a seat that blocks every rule", &["bot"][..], true),
        ("a stop by seats that block one rule", &["carol", "dana"], false),
        ("a stop by the rotation threshold", &["alice", "carol", "dana"], true),
    ]
    .map(|(what, by, valid)| {
        let stolen = key("bob").public_key();
        let reports = endorse(by, &Report::message_for(first, &stolen));
        let reported = Reported { key: stolen, by: reports.iter().map(|it| it.key).collect() };
        let epoch = first.stopped(reported).unwrap().into();
        let chain = chain(&[&founding, &Link::Stop { epoch, reports, activated_ms: None }], "node");
        assert_eq!(chain.verify_any_genesis(&trust()).is_ok(), valid, "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    });
    let epochs = [first, &live].map(
        |it| json!({"epoch": it, "bytes": hex::encode(it.canonical_bytes()), "hash": it.hash()}),
    );
    let record = Record::Link(founding.into());
    check(
        "rules.json",
        json!({
            "epochs": epochs, "invalid_epochs": invalid, "opens": opens, "trust": trust(),
            "captured": first, "cases": cases, "clearances": clearances, "chains": stops,
            "first_records": [{"record": record, "digest": Head::EMPTY.after(&record).digest}],
        }),
    );
}
