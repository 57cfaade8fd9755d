//! What the id of a generation keeps apart, and what its descent proves.

use crate::shard::{LIFE_MS, Shard, config, key};
use quorate_protocol::Choice::Approve;
use quorate_protocol::ledger::Ballot;
use quorate_protocol::proof::Chain;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_shard::state::{Adoption, Clocks, Command, Draft, FORMAT, Room, Salvage, Salvaged};
use std::sync::Arc;

const HOUR_MS: Millis = 3_600_000;

/// As a client makes them from a read.
fn terms(shard: &mut Shard) -> Terms {
    let Ok(Reply::Committee(view)) = shard.run(Request::Committee { committee: shard.name }) else {
        panic!("no committee")
    };
    let (generation, generation_id, by_ms) =
        (view.generation, view.generation_id, shard.now + 60_000);
    Terms { generation, generation_id, submit_by_ms: by_ms, deadline_ms: by_ms, ..shard.terms() }
}

fn opening(shard: &mut Shard) -> Signed<Open> {
    Open { terms: terms(shard), ..shard.opening('a').body }.sign(key('a'))
}

/// Rotates to `members`, by the votes of a and b. Returns the request.
fn rotate(shard: &mut Shard, members: &str) -> Request {
    let live = shard.live();
    let next = Arc::new(live.successor(config(members, 2)).unwrap());
    let proposal = Proposal { next, proposer: key('a').public_key(), terms: terms(shard) };
    let vote = |by| Vote::sign(Subject::Proposal, &live, proposal.id(), Approve, key(by));
    let request = Request::Propose(Box::new(proposal.clone().sign(key('a'))));
    for each in [request.clone(), Request::Vote(vote('a')), Request::Vote(vote('b'))] {
        shard.run(each).unwrap();
    }
    assert_eq!(shard.live(), proposal.next);
    request
}

/// One disk, started twice so that it draws the same number.
fn twins() -> [Shard; 2] {
    let mut both = [0, 1 << 15].map(|later_ms| {
        let mut shard = Shard::new("abc", 2);
        shard.now += later_ms;
        shard.lose_power();
        shard
    });
    assert_eq!(terms(&mut both[0]).generation, terms(&mut both[1]).generation);
    both
}

#[test]
fn a_generation_that_is_drawn_again_runs_no_request_twice() {
    let [mut lost, mut again] = twins();
    let open = opening(&mut lost);
    let item = lost.submit_open(&open).unwrap();
    assert_eq!(lost.approve(&item, "ab"), Outcome::Approved);
    // The second has lost its parent too.
    let rotations = ["abc", "ab"].map(|members| rotate(&mut lost, members));
    for _in_memory_then_from_a_checkpoint in 0..2 {
        assert_eq!(again.submit_open(&open), Err(Refusal::Interrupted));
        for rotation in &rotations {
            assert_eq!(again.run(rotation.clone()), Err(Refusal::Interrupted));
        }
        again.restart();
    }
    let anew = opening(&mut again);
    assert!(again.submit_open(&anew).is_ok());
}

/// Every way to ask for a decision and a proposal by their ids.
fn reads(
    name: Name,
    [decision, proposal]: [Id; 2],
    generation_id: Option<GenerationId>,
) -> [Request; 3] {
    let item =
        |subject, id| Request::Item { committee: name, subject, id, wait_ms: 0, generation_id };
    let certificate =
        Request::Certificate { committee: name, id: decision, generation_id, times: false };
    [certificate, item(Subject::Decision, decision), item(Subject::Proposal, proposal)]
}

#[test]
fn a_read_by_id_denies_nothing_of_a_generation_that_is_drawn_again() {
    let [mut lost, mut again] = twins();
    let (open, epoch) = (opening(&mut lost), lost.live());
    let decision = lost.submit_open(&open).unwrap().id;
    let ids = [decision, rotate(&mut lost, "ab").proposal().unwrap().body.id()];
    let named = reads(again.name, ids, open.body.terms.generation_id);
    let bare = reads(again.name, ids, None);
    for (named, bare) in named.iter().zip(&bare) {
        assert_eq!(again.run(named.clone()), Err(Refusal::Interrupted));
        assert_unsettled(&mut again, bare);
    }
    again.wait(2 * 60_000);
    let votes = [Subject::Decision, Subject::Proposal].into_iter().zip(ids);
    let votes = votes.map(|(of, id)| Request::Vote(Vote::sign(of, &epoch, id, Approve, key('a'))));
    for request in votes.chain(named).chain(bare) {
        assert_eq!(again.run(request), Err(Refusal::Interrupted));
    }
}

#[test]
fn a_vote_in_time_is_not_told_that_its_lost_item_does_not_exist() {
    let [mut lost, mut again] = twins();
    let open = opening(&mut lost);
    let id = lost.submit_open(&open).unwrap().id;
    let vote = Vote::sign(Subject::Decision, &lost.live(), id, Approve, key('a'));
    assert_unsettled(&mut again, &Request::Vote(vote));
}

#[track_caller]
fn assert_unsettled(shard: &mut Shard, request: &Request) {
    let answer = shard.run_unchecked(request).unwrap();
    assert!(matches!(answer, Err(Failure::Unknown(Unknown::Unsettled { .. }))), "{answer:?}");
}

#[test]
fn a_late_vote_on_an_unknown_id_is_settled_though_the_shard_is_idle() {
    for subject in [Subject::Decision, Subject::Proposal] {
        let [mut lost, mut again] = twins();
        let vote =
            Vote::sign(subject, &again.live(), opening(&mut lost).body.id(), Approve, key('a'));
        again.now += 60_000;
        let answer = again.run_unchecked(&Request::Vote(vote));
        assert_eq!(answer, Some(Err(Refusal::Interrupted.into())));
    }
}

#[test]
fn an_item_that_is_yet_to_come_is_denied_only_to_a_reader_who_names_its_generation() {
    let [_, mut shard] = twins();
    let opens = [(); 2].map(|()| opening(&mut shard));
    let [coming, never] = opens.each_ref().map(|it| it.body.id());
    let (name, signed_for) = (shard.name, opens[0].body.terms.generation_id);
    let early = Vote::sign(Subject::Decision, &shard.live(), coming, Approve, key('a'));
    assert_unsettled(&mut shard, &Request::Vote(early));
    for request in reads(name, [coming; 2], signed_for) {
        assert_eq!(shard.run(request), Err(Refusal::NoSuchItem));
    }
    assert!(shard.submit_open(&opens[0]).is_ok());
    shard.wait(2 * 60_000);
    for read in reads(name, [never; 2], signed_for) {
        assert_eq!(shard.run(read), Err(Refusal::NoSuchItem));
    }
}

#[test]
fn opens_with_and_without_the_id_share_an_entry_and_keep_their_certificates() {
    // From format 7 on, `Shard::opening` signs the id too.
    for format in [6, FORMAT] {
        let mut shard = Shard::of_format(format, Limits::default(), config("abc", 2));
        let opens = [shard.opening('a'), opening(&mut shard), shard.opening('a')];
        shard.run_together(opens.clone().map(|open| Request::Open(Box::new(open))).into());
        let items = opens.each_ref().map(|open| shard.submit_open(open).unwrap());
        items.iter().for_each(|item| assert_eq!(shard.approve(item, "ab"), Outcome::Approved));
        shard.lose_power();
        shard.restart();
        assert_eq!(items.map(|item| shard.certificate(&item).open), opens);
    }
}

#[test]
fn an_entry_holds_the_id_once_for_all_its_opens() {
    let mut shard = Shard::of_format(6, Limits::default(), config("abc", 2));
    let mut size = |open: fn(&mut Shard) -> Signed<Open>| {
        let opens = Vec::from_iter((0..50).map(|_| Request::Open(Box::new(open(&mut shard)))));
        shard.wait(0);
        shard.draft(opens.iter()).encode().len()
    };
    assert_eq!(size(opening) - size(|shard| shard.opening('a')), 1 + size_of::<GenerationId>());
}

/// A shard of release 0.7.0, in a generation that it began `later_ms` after its founding.
fn of_format_5(later_ms: Millis) -> Shard {
    let mut shard = Shard::of_format(5, Limits::default(), config("abc", 2));
    shard.now += later_ms;
    shard.lose_power();
    assert_eq!(terms(&mut shard).generation_id, None);
    shard
}

#[test]
fn an_older_releases_generation_gets_one_id_wherever_its_log_is_upgraded() {
    let id_after = |later_ms, goes_on: bool| {
        let mut shard = of_format_5(later_ms);
        if goes_on {
            shard.wait(LIFE_MS);
            rotate(&mut shard, "ab");
            shard.restart();
        }
        shard.format = FORMAT;
        terms(&mut shard).generation_id.unwrap()
    };
    assert_eq!(id_after(0, false), id_after(0, true));
    assert_ne!(id_after(0, false), id_after(1 << 15, false));
}

/// The shard as it is now is the backup, and is restored an hour later by the same clock.
fn restore(shard: &mut Shard) {
    let restored = Command::Restored { taken_ms: shard.now, until_ms: shard.now + HOUR_MS };
    shard.log(Draft::new(Clocks::default(), vec![restored]));
    shard.now += HOUR_MS;
    shard.lose_power();
}

/// Returns the live epoch's number. The node where a proof enters checks the receipt.
fn prove(shard: &mut Shard, chain: &Chain) -> Result<EpochNumber, String> {
    let request = Request::Prove(Arc::new(chain.clone()));
    let mut answers = std::iter::repeat_with(|| shard.run_unchecked(&request)).take(9).flatten();
    answers.next().unwrap().map(|_| shard.live().number()).map_err(|why| why.to_string())
}

#[track_caller]
fn assert_refused(shard: &mut Shard, chain: &Chain) {
    for _in_memory_then_from_a_checkpoint in 0..2 {
        let refusal = prove(shard, chain).unwrap_err();
        assert!(refusal.contains("between the backup and the restore"), "{refusal}");
        shard.restart();
    }
}

/// A shard as it is backed up, while every clock is an hour fast.
fn misdated() -> Shard {
    let mut shard = Shard::new("abc", 2);
    shard.lose_power();
    shard.wait(HOUR_MS);
    shard
}

fn correct_clocks(shard: &mut Shard) {
    shard.now -= HOUR_MS - LIFE_MS;
    shard.command(Command::SetTimeBack);
}

#[test]
fn a_rotation_that_followed_a_backup_that_every_clock_misdated_can_be_proved() {
    let [mut lost, mut restored, mut restored_again] = [(); 3].map(|()| misdated());
    correct_clocks(&mut lost);
    rotate(&mut lost, "abc");
    lost.lose_power();
    rotate(&mut lost, "ab");
    restore(&mut restored);
    assert_refused(&mut restored, &Chain { births: Vec::new(), ..lost.chain() });
    assert_eq!(prove(&mut restored, &lost.chain()), Ok(3));

    // A chain from the restored fleet has the births of both.
    rotate(&mut restored, "ab");
    restored_again.now += 1000;
    restore(&mut restored_again);
    assert_eq!(prove(&mut restored_again, &restored.chain()), Ok(4));
}

/// No date could then tell it from one that the restart had abandoned, so it must not run without its id.
#[test]
fn every_rotation_can_be_proved_though_the_last_restart_was_misdated_too() {
    let [mut lost, mut restored] = [(); 2].map(|()| {
        let mut shard = misdated();
        shard.lose_power();
        shard
    });
    correct_clocks(&mut lost);
    lost.wait(60_000);
    let next = Arc::new(lost.live().successor(config("ab", 2)).unwrap());
    let terms = Terms { generation_id: None, ..terms(&mut lost) };
    let bare = Proposal { next, proposer: key('a').public_key(), terms }.sign(key('a'));
    let enacted = Approved::by(bare.clone(), [key('a'), key('b')]);
    for request in [Request::Propose(bare.into()), Request::Enact(enacted.into())] {
        assert!(matches!(lost.run(request), Err(Refusal::Invalid { .. })));
    }
    rotate(&mut lost, "ab");
    restore(&mut restored);
    assert_eq!(prove(&mut restored, &lost.chain()), Ok(2));
}

#[test]
fn a_rotation_that_an_earlier_restore_gave_up_stays_lost_whatever_its_date() {
    let [mut given_up, mut shard] = [(); 2].map(|()| misdated());
    given_up.now += 100 * HOUR_MS;
    given_up.lose_power();
    rotate(&mut given_up, "ab");
    restore(&mut shard);
    shard.command(Command::CloseProving);
    let backup = shard.state.generation_id();
    restore(&mut shard);

    let mut chain = given_up.chain();
    assert_refused(&mut shard, &chain);
    // A lost node's key can state any parent, but the members have signed the hash.
    chain.births.last_mut().unwrap().parent = backup;
    assert_refused(&mut shard, &chain);
}

/// Its generation descends from the backup's too, and a minority may have vetoed the proposal there.
#[test]
fn a_proposal_for_the_restored_fleets_own_generation_cannot_be_proved() {
    let [mut forger, mut shard] = [(); 2].map(|()| {
        let mut shard = misdated();
        restore(&mut shard);
        shard.lose_power();
        shard
    });
    rotate(&mut forger, "ab");
    assert_refused(&mut shard, &forger.chain());
}

#[test]
fn a_rebuilt_shard_descends_from_the_generation_that_its_witnesses_hold() {
    let (mut rebuilt, mut backup) = (Shard::new("abc", 2), misdated());
    let Terms { generation, generation_id, .. } = terms(&mut backup);
    let (epochs, ledger) = (vec![backup.live()], backup.state.ledger());
    let salvage = Salvage {
        witnessed: ledger.head(),
        rest: Salvaged { tail: Vec::new(), epochs },
        generation,
        generation_id,
        generations: vec![generation],
        placement: ledger.placement().clone(),
        roster_version: 0,
        roster: None,
    };
    rebuilt.command(Command::Adopt(Box::new(Adoption {
        ballot: Ballot::default(),
        placement: ledger::Placement::first(1, &[0]),
        found: ledger.head().length,
        had_intact_quorum: false,
        had_wiped_replica: true,
        salvage: Some(salvage),
    })));
    rotate(&mut rebuilt, "ab");
    restore(&mut backup);
    assert_eq!(prove(&mut backup, &rebuilt.chain()), Ok(2));
}

/// The generation between the two has no birth, so only the dates can tell.
#[test]
fn a_backup_by_an_older_release_takes_a_proof_from_after_a_restart_and_the_upgrade() {
    let [mut lost, mut backup] = [0; 2].map(of_format_5);
    for format in [5, FORMAT] {
        (lost.format, lost.now) = (format, lost.now + LIFE_MS);
        lost.lose_power();
    }
    rotate(&mut lost, "ab");
    backup.format = FORMAT;
    restore(&mut backup);
    assert_eq!(prove(&mut backup, &lost.chain()), Ok(2));
}

#[test]
fn a_closing_lifts_no_later_hold() {
    let mut shard = Shard::new("abc", 2);
    for _restores in 0..2 {
        restore(&mut shard);
        shard.state.set_room(Room { is_on_hold: true, ..Room::default() });
        let open = opening(&mut shard);
        assert!(matches!(shard.submit_open(&open), Err(Refusal::OnHold { .. })));
        shard.command(Command::CloseProving);
        assert!(shard.submit_open(&open).is_ok());
    }
}
