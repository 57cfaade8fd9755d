//! A flood of slow signatures is held to a rate before it is checked, and keeps nobody else out.

use crate::credentials::{stop_time, token, two_tenants};
use crate::fixtures::*;
use crate::mock::*;
use quorate_crypto::{Algorithm, Hash, SecretKey};
use quorate_protocol::*;
use quorate_server::ServerLimits;
use std::{collections::BTreeMap, iter::repeat_n, time::Duration};

const FLOOD: usize = 1000;
/// More than a burst.
const FEW: usize = 200;

fn vote_by(key: &SecretKey) -> Request {
    Request::Vote(open(0).body.vote(&genesis(), Choice::Approve, key))
}

fn removal_by(key: &SecretKey) -> Request {
    Request::Vote(Vote::sign(Subject::Proposal, &genesis(), Id::ZERO, Choice::Approve, key))
}

/// It is refused as soon as it is checked, so its answers count the checks.
pub fn forged_founding(algorithm: Algorithm, members: usize) -> Request {
    let keys = Vec::from_iter((0..members).map(|_| SecretKey::generate(algorithm)));
    let member = |(seat, key): (_, &SecretKey)| {
        Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 1);
    let first = |name: &str| Epoch::first(Hash::ZERO, name.parse().unwrap(), config.clone());
    let mut link = Link::found(first("signed").unwrap(), &keys);
    let Link::Genesis { epoch, .. } = &mut link else { unreachable!() };
    *epoch = first("sent").unwrap().into();
    Request::Found(link.into())
}

/// The answers that come before that of a quick vote, which is sent now.
async fn answered(stream: &mut Exchange) -> Vec<&'static str> {
    const LAST: u32 = u32::MAX - 1;
    stream.send(LAST, [encoded(&Request::Vote(vote()))]);
    let mut codes = stream.codes(1).await;
    while !codes.contains_key(&LAST) {
        codes.extend(stream.codes(1).await);
    }
    assert_eq!(codes.remove(&LAST), Some("done"));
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
    tokio::time::advance(Duration::from_millis(10)).await;
    while !honest.iter().all(|it| node.mock.seen().contains(it)) {
        tokio::task::yield_now().await;
    }
    assert!(node.mock.seen().len() < passed + 40);
    ticking.abort();
}

#[tokio::test]
async fn a_flood_of_foundings_is_checked_at_its_rate_and_a_crowded_machine_checks_fewer() {
    // Each is priced at 2.56 ms, or at four times that. A burst is 50 ms, and 500 ms more are held.
    for (algorithm, members, waiting_percent, [burst, held, next]) in [
        (Algorithm::Ethereum, 8, 0, [20, 196, 16]),
        (Algorithm::Ed25519, 32, 0, [20, 196, 16]),
        (Algorithm::P256, 32, 0, [5, 49, 4]),
        (Algorithm::Passkey, 8, 70, [20, 196, 2]),
    ] {
        let node = two_tenants(ServerLimits::default()).await;
        node.pressure.note_load(10, waiting_percent);
        let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
        let mut modest = node.exchange_as(&token("modest")).await.unwrap();
        let (founding, ticking) = (encoded(&forged_founding(algorithm, members)), stop_time());
        greedy.send(0, repeat_n(founding.clone(), burst + held + 10));
        let codes = greedy.codes(burst + 10).await;
        assert_eq!(codes.values().filter(|code| **code == "bad_signature").count(), burst);
        tokio::time::advance(Duration::from_millis(40)).await;
        assert!(greedy.codes(next).await.values().all(|code| *code == "bad_signature"));
        // The helper gives each tenant turns, so any more that were let through are checked meanwhile.
        for _ in 0..3 {
            modest.send(0, [founding.clone()]);
            assert_eq!(modest.codes(1).await[&0], "bad_signature");
        }
        assert_eq!(answered(&mut greedy).await, [""; 0], "{algorithm}");
        ticking.abort();
        tokio::time::resume();
        node.pressure.note_load(10, 0);
        assert!(greedy.codes(held - next).await.values().all(|code| *code == "bad_signature"));
    }
}

#[tokio::test]
async fn a_flood_of_proposals_by_a_slow_key_waits_before_it_is_checked() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
    let key = SecretKey::generate(Algorithm::P256);
    let mut forged =
        Proposal { proposer: key.public_key(), ..proposal(&genesis()).body }.sign(&key);
    forged.body.terms.deadline_ms += 1;
    let _ticking = stop_time();
    // Governance is checked in order, so this vote follows every proposal that was let through.
    let last = encoded(&removal_by(&SecretKey::generate(Algorithm::Ed25519)));
    greedy.send(0, repeat_n(encoded(&Request::Propose(forged.into())), FLOOD).chain([last]));
    let mut codes = BTreeMap::new();
    while !codes.contains_key(&(FLOOD as u32)) {
        codes.extend(greedy.codes(1).await);
    }
    assert!(codes.len() < FEW, "{}", codes.len());
}

#[tokio::test]
async fn so_does_a_flood_of_enactments() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
    let key = SecretKey::generate(Algorithm::P256);
    let mut forged =
        Proposal { proposer: key.public_key(), ..proposal(&genesis()).body }.sign(&key);
    forged.body.terms.deadline_ms += 1;
    let enactment = encoded(&Request::Enact(Approved::by(forged, [&key]).into()));
    let _ticking = stop_time();
    let last = encoded(&removal_by(&SecretKey::generate(Algorithm::Ed25519)));
    greedy.send(0, repeat_n(enactment, FLOOD).chain([last]));
    let mut codes = BTreeMap::new();
    while !codes.contains_key(&(FLOOD as u32)) {
        codes.extend(greedy.codes(1).await);
    }
    let checked = codes.values().filter(|code| **code == "bad_signature").count();
    assert!(checked < FEW, "{checked} were checked while no time passed");
}

fn forged_enactment(approvals: usize) -> Request {
    let key = SecretKey::generate(Algorithm::P256);
    let mut forged = proposal(&genesis());
    forged.body.terms.deadline_ms += 1;
    Request::Enact(Approved::by(forged, repeat_n(&key, approvals)).into())
}

#[tokio::test]
async fn so_does_a_flood_of_large_ones() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut greedy = node.exchange_as(&token("greedy")).await.unwrap();
    let _ticking = stop_time();
    // This follows every large request that was let through.
    let last = encoded(&forged_founding(Algorithm::Ed25519, 1));
    greedy.send(0, repeat_n(encoded(&forged_enactment(32)), 30).chain([last]));
    let mut codes = BTreeMap::new();
    while !codes.contains_key(&30) {
        codes.extend(greedy.codes(1).await);
    }
    assert!(codes.len() < 10, "{} were checked while no time passed", codes.len());
}

#[tokio::test]
async fn a_removal_waits_for_none_of_its_thiefs_padded_enactments() {
    let node = two_tenants(ServerLimits::default()).await;
    let mut thief = node.exchange_as(&token("greedy")).await.unwrap();
    let mut member = node.exchange_as(&token("greedy")).await.unwrap();
    let _ticking = stop_time();
    thief.send(0, [encoded(&forged_enactment(300))]);
    thief.codes(1).await;
    let removal = Request::Enact(Approved::by(proposal(&genesis()), [&key(1)]).into());
    // Governance is checked in order, so this vote follows it unless it is held.
    member.send(0, [&removal, &removal_by(&key(1))].map(encoded));
    while !member.codes(1).await.contains_key(&1) {}
    assert!(node.mock.seen().contains(&removal));
}

#[tokio::test]
async fn a_large_removal_overtakes_most_of_its_thiefs_padded_enactments() {
    const THIEVES: usize = 20;
    let node = two_tenants(ServerLimits::default()).await;
    let mut member = node.exchange_as(&token("greedy")).await.unwrap();
    let mut thieves = Vec::new();
    for _ in 0..THIEVES {
        thieves.push(node.exchange_as(&token("greedy")).await.unwrap());
    }
    let keys = Vec::from_iter((0..16).map(|_| SecretKey::generate(Algorithm::P256)));
    let removal = Request::Enact(Approved::by(proposal(&genesis()), &keys).into());
    let (padded, _ticking) = (encoded(&forged_enactment(1000)), stop_time());
    for thief in &mut thieves {
        thief.send(0, [padded.clone()]);
        answered(thief).await;
    }
    // Each takes 0.32 s. The line's time must have moved on before the removal comes.
    let pass = async |turns| {
        for _ in 0..turns * 330 {
            tokio::time::advance(Duration::from_millis(1)).await;
        }
    };
    pass(1).await;
    member.send(0, [encoded(&removal)]);
    answered(&mut member).await;
    pass(THIEVES / 2).await;
    while !node.mock.seen().contains(&removal) {
        tokio::task::yield_now().await;
    }
}
