//! Reports of stolen keys: how they freeze, what they bar, and what ends them.

use crate::shard::{Item, LIFE_MS, Shard, VERIFIER, config, key};
use quorate_crypto::{Hash, PublicKey, SecretKey};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Answering, Clocks, Command, Draft, FORMAT, Room};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub const DELAY_MS: Millis = 16 * LIFE_MS;

pub fn public(who: char) -> PublicKey {
    key(who).public_key()
}

pub fn suspects(keys: &str) -> Vec<Suspect> {
    let mut all = Vec::from_iter(keys.chars().map(public).map(Suspect::Key));
    all.sort();
    all
}

pub fn barred_by(keys: &str) -> Result<Item, Refusal> {
    Err(Refusal::Reported { keys: suspects(keys) })
}

fn stranger(number: u8) -> PublicKey {
    SecretKey::from_seed([128 + number; 32]).public_key()
}

pub fn frozen(config: Config) -> Config {
    Config { frozen: true, ..config }
}

pub fn revoking(keys: &str, config: Config) -> Config {
    Config { revoked: keys.chars().map(public).collect(), ..config }
}

pub fn locked(config: Config) -> Config {
    let veto_threshold = config.default_veto_threshold();
    let safeguards = Safeguards { rotation_delay_ms: DELAY_MS, veto_threshold, recovery: None };
    Config { safeguards: Some(safeguards), ..config }
}

pub fn send(shard: &mut Shard, report: &Report) -> Result<Reports, Refusal> {
    let reply = shard.run(Request::Report(Box::new(report.clone())))?;
    let Reply::Reports(reports) = reply else { panic!("{reply:?}") };
    Ok(*reports)
}

fn signed(shard: &mut Shard, by: char, stolen: char) -> Report {
    Report::sign(&shard.live(), public(stolen), key(by))
}

/// Each of `by` reports. Returns whether the committee is then frozen.
pub fn report(shard: &mut Shard, by: &str, stolen: char) -> bool {
    let mut is_frozen = false;
    for by in by.chars() {
        let report = signed(shard, by, stolen);
        is_frozen = send(shard, &report).unwrap().epoch.config().frozen;
    }
    is_frozen
}

pub fn standing(shard: &mut Shard) -> Reports {
    let reply = shard.run(Request::Reports { committee: shard.name });
    let Ok(Reply::Reports(reports)) = reply else { panic!("{reply:?}") };
    *reports
}

pub fn revocation(shard: &mut Shard) -> Option<reply::Revocation> {
    let reply = shard.run(Request::Committee { committee: shard.name });
    let Ok(Reply::Committee(view)) = reply else { panic!("{reply:?}") };
    view.revocation
}

fn submit(shard: &mut Shard, by: char, next: Epoch, nonce: Option<Nonce>) -> Result<Item, Refusal> {
    let (epoch, terms) = (shard.live(), shard.terms());
    let terms = Terms { nonce: nonce.unwrap_or(terms.nonce), ..terms };
    let proposal = Proposal { next: next.into(), proposer: public(by), terms };
    let item = Item { subject: Subject::Proposal, id: proposal.id(), epoch };
    let request = Request::Propose(proposal.sign(key(by)).into());
    // An inquiry takes an entry of its own.
    match std::iter::repeat_with(|| shard.run_unchecked(&request)).take(4).flatten().next() {
        Some(Ok(_)) => Ok(item),
        Some(Err(Failure::Refused(refusal))) => Err(refusal),
        other => panic!("{other:?}"),
    }
}

/// As a client proposes it that knows nothing of reports.
fn propose_bare(shard: &mut Shard, mut next: Config) -> Result<Item, Refusal> {
    let live = shard.live();
    next.revoked.extend(live.config().stamps().map(GenerationId::stamp));
    let (number, next) =
        (live.number() + 1, Config { pardon: live.config().pardon.clone(), ..next });
    let next = Epoch::new(live.network(), shard.name, live.genesis(), number, live.hash(), next);
    submit(shard, 'a', next.unwrap(), None)
}

pub fn pardon(shard: &mut Shard, keys: Vec<Suspect>, next: Config) -> Result<Item, Refusal> {
    static DRAWN: AtomicU64 = AtomicU64::new(0);
    let nonce = Nonce(u128::from(DRAWN.fetch_add(1, Ordering::Relaxed)).to_be_bytes());
    let live = shard.live();
    let next = live.settling(next, Pardon::after(&live, keys, nonce)).unwrap();
    submit(shard, 'a', next, None)
}

fn accusation(key: &PublicKey) -> Option<Nonce> {
    Some(Nonce([*b"accuses:", Fingerprint::of(key).0].concat().try_into().unwrap()))
}

pub fn verifies(shard: &mut Shard) {
    assert_eq!(shard.chain().verify_any_genesis(&shard.trust()), Ok(shard.live()));
}

#[test]
fn the_weight_that_could_block_every_decision_freezes_and_less_does_not() {
    for (members, threshold, stop) in
        [("ab", 2, 1), ("abc", 2, 2), ("abcde", 4, 2), ("abcde", 3, 3), ("abcde", 1, 3)]
    {
        let mut shard = Shard::new(members, threshold);
        assert_eq!(standing(&mut shard).stop_threshold as usize, stop);
        assert!(!report(&mut shard, &members[..stop - 1].repeat(2), 'b'));
        shard.restart();
        assert!(report(&mut shard, &members[stop - 1..stop], 'b'), "{threshold} of {members}");
        assert_eq!(shard.live().members(), config(members, threshold).members);
        assert_eq!(shard.open('a'), Err(Refusal::Frozen { epoch: 2 }));
        verifies(&mut shard);
    }
}

#[test]
fn reports_that_come_together_add_up_and_those_of_different_keys_do_not() {
    let mut shard = Shard::new("abcde", 3);
    let payment = shard.open('e').unwrap();
    shard.approve(&payment, "cde");
    assert!(!["ab", "bc", "cd"].iter().any(|it| report(
        &mut shard,
        &it[..1],
        it.chars().last().unwrap()
    )));
    let rival = shard.propose('e', config("e", 1)).unwrap();
    let all =
        "abcd".chars().map(|by| Request::Report(signed(&mut shard, by, 'e').into())).collect();
    assert!(shard.run_together(all).iter().all(Result::is_ok));
    assert_eq!((shard.live().number(), shard.outcome(&rival)), (2, Outcome::Stale));
    assert_eq!(shard.tally(&payment).clearance, Some(Clearance::Frozen));
}

#[test]
fn a_report_is_one_event_also_after_a_restart() {
    let mut shard = Shard::new("abc", 2);
    let (topic, after) = (Topic::Inbox { key: public('b'), shard: 0 }, Some(shard.state.cursor()));
    report(&mut shard, "aa", 'c');
    shard.restart();
    let Ok(Reply::Events(page)) = shard.run(Request::Events { topic, after, wait_ms: 0 }) else {
        panic!("the cursor has expired")
    };
    let reported = reply::Change::Reported { stolen: public('c'), reporter: public('a') };
    assert_eq!(Vec::from_iter(page.events.iter().map(|it| it.change)), [reported]);
    assert!(shard.state.reported().eq([shard.name]));
}

#[test]
fn a_committee_can_choose_its_stop_threshold() {
    let mut shard = Shard::new("abcde", 3);
    let choosing = |it| Config { stop_threshold: Some(it), ..config("abcde", 3) };
    assert!([0, 4].iter().all(|it| shard.live().successor(choosing(*it)).is_err()));
    assert!(!report(&mut shard, "a", 'e'));
    shard.rotate(choosing(1));
    assert_eq!((shard.live().number(), shard.live().config().frozen), (3, true));
    verifies(&mut shard);
}

#[test]
fn a_report_outlasts_a_rotation_and_a_leavers_has_no_weight_and_still_bars() {
    let mut shard = Shard::new("abcde", 3);
    let late = signed(&mut shard, 'b', 'e');
    assert!(!report(&mut shard, "ad", 'e') && !report(&mut shard, "d", 'c'));
    shard.rotate(config("abcef", 3));
    assert!(!send(&mut shard, &late).unwrap().epoch.config().frozen);
    assert!(report(&mut shard, "f", 'e'));
    assert_eq!(propose_bare(&mut shard, revoking("e", config("abcf", 3))), barred_by("c"));
    verifies(&mut shard);
}

#[test]
fn a_report_counts_only_from_a_seat_and_only_in_its_own_committee() {
    let mut shard = Shard::new("ab", 2);
    let (own, outsiders) = (signed(&mut shard, 'a', 'b'), signed(&mut shard, 'x', 'b'));
    assert_eq!(send(&mut shard, &outsiders), Err(Refusal::NotAVoter { epoch: 1 }));
    let forged = Request::Report(Report { reporter: public('a'), ..outsiders }.into());
    assert_eq!(shard.run_unchecked(&forged), Some(Err(Refusal::BadSignature.into())));
    assert!(standing(&mut shard).keys.is_empty());

    shard.name = "twin".parse().unwrap();
    shard.run(shard.founding(config("ab", 2))).unwrap();
    let (moved, genesis) = (Report { committee: shard.name, ..own }, shard.live().genesis());
    assert_eq!(send(&mut shard, &moved), Err(Refusal::NameTaken { genesis }));
    assert_eq!(send(&mut shard, &Report { genesis, ..moved }), Err(Refusal::BadSignature));
}

#[test]
fn no_answer_about_a_committee_passes_the_gate_before_its_last_report() {
    let mut shard = Shard::new("abc", 2);
    let request = Request::Report(signed(&mut shard, 'a', 'c').into());
    shard.run(request.clone()).unwrap();
    let answering = shard.state.answer(&request, &Prefixes::ALL, Clocks::at(shard.now));
    let Answering::Done(gated) = answering else { panic!("it has run") };
    assert_eq!(gated.reveals, shard.state.ledger().head().length);
    assert!(gated.reveals > shard.state.ledger().witnessed().length);
}

#[test]
fn a_thaw_must_revoke_or_pardon_each_reported_key() {
    [7, FORMAT].into_iter().for_each(settle_two_reports_in_a_thaw);
}

fn settle_two_reports_in_a_thaw(format: u8) {
    let mut shard = Shard::of_format(format, Limits::default(), config("abcde", 3));
    assert!(report(&mut shard, "abc", 'e') && report(&mut shard, "a", 'd'));
    shard.restart();
    assert_eq!(
        shard.live().settling(config("abcde", 3), None),
        Err(EpochError::Reported(public('e')))
    );
    assert_eq!(propose_bare(&mut shard, config("abcde", 3)), barred_by("de"));
    assert_eq!(propose_bare(&mut shard, config("abc", 2)), barred_by("de"));
    assert_eq!(propose_bare(&mut shard, revoking("e", config("abcd", 3))), barred_by("d"));
    // Neither a pardon nor any other rotation drops a report on the way to a thaw.
    assert_eq!(pardon(&mut shard, suspects("e"), frozen(config("abcde", 3))), barred_by("d"));
    let dropping = propose_bare(&mut shard, frozen(config("abcde", 3)));
    assert_eq!(dropping, Err(Refusal::invalid(LinkError::Misreported)));
    // From level 8 that key cannot leave in the freeze without being revoked.
    shard.rotate(frozen(config(if format < 8 { "abcd" } else { "abcde" }, 3)));
    assert_eq!(propose_bare(&mut shard, config("abcd", 3)), barred_by("de"));

    let thaw = pardon(&mut shard, suspects("d"), revoking("e", config("abcd", 3))).unwrap();
    assert_eq!(shard.approve(&thaw, "abc"), Outcome::Executed);
    assert!(standing(&mut shard).keys.is_empty());
    verifies(&mut shard);
}

#[test]
fn a_report_ends_a_thaw_that_is_open_or_waits() {
    for approvers in ["a", "ab"] {
        let mut shard = Shard::with(Limits::default(), frozen(locked(config("abc", 2))));
        let thaw = shard.propose('a', locked(config("abc", 2))).unwrap();
        let other = shard.propose('a', frozen(config("abc", 2))).unwrap();
        shard.approve(&thaw, approvers);
        report(&mut shard, "c", 'c');
        assert_eq!([&thaw, &other].map(|it| shard.outcome(it)), [Outcome::Barred, Outcome::Open]);
        shard.serve(2 * DELAY_MS);
        shard.restart();
        assert_eq!((shard.outcome(&thaw), shard.live().number()), (Outcome::Barred, 1));
    }
}

#[test]
fn a_thiefs_reports_neither_bar_the_thaw_that_revokes_him_nor_make_it_stale() {
    let mut shard = Shard::with(Limits::default(), locked(config("abcm", 4)));
    assert!(report(&mut shard, "m", 'a'));
    let thaw = pardon(&mut shard, suspects("a"), revoking("m", config("abc", 3))).unwrap();
    shard.approve(&thaw, "abcm");
    "bcmxyz".chars().for_each(|stolen| _ = report(&mut shard, "m", stolen));
    shard.propose('m', frozen(revoking("b", config("acm", 3)))).unwrap();
    shard.serve(2 * DELAY_MS);
    assert_eq!((shard.outcome(&thaw), shard.live().config().frozen), (Outcome::Executed, false));
    assert!(standing(&mut shard).keys.is_empty());
    verifies(&mut shard);
}

#[test]
fn no_report_can_be_sent_again_after_a_pardon_and_a_new_one_counts() {
    let mut shard = Shard::new("ab", 2);
    let old = signed(&mut shard, 'a', 'b');
    send(&mut shard, &old).unwrap();
    let thaw = pardon(&mut shard, suspects("b"), config("ab", 2)).unwrap();
    shard.approve(&thaw, "ab");
    shard.rotate(config("ab", 2));
    assert_eq!(send(&mut shard, &old), Err(Refusal::Stale { named: 1, live: 4 }));
    assert_eq!(send(&mut shard, &Report { since: 3, ..old }), Err(Refusal::BadSignature));
    let live = shard.live();
    let forgetful = Epoch::new(
        live.network(),
        shard.name,
        live.genesis(),
        5,
        live.hash(),
        Config { pardon: None, ..live.config().clone() },
    );
    assert_eq!(
        submit(&mut shard, 'a', forgetful.unwrap(), None),
        Err(Refusal::invalid(LinkError::DropsPardon))
    );

    assert!(report(&mut shard, "a", 'b'));
    assert_eq!(propose_bare(&mut shard, config("ab", 2)), barred_by("b"));
    verifies(&mut shard);
}

#[test]
fn a_thief_who_uses_up_a_keys_reports_crowds_out_nobodys_and_not_that_of_itself() {
    let members = String::from_iter(('a'..='z').take(20));
    let mut shard = Shard::new(&members, 11);
    let live = shard.live();
    let mut junk =
        (0..).map(|number| send(&mut shard, &Report::sign(&live, stranger(number), key('m'))));
    assert_eq!(junk.by_ref().take(99).take_while(Result::is_ok).count(), MAX_REPORTS_OF_STRANGERS);
    shard.state.set_room(Room { share_bytes: 0, ..Room::default() });
    let further = signed(&mut shard, 'm', 'a');
    assert!(matches!(send(&mut shard, &further), Err(Refusal::LimitReached { .. })));
    assert!(report(&mut shard, "mabcdefghi", 'm'));
}

/// Each leaves key c accused and not revoked, and the committee frozen.
const UNFINISHED: [fn(&mut Shard); 5] = [
    |shard| {
        let next = shard.live().successor(frozen(config("abc", 2))).unwrap();
        let freeze = submit(shard, 'a', next, accusation(&public('c'))).unwrap();
        shard.approve(&freeze, "ab");
    },
    |shard| {
        shard.propose('a', revoking("c", config("ab", 2))).unwrap();
        shard.rotate(frozen(config("abc", 2)));
    },
    |shard| {
        shard.rotate(frozen(config("abc", 2)));
        shard.propose('a', frozen(revoking("c", config("ab", 2)))).unwrap();
    },
    |shard| {
        shard.rotate(frozen(config("abc", 2)));
        let own = shard.propose('c', frozen(revoking("c", config("ab", 2)))).unwrap();
        shard.vote(&own, 'c', Choice::Withdraw).unwrap();
        shard.wait(LIFE_MS);
    },
    |shard| {
        (0..1100).for_each(|_| drop(shard.open('a').unwrap()));
        shard.wait(LIFE_MS);
        shard.propose('a', revoking("c", config("ab", 2))).unwrap();
        (0..70).for_each(|_| shard.rotate(frozen(config("abc", 2))));
    },
];

#[test]
fn an_accusation_in_a_nonce_or_an_unfinished_revocation_bars_a_thaw_even_from_before_the_upgrade() {
    for (nth, leave_unfinished) in UNFINISHED.into_iter().enumerate() {
        for (format, restarts) in [(FORMAT, true), (5, false), (5, true)] {
            let mut shard = Shard::of_format(format, Limits::default(), config("abc", 2));
            leave_unfinished(&mut shard);
            restarts.then(|| shard.restart());
            shard.format = FORMAT;
            let case = format!("case {nth} of format {format}");
            assert_eq!(propose_bare(&mut shard, config("abc", 2)), barred_by("c"), "{case}");
            assert_eq!(standing(&mut shard).keys[0].weight, 0);
            shard.rotate(revoking("c", config("ab", 2)));
            assert_eq!(shard.live().config().pardon, None, "old clients can still read it");
        }
    }
}

#[test]
fn an_accusation_in_an_elders_chain_bars_a_thaw_once_the_retention_has_taken_its_proposal() {
    let mut shard = Shard::of_format(5, Limits::default(), config("abc", 2));
    UNFINISHED[0](&mut shard);
    let thaw = shard.propose('a', config("abc", 2)).unwrap();
    shard.approve(&thaw, "a");
    shard.restart();
    shard.disk.archive.clear();
    shard.format = FORMAT;
    shard.wait(0);
    let ended = Refusal::ProposalEnded { outcome: Outcome::Barred };
    assert_eq!(shard.vote(&thaw, 'b', Choice::Approve), Err(ended));
}

#[test]
fn a_revocation_that_an_elders_history_has_lost_bars_its_thaw() {
    let losses: [fn(&mut Shard); 2] = [
        |shard| shard.command(Command::HistoryLost { through: shard.state.progress().index }),
        |shard| {
            for _ in 0..3 {
                shard.wait(LIFE_MS);
                shard.command(Command::Age { lived_ms: LIFE_MS, retention_ms: LIFE_MS });
                shard.restart();
            }
        },
    ];
    for lose in losses {
        let mut shard = Shard::of_format(5, Limits::default(), config("abc", 2));
        UNFINISHED[3](&mut shard);
        shard.restart();
        lose(&mut shard);
        shard.disk.archive.clear();
        let thaw = shard.propose('a', config("abc", 2)).unwrap();
        shard.approve(&thaw, "a");
        shard.format = FORMAT;
        shard.wait(0);
        let ended = Refusal::ProposalEnded { outcome: Outcome::Barred };
        assert_eq!(shard.vote(&thaw, 'b', Choice::Approve), Err(ended));
        let in_doubt = Refusal::Reported { keys: vec![Suspect::LOST] };
        assert_eq!(propose_bare(&mut shard, config("abc", 2)), Err(in_doubt));
        assert_ne!(revocation(&mut shard), Some(reply::Revocation::Lost), "it has every epoch");
        let thaw = pardon(&mut shard, vec![Suspect::LOST], config("abc", 2)).unwrap();
        assert_eq!(shard.approve(&thaw, "ab"), Outcome::Executed);
    }
}

#[test]
fn an_approval_keeps_up_an_accusation_whose_proposer_is_revoked() {
    let mut shard = Shard::with(Limits::default(), frozen(config("abcde", 3)));
    let revocation = shard.propose('d', frozen(revoking("e", config("abcd", 3)))).unwrap();
    shard.approve(&revocation, "a");
    assert_eq!(propose_bare(&mut shard, revoking("d", config("abce", 3))), barred_by("e"));
}

#[test]
fn a_nonce_that_accuses_a_key_without_a_seat_is_settled_by_that_key_or_its_fingerprint() {
    let fingerprint = Suspect::Fingerprint(Fingerprint::of(&public('x')));
    assert_eq!(fingerprint.to_string().parse(), Ok(fingerprint));
    for (pardoned, revoked) in [(vec![fingerprint], ""), (suspects("x"), ""), (Vec::new(), "x")] {
        let mut shard = Shard::new("ab", 2);
        let next = shard.live().successor(frozen(config("ab", 2))).unwrap();
        let freeze = submit(&mut shard, 'a', next, accusation(&public('x'))).unwrap();
        shard.approve(&freeze, "ab");
        let refusal = Refusal::Reported { keys: vec![fingerprint] };
        assert_eq!(propose_bare(&mut shard, revoking("y", config("ab", 2))), Err(refusal));
        let thaw = pardon(&mut shard, pardoned, revoking(revoked, config("ab", 2))).unwrap();
        assert_eq!(shard.approve(&thaw, "ab"), Outcome::Executed);
        assert!(standing(&mut shard).keys.is_empty());
    }
}

#[test]
fn a_stored_committee_keeps_its_rotation_threshold_until_it_votes_for_another() {
    let mut shard = Shard::of_format(5, Limits::default(), config("abc", 3));
    shard.format = FORMAT;
    shard.rotate(config("ab", 2));
    shard.restart();
    assert!(!report(&mut shard, "a", 'b'));
    assert_eq!(standing(&mut shard).stop_threshold, 2);
    shard.rotate(Config { stop_threshold: Some(1), ..config("ab", 2) });
    assert!(shard.live().config().frozen);

    shard.name = "younger".parse().unwrap();
    shard.run(shard.founding(config("ab", 2))).unwrap();
    assert!(report(&mut shard, "a", 'b'));
}

#[test]
fn a_committee_whose_leavers_have_left_many_reports_seats_nobody_until_it_settles_them() {
    let mut shard = Shard::new("a", 1);
    let seating = |newcomer: &SecretKey| {
        let mut next = config("a", 1);
        next.members.push(Member {
            weight: 0,
            ..Member::voter("new".parse().unwrap(), newcomer.public_key())
        });
        next
    };
    let seated =
        (0..100).map(|seed| SecretKey::from_seed([150 + seed; 32])).take_while(|newcomer| {
            let Ok(item) = shard.propose('a', seating(newcomer)) else { return false };
            shard.approve(&item, "a");
            let consent =
                Vote::sign(Subject::Proposal, &item.epoch, item.id, Choice::Approve, newcomer);
            shard.run(Request::Vote(consent)).unwrap();
            (0..16).all(|it| {
                send(&mut shard, &Report::sign(&item.epoch, stranger(it), newcomer)).is_ok()
            })
        });
    assert_eq!(seated.count(), 64);
    let all = (0..16).map(stranger).map(Suspect::Key).collect();
    let item = pardon(&mut shard, all, config("ab", 1)).unwrap();
    assert_eq!(shard.approve(&item, "ab"), Outcome::Executed);
}

#[test]
fn a_stop_that_is_proved_to_a_restored_shard_brings_its_reports() {
    let (mut lost, mut shard) = (Shard::new("abc", 2), Shard::new("abc", 2));
    report(&mut lost, "ab", 'c');
    let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now + 1 };
    shard.log(Draft::new(Clocks::default(), vec![restored]));
    shard.state.set_room(Room { is_on_hold: true, ..Room::default() });
    let early = signed(&mut shard, 'a', 'b');
    assert!(matches!(send(&mut shard, &early), Err(Refusal::OnHold { .. })));
    shard.run(Request::Prove(lost.chain().into())).unwrap();
    let mut expected = standing(&mut lost);
    expected.keys.insert(0, ReportedKey::by_nobody(Suspect::LOST));
    assert_eq!(standing(&mut shard), expected);
}

#[test]
fn after_a_restore_no_client_thaws_until_the_lost_reports_are_pardoned() {
    let mut shard = Shard::new("abc", 2);
    let rotate = |shard: &mut Shard, keys: &[Suspect], next| {
        let item = pardon(shard, keys.to_vec(), next).unwrap();
        assert_eq!(shard.approve(&item, "ab"), Outcome::Executed);
    };
    rotate(&mut shard, &[], frozen(config("abc", 2)));
    let in_doubt = Err(Refusal::Reported { keys: vec![Suspect::LOST] });
    for _ in 0..2 {
        let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now + 1 };
        for command in [restored, Command::CloseProving] {
            shard.log(Draft::new(Clocks::default(), vec![command]));
            assert_eq!(propose_bare(&mut shard, config("abc", 2)), in_doubt);
        }
        assert_eq!(standing(&mut shard).keys, [ReportedKey::by_nobody(Suspect::LOST)]);
        assert_eq!(propose_bare(&mut shard, revoking("c", config("ab", 2))), in_doubt);
        // Neither another pardon nor any other rotation ends the doubt.
        rotate(&mut shard, &suspects("c"), frozen(config("abc", 2)));
        assert_eq!(pardon(&mut shard, suspects("c"), config("abc", 2)), in_doubt);

        rotate(&mut shard, &[Suspect::LOST], config("abc", 2));
        for next in [frozen(config("abc", 2)), config("abc", 2), frozen(config("abc", 2))] {
            rotate(&mut shard, &[], next);
        }
    }
}

#[test]
fn a_pardon_ends_the_reports_that_followed_one_which_a_restore_lost() {
    let give_pardon = |shard: &mut Shard, keys| {
        let item = pardon(shard, suspects(keys), config("abc", 2)).unwrap();
        assert_eq!(shard.approve(&item, "ab"), Outcome::Executed);
    };
    // The second time, the two pardons differ in nothing but their nonces.
    for lost_keys in ["b", "c"] {
        let (mut lost, mut shard) = (Shard::new("abc", 2), Shard::new("abc", 2));
        give_pardon(&mut lost, lost_keys);
        let earlier = ['a', 'b'].map(|by| signed(&mut lost, by, 'c'));
        let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now + 1 };
        for command in [restored, Command::CloseProving] {
            shard.log(Draft::new(Clocks::default(), vec![command]));
        }
        // At no point is a reporter left to think that it has counted.
        assert_eq!(send(&mut shard, &earlier[0]), Err(Refusal::WrongEpoch { epoch: 1 }));
        give_pardon(&mut shard, "c");
        for report in earlier {
            assert_eq!(send(&mut shard, &report), Err(Refusal::Stale { named: 2, live: 2 }));
            for pardon in [None, shard.live().pardon_hash()] {
                let altered = Report { pardon, ..report.clone() };
                assert_eq!(send(&mut shard, &altered), Err(Refusal::BadSignature));
            }
        }
        assert_eq!(standing(&mut shard).keys, []);
        assert!(report(&mut shard, "ab", 'c'));
    }
}

#[test]
fn no_proposal_gives_a_pardon_without_a_nonce() {
    let mut shard = Shard::new("abc", 2);
    let pardon = Pardon { epoch: 2, keys: [public('c').into()].into(), nonce: None };
    let next = shard.live().settling(config("abc", 2), Some(pardon)).unwrap();
    let proposal = Proposal { next: next.into(), proposer: public('a'), terms: shard.terms() };
    let proposal = proposal.sign(key('a'));
    let whole = Approved::by(proposal.clone(), ['a', 'b'].map(key));
    for request in [Request::Propose(proposal.into()), Request::Enact(whole.into())] {
        assert_eq!(shard.run(request), Err(Refusal::invalid(EpochError::PardonNonce)));
    }
}

#[test]
fn no_stop_verifies_that_changes_anything_else_or_lacks_its_reports() {
    let parent = Epoch::first(Hash::ZERO, "vault".parse().unwrap(), config("abc", 2)).unwrap();
    let check = |parent: &Epoch, by: &str, signed_for: char, edit: fn(&mut Config)| {
        let reported = Reported { key: public('c'), by: by.chars().map(public).collect() };
        let mut config = parent.stopped(reported).unwrap().config().clone();
        edit(&mut config);
        let (name, number) = (parent.committee(), parent.number() + 1);
        let epoch = Epoch::new(Hash::ZERO, name, parent.genesis(), number, parent.hash(), config);
        let sign = |by| Report::sign(parent, public(signed_for), key(by)).endorsement();
        let (epoch, reports) = (Arc::new(epoch.unwrap()), by.chars().map(sign).collect());
        Link::Stop { epoch, reports, activated_ms: None }.check(Some(parent), &VERIFIER)
    };
    assert_eq!(check(&parent, "ab", 'c', |_| {}), Ok(()));
    assert_eq!(check(&parent, "a", 'c', |_| {}), Err(LinkError::FewReports));
    assert_eq!(check(&parent, "aa", 'c', |_| {}), Err(LinkError::StrayVote(public('a'))));
    assert_eq!(check(&parent, "abx", 'c', |_| {}), Err(LinkError::StrayVote(public('x'))));
    assert_eq!(check(&parent, "ab", 'b', |_| {}), Err(LinkError::BadSignature(public('a'))));
    assert_eq!(check(&parent, "ab", 'c', |it| it.members.truncate(2)), Err(LinkError::NotAStop));
    assert_eq!(check(&parent, "ab", 'c', |it| it.reported = None), Err(LinkError::NotAStop));
    for config in [frozen(config("abc", 2)), revoking("c", config("ab", 2))] {
        let parent = parent.successor(config).unwrap();
        assert_eq!(check(&parent, "ab", 'c', |_| {}), Err(LinkError::NotAStop));
    }
}
