//! B23: an entry of another log in a file that no vetting looks at, as an earlier release's copy left it.

use super::{Fleet, MANY_ELECTIONS};
use crate::{ALL, Aged, open_copy};
use quorate_protocol::{Choice, NodeId, Refusal, Reply, Signed, Subject, Vote};
use quorate_sim::{LEVEL_OF_OLD_DATA, Scenario};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

impl Fleet {
    /// Stopped nodes of release 0.8.0, which have vetted their segments.
    pub(super) fn of_level_6(later_elections: usize) -> Self {
        Self::seeded_at_level_6(later_elections, 1)
    }

    fn seeded_at_level_6(later_elections: usize, seed: u64) -> Self {
        let scenario = Scenario { first_level: LEVEL_OF_OLD_DATA, ..Scenario::calm(5, 5, 1) };
        Self::of(Aged::of(scenario, seed), later_elections)
    }

    pub(super) fn migrate(&mut self) {
        self.aged.script.world.migrate();
        self.aged.wait_for_the_scrubber();
    }

    pub(super) fn refill(&mut self, node: NodeId) {
        self.aged.script.world.kill(node);
        self.aged.disk(node).wipe();
        self.aged.script.start(&[node]);
        self.aged.wait_for_the_scrubber();
    }

    fn ready(&mut self) -> [bool; 5] {
        ALL.map(|node| self.aged.script.world.metrics(node).unwrap().ready)
    }
}

/// The checkpoint shows the first, and the entry after it shows the second.
#[test]
fn a_migrated_log_is_audited_unasked_and_a_refill_mends_it() {
    for later_elections in [0, MANY_ELECTIONS] {
        let mut fleet = Fleet::of_level_6(later_elections);
        let index = fleet.index - 1;
        let committed = open_copy(&fleet.aged.disk(0), "log").entry(0, index).unwrap();
        let foreign = fleet.swap_among(0, index..=index);
        fleet.migrate();
        assert_eq!(fleet.aged.damaged(), [1, 0, 0, 0, 0]);
        assert_eq!(fleet.ready(), [false, true, true, true, true]);
        // Each refill draws its lender at random.
        for node in (1..5).cycle().take(8) {
            fleet.refill(node);
            assert_eq!(
                open_copy(&fleet.aged.disk(node), "log").entry(0, index).unwrap(),
                committed
            );
        }
        assert_eq!(fleet.file(0, ""), foreign);
        fleet.aged.assert_all_reads();

        fleet.refill(0);
        fleet.assert_all_are_sound();
    }
}

/// The others' checkpoints list the true term, and yet they would dispute a node that showed them another.
#[test]
fn a_node_that_its_own_checkpoint_condemns_puts_no_other_in_doubt() {
    let mut fleet = Fleet::of_level_6(0);
    fleet.swap(0);
    fleet.migrate();
    assert_eq!(fleet.aged.damaged(), [1, 0, 0, 0, 0]);
}

/// An election follows the entry, and no checkpoint lists its term.
#[test]
fn where_no_disk_can_tell_both_sides_withhold_the_entry_until_one_is_refilled() {
    let mut fleet = Fleet::of_level_6(MANY_ELECTIONS);
    fleet.swap(0);
    let files = ALL.map(|node| fleet.file(node, ""));
    fleet.migrate();
    assert_eq!(fleet.aged.damaged(), [1; 5]);
    assert!(ALL.map(|node| fleet.file(node, "")) == files);
    fleet.aged.decide();

    fleet.refill(0);
    fleet.assert_all_are_sound();
}

/// As from the fleet before a restore. Every checkpoint lists its term, so only its bytes tell.
#[test]
fn so_they_do_if_it_has_the_true_term() {
    let mut fleet = Fleet::of_level_6(0);
    fleet.alter(0, fleet.index..=fleet.index, |entry| [entry, b"more"].concat().into());
    fleet.migrate();
    assert_eq!(fleet.aged.damaged(), [1; 5]);
    fleet.refill(0);
    fleet.assert_all_are_sound();
}

/// No run ends there, so the audit cannot notice it. Nor could it before its scan has ended.
#[test]
fn no_certificate_has_a_signature_of_a_foreign_entry_that_the_audit_misses() {
    for spoilt in [[0, 1, 2], [2, 3, 4]] {
        let mut fleet = Fleet::of_level_6(0);
        let store = open_copy(&fleet.aged.disk(0), "log");
        let is_long = |index: &u64| store.entry(0, *index).unwrap().len() > 100;
        let mut signed = (1..fleet.index).rev().filter(is_long);
        let (last, first) = (signed.next().unwrap(), signed.nth(2).unwrap());
        for node in spoilt {
            fleet.alter(node, first..=last, |entry| {
                let mut entry = entry.to_vec();
                let in_signature = entry.len() - 10;
                entry[in_signature] ^= u8::from(entry.len() > 100);
                entry.into()
            });
        }
        fleet.migrate();
        for id in fleet.aged.approved.clone() {
            let reply = fleet.aged.script.insist(0, fleet.aged.certificate(id));
            let Ok(Reply::Certificate(it)) = reply else { panic!("{id}: {reply:?}") };
            let Signed { body: open, signature } = &it.open;
            let vote = Vote::message_for(Subject::Decision, &it.epoch.hash(), &id, Choice::Approve);
            assert!(open.opener.verify(&open.message(), signature), "{id}");
            assert!(it.approvals.iter().all(|by| by.key.verify(&vote, &by.signature)), "{id}");
        }
    }
}

/// As after the restore of a backup that held it.
#[test]
fn an_entry_that_is_foreign_on_every_replica_is_lost_and_holds_nothing_up() {
    let mut fleet = Fleet::of_level_6(0);
    let store = open_copy(&fleet.aged.disk(0), "log");
    // Only an entry with a signature is so long.
    let is_long = |index: &u64| store.entry(0, *index).unwrap().len() > 100;
    let index = (1..fleet.index).rfind(is_long).unwrap();
    ALL.into_iter().for_each(|node| drop(fleet.swap_among(node, index..=index)));
    fleet.migrate();
    assert_eq!((fleet.aged.damaged(), fleet.ready()), ([1; 5], [true; 5]));
    let mut interrupted = 0;
    for id in fleet.aged.approved.clone() {
        match fleet.aged.script.insist(0, fleet.aged.certificate(id)) {
            Ok(Reply::Certificate(_)) => {}
            Err(Refusal::Interrupted) => interrupted += 1,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(interrupted, 1);

    fleet.refill(4);
    assert_eq!(fleet.ready(), [true; 5]);
    assert!(open_copy(&fleet.aged.disk(4), "log").entry(0, index).is_err(), "it was copied");
    fleet.aged.decide();
}

#[test]
fn sound_old_logs_wait_for_no_replica_that_is_absent() {
    let mut fleet = Fleet::of_level_6(MANY_ELECTIONS);
    fleet.migrate();
    fleet.aged.script.world.kill(4);
    fleet.aged.script.world.kill(0);
    fleet.aged.script.start(&[0]);
    fleet.aged.wait_for_the_scrubber();
    assert!(ALL[..4].iter().all(|it| fleet.aged.script.world.metrics(*it).unwrap().ready));
    fleet.aged.assert_all_reads();
}

/// Each seed draws the foreign run, the nodes that have it, and whether any checkpoint lists its term.
#[test]
fn no_refill_copies_a_foreign_run_and_refills_of_its_nodes_end_all_doubt() {
    let seeds = std::env::var("AUDIT_SEEDS").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut fleet =
            Fleet::seeded_at_level_6([0, 3, MANY_ELECTIONS][rng.random_range(0..3)], seed);
        let last = fleet.index - rng.random_range(0..3);
        let run = last - rng.random_range(0..3)..=last;
        let entries = |fleet: &mut Fleet, node| {
            let store = open_copy(&fleet.aged.disk(node), "log");
            Vec::from_iter(run.clone().map(|index| store.entry(0, index).ok()))
        };
        let committed = entries(&mut fleet, 0);
        let count = rng.random_range(1..=3);
        let spoilt = Vec::from_iter(ALL.choose_multiple(&mut rng, count).copied());
        spoilt.iter().for_each(|node| drop(fleet.swap_among(*node, run.clone())));
        // The segment may begin after the run.
        if entries(&mut fleet, spoilt[0]) == committed {
            continue;
        }
        fleet.migrate();
        fleet.aged.restart_all();
        fleet.aged.wait_for_the_scrubber();
        let ready = fleet.ready();
        assert!(spoilt.iter().all(|node| !ready[*node as usize]), "seed {seed}");
        fleet.aged.decide();
        spoilt.iter().for_each(|node| fleet.refill(*node));
        fleet.assert_all_are_sound();
        assert!(ALL.iter().all(|node| entries(&mut fleet, *node) == committed), "seed {seed}");
    }
}
