//! Followers that find the commit themselves.

use quorate_consensus::NodeId;
use quorate_consensus::message::Body;

use crate::network::{Fate, Group};
use crate::script::*;

const ALL: [NodeId; 5] = [A, B, C, D, E];

/// A and B are in one region, C and D in the next, and E is far from both.
fn journey_ms(from: NodeId, to: NodeId) -> u64 {
    [[1, 20, 70], [20, 1, 90], [70, 90, 1]][from as usize / 2][to as usize / 2]
}

impl Group {
    fn over_regions(shares: bool) -> Self {
        let mut group = Self::led_by_a(5, 5);
        ALL.into_iter().for_each(|id| group.raft(id).share_acceptances(shares));
        group.route(|it| Fate::After(journey_ms(it.from, it.to)));
        group
    }

    fn time_to_commit(&mut self) -> u64 {
        let began = self.now;
        self.commit(A, "x");
        self.now - began
    }
}

#[test]
fn three_records_take_one_round_trip_whichever_follower_is_down() {
    for down in [None, Some(B), Some(C), Some(E)] {
        let took_ms = [false, true].map(|shares| {
            let mut group = Group::over_regions(shares);
            // With sharing, not even a host that is between two batches holds the records back.
            group.raft(A).delay_records((!shares).then_some(0));
            down.into_iter().for_each(|id| group.crash(id));
            group.time_to_commit()
        });
        assert!(took_ms[0] > 80 && (40..50).contains(&took_ms[1]), "{down:?}: {took_ms:?}");
    }
}

#[test]
fn lost_acceptances_cost_only_the_second_round() {
    let mut group = Group::over_regions(true);
    group.route(|it| match it.message.body {
        Body::Accepted(_) => Fate::Lost,
        _ => Fate::After(journey_ms(it.from, it.to)),
    });
    assert!((80..90).contains(&group.time_to_commit()));
    group.route(|it| Fate::After(journey_ms(it.from, it.to)));
    assert!((40..50).contains(&group.time_to_commit()));
}

#[test]
fn what_followers_found_outlasts_a_power_cut_that_takes_the_leaders_region() {
    let mut group = Group::over_regions(true);
    group.commit(A, "x");
    group.connect(&[]);
    group.cut_power();
    [A, B].into_iter().for_each(|id| group.restore(id, Default::default()));
    group.converge();
    assert!(group.is_committed("x"));
}

#[test]
fn claims_for_another_timelines_entry_commit_nothing() {
    let mut group = Group::over_regions(true);
    let (memory, disk) = (group.node(A).process.clone(), group.copy_disk(A));
    group.route(|it| match (it.from, it.to) {
        (A, E) => Fate::Lost,
        (_, E) => Fate::Held,
        _ => DELIVER,
    });
    let index = group.propose(A, "x");
    group.run(10);
    assert!(group.held.len() >= 3, "a quorum has told E of x");

    (group.node(A).process, group.node(A).disk) = (memory, disk);
    group.connect(&[A, E]);
    assert_eq!(group.propose(A, "y"), index);
    group.release();
    group.run(10);
    let last = group.raft(E);
    assert_eq!((last.last_index(), last.commit_index()), (index, index - 1));
}
