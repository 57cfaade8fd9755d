//! What a client can ask for, when it does not say that it understands holds or reasons.

use crate::desk::treasury;
use serde_json::Value;

/// The executor of 0.8.0 reads pages that may lag, and those do not say which approvals are held.
#[test]
fn no_form_of_the_feed_gives_such_a_client_a_proof_during_a_hold() {
    let desk = treasury("--nodes 1 --shards 1");
    let url = format!("{}/v1/outcomes", desk.cluster().node(0).unwrap().http);
    let json = |command: String| -> Value { desk.ok(&command).parse().unwrap() };
    desk.approve("treasury", "rent", "alice bob");
    let first = json(format!("curl -sS '{url}/0'"));
    let after = first["bookmark"].as_str().unwrap();
    desk.approve("treasury", "loot", "carol bob");
    let proofs = |options: &str| {
        let page = format!("curl -sS {options} '{url}/0?proofs=true&after={after}");
        let stream = format!(
            "curl -sN --max-time 60 {options} '{url}?proofs=true' > events & \
            until grep -qs '^data: .*}}$' events; do sleep 0.05; done; kill $!; \
            sed -n 's/^data: //p' events | head -1; rm events"
        );
        [format!("{page}'"), format!("{page}&may_lag=true'"), stream].map(|command| {
            let ending = json(command)["endings"][0].take();
            assert_eq!(ending["tally"]["outcome"], "approved");
            ending["proof"].is_object()
        })
    };
    let [page, _, stream] = proofs("");
    assert!(page && stream, "nothing is held");

    desk.rotate("--guardian dana.pub -k dana.key");
    desk.json("quorate rotation propose treasury --revoke carol.pub --approve -k dana.key");
    assert_eq!(proofs(""), [false; 3]);
    assert_eq!(proofs("-H 'quorate-understands: holds'"), [true; 3]);
}

#[test]
fn a_client_that_does_not_understand_reasons_gets_proofs_that_verify_without_them() {
    let desk = treasury("--nodes 1 --shards 1");
    let url = format!("{}/v1", desk.cluster().node(0).unwrap().http);
    let json = |command: String| -> Value { desk.ok(&command).parse().unwrap() };
    // More than the node reads at once.
    let ids = Vec::from_iter((0..17).map(|nth| {
        let open = format!("quorate decision open treasury rent --reference {nth} -k alice.key");
        let id = desk.json(&open)["id"].as_str().unwrap().to_owned();
        desk.json(&format!("quorate decision reject treasury {id} --reason late -k carol.key"));
        desk.json(&format!("quorate decision approve treasury {id} -k alice.key -k bob.key"));
        id
    }));
    desk.approve("treasury", "wages", "alice bob");
    for (understood, kept) in [("holds", 0), ("holds, reasons", 1)] {
        let get =
            |path: &str| format!("curl -sS -H 'quorate-understands: {understood}' '{url}/{path}'");
        let page = json(get("outcomes/0?proofs=true&times=true"));
        let count = |it: &Value| it.as_array().map_or(0, Vec::len);
        let counts = page["endings"].as_array().unwrap().iter().map(|it| {
            ["approvals", "rejections", "voted_ms"].map(|list| count(&it["proof"][list]))
        });
        assert_eq!(
            Vec::from_iter(counts),
            [vec![[2, kept, 3 * kept]; 17], vec![[2, 0, 2]]].concat()
        );

        let certificate =
            json(get(&format!("committees/treasury/decisions/{}/certificate?times=true", ids[16])));
        assert_eq!(count(&certificate["rejections"]), kept);
        assert_eq!(certificate["receipt"], page["endings"][16]["proof"]["receipt"]);
        desk.ok(&format!(
            "echo '{certificate}' > certificate.json; {} > chain.json",
            get("committees/treasury/chain")
        ));
        desk.ok("quorate verify chain.json certificate.json");
    }
}
