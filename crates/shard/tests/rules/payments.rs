//! Stoppers, edits of a policy, and the reasons of rejections.

use crate::enactments::{approved, enact};
use crate::reports::{DELAY_MS, frozen, locked, public, revoking, verifies};
use crate::shard::{Item, Shard, VERIFIER, config, key};
use quorate_crypto::{Algorithm, Hash, Reason, SecretKey};
use quorate_protocol::Choice::{Approve, Veto, Withdraw};
use quorate_protocol::reply::{Opened, Outcome};
use quorate_protocol::*;

pub fn under(policy: &str, config: Config) -> Config {
    Config { policy: Some(Hash::of(policy.as_bytes())), ..config }
}

fn stopped_by(stoppers: &str, config: Config) -> Config {
    Config {
        stoppers: stoppers.chars().map(|it| it.to_string().parse().unwrap()).collect(),
        ..config
    }
}

fn shard_with(first: Config) -> Shard {
    Shard::with(Limits::default(), first)
}

fn opening(shard: &mut Shard, by: char, reference: &str) -> Signed<Open> {
    Open { reference: reference.parse().ok(), ..shard.opening(by).body }.sign(key(by))
}

fn open(shard: &mut Shard, by: char, reference: &str) -> Item {
    let signed = opening(shard, by, reference);
    shard.submit_open(&signed).unwrap()
}

/// The decision that a backend is given if it signs its open anew.
fn retry(shard: &mut Shard, by: char, reference: &str) -> (Id, Outcome) {
    let request = Request::Open(opening(shard, by, reference).into());
    let reply = shard.run(request);
    let Ok(Reply::Opened(Opened { id: Some(id), tally, .. })) = reply else { panic!("{reply:?}") };
    (*id, tally.outcome)
}

#[test]
fn a_stopper_withdraws_after_approving_and_the_reference_stays_taken() {
    let mut shard = shard_with(stopped_by("b", config("abc", 2)));
    let item = open(&mut shard, 'a', "w-17");
    shard.approve(&item, "b");
    assert_eq!(shard.vote(&item, 'c', Withdraw), Err(Refusal::NotTheAuthor));
    assert_eq!(shard.vote(&item, 'b', Withdraw), Ok(Outcome::Withdrawn));
    assert!(matches!(shard.vote(&item, 'c', Approve), Err(Refusal::DecisionEnded { .. })));
    assert_eq!(retry(&mut shard, 'a', "w-17"), (item.id, Outcome::Withdrawn));
    assert_eq!(retry(&mut shard, 'c', "w-17"), (item.id, Outcome::Withdrawn));
    // Until a rotation, an opener's own withdrawal would keep it too.
    shard.rotate(config("abcd", 2));
    assert_eq!(retry(&mut shard, 'c', "w-17"), (item.id, Outcome::Withdrawn));
    for _in_memory_and_then_archived in 0..3 {
        assert_eq!(shard.vote(&item, 'b', Withdraw), Ok(Outcome::Withdrawn), "a retry");
        assert!(matches!(shard.vote(&item, 'a', Withdraw), Err(Refusal::DecisionEnded { .. })));
        let proof = shard.certificate(&item);
        assert_eq!(proof.verify(&shard.trust(), &item.epoch, &VERIFIER), Ok(Outcome::Withdrawn));
        assert_eq!(proof.stopper(), "b".parse().ok());
        shard.restart();
    }
}

#[test]
fn an_openers_own_withdrawal_frees_the_reference_after_a_rotation_though_it_is_a_stopper() {
    let mut shard = shard_with(stopped_by("ab", config("abc", 2)));
    let item = open(&mut shard, 'b', "tomorrow");
    assert_eq!(shard.vote(&item, 'b', Withdraw), Ok(Outcome::Withdrawn));
    assert_eq!(shard.certificate(&item).stopper(), None);
    shard.rotate(config("ac", 2));
    let (id, outcome) = retry(&mut shard, 'c', "tomorrow");
    assert!(id != item.id && outcome == Outcome::Open);
}

#[test]
fn a_retry_does_not_open_again_what_its_opener_has_withdrawn() {
    for level in [8, 9] {
        let mut shard = Shard::of_format(level, Limits::default(), config("abc", 2));
        let item = open(&mut shard, 'a', "w-17");
        shard.vote(&item, 'a', Withdraw).unwrap();
        assert_eq!(retry(&mut shard, 'a', "w-17") == (item.id, Outcome::Withdrawn), level == 9);
    }
}

/// It is the same request as a reopening under a looser policy.
#[test]
#[should_panic(expected = "open bug K12: ")]
fn nor_does_one_after_a_rotation() {
    let mut shard = shard_with(config("abc", 2));
    let item = open(&mut shard, 'a', "w-17");
    shard.vote(&item, 'a', Withdraw).unwrap();
    shard.rotate(config("abd", 2));
    assert!(retry(&mut shard, 'a', "w-17").0 == item.id, "open bug K12: it can be paid after all");
}

#[test]
fn the_log_orders_a_stop_against_the_last_vote() {
    for (is_first, outcome) in [(true, Outcome::Withdrawn), (false, Outcome::Approved)] {
        let mut shard = shard_with(stopped_by("c", config("abc", 1)));
        let item = open(&mut shard, 'a', "w-17");
        let mut both = [item.vote('b', Approve), item.vote('c', Withdraw)];
        is_first.then(|| both.reverse());
        shard.log_in_flight(&both);
        assert_eq!(shard.outcome(&item), outcome);
        assert_eq!(retry(&mut shard, 'a', "w-17"), (item.id, outcome));
    }
}

#[test]
fn the_captured_epoch_says_who_stops_also_in_a_freeze_and_nobody_stops_a_proposal() {
    let mut first = stopped_by("d", config("abcd", 2));
    (first.members[3].weight, first.members[3].may_open, first.rotation_threshold) = (0, false, 2);
    let mut shard = shard_with(first);
    let earlier = open(&mut shard, 'a', "1");
    let next = stopped_by("c", config("abc", 2));
    let proposal = shard.propose('a', next.clone()).unwrap();
    assert_eq!(shard.vote(&proposal, 'd', Withdraw), Err(Refusal::NotTheAuthor));
    shard.approve(&proposal, "ab");
    let later = open(&mut shard, 'a', "2");
    shard.rotate(frozen(next));
    assert_eq!(shard.vote(&earlier, 'c', Withdraw), Err(Refusal::NotTheAuthor));
    assert_eq!(shard.vote(&later, 'd', Withdraw), Err(Refusal::NotAVoter { epoch: 2 }));
    assert_eq!(shard.vote(&earlier, 'd', Withdraw), Ok(Outcome::Withdrawn));
    assert_eq!(shard.vote(&later, 'c', Withdraw), Ok(Outcome::Withdrawn));
    verifies(&mut shard);
}

#[test]
fn an_edit_yields_to_a_revocation_that_began_to_wait_after_it() {
    let mut shard = shard_with(under("old", locked(config("abc", 2))));
    let edit = shard.propose('a', under("new", locked(config("abc", 2)))).unwrap();
    shard.approve(&edit, "ac");
    shard.serve(DELAY_MS / 2);
    let without_c = under("old", revoking("c", locked(config("ab", 2))));
    let (whole, revocation) = approved(&mut shard, "ab", without_c);
    enact(&mut shard, &whole).unwrap();
    shard.restart();
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&edit), Outcome::Barred);
    assert_eq!(shard.outcome(&revocation), Outcome::Executed);
    verifies(&mut shard);
}

#[test]
fn an_edit_passes_a_recovery_only_if_that_is_vetoed_or_it_revokes_the_same_keys() {
    let guarded = |config| {
        let guardians = vec![Guardian { name: "g".parse().unwrap(), key: public('g') }];
        let recovery = Some(RecoveryQuorum { guardians, threshold: 1, delay_ms: DELAY_MS });
        let safeguards = Some(Safeguards { rotation_delay_ms: 0, veto_threshold: 2, recovery });
        Config { safeguards, ..config }
    };
    let (same, without_c) = (guarded(config("abc", 2)), guarded(revoking("c", config("ab", 2))));
    for (next, vetoes, outcome) in [
        (&same, "", Outcome::Barred),
        (&same, "ab", Outcome::Executed),
        (&without_c, "", Outcome::Executed),
    ] {
        let mut shard = shard_with(under("old", same.clone()));
        let recovery = shard.propose('g', under("old", without_c.clone())).unwrap();
        shard.approve(&recovery, "gab");
        vetoes.chars().for_each(|by| _ = shard.vote(&recovery, by, Veto).unwrap());
        let (whole, edit) = approved(&mut shard, "ab", under("new", next.clone()));
        enact(&mut shard, &whole).unwrap();
        assert_eq!(shard.outcome(&edit), outcome);
        assert_eq!(shard.outcome(&recovery) == Outcome::Open, outcome == Outcome::Barred);
    }
}

#[test]
fn one_member_cannot_bar_an_edit_by_proposing_a_revocation() {
    let mut shard = shard_with(locked(config("abc", 2)));
    let edit = shard.propose('a', under("new", locked(config("abc", 2)))).unwrap();
    shard.approve(&edit, "ab");
    shard.serve(DELAY_MS - 1000);
    let spite = shard.propose('c', revoking("a", locked(config("bc", 2)))).unwrap();
    shard.approve(&spite, "c");
    shard.serve(DELAY_MS);
    assert_eq!(shard.outcome(&edit), Outcome::Executed);
}

#[test]
fn every_kind_of_key_gives_a_reason_that_its_certificate_keeps() {
    let keys = Algorithm::ALL.map(|it| SecretKey::from_bytes(it, &[it as u8; 32]).unwrap());
    let member = |key: &SecretKey| {
        Member::voter(key.public_key().algorithm().name().parse().unwrap(), key.public_key())
    };
    let mut shard = Shard::new("a", 1);
    let config = Config::new(keys.iter().map(member).collect(), 1);
    let epoch = shard.first_epoch("people".parse().unwrap(), config);
    shard.run(Request::Found(Link::found(epoch.clone(), &keys).into())).unwrap();
    shard.name = epoch.committee();
    let open = Open { opener: keys[0].public_key(), ..shard.opening('a').body }.sign(&keys[0]);
    let item = shard.submit_open(&open).unwrap();
    let reason: Reason = "Acme's address changed yesterday".parse().unwrap();
    for key in &keys {
        let vote = open.body.reject(&epoch, &reason, key);
        let swapped = vote.signature.with_reason(&"a typo".parse().unwrap()).unwrap();
        for forged in
            [Vote { choice: Approve, ..vote.clone() }, Vote { signature: swapped, ..vote.clone() }]
        {
            assert_eq!(shard.run(Request::Vote(forged)), Err(Refusal::BadSignature));
        }
        shard.run(Request::Vote(vote)).unwrap();
    }
    shard.restart();
    let proof = shard.certificate(&item);
    assert_eq!(proof.verify(&shard.trust(), &epoch, &VERIFIER), Ok(Outcome::Rejected));
    let reasons = proof.rejections.iter().map(|by| by.signature.reason());
    assert_eq!(Vec::from_iter(reasons), [Some(reason.as_str()); 4]);
}

#[test]
fn the_oldest_open_decision_is_found_behind_one_that_expires_sooner() {
    let mut shard = shard_with(config("abc", 2));
    let first = open(&mut shard, 'a', "w-1");
    shard.wait(1000);
    let mut brief = shard.opening('a').body;
    (brief.terms.submit_by_ms, brief.terms.deadline_ms) = (shard.now + 5000, shard.now + 5000);
    let second = shard.submit_open(&brief.sign(key('a'))).unwrap();
    for item in [first, second] {
        let opened_ms = shard.certificate(&item).opened_ms;
        assert_eq!(shard.state.oldest_open_ms(), Some(opened_ms));
        shard.approve(&item, "ab");
    }
    assert_eq!(shard.state.oldest_open_ms(), None);
}
