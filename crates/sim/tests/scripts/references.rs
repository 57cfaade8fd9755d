//! Promise U: a reference opens one decision, wherever the first has gone and whoever leads.

use crate::items::{FIVE, Item};
use crate::script::Script;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario};
use quorate_store::{Disk, SimDisk};
use rand::{Rng, SeedableRng, rngs::StdRng};

/// Long enough for a checkpoint, and for what it archived to leave memory.
pub const ARCHIVED_MS: u64 = 4000;

pub fn archiving(scenario: Scenario) -> Script {
    let mut scenario = scenario;
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (1000, 200);
    Script::new(scenario)
}

impl Script {
    pub fn refer(&mut self, node: NodeId, reference: &str, payload: &'static str) -> Item {
        let (payload, reference) = (Payload(payload.into()), reference.parse().ok());
        self.sign_open_with(node, 50_000, payload, reference)
    }

    /// The decision that the open is given.
    pub fn given(&mut self, node: NodeId, item: &Item) -> Result<(Id, Outcome), Refusal> {
        let Reply::Opened(opened) = self.insist(node, item.request.clone())? else { panic!() };
        Ok((*opened.id.expect("it has a reference"), opened.tally.outcome))
    }

    pub fn ended(&mut self, node: NodeId, reference: &str, choice: Choice) -> Item {
        let item = self.refer(node, reference, "pay");
        assert_eq!(self.given(node, &item), Ok((item.id, Outcome::Open)));
        self.send(node, item.vote(choice)).unwrap();
        item
    }

    pub fn latest(&mut self, node: NodeId, reference: &str) -> Result<Id, Refusal> {
        let (committee, reference) = (self.name, reference.parse().unwrap());
        let reply = self.insist(node, Request::Referenced { committee, reference })?;
        let Reply::Decision(view) = reply else { panic!("{reply:?}") };
        Ok(view.id)
    }

    /// Restarts neither lift the hold nor bring it back.
    pub fn assert_held_until_it_rotates(&mut self, reference: &str, replicas: &[NodeId]) {
        for _and_from_a_checkpoint in 0..2 {
            let again = self.refer(0, reference, "pay");
            let given = self.given(0, &again);
            assert!(matches!(given, Err(Refusal::OnHold { .. })), "{given:?}");
            self.approved(0);
            self.world.sleep(ARCHIVED_MS);
            self.restart(replicas);
        }
        self.rotate(0);
        for round in 0..2 {
            self.ended(0, &format!("{reference}-{round}"), Choice::Approve);
            self.world.sleep(ARCHIVED_MS);
            self.restart(replicas);
        }
    }

    fn assert_taken(&mut self, node: NodeId, reference: &str, by: &Item, outcome: Outcome) {
        let (same, other) =
            (self.refer(node, reference, "pay"), self.refer(node, reference, "steal"));
        assert_eq!(self.given(node, &same), Ok((by.id, outcome)));
        assert_eq!(self.given(node, &other), Err(Refusal::ReferenceTaken { id: by.id.into() }));
        assert_eq!(self.latest(node, reference), Ok(by.id));
        assert_eq!(self.outcome(node, &same), Err(Refusal::NoSuchItem));
    }
}

#[test]
fn an_open_signed_anew_finds_the_first_decision_in_memory_and_in_the_archive() {
    let mut script = archiving(Scenario::calm(5, 5, 1));
    assert_eq!(script.latest(0, "17"), Err(Refusal::NoSuchItem));
    let first = script.refer(0, "17", "pay");
    script.given(0, &first).unwrap();
    script.assert_taken(0, "17", &first, Outcome::Open);
    script.send(0, first.vote(Choice::Approve)).unwrap();
    for _ in 0..30 {
        script.assert_taken(0, "17", &first, Outcome::Approved);
        script.world.sleep(100);
    }
    let leader = script.replicas(0)[0];
    script.world.kill(leader);
    script.assert_taken((leader + 1) % 5, "17", &first, Outcome::Approved);
    script.restart(&FIVE);
    script.assert_taken(0, "17", &first, Outcome::Approved);
    assert_eq!(script.given(0, &first), Ok((first.id, Outcome::Approved)));
}

/// Level 6 approves `stored`, and level 7 is then given `plain`.
fn open_plainly_after_the_upgrade(stored: &str, plain: &str, is_archived: bool) -> (Script, Item) {
    let mut scenario =
        Scenario { first_level: quorate_sim::LEVEL_OF_OLD_DATA, ..Scenario::calm(3, 3, 1) };
    scenario.tuning.checkpoint_ms = 10_000_000;
    let mut script = if is_archived { archiving(scenario) } else { Script::new(scenario) };
    let first = script.ended(0, stored, Choice::Approve);
    script.ended(0, &format!("{stored}-rejected"), Choice::Reject);
    script.world.migrate();
    script.world.sleep(ARCHIVED_MS);
    script.assert_taken(0, stored, &first, Outcome::Approved);
    script.ended(0, &format!("{plain}-rejected"), Choice::Approve);
    let again = script.refer(0, plain, "pay");
    (script, again)
}

#[test]
fn a_reference_that_was_stored_decomposed_bars_its_composed_form() {
    for is_archived in [false, true] {
        let (mut script, again) =
            open_plainly_after_the_upgrade("cafe\u{301}", "caf\u{e9}", is_archived);
        let refusal = script.given(0, &again).expect_err("one invoice opens twice");
        assert!(refusal.to_string().contains("send it in that spelling"), "{refusal}");
    }
}

#[test]
fn so_does_one_that_was_stored_with_a_selector_or_in_any_other_spelling() {
    for (stored, plain) in [
        ("Acme\u{2122}\u{fe0f}", "Acme\u{2122}"),
        ("\u{441}\u{200c}\u{447}", "\u{441}\u{447}"),
        ("r\u{e9}sume\u{301}", "r\u{e9}sum\u{e9}"),
        ("w-4\u{2800}", "w-4"),
        ("\u{212a}", "K"),
    ] {
        for is_archived in [false, true] {
            let (mut script, again) = open_plainly_after_the_upgrade(stored, plain, is_archived);
            let refusal = script.given(0, &again).expect_err("one invoice opens twice");
            assert!(refusal.to_string().contains("send it in that spelling"), "{refusal}");
        }
    }
}

/// The index keeps only the latest record under each name.
#[test]
fn a_later_rejection_of_one_spelling_hides_no_approval_of_another() {
    let scenario =
        Scenario { first_level: quorate_sim::LEVEL_OF_OLD_DATA, ..Scenario::calm(3, 3, 1) };
    let mut script = archiving(scenario);
    script.ended(0, "caf\u{e9}", Choice::Reject);
    script.ended(0, "caf\u{e9}\u{fe0f}", Choice::Approve);
    script.ended(0, "cafe\u{301}", Choice::Reject);
    script.world.migrate();
    for _ in 0..2 {
        let again = script.refer(0, "caf\u{e9}", "pay");
        script.given(0, &again).expect_err("one invoice opens twice");
        script.world.sleep(ARCHIVED_MS);
        script.restart(&[0, 1, 2]);
    }
}

#[test]
fn of_two_opens_in_one_entry_one_opens() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let leader = script.replicas(0)[0];
    let rivals = [(); 2].map(|()| script.refer(leader, "17", "pay"));
    for (ticket, rival) in (1 << 40..).zip(&rivals) {
        script.world.submit(leader, ticket, rival.request.clone());
    }
    script.world.sleep(100);
    let [a, b] = [0, 1].map(|nth| script.given(leader, &rivals[nth]).unwrap());
    assert_eq!(a, b);
    assert_eq!(rivals.iter().filter(|it| script.outcome(leader, it).is_ok()).count(), 1);
}

#[test]
fn a_reference_is_free_after_a_rejection_a_withdrawal_or_an_expiry() {
    for pause_ms in [0, ARCHIVED_MS] {
        let mut script = archiving(Scenario::calm(3, 3, 1));
        for choice in [Choice::Reject, Choice::Withdraw] {
            let ended = script.ended(0, "17", choice);
            script.world.sleep(pause_ms);
            assert_eq!(script.latest(0, "17"), Ok(ended.id));
        }
        let brief = script.sign_open_with(0, 300, Payload::default(), "17".parse().ok());
        assert_eq!(script.given(0, &brief), Ok((brief.id, Outcome::Open)));
        script.world.sleep(400 + pause_ms);
        let last = script.ended(0, "17", Choice::Approve);
        script.world.sleep(pause_ms);
        script.assert_taken(0, "17", &last, Outcome::Approved);
    }
}

#[test]
fn an_open_that_was_turned_away_does_not_open_once_the_reference_is_free() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let [first, same, other] = ["pay", "pay", "steal"].map(|it| script.refer(0, "17", it));
    let taken = Err(Refusal::ReferenceTaken { id: first.id.into() });
    script.given(0, &first).unwrap();
    assert_eq!(script.given(0, &same), Ok((first.id, Outcome::Open)));
    assert_eq!(script.given(0, &other), taken);
    script.send(0, first.vote(Choice::Reject)).unwrap();
    for pause_ms in [0, ARCHIVED_MS] {
        script.world.sleep(pause_ms);
        assert_eq!(script.given(0, &same), Ok((first.id, Outcome::Rejected)));
        assert_eq!(script.given(0, &other), taken);
    }
}

#[test]
fn an_interrupted_decision_keeps_its_reference() {
    let mut script = archiving(Scenario::calm(5, 5, 1));
    let first = script.refer(0, "17", "pay");
    script.given(0, &first).unwrap();
    script.restart(&FIVE);
    assert_eq!(script.send(0, first.vote(Choice::Withdraw)), Ok(Outcome::Interrupted));
    for pause_ms in [0, ARCHIVED_MS] {
        script.world.sleep(pause_ms);
        script.assert_taken(0, "17", &first, Outcome::Interrupted);
    }
}

/// Until then, a power cut can still make it `interrupted`.
#[test]
fn a_withdrawal_frees_nothing_until_it_is_witnessed() {
    let mut script = archiving(Scenario::calm(7, 3, 1));
    let replicas = script.replicas(0);
    let (leader, others) = (replicas[0], script.others(&replicas));
    let [first, second] = ["pay", "pay less"].map(|it| script.refer(leader, "17", it));
    script.given(leader, &first).unwrap();
    script.world.isolate(&others);
    for request in [first.vote(Choice::Withdraw), second.request.clone()] {
        assert!(matches!(script.world.call(leader, request), Err(Failure::Unknown(_))));
    }
    assert_eq!(script.outcome_in_its_generation(leader, &second), Err(Refusal::NoSuchItem));
    script.world.cuts.clear();
    assert_eq!(script.given(leader, &second), Ok((second.id, Outcome::Open)));
}

#[test]
fn a_late_or_frozen_duplicate_is_given_the_decision_too() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let first = script.ended(0, "17", Choice::Approve);
    let late = script.refer(0, "17", "pay");
    script.world.sleep(60_000);
    assert_eq!(script.given(0, &late), Ok((first.id, Outcome::Approved)));

    let freeze = script.propose(0, |config| config.frozen = true);
    script.execute(0, freeze.vote(Choice::Approve));
    script.assert_taken(0, "17", &first, Outcome::Approved);
    let new = script.refer(0, "18", "pay");
    assert_eq!(script.given(0, &new), Err(Refusal::Frozen { epoch: 2 }));
}

#[test]
fn a_leader_that_is_still_copying_its_history_waits() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let first = script.ended(0, "17", Choice::Approve);
    script.add_history(0, 40);
    script.world.sleep(ARCHIVED_MS);
    let again = script.refer(0, "17", "pay");
    script.leave_the_history_on_a_dead_node();
    script.approved(1);
    let answer = script.world.call(1, again.request.clone());
    let is_right = |it: &Reply| matches!(it, Reply::Opened(it) if it.id == Some(first.id.into()));
    assert!(
        answer.as_ref().map_or_else(|it| matches!(it, Failure::Unknown(_)), is_right),
        "{answer:?}"
    );
    script.start(&[0]);
    script.assert_taken(1, "17", &first, Outcome::Approved);
}

#[test]
fn references_are_screened_though_the_disk_is_slower_than_the_checkpoints() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let first = script.ended(0, "17", Choice::Approve);
    script.world.sleep(ARCHIVED_MS);
    let leader = script.replicas(0)[0];
    script.world.machine(leader).slow_lanes_ms.insert(Lane::Screen, 1200);
    for (reference, ticket) in [("17", 1 << 40), ("18", 1 << 41)] {
        // Other decisions keep leaving memory.
        for after_ms in (0..20_000).step_by(100) {
            let other = script.sign_open(leader, 50_000);
            script.world.submit_after(after_ms, leader, ticket + after_ms, other.request.clone());
            let vote = other.vote(Choice::Approve);
            script.world.submit_after(after_ms + 50, leader, ticket + after_ms + 1, vote);
        }
        script.world.sleep(3000);
        let (open, began) = (script.refer(leader, reference, "pay"), script.world.now());
        let due = if reference == "17" { first.id } else { open.id };
        assert_eq!(script.given(leader, &open).map(|it| it.0), Ok(due));
        assert!(script.world.now() < began + 10_000, "it waited for the others to stop");
        script.world.sleep(20_000);
    }
}

#[test]
fn an_index_that_every_node_has_lost_or_damaged_is_made_again() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    let references = Vec::from_iter((0..20).map(|number| format!("w-{number}")));
    let firsts = Vec::from_iter(references.iter().map(|it| script.ended(0, it, Choice::Approve)));
    for is_lost in [false, true] {
        script.world.sleep(ARCHIVED_MS);
        script.cut_power(&[0, 1, 2]);
        for node in 0..3 {
            let disk = &script.world.machine(node).disk;
            let tables =
                Vec::from_iter(disk.files().into_iter().filter(|it| it.0.contains(".index/")));
            assert!(!tables.is_empty());
            for (path, _) in tables {
                if is_lost { disk.remove(&path) } else { disk.flip_bit(&path, 8 * 1040) }.unwrap();
            }
        }
        script.start(&[0, 1, 2]);
        for (reference, first) in references.iter().zip(&firsts) {
            script.assert_taken(0, reference, first, Outcome::Approved);
        }
    }
}

#[test]
fn a_reference_goes_with_its_decision_when_the_retention_has_passed() {
    let mut script = archiving(Scenario { retention_ms: Some(20_000), ..Scenario::calm(3, 3, 1) });
    let first = script.ended(0, "17", Choice::Approve);
    script.world.sleep(19_000);
    script.assert_taken(0, "17", &first, Outcome::Approved);
    let spent = script.refer(0, "17", "pay");
    script.given(0, &spent).unwrap();
    script.world.sleep(20_000);
    assert_eq!(script.given(0, &spent), Err(Refusal::PastRetention));
    assert_eq!(script.latest(0, "17"), Err(Refusal::NoSuchItem));
    script.ended(0, "17", Choice::Approve);
}

/// What was dropped could be submitted for longer, so a new generation cannot tell whether the late open ran.
#[test]
fn a_late_duplicate_is_given_its_decision_while_the_retention_takes_others() {
    let mut script = archiving(Scenario { retention_ms: Some(20_000), ..Scenario::calm(3, 3, 1) });
    let old = script.open(0, 25_000);
    script.send(0, old.vote(Choice::Approve)).unwrap();
    script.world.sleep(20_000);
    let first = script.ended(0, "17", Choice::Approve);
    let late = script.sign_open_with(0, 1000, Payload("pay".into()), "17".parse().ok());
    script.world.sleep(2000);
    assert_eq!(script.given(0, &late), Ok((first.id, Outcome::Approved)));
    script.cut_power(&[0, 1, 2]);
    script.start(&[0, 1, 2]);
    script.world.sleep(15_000);
    assert_eq!(script.outcome(0, &old), Err(Refusal::PastRetention));
    assert_eq!(script.given(0, &late), Ok((first.id, Outcome::Approved)));
}

#[test]
fn after_a_known_loss_an_unknown_reference_is_not_denied() {
    let mut script = archiving(Scenario::calm(7, 3, 1));
    let kept = script.ended(0, "17", Choice::Approve);
    script.world.sleep(ARCHIVED_MS);
    let replicas = script.replicas(0);
    let backups = script.back_up(&replicas);
    script.ended(0, "18", Choice::Approve);
    script.rotate(0);
    script.restore(&backups);
    assert_eq!(script.latest(0, "18"), Err(Refusal::Interrupted));
    let again = script.refer(0, "17", "pay");
    assert_eq!(script.given(0, &again), Ok((kept.id, Outcome::Approved)));
}

#[test]
fn a_reference_that_a_loss_may_have_taken_opens_nothing_until_its_committee_has_rotated() {
    let mut script = archiving(Scenario::calm(7, 3, 1));
    script.ended(0, "17", Choice::Approve);
    let replicas = script.replicas(0);
    script.wipe_disks(&replicas);
    script.start(&replicas);
    script.assert_held_until_it_rotates("17", &replicas);
}

#[test]
fn a_history_that_goes_with_disks_replaced_too_quickly_holds_references_each_time() {
    let mut script = archiving(Scenario::calm(3, 3, 1));
    for reference in ["17", "19"] {
        script.ended(0, reference, Choice::Approve);
        script.add_history(0, 50);
        script.world.sleep(ARCHIVED_MS);
        script.world.lost_pieces = 1.0;
        script.leave_the_history_on_a_dead_node();
        script.replace_disk(0);
        script.world.lost_pieces = 0.0;
        (0..3).for_each(|node| _ = script.await_standing(node, None));
        assert_eq!(script.latest(0, reference), Err(Refusal::Interrupted));
        script.assert_held_until_it_rotates(reference, &[0, 1, 2]);
    }
}

/// The index is outside the catalog, so a restore or a rollback of the log may leave it behind.
#[test]
fn an_index_of_a_history_that_was_rolled_back_hides_no_reference() {
    let (mut script, all) = (archiving(Scenario::calm(3, 3, 1)), [0, 1, 2]);
    let pay = |script: &mut Script, prefix: &str, count: usize| {
        Vec::from_iter((0..count).map(|at| format!("{prefix}{at}")).map(|reference| {
            script.world.sleep(500);
            (script.ended(0, &reference, Choice::Approve), reference)
        }))
    };
    let tables = |disk: &SimDisk| disk.files().into_iter().filter(|it| it.0.contains(".index/"));
    let backups = script.back_up(&all);
    pay(&mut script, "lost", 20);
    let lost = SimDisk::new(0);
    lost.restore(&script.world.machine(0).disk.snapshot());
    assert!(tables(&lost).count() > 0);
    script.restore(&backups);
    let paid = pay(&mut script, "kept", 40);

    script.cut_power(&all);
    for id in all {
        let disk = &script.world.machine(id).disk;
        tables(disk).for_each(|(path, _)| disk.remove(&path).unwrap());
        for (path, size) in tables(&lost) {
            let mut bytes = vec![0; size as usize];
            lost.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
            disk.create(&path).unwrap().write_at(0, &bytes).unwrap();
        }
    }
    script.start(&all);
    for (item, reference) in &paid {
        script.assert_taken(0, reference, item, Outcome::Approved);
    }
}

/// Its index of references cannot get far ahead of the checkpoints that it has stored.
#[test]
fn a_node_is_not_handed_the_shard_until_it_has_stored_its_backlog_of_checkpoints() {
    let mut scenario = Scenario { sync_ms: 50, ..Scenario::calm(3, 3, 1) };
    (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (300, 500);
    let mut script = Script::new(scenario);
    let shard = script.replicas(0);
    script.world.machine(shard[0]).slow_disk_ms = 700;
    let mut longest_ms = 0;
    for number in 0..800 {
        if number == 600 {
            (script.world.machine(shard[0]).slow_disk_ms, longest_ms) = (0, 0);
        }
        let (start, reference) = (script.world.now(), number.to_string());
        script.ended(shard[1], &reference, Choice::Approve);
        longest_ms = longest_ms.max(script.world.now() - start);
        script.world.sleep(200);
    }
    assert_eq!(script.replicas(shard[1])[0], shard[0]);
    assert!(longest_ms < 1000, "a decision took {longest_ms} ms");
}

/// Gives the committee a second member, whose only role is to stop its decisions.
fn with_a_stopper(script: &mut Script) -> &'static quorate_crypto::SecretKey {
    let (key, member) = quorate_sim::operator(7);
    let proposal = script.propose(0, |config| {
        config.stoppers.push(member.name);
        config.members.push(Member { weight: 0, may_open: false, ..member });
    });
    let consent = Vote::sign(Subject::Proposal, &script.epoch, proposal.id, Choice::Approve, key);
    script.send(0, Request::Vote(consent)).unwrap();
    assert_eq!(script.send(0, proposal.vote(Choice::Approve)), Ok(Outcome::Executed));
    script.epoch = script.view(0).epoch;
    key
}

#[test]
fn a_stopped_decision_keeps_its_reference_in_memory_and_in_the_archive() {
    let mut script = archiving(Scenario::calm(5, 5, 1));
    let stopper = with_a_stopper(&mut script);
    let first = script.refer(0, "17", "pay");
    script.given(0, &first).unwrap();
    let stop = Vote::sign(Subject::Decision, &script.epoch, first.id, Choice::Withdraw, stopper);
    assert_eq!(script.send(0, Request::Vote(stop)), Ok(Outcome::Withdrawn));
    for _ in 0..30 {
        script.assert_taken(0, "17", &first, Outcome::Withdrawn);
        script.world.sleep(100);
    }
    script.restart(&FIVE);
    script.assert_taken(0, "17", &first, Outcome::Withdrawn);
    script.ended(0, "18", Choice::Withdraw);
    script.world.sleep(ARCHIVED_MS);
    script.rotate(0);
    script.assert_taken(0, "17", &first, Outcome::Withdrawn);
    script.ended(0, "18", Choice::Approve);
}

/// A seed draws the payloads, the rotations, and where the withdrawn decision has gone. Every open is sent again later.
#[test]
fn a_withdrawal_keeps_its_reference_against_the_same_payload_until_a_rotation() {
    for seed in 0..8 {
        let (mut script, mut rng) =
            (archiving(Scenario::calm(3, 3, 1)), StdRng::seed_from_u64(seed));
        let (mut kept, mut answers) = (None, Vec::new());
        for _ in 0..24 {
            match rng.random_range(0..8) {
                0 => {
                    script.rotate(0);
                    kept = None;
                }
                1 => script.restart(&[0, 1, 2]),
                2 | 3 => script.world.sleep([1200, ARCHIVED_MS][rng.random_range(0..2)]),
                _ => {
                    let payload = if rng.random_bool(0.7) { "pay" } else { "pay less" };
                    let item = script.refer(0, "17", payload);
                    let given = script.given(0, &item);
                    match kept.filter(|(_, it)| *it == payload) {
                        Some((id, _)) => {
                            assert_eq!(given, Ok((id, Outcome::Withdrawn)), "seed {seed}")
                        }
                        None => {
                            assert_eq!(given, Ok((item.id, Outcome::Open)), "seed {seed}");
                            assert_eq!(
                                script.send(0, item.vote(Choice::Withdraw)),
                                Ok(Outcome::Withdrawn)
                            );
                            kept = Some((item.id, payload));
                        }
                    }
                    answers.push((item, given.unwrap().0));
                }
            }
            for (item, id) in &answers {
                assert_eq!(script.given(0, item), Ok((*id, Outcome::Withdrawn)), "seed {seed}");
            }
        }
    }
}

#[test]
fn level_7_takes_no_policy_stopper_or_reason() {
    let mut script = Script::new(Scenario { first_level: 7, ..Scenario::calm(3, 3, 1) });
    let (live, item) = (script.epoch.clone(), script.open(0, 50_000));
    let (Request::Open(open), key) = (&item.request, crate::script::signer(&live)) else {
        panic!()
    };
    let (proposer, terms) = (key.public_key(), open.body.terms);
    let proposal = |config| {
        let next = live.successor(config).unwrap().into();
        Request::Propose(Proposal { next, proposer, terms }.sign(key).into())
    };
    for request in [
        proposal(Config { policy: Some(live.hash()), ..live.config().clone() }),
        proposal(Config { stoppers: vec![live.members()[0].name], ..live.config().clone() }),
        Request::Vote(open.body.reject(&live, &"no".parse().unwrap(), key)),
    ] {
        let refusal = script.send(1, request).unwrap_err();
        assert!(refusal.to_string().contains("finish-upgrade"), "{refusal}");
    }
    assert_eq!(script.send(1, item.vote(Choice::Reject)), Ok(Outcome::Rejected));
}
