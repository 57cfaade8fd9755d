//! `vectors/envelopes.json`: passkeys, wallets and batches. Pia has a passkey, and Walt a wallet.

use super::{certificate, chain, check, config, key, name, open, proposal, secret, trust};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use quorate_crypto::{
    Algorithm, Assertion, Batch, BulkVerifier, Hash, SecretKey, Signature, TypedData,
};
use quorate_protocol::proof::Certificate;
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Approved, Choice, Config, Endorsement, Epoch, GenerationId, Link, MAX_PAYLOAD_BYTES,
    MAX_REFERENCE_BYTES, Member, Open, Payload, Report, Subject, Terms, Vote,
};
use serde_json::{Value, json};

const MEMBERS: [&str; 3] = ["alice", "pia", "walt"];
/// By `eth-account`, over Walt's approval of [`payment`], with the payload shown as `pay 1`.
const MISLED: &str = "2c067506ff458eb51e0e66f369b51af6820b3b665dcac874066fae8bf97269fca07bac6312505efb1dbc2fa877e0bf143b8c092e12e615a28d6f9c2f5018c116";

fn first() -> Epoch {
    Epoch::first(trust().network, name("treasury"), config(&MEMBERS.map(|it| (it, 1)), 2)).unwrap()
}

fn payment() -> Open {
    let reference = Some("w-17".parse().unwrap());
    Open { genesis: first().hash(), reference, ..open("walt").body }
}

fn on(open: &Open, choice: Choice) -> Vec<u8> {
    Vote::message_for(Subject::Decision, &first().hash(), &open.id(), choice).into()
}

fn plain_key_of_pia() -> SecretKey {
    SecretKey::from_bytes(Algorithm::P256, &secret("pia").0).unwrap()
}

fn case(what: &str, who: &str, message: &[u8], signature: Signature, valid: bool) -> Value {
    let key = key(who).public_key();
    assert_eq!(key.verify(message, &signature), valid, "{what}");
    json!({"what": what, "key": key, "message": hex::encode(message), "signature": signature, "valid": valid})
}

fn passkeys() -> Vec<Value> {
    let (message, host) = (on(&payment(), Choice::Approve), "approve.example.com");
    let challenge = BASE64_URL_SAFE_NO_PAD.encode(Hash::of(&message).0);
    let sound =
        format!(r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":"https://{host}"}}"#);
    let cases = [
        ("a passkey", host, 5, "}", "}", true),
        (
            "a synced passkey, and a field that a browser added",
            host,
            0x1d,
            "}",
            r#","x":[]}"#,
            true,
        ),
        ("another challenge", host, 5, &challenge, "AAAA", false),
        ("another port", host, 5, ".com", ".com:8443", false),
        ("another host, as its own relying party", "evil.example.com", 5, "approve", "evil", false),
        ("the parent domain as the relying party", "example.com", 5, "}", "}", false),
        ("the user is not verified", host, 1, "}", "}", false),
        ("the user is not present", host, 4, "}", "}", false),
        ("backed up, though it cannot be", host, 0x15, "}", "}", false),
        ("a registration", host, 5, ".get", ".create", false),
        ("in another site's frame", host, 5, "}", r#","crossOrigin":true}"#, false),
        ("two origins", host, 5, "{", r#"{"origin":"https://evil.example.com","#, false),
    ];
    Vec::from(cases.map(|(what, party, flags, from, to, valid)| {
        let authenticator = [&Hash::of(party.as_bytes()).0[..], &[flags, 0, 0, 0, 1]].concat();
        let client = sound.replace(from, to);
        let assertion = Assertion::new(&authenticator, client.as_bytes()).unwrap();
        let bare = plain_key_of_pia().sign(&assertion.message());
        let der = p256::ecdsa::Signature::from_slice(bare.bare()).unwrap().to_der();
        case(what, "pia", &message, assertion.signed(der.as_bytes()).unwrap(), valid)
    }))
}

/// Each is valid, and has the `typed_data` that was signed. A wallet must show `shown` in it.
fn wallets() -> Vec<Value> {
    let signed = |what, message: Vec<u8>, open: Option<Open>, shown: Value| {
        let open = open.map(|it| it.canonical_bytes());
        let signature = key("walt").sign_about(&message, open.as_deref()).unwrap();
        let mut vector = case(what, "walt", &message, signature, true);
        vector["typed_data"] = TypedData::new(&message, open.as_deref()).unwrap().to_json();
        for (field, value) in shown.as_object().unwrap() {
            assert_eq!(vector["typed_data"]["message"][field], *value, "{what}");
        }
        vector
    };
    let voted =
        |what, open: Open, choice, shown| signed(what, on(&open, choice), Some(open), shown);
    let paying = |what, payload: &'static [u8], shown: &str| {
        let open = Open { payload: Payload(payload.into()), reference: None, ..payment() };
        voted(what, open, Choice::Approve, json!({"payload": shown, "reference": "", "rule": ""}))
    };
    let terms = Terms { generation_id: Some(GenerationId([3; 16])), ..payment().terms };
    let ruled = Open { rule: Some(name("large")), terms, ..payment() };
    let (epoch, stolen) = (first(), key("pia").public_key());
    let id = proposal(&epoch.successor(epoch.config().clone()).unwrap(), "walt").body.id();
    let veto = Vote::message_for(Subject::Proposal, &epoch.hash(), &id, Choice::Veto).into();
    let (founding, report) = (epoch.founding_message(), Report::message_for(&epoch, &stolen));
    let batch = Batch::new([&founding, &report]).unwrap().message();
    vec![
        signed(
            "a wallet opens",
            payment().message(),
            Some(payment()),
            json!({"action": "open", "committee": "treasury"}),
        ),
        voted(
            "a wallet approves",
            payment(),
            Choice::Approve,
            json!({"action": "approve", "payload": "pay 12 € to Zoë"}),
        ),
        voted(
            "a wallet rejects, under a rule",
            ruled,
            Choice::Reject,
            json!({"action": "reject", "rule": "large", "reference": "w-17"}),
        ),
        voted("a wallet withdraws", payment(), Choice::Withdraw, json!({"action": "withdraw"})),
        paying("a payload that is not text", b"\xff\0", "0xff00"),
        paying("a payload that looks like hex", b"0xff", "0x30786666"),
        paying("a payload that reverses text", "1\u{202e}2".as_bytes(), "0x31e280ae32"),
        signed("a wallet founds", founding, None, json!({"subject": epoch.hash()})),
        signed("a wallet vetoes", veto, None, json!({"action": "veto proposal", "subject": id})),
        signed("a wallet reports", report, None, json!({"subject": stolen})),
        signed("a wallet signs a batch", batch, None, json!({"action": "sign batch"})),
    ]
}

fn misled_wallets() -> Vec<Value> {
    let (message, wallet) = (on(&payment(), Choice::Approve), key("walt").public_key());
    let shown = Open { payload: Payload("pay 1".into()), ..payment() };
    let misled = |open: Open| {
        MISLED.parse::<Signature>().unwrap().with_open(&wallet, || open.canonical_bytes())
    };
    let vote = payment().vote(&first(), Choice::Approve, &key("walt"));
    let cases = [
        ("the wallet was shown another payload", misled(payment())),
        ("the same, with the open that it was shown", misled(shown)),
        ("a wallet's vote without its open", vote.signature.without_open()),
    ];
    cases.map(|(what, signature)| case(what, "walt", &message, signature, false)).into()
}

fn batches() -> Vec<Value> {
    let reports = ["alice", "bob", "carol", "dana", "pia"]
        .map(|it| Report::message_for(&first(), &key(it).public_key()));
    let batch = Batch::new(&reports).unwrap();
    let signed = |who, at| batch.signature_for(at, &key(who).sign(&batch.message()));
    let payment = on(&payment(), Choice::Approve);
    let leaf = Hash::of(&[&[0], &payment[..]].concat());
    let root =
        key("alice").sign(&[&b"quorate/1/batch\0"[..], &1u64.to_be_bytes(), &leaf.0].concat());
    let hidden = Batch::new(&reports[..1]).unwrap().signature_for(0, &root);
    vec![
        case("the first of a batch of five", "alice", &reports[0], signed("alice", 0), true),
        case("the fourth, by a passkey", "pia", &reports[3], signed("pia", 3), true),
        case("the last, by a wallet", "walt", &reports[4], signed("walt", 4), true),
        case("the path of another message", "alice", &reports[1], signed("alice", 0), false),
        case("a vote on a decision in a batch", "alice", &payment, hidden, false),
    ]
}

/// Founded and rotated with one signature by each member.
fn batched_chain() -> Value {
    let next = first().successor(Config { threshold: 1, ..first().config().clone() }).unwrap();
    let mut proposal = proposal(&next, "pia");
    let approval = Approved::by(proposal.clone(), []).message().into();
    let batch =
        Batch::new([first().founding_message(), proposal.body.message(), approval]).unwrap();
    let signed = |who, at| batch.signature_for(at, &key(who).sign(&batch.message()));
    let all = |at| {
        MEMBERS
            .map(|who| Endorsement { key: key(who).public_key(), signature: signed(who, at) })
            .into()
    };
    proposal.signature = signed("pia", 1);
    let chain =
        chain(&[&Link::genesis(first().into(), all(0)), &Link::rotation(proposal, all(2))], "node");
    chain.verify_any_genesis(&trust()).unwrap();
    json!({"what": "founded and rotated by one batch", "chain": chain, "trusted": null, "valid": true})
}

fn certificates() -> [Value; 3] {
    let vote = |who, choice| payment().vote(&first(), choice, &key(who)).endorsement();
    let bare = |by: Endorsement| Endorsement { signature: by.signature.without_open(), ..by };
    [
        ("a wallet's vote as the service keeps it", bare(vote("walt", Choice::Approve)), true),
        ("a wallet's rejection shown as an approval", bare(vote("walt", Choice::Reject)), false),
        (
            "a wallet that was shown another payload",
            Endorsement { signature: MISLED.parse().unwrap(), key: key("walt").public_key() },
            false,
        ),
    ]
    .map(|(what, by, valid)| {
        let certificate = Certificate {
            approvals: vec![vote("pia", Choice::Approve), by],
            ..certificate(&first(), payment().sign(&key("walt")), Outcome::Approved, [&[]; 3])
        };
        assert_eq!(certificate.verify(&trust(), &first(), &BulkVerifier::default()).is_ok(), valid);
        json!({"what": what, "certificate": certificate, "valid": valid})
    })
}

fn invalid_epochs() -> [Value; 2] {
    let plain = plain_key_of_pia().public_key();
    let twice = [first().members(), &[Member::voter(name("pia2"), plain)]].concat();
    [
        ("one point as a passkey and as a plain key", "members", json!(twice)),
        ("a passkey whose point is revoked as a plain key", "revoked", json!([plain])),
    ]
    .map(|(what, field, value)| {
        let mut epoch = json!(first());
        epoch["config"][field] = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    })
}

#[test]
fn envelopes() {
    let keys = MEMBERS
        .map(|who| json!({"name": who, "secret": secret(who), "public": key(who).public_key()}));
    let signatures = [passkeys(), wallets(), misled_wallets(), batches()].concat();
    let vectors = json!({
        "keys": keys, "origin": SecretKey::ORIGIN, "signatures": signatures,
        "invalid_epochs": invalid_epochs(), "trust": trust(), "chains": [batched_chain()],
        "captured": first(), "certificates": certificates(),
    });
    check("envelopes.json", vectors);
}

#[test]
fn an_approval_is_held_once_its_key_is_revoked_under_another_name() {
    let mut config = config(&[("alice", 1), ("walt", 1)], 2);
    config.revoke(plain_key_of_pia().public_key());
    let [sound, ..] = certificates();
    let certificate: Certificate = serde_json::from_value(sound["certificate"].clone()).unwrap();
    let clearance = certificate.clearance(&first().successor(config).unwrap());
    assert_eq!(clearance, Some(quorate_protocol::Clearance::Revoked));
}

#[test]
fn a_wallet_can_vote_on_the_largest_open() {
    let largest = Open {
        committee: name(&"c".repeat(63)),
        rule: Some(name(&"r".repeat(63))),
        opener: key("pia").public_key(),
        terms: Terms { generation_id: Some(GenerationId::ZERO), ..payment().terms },
        payload: Payload(vec![0; MAX_PAYLOAD_BYTES].into()),
        reference: Some("r".repeat(MAX_REFERENCE_BYTES).parse().unwrap()),
        ..payment()
    };
    let vote = largest.vote(&first(), Choice::Approve, &key("walt"));
    assert!(vote.voter.verify(&vote.message(), &vote.signature));
}
