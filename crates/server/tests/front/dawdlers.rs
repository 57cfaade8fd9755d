//! Clients that connect, announce or ask, and then do nothing. None may cost another its turn.

use crate::fixtures::*;
use crate::mock::*;
use quorate_api::pb::quorate_client::QuorateClient;
use quorate_api::{MAX_MESSAGE_BYTES, Wire, pb};
use quorate_protocol::reply::Committees;
use quorate_protocol::*;
use quorate_server::ServerLimits;
use serde_json::{Value, json};
use std::{iter::repeat_n, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

/// Sends `body` of the `length` bytes that it announces. HTTP/1.0 keeps the reply in one piece.
async fn begin_post(node: &TestNode, path: &str, length: usize, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(node.address).await.unwrap();
    let head = format!("POST {path} HTTP/1.0\r\nHost: localhost\r\nContent-Type: application/json");
    let call = format!("{head}\r\nContent-Length: {length}\r\n\r\n{body}");
    socket.write_all(call.as_bytes()).await.unwrap();
    socket
}

async fn reply(mut socket: TcpStream) -> Value {
    let mut text = String::new();
    socket.read_to_string(&mut text).await.unwrap();
    serde_json::from_str(text.split_once("\r\n\r\n").unwrap().1).unwrap()
}

async fn gauge(node: &TestNode, name: &str) -> usize {
    let page = node.get("/metrics").await.body;
    page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

/// About 128 kB in memory, and 400 kB in JSON.
pub fn large() -> Answer {
    let epochs = vec![genesis().into(); 1000];
    Ok(Reply::Committees(Committees { epochs, next: None, unreachable: Vec::new() }.into()))
}

#[tokio::test]
async fn announcing_a_body_takes_no_room() {
    let node = TestNode::start().await;
    let mut idle = Vec::new();
    for _ in 0..40 {
        idle.push(begin_post(&node, "/v1/votes", MAX_MESSAGE_BYTES, "").await);
    }
    assert_eq!(node.post("/v1/votes", json!(vote())).await.status, 200);
}

#[tokio::test]
async fn an_unfinished_body_gives_way_to_a_later_one() {
    let node = TestNode::limited(ServerLimits { body_bytes: 1000, ..Default::default() }).await;
    let stalled = begin_post(&node, "/v1/votes", 1000, &" ".repeat(999)).await;
    while gauge(&node, "quorate_api_body_bytes").await < 999 {}
    assert_eq!(node.post("/v1/votes", json!(vote())).await.status, 200);
    assert_eq!(reply(stalled).await["code"], "not_admitted");

    let oversized: pb::Request = Request::Open(open(1000).into()).to_wire();
    let refused = QuorateClient::new(node.channel().await).call(oversized).await.unwrap_err();
    assert_eq!(refused.code(), Code::Unavailable, "gRPC has the same budget");
}

#[tokio::test]
async fn a_body_that_breaks_off_is_no_verdict_on_its_request() {
    let node = TestNode::start().await;
    let mut socket = begin_post(&node, "/v1/votes", 1000, "{").await;
    socket.shutdown().await.unwrap();
    assert_eq!(reply(socket).await["error"], "unknown");
}

#[tokio::test]
async fn an_idle_connection_gives_way_and_one_in_a_call_does_not() {
    let node = TestNode::limited(ServerLimits { connections: 3, ..Default::default() }).await;
    let mut stream = node.exchange().await.unwrap();
    let mut idle = Vec::new();
    for _ in 0..50 {
        idle.push(TcpStream::connect(node.address).await.unwrap());
    }
    assert_eq!(gauge(&node, "quorate_api_connections").await, 3);
    stream.send(0, [encoded(&read())]);
    assert_eq!(stream.codes(1).await, [(0, "done")].into());
}

#[tokio::test]
async fn a_large_reply_to_a_batch_is_encoded_only_as_it_is_read() {
    let node = TestNode::start().await;
    node.mock.always(large());
    let batch = json!(vec![json!({"vote": vote()}); 100]).to_string();
    let deaf = begin_post(&node, "/v1/batch", batch.len(), &batch).await;
    deaf.peek(&mut [0]).await.unwrap();
    assert!(gauge(&node, "quorate_api_unread_bytes").await > 0);

    let answers = reply(deaf).await;
    let epochs = |answer: &Value| answer["reply"]["epochs"].as_array().unwrap().len();
    assert!(answers.as_array().unwrap().iter().map(epochs).eq([1000; 100]));
    assert_eq!(gauge(&node, "quorate_api_unread_bytes").await, 0);
}

#[tokio::test]
async fn the_client_with_most_unread_replies_loses_them() {
    let node = TestNode::limited(ServerLimits { reply_bytes: 1 << 20, ..Default::default() }).await;
    node.mock.always(large());
    let (mut greedy, mut modest) = (node.exchange().await.unwrap(), node.exchange().await.unwrap());
    modest.send(0, repeat_n(encoded(&read()), 2));
    greedy.send(0, repeat_n(encoded(&read()), 100));
    assert_eq!(greedy.responses.message().await.unwrap_err().code(), Code::Unavailable);
    assert_eq!(modest.codes(2).await, [(0, "done"), (1, "done")].into());

    let answers = node.post("/v1/batch", json!(vec![json!({"vote": vote()}); 100])).await.json();
    assert_eq!(answers[99]["error"], "unknown");
    assert_eq!(gauge(&node, "quorate_api_unread_bytes").await, 0);
}

#[tokio::test]
async fn a_call_is_never_queued_behind_the_waits_on_its_connection() {
    let node = TestNode::start().await;
    node.mock.script(|request| (request.wait_ms() == 0).then(|| counted(0)));
    let client = QuorateClient::new(node.channel().await);
    let call = |request: Request| {
        let (mut client, request): (_, pb::Request) = (client.clone(), request.to_wire());
        tokio::spawn(async move { client.call(request).await.map(drop).map_err(|it| it.code()) })
    };
    for (waits, answer) in [(300, Ok(())), (4096, Err(Code::Unavailable))] {
        let before = node.mock.seen().iter().filter(|request| **request == wait()).count();
        let seen = node.mock.seen().len();
        // One at a time: a burst is a backlog on a slow machine, and the node sheds part of that.
        for nth in 1..=waits - before {
            tokio::select! {
                ended = call(wait()) => panic!("wait {} ended: {ended:?}", before + nth),
                () = node.mock.until_seen(seen + nth) => {}
            }
        }
        assert_eq!(call(read()).await.unwrap(), answer);
    }
}

#[tokio::test]
async fn a_health_watch_outlasts_the_idle_timeout() {
    let node = TestNode::start().await;
    let mut health = HealthClient::new(node.channel().await);
    let mut watch = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let serving = watch.message().await.unwrap();
    tokio::time::pause();
    // In steps, so that each ping is answered before the clock moves far.
    for _ in 0..200 {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
    node.mock.hold();
    let stream = node.exchange().await.unwrap();
    stream.send(0, [encoded(&read())]);
    assert_ne!(watch.message().await.unwrap().unwrap(), serving.unwrap());
}
