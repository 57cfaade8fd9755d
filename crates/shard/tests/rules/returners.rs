//! A full list of revoked keys stands for every key without a seat, so none of those gets one again.

use crate::enactments::{approved, enact};
use crate::reports::{report, send, standing, suspects};
use crate::shard::*;
use quorate_crypto::{Algorithm, Hash, PublicKey, SecretKey};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Command, FORMAT};

fn stranger(nth: usize) -> PublicKey {
    SecretKey::from_seed(Hash::of(&nth.to_le_bytes()).0).public_key()
}

/// `r` left before the list was full, and `m` after it, with `routine` rotations before each.
fn with_full_list(routine: usize) -> Shard {
    with_full_list_at(FORMAT, routine)
}

fn with_full_list_at(format: u8, routine: usize) -> Shard {
    let mut shard = Shard::of_format(format, Limits::default(), config("ab", 2));
    shard.rotate(config("abr", 2));
    shard.rotate(config("ab", 2));
    let room = MAX_REVOKED - shard.live().config().revoked.len();
    shard.rotate(Config { revoked: (0..room).map(stranger).collect(), ..config("ab", 2) });
    (0..routine).for_each(|_| shard.rotate(config("ab", 2)));
    shard.rotate(config("abm", 2));
    shard.rotate(config("ab", 2));
    shard
}

fn is_for_returning(refusal: Refusal) -> bool {
    refusal.to_string().contains("never have a seat again")
}

#[test]
fn a_key_that_has_left_gets_no_seat_under_a_full_list_and_a_new_key_does() {
    let mut shard = with_full_list(70);
    for _ in 0..2 {
        for members in ["abr", "abm", "abcm"] {
            assert!(is_for_returning(shard.propose('a', config(members, 2)).unwrap_err()));
        }
        shard.restart();
    }
    shard.rotate(config("abc", 2));
    shard.rotate(config("bc", 2));
    assert!(is_for_returning(shard.propose('b', config("abc", 2)).unwrap_err()));
}

#[test]
fn nor_does_it_return_as_a_guardian() {
    let mut shard = with_full_list(0);
    let guardians = vec![Guardian { name: "g".parse().unwrap(), key: key('m').public_key() }];
    let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: 60_000 });
    let safeguards = Some(Safeguards { rotation_delay_ms: 0, veto_threshold: 1, recovery });
    let next = Config { safeguards, ..config("ab", 2) };
    assert!(is_for_returning(shard.propose('a', next).unwrap_err()));
}

#[test]
fn a_return_that_an_older_leader_logged_takes_no_approval() {
    let mut shard = with_full_list(0);
    let live = shard.live();
    let (Request::Propose(proposal), item) = shard.proposing(&live, 'a', config("abm", 2)) else {
        unreachable!()
    };
    shard.command(Command::Propose(proposal));
    assert_eq!(shard.outcome(&item), Outcome::Open, "replay is as it was");
    assert!(is_for_returning(shard.vote(&item, 'a', Choice::Approve).unwrap_err()));
    assert_eq!(shard.vote(&item, 'a', Choice::Withdraw), Ok(Outcome::Withdrawn));
}

#[test]
fn a_chain_that_cannot_be_read_stops_only_the_adding_of_keys() {
    let mut shard = with_full_list(0);
    let second = shard.disk.links.remove(&(shard.name, 2)).unwrap();
    let live = shard.live();
    let (request, _) = shard.proposing(&live, 'a', config("abr", 2));
    let answer = (0..10).find_map(|_| shard.run_unchecked(&request));
    assert_eq!(answer, Some(Err(Unknown::Busy.into())));
    shard.rotate(config("a", 1));
    shard.disk.links.insert((shard.name, 2), second);
    shard.rotate(config("ac", 1));
}

#[test]
fn a_key_gets_no_seat_in_another_spelling_under_a_full_list_whether_it_has_left_or_is_leaving() {
    assert!(matches!(refusal_of_another_spelling(FORMAT), Refusal::Invalid { .. }));
}

#[test]
fn that_refusal_is_not_final_while_a_leader_of_the_last_release_would_take_a_copy() {
    assert!(matches!(refusal_of_another_spelling(6), Refusal::LimitReached { .. }));
}

fn refusal_of_another_spelling(format: u8) -> Refusal {
    let mut shard = with_full_list_at(format, 0);
    let [plain, passkey] = [Algorithm::P256, Algorithm::Passkey]
        .map(|algorithm| SecretKey::from_bytes(algorithm, &[7; 32]).unwrap());
    let seating = |key: &SecretKey| {
        let mut next = config("ab", 2);
        let member = Member::voter("p".parse().unwrap(), key.public_key());
        next.members.push(Member { weight: 0, ..member });
        next
    };
    let item = shard.propose('a', seating(&plain)).unwrap();
    shard.approve(&item, "ab");
    let consent = Vote::sign(Subject::Proposal, &item.epoch, item.id, Choice::Approve, &plain);
    assert_eq!(outcome_of(&shard.run(Request::Vote(consent)).unwrap()), Outcome::Executed);

    if format == FORMAT {
        let misspelt = Report::sign(&shard.live(), passkey.public_key(), key('a'));
        let refusal = send(&mut shard, &misspelt).unwrap_err().to_string();
        assert!(refusal.contains(&plain.public_key().to_string()), "{refusal}");
    }
    assert!(is_for_returning(shard.propose('a', seating(&passkey)).unwrap_err()));
    shard.rotate(config("ab", 2));
    let refusal = shard.propose('a', seating(&passkey)).unwrap_err();
    assert!(is_for_returning(refusal.clone()));
    refusal
}

#[test]
fn a_report_of_a_key_that_is_about_to_get_a_seat_stands_under_a_full_list() {
    let mut shard = with_full_list(0);
    let item = shard.propose('a', config("abc", 2)).unwrap();
    assert!(!report(&mut shard, "ab", 'c'));
    assert_eq!(shard.approve(&item, "abc"), Outcome::Executed);
    let reports = standing(&mut shard);
    assert_eq!(Vec::from_iter(reports.keys.iter().map(|it| it.key)), suspects("c"));
    assert!(reports.epoch.config().frozen);
}

#[test]
fn the_thaw_that_fills_the_list_cannot_respell_a_reported_key() {
    let [plain, passkey] = [Algorithm::P256, Algorithm::Passkey]
        .map(|algorithm| SecretKey::from_bytes(algorithm, &[7; 32]).unwrap());
    let mut shard = Shard::new("ab", 2);
    let seat = |shard: &mut Shard, own: &SecretKey, marks: usize| {
        let mut next = Config { revoked: (0..marks).map(stranger).collect(), ..config("ab", 2) };
        next.members.push(Member::voter("p".parse().unwrap(), own.public_key()));
        let proposal = approved(shard, "a", next).0.proposal;
        enact(shard, &Approved::by(proposal, [key('a'), key('b'), own]))
    };
    let room = MAX_REVOKED - shard.live().config().revoked.len();
    seat(&mut shard, &plain, room - 1).unwrap();
    for by in ['a', 'b'] {
        let report = Report::sign(&shard.live(), plain.public_key(), key(by));
        send(&mut shard, &report).unwrap();
    }
    assert!(is_for_returning(seat(&mut shard, &passkey, room).unwrap_err()));
    assert!(shard.live().config().frozen);
}
