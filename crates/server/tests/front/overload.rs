use crate::fixtures::*;
use crate::mock::*;
use quorate_protocol::reply::Committees;
use quorate_protocol::*;
use quorate_server::ServerLimits;
use std::iter::repeat_n;
use tonic::Code;

pub async fn holding_at_most(in_flight: u32) -> TestNode {
    let node =
        TestNode::limited(ServerLimits { in_flight, waiting: 2, ..Default::default() }).await;
    node.mock.hold();
    node
}

/// A read that a stop needs would pass a full node, once its connection is a tenth of a second old.
pub fn read_for_no_stop() -> Request {
    Request::Founding { committee: treasury() }
}

/// Sends `count` copies on a stream of their own, and returns how many were not shed.
pub async fn admitted(node: &TestNode, request: Request, count: usize) -> usize {
    admitted_on(node, node.exchange().await.unwrap(), request, count).await
}

pub async fn admitted_on(
    node: &TestNode,
    mut stream: Exchange,
    request: Request,
    count: usize,
) -> usize {
    let before = node.mock.seen().len();
    // What is shed is answered in order, so the malformed one's answer comes last.
    stream.send(0, repeat_n(encoded(&request), count).chain([Default::default()]));
    let codes = stream.codes(1).await;
    let busy = codes.values().filter(|code| **code == "not_admitted").count();
    assert_eq!(codes.len(), busy + 1, "{codes:?}");
    node.mock.until_seen(before + count - busy).await;
    count - busy
}

#[tokio::test]
async fn opens_are_shed_first_and_governance_last() {
    let node = holding_at_most(40).await;
    assert_eq!(admitted(&node, Request::Open(open(0).into()), 50).await, 10);
    assert_eq!(admitted(&node, Request::Vote(vote()), 50).await, 20);
    assert_eq!(admitted(&node, read_for_no_stop(), 50).await, 0);
    assert_eq!(admitted(&node, Request::Vote(forged_vote()), 50).await, 0, "shed unverified");
    assert_eq!(admitted(&node, Request::Propose(proposal(&genesis()).into()), 50).await, 10);
    assert_eq!(admitted(&node, wait(), 50).await, 2, "waits are counted apart");

    node.mock.release();
    assert_eq!(admitted(&node, Request::Open(open(0).into()), 50).await, 10);
}

#[tokio::test]
async fn one_stream_cannot_take_all_the_room() {
    let node = holding_at_most(40).await;
    assert_eq!(admitted(&node, Request::Vote(vote()), 50).await, 20);
    assert_eq!(admitted(&node, Request::Vote(vote()), 50).await, 10);
}

#[tokio::test]
async fn idle_polls_keep_out_no_page_and_no_other_poll() {
    let node = TestNode::limited(ServerLimits { waiting: 4800, ..Default::default() }).await;
    node.mock.hold();
    assert_eq!(admitted(&node, wait(), 4800).await, 3600);
    assert_eq!(admitted(&node, wait(), 1200).await, 1023);
    let chain =
        Request::Chain { committee: genesis().committee(), from: 1, limit: 100, times: false };
    assert_eq!(admitted(&node, chain, 1).await, 1);
    assert_eq!(admitted(&node, wait(), 1).await, 1);
    let parked = node.mock.seen().iter().filter(|it| it.wait_ms() > 0).count();
    assert_eq!(parked, 3600, "the others are answered at once");
}

#[tokio::test]
async fn a_poll_that_may_not_wait_cannot_be_repeated_in_a_busy_loop() {
    let node = TestNode::limited(ServerLimits { waiting: 4800, ..Default::default() }).await;
    node.mock.script(|request| (request.wait_ms() == 0).then(|| counted(0)));
    assert_eq!(admitted(&node, wait(), 3600).await, 3600);
    let poll = format!("GET /v1/committees/{}/decisions/{}?wait_ms=30000", treasury(), Id::ZERO);
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 2 {
        assert_eq!(node.http(&poll, &["Host: localhost"], "").await.status, 200);
    }
    let polls = node.mock.seen().iter().filter(|it| it.wait_ms() == 0).count();
    assert!(polls <= 4, "{polls} polls in two seconds");
}

#[tokio::test]
async fn large_payloads_count_by_their_size() {
    let node = holding_at_most(400).await;
    assert_eq!(admitted(&node, Request::Open(open(MAX_PAYLOAD_BYTES).into()), 10).await, 2);
}

#[tokio::test]
async fn a_backend_that_starts_afresh_frees_its_room_and_ends_its_streams() {
    let node = holding_at_most(40).await;
    let mut stream = node.exchange().await.unwrap();
    stream.send(0, repeat_n(encoded(&read()), 20));
    node.mock.until_seen(20).await;
    node.mock.responder.abandon();
    assert_eq!(stream.responses.message().await.unwrap_err().code(), Code::Unavailable);
    node.mock.release();
    assert_eq!(admitted(&node, Request::Open(open(0).into()), 50).await, 10);
}

#[tokio::test]
async fn a_client_that_stops_reading_is_not_read_from_and_holds_nobody_up() {
    const SENT: u32 = 2000;
    let node = TestNode::start().await;
    let page =
        Committees { epochs: vec![genesis().into(); 1000], next: None, unreachable: Vec::new() };
    node.mock.always(Ok(Reply::Committees(page.into())));
    let deaf = node.exchange().await.unwrap();
    let mut other = node.exchange().await.unwrap();
    for tag in 0..SENT {
        deaf.send(tag, [encoded(&Request::Fleet)]);
        if tag.is_multiple_of(20) {
            other.send(tag, [encoded(&read())]);
            assert_eq!(other.codes(1).await, [(tag, "done")].into());
        }
    }
    let taken = node.mock.seen().iter().filter(|request| **request == Request::Fleet).count();
    assert!(taken < SENT as usize / 4, "{taken} requests were read");
}

#[tokio::test]
async fn streams_and_body_bytes_have_a_ceiling() {
    let node =
        TestNode::limited(ServerLimits { streams: 1, body_bytes: 10, ..Default::default() }).await;
    let _first = node.exchange().await.unwrap();
    assert_eq!(node.exchange().await.err().unwrap().code(), Code::Unavailable);
    assert_eq!(node.post("/v1/batch", "[]").await.status, 200);
    assert_eq!(
        node.post("/v1/batch", "[          ]").await.failure(),
        (503, "not_admitted".into())
    );
}

#[tokio::test(start_paused = true)]
async fn a_silent_connection_loses_its_place() {
    use tokio::io::AsyncReadExt;
    let node = TestNode::limited(ServerLimits { connections: 1, ..Default::default() }).await;
    let mut silent = tokio::net::TcpStream::connect(node.address).await.unwrap();
    assert_eq!(silent.read(&mut [0]).await.unwrap(), 0);
    tokio::time::resume();
    assert_eq!(node.get("/healthz").await.status, 200);
}

#[tokio::test]
async fn a_backend_that_stands_still_loses_even_the_clients_that_only_wait() {
    let node = TestNode::with(Setup { fronts: 1, ..Setup::default() }).await.unwrap();
    node.mock.hold();
    let mut waiting = node.exchange().await.unwrap();
    waiting.send(0, [encoded(&wait())]);
    node.mock.until_seen(1).await;
    *node.mock.last_step.lock().unwrap() = Some(std::time::Instant::now());
    assert_eq!(waiting.responses.message().await.unwrap_err().code(), Code::Unavailable);

    node.mock.always(counted(0).answer);
    let mut stream = node.exchange().await.unwrap();
    stream.send(0, [encoded(&wait())]);
    assert_eq!(stream.codes(1).await, [(0, "not_admitted")].into());
    *node.mock.last_step.lock().unwrap() = None;
    while {
        stream.send(0, [encoded(&read())]);
        stream.codes(1).await != [(0, "done")].into()
    } {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn only_a_starved_node_sends_its_backlog_elsewhere() {
    for is_starved in [false, true] {
        let node = TestNode::start().await;
        node.pressure.note_starvation(is_starved);
        node.mock.script(|_| {
            std::thread::sleep(std::time::Duration::from_micros(200));
            Some(counted(0))
        });
        let mut stream = node.exchange().await.unwrap();
        stream.send(0, repeat_n(encoded(&Request::Vote(vote())), 300));
        let codes = stream.codes(300).await;
        let sent_away = codes.values().filter(|code| **code == "not_admitted").count();
        assert_eq!((sent_away > 0, sent_away + node.mock.seen().len()), (is_starved, 300));
    }
}
