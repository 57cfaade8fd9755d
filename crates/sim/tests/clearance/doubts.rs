//! Which reports hold a committee's approvals once an upgrade or a salvage has hidden their proposals.

use super::*;
use reply::Revocation::Unfinished;

const LOCK: Safeguards =
    Safeguards { rotation_delay_ms: 20_000, veto_threshold: 2, recovery: None };

impl Story {
    fn locked(first_level: fleet::Level) -> Self {
        let mut story = Self::of(Scenario { first_level, ..Scenario::calm(9, 3, 1) });
        story.rotate(0, |it| it.safeguards = Some(LOCK));
        story
    }

    fn after_the_upgrade(&mut self) -> Option<reply::Revocation> {
        let script = &mut self.script;
        script.world.migrate();
        script.world.sleep(5000);
        script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
        script.world.sleep(5000);
        script.view(0).revocation
    }

    fn after_a_salvage(&mut self) -> Option<reply::Revocation> {
        let script = &mut self.script;
        let shard = script.replicas(0);
        script.cut_power(&shard);
        shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
        script.start(&shard);
        script.world.sleep(30_000);
        script.view(shard[0]).revocation
    }

    fn after_waiting_out(&mut self, last: Request) -> Option<reply::Revocation> {
        self.script.insist(0, last).unwrap();
        self.script.world.sleep(2 * LOCK.rotation_delay_ms);
        let view = self.script.view(0);
        assert_eq!(view.epoch.number(), self.script.epoch.number() + 1);
        self.script.epoch = view.epoch;
        view.revocation
    }
}

#[test]
fn a_revocation_that_one_member_backed_holds_nothing_after_an_upgrade_or_a_salvage() {
    let mut story = Story::locked(quorate_sim::LEVEL_OF_OLD_DATA);
    story.prepare_edit(0, revoke_thief);
    assert_eq!(story.after_the_upgrade(), None);
    story.decide(1, 1);
    assert_eq!(story.after_a_salvage(), None);
}

#[test]
fn a_hold_outlasts_a_higher_threshold_and_then_the_shards_disks() {
    let mut story = Story::locked(fleet::LEVEL);
    let mut stricter = story.script.epoch.config().clone();
    stricter.rotation_threshold = 3;
    for last in [story.prepare(0, stricter, &[1, 2, THIEF]), story.prepare_edit(0, revoke_thief)] {
        story.script.insist(0, last).unwrap();
        story.script.world.sleep(15_000);
    }
    assert_eq!(story.script.view(0).epoch.config().rotation_threshold, 3);
    assert_eq!(story.after_a_salvage(), Some(Unfinished));
}

#[test]
fn the_upgrade_holds_for_a_quorum_of_which_a_member_has_since_left() {
    let mut story = Story::locked(quorate_sim::LEVEL_OF_OLD_DATA);
    let mut rival = story.script.epoch.config().clone();
    rival.members = [1, THIEF, 4].map(|who| operator(who).1).into();
    for last in [story.prepare(0, rival, &[1, 2, 4]), story.prepare_edit(0, revoke_thief)] {
        story.script.insist(0, last).unwrap();
        story.script.world.sleep(15_000);
    }
    assert!(!story.script.view(0).epoch.holds(&operator(2).1.key));
    assert_eq!(story.after_the_upgrade(), Some(Unfinished));
}

/// Five of six can rotate. Returns the fifth approval of the thief's revocation, unsent.
fn backed_by_four() -> (Story, Request) {
    let (mut story, all) = (Story::new(9, 10_000_000), [1, 2, THIEF, 4, 5, 6]);
    let seated = Config::new(all.map(|who| operator(who).1).into(), 1);
    let mut next = Config { rotation_threshold: 5, safeguards: Some(LOCK), ..seated };
    let last = story.prepare(0, next.clone(), &all);
    story.script.execute(0, last);
    revoke_thief(&mut next);
    let last = story.prepare(0, next, &[1, 2, 4, 5, 6]);
    (story, last)
}

#[test]
fn a_salvage_holds_for_a_quorum_that_is_larger_than_its_reports_show() {
    let (mut story, last) = backed_by_four();
    story.script.insist(0, last).unwrap();
    assert_eq!(story.after_a_salvage(), Some(Unfinished));
}

#[test]
#[should_panic(expected = "open bug M111: ")]
fn but_not_for_four_who_were_no_quorum() {
    assert!(backed_by_four().0.after_a_salvage().is_none(), "open bug M111: it is held");
}

#[test]
fn a_salvage_holds_for_the_keys_that_no_report_names_until_the_loss_is_pardoned() {
    let revoke = |count| {
        move |it: &mut Config| {
            let former = |nth: usize| quorate_crypto::Hash::of(&nth.to_le_bytes()).0;
            let keys =
                (0..).filter_map(|nth| quorate_crypto::PublicKey::from_bytes(&former(nth)).ok());
            // The first in this order get the places.
            let keys =
                std::collections::BTreeSet::from_iter(keys.take(MAX_REPORTS_OF_STRANGERS + 1));
            keys.into_iter().take(count).for_each(|key| it.revoke(key));
        }
    };
    let mut story = Story::locked(fleet::LEVEL);
    let last = story.prepare_edit(0, revoke(MAX_REPORTS_OF_STRANGERS + 1));
    story.script.insist(0, last).unwrap();
    assert_eq!(story.after_a_salvage(), Some(Unfinished));
    let last = story.prepare_edit(0, revoke(MAX_REPORTS_OF_STRANGERS));
    assert_eq!(story.after_waiting_out(last), Some(Unfinished));
    assert_eq!(story.after_a_salvage(), Some(Unfinished));
    let last = story.prepare_pardon(Suspect::LOST);
    assert_eq!(story.after_waiting_out(last), None);
    assert_eq!(story.after_a_salvage(), None);
}

#[test]
#[should_panic(expected = "open bug M96: ")]
fn the_upgrade_holds_for_a_revocation_that_a_rival_cut_short_by_dropping_the_safeguards() {
    let mut story = Story::locked(quorate_sim::LEVEL_OF_OLD_DATA);
    let rival = story.prepare_edit(0, |it| it.safeguards = None);
    for last in [rival, story.prepare_edit(0, revoke_thief)] {
        story.script.insist(0, last).unwrap();
        story.script.world.sleep(15_000);
    }
    assert_eq!(story.script.view(0).epoch.config().safeguards, None);
    assert!(story.after_the_upgrade().is_some(), "open bug M96: nothing is held");
}
