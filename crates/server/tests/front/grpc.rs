use crate::fixtures::*;
use crate::mock::*;
use bytes::Bytes;
use prost::Message;
use quorate_api::pb::{self, quorate_client::QuorateClient};
use quorate_api::{MAX_BATCH_REQUESTS, MAX_REQUEST_BYTES, Wire};
use quorate_protocol::*;
use tonic::Code;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

#[tokio::test]
async fn a_bad_request_harms_no_other_in_its_batch() {
    let node = TestNode::start().await;
    let good = encoded(&Request::Vote(vote()));
    let mut stream = node.exchange().await.unwrap();
    let cases = [
        (good.clone(), "done"),
        (encoded(&Request::Vote(forged_vote())), "bad_signature"),
        (good.slice(..40), "invalid"),
        (Bytes::new(), "invalid"),
        (Bytes::from_static(b"\x32\x03\x0a\x01\xff"), "invalid"),
        (vec![0; MAX_REQUEST_BYTES + 1].into(), "invalid"),
        (encoded(&Request::Open(open(MAX_PAYLOAD_BYTES + 1).into())), "invalid"),
        (encoded(&Request::Open(open(MAX_PAYLOAD_BYTES).into())), "done"),
        (good, "done"),
    ];
    stream.send(0, cases.iter().map(|(request, _)| request.clone()));
    let codes: Vec<_> = stream.codes(cases.len()).await.into_values().collect();
    assert_eq!(codes, cases.map(|(_, code)| code));
    assert_eq!(node.mock.seen().len(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_tag_of_a_full_batch_gets_its_own_verdict() {
    let node = TestNode::start().await;
    let mut stream = node.exchange().await.unwrap();
    let [good, forged] = [vote(), forged_vote()].map(|vote| encoded(&Request::Vote(vote)));
    let is_forged = |tag: u32| tag.is_multiple_of(97);
    let tags = 0..MAX_BATCH_REQUESTS as u32;
    stream.send(0, tags.map(|tag| if is_forged(tag) { forged.clone() } else { good.clone() }));
    for (tag, code) in stream.codes(MAX_BATCH_REQUESTS).await {
        assert_eq!(code, if is_forged(tag) { "bad_signature" } else { "done" });
    }
    stream.send(0, vec![good; MAX_BATCH_REQUESTS + 1]);
    assert_eq!(stream.responses.message().await.unwrap_err().code(), Code::InvalidArgument);
}

#[tokio::test]
async fn a_held_request_delays_neither_a_later_one_nor_a_probe() {
    let node = TestNode::start().await;
    node.mock.script(|request| (request.wait_ms() == 0).then(|| counted(0)));
    let mut stream = node.exchange().await.unwrap();
    stream.send(0, [encoded(&wait()), encoded(&read())]);
    assert_eq!(stream.codes(1).await, [(1, "done")].into());
    stream.send(0, []);
    assert_eq!(stream.responses.message().await.unwrap().unwrap().responses, []);

    // A client that has finished sending still gets what it is owed, and then the end.
    stream.batches = tokio::sync::mpsc::unbounded_channel().0;
    node.mock.release();
    assert_eq!(stream.codes(1).await, [(0, "done")].into());
    assert_eq!(stream.responses.message().await.unwrap(), None);
}

#[tokio::test]
async fn a_unary_failure_is_a_status_that_carries_its_evidence() {
    let node = TestNode::start().await;
    let stale = Failure::from(Refusal::Stale { named: 17, live: 18 });
    node.mock.always(Err(stale.clone()));
    let request: pb::Request = read().to_wire();
    let status = QuorateClient::new(node.channel().await).call(request).await.unwrap_err();
    assert_eq!(status.code(), Code::Aborted);
    assert_eq!(status.message(), "stale: names epoch 17, the committee is at 18");
    assert_eq!(status.metadata().get("quorate-code").unwrap(), "stale");
    let trailer = status.metadata().get_bin("quorate-response-bin").unwrap().to_bytes().unwrap();
    let response = Response::from_wire(pb::Response::decode(trailer).unwrap()).unwrap();
    assert_eq!(response.answer, Err(stale));
}

#[tokio::test]
async fn health_follows_the_backend() {
    let node = TestNode::start().await;
    let mut health = HealthClient::new(node.channel().await);
    let mut status =
        async || health.check(HealthCheckRequest::default()).await.unwrap().get_ref().status();
    assert_eq!((status().await, node.get("/readyz").await.status), (ServingStatus::Serving, 200));
    node.mock.hold();
    let stream = node.exchange().await.unwrap();
    stream.send(0, [encoded(&read())]);
    node.mock.until_seen(1).await;
    assert_eq!(
        (status().await, node.get("/readyz").await.status),
        (ServingStatus::NotServing, 503)
    );
    assert_eq!(node.get("/healthz").await.status, 200);
}

#[tokio::test]
async fn shutdown_finishes_requests_in_flight_and_cuts_waits_short() {
    let node = TestNode::start().await;
    node.mock.hold();
    let (mut voting, mut waiting) =
        (node.exchange().await.unwrap(), node.exchange().await.unwrap());
    voting.send(0, [encoded(&Request::Vote(vote()))]);
    waiting.send(0, [encoded(&wait())]);
    node.mock.until_seen(2).await;
    drop(node.stop);
    assert_eq!(waiting.responses.message().await.unwrap_err().code(), Code::Unavailable);
    node.mock.release();
    assert_eq!(voting.codes(1).await, [(0, "done")].into());
    assert_eq!(voting.responses.message().await.unwrap_err().code(), Code::Unavailable);
    drop((voting, waiting));
    node.stopped.await.unwrap();
}
