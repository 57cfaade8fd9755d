//! A flood of slow signatures is held to a rate before it is checked, and keeps nobody else out.

use crate::credentials::{stop_time, token, two_tenants};
use crate::fixtures::*;
use crate::mock::*;
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::*;
use quorate_server::ServerLimits;
use std::{collections::BTreeMap, iter::repeat_n};

const FLOOD: usize = 1000;
/// More than a burst.
const FEW: usize = 200;

fn vote_by(key: &SecretKey) -> Request {
    Request::Vote(open(0).body.vote(&genesis(), Choice::Approve, key))
}

fn removal_by(key: &SecretKey) -> Request {
    Request::Vote(Vote::sign(Subject::Proposal, &genesis(), Id::ZERO, Choice::Approve, key))
}

/// The answers that come before that of a quick vote, which is sent now.
/// A slow machine rightly sheds that vote while it checks a burst.
async fn answered(stream: &mut Exchange) -> Vec<&'static str> {
    const LAST: u32 = u32::MAX - 1;
    let mut codes = BTreeMap::new();
    while codes.remove(&LAST) != Some("done") {
        stream.send(LAST, [encoded(&Request::Vote(vote()))]);
        while !codes.contains_key(&LAST) {
            codes.extend(stream.codes(1).await);
        }
        assert!(matches!(codes[&LAST], "done" | "not_admitted"), "{}", codes[&LAST]);
    }
    codes.into_values().collect()
}

#[tokio::test]
async fn a_flood_of_each_slow_kind_waits_while_another_tenant_does_not() {
    for algorithm in [Algorithm::P256, Algorithm::Passkey, Algorithm::Ethereum] {
        let node = two_tenants(ServerLimits::default()).await;
        let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
        let mut modest = node.exchange_as(&token("modest")).await.unwrap();
        let (ticking, vote) = (stop_time(), encoded(&vote_by(&SecretKey::generate(algorithm))));
        greedy.send(0, repeat_n(vote.clone(), FLOOD));
        let passed = answered(&mut greedy).await.len();
        assert!((1..FEW).contains(&passed), "{passed} of {algorithm}");
        modest.send(0, [vote]);
        assert_eq!(answered(&mut modest).await, ["done"]);
        ticking.abort();
        tokio::time::resume();
        assert!(greedy.codes(FLOOD - passed).await.values().all(|code| *code == "done"));
    }
}

#[tokio::test]
async fn a_lone_tenants_slow_votes_are_not_held() {
    let node = TestNode::start().await;
    let mut lone = node.exchange().await.unwrap();
    let _ticking = stop_time();
    lone.send(0, repeat_n(encoded(&vote_by(&SecretKey::generate(Algorithm::P256))), FLOOD));
    assert!(lone.codes(FLOOD).await.values().all(|code| *code == "done"));
}

#[tokio::test]
async fn a_vote_a_report_and_a_removal_overtake_a_flood_with_their_own_credential() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut carol = node.exchange_as(&token("greedy")).await.unwrap();
    let mut alice = node.exchange_as(&token("greedy")).await.unwrap();
    let [thief, hers, his] = [(); 3].map(|()| SecretKey::generate(Algorithm::Passkey));
    let (ticking, mut codes) = (stop_time(), Vec::new());
    for _ in 0..3 {
        carol.send(0, repeat_n(encoded(&vote_by(&thief)), FLOOD));
        codes.extend(answered(&mut carol).await);
    }
    assert!(codes.contains(&"not_admitted"));
    let report = Request::Report(Report::sign(&genesis(), thief.public_key(), &hers).into());
    let honest = [vote_by(&hers), report, removal_by(&hers), removal_by(&his)];
    alice.send(0, honest[..3].iter().map(encoded));
    // This one shares the flood's connection, as behind a proxy.
    carol.send(0, [encoded(&honest[3])]);
    assert!(answered(&mut alice).await.is_empty() && answered(&mut carol).await.is_empty());
    let passed = node.mock.seen().len();
    tokio::time::advance(std::time::Duration::from_millis(10)).await;
    while !honest.iter().all(|it| node.mock.seen().contains(it)) {
        tokio::task::yield_now().await;
    }
    assert!(node.mock.seen().len() < passed + 40);
    ticking.abort();
}
