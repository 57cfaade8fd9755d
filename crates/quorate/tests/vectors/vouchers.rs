//! `vouchers.json`: a gate's word for what became of a reference.

use super::{check, config, key, name, trust};
use quorate_crypto::Hash;
use quorate_gate_api::{Landing, TransactionHash, Voucher};
use quorate_policy::{Address, Policy};
use quorate_protocol::{Config, Endorsement, Epoch, Id};
use serde_json::json;

const POLICY: &str = r#"chain = 1
max_fee = "0.01 ETH"
limits = [{ amount = "50 ETH", per = "24h" }]
assets.ETH = { decimals = 18 }
addresses.Acme = "0xaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"
tiers.small = { up_to = ["1 ETH"] }
"#;

/// A vault whose gate is `gate`, with a rule that pays nothing. The second epoch has `heir` in the gate's place.
/// The third revokes the old key, and leaves the gate out of the tier's rule.
fn epochs() -> [Epoch; 3] {
    let vault = |gate: &str, small: &str| Config {
        rules: vec!["notes=1 of alice".parse().unwrap(), format!("small={small}").parse().unwrap()],
        threshold: 0,
        policy: Some(Policy::hash_of(POLICY)),
        ..config(&[("alice", 1), (gate, 0)], 1)
    };
    let first =
        Epoch::first(trust().network, name("treasury"), vault("gate", "1 of alice; 1 of gate"))
            .unwrap();
    let second = first.successor(vault("heir", "1 of alice; 1 of heir")).unwrap();
    let mut next = vault("heir", "2 of alice,heir");
    next.revoked.insert(key("gate").public_key());
    let third = second.successor(next).unwrap();
    [first, second, third]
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
        (
            "by a member who alone ends a rule that has no tier",
            1,
            false,
            signed("alice", genesis, None),
        ),
        ("by a stranger", 1, false, signed("mallory", genesis, None)),
        ("for another vault", 1, false, signed("gate", Hash([3; 32]), None)),
        ("by a gate that has been replaced since", 2, false, paid.clone()),
        ("by a gate that has been revoked since", 3, false, paid.clone()),
        ("by the last gate, which the rule has dropped", 3, true, signed("heir", genesis, None)),
    ];
    let cases = cases.map(|(what, length, valid, voucher)| {
        let (chain, policy) = (Vec::from_iter(&epochs[..length]), |_| Policy::parse(POLICY).ok().map(Into::into));
        assert_eq!(voucher.check(&chain, policy).is_ok(), valid, "{what}");
        let Voucher { genesis, reference, id, transaction, .. } = &voucher;
        let message = hex::encode(Voucher::message(*genesis, reference, *id, *transaction));
        json!({"what": what, "epochs": length, "voucher": voucher, "message": message, "valid": valid})
    });
    check("vouchers.json", json!({"policy": POLICY, "epochs": epochs, "cases": cases}));
}
