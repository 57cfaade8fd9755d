//! Nothing that a member sends keeps out its own removal, though all use one credential.

use crate::credentials::{gauge, stop_time, token, two_tenants};
use crate::fixtures::*;
use crate::mock::*;
use crate::slow::forged_founding;
use bytes::Bytes;
use quorate_crypto::{Algorithm, Hash, SecretKey};
use quorate_protocol::*;
use quorate_server::ServerLimits;
use std::{iter::repeat_n, time::Duration};

/// More than a burst of the rate for rotations.
const FLOOD: usize = 2000;

fn vote_by(key: &SecretKey, choice: Choice) -> Vote {
    Vote::sign(Subject::Proposal, &genesis(), Id::ZERO, choice, key)
}

fn sent(vote: &Vote) -> Bytes {
    encoded(&Request::Vote(vote.clone()))
}

/// Sends the votes, and returns once the node has judged them all.
async fn flood(stream: &mut Exchange, votes: impl Iterator<Item = Bytes>) {
    let last = Vote { choice: Choice::Veto, ..vote_by(&key(1), Choice::Approve) };
    stream.send(0, votes);
    stream.send(u32::MAX - 1, [sent(&last)]);
    while !stream.codes(1).await.contains_key(&(u32::MAX - 1)) {}
}

#[tokio::test]
async fn forged_votes_use_up_neither_the_rate_nor_the_turn_of_the_key_that_they_name() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut shared = node.exchange_as(&token("greedy")).await.unwrap();
    let honest = vote_by(&key(2), Choice::Approve);
    let forged = Vote { choice: Choice::Reject, ..honest.clone() };
    let _ticking = stop_time();
    shared.send(0, repeat_n(sent(&forged), FLOOD).chain([sent(&honest)]));
    let mut answered = 0;
    while answered <= FLOOD {
        for (tag, code) in shared.codes(1).await {
            assert_eq!(code, if tag as usize == FLOOD { "done" } else { "bad_signature" });
            answered += 1;
        }
    }
}

/// Carol sends `votes`, which are all validly signed. Then Alice votes on a connection of her own.
async fn alice_overtakes(limits: ServerLimits, votes: impl Iterator<Item = Vote>) {
    let node = two_tenants(limits).await;
    let mut carol = node.exchange_as(&token("greedy")).await.unwrap();
    let mut alice = node.exchange_as(&token("greedy")).await.unwrap();
    let (ticking, votes) = (stop_time(), Vec::from_iter(votes.map(|it| sent(&it))));
    for part in votes.chunks(100) {
        flood(&mut carol, part.iter().cloned()).await;
    }
    let (passed, own) = (node.mock.seen().len(), vote_by(&key(2), Choice::Approve));
    flood(&mut alice, [sent(&own)].into_iter()).await;
    let map = encoded(&Request::Network);
    for _ in 0..10 {
        carol.send(0, [map.clone()]);
        carol.codes(1).await;
    }
    ticking.abort();
    tokio::time::resume();
    while !node.mock.seen().contains(&Request::Vote(own.clone())) {
        assert!(node.mock.seen().len() < passed + 200, "her vote was not taken");
        tokio::task::yield_now().await;
    }
    let place = node.mock.seen().iter().position(|it| *it == Request::Vote(own.clone()));
    assert!(place.unwrap() <= passed + 2, "{place:?} after {passed}");
}

fn by_made_up_keys() -> impl Iterator<Item = Vote> {
    let key = |nth: usize| SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0);
    (0..FLOOD).map(move |nth| vote_by(&key(nth), Choice::Approve))
}

#[tokio::test]
async fn replays_of_a_members_old_vote_do_not_take_her_turn() {
    let old = vote_by(&key(2), Choice::Reject);
    alice_overtakes(ServerLimits::default(), repeat_n(old, FLOOD)).await;
}

#[tokio::test]
async fn made_up_keys_share_the_turn_of_their_connection() {
    alice_overtakes(ServerLimits::default(), by_made_up_keys()).await;
}

#[tokio::test]
async fn a_node_that_is_full_of_held_votes_takes_one_from_another_connection() {
    alice_overtakes(ServerLimits { in_flight: 500, ..Default::default() }, by_made_up_keys()).await;
}

const CONNECTIONS: usize = 30;

fn enactment(approvals: usize) -> Approved {
    let keys = Vec::from_iter((0..approvals).map(|_| SecretKey::generate(Algorithm::P256)));
    Approved::by(proposal(&genesis()), &keys)
}

/// How many of Carol's enactments pass before Alice's `request`, which comes once the line has begun to serve them,
/// and how many had passed when it came.
async fn place_among_enactments(padding: usize, request: Request) -> (usize, usize) {
    let node = two_tenants(ServerLimits::default()).await;
    // The second is checked after the first, and is refused at once.
    let both = [Request::Enact(enactment(padding).into()), forged_founding(Algorithm::Ed25519, 1)];
    let both = both.map(|it| encoded(&it));
    let mut alice = node.exchange_as(&token("greedy")).await.unwrap();
    let mut carol = Vec::new();
    for _ in 0..CONNECTIONS {
        carol.push(node.exchange_as(&token("greedy")).await.unwrap());
    }
    let ticking = stop_time();
    for stream in &mut carol {
        // That pays for the last one's check, so that none is held before it is checked.
        tokio::time::advance(Duration::from_micros(330 * (padding as u64 + 1))).await;
        stream.send(0, both.clone());
        while !stream.codes(1).await.contains_key(&1) {}
    }
    while node.mock.seen().len() < 2 {
        tokio::time::advance(Duration::from_millis(1)).await;
    }
    flood(&mut alice, [encoded(&request)].into_iter()).await;
    let passed = node.mock.seen().len();
    ticking.abort();
    tokio::time::resume();
    while !alice.codes(1).await.contains_key(&0) {}
    (node.mock.seen().iter().position(|it| *it == request).unwrap(), passed)
}

#[tokio::test]
async fn a_veto_overtakes_a_round_of_dear_enactments_from_many_connections() {
    let veto = Request::Vote(vote_by(&key(2), Choice::Veto));
    let (place, passed) = place_among_enactments(200, veto).await;
    assert!(passed < CONNECTIONS / 3 && place < passed + 8, "{place} after {passed}");
}

#[tokio::test]
#[should_panic(expected = "open bug M119: ")]
async fn a_removal_with_many_approvals_does_not_wait_for_each_of_its_thiefs_connections() {
    let (place, _) = place_among_enactments(50, Request::Enact(enactment(110).into())).await;
    assert!(place < CONNECTIONS, "open bug M119: it came after all {place}");
}

#[tokio::test]
async fn held_votes_of_a_connection_that_has_closed_take_no_turns() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut carol = node.exchange_as(&token("greedy")).await.unwrap();
    let ticking = stop_time();
    flood(&mut carol, by_made_up_keys().map(|it| sent(&it))).await;
    let passed = node.mock.seen().len();
    drop(carol);
    while gauge(&node, "connections", "greedy").await > 0 {}
    ticking.abort();
    tokio::time::resume();
    while gauge(&node, "bytes", "greedy").await > 0 {}
    assert!(passed < FLOOD && node.mock.seen().len() == passed);
}
