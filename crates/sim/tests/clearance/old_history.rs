//! What level 8 holds for the revocations of release 0.8.0, once its shards have searched their history.

use super::doubts::{LOCK, backed_by_four};
use super::*;
use quorate_sim::{LEVEL_OF_OLD_DATA, Lane};
use reply::Revocation::{Unfinished, Unknown};

impl Story {
    /// Raises the level by one as an operator does, node by node, so that no shard begins a generation.
    pub(super) fn order_upgrade_in_turn(&mut self, from: fleet::Level) {
        let script = &mut self.script;
        script.world.scenario.first_level = from;
        for node in script.world.ids() {
            script.cut_power(&[node]);
            script.world.machine(node).has_next_release = true;
            script.start(&[node]);
            script.world.sleep(3000);
        }
        let level = script.world.scenario.newest_level(true).into();
        script.order(0, fleet::Order::RaiseLevel { level }).unwrap();
    }

    /// Returns what holds the committee afterwards.
    fn upgrade_in_turn(&mut self, from: fleet::Level) -> Option<reply::Revocation> {
        self.order_upgrade_in_turn(from);
        self.script.world.sleep(10_000);
        self.script.view(0).revocation
    }

    /// A rival drops the safeguards while the thief's revocation waits, so level 7 sees no cause to hold.
    fn cut_short_by_a_rival(scenario: Scenario) -> Self {
        let mut story = Self::of(Scenario { first_level: LEVEL_OF_OLD_DATA, ..scenario });
        story.rotate(0, |it| it.safeguards = Some(LOCK));
        let rival = story.prepare_edit(0, |it| it.safeguards = None);
        for last in [rival, story.prepare_edit(0, revoke_thief)] {
            story.script.insist(0, last).unwrap();
            story.script.world.sleep(15_000);
        }
        story.script.epoch = story.script.view(0).epoch;
        assert_eq!(story.script.epoch.config().safeguards, None);
        story
    }

    fn pardon_the_thief(&mut self) {
        let last = self.prepare_pardon(operator(THIEF).1.key.into());
        self.script.execute(0, last);
    }
}

#[test]
fn a_revocation_that_a_rival_cut_short_is_found_in_memory_or_in_the_archive() {
    for checkpoint_ms in [1000, u32::MAX.into()] {
        let mut scenario = Scenario::calm(9, 3, 1);
        scenario.tuning.checkpoint_ms = checkpoint_ms;
        let mut story = Story::cut_short_by_a_rival(scenario);
        let loot = story.decide(THIEF, THIEF);
        assert_eq!(story.after_the_migration(), None);
        story.upgrade();
        assert_eq!(story.script.view(0).revocation, Some(Unfinished), "M96");
        assert_eq!(story.tally(loot.read()).clearance, Some(Frozen));
        assert_eq!(story.after_a_salvage(), Some(Unfinished));
        story.pardon_the_thief();
        assert_eq!(story.script.view(0).revocation, None);
    }
}

#[test]
fn the_search_reaches_every_committee_past_a_long_chain_and_a_long_history() {
    let mut scenario = Scenario::calm(9, 3, 1);
    scenario.tuning.checkpoint_ms = 1000;
    let mut story = Story::of(Scenario { first_level: LEVEL_OF_OLD_DATA, ..scenario });
    (0..70).for_each(|_| story.rotate(0, |_| {}));
    (0..1100).for_each(|_| _ = story.decide(1, 1));
    let mut names = Vec::new();
    for name in [None, Some("second"), Some("third")] {
        if let Some(name) = name {
            story.found(name.parse().unwrap());
        }
        story.rotate(0, |it| it.safeguards = Some(LOCK));
        let rival = story.prepare_edit(0, |it| it.safeguards = None);
        for last in [rival, story.prepare_edit(0, revoke_thief)] {
            story.script.insist(0, last).unwrap();
            story.script.world.sleep(15_000);
        }
        names.push(story.script.name);
    }
    assert_eq!(story.after_the_migration(), None);
    story.upgrade();
    for name in names {
        story.script.name = name;
        assert_eq!(story.script.view(0).revocation, Some(Unfinished), "{name}");
    }
}

#[test]
fn it_is_held_too_if_the_shard_has_lost_its_disks_at_level_6_or_7() {
    for is_migrated_first in [false, true] {
        let mut story = Story::cut_short_by_a_rival(Scenario::calm(9, 3, 1));
        is_migrated_first.then(|| story.after_the_migration());
        assert_eq!(story.after_a_salvage(), None);
        (!is_migrated_first).then(|| story.after_the_migration());
        story.upgrade();
        assert_eq!(story.script.view(0).revocation, Some(Unfinished), "M96");
        story.pardon_the_thief();
        assert_eq!(story.after_a_salvage(), None);
    }
}

#[test]
fn but_not_for_lone_proposers_whom_level_7_has_seen_since_its_loss() {
    let mut story = Story::locked(7);
    story.after_a_salvage();
    for who in [1, 2] {
        let lone = story.own_revocation_by(who);
        story.script.insist(0, lone).unwrap();
    }
    let last = story.prepare_edit(0, |it| it.safeguards = None);
    story.after_waiting_out(last);
    story.upgrade();
    assert_eq!(story.script.view(0).revocation, None);
}

#[test]
fn but_not_for_a_reporter_who_was_a_quorum_only_before_the_report() {
    let mut story =
        Story::of(Scenario { first_level: LEVEL_OF_OLD_DATA, ..Scenario::calm(9, 3, 1) });
    story.rotate(0, |it| {
        (it.members[0].weight, it.rotation_threshold, it.safeguards) = (3, 3, Some(LOCK));
    });
    let last = story.prepare_edit(0, |it| (it.members[0].weight, it.rotation_threshold) = (1, 2));
    story.after_waiting_out(last);
    let lone = story.own_revocation_by(1);
    story.script.insist(0, lone).unwrap();
    let last = story.prepare_edit(0, |it| it.safeguards = None);
    story.after_waiting_out(last);
    assert_eq!(story.after_the_migration(), None);
    story.upgrade();
    assert_eq!(story.script.view(0).revocation, None);
}

impl Story {
    /// Each stretch of the search takes three seconds.
    fn begin_a_slow_search(&mut self) {
        assert_eq!(self.after_the_migration(), None);
        for node in self.script.world.ids() {
            self.script.world.machine(node).slow_lanes_ms.insert(Lane::Backlog, 3000);
        }
        self.order_upgrade_in_turn(7);
        self.script.world.sleep(1500);
        assert_eq!(self.script.view(0).revocation, Some(Unknown), "M96");
    }

    fn first_known_hold(&mut self) -> Option<reply::Revocation> {
        let next = |_| {
            self.script.world.sleep(20);
            self.script.view(0).revocation
        };
        (0..1000).map(next).find(|it| *it != Some(Unknown)).expect("the search ends")
    }
}

#[test]
fn a_committee_that_is_asked_for_is_searched_before_the_others() {
    let mut story = Story::cut_short_by_a_rival(Scenario::calm(9, 3, 1));
    let names = ["z1", "z2", "z3"].map(|it| it.parse().unwrap());
    for name in names {
        story.found(name);
        story.rotate(0, |_| {});
        story.prepare_edit(0, revoke_thief);
    }
    story.begin_a_slow_search();
    assert_eq!(story.first_known_hold(), None);
    story.script.name = names[0];
    assert_eq!(story.script.view(0).revocation, Some(Unknown));
}

#[test]
fn until_the_search_is_over_neither_the_shard_nor_the_witnesses_clear_the_committee() {
    let mut story = Story::cut_short_by_a_rival(Scenario::calm(9, 3, 1));
    let loot = story.decide(THIEF, THIEF);
    story.begin_a_slow_search();
    assert_eq!(story.tally(loot.read()).clearance, Some(Frozen));
    assert_eq!(story.first_known_hold(), Some(Unfinished));

    let mut story = Story::cut_short_by_a_rival(Scenario::calm(9, 3, 1));
    story.begin_a_slow_search();
    let shard = story.script.replicas(0);
    story.script.cut_power(&shard);
    let witness = story.script.others(&shard)[0];
    assert_eq!(story.script.view(witness).revocation, Some(Unknown));
    shard.iter().for_each(|node| story.script.world.machine(*node).disk.wipe());
    story.script.start(&shard);
    story.script.world.sleep(30_000);
    assert_eq!(story.script.view(0).revocation, Some(Unfinished));
}

#[test]
fn but_nothing_is_held_if_some_later_pardon_has_named_its_key() {
    let mut story = Story::cut_short_by_a_rival(Scenario::calm(9, 3, 1));
    story.pardon_the_thief();
    let last = story.prepare_pardon(operator(2).1.key.into());
    story.script.execute(0, last);
    assert_eq!(story.after_the_migration(), None);
    story.upgrade();
    assert_eq!(story.script.view(0).revocation, None);
}

#[test]
fn a_guess_is_dropped_if_the_whole_history_shows_no_quorum() {
    for has_quorum in [false, true] {
        let (mut story, fifth) = backed_by_four(Scenario::calm(9, 3, 1), LEVEL_OF_OLD_DATA);
        has_quorum.then(|| story.script.insist(0, fifth.clone()).unwrap());
        story.veto(&fifth);
        assert_eq!(story.upgrade_in_turn(LEVEL_OF_OLD_DATA), Some(Unfinished));
        let expected = has_quorum.then_some(Unfinished);
        assert_eq!(story.upgrade_in_turn(7), expected, "M111");
        assert_eq!(story.after_a_salvage(), expected);
    }
}

#[test]
fn a_key_that_left_stays_held_only_if_it_was_reported_before_it_left() {
    for is_reported_first in [false, true] {
        let mut story = Story::locked(LEVEL_OF_OLD_DATA);
        let report = Report::sign(&story.script.epoch, operator(THIEF).1.key, operator(1).0);
        let report = Request::Report(report.into());
        is_reported_first.then(|| story.script.insist(0, report.clone()).unwrap());
        let last = story.prepare_edit(0, remove_thief);
        story.after_waiting_out(last);
        story.script.insist(0, report).unwrap();
        assert_eq!(story.upgrade_in_turn(LEVEL_OF_OLD_DATA), Some(Unfinished));
        assert_eq!(story.upgrade_in_turn(7), is_reported_first.then_some(Unfinished));
    }
}

/// How the fifth approval can leave no trace.
#[derive(Debug, Clone, Copy)]
enum Erasure {
    /// The shard's disks are put back to before it, while the fleet is stopped for its migration.
    Rollback,
    /// The shard's disks are lost at level 7.
    Wipe,
    Retention,
}

/// These are the first two executions of "Revocations from before level 7" in `docs/promises.md`.
#[test]
fn where_the_history_is_gone_four_approvers_leave_what_five_do_so_both_are_held() {
    for erasure in [Erasure::Rollback, Erasure::Wipe, Erasure::Retention] {
        let [of_four, of_five] = [false, true].map(|has_quorum| {
            let mut scenario = Scenario::calm(9, 3, 1);
            scenario.tuning.checkpoint_ms = 1000;
            scenario.retention_ms = matches!(erasure, Erasure::Retention).then_some(8000);
            let (mut story, fifth) = backed_by_four(scenario, LEVEL_OF_OLD_DATA);
            let shard = story.script.replicas(0);
            let copy = |node: &NodeId| story.script.world.machine(*node).disk.snapshot();
            let copies = Vec::from_iter(shard.iter().map(copy));
            has_quorum.then(|| story.script.insist(0, fifth.clone()).unwrap());
            match erasure {
                Erasure::Rollback => {
                    story.script.cut_power(&shard);
                    for (node, copy) in shard.iter().zip(&copies) {
                        story.script.world.machine(*node).disk.restore(copy);
                    }
                    story.after_the_migration();
                }
                Erasure::Wipe => {
                    story.after_the_migration();
                    story.after_a_salvage();
                }
                Erasure::Retention => {
                    story.veto(&fifth);
                    story.script.world.sleep(900_000);
                    story.upgrade_in_turn(LEVEL_OF_OLD_DATA);
                }
            }
            assert_eq!(story.upgrade_in_turn(7), Some(Unfinished), "{erasure:?} {has_quorum}");
            story.what_is_left()
        });
        assert_eq!(of_four, of_five, "{erasure:?}");
    }
}

/// These are the other two.
#[test]
fn and_two_lone_proposers_leave_what_a_quorum_does_so_both_are_held_though_the_safeguards_are_gone()
{
    let [of_loners, of_quorum] = [false, true].map(|has_quorum| {
        let mut scenario = Scenario { retention_ms: Some(8000), ..Scenario::calm(9, 3, 1) };
        scenario.tuning.checkpoint_ms = 1000;
        let mut story = Story::of(Scenario { first_level: LEVEL_OF_OLD_DATA, ..scenario });
        story.rotate(0, |it| it.safeguards = Some(LOCK));
        let rival = story.prepare_edit(0, |it| it.safeguards = None);
        story.script.insist(0, rival).unwrap();
        story.script.world.sleep(15_000);
        let second_approval = story.prepare_edit(0, revoke_thief);
        let request = if has_quorum { second_approval } else { story.own_revocation_by(2) };
        story.script.insist(0, request).unwrap();
        story.script.world.sleep(900_000);
        story.script.epoch = story.script.view(0).epoch;
        assert_eq!(story.upgrade_in_turn(LEVEL_OF_OLD_DATA), None);
        assert_eq!(story.upgrade_in_turn(7), Some(Unfinished), "M96");
        story.what_is_left()
    });
    assert_eq!(of_quorum.0[0].implied_by.len(), 2);
    assert_eq!(of_loners, of_quorum);
}

impl Story {
    /// That member's own proposal to revoke the thief.
    fn own_revocation_by(&mut self, who: usize) -> Request {
        let mut next = self.script.epoch.config().clone();
        revoke_thief(&mut next);
        let (next, key) = (self.script.epoch.successor(next).unwrap().into(), operator(who).0);
        let proposal = Proposal { next, proposer: key.public_key(), terms: self.terms(0) };
        Request::Propose(proposal.sign(key).into())
    }

    fn vote_on(&mut self, vote: &Request, choice: Choice, who: usize) {
        let Request::Vote(Vote { id, .. }) = vote else { panic!("it is no vote") };
        let vote = Vote::sign(Subject::Proposal, &self.script.epoch, *id, choice, operator(who).0);
        self.script.insist(0, Request::Vote(vote)).unwrap();
    }

    /// Ends the proposal that `vote` is for.
    fn veto(&mut self, vote: &Request) {
        [1, 2].into_iter().for_each(|who| self.vote_on(vote, Choice::Veto, who));
    }

    /// Goes on with a new committee of the same three members.
    fn found(&mut self, name: Name) {
        let config = Config::new([1, 2, THIEF].map(|who| operator(who).1).into(), 1);
        let epoch = self.script.first_epoch(0, name, config);
        let founders = [1, 2, THIEF].map(|who| operator(who).0);
        let founding = Link::found(epoch.clone(), founders);
        self.script.insist(0, Request::Found(founding.into())).unwrap();
        (self.script.name, self.script.epoch) = (name, epoch.into());
    }

    /// Who has reported which key, and how many approvals each proposal in the history has that did not execute.
    fn what_is_left(&mut self) -> (Vec<ReportedKey>, Vec<Weight>) {
        let committee = self.script.name;
        let Ok(Reply::Reports(reports)) = self.script.insist(0, Request::Reports { committee })
        else {
            panic!("no reports")
        };
        let read = Request::History { committee, after: None, limit: 100 };
        let Ok(Reply::Items(history)) = self.script.insist(0, read) else { panic!("no history") };
        let in_vain = history.proposals.iter().filter(|it| it.outcome != Outcome::Executed);
        (reports.keys, in_vain.map(|it| it.tally.old_weight).collect())
    }
}
