//! `vectors/ledger.json` fixes the digest of each kind of ledger record. Every node has stored such
//! digests, so a record that hashed differently would read as a fork.

use quorate_crypto::Hash;
use quorate_protocol::ledger::{Head, Record};
use serde::Deserialize;

#[derive(Deserialize)]
struct Vectors {
    records: Vec<Vector>,
}

#[derive(Deserialize)]
struct Vector {
    what: String,
    record: Record,
    bytes: String,
    digest: Hash,
}

#[test]
fn each_kind_of_record_keeps_its_digest() {
    let Vectors { records } =
        serde_json::from_str(include_str!("../../../../vectors/ledger.json")).unwrap();
    let mut head = Head::EMPTY;
    for Vector { what, record, bytes, digest } in &records {
        let hashed = [b"quorate/1/ledger\0", &head.digest.0[..], &hex::decode(bytes).unwrap()];
        assert_eq!(Hash::of(&hashed.concat()), *digest, "the bytes of {what}");
        head = head.after(record);
        assert_eq!(head.digest, *digest, "{what}");
    }
    assert!(head.length >= 11);
}
