//! `vouchers.json`: a gate's word for what became of a reference.

use super::{check, config, key, name, trust};
use quorate_crypto::Hash;
use quorate_gate_api::{Landing, TransactionHash, Voucher};
use quorate_policy::Address;
use quorate_protocol::{Config, Endorsement, Epoch, Id};
use serde_json::json;

/// A vault whose gate is `gate`. The next epoch revokes that key, and has `heir` in its place.
fn epochs() -> [Epoch; 2] {
    let vault = |gate: &str| Config {
        rules: vec![format!("any=1 of alice; 1 of {gate}").parse().unwrap()],
        threshold: 0,
        policy: Some(Hash::of(b"a policy")),
        ..config(&[("alice", 1), (gate, 0)], 1)
    };
    let first = Epoch::first(trust().network, name("treasury"), vault("gate")).unwrap();
    let mut next = vault("heir");
    next.revoked.insert(key("gate").public_key());
    let second = first.successor(next).unwrap();
    [first, second]
}

#[test]
fn vouchers() {
    let epochs = epochs();
    let signed = |by: &str, genesis, transaction| {
        let (reference, id) = ("w-17 é".parse().unwrap(), Id([9; 40]));
        let gate =
            Endorsement::new(&key(by), &Voucher::message(genesis, &reference, id, transaction));
        Voucher { genesis, reference, id, transaction, gate }
    };
    let (genesis, hash) = (epochs[0].genesis(), TransactionHash([0x17; 32]));
    let landing = Landing { chain: 1, from: Address([0xaa; 20]), nonce: 7, hash };
    let paid = signed("gate", genesis, Some(landing));
    let altered = |transaction| Voucher { transaction, ..paid.clone() };
    let cases = [
        ("a transaction", 1, true, paid.clone()),
        ("never paid", 1, true, signed("gate", genesis, None)),
        ("by the next gate", 2, true, signed("heir", genesis, None)),
        ("the transaction was taken out", 1, false, altered(None)),
        ("another nonce", 1, false, altered(Some(Landing { nonce: 8, ..landing }))),
        ("by a member who is no gate", 1, false, signed("alice", genesis, None)),
        ("by a stranger", 1, false, signed("mallory", genesis, None)),
        ("for another vault", 1, false, signed("gate", Hash([3; 32]), None)),
        ("by a gate that has been revoked since", 2, false, paid.clone()),
    ];
    let cases = cases.map(|(what, length, valid, voucher)| {
        assert_eq!(voucher.is_valid(&epochs[..length]), valid, "{what}");
        let Voucher { genesis, reference, id, transaction, .. } = &voucher;
        let message = hex::encode(Voucher::message(*genesis, reference, *id, *transaction));
        json!({"what": what, "epochs": length, "voucher": voucher, "message": message, "valid": valid})
    });
    check("vouchers.json", json!({"epochs": epochs, "cases": cases}));
}
