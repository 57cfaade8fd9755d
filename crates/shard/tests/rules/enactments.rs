//! Proposals that come with all their approvals.

use crate::reports::{DELAY_MS, frozen, locked, report, revoking};
use crate::shard::{Item, Shard, config, key, outcome_of};
use quorate_crypto::{Hash, SecretKey};
use quorate_protocol::reply::Outcome::{self, Executed, Open, Rejected};
use quorate_protocol::*;
use quorate_shard::state::{Command, FORMAT, Room};

/// The first of `by` proposes it.
pub fn approved(shard: &mut Shard, by: &str, next: Config) -> (Approved, Item) {
    let live = shard.live();
    let (request, item) = shard.proposing(&live, by.chars().next().unwrap(), next);
    (Approved::by(request.proposal().unwrap().clone(), by.chars().map(key)), item)
}

pub fn enact(shard: &mut Shard, approved: &Approved) -> Result<Outcome, Refusal> {
    shard.run(Request::Enact(approved.clone().into())).map(|reply| outcome_of(&reply))
}

fn is_unknown(shard: &mut Shard, Item { subject, id, .. }: Item) -> bool {
    let read =
        Request::Item { committee: shard.name, subject, id, wait_ms: 0, generation_id: None };
    shard.run(read) == Err(Refusal::NoSuchItem)
}

#[test]
fn a_thief_with_a_copy_of_a_needed_key_can_neither_reject_nor_withdraw_nor_crowd_it_out() {
    let limits = Limits { proposals_per_member: 1, ..Limits::default() };
    let mut shard = Shard::with(limits, config("am", 2));
    shard.propose('m', config("m", 1)).unwrap();
    let (removal, item) = approved(&mut shard, "maM", revoking("m", config("aM", 2)));
    let thief = || [Choice::Reject, Choice::Withdraw].map(|it| item.vote('m', it)).to_vec();
    shard.run_together([thief(), vec![Request::Enact(removal.clone().into())], thief()].concat());
    assert_eq!(shard.outcome(&item), Executed);
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()), Ok(shard.live()));
    shard.restart();
    assert_eq!(enact(&mut shard, &removal), Ok(Executed));
    shard.disk.archive.clear();
    assert_eq!(enact(&mut shard, &removal), Ok(Executed));
}

#[test]
fn one_that_is_short_padded_forged_or_barred_leaves_nothing_behind() {
    let mut shard = Shard::with(Limits::default(), frozen(config("abc", 2)));
    for by in ["ad", "ab", "aad", "abdx"] {
        let (flawed, item) = approved(&mut shard, by, revoking("c", config("abd", 2)));
        assert!(matches!(enact(&mut shard, &flawed), Err(Refusal::Invalid { .. })), "{by}");
        assert!(is_unknown(&mut shard, item));
    }
    let (thaw, item) = approved(&mut shard, "abc", config("abc", 2));
    let mut forged = thaw.clone();
    forged.approvals[2].signature = forged.approvals[0].signature.clone();
    assert_eq!(enact(&mut shard, &forged), Err(Refusal::BadSignature));
    let unchecked = shard.run_unchecked(&Request::Enact(forged.into()));
    assert_eq!(unchecked, Some(Err(Refusal::BadSignature.into())));
    report(&mut shard, "a", 'c');
    assert!(matches!(enact(&mut shard, &thaw), Err(Refusal::Reported { .. })));
    assert!(is_unknown(&mut shard, item));
}

#[test]
fn a_report_that_is_logged_just_before_a_thaw_bars_it() {
    let mut shard = Shard::with(Limits::default(), frozen(config("abc", 2)));
    let (thaw, _) = approved(&mut shard, "ab", config("abc", 2));
    let report = Report::sign(&shard.live(), key('c').public_key(), key('c'));
    shard.log_in_flight(&[Request::Report(report.into()), Request::Enact(thaw.into())]);
    assert!(shard.live().config().frozen);
}

#[test]
fn it_completes_a_proposal_that_was_sent_before_and_overturns_no_vote() {
    for (rejecters, approvers, result) in [
        ("", "ab", Ok(Executed)),
        ("b", "abc", Ok(Executed)),
        ("b", "ab", Err(Refusal::AlreadyVoted { choice: Choice::Reject })),
        ("bc", "abc", Ok(Rejected)),
    ] {
        let mut shard = Shard::new("abc", 2);
        let (whole, item) = approved(&mut shard, approvers, frozen(config("abc", 2)));
        shard.run(Request::Propose(whole.proposal.clone().into())).unwrap();
        rejecters.chars().for_each(|by| _ = shard.vote(&item, by, Choice::Reject).unwrap());
        let before = shard.read(&item);
        assert_eq!(enact(&mut shard, &whole), result);
        assert_eq!(shard.read(&item) == before, result != Ok(Executed));
        shard.chain().verify_any_genesis(&shard.trust()).unwrap();
    }
}

#[test]
fn one_that_is_refused_for_a_rejection_stays_so_whoever_approves_later() {
    for (format, late_copy) in
        [(6, Ok(Executed)), (FORMAT, Err(Refusal::AlreadyVoted { choice: Choice::Reject }))]
    {
        let mut shard = Shard::of_format(format, Limits::default(), config("abcde", 3));
        let (whole, item) = approved(&mut shard, "abd", config("abde", 3));
        shard.run(Request::Propose(whole.proposal.clone().into())).unwrap();
        shard.vote(&item, 'd', Choice::Reject).unwrap();
        assert_eq!(
            enact(&mut shard, &whole),
            Err(Refusal::AlreadyVoted { choice: Choice::Reject })
        );
        shard.approve(&item, "e");
        assert_eq!(enact(&mut shard, &whole), late_copy);
    }
}

/// It adds 600 members, and so has more approvals than two stretches.
pub fn large(shard: &mut Shard) -> (Approved, Item) {
    let new =
        Vec::from_iter((0..600u32).map(|it| SecretKey::from_seed(Hash::of(&it.to_be_bytes()).0)));
    let member = |(nth, key): (usize, &SecretKey)| {
        Member::voter(format!("n{nth}").parse().unwrap(), key.public_key())
    };
    let next = Config::new(new.iter().enumerate().map(member).collect(), 301);
    let (whole, item) = approved(shard, "a", next);
    (Approved::by(whole.proposal, [key('a')].into_iter().chain(&new)), item)
}

#[test]
fn a_follower_checks_every_signature_of_a_large_one_and_few_in_any_step() {
    for format in [6, FORMAT] {
        let mut shard = Shard::of_format(format, Limits::default(), config("a", 1));
        let (whole, item) = large(&mut shard);
        assert_eq!(enact(&mut shard, &whole), Ok(Executed));
        let steps = shard.follow();
        assert!(steps.iter().sum::<u64>() > 601 && steps.iter().all(|it| *it < 10), "{steps:?}");
        assert_eq!(shard.outcome(&item), Executed);
    }
}

#[test]
fn a_large_one_that_is_forged_before_or_after_its_check_has_no_effect() {
    let mut shard = Shard::new("a", 1);
    let (whole, item) = large(&mut shard);
    assert_eq!(shard.answer(&Request::Enact(whole.clone().into())), None);
    for at in [0, 255, 256, 600] {
        let mut forged = Box::new(whole.clone());
        forged.approvals[at].signature = whole.approvals[1].signature.clone();
        let answer = shard.run_unchecked(&Request::Enact(forged.clone()));
        assert_eq!(answer, Some(Err(Refusal::BadSignature.into())));
        shard.command(Command::Enact { approved: forged, has_room: false });
        assert!(is_unknown(&mut shard, item.clone()));
        shard.follow();
        assert!(is_unknown(&mut shard, item.clone()));
    }
    assert_eq!(enact(&mut shard, &whole), Ok(Executed));
}

#[test]
fn a_full_pool_of_reports_keeps_out_no_removal() {
    let mut shard = Shard::with(Limits::default(), locked(config("abcdemn", 4)));
    "mn".chars().for_each(|thief| _ = report(&mut shard, "mn", thief));
    shard.state.set_room(Room { share_bytes: 0, ..Room::default() });
    let (removal, item) = approved(&mut shard, "abcde", revoking("mn", config("abcde", 4)));
    assert_eq!(enact(&mut shard, &removal), Ok(Open));
    shard.serve(2 * DELAY_MS);
    assert_eq!(shard.outcome(&item), Executed);
}

#[test]
fn one_that_has_to_wait_does_and_can_be_vetoed() {
    let mut shard = Shard::with(Limits::default(), locked(config("abc", 2)));
    let [(first, vetoed), (second, item)] =
        [1, 2].map(|it| approved(&mut shard, "ab", config("ab", it)));
    for it in [&first, &second, &second] {
        assert_eq!(enact(&mut shard, it), Ok(Open));
    }
    assert_eq!(shard.state.alarms().count(), 2);
    "bc".chars().for_each(|by| _ = shard.vote(&vetoed, by, Choice::Veto).unwrap());
    shard.restart();
    shard.serve(DELAY_MS - 1);
    assert_eq!(shard.outcome(&item), Open);
    shard.serve(DELAY_MS);
    assert_eq!([vetoed, item].map(|it| shard.outcome(&it)), [Outcome::Vetoed, Executed]);
}

#[test]
fn only_two_wait_without_room_however_many_are_in_flight_and_whoever_leads() {
    let mut shard = Shard::with(Limits::default(), locked(config("abc", 2)));
    for _ in 0..3 {
        shard.restart();
        shard.state.set_room(Room { share_bytes: 0, ..Room::default() });
        let all =
            [(); 5].map(|()| Request::Enact(approved(&mut shard, "ab", config("ab", 2)).0.into()));
        shard.log_in_flight(&all);
        assert_eq!(shard.state.alarms().count(), 2);
    }
}

#[test]
fn those_that_have_executed_ask_for_a_checkpoint_and_only_frequent_ones_wait_for_it() {
    const MEMORY: u64 = 512 << 10;
    let mut shard = Shard::new("abc", 2);
    shard.state.set_room(Room { share_bytes: MEMORY, ..Room::default() });
    let rotate = |shard: &mut Shard| {
        let whole = approved(shard, "ab", config("abc", 2)).0;
        shard.run_unchecked(&Request::Enact(whole.into())).unwrap().map(drop)
    };
    let failure = (0..1000).find_map(|_| rotate(&mut shard).err());
    assert_eq!(failure, Some(Unknown::Busy.into()));
    assert!(shard.state.holds_many_executed() && shard.state.bytes() < MEMORY / 2);

    let busy = std::mem::replace(&mut shard.name, "calm".parse().unwrap());
    shard.run(shard.founding(config("abc", 2))).unwrap();
    assert_eq!(rotate(&mut shard), Ok(()));
    shard.restart();
    shard.state.set_room(Room { share_bytes: MEMORY, ..Room::default() });
    shard.name = busy;
    assert_eq!(rotate(&mut shard), Ok(()));
}
