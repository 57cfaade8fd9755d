//! An effect is resolved before its place in the log is known, and a decision leaves memory early.

use crate::shard::{Item, LIFE_MS, Shard, config};
use quorate_protocol::Choice::Approve;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;

fn history(shard: &mut Shard) -> Vec<Id> {
    let request = Request::History { committee: shard.name, after: None, limit: MAX_PAGE };
    let Ok(Reply::Items(page)) = shard.run(request) else { panic!("no history") };
    page.decisions.iter().map(|decision| decision.id).collect()
}

#[test]
fn an_open_in_flight_behind_its_openers_removal_is_refused() {
    let mut shard = Shard::new("abc", 2);
    let rotation = shard.propose('b', config("bc", 2)).unwrap();
    shard.approve(&rotation, "b");
    let open = shard.opening('a');
    shard.log_in_flight(&[rotation.vote('c', Approve), Request::Open(Box::new(open.clone()))]);
    assert_eq!(shard.submit_open(&open), Err(Refusal::NotAnOpener { epoch: 2 }));
    assert_eq!(history(&mut shard), []);
}

#[test]
fn two_copies_of_an_open_in_flight_open_one_decision() {
    let mut shard = Shard::new("abc", 2);
    let open = Request::Open(Box::new(shard.opening('a')));
    shard.log_in_flight(&[open.clone(), open]);
    assert_eq!(shard.state.open_items(), 1);
}

#[test]
fn an_open_in_flight_is_skipped_once_it_is_too_late() {
    let mut shard = Shard::new("abc", 2);
    let open = shard.opening('a');
    let in_time = shard.draft([&Request::Open(Box::new(open.clone()))].into_iter());
    shard.wait(LIFE_MS);
    shard.log(in_time);
    assert!(matches!(shard.submit_open(&open), Err(Refusal::TooLate { .. })));
}

#[test]
fn a_decision_that_was_archived_while_still_in_time_does_not_open_again() {
    let mut shard = Shard::new("abc", 2);
    let open = shard.opening('a');
    let decision = shard.submit_open(&open).unwrap();
    shard.approve(&decision, "ab");
    shard.restart();
    assert_eq!(shard.state.resident_items(), 0);
    assert_eq!(shard.submit_open(&open), Ok(decision.clone()));
    assert_eq!((shard.outcome(&decision), shard.state.open_items()), (Outcome::Approved, 0));
    assert_eq!(shard.certificate(&decision).open, open);
}

#[test]
fn a_history_lists_each_decision_once_wherever_it_is() {
    let mut shard = Shard::new("abc", 2);
    let mut opened: Vec<Item> = Vec::new();
    for round in 0..3 {
        // Enough to fill a block of ended ones.
        for nth in 0..(if round == 1 { 600 } else { 6 }) {
            opened.push(shard.open('a').unwrap());
            if nth % 3 != 0 {
                shard.approve(opened.last().unwrap(), "ab");
            }
        }
        let mut ids = Vec::from_iter(opened.iter().map(|item| item.id));
        ids.sort_by_key(|id| (id.stamp(), id.hash()));
        assert_eq!(history(&mut shard), ids);
        shard.restart();
    }
    let open = opened.iter().filter(|item| shard.outcome(item) == Outcome::Open).count();
    assert_eq!(open, opened.len() / 3);
}
