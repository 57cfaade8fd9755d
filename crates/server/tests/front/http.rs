use crate::fixtures::*;
use crate::mock::*;
use quorate_api::MAX_MESSAGE_BYTES;
use quorate_protocol::reply::CommitteeView;
use quorate_protocol::*;
use serde_json::{Value, json};

#[tokio::test]
async fn the_live_epoch_is_flat_and_only_a_missing_committee_is_404() {
    let node = TestNode::start().await;
    node.mock.always(Ok(Reply::Committee(CommitteeView {
        revocation: None,
        epoch: genesis().into(),
        generation: 3,
        generation_id: None,
    })));
    let page = node.get("/v1/committees/treasury").await;
    assert!(page.head.contains("cache-control: no-store"), "{page:?}");
    let (live, hash) = (page.json(), json!(genesis().hash()));
    assert_eq!((&live["epoch"], &live["generation"]), (&json!(1), &json!(3)));
    assert_eq!((&live["hash"], &live["genesis"]), (&hash, &hash));
    assert_eq!(live["members"][0]["name"], "alice");

    node.mock.always(Err(Refusal::NoSuchCommittee.into()));
    assert_eq!(
        node.get("/v1/committees/treasury").await.failure(),
        (404, "no_such_committee".into())
    );
    node.mock.always(Err(Unknown::WaitingForReplicas { shard: 2, nodes: vec![4] }.into()));
    let page = node.get("/v1/committees/treasury").await;
    assert_eq!(page.failure(), (503, "waiting_for_replicas".into()));
    assert_eq!(page.json()["error"], "unknown");
    assert_eq!(page.json()["details"], json!({"shard": 2, "nodes": [4]}));
}

#[tokio::test]
async fn each_route_makes_its_request() {
    let node = TestNode::start().await;
    let (committee, id, key) = (treasury(), Id([9; 40]), key(1).public_key());
    let (own, inbox) = (Topic::Committee(committee), Topic::Inbox { key, shard: 4 });
    let item =
        |subject, wait_ms| Request::Item { committee, subject, id, wait_ms, generation_id: None };
    let after = Some(Cursor::unhashed(1, 2));
    let wide = quorate_protocol::GenerationId([7; 16]);
    let generation_id = Some(wide);
    let gets = [
        ("committees/treasury".into(), read()),
        (
            format!("committees?key={key}&limit=5"),
            Request::Committees { key: Some(key), after: None, limit: 5 },
        ),
        (
            "committees/treasury/chain".into(),
            Request::Chain { committee, from: 1, limit: 100, times: false },
        ),
        (format!("committees/treasury/decisions/{id}?wait_ms=9"), item(Subject::Decision, 9)),
        (format!("committees/treasury/proposals/{id}"), item(Subject::Proposal, 0)),
        (
            format!("committees/treasury/decisions/{id}/certificate"),
            Request::Certificate { committee, id, generation_id: None, times: false },
        ),
        (
            format!("committees/treasury/decisions/{id}/certificate?generation_id={wide}"),
            Request::Certificate { committee, id, generation_id, times: false },
        ),
        (
            format!("committees/treasury/proposals/{id}?generation_id={wide}"),
            Request::Item { committee, subject: Subject::Proposal, id, wait_ms: 0, generation_id },
        ),
        (
            "committees/treasury/pending".into(),
            Request::Pending { topic: own, after: None, limit: 100 },
        ),
        (
            format!("committees/treasury/history?after={id}"),
            Request::History { committee, after: Some(id), limit: 100 },
        ),
        (
            "committees/treasury/events".into(),
            Request::Events { topic: own, after: None, wait_ms: 0 },
        ),
        (format!("inbox/{key}/4"), Request::Pending { topic: inbox, after: None, limit: 100 }),
        (
            format!("inbox/{key}/4/events?generation=1&sequence=2"),
            Request::Events { topic: inbox, after, wait_ms: 0 },
        ),
        ("fleet".into(), Request::Fleet),
    ];
    for (path, request) in gets {
        assert_eq!(node.get(&format!("/v1/{path}")).await.status, 200, "{path}");
        assert_eq!(node.mock.seen().pop(), Some(request));
    }
    let (link, proposal) =
        (Link::found(genesis(), [&crate::fixtures::key(1)]), proposal(&genesis()));
    let posts = [
        ("votes", json!(vote()), Request::Vote(vote())),
        ("decisions", json!(open(3)), Request::Open(open(3).into())),
        ("proposals", json!(proposal), Request::Propose(proposal.into())),
        ("committees", json!(link), Request::Found(link.into())),
    ];
    for (path, body, request) in posts {
        assert_eq!(
            node.post(&format!("/v1/{path}"), format!("\u{feff}{body}\r\n")).await.status,
            200
        );
        assert_eq!(node.mock.seen().pop(), Some(request));
    }
}

#[tokio::test]
async fn errors_name_the_field() {
    let node = TestNode::start().await;
    let mut mistyped = json!(open(0));
    mistyped["body"]["terms"]["deadline"] = json!(5);
    let mut short = json!(vote());
    short["epoch_hash"] = json!("abcd");
    let cases = [
        (node.post("/v1/decisions", mistyped).await, "body.terms.deadline: unknown field"),
        (node.post("/v1/votes", short).await, "epoch_hash: expected 32 bytes"),
        (node.post("/v1/votes", format!("{} x", json!(vote()))).await, "trailing characters"),
        (node.get("/v1/committees?limt=5").await, "unknown field `limt`"),
        (node.get("/v1/committees?limit=x").await, "limit: invalid digit"),
        (node.get("/v1/committees?limit=0").await, "limit must be from 1"),
        (node.get("/v1/committees/Treasury").await, "committee: \"Treasury\" is not a name"),
        (node.get("/v1/committees/a?committee=b").await, "duplicate field `committee`"),
        (node.get("/v1/committees/%ff").await, "UTF-8"),
    ];
    for (page, cause) in cases {
        assert_eq!(page.failure(), (400, "invalid".into()));
        assert!(page.json()["message"].as_str().unwrap().contains(cause), "{page:?}");
    }
    assert_eq!(node.get("/v2").await.failure(), (404, "no_such_route".into()));
    assert_eq!(node.get("/v1/votes").await.failure(), (405, "wrong_method".into()));
    let head = "POST /v1/votes HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json";
    let oversized = format!("{head}\r\nContent-Length: {}\r\n\r\n", MAX_MESSAGE_BYTES + 1);
    assert_eq!(node.raw(&oversized).await.failure(), (413, "too_large".into()));
    assert_eq!(node.mock.seen(), []);
}

#[tokio::test]
async fn a_batch_is_answered_in_order_and_each_request_alone() {
    let node = TestNode::start().await;
    let batch = json!([{"vote": forged_vote()}, {"vote": vote()}, {"vote": 5}, {"open": open(1)}]);
    let answers = node.post("/v1/batch", batch).await.json();
    let codes: Vec<_> = answers.as_array().unwrap().iter().map(|it| it["code"].as_str()).collect();
    assert_eq!(codes, [Some("bad_signature"), None, Some("invalid"), None]);
    assert_eq!(answers[1], json!({"reply": TALLY}));
}

#[tokio::test]
async fn every_reference_in_the_description_resolves() {
    fn check(value: &Value, root: &Value) -> usize {
        match value {
            Value::String(text) if text.starts_with("#/") => {
                assert!(root.pointer(&text[1..]).is_some(), "{text}");
                1
            }
            Value::Array(items) => items.iter().map(|item| check(item, root)).sum(),
            Value::Object(fields) => fields.values().map(|field| check(field, root)).sum(),
            _ => 0,
        }
    }
    let description = TestNode::start().await.get("/openapi.json").await.json();
    assert!(check(&description, &description) > 100);
}

#[tokio::test]
async fn metrics_join_the_backends_and_the_servers() {
    let node = TestNode::start().await;
    node.post("/v1/votes", json!(forged_vote())).await;
    let page = node.get("/metrics").await.body;
    let leads = "# TYPE quorate_leads gauge\nquorate_leads{shard=\"0\"} 1\nquorate_leads{shard=\"a\\\"b\"} 1\n";
    assert!(page.contains(leads), "{page}");
    assert!(
        page.contains("# TYPE quorate_api_invalid_total counter\nquorate_api_invalid_total 1\n")
    );
    assert!(page.contains("\nquorate_api_in_flight 0\n"));
}
