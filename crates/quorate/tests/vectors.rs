//! Keeps `vectors/*.json` true: builds each file from the shipped rules and compares.
//!
//! Every verdict is stated here and then put to the real verifier, so a vector cannot drift along
//! with a bug. `QUORATE_UPDATE_VECTORS=1` rewrites the files.

#[path = "vectors/envelopes.rs"]
mod envelopes;
#[path = "vectors/foundings.rs"]
mod foundings;
#[path = "vectors/pages.rs"]
mod pages;
#[path = "vectors/payments.rs"]
mod payments;
#[path = "vectors/reports.rs"]
mod reports;
#[path = "vectors/rules.rs"]
mod rules;
#[path = "vectors/signed_reads.rs"]
mod signed_reads;
#[path = "vectors/vouchers.rs"]
mod vouchers;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{Scalar, scalar::clamp_integer};
use quorate_crypto::{Algorithm, BulkVerifier, Hash, PublicKey, SecretKey, Signature};
use quorate_protocol::fleet::{Charter, Node, Order, RosterHistory, RosterReceipt, SignedOrder};
use quorate_protocol::ledger::{Head, Record};
use quorate_protocol::proof::{Certificate, Chain, TimeReceipt, Trust};
use quorate_protocol::reply::Outcome;
use quorate_protocol::{
    Choice, Clearance, Config, Endorsement, Epoch, Guardian, Limits, Link, MAX_REFERENCE_BYTES,
    MAX_REVOKED, Member, Name, Nonce, Open, Payload, Proposal, RecoveryQuorum, Reference,
    Safeguards, Signed, Subject, Terms, Vote, Wait,
};
use serde_json::{Value, json};
use sha2::{Digest, Sha512};
use std::{env, fs, path::Path, sync::Arc};

const OPENED_MS: u64 = 1_800_000_000_000;
const TERMS: Terms = Terms {
    generation: 2,
    generation_id: None,
    nonce: Nonce(*b"sixteen bytes..."),
    submit_by_ms: OPENED_MS + 60_000,
    deadline_ms: OPENED_MS + 3_600_000,
};

fn check(file: &str, mut vectors: Value) {
    vectors["version"] = 1.into();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(file);
    if env::var_os("QUORATE_UPDATE_VECTORS").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert!(published == vectors, "{file} differs; see QUORATE_UPDATE_VECTORS");
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn secret(who: &str) -> Hash {
    Hash::of(format!("quorate test key {who}").as_bytes())
}

fn key(who: &str) -> SecretKey {
    let algorithm = match who {
        "carol" => Algorithm::P256,
        "pia" => Algorithm::Passkey,
        "walt" => Algorithm::Ethereum,
        _ => Algorithm::Ed25519,
    };
    SecretKey::from_bytes(algorithm, &secret(who).0).unwrap()
}

fn endorse(signers: &[&str], message: &[u8]) -> Vec<Endorsement> {
    signers.iter().map(|who| Endorsement::new(&key(who), message)).collect()
}

fn config(members: &[(&str, u16)], threshold: u32) -> Config {
    let member = |&(who, weight): &(&str, u16)| Member {
        name: name(who),
        key: key(who).public_key(),
        weight,
        may_open: who != "carol",
    };
    Config::new(members.iter().map(member).collect(), threshold)
}

fn node() -> Node {
    Node {
        id: 0,
        key: key("node").public_key(),
        peer_address: "127.0.0.1:7001".into(),
        client_address: "127.0.0.1:7000".into(),
        zone: "a".into(),
    }
}

fn charter() -> Charter {
    Charter {
        retention_ms: None,
        leading_zones: Vec::new(),
        nonce: Nonce([7; 16]),
        shards: 20,
        replicas: 1,
        limits: Limits {
            max_life_ms: 2_592_000_000,
            open_per_member: 1000,
            proposals_per_member: 100,
            decisions_per_shard: 10_000,
            foundings_per_min: 60,
            rotations_per_min: 30,
        },
        fleet: config(&[("alice", 1)], 1),
        nodes: vec![node()],
    }
}

fn trust() -> Trust {
    charter().trust()
}

/// Bob leaves for Dana; then Alice's weight doubles.
fn epochs() -> [Epoch; 3] {
    let founders = config(&[("alice", 1), ("bob", 1), ("carol", 1), ("bot", 0)], 2);
    let first = Epoch::first(trust().network, name("treasury"), founders).unwrap();
    let second =
        first.successor(config(&[("alice", 1), ("carol", 1), ("bot", 0), ("dana", 1)], 2)).unwrap();
    let third = second
        .successor(config(&[("alice", 2), ("carol", 1), ("bot", 0), ("dana", 1)], 3))
        .unwrap();
    [first, second, third]
}

fn genesis(epoch: &Epoch, founders: &[&str]) -> Link {
    let founders = endorse(founders, &epoch.founding_message());
    Link::genesis(epoch.clone().into(), founders)
}

fn proposal(next: &Epoch, proposer: &str) -> Signed<Proposal> {
    let key = key(proposer);
    Proposal { next: next.clone().into(), proposer: key.public_key(), terms: TERMS }.sign(&key)
}

fn rotation(next: &Epoch, proposer: &str, approvers: &[&str]) -> Link {
    rotation_from(next.parent(), next, proposer, approvers)
}

fn rotation_from(parent: Hash, next: &Epoch, proposer: &str, approvers: &[&str]) -> Link {
    let proposal = proposal(next, proposer);
    let message =
        Vote::message_for(Subject::Proposal, &parent, &proposal.body.id(), Choice::Approve);
    Link::rotation(proposal, endorse(approvers, &message))
}

fn chain(links: &[&Link], node: &str) -> Chain {
    let last = links.last().unwrap().epoch();
    Chain {
        time_receipts: Vec::new(),
        links: links.iter().map(|&link| Arc::new(link.clone())).collect(),
        receipt: Endorsement::new(&key(node), &Chain::receipt_message(last)),
        live: last.number(),
        births: Vec::new(),
    }
}

fn open(opener: &str) -> Signed<Open> {
    let key = key(opener);
    Open {
        committee: name("treasury"),
        genesis: epochs()[0].hash(),
        opener: key.public_key(),
        terms: TERMS,
        payload: Payload("pay 12 € to Zoë".into()),
        reference: None,
        rule: None,
    }
    .sign(&key)
}

/// A certificate with who approved, rejected and withdrew.
fn certificate(
    epoch: &Epoch,
    open: Signed<Open>,
    outcome: Outcome,
    [yes, no, out]: [&[&str]; 3],
) -> Certificate {
    let votes = |who, choice| {
        endorse(who, &Vote::message_for(Subject::Decision, &epoch.hash(), &open.body.id(), choice))
    };
    let receipt = Certificate::receipt_message(&open.body, epoch, OPENED_MS, outcome);
    Certificate {
        approvals: votes(yes, Choice::Approve),
        rejections: votes(no, Choice::Reject),
        withdrawal: votes(out, Choice::Withdraw).pop(),
        receipt: Endorsement::new(&key("node"), &receipt),
        open,
        epoch: epoch.clone().into(),
        opened_ms: OPENED_MS,
        outcome,
        voted_ms: Vec::new(),
    }
}

#[test]
fn messages() {
    let signed = |signer: &str, message: &[u8], mut vector: Value| {
        vector["signer"] = signer.into();
        vector["message"] = hex::encode(message).into();
        vector["signature"] = json!(key(signer).sign(message));
        vector
    };
    let keys = ["alice", "bob", "carol", "dana", "bot", "node", "mallory"]
        .map(|who| json!({"name": who, "secret": secret(who), "public": key(who).public_key()}));
    let all = epochs();
    let [first, second, _] = &all;
    let (open, proposal) = (open("bot").body, proposal(second, "alice").body);
    let votes = [
        ("alice", Subject::Decision, open.id(), Choice::Approve),
        ("carol", Subject::Decision, open.id(), Choice::Reject),
        ("bot", Subject::Decision, open.id(), Choice::Withdraw),
        ("dana", Subject::Proposal, proposal.id(), Choice::Approve),
    ]
    .map(|(who, subject, id, choice)| {
        let vote = Vote::sign(subject, first, id, choice, &key(who));
        signed(who, &vote.message(), json!({"vote": vote}))
    });
    let orders = [
        Order::ChangeRoster { from_version: 4, put: vec![node()], remove: vec![3, 9] },
        Order::WriteOff { nodes: vec![1, 2] },
        Order::Rebuild { shard: 17, lineage: 1, replicas: vec![0, 4, 5] },
        Order::Resume { shard: 17, lineage: 2, replicas: vec![0, 6, 7], log: 1 },
        Order::Revive { nodes: vec![node()], replaces: vec![trust().nodes[0]] },
        Order::AllowFatalZone { from_version: 4, change: trust().network },
        Order::Drain { nodes: vec![3, 9], made_ms: 1_800_000_000_000, until_ms: 1_800_007_200_000 },
        Order::RaiseLevel { level: 7 },
        Order::WriteOffByKey { nodes: vec![1, 2], keys: vec![node().key] },
        Order::SetShelf {
            from_version: 4,
            shelf: quorate_protocol::fleet::ShelfTerms {
                stores: vec![name("east"), name("vault")],
                key_hash: secret("shelf"),
                window_ms: 604_800_000,
                has_one_store: false,
            },
        },
        Order::SetLeadingZones { from_version: 4, zones: vec!["east".into(), "west".into()] },
    ]
    .map(|order| {
        let (epoch_hash, deadline_ms) = (trust().fleet_genesis, TERMS.deadline_ms);
        let order = SignedOrder::unsigned(order, epoch_hash, deadline_ms);
        signed("alice", &order.message(), json!({"order": order}))
    });
    let shards = [("treasury", 20), ("fleet", 20), ("c0", 600), ("a.b_c-d@e", 4096), ("c0", 1)].map(
        |(text, shards)| json!({"name": text, "shards": shards, "shard": name(text).shard(shards)}),
    );
    let receipt = Certificate::receipt_message(&open, first, OPENED_MS, Outcome::Approved);
    let led = Charter { leading_zones: vec![node().zone], ..charter() };
    check(
        "messages.json",
        json!({
            "keys": keys,
            "charter": {"charter": charter(), "trust": trust()},
            "charter_with_leading_zones": {"charter": led, "trust": led.trust()},
            "epochs": all.each_ref().map(|epoch| json!({
                "epoch": epoch, "bytes": hex::encode(epoch.canonical_bytes()), "hash": epoch.hash(),
            })),
            "found": signed("bob", &first.founding_message(), json!({"epoch_hash": first.hash()})),
            "open": signed("bot", &open.message(), json!({
                "body": open, "bytes": hex::encode(open.canonical_bytes()), "id": open.id(),
            })),
            "proposal": signed("alice", &proposal.message(), json!({
                "body": proposal, "bytes": hex::encode(proposal.canonical_bytes()), "id": proposal.id(),
            })),
            "votes": votes,
            "epoch_receipt":
                signed("node", &Chain::receipt_message(second), json!({"epoch_hash": second.hash()})),
            "decision_receipt": signed("node", &receipt, json!({
                "epoch_hash": first.hash(), "id": open.id(), "opened_ms": OPENED_MS, "outcome": "approved",
            })),
            "orders": orders,
            "shards": shards,
        }),
    );
}

#[test]
fn signatures() {
    let message = b"quorate signature vectors";
    let (alice, carol) = (key("alice"), key("carol"));
    let (ed, p) = (alice.public_key(), carol.public_key());
    let scalar = clamp_integer(*Sha512::digest(secret("alice").0).first_chunk().unwrap());
    let scalar = Scalar::from_bytes_mod_order(scalar);
    let join = |r: &[u8], s: &[u8]| Signature::try_from([r, s].concat().as_slice()).unwrap();
    let with_nonce = |nonce: Scalar, torsion: usize| {
        let r = (ED25519_BASEPOINT_POINT * nonce + EIGHT_TORSION[torsion]).compress().0;
        let challenge = Sha512::digest([&r, ed.as_bytes(), message].concat());
        join(
            &r,
            &(nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * scalar).to_bytes(),
        )
    };
    // Adds the group order to S, as (order - 1) + 1.
    let (mut unreduced, mut carry) = (*alice.sign(message).bare(), 1);
    for (byte, order) in unreduced[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(order);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    let ecdsa = carol.sign(message);
    let s = p256::ecdsa::Signature::from_slice(ecdsa.bare()).unwrap().s();
    let signatures = [
        ("Ed25519", ed, alice.sign(message), true),
        ("Ed25519 with a nonce that RFC 8032 would not pick", ed, with_nonce(5u8.into(), 0), true),
        ("Ed25519 over another message", ed, alice.sign(b"other"), false),
        ("R is the identity", ed, with_nonce(Scalar::ZERO, 0), false),
        ("R has a part of small order", ed, with_nonce(5u8.into(), 4), false),
        ("S is not below the group order", ed, unreduced.into(), false),
        ("P-256", p, ecdsa.clone(), true),
        ("P-256 with the other form of s", p, join(&ecdsa.bare()[..32], &(-*s).to_bytes()), true),
        ("P-256 over another message", p, carol.sign(b"other"), false),
        ("P-256 with r and s zero", p, Signature::ZERO, false),
    ]
    .map(|(what, key, signature, valid)| {
        assert_eq!(key.verify(message, &signature), valid, "{what}");
        json!({"what": what, "key": key, "message": hex::encode(message), "signature": signature, "valid": valid})
    });
    let point = |torsion: usize, times: u8| {
        (ED25519_BASEPOINT_POINT * Scalar::from(times) + EIGHT_TORSION[torsion])
            .compress()
            .0
            .to_vec()
    };
    let keys = [
        ("Ed25519", ed.as_bytes().to_vec(), true),
        ("the identity", point(0, 0), false),
        ("a point of order 8", point(1, 0), false),
        ("a point of mixed order", point(4, 9), false),
        ("y is not below the field's prime", [&[0xf0], &[0xff; 30][..], &[0x7f]].concat(), false),
        ("not on the Edwards curve", [&[2], &[0; 31][..]].concat(), false),
        ("P-256", p.as_bytes().to_vec(), true),
        ("not on P-256", [&[2], &[0; 31][..], &[1]].concat(), false),
    ]
    .map(|(what, bytes, enrollable)| {
        let key = PublicKey::from_bytes(&bytes).unwrap();
        assert_eq!(key.check_enrollable().is_ok(), enrollable, "{what}");
        json!({"what": what, "key": key, "enrollable": enrollable})
    });
    check("signatures.json", json!({"signatures": signatures, "keys": keys}));
}

#[test]
fn invalid_epochs() {
    let cases = [
        ("no members", "/config/members", json!([])),
        ("threshold 0", "/config/threshold", json!(0)),
        ("threshold above the total weight", "/config/threshold", json!(4)),
        ("rotation threshold below the threshold", "/config/threshold", json!(3)),
        ("rotation threshold not over half", "/config/members/0/weight", json!(2)),
        ("rotation threshold above the total weight", "/config/rotation_threshold", json!(4)),
        ("one name twice", "/config/members/1/name", json!("alice")),
        ("one key twice", "/config/members/1/key", json!(key("alice").public_key())),
        ("a member with no role", "/config/members/3/may_open", json!(false)),
        ("a name in upper case", "/committee", json!("Treasury")),
        ("a life of zero", "/config/max_life_ms", json!(0)),
        ("epoch 0", "/number", json!(0)),
        ("epoch 2 with no parent", "/number", json!(2)),
        ("epoch 1 with a parent", "/parent", json!(Hash([1; 32]))),
    ]
    .map(|(what, field, value)| {
        let mut epoch = json!(epochs()[0]);
        *epoch.pointer_mut(field).unwrap() = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });
    check("invalid-epochs.json", json!({"cases": cases}));
}

#[test]
fn chains() {
    let [first, second, third] = &epochs();
    let founders = ["alice", "bob", "carol", "bot"];
    let one = &genesis(first, &founders);
    let two = &rotation(second, "alice", &["alice", "carol", "dana"]);
    let three = &rotation(third, "dana", &["alice", "dana"]);
    let fork = &first.successor(config(&[("bob", 1), ("carol", 1)], 1)).unwrap();
    let forked = &rotation(fork, "bob", &["bob", "carol"]);
    let foreign = Epoch::first(Hash([9; 32]), first.committee(), first.config().clone()).unwrap();
    let (mut forged, mut unsigned) = (two.clone(), two.clone());
    if let Link::Rotation { approvals, .. } = &mut forged {
        approvals[1].signature = key("carol").sign(b"other");
    }
    if let Link::Rotation { proposal, .. } = &mut unsigned {
        proposal.signature = key("alice").sign(b"other");
    }
    let served = |links: &[&Link]| chain(links, "node");
    let founded = |founders: &[&str]| served(&[&genesis(first, founders)]);
    let rotated = |proposer, approvers| served(&[one, &rotation(second, proposer, approvers)]);
    // Signed in full and with a good receipt, so that only the check of ancestry can refuse it.
    let misplaced = |committee, genesis, number, parent| {
        let config = second.config().clone();
        let next = Epoch::new(first.network(), name(committee), genesis, number, parent, config);
        served(&[
            one,
            &rotation_from(first.hash(), &next.unwrap(), "alice", &["alice", "carol", "dana"]),
        ])
    };
    let (right, wrong) = (first.hash(), Hash([9; 32]));
    let cases = [
        ("signed, and in its place", misplaced("treasury", right, 2, right), None, true),
        ("signed, but for another committee", misplaced("payroll", right, 2, right), None, false),
        ("signed, but with another genesis", misplaced("treasury", wrong, 2, right), None, false),
        ("signed, but skipping a number", misplaced("treasury", right, 3, right), None, false),
        ("signed, but with another parent", misplaced("treasury", right, 2, wrong), None, false),
        ("a whole chain", served(&[one, two, three]), None, true),
        ("a whole chain through a trusted epoch", served(&[one, two, three]), Some(second), true),
        ("the links after a trusted epoch", served(&[three]), Some(second), true),
        ("the fleet's genesis", served(&[&genesis(&charter().fleet_genesis(), &[])]), None, true),
        ("no links", Chain { links: Vec::new(), ..served(&[one]) }, None, false),
        ("no genesis and no trusted epoch", served(&[two, three]), None, false),
        ("a gap", served(&[one, three]), None, false),
        ("a repeat", served(&[one, two, two]), None, false),
        ("links out of order", served(&[one, three, two]), None, false),
        ("a rewind to before the trusted epoch", served(&[one, two]), Some(third), false),
        ("a fork around the trusted epoch", served(&[one, forked]), Some(second), false),
        ("a stale proposal, fully signed", chain(&[one, forked], "mallory"), None, false),
        (
            "another epoch's receipt",
            Chain { links: served(&[one, forked]).links, ..served(&[one, two]) },
            None,
            false,
        ),
        ("another network", served(&[&genesis(&foreign, &founders)]), None, false),
        ("a founder has not signed", founded(&["alice", "bob", "carol"]), None, false),
        (
            "a stranger among the founders",
            founded(&["alice", "bob", "carol", "bot", "mallory"]),
            None,
            false,
        ),
        ("the old epoch has not approved", rotated("alice", &["alice", "dana"]), None, false),
        ("one approval twice", rotated("alice", &["alice", "alice", "dana"]), None, false),
        ("an added key has not consented", rotated("alice", &["alice", "carol"]), None, false),
        (
            "the new epoch has not approved",
            served(&[one, two, &rotation(third, "dana", &["carol", "dana"])]),
            None,
            false,
        ),
        ("the proposer has no vote", rotated("bot", &["alice", "carol", "dana"]), None, false),
        ("a forged approval", served(&[one, &forged]), None, false),
        ("a forged proposal", served(&[one, &unsigned]), None, false),
    ]
    .map(|(what, chain, trusted, valid)| {
        assert_eq!(
            chain.verify_unpinned(&trust(), trusted, &Default::default()).is_ok(),
            valid,
            "{what}"
        );
        json!({"what": what, "chain": chain, "trusted": trusted, "valid": valid})
    });
    check("chains.json", json!({"trust": trust(), "cases": cases}));
}

#[test]
fn certificates() {
    use Outcome::{Approved, Expired, Open, Rejected, Withdrawn};
    let [first, second, _] = &epochs();
    let (quorum, alone): (&[&str], &[&str]) = (&["alice", "carol"], &["alice"]);
    let of = |outcome, votes| certificate(first, open("bot"), outcome, votes);
    let approved = |epoch, open| certificate(epoch, open, Approved, [quorum, &[], &[]]);
    let elsewhere = |committee, genesis| {
        let body =
            quorate_protocol::Open { committee: name(committee), genesis, ..open("bot").body };
        approved(first, body.sign(&key("bot")))
    };
    let altered = |change: &dyn Fn(&mut Certificate)| {
        let mut certificate = of(Approved, [quorum, &[], &[]]);
        change(&mut certificate);
        certificate
    };
    let receipt = Certificate::receipt_message(&open("bot").body, first, OPENED_MS, Approved);
    let dated = |claimed_ms| {
        altered(&|it| {
            let message = Certificate::dated(
                receipt.clone(),
                it.approvals.iter(),
                &[OPENED_MS, OPENED_MS + 9],
            );
            it.receipt = Endorsement::new(&key("node"), &message);
            it.voted_ms = vec![OPENED_MS, claimed_ms];
        })
    };
    let cases = [
        ("approved", of(Approved, [quorum, &["bob"], &[]]), true),
        ("rejected", of(Rejected, [&[], quorum, &[]]), true),
        ("withdrawn", of(Withdrawn, [alone, &[], &["bot"]]), true),
        ("expired", of(Expired, [alone, &[], &[]]), true),
        ("with the times of its votes", dated(OPENED_MS + 9), true),
        ("another time of a vote", dated(OPENED_MS + 8), false),
        ("still open", of(Open, [alone, &[], &[]]), true),
        ("too few approvals", of(Approved, [alone, &[], &[]]), false),
        ("one approval twice", of(Approved, [&["alice", "alice"], &[], &[]]), false),
        ("a member of a later epoch", of(Approved, [&["alice", "dana"], &[], &[]]), false),
        ("a member with no weight", of(Approved, [&["alice", "bot"], &[], &[]]), false),
        ("too few rejections", of(Rejected, [&[], alone, &[]]), false),
        ("expired though approved", of(Expired, [quorum, &[], &[]]), false),
        ("withdrawn by another", of(Withdrawn, [&[], &[], alone]), false),
        ("the opener may not open", approved(first, open("carol")), false),
        ("signed, but under another epoch", approved(second, open("bot")), false),
        ("signed, but opened in another committee", elsewhere("payroll", first.hash()), false),
        ("signed, but opened under another genesis", elsewhere("treasury", Hash([9; 32])), false),
        (
            "another payload",
            altered(&|it| it.open.body.payload = Payload("pay more".into())),
            false,
        ),
        ("another time", altered(&|it| it.opened_ms += 1), false),
        ("another epoch", altered(&|it| it.epoch = second.clone().into()), false),
        ("a forged opener", altered(&|it| it.open.signature = key("bot").sign(b"other")), false),
        (
            "rejections shown as approvals",
            altered(&|it| it.approvals = of(Rejected, [&[], quorum, &[]]).rejections),
            false,
        ),
        (
            "a retired quorum, outside the service",
            altered(&|it| it.receipt = Endorsement::new(&key("mallory"), &receipt)),
            false,
        ),
    ]
    .map(|(what, certificate, valid)| {
        let verdict = certificate.verify(&trust(), first, &BulkVerifier::default());
        assert_eq!(verdict.is_ok(), valid, "{what}");
        json!({"what": what, "certificate": certificate, "valid": valid})
    });
    check("certificates.json", json!({"trust": trust(), "captured": first, "cases": cases}));
}

#[test]
fn references() {
    let [first, ..] = &epochs();
    let referring =
        |text: &str| Open { reference: text.parse().ok(), ..open("bot").body }.sign(&key("bot"));
    let longest = "é".repeat(MAX_REFERENCE_BYTES / 2);
    let opens = ["w-17", "Zoë's rent / 2027?", &longest].map(|text| {
        let signed = referring(text);
        let (bytes, id) = (hex::encode(signed.body.canonical_bytes()), signed.body.id());
        json!({"signed": signed, "bytes": bytes, "id": id})
    });
    let invalid = ["", " w-17", "w-17 ", "w-17\r", "w\u{85}17", &format!("{longest}a")];
    assert!(invalid.iter().all(|text| text.parse::<Reference>().is_err()));
    let cases = [("as signed", Some("w-17")), ("another reference", Some("w-18")), ("none", None)]
        .map(|(what, shown)| {
            let votes: [&[&str]; 3] = [&["alice", "carol"], &[], &[]];
            let mut certificate = certificate(first, referring("w-17"), Outcome::Approved, votes);
            certificate.open.body.reference = shown.map(|text| text.parse().unwrap());
            let valid = certificate.verify(&trust(), first, &BulkVerifier::default()).is_ok();
            assert_eq!(valid, shown == Some("w-17"), "{what}");
            json!({"what": what, "certificate": certificate, "valid": valid})
        });
    check(
        "references.json",
        json!({"opens": opens, "invalid": invalid, "trust": trust(), "captured": first, "cases": cases}),
    );
}

fn order(order: Order, fleet: &Epoch, approvers: &[&str]) -> Arc<SignedOrder> {
    let (epoch_hash, deadline_ms) = (fleet.hash(), TERMS.deadline_ms);
    let unsigned = SignedOrder::unsigned(order, epoch_hash, deadline_ms);
    Arc::new(SignedOrder { approvals: endorse(approvers, &unsigned.message()), ..unsigned })
}

/// Makes the node numbered `id` that of `who`.
fn put(from_version: u64, id: u32, who: &str, remove: &[u32]) -> Order {
    let peer_address = format!("127.0.0.1:{}", 7001 + 2 * id);
    let put = vec![Node { id, key: key(who).public_key(), peer_address, ..node() }];
    Order::ChangeRoster { from_version, put, remove: remove.into() }
}

/// A history, with who gave a receipt for which version.
fn history(
    fleet: &[&Link],
    orders: &[&Arc<SignedOrder>],
    receipts: &[(u64, &str)],
) -> RosterHistory {
    let mut history = RosterHistory {
        charter: charter(),
        fleet: fleet.iter().map(|&link| Arc::new(link.clone())).collect(),
        orders: orders.iter().map(|&order| order.clone()).collect(),
        receipts: Vec::new(),
    };
    let hashes = history.hashes();
    history.receipts.extend(receipts.iter().map(|&(version, who)| {
        let message = RosterReceipt::message(&hashes[version as usize]);
        RosterReceipt { version, receipt: Endorsement::new(&key(who), &message) }
    }));
    history
}

#[test]
fn rosters() {
    let first = &charter().fleet_genesis();
    let second = &first.successor(config(&[("bob", 1), ("carol", 1)], 2)).unwrap();
    let frozen = &second.successor(Config { frozen: true, ..second.config().clone() }).unwrap();
    let rotated = &rotation(second, "alice", &["alice", "bob", "carol"]);
    let froze = &rotation(frozen, "bob", &["bob", "carol"]);
    let usurped = &rotation(second, "alice", &["bob", "carol"]);
    let both = &["bob", "carol"];

    // "heir" replaces the founder; the fleet committee rotates; the heir's key becomes "rekeyed".
    let replace = &order(put(0, 1, "heir", &[0]), first, &["alice"]);
    let keep = Order::SetRetention { from_version: 1, retention_ms: Some(86_400_000) };
    let keep = &order(keep, second, both);
    let rekey = &order(put(2, 1, "rekeyed", &[]), second, both);
    let whole = |receipts: &[(u64, &str)]| history(&[rotated], &[replace, keep, rekey], receipts);
    let true_one = whole(&[(1, "node"), (2, "heir"), (3, "heir"), (3, "rekeyed")]);
    let altered = |alter: &dyn Fn(&mut RosterHistory)| {
        let mut history = true_one.clone();
        alter(&mut history);
        history
    };
    let ending = |fleet: &[&Link], last: Arc<SignedOrder>| {
        history(fleet, &[replace, keep, &last], &[(3, "node")])
    };
    let rival = &order(put(1, 2, "mallory", &[]), first, &["alice"]);
    let mut forged = SignedOrder::clone(rekey);
    forged.approvals[1].signature = key("carol").sign(b"other");

    let mut restored = SignedOrder { restore: Some(Hash([7; 32])), ..SignedOrder::clone(rekey) };
    restored.approvals = endorse(both, &restored.message());
    let moved = |restore| ending(&[rotated], SignedOrder { restore, ..restored.clone() }.into());

    let keys = |all: &[&str]| all.iter().map(|who| key(who).public_key()).collect::<Vec<_>>();
    let reader = |nodes: &[&str], distrusted: &[&str]| Trust {
        nodes: keys(nodes),
        distrusted: keys(distrusted),
        ..trust()
    };
    let founding = &trust();
    let everyone = &["node", "heir", "rekeyed"][..];
    let valid: [(&str, &Trust, RosterHistory, &[&str]); 11] = [
        ("no orders", founding, history(&[], &[], &[(0, "node")]), &["node"]),
        ("every founder has gone", founding, true_one.clone(), everyone),
        ("a newer file", &reader(&["rekeyed"], &[]), whole(&[(3, "rekeyed")]), everyone),
        ("one receipt covers the orders before it", founding, whole(&[(3, "node")]), everyone),
        ("the last order never ran", founding, whole(&[(2, "node")]), &["node", "heir"]),
        ("a newcomer vouches for itself", founding, whole(&[(1, "heir"), (3, "heir")]), &["node"]),
        (
            "receipts count in the order given",
            founding,
            whole(&[(3, "heir"), (1, "node")]),
            &["node", "heir"],
        ),
        (
            "a retired fleet quorum signs a rival order",
            founding,
            history(&[], &[replace, rival], &[(1, "node"), (2, "mallory")]),
            &["node", "heir"],
        ),
        (
            "a distrusted key vouches for nobody",
            &reader(&[], &["heir"]),
            true_one.clone(),
            &["node"],
        ),
        (
            "a distrusted founder",
            &reader(&["heir"], &["node"]),
            true_one.clone(),
            &["heir", "rekeyed"],
        ),
        ("an order to a restored fleet", founding, moved(restored.restore), everyone),
    ];
    let invalid = [
        ("another charter", altered(&|it| it.charter.nodes[0].key = key("mallory").public_key())),
        ("a rotation is missing", altered(&|it| it.fleet.clear())),
        ("a rotation lacks approval", altered(&|it| it.fleet[0] = usurped.clone().into())),
        ("an order is missing", history(&[rotated], &[replace, rekey], &[(2, "node")])),
        (
            "an order lacks approval",
            ending(&[rotated], order(rekey.order.clone(), second, &["bob"])),
        ),
        (
            "one approval twice",
            ending(&[rotated], order(rekey.order.clone(), second, &["bob", "bob"])),
        ),
        ("a forged approval", ending(&[rotated], forged.into())),
        (
            "an epoch before that of the last order",
            ending(&[rotated], order(rekey.order.clone(), first, &["alice"])),
        ),
        ("a frozen epoch", ending(&[rotated, froze], order(rekey.order.clone(), frozen, both))),
        (
            "a detached order",
            ending(&[rotated], order(Order::WriteOff { nodes: vec![1] }, second, both)),
        ),
        ("a receipt for another version", altered(&|it| it.receipts[0].version = 3)),
        ("a receipt for a version past the last", altered(&|it| it.receipts[3].version = 4)),
        (
            "a receipt for another order",
            altered(&|it| it.orders[2] = order(put(2, 1, "mallory", &[]), second, both)),
        ),
        ("an order without its restore", moved(None)),
        ("an order with another restore", moved(Some(Hash([8; 32])))),
    ];
    let valid = valid.map(|(what, trust, history, trusted)| {
        let mut nodes = keys(trusted);
        nodes.sort();
        assert_eq!(trust.extended(&history).map(|it| it.nodes).as_ref(), Ok(&nodes), "{what}");
        json!({"what": what, "trust": trust, "history": history, "valid": true, "nodes": nodes})
    });
    let invalid = invalid.map(|(what, history)| {
        assert!(founding.extended(&history).is_err(), "{what}");
        json!({"what": what, "trust": founding, "history": history, "valid": false})
    });
    let cases = [&valid[..], &invalid].concat();
    check("rosters.json", json!({"hashes": true_one.hashes(), "cases": cases}));
}

const DAY_MS: u64 = 86_400_000;

/// Alice, Bob and Carol, with a lock of a day. Two of three guardians recover it in a week.
fn safeguarded() -> Epoch {
    let guardian = |who: &str| Guardian { name: name(who), key: key(who).public_key() };
    let guardians = ["notary", "insurer", "heir"].map(guardian).to_vec();
    let recovery = Some(RecoveryQuorum { guardians, threshold: 2, delay_ms: 7 * DAY_MS });
    let safeguards = Some(Safeguards { rotation_delay_ms: DAY_MS, veto_threshold: 2, recovery });
    let config = Config { safeguards, ..config(&[("alice", 1), ("bob", 1), ("carol", 1)], 2) };
    Epoch::first(trust().network, name("vault"), config).unwrap()
}

/// `link`, activated `span_ms` after it was approved, with vetoes by `vetoers`.
fn waited(link: &Link, span_ms: u64, vetoers: &[&str]) -> Link {
    let Link::Rotation { proposal, approvals, .. } = link.clone() else { panic!("a genesis") };
    let (parent, id) = (proposal.body.next.parent(), proposal.body.id());
    let vetoes =
        endorse(vetoers, &Vote::message_for(Subject::Proposal, &parent, &id, Choice::Veto));
    let wait = Some(Wait { approved_ms: OPENED_MS, vetoes });
    Link::Rotation { proposal, approvals, wait, activated_ms: Some(OPENED_MS + span_ms) }
}

/// With a time receipt by `node` for each page of `size` links.
fn dated_chain(links: &[&Link], size: usize, node: &str) -> Chain {
    let mut chain = chain(links, "node");
    let receipt = |page: &[Arc<Link>]| TimeReceipt {
        first: page[0].epoch().number(),
        last: page[page.len() - 1].epoch().number(),
        receipt: Endorsement::new(&key(node), &TimeReceipt::message(page)),
    };
    chain.time_receipts = chain.links.chunks(size).map(receipt).collect();
    chain
}

fn chains_with_safeguards() -> Vec<Value> {
    let first = &safeguarded();
    let founders = ["alice", "bob", "carol", "notary", "insurer", "heir"];
    let undated = &genesis(first, &founders);
    let one = &*Arc::new(undated.clone()).dated(Some(OPENED_MS - DAY_MS));
    let next = |config| first.successor(config).unwrap();
    let by_vote = |config| rotation(&next(config), "alice", &["alice", "bob"]);
    let evict = &by_vote(config(&[("alice", 1), ("bob", 1)], 1));
    let frozen = Config { frozen: true, ..first.config().clone() };
    let freeze = &by_vote(frozen.clone());
    let recover = |proposer, approvers: &[&str]| {
        rotation(&next(config(&[("dana", 1)], 1)), proposer, &[approvers, &["dana"]].concat())
    };
    let recovery = &recover("notary", &["notary", "heir"]);
    let mut more_guardians = first.config().clone();
    let added = Guardian { name: name("dana"), key: key("dana").public_key() };
    more_guardians.safeguards.as_mut().unwrap().recovery.as_mut().unwrap().guardians.push(added);
    let enrol = |approvers| {
        waited(&rotation(&next(more_guardians.clone()), "alice", approvers), DAY_MS, &[])
    };
    let served = |link: &Link| dated_chain(&[one, link], 2, "node");
    let honest = &waited(evict, DAY_MS, &["carol"]);
    let edited =
        |link: &Link, original: &Link| Chain { links: served(link).links, ..served(original) };
    let mut forged = honest.clone();
    if let Link::Rotation { wait: Some(wait), .. } = &mut forged {
        wait.vetoes[0].signature = key("carol").sign(b"other");
    }
    let with_receipts = |places: &[usize]| {
        let chain = dated_chain(&[one, honest], 1, "node");
        Chain {
            time_receipts: places.iter().map(|at| chain.time_receipts[*at].clone()).collect(),
            ..chain
        }
    };
    let timeless = Arc::new(honest.clone()).dated(None);
    let valid = [
        ("a rotation that waited, with too few vetoes", served(honest)),
        ("a genesis with guardians, and no time", chain(&[undated], "node")),
        ("a link with no time among those with one", dated_chain(&[undated, honest], 2, "node")),
        ("two pages", with_receipts(&[0, 1])),
        ("one veto twice", served(&waited(evict, DAY_MS, &["carol", "carol"]))),
        ("vetoes by guardians", served(&waited(evict, DAY_MS, &["notary", "heir"]))),
        ("a freeze at once", served(freeze)),
        ("a recovery", served(&waited(recovery, 7 * DAY_MS, &["bob"]))),
        ("an added guardian has consented", served(&enrol(&["alice", "bob", "dana"]))),
    ];
    let long = |link: &Link| served(&waited(link, 7 * DAY_MS, &[]));
    let invalid = [
        (
            "a guardian has not signed the genesis",
            chain(&[&genesis(first, &founders[..5])], "node"),
        ),
        ("a rotation with no wait", served(evict)),
        ("a rotation a millisecond early", served(&waited(evict, DAY_MS - 1, &[]))),
        ("a wait with no end", served(&timeless)),
        ("a rotation despite a veto", served(&waited(evict, DAY_MS, &["bob", "carol"]))),
        ("a forged veto", served(&forged)),
        ("a veto taken out", edited(honest, &waited(evict, DAY_MS, &["carol", "bob"]))),
        ("a time moved", edited(honest, &waited(evict, 1, &["carol"]))),
        ("times with no receipt", with_receipts(&[])),
        ("the first page's times have no receipt", with_receipts(&[1])),
        ("the last page's times have no receipt", with_receipts(&[0])),
        ("a time receipt twice", with_receipts(&[0, 0, 1])),
        ("times on a stranger's word", dated_chain(&[one, honest], 2, "mallory")),
        ("a freeze that changes more", served(&by_vote(Config { threshold: 1, ..frozen.clone() }))),
        ("a freeze that claims a wait", served(&waited(freeze, DAY_MS, &[]))),
        (
            "a freeze at once by guardians",
            served(&rotation(&next(frozen), "heir", &["heir", "notary", "alice", "bob"])),
        ),
        ("a recovery after only the rotation delay", served(&waited(recovery, DAY_MS, &[]))),
        ("a recovery despite a veto", served(&waited(recovery, 7 * DAY_MS, &["alice", "bob"]))),
        ("a recovery by one guardian, twice", long(&recover("notary", &["notary", "notary"]))),
        ("a recovery approved by members", long(&recover("notary", &["alice", "bob"]))),
        ("a rotation approved by guardians", long(&recover("alice", &["notary", "heir"]))),
        ("an added guardian has not consented", served(&enrol(&["alice", "bob"]))),
    ];
    let cases = valid.map(|it| (it, true)).into_iter().chain(invalid.map(|it| (it, false)));
    Vec::from_iter(cases.map(|((what, chain), valid)| {
        assert_eq!(chain.verify_any_genesis(&trust()).is_ok(), valid, "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    }))
}

#[test]
fn safeguards() {
    let first = safeguarded();
    let lock = Safeguards { rotation_delay_ms: 5000, veto_threshold: 1, recovery: None };
    let config = Config { frozen: true, safeguards: Some(lock), ..first.config().clone() };
    let second = first.successor(config).unwrap();
    let epochs = [&first, &second].map(|epoch| {
        json!({"epoch": epoch, "bytes": hex::encode(epoch.canonical_bytes()), "hash": epoch.hash()})
    });
    let invalid = [
        ("a veto threshold of 0", &first, "/veto_threshold", json!(0)),
        ("a veto threshold above the total weight", &first, "/veto_threshold", json!(4)),
        ("nothing to veto", &second, "/rotation_delay_ms", json!(0)),
        ("a rotation delay over a year", &second, "/rotation_delay_ms", json!(365 * DAY_MS + 1)),
        ("a recovery delay over a year", &first, "/recovery/delay_ms", json!(365 * DAY_MS + 1)),
        ("a recovery quicker than a rotation", &first, "/recovery/delay_ms", json!(DAY_MS - 1)),
        ("no guardians", &first, "/recovery/guardians", json!([])),
        ("a recovery threshold of 0", &first, "/recovery/threshold", json!(0)),
        ("a recovery threshold above the guardians", &first, "/recovery/threshold", json!(4)),
        ("a guardian with a member's name", &first, "/recovery/guardians/0/name", json!("bob")),
        (
            "a guardian with a member's key",
            &first,
            "/recovery/guardians/0/key",
            json!(key("bob").public_key()),
        ),
        (
            "one guardian's key twice",
            &first,
            "/recovery/guardians/0/key",
            json!(key("heir").public_key()),
        ),
    ]
    .map(|(what, epoch, field, value)| {
        let mut epoch = json!(epoch);
        *epoch["config"]["safeguards"].pointer_mut(field).unwrap() = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });
    let links =
        [genesis(&first, &["alice"]), waited(&rotation(&second, "bob", &["bob"]), 9, &["carol"])];
    let records = links.map(|link| {
        let record = Record::Link(Arc::new(link).dated(Some(OPENED_MS + DAY_MS)));
        json!({"record": record, "digest": Head::EMPTY.after(&record).digest})
    });
    check(
        "safeguards.json",
        json!({
            "epochs": epochs, "invalid_epochs": invalid, "first_records": records,
            "trust": trust(), "cases": chains_with_safeguards(),
        }),
    );
}

#[test]
fn revocations() {
    use Clearance::{Clear, Frozen, Revoked};
    let [first, retired, _] = &epochs();
    let marked = |config: &Config, frozen, revoked: &[&str]| {
        let revoked = revoked.iter().map(|who| key(who).public_key()).collect();
        Config { frozen, revoked, ..config.clone() }
    };
    let next = |config| first.successor(config).unwrap();
    let bob = &next(marked(retired.config(), false, &["bob"]));
    let rest = config(&[("alice", 1), ("dana", 1)], 2);
    let lock = Some(Safeguards { rotation_delay_ms: 5000, veto_threshold: 1, recovery: None });
    let many = next(marked(
        &Config { safeguards: lock, ..rest.clone() },
        true,
        &["carol", "bot", "mallory"],
    ));
    let strangers = (0..MAX_REVOKED).map(|nth| PublicKey::from_bytes(&secret(&nth.to_string()).0));
    let full = next(Config {
        revoked: strangers.map(Result::unwrap).collect(),
        ..retired.config().clone()
    });
    let lives = [retired, bob, &next(marked(bob.config(), true, &["bob"])), &many, &full];
    let epochs = lives.map(
        |it| json!({"epoch": it, "bytes": hex::encode(it.canonical_bytes()), "hash": it.hash()}),
    );

    let invalid =
        [("a revoked key has a seat", bob, "alice"), ("too many revoked keys", &full, "bob")];
    let invalid = invalid.map(|(what, epoch, who)| {
        let mut epoch = json!(epoch);
        epoch["config"]["revoked"].as_array_mut().unwrap().push(json!(key(who).public_key()));
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });

    let (founding, stay) =
        (&genesis(first, &["alice", "bob", "carol", "bot"]), ["alice", "carol", "dana"]);
    let revoking = &rotation(bob, "alice", &stay);
    let then = |config| {
        let third =
            Epoch::new(bob.network(), bob.committee(), bob.genesis(), 3, bob.hash(), config);
        chain(&[founding, revoking, &rotation(&third.unwrap(), "alice", &stay)], "node")
    };
    let cases = [
        ("a revocation is kept", then(bob.config().clone()), true),
        (
            "a key with no seat is revoked",
            then(marked(bob.config(), false, &["bob", "mallory"])),
            true,
        ),
        ("a revocation is dropped", then(retired.config().clone()), false),
        ("a revocation is swapped", then(marked(bob.config(), false, &["mallory"])), false),
    ]
    .map(|(what, chain, valid)| {
        assert_eq!(chain.verify_any_genesis(&trust()).is_ok(), valid, "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    });

    let clearances = [
        ("its approver was retired", 0, "bot", &["alice", "bob"][..], Some(Clear)),
        ("its approver was revoked", 1, "bot", &["alice", "bob"], Some(Revoked)),
        ("a sound approval twice", 1, "bot", &["alice", "bob", "alice"], Some(Revoked)),
        (
            "it has enough without the revoked key",
            1,
            "bot",
            &["alice", "bob", "carol"],
            Some(Clear),
        ),
        ("its opener was revoked", 1, "bob", &["alice", "carol"], Some(Revoked)),
        ("it is open", 1, "bob", &["bob"], None),
        ("a freeze", 2, "bot", &["alice", "carol"], Some(Frozen)),
        ("a freeze and a revocation", 2, "bot", &["alice", "bob"], Some(Revoked)),
        ("a full list, and a key that has left", 4, "bot", &["alice", "bob"], Some(Revoked)),
        ("a full list, and keys that have stayed", 4, "bot", &["alice", "carol"], Some(Clear)),
    ]
    .map(|(what, live, opener, yes, clearance)| {
        let outcome = clearance.map_or(Outcome::Open, |_| Outcome::Approved);
        let certificate = certificate(first, open(opener), outcome, [yes, &[], &[]]);
        assert_eq!(certificate.clearance(lives[live]), clearance, "{what}");
        // These receipts do not say who voted, and every epoch but the first has revoked Bob.
        let provable = live == 0 || clearance != Some(Clear);
        let as_saved = certificate.clearance_as_saved(lives[live]);
        assert_eq!(as_saved.ok(), provable.then_some(clearance), "{what}");
        json!({
            "what": what, "certificate": certificate, "live": live,
            "clearance": clearance, "provable": provable,
        })
    });
    let vouched = [
        ("its receipt names sound approvers", &["alice", "carol"][..], Clear),
        ("its receipt names a revoked approver", &["alice", "bob"], Revoked),
        ("a rejection is passed off as one more approval", &["alice", "bob", "carol"], Revoked),
    ]
    .map(|(what, yes, clearance)| {
        let mut it = certificate(first, open("bot"), Outcome::Approved, [yes, &[], &[]]);
        it.voted_ms = vec![OPENED_MS; yes.len()];
        let plain = Certificate::receipt_message(&it.open.body, first, OPENED_MS, it.outcome);
        let message = Certificate::dated(plain, it.approvals.iter(), &it.voted_ms);
        it.receipt = Endorsement::new(&key("node"), &message);
        it.verify(&trust(), first, &BulkVerifier::default()).unwrap();
        assert_eq!(it.clearance_as_saved(lives[1]), Ok(Some(clearance)), "{what}");
        json!({"what": what, "certificate": it, "live": 1, "clearance": clearance, "provable": true})
    });
    let clearances = [&clearances[..], &vouched].concat();
    let records = [revoking.clone(), rotation(&many, "alice", &["alice"])].map(|link| {
        let record = Record::Link(link.into());
        json!({"record": record, "digest": Head::EMPTY.after(&record).digest})
    });
    check(
        "revocations.json",
        json!({
            "epochs": epochs, "invalid_epochs": invalid, "trust": trust(),
            "cases": cases, "clearances": clearances, "first_records": records,
        }),
    );
}

#[test]
fn generations() {
    use quorate_protocol::{Birth, GenerationCause::*, GenerationId, Salt};
    let [first, second, _] = &epochs();
    let mut last = GenerationId::ZERO;
    let births =
        [Origin, Founding, Restart, TimeSetBack, Salvage, Rebuild, Wipe, Restore].map(|cause| {
            let birth = Birth { parent: last, cause, salt: Salt(*b"a pinch of salt.") };
            last = birth.id();
            birth
        });
    let terms = Terms { generation_id: Some(last), ..TERMS };
    let open = Open { terms, ..open("bot").body }.sign(&key("bot"));
    let proposal = Proposal { terms, ..proposal(second, "alice").body }.sign(&key("alice"));
    let vote =
        Vote::message_for(Subject::Proposal, &first.hash(), &proposal.body.id(), Choice::Approve);
    let link_showing = |id| {
        let mut proposal = proposal.clone();
        proposal.body.terms.generation_id = id;
        Link::rotation(proposal, endorse(&["alice", "carol", "dana"], &vote))
    };
    let shown = [("as signed", Some(last)), ("another id", Some(births[0].id())), ("no id", None)];
    let chains = shown.map(|(what, id)| {
        let founding = genesis(first, &["alice", "bob", "carol", "bot"]);
        let chain = chain(&[&founding, &link_showing(id)], "node").with_births(&births);
        let valid = chain.verify_any_genesis(&trust()).is_ok();
        assert_eq!(valid, id == Some(last), "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    });
    let certificates = shown.map(|(what, id)| {
        let votes: [&[&str]; 3] = [&["alice", "carol"], &[], &[]];
        let mut certificate = certificate(first, open.clone(), Outcome::Approved, votes);
        certificate.open.body.terms.generation_id = id;
        let valid = certificate.verify(&trust(), first, &BulkVerifier::default()).is_ok();
        assert_eq!(valid, id == Some(last), "{what}");
        json!({"what": what, "certificate": certificate, "valid": valid})
    });
    let link = Record::Link(link_showing(Some(last)).into());
    let records = [link, Record::Birth(births[1]), Record::ProvedBirth(births[7])]
        .map(|record| json!({"record": record, "digest": Head::EMPTY.after(&record).digest}));
    let bytes = [open.body.canonical_bytes(), proposal.body.canonical_bytes()].map(hex::encode);
    check(
        "generations.json",
        json!({
            "births": births.map(|birth| json!({"birth": birth, "id": birth.id()})),
            "open": {"signed": open, "bytes": bytes[0], "id": open.body.id()},
            "proposal": {"signed": proposal, "bytes": bytes[1], "id": proposal.body.id()},
            "trust": trust(), "captured": first, "chains": chains, "certificates": certificates,
            "first_records": records,
        }),
    );
}
