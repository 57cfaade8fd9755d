//! A running fleet is copied, and the copy runs apart, as in a drill. The original never restarts, so no
//! generation sets its ledger apart. Later their disks are mixed.

mod denials;
mod first_minute;
mod other_shards;

use crate::items::Item;
use crate::script::Script;
use quorate_core::timeline;
use quorate_protocol::reply::Outcome;
use quorate_protocol::*;
use quorate_sim::{Lane, Scenario, pick};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::Arc;

/// The last thing that the original reports.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Deed {
    Rotation,
    /// Another rotation is on its way to the witnesses, so its gate carries the news of the first.
    RotationInACrowd,
    /// Its leader dies, and a fallback read is the first to show the epoch.
    RotationThatIsOnlyRead,
    /// It leaves only a mark, and the original runs on for some seconds.
    Withdrawal,
    /// The same, but the copy is made when its lease has been witnessed already.
    Expiry,
}

#[derive(Debug, Clone, Copy)]
struct Drill {
    seed: u64,
    nodes: u32,
    deed: Deed,
    /// The copy has the machines' memory, so it begins no generation either.
    resumes: bool,
    /// The shard seals its rotations, and activates them beside their announcement.
    seals: bool,
    copy_rotations: u32,
    copy_restarts: u32,
}

impl Script {
    /// Returns as the answer arrives.
    fn perform(&mut self, deed: Deed, item: &Item, rng: &mut SmallRng) {
        let shard = self.replicas(0);
        match deed {
            Deed::Rotation => self.rotate_apart(0, 1),
            Deed::RotationInACrowd => {
                let (_, founding) = self.founding("another");
                let (_, consent) = self.prepare_rotation(0);
                self.world.submit_after(rng.random_range(0..60), 0, 1 << 40, founding);
                self.execute(0, consent);
            }
            Deed::RotationThatIsOnlyRead => {
                let (_, consent) = self.prepare_rotation(0);
                let reader = self.others(&shard)[0];
                let length =
                    |it: &Self| it.world.core(reader).unwrap().witness().accepted(0).head();
                let before = length(self);
                self.world.submit(shard[0], 1 << 40, consent);
                while length(self) == before {
                    self.world.sleep(1);
                }
                self.cut_power(&shard[..2]);
                self.epoch = self.view(reader).epoch;
                assert_eq!(self.epoch.number(), 2);
            }
            Deed::Withdrawal => {
                assert_eq!(self.send(0, item.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
                self.world.sleep(10_000);
            }
            Deed::Expiry => {
                self.world.sleep(10_000);
                assert_eq!(self.outcome(0, item), Ok(Outcome::Expired));
            }
        }
    }

    /// Whether each node shows its side of a fork, and some have met the other side.
    fn shows_a_fork(&self) -> bool {
        let branch = |id| self.world.core(id)?.branches().pop();
        let Some(branches) = Option::<Vec<_>>::from_iter(self.world.ids().map(branch)) else {
            return false;
        };
        branches.iter().any(|it| branches.iter().any(|other| it.rival == Some(other.witnessed)))
    }
}

impl Drill {
    fn run(self) {
        self.run_with_a_copy_that_lasts(10_000)
    }

    /// A census would show the fork by itself, whatever the original has stored.
    fn run_uncounted(self) {
        self.run_with_a_copy_that_lasts(1000)
    }

    fn run_with_a_copy_that_lasts(self, last_ms: u64) {
        let rng = &mut SmallRng::seed_from_u64(self.seed);
        let mut scenario = Scenario::calm(self.nodes, 3, 1);
        scenario.tuning.always_seals = self.seals;
        let mut script = Script::seeded(scenario, self.seed);
        let all = script.others(&[]);
        let item = script.open(0, if self.deed == Deed::Expiry { 3100 } else { 3_600_000 });
        script.world.sleep(3000);
        let (disks, memories) = (script.back_up(&all), script.snapshots());
        let first_epoch = script.epoch.clone();

        for &id in &all {
            script.world.machine(id).slow_lanes_ms.insert(Lane::Witness, pick(rng, &[0, 20, 40]));
        }
        script.perform(self.deed, &item, rng);
        script.cut_power(&all);
        script.world.machines.iter_mut().for_each(|it| it.slow_lanes_ms.clear());
        let (originals, reported) = (script.back_up(&all), script.epoch.clone());

        script.world.drop_frames();
        if self.resumes {
            script.resume_all(&memories)
        } else {
            script.restore(&disks)
        }
        script.epoch = first_epoch;
        (0..self.copy_rotations).for_each(|_| script.rotate_apart(0, 2));
        script.go_on((0, self.copy_restarts));
        script.world.sleep(last_ms);

        // The copy has a minority of the disks.
        script.cut_power(&all);
        script.world.drop_frames();
        let count = rng.random_range(1..=all.len() / 2);
        let copies = Vec::from_iter(all.choose_multiple(rng, count).copied());
        let kept = originals.into_iter().filter(|(id, _)| !copies.contains(id));
        script.restore(&Vec::from_iter(kept));
        script.start(&copies);
        script.world.sleep(10_000);
        assert!(script.shows_a_fork(), "{self:?}: the copy on {copies:?} has won");
        for &id in &all {
            assert!(script.world.call(id, script.reading()).is_err(), "{self:?}");
        }

        // A witness that had not heard of the original's last record may have taken the copy's ledger.
        let side = |id| script.world.core(id).unwrap().witness().witnessed(0).head();
        let drilled = Vec::from_iter(all.iter().copied().filter(|id| side(*id) == side(copies[0])));
        script.cut_power(&drilled);
        for &id in &drilled {
            timeline::give_up(Arc::new(script.world.machine(id).disk.clone()), &[0], 1).unwrap();
        }
        script.start(&drilled);
        script.world.sleep(10_000);
        all.iter().for_each(|id| assert_eq!(script.view(*id).epoch, reported, "{self:?}"));
    }
}

fn each_drill(deed: Deed, resumes: bool) {
    for seed in 0..4 {
        let (copy_rotations, copy_restarts) = (1, 0);
        Drill { seed, nodes: 5, deed, resumes, seals: false, copy_rotations, copy_restarts }.run();
    }
}

#[test]
fn a_rotation_is_safe_from_the_copy_from_the_moment_of_its_answer() {
    each_drill(Deed::Rotation, false);
    each_drill(Deed::RotationInACrowd, false);
}

#[test]
fn so_is_one_that_only_a_fallback_read_has_shown() {
    each_drill(Deed::RotationThatIsOnlyRead, false);
}

#[test]
fn a_withdrawal_is_safe_from_the_copy_after_some_seconds() {
    each_drill(Deed::Withdrawal, false);
}

/// Y181.
#[test]
fn so_is_an_expiry_whose_lease_the_copy_has_too() {
    each_drill(Deed::Expiry, false);
}

/// Both have one ballot, and their ledgers may be equally long.
#[test]
fn a_copy_that_has_resumed_with_its_memory_does_not_win_either() {
    each_drill(Deed::Rotation, true);
}

#[test]
fn no_random_copy_wins_over_its_original() {
    use Deed::*;
    super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let resumes = rng.random_bool(0.3);
        Drill {
            seed,
            nodes: pick(rng, &[5, 7, 9]),
            deed: pick(rng, &[Rotation, RotationInACrowd, RotationThatIsOnlyRead, Withdrawal]),
            resumes,
            seals: false,
            copy_rotations: rng.random_range(resumes.into()..3),
            copy_restarts: rng.random_range(0..3),
        }
        .run()
    });
}

/// Where the replicas' witnesses are slow, the mark leaves after the announcement, and overtakes it.
#[test]
fn no_random_copy_wins_over_a_seal_that_was_activated_before_its_announcement() {
    super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (nodes, resumes) = (pick(rng, &[5, 7, 9]), rng.random_bool(0.3));
        let deed = pick(rng, &[Deed::Rotation, Deed::RotationInACrowd]);
        Drill { seed, nodes, deed, resumes, seals: true, copy_rotations: 1, copy_restarts: 0 }.run()
    });
}

fn each_uncounted_drill(deed: Deed) {
    for seed in 0..4 {
        let (resumes, seals, copy_rotations, copy_restarts) = (false, false, 1, 0);
        Drill { seed, nodes: 5, deed, resumes, seals, copy_rotations, copy_restarts }
            .run_uncounted();
    }
}

#[test]
fn a_rotation_is_safe_from_a_copy_that_took_no_census() {
    each_uncounted_drill(Deed::Rotation);
    each_uncounted_drill(Deed::RotationInACrowd);
}

#[test]
fn an_epoch_that_was_only_read_is_safe_from_a_copy_that_took_no_census() {
    each_uncounted_drill(Deed::RotationThatIsOnlyRead);
}

#[test]
fn a_withdrawal_is_safe_from_a_copy_that_took_no_census() {
    each_uncounted_drill(Deed::Withdrawal);
}

#[test]
fn a_leased_expiry_is_safe_from_a_copy_that_took_no_census() {
    each_uncounted_drill(Deed::Expiry);
}

#[test]
fn an_early_seal_is_safe_from_random_copies_that_took_no_census() {
    super::random::play_each("0..40", |seed| {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let (nodes, resumes) = (pick(rng, &[5, 7, 9]), rng.random_bool(0.3));
        let deed = pick(rng, &[Deed::Rotation, Deed::RotationInACrowd]);
        Drill { seed, nodes, deed, resumes, seals: true, copy_rotations: 1, copy_restarts: 0 }
            .run_uncounted()
    });
}
