//! Named credentials: what each may do, and that none pays for another.

use crate::fixtures::*;
use crate::mock::*;
use crate::overload::admitted_on;
use quorate_protocol::reply::Committees;
use quorate_protocol::*;
use quorate_server::{Security, ServerLimits, SetupError};
use serde_json::{Value, json};
use std::iter::repeat_n;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::Code;

pub fn token(name: &str) -> String {
    format!("{name}-0123456789abcdef")
}

/// Gives each credential the token of its name, unless it has some.
pub fn security(mut named: Value) -> Security {
    for (name, terms) in named.as_object_mut().unwrap() {
        terms.as_object_mut().unwrap().entry("tokens").or_insert(json!([token(name)]));
    }
    Security { named: serde_json::from_value(named).unwrap(), ..Security::default() }
}

pub fn all_with(quota: Value) -> Value {
    json!({"read": ["*"], "write": ["*"], "found": ["*"], "metrics": true, "quota": quota})
}

pub async fn start(named: Value, limits: ServerLimits) -> TestNode {
    TestNode::with(Setup { security: security(named), limits, ..Setup::default() }).await.unwrap()
}

pub async fn two_tenants(limits: ServerLimits) -> TestNode {
    start(json!({"greedy": all_with(json!({})), "modest": all_with(json!({}))}), limits).await
}

async fn stream(node: &TestNode, name: &str) -> Exchange {
    node.exchange_as(&token(name)).await.unwrap()
}

async fn codes(node: &TestNode, name: &str, requests: &[Request]) -> Vec<&'static str> {
    let mut stream = stream(node, name).await;
    stream.send(0, requests.iter().map(encoded));
    stream.codes(requests.len()).await.into_values().collect()
}

async fn get(node: &TestNode, name: &str, path: &str) -> Page {
    let authorization = format!("Authorization: Bearer {}", token(name));
    node.http(&format!("GET {path}"), &["Host: localhost", &authorization], "").await
}

pub async fn gauge(node: &TestNode, family: &str, name: &str) -> usize {
    let sample = format!("quorate_credential_{family}{{credential=\"{name}\"}} ");
    let page = get(node, "modest", "/metrics").await.body;
    page.lines().find_map(|line| line.strip_prefix(&sample)?.parse().ok()).unwrap()
}

#[tokio::test]
async fn each_scope_opens_its_own_requests_and_no_others() {
    let named = json!({
        "reader": {"read": ["trea*"]},
        "writer": {"write": ["other-", "treasury*"]},
        "founder": {"found": ["t*"]},
        "neighbour": {"read": ["treasury-", "treas"], "write": ["u*", "t"], "found": ["s*", "t"]},
        "operator": {"read": ["fleet"]},
        "scraper": {"metrics": true},
    });
    let node = start(named, ServerLimits::default()).await;
    let (committee, topic, id) = (treasury(), Topic::Committee(treasury()), Id::ZERO);
    let reads = [
        read(),
        wait(),
        Request::Chain { committee, from: 1, limit: 1, times: false },
        Request::Certificate { committee, id, generation_id: None, times: false },
        Request::Pending { topic, after: None, limit: 1 },
        Request::History { committee, after: None, limit: 1 },
        Request::Events { topic, after: None, wait_ms: 0 },
    ];
    let writes = [
        Request::Vote(vote()),
        Request::Open(open(0).into()),
        Request::Propose(proposal(&genesis()).into()),
    ];
    let groups: [(&[Request], &str); 5] = [
        (&reads, "reader"),
        (&writes, "writer"),
        (&[found("treasury")], "founder"),
        (&[Request::Fleet], "operator"),
        (&[Request::Network, Request::ROSTER], "reader writer founder neighbour operator"),
    ];
    for name in ["reader", "writer", "founder", "neighbour", "operator", "scraper"] {
        for (requests, allowed) in groups {
            let (before, is_allowed) = (node.mock.seen().len(), allowed.contains(name));
            let code = if is_allowed { "done" } else { "forbidden" };
            assert_eq!(codes(&node, name, requests).await, vec![code; requests.len()], "{name}");
            assert_eq!(node.mock.seen().len() > before, is_allowed, "only what is allowed goes on");
        }
        let status = get(&node, name, "/metrics").await.status;
        assert_eq!(status, if name == "scraper" { 200 } else { 403 });
    }
    let page = get(&node, "neighbour", "/v1/committees/treasury").await;
    assert_eq!(page.failure(), (403, "forbidden".into()));
    assert_eq!(page.json()["message"], "credential `neighbour` may not read committee `treasury`");
}

#[tokio::test]
async fn a_quota_is_named_and_spares_governance_and_other_credentials() {
    let quota = json!({"requests_per_s": 3, "foundings_per_day": 1});
    let named = json!({"greedy": all_with(quota), "modest": all_with(json!({}))});
    let node = start(named.clone(), ServerLimits::default()).await;
    let propose = Request::Propose(proposal(&genesis()).into());
    let got = codes(&node, "greedy", &[found("a"), found("b"), read(), read(), propose]).await;
    assert_eq!(got, ["done", "limit_reached", "done", "limit_reached", "done"]);
    assert_eq!(codes(&node, "modest", &["a", "b", "c", "d", "e"].map(found)).await, ["done"; 5]);

    let mut raised = named;
    raised["greedy"]["quota"]["requests_per_s"] = 1_000_000.into();
    node.credentials.replace(&security(raised)).unwrap();
    let headers =
        [&*format!("Authorization: Bearer {}", token("greedy")), "Content-Type: application/json"];
    let Request::Found(link) = found("b") else { unreachable!() };
    let refusal = loop {
        let page =
            node.http("POST /v1/committees", &headers, &json!(link).to_string()).await.json();
        if page["details"]["name"] != "requests_per_s" {
            break page;
        }
    };
    let details = json!({"name": "foundings_per_day", "limit": 1, "whose": "credential `greedy`"});
    assert_eq!(refusal["details"], details, "a reload forgives nothing");
}

#[tokio::test]
async fn quotas_bound_memory_and_connections() {
    let quota = json!({"memory_mib": 1, "connections": 1});
    let named = json!({"greedy": all_with(quota), "modest": all_with(json!({}))});
    let node = start(named, ServerLimits::default()).await;
    node.mock.hold();
    let mut greedy = stream(&node, "greedy").await;
    greedy.send(0, repeat_n(encoded(&wait()), 1000));
    let refused = greedy.codes(1).await;
    assert!(refused.values().all(|code| *code == "limit_reached"));
    assert!((400..600).contains(&refused.len()), "a wait counts 2 KiB: {}", refused.len());
    let newcomer = stream(&node, "greedy").await;
    assert!(greedy.responses.message().await.is_err(), "the first connection is still open");
    assert_eq!(gauge(&node, "connections", "greedy").await, 1);

    drop((greedy, newcomer));
    node.mock.until_seen(1000 - refused.len()).await;
    node.mock.release();
    while gauge(&node, "bytes", "greedy").await + gauge(&node, "connections", "greedy").await > 0 {}
}

#[tokio::test]
async fn a_quota_of_connections_closes_none_that_a_proxy_shares_with_another_tenant() {
    let named =
        json!({"greedy": all_with(json!({"connections": 1})), "modest": all_with(json!({}))});
    let node = start(named, ServerLimits::default()).await;
    let proxy = node.channel().await;
    let mut modest = TestNode::exchange_on(proxy.clone(), &token("modest")).await.unwrap();
    let _greedy = TestNode::exchange_on(proxy, &token("greedy")).await.unwrap();
    let (mut first, _second) = (stream(&node, "greedy").await, stream(&node, "greedy").await);
    assert!(first.responses.message().await.is_err(), "the quota no longer holds");
    modest.send(0, [encoded(&Request::Vote(vote()))]);
    assert_eq!(modest.codes(1).await[&0], "done");
}

#[tokio::test]
async fn a_credential_under_its_fair_share_finds_room_on_a_full_node() {
    let node = two_tenants(ServerLimits { in_flight: 40, waiting: 8, ..Default::default() }).await;
    node.mock.hold();
    let admitted =
        async |name, request| admitted_on(&node, stream(&node, name).await, request, 50).await;
    let (open, propose) =
        (Request::Open(open(0).into()), Request::Propose(proposal(&genesis()).into()));
    assert_eq!(admitted("greedy", propose.clone()).await, 40);
    assert_eq!(admitted("greedy", wait()).await, 8);
    assert_eq!(admitted("modest", open.clone()).await, 5);
    assert_eq!(admitted("modest", wait()).await, 4);
    assert!(admitted("modest", propose.clone()).await >= 15);
    assert_eq!(admitted("greedy", open).await + admitted("greedy", propose).await, 0);
}

#[tokio::test]
async fn busy_connections_and_streams_give_way_to_another_credential() {
    crowd_out(ServerLimits { connections: 16, ..Default::default() }).await;
    crowd_out(ServerLimits { streams: 16, ..Default::default() }).await;
}

async fn crowd_out(limits: ServerLimits) {
    let node = two_tenants(limits).await;
    let mut modest = vec![stream(&node, "modest").await];
    let mut greedy = Vec::new();
    for _ in 0..40 {
        greedy.push(node.exchange_as(&token("greedy")).await);
    }
    for _ in 0..4 {
        modest.push(stream(&node, "modest").await);
    }
    for mut stream in modest {
        stream.send(0, [encoded(&read())]);
        assert_eq!(stream.codes(1).await, [(0, "done")].into());
    }
}

#[tokio::test]
async fn many_small_hoards_of_replies_do_not_cost_another_credential_its_larger_one() {
    let node = two_tenants(ServerLimits { reply_bytes: 4 << 20, ..Default::default() }).await;
    let page =
        Committees { epochs: vec![genesis().into(); 1000], next: None, unreachable: Vec::new() };
    node.mock.hold();
    let mut streams = Vec::new();
    for (name, count) in [("modest", 8)].into_iter().chain([("greedy", 4); 12]) {
        streams.push(stream(&node, name).await);
        streams.last().unwrap().send(0, repeat_n(encoded(&read()), count));
    }
    node.mock.until_seen(8 + 4 * 12).await;
    node.mock.release_with(Ok(Reply::Committees(page.into())));
    assert!(streams[0].codes(8).await.values().all(|code| *code == "done"));
    let mut ended = 0;
    for stream in &mut streams[1..] {
        ended += usize::from(stream.responses.message().await.is_err());
    }
    assert!(ended >= 6, "{ended}");
}

/// Stopped time passes only when everything waits for it, and the task that this returns never does.
pub fn stop_time() -> tokio::task::JoinHandle<()> {
    tokio::time::pause();
    tokio::spawn(async {
        loop {
            tokio::task::yield_now().await;
        }
    })
}

#[tokio::test]
async fn costly_requests_are_held_back_only_among_tenants_and_delay_nothing_else() {
    let large = || encoded(&Request::Open(open(MAX_PAYLOAD_BYTES).into()));
    let scraped = json!({"greedy": all_with(json!({})), "scraper": {"metrics": true}});
    let (alone, shared) =
        (start(scraped, ServerLimits::default()).await, two_tenants(ServerLimits::default()).await);
    let mut lone = stream(&alone, "greedy").await;
    let (mut greedy, mut modest) =
        (stream(&shared, "greedy").await, stream(&shared, "modest").await);
    let ticking = stop_time();
    lone.send(0, repeat_n(large(), 20));
    lone.codes(20).await;

    let propose = Request::Propose(proposal(&genesis()).into());
    greedy.send(0, repeat_n(large(), 20).chain([read(), propose].iter().map(encoded)));
    assert!(greedy.codes(4).await.into_keys().eq([0, 1, 20, 21]));
    modest.send(0, [large()]);
    modest.codes(1).await;
    assert_eq!(shared.mock.seen().len(), 5);
    ticking.abort();
    tokio::time::resume();
    assert!(greedy.codes(18).await.values().all(|code| *code == "done"));
}

#[tokio::test]
async fn a_flood_of_rotations_is_held_back_and_another_signer_overtakes_it() {
    const FLOOD: u32 = 4000;
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = stream(&node, "greedy").await;
    let vote = |by| {
        let vote = Vote::sign(Subject::Proposal, &genesis(), Id::ZERO, Choice::Approve, &key(by));
        encoded(&Request::Vote(vote))
    };
    let ticking = stop_time();
    greedy.send(0, repeat_n(vote(1), FLOOD as usize).chain([vote(2)]));
    let at_once = greedy.codes(FLOOD as usize - 256).await;
    let done = at_once.values().filter(|code| **code == "done").count();
    assert!((1000..1200).contains(&done), "the largest rotation passes, and little more: {done}");
    assert!(at_once.values().all(|code| ["done", "not_admitted"].contains(code)));
    ticking.abort();
    tokio::time::resume();
    assert!(greedy.codes(257).await.values().all(|code| *code == "done"));
    let is_other =
        |it: &Request| matches!(it, Request::Vote(it) if it.voter == key(2).public_key());
    assert_eq!(node.mock.seen().iter().position(is_other), Some(done + 1));
}

#[tokio::test]
async fn a_credential_that_wastes_the_node_is_read_slowly_and_another_is_not() {
    let node = two_tenants(ServerLimits::default()).await;
    let (mut greedy, mut modest) = (stream(&node, "greedy").await, stream(&node, "modest").await);
    let ticking = stop_time();
    greedy.send(0, repeat_n(Default::default(), 8000));
    assert!(greedy.codes(8000).await.values().all(|code| *code == "invalid"));
    greedy.send(0, [encoded(&read())]);
    greedy.codes(1).await;
    greedy.send(0, [encoded(&read())]);
    for _ in 0..20 {
        modest.send(0, [encoded(&read())]);
        modest.codes(1).await;
    }
    assert_eq!(node.mock.seen().len(), 21, "the last one is unread");
    ticking.abort();
    tokio::time::resume();
    assert_eq!(greedy.codes(1).await, [(0, "done")].into());
}

/// Starts a message of 4 MiB on an `Exchange`, in raw HTTP/2, and sends 1 MiB of it.
async fn half_a_message(node: &TestNode, name: &str) -> TcpStream {
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body]
            .concat()
    };
    let header = |(name, value): (&str, &str)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let headers = [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", "/quorate.v1.Quorate/Exchange"),
        ("content-type", "application/grpc"),
        ("authorization", &format!("Bearer {}", token(name))),
    ];
    let bytes = [
        frame(4, 1, 0, &[]),
        frame(1, 4, 1, &headers.map(header).concat()),
        frame(0, 0, 1, &[0, 0, 0x40, 0, 0]),
        frame(0, 0, 1, &[0; 16 << 10]).repeat(64),
    ];
    let mut socket = TcpStream::connect(node.address).await.unwrap();
    socket
        .write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(4, 0, 0, &[])[..]].concat())
        .await
        .unwrap();
    const WINDOW_UPDATE: u8 = 8;
    let mut head = [0; 9];
    while head[3] != WINDOW_UPDATE {
        socket.read_exact(&mut head).await.unwrap();
        socket.read_exact(&mut vec![0; head[2].into()]).await.unwrap();
    }
    drop(socket.write_all(&bytes.concat()).await);
    socket
}

#[tokio::test]
async fn unfinished_messages_are_counted_and_their_connections_closed() {
    let node = two_tenants(ServerLimits { buffer_bytes: 3 << 19, ..Default::default() }).await;
    let mut modest = stream(&node, "modest").await;
    let mut first = half_a_message(&node, "greedy").await;
    while gauge(&node, "bytes", "greedy").await < 1 << 20 {}
    let _second = half_a_message(&node, "greedy").await;
    drop(first.read_to_end(&mut Vec::new()).await);
    modest.send(0, [encoded(&read())]);
    assert_eq!(modest.codes(1).await, [(0, "done")].into());
}

#[tokio::test]
async fn a_reload_ends_the_streams_of_a_changed_credential_and_no_others() {
    let node = two_tenants(ServerLimits::default()).await;
    let (mut greedy, mut modest) = (stream(&node, "greedy").await, stream(&node, "modest").await);
    let mut overlapping = all_with(json!({}));
    overlapping["tokens"] = json!([token("modest"), token("newer")]);
    node.credentials
        .replace(&security(json!({"greedy": {"read": ["x"]}, "modest": overlapping})))
        .unwrap();
    let ending = tokio::time::timeout(Duration::from_secs(60), greedy.responses.message());
    assert!(ending.await.expect("the stream goes on").is_err());
    modest.send(0, [encoded(&read())]);
    assert_eq!(modest.codes(1).await, [(0, "done")].into());
    assert_eq!(codes(&node, "greedy", &[read()]).await, ["forbidden"]);
    assert_eq!(codes(&node, "newer", &[read()]).await, ["done"]);

    let shared = json!({"a": {}, "b": {"tokens": [token("a")]}});
    let replace = |security| node.credentials.replace(&security);
    assert!(matches!(replace(security(shared)), Err(SetupError::SharedToken(..))));
    assert!(matches!(replace(security(json!({}))), Err(SetupError::NoCredentials)));
    assert_eq!(codes(&node, "newer", &[read()]).await, ["done"], "an error changes nothing");

    replace(Security { token: Some(token("old")), ..security(json!({"a": {}})) }).unwrap();
    assert_eq!(codes(&node, "old", &[read(), found("treasury")]).await, ["done"; 2]);
    let denied = node.exchange_as(&token("newer")).await.err().unwrap();
    assert_eq!(denied.code(), Code::Unauthenticated);
}
