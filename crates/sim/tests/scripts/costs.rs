//! What one credential's requests cost a node's loop. Work is counted, and never timed.

use crate::script::Script;
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::fleet::Order;
use quorate_protocol::listing::ListingScope;
use quorate_protocol::stream::{FeedQuery, Selection, Subscription};
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};
use std::collections::BTreeSet;
use std::sync::Arc;

/// What the ledgers may cost the loop, as [`quorate_witness::Witness::read_cost`] counts it.
const BYTES_PER_MS: u64 = 32 << 10;
/// What a line may have saved up, and the read that takes it past its rate.
const SLACK_BYTES: u64 = 1 << 20;
const BYSTANDER: u64 = 1 << 30;

/// Five nodes, and a committee of the most members, on one shard of three replicas.
struct Largest {
    script: Script,
    genesis: Arc<Link>,
    /// Those of all members but the first operator.
    keys: Vec<SecretKey>,
    replicas: Vec<NodeId>,
    /// It has no replica.
    asked: NodeId,
}

impl Largest {
    fn new() -> Self {
        let mut script = Script::new(Scenario::calm(5, 3, 1));
        let key = |nth: usize| SecretKey::from_seed(Hash::of(&nth.to_be_bytes()).0);
        let keys = Vec::from_iter((1..MAX_MEMBERS).map(key));
        let member = |(nth, key): (_, &SecretKey)| {
            Member::voter(format!("n{nth}").parse().unwrap(), key.public_key())
        };
        let members = keys.iter().enumerate().map(member).chain([operator(1).1]);
        let epoch =
            script.first_epoch(0, "big".parse().unwrap(), Config::new(members.collect(), 1));
        let genesis = Arc::new(Link::found(epoch, keys.iter().chain([operator(1).0])));
        script.insist(0, Request::Found(genesis.clone())).unwrap();
        (script.name, script.epoch) = (genesis.epoch().committee(), genesis.epoch().clone());
        let replicas = script.replicas(0);
        let asked = script.others(&replicas)[0];
        Self { script, genesis, keys, replicas, asked }
    }

    /// Returns once the witnesses answer in its place.
    fn take_the_shard_down(&mut self) {
        self.script.cut_power(&self.replicas[..2]);
        self.script.read(self.asked);
    }

    fn read_cost(&self) -> u64 {
        self.script.world.core(self.asked).unwrap().witness().read_cost()
    }

    fn submit(&mut self, credential: &str, delay_ms: u64, ticket: u64, request: Request) {
        if !request.is_write() {
            let sender = Sender::Reader(Box::new(credential.parse().unwrap()), Prefixes::ALL);
            self.script.world.senders.insert(ticket, sender);
        }
        self.script.world.submit_after(delay_ms, self.asked, ticket, request);
    }

    /// Another credential's read of the ledger is answered within a few rounds of the fleet.
    fn serves_a_bystander(&mut self, beside: &str) {
        let (committee, until) = (Name::fleet(), self.script.world.now() + 50);
        self.submit("acme", 0, BYSTANDER, Request::Founding { committee });
        while self.script.world.now() < until {
            let answers = self.script.world.advance(until);
            if let Some((_, answer)) = answers.iter().find(|it| it.0 == BYSTANDER) {
                return assert!(answer.is_ok(), "{answer:?} beside {beside}");
            }
        }
        panic!("another credential's read waits behind {beside}");
    }

    /// A rotation that changes nothing, and that every member has approved.
    fn rotation(&mut self) -> Approved {
        let Request::Open(open) = self.script.decision(self.asked).0 else { unreachable!() };
        let (epoch, (key, member)) = (&self.script.epoch, operator(1));
        let next = epoch.successor(epoch.config().clone()).unwrap().into();
        let proposal = Proposal { next, proposer: member.key, terms: open.body.terms };
        Approved::by(proposal.sign(key), self.keys.iter().chain([key]))
    }

    /// A request of each kind about the committee, in the order of the enum, with the largest limits.
    fn every_kind(&mut self) -> Vec<Request> {
        let (Request::Open(open), vote) = self.script.decision(self.asked) else { unreachable!() };
        let (rotation, key) = (self.rotation(), operator(1).0);
        let (committee, id, limit, shard) = (self.script.name, open.body.id(), MAX_PAGE, 0);
        let topic = Topic::Committee(committee);
        let payload = Payload(vec![0; MAX_PAYLOAD_BYTES].into());
        let large_open = Open { payload, ..open.body.clone() }.sign(key);
        self.script.insist(self.asked, Request::Open(open)).unwrap();
        let chain = Request::Chain { committee, from: 1, limit, times: true };
        let Ok(Reply::Chain(proof)) = self.script.insist(self.asked, chain.clone()) else {
            panic!("no chain")
        };
        let selection = Selection { committee: Some(committee), ..Selection::default() };
        let feed = FeedQuery { selection, ..FeedQuery::default() };
        let scope = ListingScope { committee, from_ms: 0, until_ms: None, after: None };
        let stolen = self.script.epoch.keys().find(|it| **it != key.public_key()).unwrap();
        let joining = Vec::from_iter(self.script.epoch.keys().copied());
        vec![
            vote,
            Request::Open(large_open.into()),
            Request::Propose(rotation.proposal.clone().into()),
            Request::Found(self.genesis.clone()),
            self.script.sign_order(Order::WriteOff { nodes: vec![self.asked] }),
            Request::Committee { committee },
            chain,
            Request::Item {
                committee,
                subject: Subject::Decision,
                id,
                wait_ms: 0,
                generation_id: None,
            },
            Request::Certificate { committee, id, generation_id: None, times: true },
            Request::Referenced { committee, reference: "17".parse().unwrap() },
            Request::Pending { topic, after: None, limit },
            Request::History { committee, after: None, limit },
            Request::Events { topic, after: Some(Cursor::FOUNDING), wait_ms: 0 },
            Request::Committees { key: None, after: None, limit },
            Request::Network,
            Request::Fleet,
            Request::ROSTER,
            Request::Outcomes(feed.into()),
            Request::Notices(Subscription { joining, ..Subscription::default() }.into()),
            Request::Prove(proof.into()),
            Request::Proposals {
                shard,
                committee: None,
                key: None,
                alarming: false,
                after: None,
                limit,
            },
            Request::Progress { shard },
            Request::Locate { topic, bookmark: Box::default() },
            Request::Report(Report::sign(&self.script.epoch, *stolen, key).into()),
            Request::Reports { committee },
            Request::Enact(rotation.into()),
            Request::Founding { committee },
            Request::Attest {
                nonce: Nonce::ZERO,
                committees: vec![committee; attestation::MAX_ATTESTED],
                decisions: Vec::new(),
            },
            Request::Listing { scope: scope.into(), limit },
        ]
    }
}

/// A kind is the first byte of its encoding. An unknown one is refused before the decoder misses its fields.
fn all_kinds() -> BTreeSet<u8> {
    let is_known = |kind: &u8| {
        postcard::from_bytes::<Request>(&[*kind]) != Err(postcard::Error::SerdeDeCustom)
    };
    (0..).take_while(is_known).collect()
}

fn no_kind_of_request_reads_the_ledgers_past_the_rate(is_shard_up: bool) {
    const FLOOD_MS: u64 = 100;
    let mut it = Largest::new();
    let requests = it.every_kind();
    let kind = |request: &Request| postcard::to_stdvec(request).unwrap()[0];
    assert_eq!(BTreeSet::from_iter(requests.iter().map(kind)), all_kinds(), "send every kind here");
    if !is_shard_up {
        it.take_the_shard_down();
    }
    for request in requests {
        let name = format!("requests of kind {}", kind(&request));
        it.script.read(it.asked);
        let (before, start) = (it.read_cost(), it.script.world.now());
        // The signatures of a write make it dear to simulate.
        let step = if request.is_write() { FLOOD_MS / 4 } else { 1 };
        (0..FLOOD_MS)
            .step_by(step as usize)
            .for_each(|ms| it.submit("hog", ms, ms, request.clone()));
        it.script.world.sleep(FLOOD_MS);
        it.serves_a_bystander(&name);
        let (cost, took_ms) = (it.read_cost() - before, it.script.world.now() - start);
        assert!(cost <= took_ms * BYTES_PER_MS + SLACK_BYTES, "{name} cost {cost} in {took_ms} ms");
        it.script.world.sleep(2500);
        it.script.world.advance(it.script.world.now());
    }
}

#[test]
fn no_kind_of_request_reads_the_ledgers_past_the_rate_while_its_shard_is_up() {
    no_kind_of_request_reads_the_ledgers_past_the_rate(true);
}

#[test]
fn no_kind_of_request_reads_the_ledgers_past_the_rate_while_its_shard_is_down() {
    no_kind_of_request_reads_the_ledgers_past_the_rate(false);
}

#[test]
fn one_credentials_reads_take_no_place_of_anothers() {
    let mut it = Largest::new();
    let list = Request::Committees { key: None, after: None, limit: MAX_PAGE };
    (0..25_000).for_each(|nth| it.submit("hog", 0, nth, list.clone()));
    it.serves_a_bystander("more lists than may wait");
}

#[test]
fn the_reads_of_one_committee_in_one_round_decode_it_once() {
    let mut it = Largest::new();
    it.take_the_shard_down();
    let before = it.read_cost();
    it.script.read(it.asked);
    let (once, before) = (it.read_cost() - before, it.read_cost());
    (0..500).for_each(|nth| it.submit("acme", 0, nth, it.script.reading()));
    it.script.world.sleep(100);
    let answers = it.script.world.advance(it.script.world.now());
    assert_eq!(answers.iter().filter(|it| it.1.is_ok()).count(), 500);
    assert!(it.read_cost() - before < 2 * once, "{} against {once}", it.read_cost() - before);
}

#[test]
fn a_page_of_a_long_chain_reads_little_that_it_has_no_room_for() {
    const ROTATIONS: u64 = 40;
    let mut it = Largest::new();
    for _ in 0..ROTATIONS {
        let rotation = it.rotation();
        it.script.execute(it.asked, Request::Enact(rotation.into()));
    }
    it.take_the_shard_down();
    let before = it.read_cost();
    it.script.read(it.asked);
    let (one_link, before) = (it.read_cost() - before, it.read_cost());
    let page = Request::Chain { committee: it.script.name, from: 2, limit: MAX_PAGE, times: false };
    let Ok(Reply::Chain(chain)) = it.script.insist(it.asked, page) else { panic!("no chain") };
    assert_eq!(Vec::from_iter(chain.links.iter().map(|it| it.epoch().number())), [2, 3]);
    let links_read = (it.read_cost() - before) / one_link;
    assert!(links_read < ROTATIONS * 2 / 3, "it read {links_read} links");
}

/// A leader answers with the very epoch that it holds, so the count of that shows who else keeps the answer.
#[test]
fn an_attestation_that_waits_for_one_committee_keeps_no_epoch_of_another() {
    let mut script = Script::new(Scenario::calm(5, 3, 2));
    script.turn_to(0);
    let (awaited, away) = (script.name, script.replicas(0)[0]);
    script.turn_to(1);
    let leader = script.replicas(0)[0];
    assert_ne!(leader, away, "one node leads both shards");
    let epoch = script.view(leader).epoch;
    assert!(Arc::ptr_eq(&epoch, &script.view(leader).epoch));
    let (holders, until) = (Arc::strong_count(&epoch), script.world.now() + 60);
    script.world.stalls.insert((away, leader), until);
    let committees = [vec![script.name; attestation::MAX_ATTESTED - 1], vec![awaited]].concat();
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions: Vec::new() };
    script.world.submit(leader, 0, attest);
    assert!(script.world.advance(until - 1).is_empty());
    assert_eq!(Arc::strong_count(&epoch), holders);
    let Ok(Reply::Attestation(attestation)) = script.next_answer() else { panic!("none came") };
    assert_eq!(attestation.committees.len(), attestation::MAX_ATTESTED);
    assert_eq!(attestation.committees[0].hash, epoch.hash());
}

/// Five nodes, and so many committees of 18 on a shard that is down. Returns their names, and a node with no replica.
fn stranded(count: usize) -> (Script, Vec<Name>, NodeId) {
    let mut script = Script::new(Scenario::calm(5, 3, 1));
    let keys = Vec::from_iter((0..18).map(|nth| SecretKey::from_seed([nth + 100; 32])));
    let member = |(nth, key): (_, &SecretKey)| {
        Member::voter(format!("n{nth}").parse().unwrap(), key.public_key())
    };
    let config = Config::new(keys.iter().enumerate().map(member).collect(), 1);
    let names = Vec::from_iter((0..count).map(|nth| format!("vault-{nth}").parse().unwrap()));
    for name in &names {
        let epoch = script.first_epoch(0, *name, config.clone());
        script.insist(0, Request::Found(Link::found(epoch, &keys).into())).unwrap();
    }
    let replicas = script.replicas(0);
    let asked = script.others(&replicas)[0];
    script.cut_power(&replicas[..2]);
    script.read(asked);
    (script, names, asked)
}

#[test]
fn a_hundred_payers_get_whole_attestations_of_a_down_shard_and_hold_up_no_lone_read() {
    const PAYERS: u64 = 100;
    let (mut script, committees, asked) = stranded(attestation::MAX_ATTESTED);
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions: Vec::new() };
    // Each comes in a round of its own.
    (0..PAYERS).for_each(|nth| script.world.submit_after(nth, asked, nth, attest.clone()));
    script.world.submit_after(PAYERS, asked, PAYERS, script.reading());
    let mut answers = Vec::new();
    for (ms, expected) in [(PAYERS + 30, PAYERS..=PAYERS), (200, 0..=PAYERS)] {
        script.world.sleep(ms);
        answers.extend(script.world.advance(script.world.now()));
        for ticket in expected {
            match answers.iter().find(|it| it.0 == ticket).map(|it| &it.1) {
                Some(Ok(Reply::Attestation(it))) => assert_eq!(it.committees.len(), 200),
                other => assert!(matches!(other, Some(Ok(_))), "{ticket} has {other:?}"),
            }
        }
    }
}

/// Payers attest so many committees of a down shard twice. Says whether the second time spares the ledger.
fn are_remembered(count: usize) -> bool {
    let (mut script, committees, asked) = stranded(count);
    let read_cost = |it: &Script| it.world.core(asked).unwrap().witness().read_cost();
    let [first, second] = [(); 2].map(|()| {
        let before = read_cost(&script);
        for (ticket, some) in (0..).zip(committees.chunks(attestation::MAX_ATTESTED)) {
            let (nonce, committees, decisions) = (Nonce::ZERO, some.into(), Vec::new());
            script.world.submit(asked, ticket, Request::Attest { nonce, committees, decisions });
        }
        script.world.sleep(2500);
        read_cost(&script) - before
    });
    second < first / 20
}

#[test]
#[should_panic(expected = "open bug Y161: ")]
fn thousands_of_a_down_shards_committees_are_not_read_again_in_each_round() {
    assert!(are_remembered(400));
    assert!(are_remembered(3600), "open bug Y161: the rest are read at the ledgers' pace");
}

#[test]
fn what_is_remembered_of_a_down_shard_does_not_outlast_a_rotation() {
    let (mut script, mut committees, asked) = stranded(2);
    committees.insert(1, script.name);
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions: Vec::new() };
    let epoch = |script: &mut Script| match script.insist(asked, attest.clone()) {
        Ok(Reply::Attestation(it)) => it.committees[1].epoch,
        other => panic!("{other:?}"),
    };
    assert_eq!(epoch(&mut script), 1);
    let (began, replicas) = (script.world.now(), script.replicas(asked));
    script.start(&replicas[..2]);
    script.world.sleep(3000);
    script.rotate(asked);
    script.cut_power(&replicas[..2]);
    assert_eq!(epoch(&mut script), 2);
    assert!(script.world.now() < began + 10_000, "it had forgotten by itself");
}

#[test]
fn attestations_keep_only_so_many_voters_and_leave_room_for_another_credentials() {
    const FLOOD: u64 = 200;
    let mut it = Largest::new();
    let mut approved = it.rotation();
    let mut all = it.script.epoch.config().clone();
    (all.threshold, all.rotation_threshold) = (MAX_MEMBERS as _, MAX_MEMBERS as _);
    let next = it.script.epoch.successor(all).unwrap().into();
    let proposal = Proposal { next, ..approved.proposal.body }.sign(operator(1).0);
    approved = Approved::by(proposal, it.keys.iter().chain([operator(1).0]));
    let epoch = approved.proposal.body.next.clone();
    it.script.execute(it.asked, Request::Enact(approved.into()));
    let (Request::Open(open), _) = it.script.decision(it.asked) else { unreachable!() };
    let id = open.body.id();
    it.script.insist(it.asked, Request::Open(open)).unwrap();
    for key in &it.keys {
        let vote = Vote::sign(Subject::Decision, &epoch, id, Choice::Approve, key);
        it.script.world.submit(it.asked, 0, Request::Vote(vote));
    }
    it.script.world.sleep(200);
    it.script.world.advance(it.script.world.now());
    let (committees, decisions) = (vec![it.script.name], vec![id; 16]);
    let attest = Request::Attest { nonce: Nonce::ZERO, committees, decisions };
    let leader = it.script.replicas(it.asked)[0];
    let codes = |it: &mut Largest, senders: &[&str]| {
        for (ticket, sender) in (0..).zip(senders) {
            it.script
                .world
                .senders
                .insert(ticket, Sender::Reader(Box::new(sender.parse().unwrap()), Prefixes::ALL));
            it.script.world.submit(leader, ticket, attest.clone());
        }
        it.script.world.sleep(500);
        let mut answers = it.script.world.advance(it.script.world.now());
        answers.sort_by_key(|it| it.0);
        Vec::from_iter(answers.into_iter().map(|(_, answer)| match answer {
            Ok(Reply::Attestation(it)) => {
                let each = it.decisions.unwrap().each;
                assert!(each.len() == 16 && each[15].approvals.len() == MAX_MEMBERS - 1);
                true
            }
            Err(Failure::Unknown(Unknown::Busy)) => false,
            other => panic!("{other:?}"),
        }))
    };
    let senders = [vec!["hog"; FLOOD as usize], vec!["acme"]].concat();
    let first = codes(&mut it, &senders);
    let whole = first.iter().filter(|it| **it).count();
    assert!((10..150).contains(&whole) && first[FLOOD as usize], "{whole} were whole");
    assert_eq!(codes(&mut it, &senders[..10]), [true; 10], "the room was not given back");
}
