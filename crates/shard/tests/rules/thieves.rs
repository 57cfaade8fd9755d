//! What one stolen key can do with reports, and with as many new keys as its thief cares to make.

use crate::enactments::{approved, enact};
use crate::reports::*;
use crate::shard::{Item, Shard, config, key, outcome_of};
use quorate_crypto::{Hash, PublicKey, SecretKey};
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{FORMAT, Room};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

fn invented(number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&number.to_be_bytes()).0)
}

/// `m` proposes to add four keys of his own and to revoke `accused`. Also returns their consents.
fn accusing(shard: &mut Shard, round: u32, accused: &[PublicKey]) -> (Item, Vec<Request>) {
    let puppets = [0, 1, 2, 3].map(|nth| invented(4 * round + nth));
    let mut next = shard.live().config().clone();
    next.members.retain(|it| !accused.contains(&it.key));
    next.revoked.extend(accused);
    next.members.extend(puppets.iter().enumerate().map(|(nth, it)| Member {
        weight: 0,
        ..Member::voter(format!("new-{nth}").parse().unwrap(), it.public_key())
    }));
    let item = shard.propose('m', next).unwrap();
    let consent = |by| Vote::sign(Subject::Proposal, &item.epoch, item.id, Choice::Approve, by);
    let consents = puppets.iter().map(consent).map(Request::Vote).collect();
    (item, consents)
}

fn consent_to_accuse(shard: &mut Shard, accused: &[PublicKey]) -> Item {
    let (item, consents) = accusing(shard, 0, accused);
    assert!(shard.run_together(consents).iter().all(Result::is_ok));
    item
}

fn strangers(round: u32) -> Vec<PublicKey> {
    (0..16).map(|nth| invented(1 << 20 | round << 4 | nth).public_key()).collect()
}

fn reporters(shard: &mut Shard) -> BTreeSet<PublicKey> {
    standing(shard).keys.into_iter().flat_map(|it| [it.by, it.implied_by].concat()).collect()
}

#[test]
fn a_key_that_a_proposal_only_adds_bars_no_thaw() {
    for (format, outcome) in [(6, Outcome::Barred), (FORMAT, Outcome::Executed)] {
        let first = frozen(locked(config("abcdm", 3)));
        let mut shard = Shard::of_format(format, Limits::default(), first);
        let (thaw, item) = approved(&mut shard, "abcd", revoking("m", config("abcd", 3)));
        enact(&mut shard, &thaw).unwrap();
        consent_to_accuse(&mut shard, &strangers(0));
        shard.serve(2 * DELAY_MS);
        assert_eq!(shard.outcome(&item), outcome);
    }
}

#[test]
fn consents_take_no_members_place_among_the_first_four_approvers() {
    let mut shard = Shard::new("abcdem", 3);
    let item = consent_to_accuse(&mut shard, &[public('e')]);
    shard.approve(&item, "a");
    assert_eq!(reporters(&mut shard), "am".chars().map(public).collect());
}

/// A frozen committee at level 6, in which a revoked thief has left 2,240 keys reported.
fn with_stuffed_docket() -> Shard {
    let mut shard = Shard::of_format(6, Limits::default(), frozen(config("abcdm", 3)));
    let consents = (0..140).flat_map(|it| accusing(&mut shard, it, &strangers(it)).1).collect();
    shard.run_together(consents);
    shard.rotate(frozen(revoking("m", config("abcd", 3))));
    shard
}

fn drill(shard: &mut Shard) {
    let same = shard.live().config().clone();
    shard.rotate(same);
}

#[test]
fn a_full_pardon_that_is_refused_for_good_stays_so_after_a_report_and_after_an_upgrade() {
    for (format, last) in [(FORMAT, public('x')), (6, strangers(139)[0])] {
        let mut shard = with_stuffed_docket();
        shard.format = format;
        drill(&mut shard);
        let (live, generation_id) = (shard.live(), shard.generation_id());
        let terms = Terms { generation_id, ..shard.terms() };
        let keys = (0..).flat_map(strangers).take(MAX_PARDONED - 1).chain([last]);
        let pardon = Pardon::after(&live, keys.map(Suspect::Key), terms.nonce);
        let next = live.settling(live.config().clone(), pardon).unwrap().into();
        let proposal = Proposal { next, proposer: public('a'), terms }.sign(key('a'));
        let request = Request::Enact(Approved::by(proposal, "abc".chars().map(key)).into());
        let refusal = shard.run(request.clone()).err().filter(|it| !it.can_clear(&request));
        shard.format = FORMAT;
        report(&mut shard, "a", 'x');
        let again = shard.run(request).map(|it| outcome_of(&it));
        match format {
            // A leader of 0.8.0 would have refused it for good.
            6 => assert!(again.unwrap_err().to_string().contains("--drill")),
            _ => assert_eq!(again, Ok(Outcome::Executed)),
        }
        assert!(refusal.is_none(), "level {format} had refused it for good");
    }
}

#[test]
fn more_keys_than_one_pardon_holds_are_pardoned_in_turn() {
    let mut shard = with_stuffed_docket();
    shard.format = FORMAT;
    drill(&mut shard);
    report(&mut shard, "a", 'd');
    let (thawed, still) = (config("abcd", 3), frozen(config("abcd", 3)));
    for left in [2241, 1241] {
        let all = Vec::from_iter(standing(&mut shard).keys.iter().map(|it| it.key));
        assert_eq!(all.len(), left);
        let Err(Refusal::Reported { keys }) = shard.propose('a', thawed.clone()) else {
            panic!("nothing bars the thaw")
        };
        let seated = Suspect::Key(public('d'));
        let without_seated = all.iter().copied().filter(|it| *it != seated).take(1000).collect();
        let mut unfit = vec![(keys.clone(), thawed.clone()), (keys[1..].to_vec(), still.clone())];
        unfit.extend(all.contains(&seated).then(|| (without_seated, still.clone())));
        for (keys, next) in unfit {
            assert!(matches!(pardon(&mut shard, keys, next), Err(Refusal::Reported { .. })));
        }
        let item = pardon(&mut shard, keys, still.clone()).unwrap();
        assert_eq!(shard.approve(&item, "abc"), Outcome::Executed);
        shard.restart();
    }
    let rest = Vec::from_iter(standing(&mut shard).keys.iter().map(|it| it.key));
    assert_eq!(rest.len(), 241);
    let thaw = pardon(&mut shard, rest, thawed).unwrap();
    assert_eq!(shard.approve(&thaw, "abc"), Outcome::Executed);
    assert!(standing(&mut shard).keys.is_empty());
    verifies(&mut shard);
}

#[test]
fn no_prefix_of_the_ledger_has_a_partial_pardon_without_the_reports_that_it_leaves() {
    let mut shard = with_stuffed_docket();
    shard.format = FORMAT;
    drill(&mut shard);
    let all = Vec::from_iter(standing(&mut shard).keys.iter().map(|it| it.key));
    let (pardoned, left) = all.split_at(MAX_PARDONED);
    let item = pardon(&mut shard, pardoned.to_vec(), frozen(config("abcd", 3))).unwrap();
    shard.approve(&item, "ab");
    let before = shard.state.ledger().head().length;
    shard.log(shard.draft([item.vote('c', Choice::Approve)].iter()));
    let records = Vec::from_iter(shard.state.ledger().records_after(before));
    let link = records.iter().position(|it| matches!(it, ledger::Record::Link(_))).unwrap();
    // A salvage reads only those that name the live epoch's pardon.
    let salvaged = records[..link].iter().filter_map(|it| match it {
        ledger::Record::Report(it) if it.since > item.epoch.number() => Some(it.stolen),
        _ => None,
    });
    assert!(
        BTreeSet::from_iter(salvaged).iter().eq(left),
        "a shard that is lost there loses reports"
    );
}

#[test]
fn a_pardon_that_waits_covers_no_later_report_and_a_retry_is_none() {
    for (format, by, outcome) in [
        (6, "d", Outcome::Executed),
        (FORMAT, "d", Outcome::Barred),
        (FORMAT, "a", Outcome::Executed),
    ] {
        let first = frozen(locked(config("abcde", 3)));
        let mut shard = Shard::of_format(format, Limits::default(), first);
        report(&mut shard, "a", 'b');
        let thaw = pardon(&mut shard, suspects("b"), config("abcde", 3)).unwrap();
        shard.approve(&thaw, "abc");
        report(&mut shard, by, 'b');
        shard.serve(2 * DELAY_MS);
        assert_eq!(shard.outcome(&thaw), outcome);
    }
}

#[test]
fn what_a_revoked_member_has_reported_needs_a_pardon_in_the_same_rotation_or_a_later_one() {
    type Accusation = fn(&mut Shard);
    let ways: [(Accusation, char); 3] = [
        (|shard| _ = report(shard, "m", 'd'), 'd'),
        (|shard| _ = report(shard, "m", 'x'), 'x'),
        (|shard| _ = shard.propose('m', frozen(revoking("d", config("abcm", 3)))).unwrap(), 'd'),
    ];
    for ((accuse, accused), is_revoked_first) in
        ways.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut shard = Shard::with(Limits::default(), frozen(config("abcdm", 3)));
        let (thawed, accused) = (revoking("m", config("abcd", 3)), accused.to_string());
        accuse(&mut shard);
        if is_revoked_first {
            (0..2).for_each(|_| shard.rotate(frozen(thawed.clone())));
            shard.restart();
        }
        assert_eq!(shard.propose('a', thawed.clone()), barred_by(&accused));
        let next = shard.live().settling(thawed.clone(), None).unwrap();
        assert_eq!(standing(&mut shard).unsettled_by(&next), suspects(&accused));
        let thaw = pardon(&mut shard, suspects(&accused), thawed).unwrap();
        assert_eq!(shard.approve(&thaw, "abc"), Outcome::Executed);
        assert!(standing(&mut shard).keys.is_empty());
    }
}

/// Has the key `m`, and sees every proposal.
struct Thief {
    rng: StdRng,
    rounds: u32,
    proposals: Vec<Item>,
    payments: Vec<Item>,
}

impl Thief {
    fn act(&mut self, shard: &mut Shard) {
        for _ in 0..self.rng.random_range(0..12) {
            self.rounds += 1;
            let (live, own) = (shard.live(), invented(self.rounds));
            let seated = *Vec::from_iter(live.keys()).choose(&mut self.rng).unwrap();
            let accused = if self.rng.random() { *seated } else { strangers(self.rounds)[0] };
            match self.rng.random_range(0..5) {
                0 => {
                    let by = if self.rng.random() { key('m') } else { &own };
                    _ = send(shard, &Report::sign(&live, accused, by));
                }
                1 | 2 => self.propose(shard, accused, &own),
                3 => {
                    let choices = [Choice::Approve, Choice::Reject, Choice::Veto, Choice::Withdraw];
                    if let Some(item) = self.proposals.choose(&mut self.rng) {
                        _ = shard.vote(item, 'm', *choices.choose(&mut self.rng).unwrap());
                    }
                }
                _ => {
                    let Ok(payment) = shard.open('m') else { continue };
                    // The others are misled into approving it too.
                    "mabc".chars().for_each(|by| _ = shard.vote(&payment, by, Choice::Approve));
                    self.payments.push(payment);
                }
            }
        }
    }

    fn propose(&mut self, shard: &mut Shard, accused: PublicKey, own: &SecretKey) {
        let live = shard.live();
        let mut next = Config { frozen: self.rng.random(), ..live.config().clone() };
        next.members.retain(|it| it.key != accused);
        next.members.push(Member::voter("new".parse().unwrap(), own.public_key()));
        next.revoke(accused);
        if live.settling(next.clone(), None).is_err() {
            return;
        }
        let Ok(item) = shard.propose('m', next) else { return };
        let consent = Vote::sign(Subject::Proposal, &live, item.id, Choice::Approve, own);
        _ = shard.run(Request::Vote(consent));
        self.proposals.push(item);
    }
}

#[test]
fn whatever_a_thief_sends_the_others_revoke_him_and_thaw_and_nothing_of_his_is_clear() {
    const OTHERS: &str = "abcd";
    for seed in 0..60 {
        let mut thief = Thief {
            rng: StdRng::seed_from_u64(seed),
            rounds: 0,
            proposals: Vec::new(),
            payments: Vec::new(),
        };
        let (threshold, is_locked) = (thief.rng.random_range(1..=4), thief.rng.random());
        let with_lock = |config| if is_locked { locked(config) } else { config };
        let mut shard = Shard::with(Limits::default(), with_lock(config("abcdm", threshold)));
        thief.act(&mut shard);
        for by in OTHERS.chars() {
            report(&mut shard, &by.to_string(), 'm');
            thief.act(&mut shard);
        }
        assert!(shard.live().config().frozen, "seed {seed}");
        let thawed = revoking("m", with_lock(config(OTHERS, threshold)));
        let steps = [frozen(thawed.clone()), thawed];
        for next in steps.into_iter().skip(thief.rng.random_range(0..2)) {
            // A thaw is signed again for each key that he reports meanwhile, and he has only so many.
            let item = (0..=OTHERS.len() + MAX_REPORTS_OF_STRANGERS).find_map(|_| {
                let live = shard.live();
                let probe = live.settling(frozen(next.clone()), None).unwrap();
                let barring = standing(&mut shard).unsettled_by(&probe);
                let pardoned = barring.into_iter().filter(|_| !next.frozen);
                let pardon = Pardon::after(&live, pardoned, shard.terms().nonce);
                let next = live.settling(next.clone(), pardon).unwrap().into();
                let proposal = Proposal { next, proposer: public('a'), terms: shard.terms() };
                let item = Item { subject: Subject::Proposal, id: proposal.id(), epoch: live };
                let whole = Approved::by(proposal.sign(key('a')), OTHERS.chars().map(key));
                thief.act(&mut shard);
                let answer = enact(&mut shard, &whole);
                assert!(
                    matches!(answer, Ok(_) | Err(Refusal::Reported { .. })),
                    "{seed}: {answer:?}"
                );
                answer.ok().map(|_| item)
            });
            let item = item.unwrap_or_else(|| panic!("seed {seed}: he keeps it out"));
            thief.proposals.push(item.clone());
            for _ in 0..4 {
                thief.act(&mut shard);
                let seated: BTreeSet<_> = "abcdm".chars().map(public).collect();
                assert!(reporters(&mut shard).is_subset(&seated), "seed {seed}");
                thief.rng.random_bool(0.2).then(|| shard.restart());
                shard.serve(DELAY_MS / 2);
            }
            assert_eq!(shard.outcome(&item), Outcome::Executed, "seed {seed}");
        }
        let live = shard.live();
        assert!(!live.config().frozen && live.has_revoked(&public('m')), "seed {seed}");
        assert_eq!(revocation(&mut shard), None, "seed {seed}");
        for payment in &thief.payments {
            assert_eq!(shard.tally(payment).clearance, Some(Clearance::Revoked), "seed {seed}");
        }
        verifies(&mut shard);
    }
}

/// The thief `m` has filled the ceiling. His victims had revoked `earlier` before.
fn at_the_ceiling(earlier: &str) -> Shard {
    let mut shard = Shard::new("ab", 2);
    shard.state.set_room(Room { witnessed_bytes: 64 << 10, ..Room::default() });
    let name = |number: usize| format!("acme-{number}").parse().unwrap();
    let founds = |number: &usize| {
        shard.name = name(*number);
        shard.found_as("acme", config(if *number == 0 { "abm" } else { "m" }, 1)).is_ok()
    };
    let count = (0..).take_while(founds).count();
    shard.name = name(0);
    shard.rotate(revoking(earlier, config("abm", 1)));
    let mut marks = (0..).map(|it| invented(it).public_key());
    for number in 1..count {
        shard.name = name(number);
        for _ in 0..8 {
            let mut next = shard.live().config().clone();
            next.revoked.extend(marks.next());
            let Ok(item) = shard.propose('m', next) else { break };
            _ = shard.vote(&item, 'm', Choice::Approve);
        }
    }
    shard.name = name(0);
    shard
}

/// The others replace and revoke him.
fn revoke_at_the_ceiling(earlier: &str) -> Result<Outcome, Refusal> {
    let mut shard = at_the_ceiling(earlier);
    let (whole, _) = approved(&mut shard, "abc", revoking("m", config("abc", 1)));
    enact(&mut shard, &whole)
}

#[test]
fn a_thief_who_founds_under_his_victims_credential_keeps_out_no_revocation() {
    assert_eq!(revoke_at_the_ceiling("xy"), Ok(Outcome::Executed));
}

#[test]
fn nor_in_a_committee_that_has_revoked_as_many_keys_as_it_has() {
    assert_eq!(revoke_at_the_ceiling("xyz"), Ok(Outcome::Executed));
}

#[test]
fn at_the_ceiling_a_committee_can_replace_and_revoke_each_seat_once_and_then_still_revoke() {
    let mut shard = at_the_ceiling("xyz");
    for (stolen, seated) in [("m", "abc"), ("c", "abd"), ("d", "abe")] {
        let item = shard.propose('a', revoking(stolen, config(seated, 1))).unwrap();
        assert_eq!(shard.approve(&item, seated), Outcome::Executed);
    }
    let refusal = shard.propose('a', revoking("e", config("abf", 1))).unwrap_err();
    assert!(refusal.to_string().contains("committee_bytes"), "{refusal}");
    shard.rotate(revoking("e", config("ab", 1)));
}

#[test]
#[should_panic(expected = "open bug M103: ")]
fn it_can_also_replace_and_revoke_a_seat_a_second_time() {
    let mut shard = at_the_ceiling("xyz");
    for (stolen, seated) in [("m", "abc"), ("c", "abd"), ("d", "abe"), ("e", "abf")] {
        let item = shard.propose('a', revoking(stolen, config(seated, 1)));
        let item = item.unwrap_or_else(|refusal| panic!("open bug M103: {refusal}"));
        assert_eq!(shard.approve(&item, seated), Outcome::Executed);
    }
}
