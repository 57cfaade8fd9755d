//! Reports and enactments reach a shard by every surface, and past a flood.

use crate::fixtures::*;
use crate::mock::TestNode;
use crate::overload::{admitted, holding_at_most, read_for_no_stop};
use quorate_protocol::*;
use serde_json::json;

fn report(by: u8) -> Report {
    Report::sign(&genesis(), key(2).public_key(), &key(by))
}

fn approved() -> Approved {
    Approved::by(proposal(&genesis()), [&key(1)])
}

#[tokio::test]
async fn they_have_routes_of_their_own_and_can_come_in_a_batch() {
    let node = TestNode::start().await;
    let posts = [
        ("reports", "report", json!(report(1)), Request::Report(report(1).into())),
        ("rotations", "enact", json!(approved()), Request::Enact(approved().into())),
    ];
    for (path, kind, body, request) in posts {
        for (path, body) in [(path, body.clone()), ("batch", json!([{kind: body}]))] {
            assert_eq!(node.post(&format!("/v1/{path}"), body.to_string()).await.status, 200);
            assert_eq!(node.mock.seen().pop().as_ref(), Some(&request));
        }
    }
    assert_eq!(node.get("/v1/committees/treasury/reports").await.status, 200);
    assert_eq!(node.mock.seen().len(), 5);
    assert_eq!(node.mock.seen().pop(), Some(Request::Reports { committee: treasury() }));
    let forged = json!(Report { since: 2, ..report(1) }).to_string();
    assert_eq!(node.post("/v1/reports", forged).await.failure(), (400, "bad_signature".into()));
}

#[tokio::test]
async fn they_get_through_a_node_that_a_thief_has_filled() {
    for flood in [
        Request::Vote(vote()),
        Request::Propose(proposal(&genesis()).into()),
        Request::Report(report(2).into()),
    ] {
        let node = holding_at_most(40).await;
        for _ in 0..3 {
            assert!(admitted(&node, flood.clone(), 50).await < 50);
        }
        assert_eq!(admitted(&node, read_for_no_stop(), 1).await, 0);
        assert_eq!(admitted(&node, Request::Report(report(1).into()), 1).await, 1);
        assert_eq!(admitted(&node, Request::Enact(approved().into()), 1).await, 1);
    }
}
