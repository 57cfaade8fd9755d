//! The operator keeps a timeline that is on no replica of the shard, and the logs of the other one.

use crate::items::Item;
use crate::script::Script;
use quorate_core::timeline;
use quorate_protocol::reply::Outcome;
use quorate_protocol::stream::FeedQuery;
use quorate_protocol::*;
use quorate_sim::Scenario;
use std::sync::Arc;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Side {
    Kept,
    Abandoned,
}

#[derive(Debug, Clone, Copy)]
struct Fork {
    /// The timeline that ran on when the disks were copied. The others started from that copy.
    original: Option<Side>,
    checkpoint_ms: u64,
    abandoned_rotations: u32,
}

impl Script {
    fn fed(&mut self) -> Vec<Id> {
        let (mut query, mut ids) = (FeedQuery::default(), Vec::new());
        loop {
            let reply = self.insist(0, Request::Outcomes(query.clone().into()));
            let Ok(Reply::Outcomes(page)) = reply else { panic!("{reply:?}") };
            ids.extend(page.endings.iter().map(|it| it.id));
            if page.bookmark.number == page.newest {
                return ids;
            }
            query.after = Some(page.bookmark);
        }
    }

    /// Its pages are shorter than what is hidden.
    fn paged_history(&mut self) -> Vec<Id> {
        let mut ids = Vec::new();
        loop {
            let ask =
                Request::History { committee: self.name, after: ids.last().copied(), limit: 1 };
            let Ok(Reply::Items(page)) = self.insist(0, ask) else { panic!("no history") };
            assert_eq!(page.proposals.len(), 0);
            let Some(decision) = page.decisions.first() else { return ids };
            ids.push(decision.id);
        }
    }

    fn live_the_abandoned_time(&mut self, rotations: u32, undecided: &Item) -> Vec<Item> {
        assert_eq!(self.send(0, undecided.vote(Choice::Reject)), Ok(Outcome::Rejected));
        let withdrawn = self.open(0, 60_000);
        assert_eq!(self.send(0, withdrawn.vote(Choice::Withdraw)), Ok(Outcome::Withdrawn));
        let early = self.approved(0);
        (0..rotations).for_each(|_| self.rotate_apart(0, 2));
        let late = self.ended(0, "abandoned", Choice::Approve);
        vec![withdrawn, early, late]
    }
}

impl Fork {
    /// Checks that nothing of the abandoned time stands. Returns an approval from before the fork.
    fn settle(self) -> (Script, Item) {
        let mut scenario = Scenario::calm(5, 3, 1);
        scenario.tuning.checkpoint_ms = self.checkpoint_ms;
        let mut script = Script::new(scenario);
        let (all, shard) = (script.others(&[]), script.replicas(0));
        let kept = script.others(&shard)[0];
        let others = script.others(&[kept]);
        let (common, undecided) =
            (script.ended(0, "common", Choice::Approve), script.open(0, 600_000));
        script.world.sleep(5000);
        let (first, first_epoch) = (script.back_up(&all), script.epoch.clone());

        let (mut disks, mut abandoned, mut kept_epoch) = (Vec::new(), Vec::new(), None);
        let mut sides = [Side::Kept, Side::Abandoned];
        sides.sort_by_key(|side| Some(*side) != self.original);
        for side in sides {
            if Some(side) != self.original {
                script.world.drop_frames();
                script.restore(&first);
                script.epoch = first_epoch.clone();
            }
            if side == Side::Kept {
                assert_eq!(script.send(0, undecided.vote(Choice::Approve)), Ok(Outcome::Approved));
                script.rotate_apart(0, 1);
                kept_epoch = Some(script.epoch.clone());
            } else {
                abandoned = script.live_the_abandoned_time(self.abandoned_rotations, &undecided);
            }
            script.world.sleep(5000);
            disks.extend(script.back_up(&if side == Side::Kept {
                vec![kept]
            } else {
                others.clone()
            }));
        }

        script.cut_power(&all);
        script.world.drop_frames();
        for (id, image) in &disks {
            let disk = script.world.machine(*id).disk.clone();
            disk.restore(image);
            if *id != kept {
                timeline::give_up_but_keep(Arc::new(disk), &[0], &[0], 1).unwrap();
            }
        }
        script.start(&all);
        script.world.sleep(10_000);
        script.epoch = kept_epoch.unwrap();
        for _and_after_a_restart in 0..2 {
            assert_eq!(script.view(0).epoch, script.epoch, "{self:?}");
            for item in abandoned.iter().chain([&undecided]) {
                assert_eq!(script.outcome(0, item), Err(Refusal::Interrupted), "{self:?}");
            }
            assert_eq!(script.latest(0, "abandoned"), Err(Refusal::Interrupted), "{self:?}");
            let again = script.refer(0, "abandoned", "pay");
            assert!(matches!(script.given(0, &again), Err(Refusal::OnHold { .. })), "{self:?}");
            script.restart(&all);
        }
        (script, common)
    }
}

#[test]
fn giving_up_a_timeline_keeps_what_was_approved_before_the_fork() {
    let never_ms = 3_600_000;
    for (original, checkpoint_ms, abandoned_rotations) in [
        (None, 1000, 0),
        (None, 1000, 1),
        (None, 1000, 3),
        (None, never_ms, 0),
        (None, never_ms, 1),
        (Some(Side::Kept), 1000, 0),
        (Some(Side::Kept), 1000, 2),
        (Some(Side::Abandoned), 1000, 0),
        (Some(Side::Abandoned), never_ms, 0),
    ] {
        let fork = Fork { original, checkpoint_ms, abandoned_rotations };
        let (mut script, common) = fork.settle();
        assert_eq!(script.outcome(0, &common), Ok(Outcome::Approved), "{fork:?}");
        assert_eq!(script.certify(0, &common), Ok(Outcome::Approved), "{fork:?}");
        assert_eq!(script.latest(0, "common"), Ok(common.id), "{fork:?}");
        script.world.sleep(60_000);
        let later = script.approved(0);
        script.world.sleep(5000);
        assert_eq!(script.fed(), [common.id, later.id], "{fork:?}");
        assert_eq!(script.paged_history(), [common.id, later.id], "{fork:?}");
    }
}

/// Its log began no generation at the fork, so nothing proves which of its epochs are from before.
#[test]
#[should_panic(expected = "open bug M13")]
fn so_it_does_for_a_committee_that_rotated_in_an_abandoned_timeline_that_ran_on() {
    let fork =
        Fork { original: Some(Side::Abandoned), checkpoint_ms: 1000, abandoned_rotations: 1 };
    let (mut script, common) = fork.settle();
    assert_eq!(script.outcome(0, &common), Ok(Outcome::Approved), "open bug M13");
}
