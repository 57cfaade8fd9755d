//! What a node says of the past: the time of a signed list, the times of votes, and old winners.

use crate::items::outcome_of;
use crate::script::Script;
use quorate_protocol::listing::{Listing, ListingScope};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Scenario, operator};

fn listing(script: &mut Script, node: NodeId) -> Listing {
    let scope = ListingScope { committee: script.name, from_ms: 0, until_ms: None, after: None };
    match script.insist(node, Request::Listing { scope: scope.into(), limit: 100 }) {
        Ok(Reply::Listing(page)) => page.listing,
        other => panic!("{other:?} is no listing"),
    }
}

/// A list is signed while one node is down and another's clock is wrong. Both are then put right.
/// Returns how long before that list's time the next decision is dated.
fn overlap_ms_of_an_early_list(clock_error_ms: i64) -> Millis {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let [leader, dead, fast] = script.replicas(0).try_into().unwrap();
    script.skew(&[fast], clock_error_ms);
    script.cut_power(&[dead]);
    script.world.sleep(4000);
    let early = listing(&mut script, leader);
    script.skew(&[fast], 0);
    script.start(&[dead]);
    script.world.sleep(4000);
    script.approved(leader);
    let [hidden] = listing(&mut script, leader).decisions.try_into().unwrap();
    assert!(early.decisions.is_empty() && early.next.is_none());
    early.now_ms.saturating_sub(hidden.opened_ms)
}

#[test]
#[should_panic(expected = "open bug Z50: ")]
fn a_list_from_a_spell_in_which_most_clocks_were_fast_covers_no_later_decision() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let all = script.replicas(0);
    script.skew(&all, 3_600_000);
    script.world.sleep(4000);
    let early = listing(&mut script, all[0]);
    script.skew(&all, 0);
    script.world.sleep(200_000);
    script.approved(all[0]);
    let [hidden] = listing(&mut script, all[0]).decisions.try_into().unwrap();
    assert!(
        early.now_ms <= hidden.opened_ms,
        "open bug Z50: the list lacks a decision of its time"
    );
}

#[test]
fn a_signed_list_covers_no_time_at_which_a_decision_can_still_open() {
    assert_eq!(overlap_ms_of_an_early_list(0), 0);
    let ms = overlap_ms_of_an_early_list(3_600_000);
    assert!(ms == 0, "the list lacks a decision from {ms} ms before its time");
}

#[test]
fn a_list_of_an_idle_shard_is_of_the_present() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    script.world.sleep(60_000);
    let asked_ms = script.world.time_of_day();
    assert!(listing(&mut script, 0).now_ms + 2000 >= asked_ms);
}

fn rotate(script: &mut Script) -> Request {
    let vote = script.propose(0, |_| ()).vote(Choice::Approve);
    script.execute(0, vote.clone());
    script.world.sleep(1000);
    vote
}

#[test]
fn a_retried_winner_says_executed_however_many_epochs_have_followed() {
    let mut script = Script::new(Scenario::calm(7, 3, 1));
    let replicas = script.replicas(0);
    let loser = script.propose(0, |_| ()).vote(Choice::Approve);
    let votes = Vec::from_iter((0..140).map(|_| rotate(&mut script)));
    script.wipe_disks(&replicas);
    script.start(&replicas);
    script.world.sleep(10_000);
    for vote in votes {
        assert_eq!(script.insist(0, vote).map(outcome_of), Ok(Outcome::Executed));
    }
    assert_eq!(script.insist(0, loser).map(outcome_of), Err(Refusal::Interrupted));
}

/// The approval of a revoked key is kept until the deadline, and the decision is open until then.
#[test]
fn a_decision_is_dated_when_its_deferred_vote_counted() {
    let mut script = Script::new(Scenario::calm(3, 3, 1));
    let [(ann, a), (bob, b), (eve, e)] = [1, 2, 3].map(operator);
    let name = "treasury".parse().unwrap();
    let first = script.first_epoch(0, name, Config::new(vec![a.clone(), b.clone(), e], 2));
    script.insist(0, Request::Found(Link::found(first.clone(), [ann, bob, eve]).into())).unwrap();
    (script.name, script.epoch) = (name, first.clone().into());
    let item = script.open(0, 30_000);
    let revocation = script.propose(0, |config| {
        config.members = Config::new(vec![a, b], 2).members;
        config.revoke(eve.public_key());
    });
    let approval =
        |subject, id, key| Request::Vote(Vote::sign(subject, &first, id, Choice::Approve, key));
    script.insist(0, approval(Subject::Proposal, revocation.id, ann)).unwrap();
    script.execute(0, approval(Subject::Proposal, revocation.id, bob));
    script.world.call(0, approval(Subject::Decision, item.id, eve)).unwrap_err();
    script.world.sleep(5000);
    script.insist(0, approval(Subject::Decision, item.id, ann)).unwrap();
    script.world.sleep(15_000);
    let open_at = script.world.time_of_day();
    assert_eq!(script.outcome(0, &item), Ok(Outcome::Open));
    script.world.sleep(15_000);

    let read =
        Request::Certificate { committee: name, id: item.id, generation_id: None, times: true };
    let Ok(Reply::Certificate(certificate) | Reply::HeldCertificate { certificate, .. }) =
        script.insist(0, read)
    else {
        panic!("no certificate")
    };
    assert_eq!(certificate.outcome, Outcome::Approved);
    let early_ms = open_at.saturating_sub(*certificate.voted_ms.iter().max().unwrap());
    assert!(early_ms == 0, "it still read open {early_ms} ms after its last vote's time");
}
