//! `vectors/foundings.json`: first epochs that name their generation, and the chains that begin with one.

use super::{chain, check, config, genesis, name, rotation, trust};
use quorate_protocol::{Epoch, GenerationId};
use serde_json::json;

const MEMBERS: [(&str, u16); 2] = [("alice", 1), ("bob", 1)];

#[test]
fn foundings() {
    let ids = [1, 2].map(|it| GenerationId([it; 16]));
    let first_in =
        |id| Epoch::first_in(Some(id), trust().network, name("vault"), config(&MEMBERS, 2));
    let [first, other] = &ids.map(|id| first_in(id).unwrap());
    let epochs = [(ids[0], first), (ids[1], other)].map(|(id, it)| {
        json!({
            "generation_id": id, "stamp": id.stamp(),
            "epoch": it, "bytes": hex::encode(it.canonical_bytes()), "hash": it.hash(),
        })
    });
    let founding = genesis(first, &["alice", "bob"]);
    let moved = quorate_protocol::Link::genesis(other.clone().into(), founding.signers().to_vec());
    let carried = first.successor(config(&MEMBERS, 1)).unwrap();
    let (network, committee, hash) = (first.network(), first.committee(), first.hash());
    let dropped = Epoch::new(network, committee, hash, 2, hash, config(&MEMBERS, 1)).unwrap();
    let [carried, dropped] = [carried, dropped].map(|it| rotation(&it, "alice", &["alice", "bob"]));
    let chains = [
        ("a founding with a stamp", vec![&founding], true),
        ("its signatures under the stamp of another generation", vec![&moved], false),
        ("a rotation that carries the stamp on", vec![&founding, &carried], true),
        ("a rotation that drops the stamp", vec![&founding, &dropped], false),
    ]
    .map(|(what, links, valid)| {
        let chain = chain(&links, "node");
        assert_eq!(chain.verify_any_genesis(&trust()).is_ok(), valid, "{what}");
        json!({"what": what, "chain": chain, "trusted": null, "valid": valid})
    });
    check("foundings.json", json!({"trust": trust(), "epochs": epochs, "chains": chains}));
}
