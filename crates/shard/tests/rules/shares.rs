//! A shortage falls on whoever caused it, and never on a removal.

mod places;

use crate::enactments::{approved, enact};
use crate::reports::{DELAY_MS, locked, revoking};
use crate::shard::*;
use quorate_crypto::{BulkVerifier, Hash, SecretKey};
use quorate_protocol::reply::Items;
use quorate_protocol::stream::{BacklogQuery, Notice, Notices, Owed, Subscription};
use quorate_protocol::*;
use quorate_shard::state::{Answering, Command, FORMAT, Room, ShardState};
use std::sync::Arc;

const DAY_MS: Millis = 86_400_000;

fn found(shard: &mut Shard, name: &str, members: &str) {
    shard.name = name.parse().unwrap();
    shard.run(shard.founding(config(members, 2))).unwrap();
}

/// As a node with this much memory for its one shard would report it.
fn measure(shard: &mut Shard, bytes: u64) {
    let free_bytes = bytes.saturating_sub(shard.state.bytes());
    shard.state.set_room(Room { free_bytes, share_bytes: bytes, ..Room::default() });
}

fn who(refusal: Refusal) -> String {
    let Refusal::LimitReached { name, whose, .. } = refusal else { panic!("{refusal}") };
    format!("{name}: {whose}")
}

/// Repeats `act` until it is refused. Returns how often it was not, and for whom it was.
fn until_refused<T>(mut act: impl FnMut() -> Result<T, Refusal>) -> (usize, String) {
    (0..5000).find_map(|count| Some((count, who(act().err()?)))).expect("nothing was refused")
}

fn open_and_withdraw(shard: &mut Shard, by: char) -> Result<(), Refusal> {
    let mut open = shard.opening(by).body;
    (open.terms.submit_by_ms, open.terms.deadline_ms) = (shard.now + DAY_MS, shard.now + DAY_MS);
    let item = shard.submit_open(&open.sign(key(by)))?;
    shard.vote(&item, by, Choice::Withdraw).map(drop)
}

#[test]
fn ids_that_one_member_leaves_behind_stop_only_that_member() {
    let limits = Limits { decisions_per_shard: 1200, ..Limits::default() };
    let mut shard = Shard::with(limits, config("abm", 2));
    let (count, whose) = until_refused(|| open_and_withdraw(&mut shard, 'm'));
    assert_eq!(whose, "decisions_per_shard: member `m` of committee `treasury`");
    assert_eq!(count, 300, "a quarter of the shard");
    assert_eq!(shard.state.near_limits()[0].whose, "member `m` of committee `treasury`");

    shard.restart();
    assert_eq!(
        until_refused(|| open_and_withdraw(&mut shard, 'm')).0,
        0,
        "a restart forgets nothing"
    );
    (0..50).for_each(|_| drop(shard.open('a').unwrap()));
    shard.rotate(config("ab", 2));
    shard.open('a').unwrap();
    found(&mut shard, "payroll", "cd");
    assert!(until_refused(|| shard.open('c')).0 > 200);

    shard.wait(DAY_MS + 600_000);
    shard.name = "treasury".parse().unwrap();
    assert_eq!(until_refused(|| open_and_withdraw(&mut shard, 'a')).0, 300, "all is given back");
}

#[test]
fn a_committee_under_its_fair_share_is_never_refused() {
    const MEMORY: u64 = 2 << 20;
    let mut shard = Shard::new("ab", 2);
    let mut taken = Vec::new();
    for hog in 0..4 {
        found(&mut shard, &format!("hog{hog}"), "mn");
        let open = || {
            measure(&mut shard, MEMORY);
            shard.open('m')
        };
        let (count, whose) = until_refused(open);
        assert_eq!(whose, format!("decision_bytes: member `m` of committee `hog{hog}`"));
        taken.push(count);
    }
    assert!(taken.is_sorted_by(|a, b| a > b) && shard.state.bytes() < MEMORY * 3 / 4, "{taken:?}");

    shard.name = "treasury".parse().unwrap();
    shard.state.set_room(Room { free_bytes: 0, share_bytes: 64 << 20, ..Room::default() });
    let (count, _) = until_refused(|| shard.open('a'));
    assert!((64..128).contains(&count), "its fair share is 64 KiB: {count}");
    shard.open('b').unwrap();
}

#[test]
fn proposals_are_counted_by_size_and_a_removal_passes_a_full_pool() {
    const MEMORY: u64 = 1 << 20;
    let crowd = || config("abcdefghijklmnopqrstuvwxyz", 1);
    let mut shard = Shard::new("abm", 2);
    for name in ["treasury", "hog0", "hog1", "hog2"] {
        if name != "treasury" {
            found(&mut shard, name, "mn");
        }
        let propose = || {
            measure(&mut shard, MEMORY);
            shard.propose('m', crowd())
        };
        assert_eq!(
            until_refused(propose).1,
            format!("proposal_bytes: member `m` of committee `{name}`")
        );
    }
    shard.name = "treasury".parse().unwrap();
    shard.state.set_room(Room { free_bytes: 0, share_bytes: MEMORY, ..Room::default() });
    assert!(shard.propose('a', crowd()).is_err());
    shard.rotate(config("ab", 2));
}

#[test]
fn a_filling_disk_refuses_the_heaviest_writer_first_and_a_removal_never() {
    let full = |node| Some(Err(Unknown::DiskFull { node }.into()));
    let mut shard = Shard::new("abm", 2);
    shard.state.set_room(Room { disk_tight: Some(1), ..Room::default() });
    let large = |shard: &mut Shard| {
        let payload = Payload(vec![0; MAX_PAYLOAD_BYTES].into());
        Request::Open(Open { payload, ..shard.opening('m').body }.sign(key('m')).into())
    };
    for _ in 0..8 {
        let request = large(&mut shard);
        shard.run(request).unwrap();
    }
    let request = large(&mut shard);
    assert_eq!(shard.run_unchecked(&request), full(1));
    found(&mut shard, "payroll", "cd");
    shard.open('c').unwrap();

    shard.state.set_room(Room { disk_tight: Some(1), disk_low: Some(2), ..Room::default() });
    shard.name = "another".parse().unwrap();
    assert_eq!(shard.run_unchecked(&shard.founding(config("m", 1))), full(2));
    shard.name = "treasury".parse().unwrap();
    let live = shard.live();
    let (growth, _) = shard.proposing(&live, 'm', config("abcdefghijklm", 1));
    assert_eq!(shard.run_unchecked(&growth), full(2));
    (0..2).for_each(|_| drop(shard.propose('m', config("m", 1)).unwrap()));
    let (third, _) = shard.proposing(&live, 'm', config("m", 1));
    assert_eq!(shard.run_unchecked(&third), full(2));
    shard.rotate(config("ab", 2));
}

fn on_low_disks(shard: &mut Shard) {
    shard.state.set_room(Room { disk_tight: Some(2), disk_low: Some(2), ..Room::default() });
}

#[test]
fn proposals_that_one_member_has_left_keep_out_no_removal_once_disks_are_low() {
    let mut shard = Shard::new("abm", 2);
    (0..40).for_each(|_| drop(shard.propose('m', config("m", 1)).unwrap()));
    on_low_disks(&mut shard);
    shard.rotate(config("ab", 2));
}

#[test]
fn no_minority_of_twenty_five_keeps_out_its_removal_on_low_disks() {
    let (honest, hostile) = ("abcdefghijklm", "nopqrstuvwxy");
    let mut shard = Shard::new(&[honest, hostile].concat(), 13);
    on_low_disks(&mut shard);
    for by in hostile.chars().chain(hostile.chars()) {
        let live = shard.live();
        let (litter, _) = shard.proposing(&live, by, config(hostile, 1));
        shard.run_unchecked(&litter);
    }
    shard.rotate(config(honest, 7));
}

/// A third of the seats make two proposals each. Returns how many were taken, and whether a removal then is.
fn litter_and_remove(size: usize, room: Room) -> (usize, bool) {
    let mut shard = Shard::new("a", 1);
    let (keys, first) = found_large(&mut shard, size);
    shard.state.set_room(room);
    let next = Arc::new(first.successor(first.config().clone()).unwrap());
    let mut is_taken = |by: &SecretKey| {
        let (next, proposer) = (next.clone(), by.public_key());
        let proposal = Proposal { next, proposer, terms: shard.terms() }.sign(by);
        shard.run_unchecked(&Request::Propose(proposal.into())).unwrap().is_ok()
    };
    let hostile = &keys[1..=size / 3];
    (hostile.iter().chain(hostile).filter(|by| is_taken(by)).count(), is_taken(&keys[0]))
}

#[test]
fn a_minority_of_a_large_committee_keeps_out_no_removal_on_low_disks() {
    let low = Room { disk_tight: Some(2), disk_low: Some(2), ..Room::default() };
    for size in [100, 1000] {
        assert_eq!(litter_and_remove(size, low), (size / 3, true));
    }
}

/// A committee of which a third has overdrawn the pool.
struct Littered {
    shard: Shard,
    keys: Vec<SecretKey>,
    live: Epoch,
    hostile: usize,
}

impl Littered {
    fn new(size: usize, room: Room) -> Self {
        Self::of_format(FORMAT, size, room)
    }

    fn of_format(format: u8, size: usize, room: Room) -> Self {
        let mut shard = Shard::of_format(format, Limits::default(), config("a", 1));
        let (keys, live) = found_large(&mut shard, size);
        shard.state.set_room(Room { share_bytes: 512 << 10, ..room });
        let mut it = Self { shard, keys, live, hostile: size / 3 };
        for by in (0..it.hostile).chain(0..it.hostile) {
            let litter = it.proposal(by, it.live.config().clone());
            it.is_taken(&litter);
        }
        it
    }

    fn proposal(&mut self, by: usize, next: Config) -> Signed<Proposal> {
        let (next, by) = (self.live.settling(next, None).unwrap().into(), &self.keys[by]);
        Proposal { next, proposer: by.public_key(), terms: self.shard.terms() }.sign(by)
    }

    fn is_taken(&mut self, proposal: &Signed<Proposal>) -> bool {
        self.shard.run_unchecked(&Request::Propose(proposal.clone().into())).unwrap().is_ok()
    }

    fn enact(&mut self, proposal: Signed<Proposal>, seats: std::ops::Range<usize>) -> Answer {
        let approved = Approved::by(proposal, &self.keys[seats]);
        Ok(self.shard.run(Request::Enact(approved.into()))?)
    }

    /// Returns whether the honest seats could remove the first.
    fn remove_first(&mut self) -> bool {
        let (mut next, honest) = (self.live.config().clone(), self.hostile..self.keys.len());
        next.members.retain(|member| member.key != self.keys[0].public_key());
        let removal = self.proposal(honest.end - 1, next);
        self.enact(removal, honest).is_ok_and(|it| outcome_of(&it) == reply::Outcome::Executed)
    }

    /// The honest seats have signed a file of seat `by`, who sends it in every way but whole.
    fn send_in_parts(&mut self, by: usize, next: Config, withdraws: bool) {
        let file = self.proposal(by, next);
        let vote = |key, choice| {
            Request::Vote(Vote::sign(Subject::Proposal, &self.live, file.body.id(), choice, key))
        };
        let mut parts =
            Vec::from_iter(self.keys[self.hostile..].iter().map(|it| vote(it, Choice::Approve)));
        parts.push(Request::Propose(file.clone().into()));
        parts.extend(withdraws.then(|| vote(&self.keys[by], Choice::Withdraw)));
        parts.iter().for_each(|it| drop(self.shard.run_unchecked(it)));
    }
}

#[test]
fn a_removal_is_taken_as_it_is_sent_though_a_minority_has_overdrawn_the_pool() {
    let low = Room { disk_tight: Some(2), disk_low: Some(2), ..Room::default() };
    for (size, room, freezes) in
        [(100, Room::default(), false), (100, low, true), (1000, Room::default(), false)]
    {
        let mut it = Littered::new(size, room);
        let (hostile, held) = (it.hostile, it.shard.state.bytes());
        let mut next = Config { frozen: freezes, ..it.live.config().clone() };
        if !freezes {
            let ousted = Vec::from_iter(it.keys[..hostile].iter().map(SecretKey::public_key));
            next.members.retain(|member| !ousted.contains(&member.key));
        }
        // Their own approvals get them no room.
        let copy = it.proposal(hostile - 1, next.clone());
        it.enact(copy, 0..hostile).unwrap_err();
        let removal = it.proposal(size - 1, next);
        let other = it.proposal(size - 1, it.live.config().clone());
        assert!(!it.is_taken(&other), "the pool is not overdrawn");
        assert_eq!(it.shard.state.bytes(), held);
        assert_eq!(
            outcome_of(&it.enact(removal, hostile..size).unwrap()),
            reply::Outcome::Executed
        );
    }
}

#[test]
fn so_is_a_removal_that_has_yet_to_gather_its_votes() {
    let mut it = Littered::new(100, Room::default());
    let mut next = it.live.config().clone();
    next.members.retain(|member| member.key != it.keys[0].public_key());
    let removal = it.proposal(99, next);
    assert!(it.is_taken(&removal), "the removal is refused for room");
}

#[test]
fn one_key_that_has_used_up_its_committees_share_and_the_reserve_keeps_out_no_lone_removal() {
    const MEMBERS: &str = "abcdefghijklmnopqrst";
    for format in [6, FORMAT] {
        let mut shard = Shard::of_format(format, Limits::default(), config("abcm", 2));
        (0..20).for_each(|_| drop(shard.propose('m', config("m", 1)).unwrap()));
        for number in 0..5 {
            found(&mut shard, &format!("thiefs-{number}"), MEMBERS);
            (0..200).for_each(|_| drop(shard.propose('m', config(MEMBERS, 3)).unwrap()));
        }
        shard.state.set_room(Room { share_bytes: 8 << 20, free_bytes: 0, ..Room::default() });
        shard.name = "treasury".parse().unwrap();
        shard.propose('m', config("abcm", 1)).unwrap_err();
        assert_eq!(
            until_refused(|| shard.propose('m', config("m", 1))).0,
            usize::from(format >= 7),
            "it has its own place"
        );
        shard.rotate(revoking("m", config("abc", 2)));
    }
}

#[test]
fn reports_freeze_a_committee_whose_minority_has_overdrawn_the_pool() {
    let mut it = Littered::new(100, Room { disk_low: Some(2), free_bytes: 0, ..Room::default() });
    for by in &it.keys[it.hostile..] {
        let report = Report::sign(&it.live, it.keys[0].public_key(), by);
        it.shard.run(Request::Report(report.into())).unwrap();
    }
    assert!(it.shard.live().config().frozen);
}

#[test]
fn members_who_once_backed_the_revocation_of_strangers_need_no_room_to_revoke_a_seated_key() {
    for is_enacted in [true, false] {
        let first = locked(config("abcdm", 3));
        let mut shard = Shard::with(Limits::default(), first.clone());
        let (earlier, item) = approved(&mut shard, "abcd", revoking("xy", first.clone()));
        enact(&mut shard, &earlier).unwrap();
        let ends = |by| shard.vote(&item, by, Choice::Veto) == Ok(reply::Outcome::Vetoed);
        assert!("abcd".chars().any(ends));
        found(&mut shard, "hog", "nopqrstu");
        shard.propose('n', revoking("ABCDEFGHIJKLMNOP", config("nopqrstu", 2))).unwrap();
        shard.name = "treasury".parse().unwrap();
        shard.state.set_room(Room { share_bytes: 16 << 10, ..Room::default() });

        let (stranger, _) = approved(&mut shard, "abcd", revoking("z", first));
        assert!(who(enact(&mut shard, &stranger).unwrap_err()).starts_with("report_bytes"));
        let (whole, item) = approved(&mut shard, "abcd", revoking("m", locked(config("abcd", 3))));
        if is_enacted {
            enact(&mut shard, &whole).unwrap();
        } else {
            shard.run(Request::Propose(whole.proposal.into())).unwrap();
            shard.approve(&item, "abc");
        }
        shard.serve(2 * DELAY_MS);
        assert_eq!(shard.outcome(&item), reply::Outcome::Executed);
    }
}

#[test]
fn members_who_hold_signed_files_and_withdraw_them_keep_out_no_removal() {
    let mut it = Littered::new(100, Room::default());
    (0..3).for_each(|by| it.send_in_parts(by, it.live.config().clone(), true));
    assert!(it.remove_first(), "withdrawn proposals keep out the removal");
}

#[test]
fn one_founders_waiting_proposals_leave_room_for_another_founders() {
    const MEMBERS: &str = "abcdefghijklmnopqrst";
    let room = Room { share_bytes: 512 << 10, ..Room::default() };
    let mut shard = Shard::new("ab", 2);
    shard.name = "modest".parse().unwrap();
    shard.found_as("modest", config("abm", 2)).unwrap();
    let names = (0..80).map(|number| format!("greedy-{number}").parse().unwrap());
    for name in names.clone() {
        shard.name = name;
        shard.found_as("greedy", locked(config(MEMBERS, 1))).unwrap();
    }
    shard.state.set_room(room);
    for name in names {
        shard.name = name;
        let (whole, _) = approved(&mut shard, MEMBERS, config(MEMBERS, 2));
        enact(&mut shard, &whole).unwrap();
    }
    // A new leader knows nothing of who had a place.
    shard.restart();
    shard.state.set_room(Room { share_bytes: 700 << 10, ..room });
    assert!(shard.propose('b', config(MEMBERS, 2)).is_err());
    shard.name = "modest".parse().unwrap();
    shard.propose('a', Config { frozen: true, ..config("abm", 2) }).unwrap();
    shard.propose('a', config("abcdefghijklm", 2)).unwrap();
}

#[test]
fn a_founders_committees_share_one_reserve_and_leave_some_to_others() {
    const MEMORY: u64 = 1 << 20;
    const MEMBERS: &str = "abcdefghijklmnopqrst";
    for format in [6, FORMAT] {
        let mut shard = Shard::of_format(format, Limits::default(), config("ab", 2));
        let name = |number| format!("greedy-{number}").parse().unwrap();
        for number in 0..50 {
            shard.name = name(number);
            shard.found_as("greedy", config(MEMBERS, 2)).unwrap();
        }
        for number in 0..50 {
            shard.name = name(number);
            for by in MEMBERS.chars() {
                measure(&mut shard, MEMORY);
                _ = shard.propose(by, config(MEMBERS, 3));
            }
        }
        assert!(shard.state.bytes() < MEMORY, "it holds {} bytes", shard.state.bytes());

        shard.name = "modest".parse().unwrap();
        shard.found_as("modest", config(MEMBERS, 2)).unwrap();
        shard.rotate(config("ab", 2));
    }
}

#[test]
fn a_quorums_proposals_stay_within_the_memory_however_often_the_leader_changes() {
    let mut it = Littered::new(100, Room::default());
    for by in 50..70 {
        it.shard.restart();
        measure(&mut it.shard, 512 << 10);
        it.send_in_parts(by, it.live.config().clone(), false);
    }
    let held = it.shard.state.bytes();
    assert!(held < 512 << 10, "they bring the shard to {held} bytes");
}

#[test]
fn one_key_in_many_committees_leaves_some_of_their_reserve_to_the_other_members() {
    for format in [6, FORMAT] {
        let (mut shard, mut number) =
            (Shard::of_format(format, Limits::default(), config("ab", 2)), 0);
        (0..200).for_each(|_| found_next(&mut shard, "acme", &mut number).unwrap());
        let mut numbers = 0..200;
        until_refused(|| {
            measure(&mut shard, 512 << 10);
            shard.name = format!("acme-{}", numbers.next().unwrap()).parse().unwrap();
            shard.propose('b', config("b", 1))?;
            shard.propose('b', config("b", 1))
        });
        shard.rotate(config("ac", 2));
    }
}

#[test]
fn neither_a_thiefs_proposals_nor_other_founders_keep_out_a_revocation() {
    for is_by_thief in [true, false] {
        let (mut shard, mut number) = (Shard::new("ab", 2), 0);
        shard.state.set_room(Room { witnessed_bytes: 256 << 10, ..Room::default() });
        let (count, _) = until_refused(|| found_next(&mut shard, "acme", &mut number));
        if is_by_thief {
            for number in 0..count {
                shard.name = format!("acme-{number}").parse().unwrap();
                shard.propose('b', config("b", 1)).unwrap();
            }
        } else {
            until_refused(|| found_next(&mut shard, "second", &mut number));
            until_refused(|| found_next(&mut shard, "third", &mut number));
        }
        shard.name = "acme-0".parse().unwrap();
        shard.rotate(Config { revoked: [key('b').public_key()].into(), ..config("ac", 2) });
    }
}

/// A founder of all that it may proposes eight marks in each committee, and only then approves them.
fn mark_everywhere_at_once(first: Config, are_in_flight: bool) {
    const POOL: u64 = 256 << 10;
    let mut shard = Shard::new("ab", 2);
    shard.state.set_room(Room { witnessed_bytes: POOL, ..Room::default() });
    shard.name = "modest".parse().unwrap();
    shard.found_as("modest", config("abm", 2)).unwrap();
    let name = |number| format!("greedy-{number}").parse().unwrap();
    let mut numbers = 0..;
    let (count, _) = until_refused(|| {
        shard.name = name(numbers.next().unwrap());
        shard.found_as("greedy", first.clone())
    });
    let approvals = Vec::from_iter((0..count).map(|number| {
        shard.name = name(number);
        let item = shard.propose('a', revoking("stuvwxyz", first.clone())).unwrap();
        item.vote('a', Choice::Approve)
    }));
    match are_in_flight {
        true => shard.log_in_flight(&approvals),
        false => approvals.into_iter().for_each(|vote| drop(shard.run(vote))),
    }
    shard.serve(120_000);
    let marks = (0..count).map(|number| {
        shard.name = name(number);
        shard.live().config().revoked.len()
    });
    let held = (640 * count + 128 * marks.sum::<usize>()) as u64;
    assert!((POOL * 2 / 3..=POOL * 3 / 4).contains(&held), "it holds {held} of {POOL} bytes");
    shard.name = "modest".parse().unwrap();
    shard.rotate(revoking("m", config("abc", 2)));
}

#[test]
fn marks_that_are_pending_together_keep_out_no_other_founders_revocation() {
    mark_everywhere_at_once(config("a", 1), false);
}

#[test]
fn marks_whose_approvals_are_in_flight_together_keep_out_no_other_founders_revocation() {
    mark_everywhere_at_once(config("a", 1), true);
}

#[test]
fn marks_that_wait_together_keep_out_no_other_founders_revocation() {
    let lock = Safeguards { rotation_delay_ms: 60_000, veto_threshold: 1, recovery: None };
    mark_everywhere_at_once(Config { safeguards: Some(lock), ..config("a", 1) }, false);
}

#[test]
fn marks_that_a_thief_proposes_and_approves_keep_out_no_revocation() {
    let (mut shard, mut number) = (Shard::new("ab", 2), 0);
    shard.state.set_room(Room { witnessed_bytes: 256 << 10, ..Room::default() });
    let (count, _) = until_refused(|| found_next(&mut shard, "acme", &mut number));
    for number in 1..count {
        shard.name = format!("acme-{number}").parse().unwrap();
        let item = shard.propose('b', revoking("stuvwxyz", config("ab", 2))).unwrap();
        shard.approve(&item, "b");
    }
    shard.name = "acme-0".parse().unwrap();
    shard.rotate(revoking("b", config("ac", 2)));
}

#[test]
fn committees_with_no_founder_can_revoke_and_leave_a_founder_room_to() {
    let mut shard = Shard::new("ab", 2);
    shard.state.set_room(Room { witnessed_bytes: 256 << 10, ..Room::default() });
    (0..240).for_each(|number| found(&mut shard, &format!("old-{number}"), "ab"));
    found_next(&mut shard, "acme", &mut 0).unwrap();
    let mut numbers = 0..240;
    let (count, whose) = until_refused(|| {
        shard.name = format!("old-{}", numbers.next().unwrap()).parse().unwrap();
        let item = shard.propose('a', revoking("stuvwxyz", config("ab", 2)))?;
        Ok(shard.approve(&item, "ab"))
    });
    assert!(count > 50 && whose.ends_with("with no founder"), "{count}, {whose}");
    shard.name = "acme-0".parse().unwrap();
    shard.rotate(revoking("b", config("ac", 2)));
}

#[test]
fn the_events_of_past_rotations_hold_only_a_part_of_the_memory() {
    const MEMORY: u64 = 2 << 20;
    let large = config("abcdefghijklmnopqrstuvwxyz", 1);
    let mut shard = Shard::with(Limits::default(), large.clone());
    shard.state.set_room(Room { witnessed_bytes: MEMORY, ..Room::default() });
    let mut cursors = Vec::new();
    for _ in 0..300 {
        cursors.push(shard.state.cursor());
        shard.rotate(large.clone());
    }
    let mut draft = shard.draft([].into_iter());
    draft.ask_for_checkpoint(shard.state.outcomes());
    shard.log(draft).expect("the entry asks for one");
    assert!(shard.state.bytes() < MEMORY / 4, "it holds {} bytes", shard.state.bytes());
    assert!(shard.state.events_after(cursors[200]).is_ok(), "an epoch is counted more than once");
}

/// Two thirds of its members decide.
fn found_large(shard: &mut Shard, size: usize) -> (Vec<SecretKey>, Epoch) {
    let keys =
        Vec::from_iter((0..size).map(|seat| SecretKey::from_seed(Hash::of(&seat.to_le_bytes()).0)));
    let member = |(seat, key): (_, &SecretKey)| {
        Member::voter(format!("m{seat}").parse().unwrap(), key.public_key())
    };
    let threshold = (2 * size).div_ceil(3) as Weight;
    let config = Config::new(keys.iter().enumerate().map(member).collect(), threshold);
    shard.name = "assembly".parse().unwrap();
    let first = shard.first_epoch(shard.name, config);
    shard.run(Request::Found(Link::found(first.clone(), &keys).into())).unwrap();
    (keys, first)
}

#[test]
fn the_last_room_for_committees_goes_to_small_ones() {
    let mut shard = Shard::new("ab", 2);
    shard.state.set_room(Room { witnessed_bytes: 128 << 10, ..Room::default() });
    let mut names = (0..).map(|number| format!("c{number}").parse().unwrap());
    let mut found = |members| {
        shard.name = names.next().unwrap();
        shard.run(shard.founding(config(members, 1)))
    };
    let (large, whose) = until_refused(|| found("abcdefghijklmnopqrstuvwxyz"));
    assert_eq!(whose, "committee_bytes: the committees of its shard");
    assert!(large > 10 && until_refused(|| found("ab")).0 > 50);
}

fn found_next(shard: &mut Shard, credential: &str, number: &mut usize) -> Result<(), Refusal> {
    shard.name = format!("{credential}-{number}").parse().unwrap();
    *number += 1;
    shard.found_as(credential, config("ab", 2))
}

#[test]
fn a_credential_that_founds_and_grows_all_it_can_leaves_room_for_others() {
    let (mut shard, mut number) = (Shard::new("ab", 2), 0);
    let room = Room { witnessed_bytes: 256 << 10, ..Room::default() };
    shard.state.set_room(room);
    let (count, whose) = until_refused(|| found_next(&mut shard, "greedy", &mut number));
    assert_eq!(whose, "committee_bytes: credential `greedy`");
    assert!((137..=147).contains(&count), "{count} are not half of the pool");
    shard.restart();
    shard.state.set_room(room);
    assert_eq!(until_refused(|| found_next(&mut shard, "greedy", &mut number)).0, 0);

    let mut numbers = 0..count;
    let (grown, whose) = until_refused(|| {
        shard.name = format!("greedy-{}", numbers.next().unwrap()).parse().unwrap();
        shard.propose('a', config("abcdefghij", 2))
    });
    assert!(grown > 10 && whose.ends_with("credential `greedy`"), "{grown}, {whose}");
    shard.rotate(config("ac", 2));
    assert!(until_refused(|| found_next(&mut shard, "modest", &mut number)).0 > 50);
}

#[test]
fn a_credential_gets_no_more_foundings_or_decisions_for_having_many_committees() {
    let limits = Limits { foundings_per_min: 41, decisions_per_shard: 1200, ..Limits::default() };
    let (mut shard, mut number) = (Shard::with(limits, config("ab", 2)), 0);
    let founded = until_refused(|| found_next(&mut shard, "greedy", &mut number));
    assert_eq!(founded, (20, "foundings_per_min: credential `greedy`".into()));
    for number in 0..20 {
        shard.name = format!("greedy-{number}").parse().unwrap();
        until_refused(|| shard.open('a'));
    }
    found_next(&mut shard, "modest", &mut number).unwrap();
    assert!(until_refused(|| shard.open('a')).0 > 150);
}

#[test]
fn committees_cannot_grow_past_their_pool_and_still_replace_members() {
    let mut shard = Shard::new("ab", 2);
    let witnessed_bytes = 32 << 10;
    shard.state.set_room(Room { witnessed_bytes, ..Room::default() });
    let name = |number: usize| format!("c{number}").parse().unwrap();
    let mut numbers = 0..;
    let (count, _) = until_refused(|| {
        shard.name = name(numbers.next().unwrap());
        shard.run(shard.founding(config("ab", 2)))
    });
    assert!((20..40).contains(&count), "{count} were founded");
    shard.name = name(0);
    let leap = shard.propose('a', config("abcdefghijklmnopqrstuvwxyz", 2)).map(drop);
    assert_eq!(who(leap.unwrap_err()), "committee_bytes: the committees of its shard");

    let mut numbers = 0..count;
    let (grown, _) = until_refused(|| {
        shard.name = name(numbers.next().expect("not all may grow"));
        let live = shard.live();
        let (request, _) = shard.proposing(&live, 'a', config("abcdefghij", 2));
        shard.run(request)?;
        shard.rotate(config("abcdefghij", 2));
        Ok(())
    });
    assert!(grown > 5, "{grown} grew a little");
    shard.rotate(config("ac", 2));
}

#[test]
fn new_limits_hold_from_their_place_in_the_log() {
    let mut shard = Shard::new("ab", 2);
    let opens = [(); 3].map(|()| Request::Open(shard.opening('a').into()));
    let in_flight = shard.draft(opens.iter());
    shard.command(Command::Limits(Limits { open_per_member: 2, ..Limits::default() }));
    shard.log(in_flight);
    assert_eq!(shard.state.open_items(), 2);
    shard.restart();
    assert_eq!(
        who(shard.open('a').unwrap_err()),
        "open_per_member: member `a` of committee `treasury`"
    );
}

fn pages(shard: &mut Shard, topic: Topic, limit: u32) -> Vec<Items> {
    let mut all: Vec<Items> = Vec::new();
    while all.last().is_none_or(|last| last.next.is_some()) {
        let request = Request::Pending { topic, after: all.last().and_then(|it| it.next), limit };
        let Ok(Reply::Items(page)) = shard.run(request) else { panic!("no page") };
        all.push(*page);
    }
    all
}

#[test]
fn a_page_of_a_long_list_looks_at_a_bounded_part_of_it_and_misses_nothing() {
    const COUNT: u64 = 40_000;
    let mut shard = Shard::new("abc", 3);
    let (sample, epoch) = (shard.opening('a'), shard.live());
    // The state checks no signature, so one will do for all.
    let open = |number: u64| {
        let mut open = sample.clone();
        open.body.terms.nonce = Nonce(u128::from(number).to_be_bytes());
        open.body.terms.submit_by_ms -= number * 7919 % 5000;
        open
    };
    let mut ids = Vec::from_iter((0..COUNT).map(|number| open(number).body.id()));
    let opens = Vec::from_iter((0..COUNT).map(|number| Request::Open(open(number).into())));
    shard.log(shard.draft(opens.iter()));
    let mut as_opened = ids.clone();
    ids.sort_by_key(|id| (id.stamp(), id.hash()));
    let vote = Vote::sign(Subject::Decision, &epoch, Id::ZERO, Choice::Approve, key('b'));
    let voted =
        Vec::from_iter(ids.drain(..35_000).map(|id| Request::Vote(Vote { id, ..vote.clone() })));
    shard.log(shard.draft(voted.iter()));

    let inbox = pages(&mut shard, Topic::Inbox { key: key('b').public_key(), shard: 0 }, 1000);
    assert!(inbox.iter().flat_map(|page| &page.decisions).map(|it| &it.id).eq(&ids));
    assert!(inbox[0].decisions.is_empty(), "it passes over only so many");
    let pending = pages(&mut shard, Topic::Committee(epoch.committee()), 1000);
    assert_eq!(pending.iter().map(|page| page.decisions.len() as u64).sum::<u64>(), COUNT);
    let one = Request::History { committee: shard.name, after: None, limit: 1 };
    assert!(shard.state.cost(&one) < 16 * 17_000, "it scans at most twice 8,192");

    let stream = backlog(&mut shard, 'b');
    let unvoted = std::collections::HashSet::<Id>::from_iter(ids);
    as_opened.retain(|id| unvoted.contains(id));
    assert_eq!(stream.concat(), as_opened);
    assert!(backlog(&mut shard, 'z').is_empty(), "a stranger's passes over none");

    let rest =
        Vec::from_iter(as_opened.iter().map(|&id| Request::Vote(Vote { id, ..vote.clone() })));
    shard.log(shard.draft(rest.iter()));
    let stream = backlog(&mut shard, 'b');
    assert!(stream.concat().is_empty());
    assert!(stream.len() > 1, "a page with nothing to tell passes over only so many, too");
}

fn notices(shard: &mut Shard, asked: Subscription) -> Box<Notices> {
    let Ok(Reply::Notices(page)) = shard.run(Request::Notices(asked.into())) else { panic!() };
    assert!(page.looks < 40_000, "a page passes over only so many");
    page
}

/// The decisions that a new inbox stream is told of, by page.
fn backlog(shard: &mut Shard, who: char) -> Vec<Vec<Id>> {
    let keys = vec![key(who).public_key()];
    let joined = notices(shard, Subscription { joining: keys.clone(), ..Subscription::default() });
    let debts = joined.standing.iter().filter(|it| it.notice.is_none());
    let (mut pages, mut owed) = (Vec::new(), debts.fold(Owed::NOTHING, |all, it| all.and(it.owed)));
    while owed != Owed::NOTHING {
        let committees = vec![(shard.name, owed)];
        let backlogs = vec![BacklogQuery { keys: keys.clone(), committees, bytes: u32::MAX }];
        let page = notices(shard, Subscription { backlogs, ..Subscription::default() });
        let stretch = &page.backlogs[0][0];
        pages.push(Vec::from_iter(stretch.notices.iter().filter_map(|(_, notice)| match notice {
            Notice::Decision(decision) => Some(decision.id),
            _ => None,
        })));
        owed = stretch.rest;
    }
    pages
}

#[test]
fn a_stream_costs_a_shard_nothing_for_what_lies_outside_its_scope() {
    let mut shard = Shard::new("abc", 3);
    let after = Some(shard.state.cursor());
    (0..200).for_each(|_| drop(shard.open('a').unwrap()));
    shard.propose('a', config("ab", 2)).unwrap();
    let (keys, committees) = (vec![key('b').public_key()], vec![(shard.name, Owed::ALL)]);
    let backlogs = vec![BacklogQuery { keys: keys.clone(), committees, bytes: u32::MAX }];
    let asked = Subscription { after, joining: keys, backlogs, ..Subscription::default() };
    let (request, scope) = (Request::Notices(asked.into()), Prefixes::parse(["acme-"]).unwrap());
    let Answering::Done(gated) = shard.state.answer(&request, &scope, Default::default()) else {
        panic!("it reads the disk");
    };
    let Ok(Reply::Notices(page)) = gated.answer else { panic!() };
    assert!(page.news.is_empty() && page.standing.is_empty());
    assert!(page.backlogs[0][0].notices.is_empty());
    assert!(page.looks < 10, "{}", page.looks);
}

#[test]
fn the_largest_rotation_costs_a_replica_one_check_of_each_signature() {
    let (mut shard, verifier) = (Shard::new("a", 1), Arc::<BulkVerifier>::default());
    shard.state = ShardState::new(&shard.charter, &shard.charter.roster(), 0, verifier.clone());
    shard.state.set_indexed(true);
    shard.command(Command::Tick);
    let (keys, first) = found_large(&mut shard, MAX_MEMBERS);
    let config = first.config().clone();
    let (next, proposer) = (first.successor(config).unwrap().into(), keys[0].public_key());
    let proposal = Proposal { next, proposer, terms: shard.terms() };
    let approve = |key| Vote::sign(Subject::Proposal, &first, proposal.id(), Choice::Approve, key);
    let votes = Vec::from_iter(keys[..667].iter().map(approve).map(Request::Vote));

    let before = verifier.signatures();
    shard.run(Request::Propose(proposal.sign(&keys[0]).into())).unwrap();
    // Repeats of a counted vote are not even logged.
    for entry in votes.chunks(25).flat_map(|entry| [entry; 2]) {
        shard.log(shard.draft(entry.iter()));
    }
    assert_eq!(verifier.signatures() - before, 1 + 667);
    assert_eq!(shard.live().number(), 2);
    assert!(shard.state.cost(&votes[0]) > 16 << 10, "only a few share an entry");
}

#[test]
fn a_member_whose_new_key_never_consents_keeps_out_no_removal() {
    let mut it = Littered::new(100, Room::default());
    let mut next = it.live.config().clone();
    let own = next.members.iter_mut().find(|member| member.key == it.keys[0].public_key());
    own.unwrap().key = key('z').public_key();
    it.send_in_parts(0, next, false);
    assert!(it.remove_first(), "a proposal that stays open keeps out the removal");
}

#[test]
fn an_approval_by_a_key_that_has_voted_hides_no_other_in_flight() {
    let lock = Safeguards { rotation_delay_ms: 60_000, veto_threshold: 2, recovery: None };
    let first = Config { safeguards: Some(lock), ..config("abc", 2) };
    let executed = |earlier: Choice, voters: &str| {
        let mut shard = Shard::new("ab", 2);
        shard.state.set_room(Room { witnessed_bytes: 256 << 10, ..Room::default() });
        let name = |number| format!("greedy-{number}").parse().unwrap();
        let mut numbers = 0..;
        let (count, _) = until_refused(|| {
            shard.name = name(numbers.next().unwrap());
            shard.found_as("greedy", first.clone())
        });
        let mut approvals = Vec::new();
        for number in 0..count {
            shard.name = name(number);
            let item = shard.propose('a', revoking("stuvwxyz", first.clone())).unwrap();
            shard.vote(&item, 'c', earlier).unwrap();
            shard.vote(&item, 'a', Choice::Approve).unwrap();
            approvals.extend(voters.chars().map(|by| item.vote(by, Choice::Approve)));
        }
        shard.log_in_flight(&approvals);
        shard.serve(120_000);
        let has_rotated = |number: &_| {
            shard.name = name(*number);
            shard.live().number() == 2
        };
        (0..count).filter(has_rotated).count()
    };
    let that_fit = executed(Choice::Reject, "b");
    assert!(that_fit > 0);
    assert_eq!([executed(Choice::Reject, "bc"), executed(Choice::Veto, "c")], [that_fit; 2]);
}

#[test]
fn approvals_that_were_logged_and_refused_keep_out_no_revocation() {
    let lock = Safeguards { rotation_delay_ms: 60_000, veto_threshold: 2, recovery: None };
    let first = Config { safeguards: Some(lock), ..config("abm", 2) };
    let room = Room { witnessed_bytes: 256 << 10, ..Room::default() };
    let mut shard = Shard::new("ab", 2);
    shard.state.set_room(room);
    let name = |number| format!("acme-{number}").parse().unwrap();
    let mut numbers = 0..;
    let (count, _) = until_refused(|| {
        shard.name = name(numbers.next().unwrap());
        shard.found_as("acme", first.clone())
    });
    let misdirected = Vec::from_iter((1..count).map(|number| {
        shard.name = name(number);
        let item = shard.propose('m', revoking("stuvwxyz", first.clone())).unwrap();
        shard.vote(&item, 'm', Choice::Veto).unwrap();
        let epoch = item.epoch.successor(first.clone()).unwrap().into();
        Item { epoch, ..item }.vote('m', Choice::Approve)
    }));
    // The vetoes are now unaudited, so whatever their key sends is logged.
    shard.restart();
    shard.state.set_room(room);
    misdirected.into_iter().for_each(|vote| drop(shard.run(vote).unwrap_err()));
    shard.name = name(0);
    let item = shard.propose('a', revoking("stuvwxyz", first)).unwrap();
    shard.approve(&item, "ab");
}

#[test]
fn foundings_do_not_take_the_room_of_marks_that_wait() {
    const POOL: u64 = 256 << 10;
    let lock = Safeguards { rotation_delay_ms: 60_000, veto_threshold: 1, recovery: None };
    let first = Config { safeguards: Some(lock), ..config("a", 1) };
    let founded_beside_marks = |have_run: bool| {
        let (mut shard, mut number) = (Shard::new("ab", 2), 0);
        shard.state.set_room(Room { witnessed_bytes: POOL, ..Room::default() });
        let names = (0..100).map(|number| format!("greedy-{number}").parse().unwrap());
        for name in names.clone() {
            shard.name = name;
            shard.found_as("greedy", first.clone()).unwrap();
        }
        for name in names {
            shard.name = name;
            let item = shard.propose('a', revoking("stuvwxyz", first.clone())).unwrap();
            shard.approve(&item, "a");
        }
        have_run.then(|| shard.serve(120_000));
        let (of_founder, _) = until_refused(|| found_next(&mut shard, "modest", &mut number));
        let (of_none, _) = until_refused(|| {
            number += 1;
            shard.name = format!("plain-{number}").parse().unwrap();
            shard.run(shard.founding(config("ab", 2)))
        });
        (of_founder, of_none)
    };
    assert_eq!(founded_beside_marks(false), founded_beside_marks(true));
}
