//! One committee's flood of costly requests does not hold up another's on the same shard.

use crate::references::{ARCHIVED_MS, archiving};
use crate::script::{Script, signer};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, operator};

impl Script {
    fn time(&mut self, request: Request) -> u64 {
        let start = self.world.now();
        self.insist(0, request).unwrap();
        self.world.now() - start
    }

    /// How many of the tickets below `last` are answered before it, which must succeed.
    fn answered_before(&mut self, last: u64) -> usize {
        let answers = std::iter::repeat_with(|| self.world.advance(u64::MAX)).flatten();
        let (place, (_, answer)) = answers.enumerate().find(|(_, it)| it.0 == last).unwrap();
        answer.unwrap_or_else(|why| panic!("after {place} of the flood: {why}"));
        place
    }
}

#[test]
fn a_rotation_overtakes_the_large_opens_of_another_committee() {
    const FLOOD: u64 = 400;
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let (key, member) = operator(1);
    let config = Config::new(vec![member], 1);
    let hog = script.first_epoch(0, "hog".parse().unwrap(), config);
    script.insist(0, Request::Found(Link::found(hog.clone(), [key]).into())).unwrap();
    let (_, consent) = script.prepare_rotation(0);
    let Request::Open(sample) = script.decision(0).0 else { unreachable!() };
    let (start, payload) = (script.world.now(), Payload(vec![0; 64 << 10].into()));
    for nth in 0..FLOOD {
        let terms = Terms { nonce: Nonce(u128::from(nth).to_be_bytes()), ..sample.body.terms };
        let (committee, genesis, payload) = (hog.committee(), hog.genesis(), payload.clone());
        let open = Open {
            committee,
            genesis,
            terms,
            payload,
            opener: key.public_key(),
            reference: None,
            rule: None,
        };
        script.world.submit_after(0, 0, nth, Request::Open(open.sign(key).into()));
    }
    script.world.submit_after(1, 0, FLOOD, consent);
    let mut order = Vec::new();
    while order.len() as u64 <= FLOOD {
        for (nth, answer) in script.world.advance(u64::MAX) {
            answer.unwrap_or_else(|why| {
                panic!("{nth} after {} ms: {why}", script.world.now() - start)
            });
            order.push(nth);
        }
    }
    let place = order.iter().position(|nth| *nth == FLOOD).unwrap();
    assert!(place < 100, "it was answered after {place} of the flood");
}

#[test]
fn an_archived_reference_is_found_beside_a_flood_of_another_committees() {
    const FLOOD: u64 = 6000;
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let (key, member) = operator(1);
    let config = Config::new(vec![member], 1);
    let hog = script.first_epoch(0, "hog".parse().unwrap(), config);
    script.insist(0, Request::Found(Link::found(hog.clone(), [key]).into())).unwrap();
    let mut again = Vec::new();
    for epoch in [script.epoch.clone(), hog.into()] {
        (script.name, script.epoch) = (epoch.committee(), epoch);
        script.ended(0, "17", Choice::Approve);
        again.push(script.refer(0, "17", "pay").request);
    }
    script.world.sleep(ARCHIVED_MS);
    let leader = script.replicas(0)[0];
    script.world.machine(leader).slow_lanes_ms.insert(Lane::Screen, 20);
    (0..FLOOD).for_each(|nth| script.world.submit(leader, nth, again[1].clone()));
    script.world.submit_after(5, leader, FLOOD, again[0].clone());
    let place = script.answered_before(FLOOD);
    assert!(place < 24, "it waited for {place} reads of the archive");
}

#[test]
fn a_list_of_alarms_overtakes_another_credentials_lists_and_its_own_other_lists() {
    const FLOOD: u64 = 600;
    for (flooder, alarming) in [("acme", true), ("watcher", false)] {
        let mut script = Script::new(Scenario::calm(3, 3, 1));
        (0..100).for_each(|_| drop(script.prepare_rotation(0)));
        for nth in 0..=FLOOD {
            let (name, alarming) =
                if nth < FLOOD { (flooder, alarming) } else { ("watcher", true) };
            let sender = Sender::Reader(Box::new(name.parse().unwrap()), Prefixes::ALL);
            let (committee, key, after) = Default::default();
            let list = Request::Proposals { shard: 0, committee, key, alarming, after, limit: 100 };
            script.world.senders.insert(nth, sender);
            script.world.submit_after(nth / FLOOD, 0, nth, list);
        }
        let place = script.answered_before(FLOOD);
        assert!(place < 30, "it was answered after {place} lists of {flooder}");
    }
}

#[test]
fn a_list_of_committees_overtakes_another_credentials_lists() {
    const FLOOD: u64 = 600;
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let (key, member) = operator(1);
    for nth in 0..100 {
        let (name, config) =
            (format!("c{nth}").parse().unwrap(), Config::new(vec![member.clone()], 1));
        let epoch = script.first_epoch(0, name, config);
        script.insist(0, Request::Found(Link::found(epoch, [key]).into())).unwrap();
    }
    for nth in 0..=FLOOD {
        let name = if nth < FLOOD { "hog" } else { "acme" };
        script
            .world
            .senders
            .insert(nth, Sender::Reader(Box::new(name.parse().unwrap()), Prefixes::ALL));
        script.world.submit_after(
            nth / FLOOD,
            0,
            nth,
            Request::Committees { key: None, after: None, limit: 100 },
        );
    }
    let place = script.answered_before(FLOOD);
    assert!(place < 30, "it was answered after {place} lists");
}

/// A poll for each shard that node 0 does not lead, with an open for the same shard.
fn polls_to_forward(script: &mut Script, shards: u32) -> Vec<(Request, Request)> {
    let mut polls = Vec::new();
    for shard in 0..shards {
        script.turn_to(shard);
        let Request::Item { committee, subject, id, .. } = script.open(0, 600_000).reading() else {
            unreachable!()
        };
        let poll =
            Request::Item { committee, subject, id, wait_ms: MAX_WAIT_MS, generation_id: None };
        polls.extend((script.replicas(0)[0] != 0).then(|| (poll, script.decision(0).0)));
    }
    polls
}

#[test]
fn forwarded_polls_keep_no_other_request_from_its_leader() {
    const PLACES: u64 = 200_000;
    let mut script = Script::new(Scenario::calm(3, 3, 6));
    let polls = polls_to_forward(&mut script, 6);
    assert!(polls.len() > 2, "the leaders have room for more polls than node 0");
    script.world.sleep(1000);
    let poll = |nth: u64| polls[nth as usize % polls.len()].0.clone();
    (0..PLACES).for_each(|nth| script.world.submit_after(nth / 100, 0, nth, poll(nth)));
    script.world.sleep(3000);
    assert_eq!(script.world.metrics(0).unwrap().forwarded as u64, PLACES);
    let answer = script.world.call(0, polls[0].1.clone());
    assert!(answer.is_ok(), "{answer:?}");
}

#[test]
fn copies_of_forwarded_polls_take_no_places() {
    let mut script = Script::new(Scenario::calm(3, 3, 3));
    let polls = polls_to_forward(&mut script, 3);
    assert_eq!(polls.len(), 2, "node 0 leads one shard");
    // A frame that is overtaken passes for a lost one, so the polls are sent again. They just fit without their copies.
    script.world.sleep(1000);
    (0..200_000).for_each(|nth| {
        script.world.submit_after(nth / 100, 0, nth, polls[nth as usize % 2].0.clone())
    });
    script.world.sleep(3000);
    // A few may also have made a detour, and then hold their place under the name that it gave them.
    let forwarded = [0, 1, 2].map(|id| script.world.metrics(id).unwrap().forwarded);
    assert!(forwarded.iter().sum::<usize>() == 200_000 && forwarded[0] > 199_000, "{forwarded:?}");
    let answer = script.world.call(0, polls[0].1.clone());
    assert!(answer.is_ok(), "{answer:?}");
}

/// A storm of them would otherwise wait for the network, however idle the nodes were.
#[test]
fn proposals_of_several_entries_are_under_way_at_once() {
    const RIVALS: u64 = 240;
    const SYNC_MS: u64 = 40;
    let mut script = Script::new(Scenario { sync_ms: SYNC_MS, ..Scenario::calm(3, 3, 1) });
    let Request::Propose(sample) = script.prepare_rotation(0).0 else { unreachable!() };
    let key = (0..).map(operator).find(|(_, it)| it.key == sample.body.proposer).unwrap().0;
    let member = |seat: u8| {
        let key = quorate_crypto::SecretKey::from_seed([seat; 32]).public_key();
        Member::voter(format!("m{seat}").parse().unwrap(), key)
    };
    let next = script.epoch.successor(Config::new((0..64).map(member).collect(), 1)).unwrap();
    for nth in 0..RIVALS {
        let terms = Terms { nonce: Nonce(u128::from(nth).to_be_bytes()), ..sample.body.terms };
        let rival = Proposal { next: next.clone().into(), terms, ..sample.body };
        script.world.submit_after(0, 0, nth, Request::Propose(rival.sign(key).into()));
    }
    let (start, mut answered) = (script.world.now(), 0);
    while answered < RIVALS {
        for (_, answer) in script.world.advance(u64::MAX) {
            answer.unwrap();
            answered += 1;
        }
    }
    let syncs = (script.world.now() - start) / SYNC_MS;
    assert!(syncs < 6, "eight entries took the time of {syncs} syncs");
}

#[test]
fn a_lone_replica_answers_a_read_without_waiting_for_a_timer() {
    let mut script = Script::new(Scenario::calm(1, 1, 1));
    let waits = Vec::from_iter((0..10).map(|_| script.time(script.reading())));
    assert!(waits.iter().all(|wait| *wait < 30), "{waits:?}");
}

#[test]
fn large_enactments_are_replayed_from_every_disk() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let key = |nth: u32| SecretKey::from_seed(Hash::of(&nth.to_be_bytes()).0);
    let (old, new) = (signer(&script.epoch), Vec::from_iter((0..300).map(key)));
    let member = |(nth, key): (_, &SecretKey)| {
        Member::voter(format!("n{nth}").parse().unwrap(), key.public_key())
    };
    let members = script.epoch.members().iter().cloned().chain(new.iter().enumerate().map(member));
    let config = Config::new(members.collect(), 1);
    let (Request::Propose(small), _) = script.prepare_rotation(0) else { unreachable!() };
    for _ in 0..3 {
        let next = script.epoch.successor(config.clone()).unwrap().into();
        let whole =
            Approved::by(Proposal { next, ..small.body }.sign(old), new.iter().chain([old]));
        script.execute(0, Request::Enact(whole.into()));
    }
    script.restart(&[0, 1, 2]);
    script.decide(0);
    assert_eq!(script.read(0).0, 4);
}
