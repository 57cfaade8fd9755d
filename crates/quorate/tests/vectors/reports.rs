//! `vectors/reports.json`: reports, the stops that they prove, and pardons.

use super::{chain, check, config, endorse, epochs, genesis, key, rotation, trust};
use quorate_protocol::ledger::{Filing, Head, Record};
use quorate_protocol::{
    Config, Epoch, Fingerprint, Link, Nonce, Pardon, Report, Reported, Suspect,
};
use serde_json::{Value, json};

const VOTERS: &[&str] = &["alice", "bob", "carol"];

fn reported(stolen: &str, by: &[&str]) -> Option<Reported> {
    let by = by.iter().map(|who| key(who).public_key()).collect();
    Some(Reported { key: key(stolen).public_key(), by })
}

fn pardon(epoch: u64, who: &str) -> Option<Pardon> {
    let stranger = Suspect::Fingerprint(Fingerprint::of(&key("mallory").public_key()));
    Some(Pardon { epoch, keys: [key(who).public_key().into(), stranger].into(), nonce: None })
}

fn with_nonce(pardon: Option<Pardon>, byte: u8) -> Option<Pardon> {
    pardon.map(|it| Pardon { nonce: Some(Nonce([byte; 16])), ..it })
}

/// Unlike a successor, it carries on nothing by itself.
fn child(parent: &Epoch, edit: impl FnOnce(&mut Config)) -> Epoch {
    let (mut config, number) = (parent.config().clone(), parent.number() + 1);
    edit(&mut config);
    Epoch::new(
        parent.network(),
        parent.committee(),
        parent.genesis(),
        number,
        parent.hash(),
        config,
    )
    .unwrap()
}

fn revoke(config: &mut Config, who: &str) {
    config.members.retain(|member| member.key != key(who).public_key());
    config.revoke(key(who).public_key());
}

fn thaw(config: &mut Config) {
    (config.frozen, config.reported) = (false, None);
}

/// `by` have reported Bob's key, signing as of the epoch `signed_in`.
fn stop(parent: &Epoch, signed_in: &Epoch, by: &[&str], edit: impl FnOnce(&mut Config)) -> Link {
    let epoch = child(parent, |config| {
        (config.frozen, config.reported) = (true, reported("bob", by));
        edit(config)
    });
    let reports = endorse(by, &Report::message_for(signed_in, &key("bob").public_key()));
    Link::Stop { epoch: epoch.into(), reports, activated_ms: None }
}

fn chains(first: &Epoch) -> Vec<Value> {
    let founding = genesis(first, &["alice", "bob", "carol", "bot"]);
    let then = |links: &[Link], next: Link| [links, &[next]].concat();
    let last = |links: &[Link]| links.last().map_or(first.clone(), |it| Epoch::clone(it.epoch()));
    let rotate = |links: &[Link], edit: &dyn Fn(&mut Config)| {
        then(links, rotation(&child(&last(links), edit), "alice", VOTERS))
    };
    let halt = |links: &[Link], by: &[&str], edit: &dyn Fn(&mut Config)| {
        then(links, stop(&last(links), &last(links), by, edit))
    };
    let (two, as_it_is) = (&["alice", "carol"], &|_: &mut Config| {});
    let stopped = &halt(&[], two, as_it_is);
    let thawing = |edit: &dyn Fn(&mut Config)| {
        rotate(stopped, &|it| [&thaw, edit].iter().for_each(|each| each(it)))
    };
    let pardoned = &thawing(&|it| it.pardon = pardon(3, "bob"));
    let other =
        Epoch::first(first.network(), "other".parse().unwrap(), first.config().clone()).unwrap();
    let only_bob = |it: &mut Config| {
        *it = config(&[("bob", 1)], 1);
        two.iter().for_each(|who| revoke(it, who));
    };
    let needs_all = &rotate(&[], &|it| (it.threshold, it.rotation_threshold) = (3, 3));
    let [given, lost] = &[1, 2].map(|n| thawing(&|it| it.pardon = with_nonce(pardon(3, "bob"), n)));
    let halt_as_of = |links| then(given, stop(&last(given), &last(links), two, as_it_is));
    let cases = [
        ("two of three stop it", stopped.clone(), true),
        ("one of three", halt(&[], &["alice"], as_it_is), false),
        ("one report twice", halt(&[], &["alice", "alice"], as_it_is), false),
        ("a report with no weight", halt(&[], &["alice", "carol", "bot"], as_it_is), false),
        ("one key that could block every decision", halt(needs_all, &["bob"], as_it_is), true),
        (
            "one key, under a stop threshold of 2",
            halt(&rotate(needs_all, &|it| it.stop_threshold = Some(2)), &["bob"], as_it_is),
            false,
        ),
        (
            "one key, under a stop threshold of 1",
            halt(&rotate(&[], &|it| it.stop_threshold = Some(1)), &["carol"], as_it_is),
            true,
        ),
        ("a stop that changes a threshold", halt(&[], two, &|it| it.threshold = 1), false),
        (
            "a stop that lists another key",
            halt(&[], two, &|it| it.reported = reported("bot", two)),
            false,
        ),
        (
            "a stop that lists other reporters",
            halt(&[], two, &|it| it.reported = reported("bob", VOTERS)),
            false,
        ),
        ("a stop that lists no key", halt(&[], two, &|it| it.reported = None), false),
        (
            "a stop of a frozen committee",
            halt(&rotate(&[], &|it| it.frozen = true), two, as_it_is),
            false,
        ),
        (
            "a stop for a revoked key",
            halt(&rotate(&[], &|it| revoke(it, "bob")), two, as_it_is),
            false,
        ),
        ("reports from another committee", vec![stop(first, &other, two, as_it_is)], false),
        (
            "a rotation that lists a key by itself",
            rotate(&[], &|it| (it.frozen, it.reported) = (true, reported("bob", two))),
            false,
        ),
        ("a rotation that keeps the reported key", rotate(stopped, &|it| it.threshold = 1), true),
        ("a rotation that drops it", rotate(stopped, &|it| it.reported = None), false),
        ("a bare thaw", thawing(as_it_is), false),
        ("a thaw that revokes the key", thawing(&|it| revoke(it, "bob")), true),
        ("a thaw that revokes one reporter of two", thawing(&|it| revoke(it, "carol")), false),
        ("a thaw that revokes both reporters", thawing(&only_bob), true),
        ("a thaw that pardons the key", pardoned.clone(), true),
        ("a thaw that pardons another key", thawing(&|it| it.pardon = pardon(3, "bot")), false),
        ("a thaw with a backdated pardon", thawing(&|it| it.pardon = pardon(2, "bob")), false),
        (
            "a pardon that leaves the key reported",
            rotate(stopped, &|it| it.pardon = pardon(3, "bot")),
            false,
        ),
        ("a pardon is kept", rotate(pardoned, as_it_is), true),
        ("a pardon is dropped", rotate(pardoned, &|it| it.pardon = None), false),
        (
            "reports from before a pardon",
            then(pardoned, stop(&last(pardoned), first, two, as_it_is)),
            false,
        ),
        ("new reports of a pardoned key", halt(pardoned, two, as_it_is), true),
        (
            "a thaw on the strength of an older pardon",
            rotate(&halt(pardoned, two, as_it_is), &thaw),
            false,
        ),
        ("reports that name a pardon by its hash", halt_as_of(given), true),
        ("reports that name a pardon with another nonce", halt_as_of(lost), false),
        ("reports that name only the number of a pardon with a nonce", halt_as_of(pardoned), false),
        (
            "a pardon's nonce is changed",
            rotate(given, &|it| it.pardon = with_nonce(it.pardon.take(), 2)),
            false,
        ),
    ];
    let judge = |(what, links, valid): (&str, Vec<Link>, bool)| {
        let chain = chain(&Vec::from_iter([&founding].into_iter().chain(&links)), "node");
        assert_eq!(chain.verify_any_genesis(&trust()).is_ok(), valid, "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    };
    cases.map(judge).into()
}

#[test]
fn reports() {
    let [first, ..] = &epochs();
    let pardoning =
        child(first, |it| (it.stop_threshold, it.pardon) = (Some(1), pardon(2, "carol")));
    let stops = [first, &pardoning].map(|it| stop(it, it, &["alice", "carol"], |_| {}));
    let whole = stops[1].epoch();
    let unique = child(first, |it| it.pardon = with_nonce(pardon(2, "carol"), 1));
    let epochs = [stops[0].epoch(), &pardoning, whole, &unique].map(
        |it| json!({"epoch": it, "bytes": hex::encode(it.canonical_bytes()), "hash": it.hash()}),
    );
    let invalid = [
        ("a stop threshold of zero", "/config/stop_threshold", json!(0)),
        ("a stop threshold above the rotation threshold", "/config/stop_threshold", json!(3)),
        ("a reported key, and no freeze", "/config/frozen", json!(false)),
        ("a reported key with no reporter", "/config/reported/by", json!([])),
        ("a pardon of no key", "/config/pardon/keys", json!([])),
        ("a pardon by the genesis", "/config/pardon/epoch", json!(1)),
        ("a pardon by a later epoch", "/config/pardon/epoch", json!(4)),
    ]
    .map(|(what, field, value)| {
        let mut epoch = json!(whole);
        *epoch.pointer_mut(field).unwrap() = value;
        assert!(serde_json::from_value::<Epoch>(epoch.clone()).is_err(), "{what}");
        json!({"what": what, "epoch": epoch})
    });
    let signed =
        [(first, "alice", "carol"), (&pardoning, "carol", "bob"), (&unique, "alice", "bob")]
            .map(|(epoch, by, stolen)| Report::sign(epoch, key(stolen).public_key(), &key(by)));
    let Report { committee, since, stolen, reporter, signature, .. } = signed[0].clone();
    let filing =
        Filing { committee, since, stolen: stolen.into(), reporter, signature: Some(signature) };
    let implied = Filing {
        stolen: Suspect::Fingerprint(Fingerprint::of(&stolen)),
        signature: None,
        ..filing
    };
    let records = [
        Record::Link(stops[1].clone().into()),
        Record::Report(filing.into()),
        Record::Report(implied.into()),
        Record::EndOfElders,
    ]
    .map(|record| json!({"record": record, "digest": Head::EMPTY.after(&record).digest}));
    let signed = signed.map(|it| json!({"report": it, "message": hex::encode(it.message())}));
    check(
        "reports.json",
        json!({
            "reports": signed, "epochs": epochs, "invalid_epochs": invalid, "trust": trust(),
            "cases": chains(first), "first_records": records,
        }),
    );
}
