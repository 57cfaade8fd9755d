//! Valid requests that are as large as the limits allow.

#[cfg(target_os = "linux")]
mod extremes;

use crate::harness::Network;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use quorate_api::{encode_request, pb};
use quorate_crypto::SecretKey;
use quorate_protocol::*;

const PROPOSALS: usize = 200;

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed(quorate_crypto::Hash::of(&seed.to_le_bytes()).0)
}

fn is_reply(response: &pb::Response) -> bool {
    matches!(response.answer, Some(pb::response::Answer::Reply(_)))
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

impl Network {
    fn restart_with(&self, settings: &str) {
        for node in self.cluster.status() {
            let usual = std::fs::read_to_string(&node.config).unwrap();
            std::fs::write(node.config, format!("{settings}\n{usual}")).unwrap();
        }
        self.kill(self.cluster.ids());
        self.heal();
    }
}

/// Together they are more than the log takes in one entry.
#[test]
fn proposals_that_name_a_thousand_guardians_stop_no_node_and_are_listed_in_pages() {
    let network = Network::up(3, 3);
    let mut committees = network.found_committees();
    let (member, guardians) = (key(0), Vec::from_iter((1..=MAX_MEMBERS).map(key)));
    network.with_client(async |client| {
        let name = "guarded".parse().unwrap();
        let first = client.first_epoch(name, alone(&member)).await.unwrap();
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
fn a_proposal_with_its_approvals_freezes_a_committee_whose_hostile_seats_have_overdrawn_the_pool() {
    const SEATS: usize = 300;
    let network = Network::up(1, 1);
    network.restart_with("memory_mib = 128");
    // The first two seats outweigh all the others, but only together.
    let keys = Vec::from_iter((0..SEATS).map(key));
    let member = |(seat, key): (usize, &SecretKey)| Member {
        weight: if seat < 2 { 1000 } else { 1 },
        ..Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 2000);
    network.with_client(async |client| {
        let first = client.first_epoch("vault".parse().unwrap(), config.clone()).await;
        let live = client.found(Link::found(first.unwrap(), &keys)).await.unwrap();
        let next = std::sync::Arc::new(live.epoch.successor(config).unwrap());
        let sign = |next: &std::sync::Arc<Epoch>, by: &SecretKey| {
            let (proposer, terms) = (by.public_key(), quorate_client::terms(&live, 3_600_000));
            Proposal { next: next.clone(), proposer, terms }.sign(by)
        };
        for by in &keys[2..] {
            match client.propose(sign(&next, by)).await {
                Err(Failure::Refused(Refusal::LimitReached { .. })) => break,
                taken => drop(taken.unwrap()),
            }
        }
        let frozen = live.epoch.successor(Config { frozen: true, ..next.config().clone() });
        let freeze = sign(&frozen.unwrap().into(), &keys[0]);
        let refusal = client.propose(freeze.clone()).await.unwrap_err().to_string();
        assert!(refusal.contains("with all its approvals"), "{refusal}");
        let enacted = client.enact(Approved::by(freeze, &keys[..2])).await.unwrap();
        assert_eq!(enacted.outcome, reply::Outcome::Executed);
    });
}

#[test]
fn a_removal_gathers_its_votes_across_a_power_cut_though_every_hostile_seat_has_proposed_one() {
    let network = Network::up(3, 1);
    network.restart_with("memory_mib = 128");
    let keys = Vec::from_iter((0..500).map(key));
    let member = |(seat, key): (usize, &SecretKey)| Member {
        weight: if seat < 2 { 1000 } else { 1 },
        ..Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 2000);
    let last_vote = network.with_client(async |client| {
        let first = client.first_epoch("vault".parse().unwrap(), config.clone()).await;
        let live = client.found(Link::found(first.unwrap(), &keys)).await.unwrap();
        let keeping = |seats: usize, by: &SecretKey| {
            let next = live.epoch.successor(Config::new(config.members[..seats].to_vec(), 2000));
            let (proposer, terms) = (by.public_key(), quorate_client::terms(&live, 3_600_000));
            Proposal { next: next.unwrap().into(), proposer, terms }.sign(by)
        };
        for by in &keys[300..] {
            client.propose(keeping(499, by)).await.unwrap();
        }
        let refusal = client.propose(keeping(500, &keys[0])).await.unwrap_err().to_string();
        assert!(refusal.contains("proposal_bytes"), "{refusal}");
        let id = client.propose(keeping(300, &keys[0])).await.unwrap().id;
        let vote = |by| Vote::sign(Subject::Proposal, &live.epoch, id, Choice::Approve, by);
        client.vote_on_proposal(vote(&keys[0])).await.unwrap();
        vote(&keys[1])
    });
    network.kill(0..3);
    network.heal();
    let view =
        network.with_client(async |client| client.vote_on_proposal(last_vote).await.unwrap());
    assert_eq!(view.outcome, reply::Outcome::Executed);
}

#[test]
fn the_history_of_the_roster_can_be_read_however_long_it_is() {
    let network = Network::up(1, 1);
    let signers = Vec::from_iter((0..MAX_MEMBERS).map(key));
    let operator = network.dir.path().join("fleet/operator.key");
    let operator = quorate_keys::read_secret_key(operator, quorate_keys::no_passphrase).unwrap();
    let member = |(seat, key): (usize, &SecretKey)| {
        Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    // Each order of so large a fleet committee holds 100 KB.
    let config = Config::new(signers.iter().enumerate().map(member).collect(), 1);
    network.with_client(async |client| {
        let live = client.committee(Name::fleet()).await.unwrap();
        let next = std::sync::Arc::new(live.epoch.successor(config).unwrap());
        let (epoch_hash, terms) = (next.hash(), quorate_client::terms(&live, 3_600_000));
        let proposal = Proposal { next, proposer: operator.public_key(), terms }.sign(&operator);
        let id = client.propose(proposal).await.unwrap().id;
        for key in signers.iter().chain([&operator]) {
            let vote = Vote::sign(Subject::Proposal, &live.epoch, id, Choice::Approve, key);
            client.vote_on_proposal(vote).await.unwrap();
        }
        for from_version in 0..100 {
            let order = fleet::Order::SetRetention { from_version, retention_ms: None };
            let mut signed = fleet::SignedOrder::unsigned(order, epoch_hash, MAX_EXACT_NUMBER);
            let message = signed.message();
            signed.approvals = signers.iter().map(|key| Endorsement::new(key, &message)).collect();
            client.order(signed).await.unwrap();
        }
    });
    let read = || network.with_client(async |client| client.roster().await.unwrap().0);
    let whole = read();
    assert_eq!((whole.fleet.len(), whole.orders.len()), (1, 100));
    network.restart_with("memory_mib = 128");
    assert_eq!(read().orders, whole.orders);
}

/// A frame that is dropped takes with it whatever else was for that peer, such as a bystander's answer.
#[test]
fn large_answers_that_go_through_another_node_cost_no_frame() {
    const READS: usize = 1000;
    let network = Network::up(3, 3);
    let (member, guardians) = (key(0), Vec::from_iter((1..=MAX_MEMBERS).map(key)));
    let dropped = || {
        let of_node = |id| network.metric(id, "quorate_peer_dropped_frames_total").unwrap();
        (0..3).map(of_node).sum::<f64>()
    };
    let has_dropped = network.with_client(async |client| {
        let (committee, subject) = ("guarded".parse().unwrap(), Subject::Proposal);
        let first = client.first_epoch(committee, alone(&member)).await.unwrap();
        let live = client.found(Link::found(first, [&member])).await.unwrap();
        let next = live.epoch.successor(guarded_by(&guardians, &member)).unwrap();
        // Equal answers in a row travel as one, so it reads two proposals by turns.
        let mut reads = Vec::new();
        for next in [next.clone().into(), next.into()] {
            let (proposer, terms) = (member.public_key(), quorate_client::terms(&live, 3_600_000));
            let proposal = Proposal { next, proposer, terms }.sign(&member);
            let id = client.propose(proposal).await.unwrap().id;
            let read = Request::Item { committee, subject, id, wait_ms: 0, generation_id: None };
            reads.push(encode_request(&read, &mut Default::default()).unwrap());
        }
        let tagged =
            |nth: usize| pb::TaggedRequest { tag: nth as u32, request: reads[nth % 2].clone() };
        let batch = pb::RequestBatch { requests: (0..READS).map(tagged).collect() };
        let before = dropped();
        // Two of every three go through another node.
        for node in network.cluster.status().iter().cycle().take(30) {
            let channel = tonic::transport::Endpoint::new(node.http.clone()).unwrap();
            let mut node = pb::quorate_client::QuorateClient::new(channel.connect_lazy())
                .max_decoding_message_size(usize::MAX);
            let mut answers = node.exchange(stream::iter([batch.clone()])).await.unwrap();
            while dropped() == before && answers.get_mut().next().await.is_some() {}
            if dropped() > before {
                break;
            }
        }
        dropped() > before
    });
    drop(network);
    assert!(!has_dropped, "one client's answers fill the link between two nodes");
}
