//! Valid requests that are as large as the limits allow.

use crate::harness::Network;
use futures_util::future::join_all;
use quorate_crypto::SecretKey;
use quorate_protocol::*;

const PROPOSALS: usize = 200;

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed(quorate_crypto::Hash::of(&seed.to_le_bytes()).0)
}

/// One member, and as many guardians as an epoch may name, each with the longest name.
fn guarded_by(guardians: &[SecretKey], member: &SecretKey) -> Config {
    let guardian = |(nth, key): (usize, &SecretKey)| Guardian {
        name: format!("g{nth:062}").parse().unwrap(),
        key: key.public_key(),
    };
    let guardians = guardians.iter().enumerate().map(guardian).collect();
    let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: 600_000 });
    let safeguards = Some(Safeguards { rotation_delay_ms: 0, veto_threshold: 1, recovery });
    Config { safeguards, ..alone(member) }
}

fn alone(member: &SecretKey) -> Config {
    Config::new(vec![Member::voter("a".parse().unwrap(), member.public_key())], 1)
}

/// Together they are more than the log takes in one entry.
#[test]
fn proposals_that_name_a_thousand_guardians_stop_no_node_and_are_listed_in_pages() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let (member, guardians) = (key(0), Vec::from_iter((1..=MAX_MEMBERS).map(key)));
    network.with_client(async |client| {
        let (name, trust) = ("guarded".parse().unwrap(), client.trust());
        let first = Epoch::first(trust.network, name, alone(&member)).unwrap();
        let live = client.found(Link::found(first, [&member])).await.unwrap();
        let next =
            std::sync::Arc::new(live.epoch.successor(guarded_by(&guardians, &member)).unwrap());
        let propose = |_| {
            let (proposer, terms) = (member.public_key(), quorate_client::terms(&live, 3_600_000));
            client.propose(Proposal { next: next.clone(), proposer, terms }.sign(&member))
        };
        let answers = join_all((0..PROPOSALS).map(propose)).await;
        let taken = answers.iter().filter(|answer| answer.is_ok()).count();
        assert!((10..PROPOSALS).contains(&taken), "the pool counts guardians: {taken}");

        let history = Request::History { committee: name, after: None, limit: MAX_PAGE };
        let Ok(Reply::Items(page)) = client.call(history).await.answer else { panic!("no page") };
        assert!(page.proposals.len() <= MAX_PAGE_SEATS / MAX_MEMBERS && page.next.is_some());
    });
    assert!(network.cluster.status().iter().all(|node| node.up));

    network.kill(0..3);
    network.heal();
    committees.iter_mut().for_each(|committee| committee.may_sign_anew = true);
    network.work(&mut committees);
    network.check(&committees);
}
