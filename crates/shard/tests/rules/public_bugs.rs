//! Each test is a bug that a multisig or governance system has had in public.

use crate::shard::{Item, LIFE_MS, Shard, config, key, outcome_of, unstamped};
use quorate_crypto::{Algorithm, Hash, PublicKey, SecretKey};
use quorate_protocol::Choice::{Approve, Reject, Withdraw};
use quorate_protocol::reply::Outcome::*;
use quorate_protocol::*;
use std::sync::Arc;

/// Celo 4163.
#[test]
fn members_and_threshold_change_in_one_step() {
    let mut shard = Shard::new("abcde", 1);
    let (old, rotation) = (shard.live(), shard.propose('a', config("abcdefg", 3)).unwrap());
    for by in "abcf".chars() {
        assert_eq!(shard.vote(&rotation, by, Approve), Ok(Open));
        assert_eq!(shard.live(), old);
    }
    assert_eq!(shard.approve(&rotation, "g"), Executed);
    assert_eq!(unstamped(&shard.live()), config("abcdefg", 3));
    let decision = shard.open('f').unwrap();
    assert_eq!(shard.approve(&decision, "f"), Open);
}

#[test]
fn one_key_of_a_one_of_five_committee_cannot_take_it_over() {
    let mut shard = Shard::new("abcde", 1);
    let coup = shard.propose('a', config("a", 1)).unwrap();
    assert_eq!(shard.approve(&coup, "ab"), Open);
}

/// cw-plus 193 and 139.
#[test]
fn log_order_picks_the_epoch_among_entries_in_flight() {
    for (open_first, epoch, threshold) in [(true, 1, 2), (false, 2, 3)] {
        let mut shard = Shard::new("abc", 2);
        let rotation = shard.propose('a', config("abc", 3)).unwrap();
        shard.approve(&rotation, "ab");
        let open = shard.opening('a');
        let mut requests = vec![Request::Open(Box::new(open.clone())), rotation.vote('c', Approve)];
        requests.rotate_left(usize::from(!open_first));
        shard.log_in_flight(&requests);
        let decision = shard.submit_open(&open).unwrap();
        let tally = shard.tally(&decision);
        assert_eq!((tally.epoch, tally.threshold), (epoch, threshold));
    }
}

/// go-tuf GHSA-fphv-w9fq-2525, Filecoin 97 and go-tuf 733.
#[test]
fn a_committee_that_cannot_act_cannot_be_written_down() {
    let first = |config| Epoch::first(Hash::ZERO, Name::fleet(), config);
    assert_eq!(first(config("abc", 0)), Err(EpochError::Threshold { threshold: 0, total: 3 }));
    assert_eq!(first(config("abcd", 5)), Err(EpochError::Threshold { threshold: 5, total: 4 }));
    assert_eq!(first(config("", 1)), Err(EpochError::Size(0)));
    let minority = Config { rotation_threshold: 2, ..config("abcd", 1) };
    assert_eq!(
        first(minority),
        Err(EpochError::RotationThreshold { threshold: 2, least: 3, total: 4 })
    );
    let mut twins = config("ab", 1);
    twins.members[1].key = twins.members[0].key;
    assert!(matches!(first(twins), Err(EpochError::RepeatedKey(_))));
    assert!(matches!(first(config("aA", 1)), Err(EpochError::RepeatedName(_))));

    let json = serde_json::to_string(&first(config("abc", 2)).unwrap()).unwrap();
    let error = serde_json::from_str::<Epoch>(&json.replace("\"threshold\":2", "\"threshold\":0"))
        .unwrap_err();
    assert!(error.to_string().contains("threshold 0"), "{error}");
}

/// signify-ts 378.
#[test]
fn shifting_seats_confuse_nothing() {
    let mut shard = Shard::new("abc", 2);
    let decision = shard.open('c').unwrap();
    shard.rotate(config("dba", 2));
    assert_eq!(shard.approve(&decision, "ca"), Approved);
    let (trust, certificate) = (shard.trust(), shard.certificate(&decision));
    assert_eq!(certificate.verify(&trust, &decision.epoch, &Default::default()), Ok(Approved));
    assert_eq!(shard.chain().verify_any_genesis(&trust), Ok(shard.live()));
}

/// Cosmos 11531 and Safe service 736.
#[test]
fn of_forty_rivals_one_executes() {
    let mut shard = Shard::new("abc", 2);
    let parent = shard.live();
    let (requests, rivals): (Vec<_>, Vec<_>) =
        (0..40).map(|_| shard.proposing(&parent, 'a', config("ab", 2))).unzip();
    shard.run_together(requests.clone());
    shard.run_together(
        "ab".chars()
            .flat_map(|by| rivals.iter().map(move |rival| rival.vote(by, Approve)))
            .collect(),
    );
    for _ in 0..2 {
        let retries = shard.run_together(requests.clone());
        let outcomes: Vec<_> =
            retries.iter().map(|reply| outcome_of(reply.as_ref().unwrap())).collect();
        assert_eq!(outcomes, [vec![Executed], vec![Stale; 39]].concat());
        assert_eq!(shard.live().number(), 2);
        shard.restart();
    }
    shard.rotate(config("abc", 2));
}

/// Safe docs 3.
#[test]
fn a_stale_proposal_is_refused_and_never_rebased() {
    let mut shard = Shard::new("abc", 2);
    let parent = shard.live();
    let (drop_b, _) = shard.proposing(&parent, 'a', config("ac", 2));
    shard.rotate(config("abce", 2));
    let refusal = shard.run(drop_b).unwrap_err();
    assert_eq!(refusal.to_string(), "stale: names epoch 1, the committee is at 2");
}

/// Squads ND-SQD1-M2.
#[test]
fn no_decision_outlives_the_cap_of_its_epoch() {
    let mut shard =
        Shard::with(Limits::default(), Config { max_life_ms: LIFE_MS - 1, ..config("a", 1) });
    assert!(matches!(shard.open('a'), Err(Refusal::TooFarAhead { .. })));
}

/// Governor CVE-2022-31198, multisafe 5 and Cosmos 25915.
#[test]
fn a_rotation_changes_no_decision_ended_or_not() {
    let mut shard = Shard::new("abcde", 4);
    let expired = shard.open('a').unwrap();
    shard.approve(&expired, "ab");
    shard.wait(LIFE_MS);
    let (open, rejected) = (shard.open('a').unwrap(), shard.open('a').unwrap());
    shard.approve(&open, "ab");
    assert_eq!(
        [shard.vote(&rejected, 'd', Reject), shard.vote(&rejected, 'e', Reject)],
        [Ok(Open), Ok(Rejected)]
    );

    shard.rotate(config("abc", 2));
    assert_eq!([&expired, &open, &rejected].map(|it| shard.outcome(it)), [Expired, Open, Rejected]);
    assert_eq!(shard.approve(&open, "e"), Open);
    shard.rotate(config("abcdef", 6));
    assert_eq!(shard.vote(&open, 'f', Approve), Err(Refusal::NotAVoter { epoch: 1 }));
    assert_eq!(shard.approve(&open, "d"), Approved);
}

/// Filecoin 1207.
#[test]
fn a_member_with_a_new_key_counts_once() {
    let mut shard = Shard::new("abc", 2);
    let decision = shard.open('a').unwrap();
    shard.approve(&decision, "a");
    shard.rotate(config("Abc", 2));
    assert_eq!(shard.vote(&decision, 'A', Approve), Err(Refusal::NotAVoter { epoch: 1 }));
    assert_eq!(shard.tally(&decision).approvals, 1);
}

/// Safe wallet 1463.
#[test]
fn restoring_the_same_members_revives_nothing() {
    let mut shard = Shard::new("abc", 2);
    let (first, old) = (shard.live(), shard.propose('b', config("b", 1)).unwrap());
    shard.rotate(config("ac", 2));
    shard.rotate(config("abc", 2));
    assert_eq!(shard.vote(&old, 'b', Approve), Err(Refusal::ProposalEnded { outcome: Stale }));
    let decision = Item { epoch: first, ..shard.open('a').unwrap() };
    assert_eq!(shard.vote(&decision, 'b', Approve), Err(Refusal::WrongEpoch { epoch: 3 }));
}

/// chap 89. The entry node finds the signature good, so only the shard can refuse it.
#[test]
fn an_open_signed_by_a_replaced_key_is_refused() {
    let mut shard = Shard::new("abc", 2);
    let presigned = shard.opening('a');
    shard.rotate(config("Abc", 2));
    assert_eq!(shard.submit_open(&presigned), Err(Refusal::NotAnOpener { epoch: 2 }));
}

/// python-tuf 1218 and rust-tuf 283.
#[test]
fn a_repeated_vote_counts_once() {
    let mut shard = Shard::new("abc", 2);
    let (decision, rotation) =
        (shard.open('a').unwrap(), shard.propose('a', config("abc", 1)).unwrap());
    for item in [&decision, &rotation] {
        shard.run_together(vec![item.vote('a', Approve); 3]);
        assert_eq!(shard.approve(item, "aa"), Open);
        assert_eq!(shard.vote(item, 'a', Reject), Err(Refusal::AlreadyVoted { choice: Approve }));
    }
    assert_eq!(shard.tally(&decision).approvals, 1);
}

/// BitGo 16.
#[test]
fn a_vote_fits_only_what_it_was_signed_for() {
    let mut shard = Shard::new("abc", 1);
    let (first, second) = (shard.open('a').unwrap(), shard.open('a').unwrap());
    let Request::Vote(vote) = first.vote('b', Approve) else { unreachable!() };
    let other_epoch =
        Epoch::first(Hash::of(b"another network"), shard.name, config("abc", 1)).unwrap();
    for replay in [
        Vote { id: second.id, ..vote.clone() },
        Vote { subject: Subject::Proposal, ..vote.clone() },
        Vote { choice: Reject, ..vote.clone() },
        Vote { epoch_hash: other_epoch.hash(), ..vote.clone() },
    ] {
        assert_eq!(shard.run(Request::Vote(replay)), Err(Refusal::BadSignature));
    }
    let treasury = std::mem::replace(&mut shard.name, "payroll".parse().unwrap());
    shard.run(shard.founding(config("abc", 1))).unwrap();
    assert_eq!(
        shard.run(Request::Vote(Vote { committee: shard.name, ..vote })),
        Err(Refusal::NoSuchItem)
    );
    shard.name = treasury;
    assert_eq!([shard.outcome(&first), shard.outcome(&second)], [Open, Open]);
}

/// Vault 844.
#[test]
fn no_signature_carries_over_to_an_identical_proposal() {
    let mut shard = Shard::new("abc", 2);
    let first = shard.propose('a', config("ab", 2)).unwrap();
    shard.approve(&first, "b");
    assert_eq!(shard.vote(&first, 'b', Withdraw), Err(Refusal::NotTheAuthor));
    assert_eq!(shard.vote(&first, 'a', Withdraw), Ok(Withdrawn));
    let second = shard.propose('a', config("ab", 2)).unwrap();
    assert_eq!(shard.approve(&second, "a"), Open);
}

#[test]
fn old_votes_cannot_approve_a_request_made_again_with_a_new_deadline() {
    let mut shard = Shard::new("abc", 2);
    let mut open = shard.opening('a');
    let first = shard.submit_open(&open).unwrap();
    shard.wait(LIFE_MS);
    shard.restart();
    assert_eq!(
        shard.submit_open(&open).as_ref(),
        Ok(&first),
        "a retry finds the first result in the archive"
    );

    open.body.terms = Terms { nonce: open.body.terms.nonce, ..shard.terms() };
    let second = shard.submit_open(&open.body.sign(key('a'))).unwrap();
    assert_ne!(first.id.hash(), second.id.hash());
    assert!(matches!(shard.vote(&first, 'b', Approve), Err(Refusal::DecisionEnded { .. })));
    assert_eq!(shard.tally(&second).approvals, 0);
}

/// Nethereum 1035. Both forms of S are tested with the verifier.
#[test]
fn p256_and_ed25519_members_sit_together() {
    let mut shard = Shard::new("ab", 2);
    let hardware = SecretKey::generate(Algorithm::P256);
    let mut next = config("ab", 3);
    next.members.push(Member::voter("hsm".parse().unwrap(), hardware.public_key()));
    let rotation = shard.propose('a', next).unwrap();
    shard.approve(&rotation, "ab");
    let approve =
        |it: &Item| Request::Vote(Vote::sign(it.subject, &it.epoch, it.id, Approve, &hardware));
    assert_eq!(outcome_of(&shard.run(approve(&rotation)).unwrap()), Executed);
    let decision = shard.open('a').unwrap();
    shard.run(approve(&decision)).unwrap();
    assert_eq!(shard.approve(&decision, "ab"), Approved);
}

/// ed25519-dalek 115 and 153.
#[test]
fn a_weak_key_is_not_enrolled_and_a_bad_vote_harms_no_other() {
    let mut shard = Shard::new("abc", 2);
    let mut identity = [0; 32];
    identity[0] = 1;
    let mut next = config("abcd", 2);
    next.members[3].key = PublicKey::from_bytes(&identity).unwrap();
    assert!(shard.propose('a', next).unwrap_err().to_string().contains("the key of d is weak"));

    let decision = shard.open('a').unwrap();
    let Request::Vote(vote) = decision.vote('a', Approve) else { unreachable!() };
    let forged = Request::Vote(Vote { voter: key('b').public_key(), ..vote });
    let answers =
        shard.run_together(vec![decision.vote('a', Approve), forged, decision.vote('b', Approve)]);
    assert_eq!(answers[1], Err(Refusal::BadSignature));
    assert_eq!(shard.outcome(&decision), Approved);
}

/// Vault 845.
#[test]
fn a_mistyped_key_never_locks_a_committee_out() {
    let mut shard = Shard::new("abc", 2);
    let rotation = shard.propose('a', config("abx", 2)).unwrap();
    assert_eq!(shard.approve(&rotation, "abc"), Open);
    shard.wait(LIFE_MS);
    assert_eq!(shard.outcome(&rotation), Expired);
    let decision = shard.open('c').unwrap();
    assert_eq!(shard.approve(&decision, "bc"), Approved);
}

#[test]
fn the_new_committee_must_show_that_it_can_act() {
    let mut shard = Shard::new("abcde", 3);
    let rotation = shard.propose('a', config("ade", 2)).unwrap();
    assert_eq!(shard.approve(&rotation, "abc"), Open);
    assert_eq!(shard.approve(&rotation, "d"), Executed);
}

/// Squads TOB-SQUADS-7.
#[test]
fn the_loser_of_a_race_for_a_name_is_told_so() {
    let mut shard = Shard::new("abc", 2);
    let genesis = shard.live().genesis();
    assert_eq!(shard.run(shard.founding(config("xy", 1))), Err(Refusal::NameTaken { genesis }));
    assert!(shard.run(shard.founding(config("abc", 2))).is_ok(), "the winner may retry");

    let unsigned =
        Epoch::first(shard.charter.network(), "other".parse().unwrap(), config("ab", 1)).unwrap();
    let refusal =
        shard.run(Request::Found(Arc::new(Link::found(unsigned, [key('a')])))).unwrap_err();
    assert!(refusal.to_string().contains("founder b has not signed"), "{refusal}");
}
