//! What a sealed committee does, and what ends a seal early.

use crate::reports::{frozen, locked, public, report, revoking};
use crate::shard::{Item, LIFE_MS, Shard, config, key};
use quorate_consensus::Election;
use quorate_protocol::ledger::EntryId;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Answering, Clocks, Command, Draft};

/// Logs an entry that may seal, and that does not say what is witnessed. Returns the answer, if there is one yet.
fn run(shard: &mut Shard, request: &Request) -> Option<Answer> {
    let mut draft = Draft::new(Clocks::at(shard.now), Vec::new());
    shard.state.prepare(&[request], &mut draft, |_| unreachable!("it is no order"));
    draft.allow_seals();
    shard.log(draft);
    shard.answer(request)
}

fn live(shard: &Shard) -> std::sync::Arc<Epoch> {
    let answer = shard.answer(&Request::Committee { committee: shard.name });
    let Some(Ok(Reply::Committee(view))) = answer else { panic!("{answer:?}") };
    view.epoch
}

fn is_sealed(shard: &Shard) -> bool {
    shard.state.next_seal(0).is_some()
}

/// Of `abc`, where `a` and `b` are enough. The last vote may seal it.
fn pass(shard: &mut Shard, next: Config) -> Item {
    let item = shard.propose('a', next).unwrap();
    shard.approve(&item, "a");
    run(shard, &item.vote('b', Choice::Approve));
    item
}

fn without_c() -> Shard {
    let mut shard = Shard::new("abc", 2);
    pass(&mut shard, config("ab", 2));
    assert!(is_sealed(&shard));
    shard
}

/// The epoch that an open by `c` captures, which is due so long from now.
fn open_by_c(shard: &mut Shard, life_ms: Millis) -> Option<EpochNumber> {
    let (genesis, mut terms) = (live(shard).genesis(), shard.terms());
    terms.deadline_ms = shard.now + life_ms;
    let (committee, opener, payload) = (shard.name, public('c'), Payload::default());
    let open = Open { committee, genesis, opener, terms, payload, reference: None, rule: None };
    match run(shard, &Request::Open(Box::new(open.sign(key('c'))))).unwrap() {
        Ok(Reply::Opened(opened)) => Some(opened.tally.epoch),
        _ => None,
    }
}

#[test]
fn decisions_go_on_under_the_old_epoch_while_proposals_stand_still() {
    let mut shard = Shard::new("abc", 2);
    let rival = shard.propose('c', config("bc", 2)).unwrap();
    shard.approve(&rival, "c");
    let (late, _) = shard.proposing(&live(&shard), 'b', config("ac", 2));
    let winner = shard.propose('a', config("ab", 2)).unwrap();
    shard.approve(&winner, "a");
    // Both last votes are in one entry.
    let votes = [&winner, &rival].map(|it| it.vote('b', Choice::Approve));
    let mut draft = shard.draft(votes.iter().chain([&late]));
    draft.allow_seals();
    shard.log(draft);

    assert!(votes.iter().chain([&late]).all(|it| run(&mut shard, it).is_none()));
    assert_eq!(open_by_c(&mut shard, LIFE_MS), Some(1));
    let history = Request::History { committee: shard.name, after: None, limit: 9 };
    let Some(Ok(Reply::Items(page))) = shard.answer(&history) else { panic!("no history") };
    assert_eq!(Vec::from_iter(page.proposals.iter().map(|it| it.votes.len())), [1, 1]);
    let chain = Request::Chain { committee: shard.name, from: 1, limit: 9, times: false };
    assert!(matches!(shard.answer(&chain), Some(Ok(Reply::Chain(it))) if it.links.len() == 1));

    shard.command(Command::Activate { length: shard.state.ledger().head().length });
    assert_eq!(open_by_c(&mut shard, LIFE_MS), None);
    assert_eq!([&winner, &rival].map(|it| shard.outcome(it)), [Outcome::Executed, Outcome::Stale]);
    assert_eq!(shard.run(late), Err(Refusal::Stale { named: 1, live: 2 }));
}

#[test]
fn nothing_that_bears_on_a_payment_is_sealed() {
    for next in [frozen(config("abc", 2)), revoking("c", config("ab", 2))] {
        let mut shard = Shard::new("abc", 2);
        pass(&mut shard, next);
        assert_eq!((is_sealed(&shard), live(&shard).number()), (false, 2));
    }
    let mut shard = Shard::new("abc", 2);
    shard.rotate(frozen(config("abc", 2)));
    pass(&mut shard, config("abc", 2));
    assert_eq!((is_sealed(&shard), live(&shard).number()), (false, 3));
}

#[test]
fn nor_is_a_rotation_while_a_report_stands_or_a_rival_could_execute_by_the_clock() {
    let mut shard = Shard::new("abc", 2);
    assert!(!report(&mut shard, "a", 'c'));
    pass(&mut shard, Config { max_life_ms: 600_000, ..config("abc", 2) });
    assert_eq!((is_sealed(&shard), live(&shard).number()), (false, 2));

    let mut shard = Shard::with(Limits::default(), locked(config("abc", 2)));
    pass(&mut shard, locked(config("ab", 2)));
    shard.serve(20 * LIFE_MS);
    assert_eq!((is_sealed(&shard), live(&shard).number()), (false, 2));
}

/// Otherwise the stop would be a second epoch 2.
#[test]
fn reports_stop_the_sealed_epoch_and_not_the_one_before() {
    let mut shard = without_c();
    let reports = ['a', 'b'].map(|by| Report::sign(&live(&shard), public('a'), key(by)));
    for report in reports {
        run(&mut shard, &Request::Report(Box::new(report))).unwrap().unwrap();
        assert!(!is_sealed(&shard));
    }
    assert_eq!((live(&shard).number(), live(&shard).config().frozen), (3, true));
}

#[test]
fn no_decision_outlives_the_date_of_the_next_epoch_by_more_than_the_longest_life() {
    let mut shard = without_c();
    let longest_ms = live(&shard).config().max_life_ms;
    shard.now += 1000;
    assert_eq!(open_by_c(&mut shard, longest_ms - 1000), Some(1));
    assert_eq!(open_by_c(&mut shard, longest_ms - 999), None);
}

#[test]
fn a_seal_ends_with_its_age_and_the_winner_never_expires() {
    for (submitted_ms, sealed_ms) in [(0, 10_001), (LIFE_MS - 1, 1)] {
        let mut shard = Shard::new("abc", 2);
        let first = live(&shard);
        let (request, winner) = shard.proposing(&first, 'a', config("ab", 2));
        let Request::Propose(mut proposal) = request else { unreachable!() };
        proposal.body.terms.deadline_ms += if submitted_ms == 0 { LIFE_MS } else { 0 };
        let winner = Item { id: proposal.body.id(), ..winner };
        shard.run(Request::Propose(Box::new(proposal.body.sign(key('a'))))).unwrap();
        shard.approve(&winner, "a");
        shard.now += submitted_ms;
        assert!(run(&mut shard, &winner.vote('b', Choice::Approve)).is_none());
        shard.now += sealed_ms - 1;
        shard.command(Command::Tick);
        assert!(is_sealed(&shard));
        shard.now += 1;
        shard.command(Command::Tick);
        assert!(!is_sealed(&shard));
        assert_eq!(shard.outcome(&winner), Outcome::Executed);
    }
}

#[test]
fn a_change_of_witnesses_finds_no_seal() {
    let mut shard = without_c();
    shard.command(Command::WitnessBy { roster_version: 1 });
    assert_eq!(live(&shard).number(), 2);
}

#[test]
fn a_checkpoint_keeps_a_seal_and_a_new_term_shows_itself_before_the_epoch() {
    let mut shard = without_c();
    let mut draft = Draft::new(Clocks::at(shard.now), Vec::new());
    draft.ask_for_checkpoint(0);
    let (snapshot, mut bytes) = (shard.log(draft).unwrap(), Vec::new());
    let format = snapshot.format();
    snapshot.encode(&mut bytes, |_, _, _| {});
    shard.state.restore(format, &bytes).unwrap();
    assert_eq!(live(&shard).number(), 1);

    shard.state.apply_election(EntryId { term: 2, index: 100 }, Election::Ordinary);
    assert_eq!(live(&shard).number(), 2);
    let by_key = Topic::Inbox { shard: 0, key: public('a') };
    for topic in [Topic::Committee(shard.name), by_key] {
        let read = Request::Pending { topic, after: None, limit: 9 };
        let answering = shard.state.answer(&read, &Prefixes::ALL, Clocks::at(shard.now));
        let length = shard.state.ledger().head().length;
        assert!(matches!(answering, Answering::Done(it) if it.reveals == length + 1));
    }
}
