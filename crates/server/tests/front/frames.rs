//! HTTP/2 frame by frame: what a client makes a node hold is charged, with a token or without.

use crate::cluster::Cluster;
use crate::credentials::{stop_time, token, two_tenants};
use crate::fixtures::*;
use crate::mock::*;
use prost::Message;
use quorate_api::pb::{self, quorate_client::QuorateClient};
use quorate_protocol::{Reply, Request, Response};
use quorate_server::ServerLimits;
use std::io;
use std::iter::repeat_n;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const EXCHANGE: &str = "/quorate.v1.Quorate/Exchange";

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

/// Starts the `nth` call of a connection, with the token of `name`.
fn head(nth: u32, path: &str, content_type: &str, name: &str) -> Vec<u8> {
    let header = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let headers = [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", path),
        ("content-type", content_type),
        ("authorization", &format!("Bearer {}", token(name))),
    ];
    frame(HEADERS, 4, 2 * nth + 1, &headers.map(header).concat())
}

fn exchange(nth: u32, name: &str) -> Vec<u8> {
    head(nth, EXCHANGE, "application/grpc", name)
}

fn message(batch: &pb::RequestBatch) -> Vec<u8> {
    [&[0][..], &(batch.encoded_len() as u32).to_be_bytes(), &batch.encode_to_vec()].concat()
}

/// It gives its calls no room for replies.
struct Raw(TcpStream);

impl Raw {
    async fn connect(node: &TestNode) -> Self {
        let mut raw = Self(TcpStream::connect(node.address).await.unwrap());
        let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
        raw.0
            .write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &no_window[..]].concat())
            .await
            .unwrap();
        raw.next(WINDOW_UPDATE).await.unwrap();
        raw.send(&frame(SETTINGS, 1, 0, &[])).await.unwrap();
        raw
    }

    /// Returns once the node has read them, or has closed the connection.
    async fn send(&mut self, frames: &[u8]) -> io::Result<()> {
        self.0.write_all(&[frames, &frame(PING, 0, 0, &[0; 8])].concat()).await?;
        self.next(PING).await.map(drop)
    }

    async fn next(&mut self, kind: u8) -> io::Result<Vec<u8>> {
        loop {
            let mut head = [0; 9];
            self.0.read_exact(&mut head).await?;
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.0.read_exact(&mut body).await?;
            match head[3] {
                GO_AWAY => return Err(io::Error::other(String::from_utf8_lossy(&body))),
                found if found == kind => return Ok(body),
                _ => {}
            }
        }
    }
}

async fn gauge(node: &TestNode, name: &str) -> usize {
    let bearer = format!("Authorization: Bearer {}", token("modest"));
    let page = node.http("GET /metrics", &[&bearer], "").await.body;
    page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[tokio::test]
async fn calls_without_a_token_are_charged_and_their_connection_gives_way() {
    let unfinished_check = ("/grpc.health.v1.Health/Check", "application/grpc");
    for (path, kind) in [unfinished_check, ("/v1/unread-denial", "application/json")] {
        let node = two_tenants(ServerLimits { buffer_bytes: 8 << 20, ..Default::default() }).await;
        let mut modest = node.exchange_as(&token("modest")).await.unwrap();
        let mut stranger = Raw::connect(&node).await;
        let calls = |range: std::ops::Range<u32>| {
            Vec::from_iter(range.flat_map(|nth| head(nth, path, kind, "nobody")))
        };
        stranger.send(&calls(0..100)).await.unwrap();
        assert!(gauge(&node, "quorate_api_buffer_bytes").await >= 100 * 4096, "{path}");
        assert!(stranger.send(&calls(100..4000)).await.is_err(), "{path}");
        modest.send(0, [encoded(&read())]);
        assert_eq!(modest.codes(1).await, [(0, "done")].into());
    }
}

#[tokio::test]
async fn refusals_at_the_door_count_as_unread_replies() {
    let node = TestNode::limited(ServerLimits { reply_bytes: 1 << 19, ..Default::default() }).await;
    let mut stream = node.exchange().await.unwrap();
    stream.send(0, repeat_n(Default::default(), 100));
    assert!(stream.codes(100).await.values().all(|code| *code == "invalid"));
    stream.send(0, repeat_n(Default::default(), 8192));
    assert_eq!(stream.responses.message().await.unwrap_err().code(), Code::Unavailable);
}

/// After `abuse`, one more read of the socket is free, and the next waits.
async fn is_waste(abuse: impl AsyncFnOnce(&mut Exchange)) {
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
    let ticking = stop_time();
    abuse(&mut greedy).await;
    let mut modest = node.exchange_as(&token("modest")).await.unwrap();
    greedy.send(0, [encoded(&read())]);
    greedy.codes(1).await;
    greedy.send(0, [encoded(&read())]);
    for _ in 0..20 {
        modest.send(0, [encoded(&read())]);
        modest.codes(1).await;
    }
    assert_eq!(node.mock.seen().iter().filter(|it| **it == read()).count(), 21);
    ticking.abort();
    tokio::time::resume();
    assert_eq!(greedy.codes(1).await, [(0, "done")].into());
}

#[tokio::test]
async fn a_large_malformed_request_is_waste_by_its_size() {
    is_waste(async |greedy| {
        for _ in 0..5 {
            greedy.send(0, [vec![0; 2 << 20].into()]);
            assert_eq!(greedy.codes(1).await, [(0, "invalid")].into());
        }
    })
    .await;
}

#[tokio::test]
async fn empty_batches_that_come_together_get_one_sign_of_life() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut raw = Raw::connect(&node).await;
    let request = pb::TaggedRequest { tag: 7, request: encoded(&read()) };
    let last = message(&pb::RequestBatch { requests: vec![request] });
    let batches = [message(&Default::default()).repeat(3000), last].concat();
    raw.send(&[exchange(0, "greedy"), frame(DATA, 0, 1, &batches)].concat()).await.unwrap();
    raw.0.write_all(&frame(WINDOW_UPDATE, 0, 1, &65_000_u32.to_be_bytes())).await.unwrap();
    let mut replies = Vec::new();
    while !replies.windows(2).any(|it| it == [8, 7]) {
        replies.extend(raw.next(DATA).await.unwrap());
    }
    assert!(replies.len() < 3000 / 100 * 5 + 30, "{} bytes of replies", replies.len());
}

#[tokio::test]
async fn calls_that_are_cancelled_together_leave_their_connection_open() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut raw = Raw::connect(&node).await;
    raw.send(&exchange(0, "modest")).await.unwrap();
    let cancel = 8_u32.to_be_bytes();
    let cancelled = |nth| [exchange(nth, "modest"), frame(RESET, 0, 2 * nth + 1, &cancel)].concat();
    raw.send(&Vec::from_iter((1..4096).flat_map(cancelled))).await.unwrap();
}

#[tokio::test]
async fn a_slow_reader_may_fill_its_window_with_small_messages_and_loses_none() {
    const SENT: usize = 50_000;
    let node = two_tenants(ServerLimits::default()).await;
    let mut raw = Raw::connect(&node).await;
    let request = pb::TaggedRequest { tag: 7, request: encoded(&read()) };
    let one = frame(DATA, 0, 1, &message(&pb::RequestBatch { requests: vec![request] }));
    raw.send(&[exchange(0, "modest"), one.clone()].concat()).await.unwrap();
    node.mock.until_seen(1).await;
    raw.send(&one.repeat(SENT - 1)).await.unwrap();
    assert!(node.mock.seen().len() < SENT / 2);
    assert!(gauge(&node, "quorate_api_buffer_bytes").await > SENT / 2 * 20);

    let room = |stream| frame(WINDOW_UPDATE, 0, stream, &(1_u32 << 30).to_be_bytes());
    raw.0.write_all(&[room(0), room(1)].concat()).await.unwrap();
    let reading = async { while raw.next(DATA).await.is_ok() {} };
    let all_entered = async {
        let name = "quorate_credential_requests_total{credential=\"modest\"}";
        while gauge(&node, name).await < SENT {}
    };
    tokio::select! {
        () = reading => panic!("the connection has closed"),
        () = all_entered => {}
    }
}

#[tokio::test]
async fn the_keys_of_an_inbox_are_charged_to_its_connection() {
    let (node, map) = (two_tenants(ServerLimits::default()).await, Cluster::of(1).await.map);
    let map = Response { answer: Ok(Reply::Network(map.into())), served_by: 0 };
    node.mock.script(move |request| (*request == Request::Network).then(|| map.clone()));
    let keys = (0..5000_u32).map(|nth| nth.to_le_bytes().repeat(8).into()).collect();
    let mut query = tonic::Request::new(pb::InboxQuery { keys, ..Default::default() });
    let bearer = format!("Bearer {}", token("greedy")).parse().unwrap();
    query.metadata_mut().insert("authorization", bearer);
    let _inbox = QuorateClient::new(node.channel().await).inbox(query).await.unwrap();
    assert!(gauge(&node, "quorate_api_buffer_bytes").await > 5000 * 256);
}
