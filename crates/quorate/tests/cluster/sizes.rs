//! Valid requests that are as large as the limits allow.

use crate::harness::{BINARY, Network};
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

#[test]
fn a_file_of_approvals_freezes_a_committee_whose_hostile_seats_have_overdrawn_the_pool() {
    const SEATS: usize = 300;
    let network = Network::up(1, 1);
    let (dir, config) = (network.dir.path(), network.cluster.node(0).unwrap().config);
    let usual = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, format!("memory_mib = 128\n{usual}")).unwrap();
    network.kill([0]);
    network.heal();
    // The first two seats outweigh all the others, but only together.
    let keys = Vec::from_iter((0..SEATS).map(key));
    let member = |(seat, key): (usize, &SecretKey)| Member {
        weight: if seat < 2 { 1000 } else { 1 },
        ..Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 2000);
    network.with_client(async |client| {
        let first = Epoch::first(client.trust().network, "vault".parse().unwrap(), config.clone());
        let live = client.found(Link::found(first.unwrap(), &keys)).await.unwrap();
        let next = std::sync::Arc::new(live.epoch.successor(config).unwrap());
        for by in &keys[2..] {
            let (proposer, terms) = (by.public_key(), quorate_client::terms(&live, 3_600_000));
            match client.propose(Proposal { next: next.clone(), proposer, terms }.sign(by)).await {
                Err(Failure::Refused(Refusal::LimitReached { .. })) => return,
                taken => drop(taken.unwrap()),
            }
        }
        panic!("every seat has had a place");
    });

    network.quorate("rotation propose vault --freeze --approve --out freeze.json");
    for (seat, key) in keys[..2].iter().enumerate() {
        quorate_keys::write_secret_key(dir.join(format!("{seat}.key")), key, None).unwrap();
        network.quorate(&format!("sign freeze.json --key {seat}.key --yes"));
    }
    let mut submit = std::process::Command::new(BINARY);
    submit.args(["submit", "-c", "cluster.toml", "freeze.json"]).env("QUORATE_HOME", "home");
    let first = String::from_utf8(submit.current_dir(dir).output().unwrap().stdout).unwrap();
    assert!(first.contains("send it and them again"), "{first}");
    assert!(network.quorate("submit freeze.json").contains("executed"));
}
