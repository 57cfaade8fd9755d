//! What is in flight, or not yet witnessed, must leave nothing behind that could later be wrong.

use crate::shard::{LIFE_MS, Shard, config, key};
use quorate_consensus::Election;
use quorate_protocol::Choice::{Approve, Withdraw};
use quorate_protocol::ledger::{Ballot, EntryId};
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{FeedQuery, Selection};
use quorate_protocol::*;
use quorate_shard::state::{Adoption, Answering, Clocks, Command, Draft};
use std::sync::Arc;

/// Logs a request in an entry that says nothing of the witnesses.
fn log_unwitnessed(shard: &mut Shard, request: &Request) {
    let mut draft = Draft::new(Clocks::at(shard.now), Vec::new());
    shard.state.prepare(&[request], &mut draft, |_| unreachable!("it needs no receipt"));
    shard.log(draft);
}

/// An election by every replica, whose sweep has `found` so many records.
fn recover(shard: &mut Shard, found: u64) {
    shard.state.apply_election(EntryId { term: 2, index: 0 }, Election::Unanimous);
    adopt(shard, found, false);
}

fn adopt(shard: &mut Shard, found: u64, had_intact_quorum: bool) {
    shard.command(Command::Adopt(Box::new(Adoption {
        ballot: Ballot::default(),
        placement: shard.state.ledger().placement().clone(),
        found,
        had_intact_quorum,
        had_wiped_replica: false,
        salvage: None,
    })));
}

/// Each winner but the last is deposed before its adoption.
#[test]
fn no_election_before_or_after_hides_one_that_followed_a_restart() {
    let kinds = [Election::Ordinary, Election::Unanimous, Election::Intact];
    let mut shard = Shard::new("abc", 2);
    shard.lose_power();
    for number in 0..27 {
        let elections = [1, 3, 9].map(|place| kinds[number / place % 3]);
        let before = shard.state.bookmark().generation;
        for election in elections {
            shard.restart();
            shard.state.apply_election(EntryId { term: 2, index: 0 }, election);
        }
        let found = shard.state.ledger().head().length;
        adopt(&mut shard, found, elections[2] == Election::Intact);
        let is_new = shard.state.bookmark().generation != before;
        assert_eq!(is_new, elections.contains(&Election::Unanimous), "{elections:?}");
    }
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

    recover(&mut shard, found);
    assert_eq!(shard.submit_open(&open), Err(Refusal::Interrupted));
    assert_eq!(shard.outcome(&heard), Outcome::Open);
}

#[test]
fn a_recovery_interrupts_a_withdrawal_that_nobody_has_heard_of() {
    let mut shard = Shard::new("abc", 2);
    let item = shard.open('a').unwrap();
    let found = shard.state.ledger().head().length;
    log_unwitnessed(&mut shard, &item.vote('a', Withdraw));
    recover(&mut shard, found);
    assert_eq!(shard.outcome(&item), Outcome::Interrupted);
}

#[test]
fn a_new_term_shows_itself_to_the_witnesses_before_it_says_too_late() {
    let mut shard = Shard::new("abc", 2);
    let open = Request::Open(Box::new(shard.opening('a')));
    shard.wait(2 * LIFE_MS);
    let entry = shard.draft([].into_iter()).encode();
    shard.state.apply(EntryId { term: 2, index: 100 }, &entry, None).unwrap();
    let reveals = match shard.state.answer(&open, &Prefixes::ALL, Clocks::at(shard.now)) {
        Answering::Lookup(lookup) => lookup.run(&open, &shard.disk).unwrap().reveals,
        _ => panic!("only the archive can tell that it never ran"),
    };
    assert!(reveals > shard.state.ledger().head().length);
}

/// The same disks are started twice, 65,536 ms apart.
#[test]
fn a_generation_that_is_drawn_again_denies_nothing_that_was_too_late_by_then() {
    let [mut lost, mut again] = [0, 1 << 16].map(|later_ms| {
        let mut shard = of_level_6();
        shard.settle_time();
        shard.now += later_ms;
        shard.lose_power();
        shard
    });
    let [bookmark, repeated] = [&lost, &again].map(|shard| shard.state.bookmark().without_trail());
    assert_eq!(bookmark.generation, repeated.generation);
    let mut open = lost.opening('a').body;
    open.terms.generation = bookmark.generation;
    let open = open.sign(key('a'));
    let item = lost.submit_open(&open).unwrap();

    assert_eq!(again.submit_open(&open), Err(Refusal::Interrupted));
    assert_eq!(again.vote(&item, 'a', Approve), Err(Refusal::Interrupted));
    let mut ancient = open.body.clone();
    ancient.terms.submit_by_ms = 1;
    assert!(matches!(again.submit_open(&ancient.sign(key('a'))), Err(Refusal::TooLate { .. })));
    let gap_after = |shard: &mut Shard, bookmark| {
        let (selection, after) = (Selection::default(), Some(bookmark));
        let query = FeedQuery { shard: 0, selection, after, ..FeedQuery::default() };
        let Ok(Reply::Outcomes(page)) = shard.run(Request::Outcomes(Box::new(query))) else {
            panic!("no page")
        };
        page.gap
    };
    assert_eq!(gap_after(&mut again, repeated), None);
    assert_eq!(gap_after(&mut again, bookmark), Some(GapCause::Loss));
    again.lose_power();
    assert_eq!(gap_after(&mut again, repeated), Some(GapCause::Restart));
    assert_eq!(gap_after(&mut again, bookmark), Some(GapCause::Loss));
}

/// The same disks are started twice, 32,768 ms apart, and are migrated for the second start.
/// The request is still in time, and signs no id.
#[test]
fn a_generation_that_is_drawn_again_runs_no_request_without_its_id_twice() {
    let [mut lost, mut again] = [0, 1 << 15].map(|later_ms| {
        let mut shard = of_level_6();
        shard.now += later_ms;
        shard.format = if later_ms > 0 { 7 } else { 6 };
        shard.lose_power();
        shard
    });
    let mut open = lost.opening('a').body;
    open.terms.generation = lost.state.bookmark().generation;
    (open.terms.submit_by_ms, open.terms.deadline_ms) = (lost.now + 60_000, lost.now + 60_000);
    let open = open.sign(key('a'));
    let item = lost.submit_open(&open).unwrap();
    assert_eq!(lost.approve(&item, "ab"), Outcome::Approved);
    let next = Arc::new(lost.live().successor(config("ab", 2)).unwrap());
    let proposal = Proposal { next, proposer: key('a').public_key(), terms: open.body.terms };
    let replays = [Request::Open(open.into()), Request::Propose(proposal.sign(key('a')).into())];
    for replay in replays {
        assert!(again.run(replay).unwrap_err().to_string().contains("sign no generation_id"));
    }
}

/// It still takes requests that sign no id.
fn of_level_6() -> Shard {
    Shard::of_format(6, Limits::default(), config("abc", 2))
}

fn open_without_id(shard: &mut Shard, window_ms: Millis) -> Result<(), Refusal> {
    let mut open = shard.opening('a').body;
    open.terms.generation_id = None;
    open.terms.generation = shard.state.bookmark().generation;
    [open.terms.submit_by_ms, open.terms.deadline_ms] = [shard.now + window_ms; 2];
    shard.submit_open(&open.sign(key('a'))).map(drop)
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

/// As one that is signed by file. So can any other without an id, if the clocks have gone back too.
#[test]
fn a_generation_that_is_drawn_again_runs_no_request_twice_that_had_over_a_minute() {
    let [mut lost, mut again] = [0, 1 << 15].map(|later_ms| {
        let mut shard = Shard::new("abc", 2);
        shard.now += later_ms;
        shard.lose_power();
        shard
    });
    assert_eq!(lost.state.bookmark().generation, again.state.bookmark().generation);
    for (shard, window_ms) in [(&mut lost, 600_000 + (1 << 15)), (&mut again, 600_000)] {
        let refusal = open_without_id(shard, window_ms).unwrap_err();
        assert!(matches!(refusal, Refusal::Invalid { .. }), "{refusal}");
    }
}
