//! The forms of the feed that a client can ask for, when it does not say that it understands holds.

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
