//! A server on several threads of its own, which rest between the backend's beats.

use crate::credentials::{all_with, security, token};
use crate::dawdlers::large;
use crate::fixtures::*;
use crate::mock::*;
use crate::overload::admitted_on;
use quorate_protocol::*;
use quorate_server::{Beat, ServerLimits};
use serde_json::json;
use std::collections::HashSet;
use std::iter::repeat_n;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tonic::Code;

const FRONTS: usize = 3;

/// It is told of one seal only, as by a backend that then hangs.
async fn beating(setup: Setup) -> TestNode {
    let node = TestNode::with(Setup { fronts: FRONTS, ..setup }).await.unwrap();
    let beat = Beat { seal: Instant::now(), period: Duration::from_millis(5) };
    node.mock.responder.fronts().set_beat(Some(beat));
    node
}

/// On a fresh node, each lands on a front of its own.
async fn streams(node: &TestNode) -> Vec<Exchange> {
    let mut streams = Vec::new();
    for _ in 0..FRONTS {
        streams.push(node.exchange().await.unwrap());
    }
    streams
}

#[tokio::test]
async fn each_front_answers_its_own_clients_whether_or_not_the_backend_beats() {
    let (node, threads) = (beating(Setup::default()).await, Arc::new(Mutex::new(HashSet::new())));
    let submitters = threads.clone();
    node.mock.script(move |_| {
        submitters.lock().unwrap().insert(std::thread::current().id());
        None
    });
    let mut streams = streams(&node).await;
    let votes = [vote(), forged_vote(), vote()];
    for round in 1..=2 {
        for (tag, stream) in (0..).step_by(10).zip(&streams) {
            stream.send(tag, votes.iter().map(|vote| encoded(&Request::Vote(vote.clone()))));
        }
        let release = async {
            node.mock.until_seen(round * 2 * (FRONTS + 1)).await;
            node.mock.release();
        };
        let batch = json!(votes.each_ref().map(|vote| json!({"vote": vote})));
        let answers = tokio::join!(node.post("/v1/batch", batch), release).0.json();
        let codes = [0, 1, 2].map(|nth| answers[nth]["code"].as_str());
        assert_eq!(codes, [None, Some("bad_signature"), None], "{answers}");
        for (tag, stream) in (0..).step_by(10).zip(&mut streams) {
            let expected = [(tag, "done"), (tag + 1, "bad_signature"), (tag + 2, "done")];
            assert_eq!(stream.codes(3).await, expected.into());
        }
        node.mock.responder.fronts().set_beat(None);
    }
    assert_eq!(threads.lock().unwrap().len(), FRONTS);
}

#[tokio::test]
async fn the_fronts_share_one_room_for_requests_and_a_fresh_backend_frees_all_of_it() {
    let limits = ServerLimits { in_flight: 40, ..Default::default() };
    let node = beating(Setup { limits, ..Setup::default() }).await;
    node.mock.hold();
    let mut waiting = streams(&node).await;
    waiting.iter().for_each(|stream| stream.send(0, repeat_n(encoded(&read()), 9)));
    node.mock.until_seen(9 * FRONTS).await;
    let approval = || Request::Vote(vote());
    assert_eq!(admitted_on(&node, node.exchange().await.unwrap(), approval(), 50).await, 3);

    node.mock.responder.abandon();
    node.mock.release();
    for stream in &mut waiting {
        assert_eq!(stream.responses.message().await.unwrap_err().code(), Code::Unavailable);
    }
    assert_eq!(admitted_on(&node, node.exchange().await.unwrap(), approval(), 50).await, 20);
}

#[tokio::test]
async fn replies_that_pass_the_limit_on_one_front_cost_the_hoarder_on_another() {
    let tenants = json!({"greedy": all_with(json!({})), "modest": all_with(json!({}))});
    // Either client's replies fit, and both do not, whatever a socket takes of them.
    let limits = ServerLimits { reply_bytes: 26 << 20, ..Default::default() };
    let node = beating(Setup { security: security(tenants), limits, ..Setup::default() }).await;
    let bearer = |name| format!("Authorization: Bearer {}", token(name));
    let unread = async || -> usize {
        let page = node.http("GET /metrics", &[&bearer("modest")], "").await.body;
        let sample = |line: &str| line.strip_prefix("quorate_api_unread_bytes ")?.parse().ok();
        page.lines().find_map(sample).unwrap()
    };
    node.mock.always(large());
    let mut deaf = TcpStream::connect(node.address).await.unwrap();
    let body = json!(vec![json!({"vote": vote()}); 200]).to_string();
    let head = format!(
        "POST /v1/batch HTTP/1.0\r\n{}\r\nContent-Type: application/json",
        bearer("greedy")
    );
    let call = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    deaf.write_all(call.as_bytes()).await.unwrap();
    deaf.peek(&mut [0]).await.unwrap();
    let mut modest = node.exchange_as(&token("modest")).await.unwrap();
    assert!(unread().await > 16 << 20);

    node.mock.hold();
    modest.send(0, repeat_n(encoded(&read()), 100));
    node.mock.until_seen(300).await;
    node.mock.release_with(large());
    assert!(modest.codes(100).await.values().all(|code| *code == "done"));
    assert_eq!(unread().await, 0);
}

/// The first slice of votes keeps its front, with the others queued behind it, until the result is dropped.
async fn stall_votes(node: &TestNode, stream: &Exchange) -> mpsc::Sender<()> {
    let ((stuck, is_stuck), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
    node.mock.script(move |_| {
        let _ = (stuck.send(()), resumed.recv_timeout(Duration::from_secs(10)));
        Some(counted(0))
    });
    stream.send(0, repeat_n(encoded(&Request::Vote(vote())), 300));
    while is_stuck.try_recv().is_err() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    resume
}

#[tokio::test]
async fn nothing_is_shed_for_one_long_wait() {
    let node = beating(Setup::default()).await;
    let mut streams = streams(&node).await;
    let resume = stall_votes(&node, &streams[0]).await;
    tokio::time::sleep(Duration::from_millis(160)).await;
    streams[1].send(0, [encoded(&Request::Open(open(0).into()))]);
    tokio::time::sleep(Duration::from_millis(160)).await;
    drop(resume);
    assert_eq!(streams[1].codes(1).await, [(0, "done")].into());
}

#[tokio::test]
async fn opens_are_shed_for_the_votes_that_wait_on_another_front() {
    let node = beating(Setup::default()).await;
    let mut streams = streams(&node).await;
    let resume = stall_votes(&node, &streams[0]).await;
    // Each batch lets the other front see that the backlog still stands. These are malformed, and queue nothing.
    for _ in 0..6 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        streams[1].send(0, [Default::default()]);
        streams[1].codes(1).await;
    }
    let open = || [encoded(&Request::Open(open(0).into()))];
    streams[1].send(0, open());
    let answer = tokio::time::timeout(Duration::from_secs(9), streams[1].codes(1)).await;
    drop(resume);
    assert_eq!(answer, Ok([(0, "not_admitted")].into()));
    assert!(streams[0].codes(300).await.values().all(|code| *code == "done"));
    streams[1].send(1, open());
    assert_eq!(streams[1].codes(1).await, [(1, "done")].into());
}

#[tokio::test]
async fn a_stop_reaches_every_front_and_lets_each_finish() {
    let node = beating(Setup::default()).await;
    node.mock.hold();
    let mut streams = streams(&node).await;
    streams[0].send(0, [encoded(&wait())]);
    streams[1..].iter().for_each(|stream| stream.send(0, [encoded(&Request::Vote(vote()))]));
    node.mock.until_seen(FRONTS).await;
    drop(node.stop);
    assert_eq!(streams[0].responses.message().await.unwrap_err().code(), Code::Unavailable);
    node.mock.release();
    for stream in &mut streams[1..] {
        assert_eq!(stream.codes(1).await, [(0, "done")].into());
        assert_eq!(stream.responses.message().await.unwrap_err().code(), Code::Unavailable);
    }
    drop(streams);
    node.stopped.await.unwrap();
}
