//! What a quota or a limit of the front counts, and what it must let through.

use crate::cluster::Cluster;
use crate::credentials::{all_with, security, start, stop_time, token, two_tenants};
use crate::fixtures::*;
use crate::mock::*;
use crate::overload::admitted_on;
use quorate_protocol::reply::Items;
use quorate_protocol::stream::Outcomes;
use quorate_protocol::*;
use quorate_server::ServerLimits;
use serde_json::{Value, json};
use std::iter::repeat_n;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

async fn acme_with(quota: Value, limits: ServerLimits) -> TestNode {
    start(json!({"acme": all_with(quota)}), limits).await
}

async fn call(node: &TestNode, call: &str, body: &str) -> Page {
    let authorization = format!("Authorization: Bearer {}", token("acme"));
    node.http(call, &[&authorization, "Content-Type: application/json"], body).await
}

/// So many shards, each with no proposal, and one page of outcomes at a time.
async fn serve_shards(node: &TestNode, count: usize) {
    let mut map = Cluster::of(1).await.map;
    map.shards = vec![map.shards[0].clone(); count];
    node.mock.script(move |request| {
        let reply = match request {
            Request::Network => Reply::Network(map.clone().into()),
            Request::Outcomes(query) if query.wait_ms > 0 => return None,
            Request::Outcomes(query) => {
                let (shard, bookmark) = (query.shard, "900.2.7.1800000000000".parse().unwrap());
                let page = Outcomes { shard, bookmark, ..Outcomes::default() };
                Reply::Outcomes(page.into())
            }
            _ => {
                let (decisions, proposals, next, gaps) = Default::default();
                let cursor = Cursor::FOUNDING;
                Reply::Items(
                    Items { decisions, proposals, next, cursor, gaps, dating: None }.into(),
                )
            }
        };
        Some(Response { answer: Ok(reply), served_by: 0 })
    });
}

/// Gives the status too.
async fn follow_feed(node: &TestNode) -> (u16, BufReader<TcpStream>) {
    let mut socket = BufReader::new(TcpStream::connect(node.address).await.unwrap());
    let call = "GET /v1/outcomes?from_now=true HTTP/1.0";
    let head = format!("{call}\r\nAuthorization: Bearer {}\r\n\r\n", token("acme"));
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut status = String::new();
    socket.read_line(&mut status).await.unwrap();
    (status[9..12].parse().unwrap(), socket)
}

#[tokio::test]
async fn a_call_that_asks_every_shard_counts_once_against_the_rate() {
    let node = acme_with(json!({"requests_per_s": 2}), ServerLimits::default()).await;
    serve_shards(&node, 16).await;
    let _ticking = stop_time();
    assert_eq!(call(&node, "GET /v1/proposals?alarming=true", "").await.status, 200);
    assert_eq!(follow_feed(&node).await.0, 200);
    assert_eq!(call(&node, "GET /v1/proposals", "").await.json()["code"], "limit_reached");
}

#[tokio::test]
async fn feeds_count_as_streams() {
    let node = acme_with(json!({}), ServerLimits { streams: 2, ..Default::default() }).await;
    serve_shards(&node, 1).await;
    let mut feeds = Vec::new();
    for _ in 0..3 {
        feeds.push(follow_feed(&node).await);
    }
    assert_eq!(Vec::from_iter(feeds.iter().map(|it| it.0)), [200, 200, 503]);
}

#[tokio::test]
async fn a_founding_that_is_sent_again_counts_once() {
    let node = acme_with(json!({"foundings_per_day": 2}), ServerLimits::default()).await;
    let mut stream = node.exchange_as(&token("acme")).await.unwrap();
    stream.send(0, ["a", "a", "a", "b", "c", "a"].map(|name| encoded(&found(name))));
    let codes = Vec::from_iter(stream.codes(6).await.into_values());
    assert_eq!(codes, ["done", "done", "done", "done", "limit_reached", "done"]);
}

#[tokio::test]
async fn waits_that_fill_the_quota_of_memory_keep_out_no_removal() {
    let node = acme_with(json!({"memory_mib": 1}), ServerLimits::default()).await;
    node.mock.script(|request| request.is_write().then(|| counted(0)));
    let mut hostile = node.exchange_as(&token("acme")).await.unwrap();
    hostile.send(0, repeat_n(encoded(&wait()), 1000));
    assert!(hostile.codes(1).await.values().all(|code| *code == "limit_reached"));
    let removal = json!(proposal(&first_epoch("treasury", 250))).to_string();
    let page = call(&node, "POST /v1/proposals", &removal).await;
    assert_eq!(page.status, 200, "{page:?}");
}

#[tokio::test]
async fn a_changed_quota_of_foundings_counts_those_that_were_made() {
    let node = acme_with(json!({"foundings_per_day": 2}), ServerLimits::default()).await;
    let mut made = 0;
    for (quota, left) in [(2, 2), (10, 8), (12, 2), (3, 0)] {
        let named = json!({"acme": all_with(json!({"foundings_per_day": quota}))});
        node.credentials.replace(&security(named)).unwrap();
        let mut stream = node.exchange_as(&token("acme")).await.unwrap();
        stream.send(0, (made..made + 20).map(|nth| encoded(&found(&format!("c{nth}")))));
        let codes = stream.codes(20).await;
        assert_eq!(codes.values().filter(|code| **code == "done").count(), left, "of {quota}");
        made += 20;
    }
}

#[tokio::test]
async fn whoever_uses_up_a_quota_leaves_another_connection_what_a_removal_needs() {
    let removal = [read(), Request::Propose(proposal(&genesis()).into())];
    let decision = Request::Open(open(0).into());
    let by_rate = (json!({"requests_per_s": 4}), removal.to_vec(), 20);
    for (quota, flood, times) in [by_rate, (json!({"memory_mib": 1}), vec![wait()], 1000)] {
        let node = acme_with(quota, ServerLimits::default()).await;
        node.mock.script(|request| (request.wait_ms() == 0).then(|| counted(0)));
        let mut member = node.exchange_as(&token("acme")).await.unwrap();
        let mut thief = node.exchange_as(&token("acme")).await.unwrap();
        let ticking = stop_time();
        tokio::time::advance(Duration::from_secs(1)).await;
        thief.send(0, repeat_n(&flood, times).flatten().map(encoded));
        let codes = thief.codes(if times == 20 { 40 } else { 1 }).await;
        assert!(codes.values().filter(|code| **code == "done").count() <= 8, "{codes:?}");
        member.send(0, removal.iter().chain([&decision]).map(encoded));
        let codes = Vec::from_iter(member.codes(3).await.into_values());
        assert_eq!(codes, ["done", "done", "limit_reached"]);
        member.send(0, repeat_n(encoded(&read()), 20));
        assert!(member.codes(20).await.values().filter(|code| **code == "done").count() < 10);
        assert_eq!(call(&node, "GET /v1/committees/treasury", "").await.status, 429);
        ticking.abort();
        tokio::time::resume();
    }
}

fn vote_to(choice: Choice) -> Request {
    Request::Vote(Vote::sign(Subject::Decision, &genesis(), Id::ZERO, choice, &key(2)))
}

/// What `quorate decision stop` sends, whichever way the decision is named.
fn steps_of_a_stop() -> [Request; 6] {
    let (committee, after, limit) = (treasury(), None, MAX_PAGE);
    [
        Request::Referenced { committee, reference: "theft".parse().unwrap() },
        Request::Pending { topic: Topic::Committee(committee), after, limit },
        Request::History { committee, after, limit },
        Request::Certificate { committee, id: Id::ZERO, generation_id: None, times: false },
        read(),
        vote_to(Choice::Withdraw),
    ]
}

#[tokio::test]
async fn whoever_uses_up_a_quota_keeps_out_no_stop() {
    for quota in [json!({"requests_per_s": 10}), json!({"memory_mib": 1})] {
        let node = acme_with(quota.clone(), ServerLimits::default()).await;
        node.mock.script(|request| (request.wait_ms() == 0).then(|| counted(0)));
        let mut stopper = node.exchange_as(&token("acme")).await.unwrap();
        let mut thief = node.exchange_as(&token("acme")).await.unwrap();
        let ticking = stop_time();
        tokio::time::advance(Duration::from_secs(1)).await;
        thief.send(0, repeat_n(encoded(&wait()), 1000));
        assert!(thief.codes(1).await.values().all(|code| *code == "limit_reached"));
        stopper.send(0, steps_of_a_stop().iter().chain([&vote_to(Choice::Approve)]).map(encoded));
        let codes = Vec::from_iter(stopper.codes(7).await.into_values());
        assert_eq!(codes, [&["done"; 6][..], &["limit_reached"]].concat(), "under {quota}");
        ticking.abort();
        tokio::time::resume();
    }
}

#[tokio::test]
async fn whoever_fills_the_node_with_what_passes_the_quota_keeps_out_no_stop() {
    let proposal = Request::Propose(proposal(&genesis()).into());
    for flood in [proposal, vote_to(Choice::Withdraw)] {
        let limits = ServerLimits { in_flight: 1600, streams: 16, ..Default::default() };
        let node = acme_with(json!({"memory_mib": 2}), limits).await;
        node.mock.hold();
        let mut stopper = node.exchange_as(&token("acme")).await.unwrap();
        let ticking = stop_time();
        tokio::time::advance(Duration::from_secs(1)).await;
        ticking.abort();
        tokio::time::resume();
        let mut passed = Vec::new();
        for _ in 0..4 {
            let thief = node.exchange_as(&token("acme")).await.unwrap();
            passed.push(admitted_on(&node, thief, flood.clone(), 800).await);
        }
        assert!(passed[3] <= 51, "a stream has more than its part of the reserve: {passed:?}");
        let steps = steps_of_a_stop();
        stopper.send(0, steps.iter().map(encoded).chain([Default::default()]));
        assert_eq!(stopper.codes(1).await, [(6, "invalid")].into(), "beside {flood:?}");
        node.mock.until_seen(passed.iter().sum::<usize>() + steps.len()).await;
    }
}

#[tokio::test]
async fn nor_does_he_under_a_credential_with_no_quota_if_he_fills_the_reserve_with_reports() {
    let limits = ServerLimits { in_flight: 1600, streams: 16, ..Default::default() };
    let node = acme_with(json!({}), limits).await;
    node.mock.hold();
    let mut stopper = node.exchange_as(&token("acme")).await.unwrap();
    let ticking = stop_time();
    tokio::time::advance(Duration::from_secs(1)).await;
    ticking.abort();
    tokio::time::resume();
    let report = Request::Report(Report::sign(&genesis(), key(1).public_key(), &key(2)).into());
    let mut passed = 0;
    while passed * 2 < 2400 {
        let thief = node.exchange_as(&token("acme")).await.unwrap();
        passed += admitted_on(&node, thief, report.clone(), 800).await;
    }
    let steps = steps_of_a_stop();
    stopper.send(0, steps.iter().map(encoded).chain([Default::default()]));
    assert_eq!(stopper.codes(1).await, [(6, "invalid")].into());
    node.mock.until_seen(passed + steps.len()).await;
}

#[tokio::test]
#[should_panic(expected = "open bug Z7: ")]
async fn a_stop_passes_a_thief_who_sends_stops_on_many_connections() {
    let node = acme_with(json!({}), ServerLimits { in_flight: 16, ..Default::default() }).await;
    node.mock.hold();
    let mut streams = Vec::new();
    for _ in 0..30 {
        streams.push(node.exchange_as(&token("acme")).await.unwrap());
    }
    let ticking = stop_time();
    tokio::time::advance(Duration::from_secs(1)).await;
    ticking.abort();
    tokio::time::resume();
    let mut last = 0;
    for stream in streams {
        last = admitted_on(&node, stream, vote_to(Choice::Withdraw), 1).await;
    }
    assert_eq!(last, 1, "open bug Z7: his stops keep out another's");
}

#[tokio::test]
async fn attestations_that_wait_for_a_shard_leave_room_for_their_credentials_opens() {
    let node = acme_with(json!({}), ServerLimits::default().within(512 << 20)).await;
    node.mock.hold();
    let (committees, decisions) = (vec![treasury()], vec![Id::ZERO; 64]);
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions };
    let relay = node.exchange_as(&token("acme")).await.unwrap();
    assert_eq!(admitted_on(&node, relay, attest, 100).await, 100);
    let opener = node.exchange_as(&token("acme")).await.unwrap();
    assert_eq!(admitted_on(&node, opener, Request::Open(open(0).into()), 10).await, 10);
}

#[tokio::test]
#[should_panic(expected = "open bug Y162: ")]
async fn so_do_hundreds_of_them() {
    let node = acme_with(json!({}), ServerLimits::default().within(512 << 20)).await;
    node.mock.hold();
    let (committees, decisions) = (vec![treasury()], vec![Id::ZERO; 64]);
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions };
    let relay = node.exchange_as(&token("acme")).await.unwrap();
    admitted_on(&node, relay, attest, 300).await;
    let opener = node.exchange_as(&token("acme")).await.unwrap();
    let admitted = admitted_on(&node, opener, Request::Open(open(0).into()), 10).await;
    assert_eq!(admitted, 10, "open bug Y162: reads that only wait keep opens out");
}

#[tokio::test]
async fn whoever_takes_a_credential_past_twice_its_memory_closes_no_stoppers_connection() {
    let node = acme_with(json!({"memory_mib": 1}), ServerLimits::default()).await;
    node.mock.script(|request| (!request.is_governance()).then(|| counted(0)));
    let thief = node.exchange_as(&token("acme")).await.unwrap();
    for sent in (20..=1500).step_by(20) {
        thief.send(0, repeat_n(encoded(&Request::Propose(proposal(&genesis()).into())), 20));
        node.mock.until_seen(sent).await;
    }
    let mut stopper = node.exchange_as(&token("acme")).await.unwrap();
    // The second is as long as a wallet's stop of the largest payload.
    stopper.send(0, [encoded(&vote_to(Choice::Withdraw)), vec![0; MAX_PAYLOAD_BYTES].into()]);
    assert_eq!(stopper.codes(2).await, [(0, "done"), (1, "invalid")].into());
}

#[tokio::test]
async fn what_a_stop_needs_is_no_way_around_the_quota() {
    for step in steps_of_a_stop() {
        let node = acme_with(json!({"requests_per_s": 20}), ServerLimits::default()).await;
        node.mock.script(|_| Some(counted(0)));
        let mut thief = node.exchange_as(&token("acme")).await.unwrap();
        let ticking = stop_time();
        tokio::time::advance(Duration::from_secs(1)).await;
        thief.send(0, repeat_n(encoded(&step), 100));
        let passed = thief.codes(100).await.values().filter(|code| **code == "done").count();
        assert_eq!(passed, 20, "of {step:?}");
        ticking.abort();
        tokio::time::resume();
    }
}

#[tokio::test]
async fn whoever_uses_up_a_quota_silences_no_watch() {
    let topic = Topic::Committee(genesis().committee());
    let poll = Request::Events { topic, after: Some(Cursor::FOUNDING), wait_ms: 30_000 };
    let by_rate = (json!({"requests_per_s": 4}), 30_000);
    // A long wait would hold the very memory that is used up.
    for (quota, due_wait_ms) in [by_rate, (json!({"memory_mib": 1}), 1000)] {
        let node = acme_with(quota, ServerLimits::default()).await;
        node.mock.script(move |request| match request {
            Request::Events { wait_ms, .. } if *wait_ms == due_wait_ms => Some(counted(0)),
            Request::Events { .. } => {
                Some(Response { answer: Err(Refusal::CursorExpired.into()), served_by: 0 })
            }
            _ => None,
        });
        let mut member = node.exchange_as(&token("acme")).await.unwrap();
        let mut thief = node.exchange_as(&token("acme")).await.unwrap();
        let ticking = stop_time();
        tokio::time::advance(Duration::from_secs(1)).await;
        thief.send(0, repeat_n(encoded(&wait()), 1000));
        assert!(thief.codes(1).await.values().all(|code| *code == "limit_reached"));
        member.send(0, [encoded(&poll), encoded(&wait())]);
        assert_eq!(member.codes(2).await, [(0, "done"), (1, "limit_reached")].into());
        member.send(0, repeat_n(encoded(&poll), 20));
        assert!(member.codes(20).await.values().filter(|code| **code == "done").count() < 10);
        ticking.abort();
        tokio::time::resume();
    }
}

async fn idle_connection(node: &TestNode) -> BufReader<TcpStream> {
    let mut idle = BufReader::new(TcpStream::connect(node.address).await.unwrap());
    let head = format!("Host: localhost\r\nAuthorization: Bearer {}", token("acme"));
    idle.write_all(format!("GET /v1/nothing HTTP/1.1\r\n{head}\r\n\r\n").as_bytes()).await.unwrap();
    idle.read_until(b'}', &mut Vec::new()).await.unwrap();
    idle
}

#[tokio::test]
async fn at_the_quota_of_connections_an_idle_one_gives_way_before_a_busy_one() {
    let node = acme_with(json!({"connections": 2}), ServerLimits::default()).await;
    let mut busy = node.exchange_as(&token("acme")).await.unwrap();
    let mut idle = idle_connection(&node).await;
    let mut newcomer = node.exchange_as(&token("acme")).await.unwrap();
    while idle.read_line(&mut String::new()).await.is_ok_and(|read| read > 0) {}
    for stream in [&mut busy, &mut newcomer] {
        stream.send(0, [encoded(&read())]);
        assert_eq!(stream.codes(1).await, [(0, "done")].into());
    }
}

#[tokio::test]
async fn no_number_of_newcomers_ends_the_oldest_stream() {
    let node = acme_with(json!({"connections": 4}), ServerLimits::default()).await;
    let mut streams = Vec::new();
    for _ in 0..12 {
        streams.push(node.exchange_as(&token("acme")).await.unwrap());
    }
    for nth in [0, 11] {
        streams[nth].send(0, [encoded(&read())]);
        assert_eq!(streams[nth].codes(1).await, [(0, "done")].into());
    }
}

#[tokio::test]
async fn whoever_uses_up_a_quota_and_ends_the_others_connections_keeps_out_no_removal() {
    let quota = json!({"requests_per_s": 1, "connections": 1});
    let node = acme_with(quota, ServerLimits::default()).await;
    let _ticking = stop_time();
    for step in [read(), Request::Propose(proposal(&genesis()).into()), read()] {
        let mut ended = idle_connection(&node).await;
        let mut thief = node.exchange_as(&token("acme")).await.unwrap();
        while ended.read_line(&mut String::new()).await.is_ok_and(|read| read > 0) {}
        thief.send(0, repeat_n(encoded(&step), 5));
        assert_eq!(thief.codes(5).await[&4], "limit_reached");
        let mut member = node.exchange_as(&token("acme")).await.unwrap();
        member.send(0, repeat_n(encoded(&step), 2));
        assert_eq!(member.codes(2).await, [(0, "done"), (1, "limit_reached")].into());
    }
}

#[tokio::test]
#[should_panic(expected = "open bug M60: ")]
async fn nor_does_he_end_a_request_that_runs() {
    let node = acme_with(json!({"connections": 1}), ServerLimits::default()).await;
    node.mock.hold();
    let mut member = node.exchange_as(&token("acme")).await.unwrap();
    member.send(0, [encoded(&vote_to(Choice::Withdraw))]);
    node.mock.until_seen(1).await;
    let _thief = node.exchange_as(&token("acme")).await;
    let ended = tokio::time::timeout(Duration::from_secs(60), member.responses.message()).await;
    assert!(ended.is_err(), "open bug M60: the stop's stream has ended");
}

#[tokio::test]
async fn a_proof_is_held_back_by_its_signatures_and_not_by_its_members() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
    let padded =
        Link::rotation(proposal(&genesis()), [rotation(&genesis()).signers(); 4000].concat());
    let receipt = proof::Receipt::new(&key(1), b"");
    let links = vec![padded.into()];
    let chain =
        proof::Chain { links, receipt, live: 2, time_receipts: Vec::new(), births: Vec::new() };
    let proof = encoded(&Request::Prove(chain.into()));
    let ticking = stop_time();
    greedy.send(0, repeat_n(proof, 3));
    let first = greedy.codes(1).await;
    for _ in 0..20 {
        greedy.send(9, [encoded(&read())]);
        assert_eq!(greedy.codes(1).await, [(9, "done")].into());
    }
    assert_eq!(first, [(0, "done")].into());
    ticking.abort();
    tokio::time::resume();
    assert_eq!(greedy.codes(2).await, [(1, "done"), (2, "done")].into());
}
