//! What is in flight, or not yet witnessed, must leave nothing behind that could later be wrong.

use crate::shard::{Shard, config, outcome_of};
use quorate_protocol::Choice::Approve;
use quorate_protocol::ledger::{Ballot, EntryId};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Adoption, Clocks, Command, Draft};
use std::collections::HashMap;

/// Logs a request in an entry that says nothing of the witnesses.
fn log_unwitnessed(shard: &mut Shard, request: &Request) {
    let mut draft = Draft::new(Clocks::at(shard.now), Vec::new());
    shard.state.prepare(&[request], &mut draft, |_| unreachable!("it needs no receipt"));
    shard.log(draft);
}

#[test]
fn an_open_in_flight_does_not_capture_an_ended_epoch_that_another_decision_holds() {
    let mut shard = Shard::new("abc", 2);
    shard.open('b').unwrap();
    let rotation = shard.propose('b', config("bc", 2)).unwrap();
    shard.approve(&rotation, "b");
    let open = shard.opening('a');
    shard.log_in_flight(&[rotation.vote('c', Approve), Request::Open(Box::new(open.clone()))]);
    assert_eq!(shard.submit_open(&open), Err(Refusal::NotAnOpener { epoch: 2 }));
}

/// A rollback can bring back a tail that was overwritten, and no salvage empties the archive.
#[test]
fn a_checkpoint_does_not_archive_an_outcome_that_was_in_flight_with_it() {
    let mut shard = Shard::new("abc", 2);
    let [committed, in_flight] = [(); 2].map(|()| shard.open('a').unwrap());
    shard.approve(&committed, "ab");
    shard.approve(&in_flight, "a");
    let mut checkpoint = shard.draft([].into_iter());
    checkpoint.ask_for_checkpoint(shard.state.outcomes());
    shard.log_in_flight(&[in_flight.vote('b', Approve)]);
    let mut archived = Vec::new();
    shard.log(checkpoint).unwrap().encode(&mut Vec::new(), |_, id, _| archived.push(*id));
    assert_eq!(archived, [committed.id]);
    assert_eq!(shard.outcome(&in_flight), Outcome::Approved);
}

#[test]
fn a_recovery_drops_a_decision_whose_epoch_nobody_has_heard_of() {
    let mut shard = Shard::new("abc", 2);
    let heard = shard.open('a').unwrap();
    let rotation = shard.propose('b', config("bc", 2)).unwrap();
    shard.approve(&rotation, "b");
    let (open, found) = (shard.opening('b'), shard.state.ledger().head().length);
    log_unwitnessed(&mut shard, &rotation.vote('c', Approve));
    log_unwitnessed(&mut shard, &Request::Open(Box::new(open.clone())));
    assert_eq!(shard.state.open_items(), 2);

    shard.state.apply_election(EntryId { term: 2, index: 0 }, true);
    shard.command(Command::Adopt(Box::new(Adoption {
        ballot: Ballot::default(),
        placement: shard.state.ledger().placement().clone(),
        found,
        had_intact_quorum: false,
        had_wiped_replica: false,
        salvage: None,
    })));
    assert_eq!(shard.submit_open(&open), Err(Refusal::Interrupted));
    assert_eq!(shard.outcome(&heard), Outcome::Open);
}

/// Or the witnesses' head would vouch for a log whose tail the later term had overwritten.
#[test]
fn two_terms_that_activate_the_same_link_have_different_ledgers() {
    let heads = [2, 3].map(|term| {
        let mut shard = Shard::new("abc", 2);
        let rotation = shard.propose('b', config("bc", 2)).unwrap();
        shard.approve(&rotation, "b");
        let entry = shard.draft([&rotation.vote('c', Approve)].into_iter()).encode();
        shard.state.apply(EntryId { term, index: 100 }, &entry, None).unwrap();
        assert_eq!(shard.state.live_epoch(shard.name).unwrap().number(), 2);
        shard.state.ledger().head()
    });
    assert_ne!(heads[0], heads[1]);
}

#[test]
fn a_restore_interrupts_what_was_open_and_keeps_what_had_ended() {
    let mut shard = Shard::new("abc", 2);
    let [approved, open] = [(); 2].map(|()| shard.open('a').unwrap());
    shard.approve(&approved, "ab");
    let rotation = shard.propose('b', config("bc", 2)).unwrap();
    shard.command(Command::Restored { until_ms: shard.now });
    assert_eq!(
        [approved, open, rotation].map(|item| shard.outcome(&item)),
        [Outcome::Approved, Outcome::Interrupted, Outcome::Interrupted]
    );
}

#[test]
fn an_interrupted_proposal_reads_executed_once_its_epoch_is_proved() {
    let [(mut lost, ..), (mut shard, retry, [winner, rival])] = [(); 2].map(|()| {
        let mut shard = Shard::new("abc", 2);
        let live = shard.live();
        let (request, winner) = shard.proposing(&live, 'b', config("bc", 2));
        shard.run(request.clone()).unwrap();
        let rival = shard.propose('c', config("bc", 2)).unwrap();
        (shard, request, [winner, rival])
    });
    lost.approve(&winner, "bc");
    shard.command(Command::Restored { until_ms: shard.now });
    shard.command(Command::Prove(lost.chain().links[1].clone()));

    for _in_memory_then_archived in 0..2 {
        assert_eq!(shard.outcome(&winner), Outcome::Executed);
        assert_eq!(outcome_of(&shard.run(retry.clone()).unwrap()), Outcome::Executed);
        assert_eq!(shard.vote(&winner, 'c', Approve), Ok(Outcome::Executed));
        assert_eq!(shard.outcome(&rival), Outcome::Interrupted);
        let history = shard.run(Request::History { committee: shard.name, after: None, limit: 9 });
        let Ok(Reply::Items(page)) = history else { panic!("no history") };
        let outcomes =
            HashMap::<_, _>::from_iter(page.proposals.iter().map(|it| (it.id, it.outcome)));
        assert_eq!(
            outcomes,
            [(winner.id, Outcome::Executed), (rival.id, Outcome::Interrupted)].into()
        );
        shard.restart();
    }
}
