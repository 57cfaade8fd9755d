//! Which reports hold a committee's approvals once an upgrade or a salvage has hidden their proposals.

use super::*;
use reply::Revocation::Unfinished;

pub(super) const LOCK: Safeguards =
    Safeguards { rotation_delay_ms: 20_000, veto_threshold: 2, recovery: None };

impl Story {
    pub(super) fn locked(first_level: fleet::Level) -> Self {
        let mut story = Self::of(Scenario { first_level, ..Scenario::calm(9, 3, 1) });
        story.rotate(0, |it| it.safeguards = Some(LOCK));
        story
    }

    pub(super) fn after_the_migration(&mut self) -> Option<reply::Revocation> {
        self.script.world.migrate();
        self.script.world.sleep(5000);
        self.script.view(0).revocation
    }

    fn after_the_upgrade(&mut self) -> Option<reply::Revocation> {
        self.after_the_migration();
        let script = &mut self.script;
        script.order(0, fleet::Order::RaiseLevel { level: fleet::LEVEL.into() }).unwrap();
        script.world.sleep(5000);
        script.view(0).revocation
    }

    pub(super) fn after_a_salvage(&mut self) -> Option<reply::Revocation> {
        let script = &mut self.script;
        let shard = script.replicas(0);
        script.cut_power(&shard);
        shard.iter().for_each(|node| script.world.machine(*node).disk.wipe());
        script.start(&shard);
        script.world.sleep(30_000);
        script.view(shard[0]).revocation
    }

    pub(super) fn after_waiting_out(&mut self, last: Request) -> Option<reply::Revocation> {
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
pub(super) fn backed_by_four(scenario: Scenario, first_level: fleet::Level) -> (Story, Request) {
    let mut story = Story::of(Scenario { first_level, ..scenario });
    let all = [1, 2, THIEF, 4, 5, 6];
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
    for level in [7, fleet::LEVEL] {
        let (mut story, last) = backed_by_four(Scenario::calm(9, 3, 1), level);
        story.script.insist(0, last).unwrap();
        assert_eq!(story.after_a_salvage(), Some(Unfinished));
    }
}

#[test]
fn but_not_for_four_who_were_no_quorum() {
    assert_eq!(backed_by_four(Scenario::calm(9, 3, 1), fleet::LEVEL).0.after_a_salvage(), None);
}

/// In their order, in which the first get the places for reports.
pub(super) fn strangers(count: usize) -> Vec<quorate_crypto::PublicKey> {
    let former = |nth: usize| quorate_crypto::Hash::of(&nth.to_le_bytes()).0;
    let keys = (0..).filter_map(|nth| quorate_crypto::PublicKey::from_bytes(&former(nth)).ok());
    std::collections::BTreeSet::from_iter(keys.take(count)).into_iter().collect()
}

#[test]
fn a_key_that_no_report_names_is_held_until_it_is_pardoned_or_at_level_7_until_the_loss_is() {
    let keys = strangers(MAX_REPORTS_OF_STRANGERS + 1);
    for (level, last_subject) in [(7, Suspect::LOST), (8, keys[MAX_REPORTS_OF_STRANGERS].into())] {
        let mut story = Story::locked(level);
        let last = story.prepare_edit(0, |it| it.revoked.extend(&keys));
        story.script.insist(0, last).unwrap();
        assert_eq!(story.after_a_salvage(), Some(Unfinished));
        let last = story.prepare_edit(0, |it| it.revoked.extend(&keys[..MAX_REPORTS_OF_STRANGERS]));
        assert_eq!(story.after_waiting_out(last), Some(Unfinished));
        assert_eq!(story.after_a_salvage(), Some(Unfinished));
        let read = Request::Reports { committee: story.script.name };
        let Ok(Reply::Reports(reports)) = story.script.insist(0, read) else {
            panic!("no reports")
        };
        assert_eq!(Vec::from_iter(reports.keys.iter().map(|it| it.key)), [last_subject]);
        let last = story.prepare_pardon(last_subject);
        assert_eq!(story.after_waiting_out(last), None);
        assert_eq!(story.after_a_salvage(), None);
    }
}

#[test]
fn past_a_thousand_held_keys_the_loss_stands_for_the_rest() {
    let mut story = Story::locked(fleet::LEVEL);
    let keys = strangers(MAX_REVOKED + 1);
    for part in keys.chunks(MAX_REVOKED / 2) {
        let last = story.prepare_edit(0, |it| it.revoked.extend(part));
        story.script.insist(0, last).unwrap();
        assert_eq!(story.after_a_salvage(), Some(Unfinished));
    }
    let nonce = Nonce(story.nonces.to_be_bytes());
    let pardon = Pardon::after(
        &story.script.epoch,
        keys[..MAX_PARDONED].iter().map(|it| (*it).into()),
        nonce,
    );
    let last = story.prepare_edit(0, |it| it.pardon = pardon);
    assert_eq!(story.after_waiting_out(last), Some(Unfinished));
    assert_eq!(story.after_a_salvage(), Some(Unfinished));
    let pardon =
        Pardon::after(&story.script.epoch, [Suspect::LOST, keys[MAX_REVOKED].into()], Nonce::ZERO);
    let last = story.prepare_edit(0, |it| it.pardon = pardon);
    assert_eq!(story.after_waiting_out(last), None);
}

/// The witnesses read only so many records of holds, although a revocation has ended them all.
#[test]
#[should_panic(expected = "open bug K103")]
fn the_witnesses_clear_a_committee_that_has_revoked_many_keys_under_a_lock() {
    let mut story = Story::locked(fleet::LEVEL);
    let last = story.prepare_edit(0, |it| strangers(65).into_iter().for_each(|key| it.revoke(key)));
    assert_eq!(story.after_waiting_out(last), None);
    let shard = story.script.replicas(0);
    story.script.cut_power(&shard);
    let said = story.script.view(story.script.others(&shard)[0]).revocation;
    assert!(said.is_none(), "open bug K103: they say {said:?}");
}
