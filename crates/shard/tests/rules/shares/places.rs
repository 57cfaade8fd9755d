//! On a shard with no room at all, each key still has a place for a removal and its votes.

use super::{found_large, until_refused};
use crate::enactments::{approved, enact};
use crate::reports::{DELAY_MS, locked, public, report, revoking};
use crate::shard::*;
use quorate_crypto::{Algorithm, SecretKey};
use quorate_protocol::reply::Outcome::{Barred, Executed, Open, Stale, Vetoed};
use quorate_protocol::*;
use quorate_shard::state::Room;

/// After a restart, so that all must come back from a checkpoint.
fn fill(shard: &mut Shard) {
    shard.restart();
    shard.state.set_room(Room { share_bytes: 1 << 20, free_bytes: 0, ..Room::default() });
}

fn full(first: Config) -> Shard {
    let mut shard = Shard::with(Limits::default(), first);
    let name = std::mem::replace(&mut shard.name, "hog".parse().unwrap());
    let hogs = config("abcdefghijklmnopqrstuvwxyz", 2);
    shard.run(shard.founding(hogs.clone())).unwrap();
    (0..100).for_each(|_| drop(shard.propose('a', hogs.clone()).unwrap()));
    shard.name = name;
    fill(&mut shard);
    shard
}

fn inbox(shard: &mut Shard, who: char) -> Topic {
    Topic::Inbox { key: public(who), shard: shard.name.shard(1) }
}

#[test]
fn nothing_that_hostile_seats_propose_or_vote_keeps_out_a_replacement() {
    let (honest, hostile) = ("abcdefghijk", "lmnopqrst");
    let mut shard = full(config(&[honest, hostile].concat(), 11));
    let litter =
        hostile.chars().map(|by| shard.propose(by, config("bcdefghijklmnopqrst", 1)).unwrap());
    let litter = Vec::from_iter(litter);
    for (item, by) in litter.iter().flat_map(|it| ('a'..='t').map(move |by| (it, by))) {
        _ = shard.vote(
            item,
            by,
            if hostile.contains(by) { Choice::Approve } else { Choice::Reject },
        );
    }
    let after = Some(shard.state.cursor());
    let next = revoking("st", config("abcdefghijklmnopqrZ", 11));
    let removal = shard.propose('a', next).unwrap();
    shard.approve(&removal, honest);
    let before = shard.read(&removal);
    fill(&mut shard);
    assert_eq!(shard.read(&removal), before);

    let topic = inbox(&mut shard, 'Z');
    let events = shard.run(Request::Events { topic, after, wait_ms: 0 });
    assert!(matches!(events, Ok(Reply::Events(it)) if it.events.len() == 1));
    let topic = inbox(&mut shard, 'Z');
    let pending = shard.run(Request::Pending { topic, after: None, limit: 9 });
    assert!(matches!(pending, Ok(Reply::Items(it)) if it.proposals[0].id == removal.id));

    assert_eq!(shard.approve(&removal, "Z"), Executed);
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()), Ok(shard.live()));
    (0..2).for_each(|_| fill(&mut shard));
    assert_eq!(shard.state.resident_items(), 100, "only the hog's are left");
    assert_eq!(shard.outcome(&litter[8]), Stale);
}

#[test]
fn a_third_of_a_thousand_seats_take_little_memory_and_keep_out_no_removal() {
    let mut shard = full(config("a", 1));
    shard.state.set_room(Room::default());
    let (keys, live) = found_large(&mut shard, 1000);
    fill(&mut shard);
    let before = shard.state.bytes();
    let mut propose = |by: usize, ousted: usize| {
        let mut next = live.config().clone();
        next.members.remove(ousted);
        let (next, proposer) = (live.successor(next).unwrap().into(), keys[by].public_key());
        let proposal = Proposal { next, proposer, terms: shard.terms() };
        shard.run(Request::Propose(proposal.clone().sign(&keys[by]).into())).unwrap();
        proposal.id()
    };
    (0..333).for_each(|by| _ = propose(by, 999 - by));
    let removal = propose(999, 0);
    assert!(shard.state.bytes() - before < 1000 * 334);
    for by in &keys[333..] {
        let vote = Vote::sign(Subject::Proposal, &live, removal, Choice::Approve, by);
        shard.run(Request::Vote(vote)).unwrap();
    }
    assert_eq!(shard.live().members().len(), 999);
}

#[test]
fn a_key_that_every_rule_names_can_be_revoked() {
    let ruled = |members: &str| {
        let mut plain = config(members, 1);
        for it in &mut plain.members {
            it.name = it.name.as_str().repeat(63).parse().unwrap();
        }
        let names = || plain.members.iter().map(|it| it.name).collect();
        let rule = |nth| Rule {
            name: format!("rule-{nth}").parse().unwrap(),
            clauses: vec![Clause {
                need: members.len() as _,
                members: names(),
                except_opener: false,
            }],
        };
        Config { threshold: 0, rules: (10..10 + MAX_RULES).map(rule).collect(), ..plain.clone() }
    };
    let mut shard = full(ruled("abmxy"));
    let removal = shard.propose('a', revoking("m", ruled("abxy"))).unwrap();
    assert_eq!(shard.approve(&removal, "abx"), Executed);
}

#[test]
fn requests_in_flight_together_take_no_more_than_one_place() {
    let mut shard = full(config("abcdefghijklmnopqrst", 11));
    let (live, next) = (shard.live(), config("abcdefghijklmnopqrs", 11));
    let all = [(); 9].map(|()| shard.proposing(&live, 'a', next.clone()).0);
    shard.log_in_flight(&all);
    assert_eq!(shard.state.resident_items(), 101);
    let items = Vec::from_iter(('b'..='t').map(|by| shard.propose(by, next.clone()).unwrap()));
    let before = shard.state.bytes();
    shard.log_in_flight(&Vec::from_iter(items.iter().map(|it| it.vote('a', Choice::Approve))));
    assert!((1..1000).contains(&(shard.state.bytes() - before)));
}

#[test]
fn a_key_that_has_filled_its_place_gets_it_back_or_approves_in_an_enactment() {
    let mut shard = full(config("abcdefghijklmnopqrst", 11));
    let (next, mut proposers) = (config("abcdefghijklmnopqrs", 11), 'b'..='t');
    let mut last = None;
    let (_, whose) = until_refused(|| {
        let by = String::from_iter(proposers.next());
        let (whole, item) = approved(&mut shard, &by, next.clone());
        shard.run(Request::Propose(last.insert(whole.proposal).clone().into())).unwrap();
        shard.vote(&item, 'a', Choice::Approve)
    });
    assert!(whose.contains("member `a`") && whose.contains("all its approvals"), "{whose}");
    assert_eq!(enact(&mut shard, &Approved::by(last.unwrap(), ('a'..='k').map(key))), Ok(Executed));
    shard.propose('a', config("abcdefghijklmnopqr", 11)).unwrap_err();
    (0..2).for_each(|_| fill(&mut shard));
    shard.rotate(config("abcdefghijklmnopqr", 11));
}

#[test]
fn only_two_of_them_wait_and_those_take_every_veto() {
    let mut shard = full(locked(config("abcde", 3)));
    let items = ['a', 'b', 'c', 'd', 'e'].map(|by| shard.propose(by, config("abcd", 3)).unwrap());
    items[3..].iter().for_each(|it| _ = shard.vote(it, 'e', Choice::Reject).unwrap());
    shard.vote(&items[0], 'e', Choice::Veto).unwrap_err();
    items[..2].iter().for_each(|it| assert_eq!(shard.approve(it, "abc"), Open));
    shard.vote(&items[2], 'a', Choice::Approve).unwrap_err();
    fill(&mut shard);
    assert_eq!(shard.state.alarms().count(), 2);
    "de".chars().for_each(|by| _ = shard.vote(&items[0], by, Choice::Veto).unwrap());
    shard.serve(2 * DELAY_MS);
    assert_eq!([0, 1].map(|nth| shard.outcome(&items[nth])), [Vetoed, Executed]);
}

#[test]
fn a_report_bars_such_a_thaw_unless_that_revokes_its_key() {
    let mut shard = full(crate::reports::frozen(config("abcm", 2)));
    let thaw = shard.propose('a', revoking("m", config("abc", 2))).unwrap();
    report(&mut shard, "b", 'm');
    report(&mut shard, "m", 'a');
    assert_eq!(shard.outcome(&thaw), Open);
    report(&mut shard, "c", 'c');
    assert_eq!(shard.outcome(&thaw), Barred);
}

/// `a` proposes a passkey in place of `t`, and rejects two hostile proposals. Returns hers, and the passkey's consent.
fn replace_by_passkey(shard: &mut Shard) -> (Item, Request) {
    let passkey = SecretKey::from_bytes(Algorithm::Passkey, &[7; 32]).unwrap();
    let mut next = revoking("t", config("abcdefghijklmnopqrs", 11));
    next.members.push(Member::voter("z".parse().unwrap(), passkey.public_key()));
    let item = shard.propose('a', next).unwrap();
    shard.approve(&item, "a");
    for by in ['s', 't'] {
        let hostile = shard.propose(by, config("bcdefghijklmnopqrst", 11)).unwrap();
        shard.vote(&hostile, 'a', Choice::Reject).unwrap();
    }
    let consent = Vote::sign(Subject::Proposal, &item.epoch, item.id, Choice::Approve, &passkey);
    (item, Request::Vote(consent))
}

#[test]
fn a_consent_that_is_too_large_for_its_place_is_taken_as_the_last_approval() {
    let plain = config("abcdefghijklmnopqrst", 11);
    for first in [plain.clone(), locked(plain)] {
        let mut shard = full(first);
        let (item, consent) = replace_by_passkey(&mut shard);
        let early = shard.run(consent.clone()).unwrap_err().to_string();
        assert_eq!(shard.approve(&item, "bcdefghijk"), Open);
        fill(&mut shard);
        shard.run(consent).unwrap();
        shard.serve(2 * DELAY_MS);
        assert_eq!(shard.outcome(&item), Executed);
        assert!(early.contains("the last approval"), "{early}");
    }
}

#[test]
#[should_panic(expected = "open bug M107: ")]
fn so_is_one_that_comes_before_the_approvals() {
    let mut shard = full(config("abcdefghijklmnopqrst", 11));
    let (_, consent) = replace_by_passkey(&mut shard);
    if let Err(refusal) = shard.run(consent) {
        assert!(refusal.to_string().contains("proposal_bytes"), "{refusal}");
        panic!("open bug M107: {refusal}");
    }
}

/// Each hostile seat and then an honest member make a proposal, and a rival executes. A checkpoint later she makes her next.
fn second_removal(seats: usize, hostile: usize) -> Result<Reply, Refusal> {
    let mut shard = full(config("a", 1));
    shard.state.set_room(Room::default());
    let (keys, first) = found_large(&mut shard, seats as _);
    fill(&mut shard);
    let oust = |shard: &mut Shard, by: usize| {
        let (live, proposer) = (shard.live(), keys[by].public_key());
        let mut next = live.config().clone();
        next.members.retain(|it| it.key != keys[live.number() as usize].public_key());
        let next = live.successor(next).unwrap().into();
        let proposal = Proposal { next, proposer, terms: shard.terms() };
        (proposal.id(), shard.run(Request::Propose(proposal.sign(&keys[by]).into())))
    };
    (0..hostile).chain([seats - 1]).for_each(|by| _ = oust(&mut shard, by).1.unwrap());
    let (removal, _) = oust(&mut shard, seats - 2);
    for by in keys.iter().rev().take(first.config().rotation_threshold as usize) {
        let vote = Vote::sign(Subject::Proposal, &first, removal, Choice::Approve, by);
        shard.run(Request::Vote(vote)).unwrap();
    }
    assert_eq!(shard.live().members().len(), seats - 1);
    fill(&mut shard);
    oust(&mut shard, seats - 1).1
}

#[test]
fn one_checkpoint_frees_a_place_however_many_of_a_hundred_seats_are_hostile() {
    second_removal(100, 45).unwrap();
}

#[test]
#[should_panic(expected = "open bug M110: ")]
fn so_it_does_among_a_thousand() {
    if let Err(refusal) = second_removal(1000, 45) {
        assert!(refusal.to_string().contains("proposal_bytes"), "{refusal}");
        panic!("open bug M110: {refusal}");
    }
}
