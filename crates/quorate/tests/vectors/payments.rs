//! `vectors/payments.json`: a policy's hash and stoppers in an epoch, stops, and the reasons of rejections.

use super::{certificate, chain, check, config, genesis, key, name, open, rotation, secret, trust};
use quorate_crypto::{BulkVerifier, Hash, Reason, Signature, TypedData};
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome::{Rejected, Withdrawn};
use quorate_protocol::{Choice, Config, Epoch, Open, Signed, Vote};
use serde_json::{Value, json};

/// Carol has no weight and cannot open, so to stop is her only role.
const MEMBERS: [(&str, u16); 5] = [("alice", 1), ("pia", 1), ("walt", 1), ("carol", 0), ("bot", 0)];

fn first() -> Epoch {
    let (policy, stoppers) = (Some(Hash::of(b"a policy")), vec![name("carol"), name("alice")]);
    let config = Config { policy, stoppers, ..config(&MEMBERS, 2) };
    Epoch::first(trust().network, name("treasury"), config).unwrap()
}

fn payment() -> Signed<Open> {
    Open { genesis: first().hash(), reference: "w-17".parse().ok(), ..open("bot").body }
        .sign(&key("bot"))
}

fn reason() -> Reason {
    "Zoë's address changed".parse().unwrap()
}

fn rejection(who: &str) -> Vote {
    payment().body.reject(&first(), &reason(), &key(who))
}

fn signatures() -> Vec<Value> {
    let case = |what: &str, vote: Vote, valid| {
        assert_eq!(vote.voter.verify(&vote.message(), &vote.signature), valid, "{what}");
        json!({
            "what": what, "key": vote.voter, "message": hex::encode(vote.message()),
            "signature": vote.signature, "valid": valid,
        })
    };
    let reasoned = reason().message(&rejection("alice").message()).unwrap();
    let mut all = Vec::from(["alice", "carol", "pia", "walt"].map(|who| {
        let mut vector = case(&format!("a reason by {who}"), rejection(who), true);
        (vector["reason"], vector["signed"]) = (json!(reason()), hex::encode(&reasoned).into());
        vector
    }));
    let open = payment().body.canonical_bytes();
    all[3]["typed_data"] = TypedData::new(&reasoned, Some(&open)).unwrap().to_json();
    assert_eq!(all[3]["typed_data"]["message"]["action"], "reject: Zoë's address changed");
    let (sound, other) = (rejection("alice"), "a typo".parse().unwrap());
    let with = |signature| Vote { signature, ..sound.clone() };
    let plain = |choice| payment().body.vote(&first(), choice, &key("alice"));
    let with_reason =
        |vote: Vote| Vote { signature: vote.signature.with_reason(&reason()).unwrap(), ..vote };
    all.extend([
        case("another reason", with(sound.signature.with_reason(&other).unwrap()), false),
        case("the reason is dropped", with(Signature::from(*sound.signature.bare())), false),
        case("a reason added to a plain rejection", with_reason(plain(Choice::Reject)), false),
        case("a reason added to an approval", with_reason(plain(Choice::Approve)), false),
        case("shown as an approval", Vote { choice: Choice::Approve, ..sound.clone() }, false),
    ]);
    all
}

fn certificates() -> Vec<Value> {
    let withdrawn =
        |yes: &[&str], by| certificate(&first(), payment(), Withdrawn, [yes, &[], &[by]]);
    let kept = |who| {
        let vote = rejection(who);
        Vote { signature: vote.signature.without_open(), ..vote }.endorsement()
    };
    let rejected = Certificate {
        rejections: vec![kept("pia"), kept("walt")],
        ..certificate(&first(), payment(), Rejected, [&[]; 3])
    };
    let cases = [
        ("a stop by a member with no other role", withdrawn(&[], "carol"), true, Some("carol")),
        ("a stop by an approver", withdrawn(&["alice"], "alice"), true, Some("alice")),
        ("the opener's withdrawal is no stop", withdrawn(&[], "bot"), true, None),
        ("a withdrawal by a member who is no stopper", withdrawn(&[], "pia"), false, None),
        ("rejections with reasons, as the service keeps them", rejected, true, None),
    ];
    Vec::from(cases.map(|(what, certificate, valid, stopper)| {
        let verdict = certificate.verify(&trust(), &first(), &BulkVerifier::default());
        assert_eq!(verdict.is_ok(), valid, "{what}");
        assert!(!valid || certificate.stopper() == stopper.map(name), "{what}");
        json!({"what": what, "certificate": certificate, "valid": valid, "stopper": stopper})
    }))
}

#[test]
fn payments() {
    let first = &first();
    let invalid = [
        ("a stranger among the stoppers", "/config/stoppers/1", json!("mallory")),
        ("a stopper who is listed twice", "/config/stoppers/1", json!("carol")),
        ("a member with no role", "/config/stoppers", json!(["alice"])),
        ("a policy that is no hash", "/config/policy", json!("00")),
        ("a policy and stoppers in the fleet committee", "/committee", json!("fleet")),
    ]
    .map(|(what, field, value)| {
        let mut epoch = json!(first);
        *epoch.pointer_mut(field).unwrap() = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });
    let voters = config(&MEMBERS[..3], 2);
    let edited = Config { policy: Some(Hash::of(b"another policy")), ..voters.clone() };
    let second = first.successor(edited).unwrap();
    let rules = vec!["any=1 of alice,pia".parse().unwrap()];
    let ruled = Config { stoppers: vec![name("walt")], rules, threshold: 0, ..voters };
    let third = second.successor(ruled).unwrap();
    let epochs = [first, &second, &third].map(
        |it| json!({"epoch": it, "bytes": hex::encode(it.canonical_bytes()), "hash": it.hash()}),
    );
    let founding = genesis(first, &MEMBERS.map(|it| it.0));
    let [edit, last] = [&second, &third].map(|it| rotation(it, "alice", &["alice", "walt"]));
    let chain = chain(&[&founding, &edit, &last], "node");
    chain.verify_any_genesis(&trust()).unwrap();
    let record = Record::Link(founding.into());
    let keys = MEMBERS.map(
        |(who, _)| json!({"name": who, "secret": secret(who), "public": key(who).public_key()}),
    );
    check(
        "payments.json",
        json!({
            "keys": keys, "epochs": epochs, "invalid_epochs": invalid, "trust": trust(),
            "chains": [{"what": "a policy is edited, and then ends", "chain": chain, "trusted": null, "valid": true}],
            "captured": first, "cases": certificates(), "signatures": signatures(),
            "first_records": [{"record": record, "digest": Head::EMPTY.after(&record).digest}],
        }),
    );
}
