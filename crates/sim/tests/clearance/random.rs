//! Random stories of one committee, judged by a model that knows which quorums there were.
//!
//! Each seed draws reports, revocations, removals and pardons, between power cuts, salvages, rollbacks and
//! restores. At level 8, the shard and the witnesses must both give just the model's answer. Level 7 runs the
//! same story, and must give it too, except that after a loss it may hold for nothing.

use super::*;
use quorate_crypto::PublicKey;
use quorate_sim::LEVEL_OF_OLD_DATA;
use rand::{Rng, SeedableRng, seq::IteratorRandom};
use reply::Revocation::{self, Lost, Unfinished, Unknown};
use std::collections::BTreeSet;
use std::ops::Range;

/// Only these operators are accused. Operators 1 and 2 outweigh them all, and both must approve a rotation.
const ACCUSED: Range<usize> = 3..9;
const DELAY_MS: u64 = 4000;
const STEPS: usize = 24;

/// What has happened to the committee, as far as its ledger should tell.
#[derive(Clone, Default)]
struct Model {
    reported: BTreeSet<PublicKey>,
    held: BTreeSet<PublicKey>,
    is_lost: bool,
    /// A shard at level 7 has lost data since the last pardon of everything, and so has had to guess.
    is_guessed: bool,
    /// Those of the held keys whose revocation a quorum has approved.
    accused: BTreeSet<PublicKey>,
    /// Whether a key has been reported since the last pardon, and whether the shard has restarted since that.
    has_had_reports: bool,
    has_restarted: bool,
}

impl Model {
    fn expected(&self) -> Option<Revocation> {
        if self.is_lost { Some(Lost) } else { (!self.held.is_empty()).then_some(Unfinished) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Report,
    BackAlone,
    Revoke,
    Remove,
    Pardon,
    Drill,
    PowerCut,
    Salvage,
    CopyDisks,
    RollBack,
    BackUp,
    Restore,
    Upgrade,
}

struct Run {
    story: Story,
    rng: rand::rngs::StdRng,
    model: Model,
    level: fleet::Level,
    copies: Vec<(NodeId, quorate_store::SimImage)>,
    backup: Option<(Backup, Model)>,
    /// For the message of a failure.
    told: String,
    needless_holds: usize,
    /// No fault ends a revocation.
    is_calm: bool,
}

impl Run {
    fn new(seed: u64, level: fleet::Level) -> Self {
        let mut story = Story::of(Scenario { first_level: level, ..Scenario::calm(9, 3, 1) });
        let all = Vec::from_iter(1..ACCUSED.end);
        let member =
            |who: &usize| Member { weight: if *who <= 2 { 7 } else { 1 }, ..operator(*who).1 };
        let lock = Safeguards { rotation_delay_ms: DELAY_MS, veto_threshold: 7, recovery: None };
        let seated = Config::new(all.iter().map(member).collect(), 1);
        let next = Config { rotation_threshold: 14, safeguards: Some(lock), ..seated };
        let last = story.prepare(0, next, &all);
        story.script.execute(0, last);
        let (rng, told) =
            (SeedableRng::seed_from_u64(seed), format!("seed {seed} from level {level}:"));
        Self {
            story,
            rng,
            model: Model::default(),
            level,
            copies: Vec::new(),
            backup: None,
            told,
            needless_holds: 0,
            is_calm: false,
        }
    }

    fn play(mut self, may_upgrade: bool) -> usize {
        use Step::*;
        let steps = [
            Report, BackAlone, Revoke, Revoke, Remove, Pardon, Pardon, Pardon, Drill, PowerCut,
            Salvage, Salvage, CopyDisks, RollBack, BackUp, Restore, Upgrade,
        ];
        for _ in 0..STEPS {
            let step = steps[self.rng.random_range(0..steps.len())];
            if step != Upgrade || may_upgrade {
                self.take(step);
                self.check();
            }
        }
        self.needless_holds
    }

    /// A story under release 0.8.0, and both upgrades, the second of which a fault may interrupt.
    /// Returns whether level 7 held the committee, and whether level 8 does.
    fn play_from_level_6(mut self) -> [bool; 2] {
        use Step::*;
        self.is_calm = self.rng.random();
        let steps = [Report, BackAlone, Revoke, Revoke, Remove, Remove, Pardon, Drill];
        let faults = [PowerCut, Salvage, CopyDisks, RollBack];
        let steps = [&steps[..], if self.is_calm { &[] } else { &faults }].concat();
        for _ in 0..self.rng.random_range(1..7) {
            let step = steps[self.rng.random_range(0..steps.len())];
            self.take(step);
        }
        // Level 7 holds a committee that has rotated for any report of a key without a seat.
        let stray = super::doubts::strangers(1)[0];
        if self.rng.random() {
            self.take(Drill);
            let live = self.story.script.epoch.clone();
            self.send(Request::Report(
                quorate_protocol::Report::sign(&live, stray, operator(2).0).into(),
            ));
            self.model.has_had_reports = true;
        }
        let is_unlocked = self.rng.random_bool(0.4);
        if is_unlocked {
            self.rotate(Config { safeguards: None, ..self.story.script.epoch.config().clone() });
        }
        if self.is_calm {
            self.story.order_upgrade_in_turn(LEVEL_OF_OLD_DATA);
        } else {
            self.story.script.world.migrate();
            self.model.has_restarted |= self.model.has_had_reports;
        }
        self.story.script.world.sleep(5000);
        let was_held = self.story.script.view(0).revocation.is_some();

        self.story.order_upgrade_in_turn(7);
        self.story.script.world.sleep(self.rng.random_range(0..400));
        let faults = [PowerCut, Salvage, RollBack, Restore];
        if !self.is_calm || self.rng.random_bool(0.25) {
            let fault = faults[self.rng.random_range(0..faults.len())];
            self.suffer(fault);
        }
        self.story.script.world.sleep(10_000);

        let (shown, model) = (self.story.script.view(0).revocation, &self.model);
        let must_hold = match is_unlocked {
            true => !model.accused.is_empty(),
            false => !model.held.is_empty(),
        };
        let may_hold = !model.held.is_empty() || model.is_lost || model.has_restarted;
        let told = format!("{} (unlocked: {is_unlocked})", self.told);
        assert!(shown.is_some() || !must_hold && !model.is_lost, "{told}: nothing is held");
        assert!(shown.is_none() || may_hold, "{told}: it is held for nothing");
        self.suffer(Salvage);
        assert_eq!(self.story.script.view(0).revocation, shown, "{told}");
        [was_held, shown.is_some()]
    }

    fn take(&mut self, step: Step) {
        self.told += &format!(" {step:?}");
        let live = self.story.script.epoch.clone();
        let unrevoked = ACCUSED.map(|who| operator(who).1.key).filter(|it| !live.has_revoked(it));
        let (all, key) = (Vec::from_iter(unrevoked.clone()), unrevoked.choose(&mut self.rng));
        let without = |key: PublicKey, revokes: bool| {
            let mut next = live.config().clone();
            next.members.retain(|it| it.key != key);
            revokes.then(|| next.revoke(key));
            next
        };
        match (step, key) {
            (Step::Report | Step::BackAlone | Step::Revoke | Step::Remove, None) => {}
            (Step::Report, Some(key)) => {
                self.send(Request::Report(Report::sign(&live, key, operator(2).0).into()));
                self.model.reported.insert(key);
            }
            (Step::BackAlone, Some(key)) => {
                let last = self.story.prepare(0, without(key, true), &[1, 2]);
                self.send(instead(&live, &last, Choice::Withdraw));
                self.model.reported.insert(key);
            }
            (Step::Revoke, Some(key)) => self.revoke(key, without(key, true)),
            (Step::Remove, Some(key)) => {
                self.rotate(without(key, false));
                self.model.held.extend(
                    Some(key).filter(|it| live.holds(it) && self.model.reported.contains(it)),
                );
            }
            (Step::Pardon, _) => {
                let pardons_loss = all.is_empty() || self.rng.random_bool(0.6);
                let keys =
                    all.into_iter().map(Suspect::Key).chain(pardons_loss.then_some(Suspect::LOST));
                let pardon = Pardon::after(&live, keys, Nonce(self.story.nonces.to_be_bytes()));
                self.rotate(Config { pardon, ..live.config().clone() });
                let Model { is_lost, is_guessed, .. } = self.model;
                let (is_lost, is_guessed) = (is_lost && !pardons_loss, is_guessed && !pardons_loss);
                self.model = Model { is_lost, is_guessed, ..Model::default() };
            }
            (Step::Drill, _) => self.rotate(live.config().clone()),
            (Step::Upgrade, _) => self.upgrade(),
            (fault, _) => self.suffer(fault),
        }
        self.model.has_had_reports |= !self.model.reported.is_empty();
    }

    /// The quorum approves. The proposal then executes, is vetoed, or is ended by a fault.
    fn revoke(&mut self, key: PublicKey, next: Config) {
        let last = self.story.prepare(0, next, &[1, 2]);
        if self.rng.random() {
            self.suffer(Step::CopyDisks);
        }
        self.send(last.clone());
        self.model.reported.insert(key);
        self.model.held.insert(key);
        self.model.accused.insert(key);
        self.model.has_had_reports = true;
        match self.rng.random_range(0..if self.is_calm { 2 } else { 5 }) {
            0 => {
                self.wait_for_the_next_epoch();
                self.model.reported.remove(&key);
                self.model.held.remove(&key);
                self.model.accused.remove(&key);
            }
            1 => self.send(instead(&self.story.script.epoch, &last, Choice::Veto)),
            2 => self.suffer(Step::PowerCut),
            3 if !self.copies.is_empty() => self.suffer(Step::RollBack),
            _ => self.suffer(Step::Salvage),
        }
    }

    fn suffer(&mut self, fault: Step) {
        self.told += &format!(" ({fault:?})");
        let script = &mut self.story.script;
        let (shard, all) = (script.replicas(0), Vec::from_iter(0..9));
        match fault {
            Step::CopyDisks => {
                self.copies = shard
                    .iter()
                    .map(|it| (*it, script.world.machine(*it).disk.snapshot()))
                    .collect();
                return;
            }
            Step::BackUp => {
                self.backup =
                    Some((Backup::take(&mut script.world, 0).unwrap(), self.model.clone()));
                return;
            }
            Step::PowerCut => script.cut_power(&all),
            Step::Salvage => {
                script.cut_power(&shard);
                shard.iter().for_each(|it| script.world.machine(*it).disk.wipe());
            }
            Step::RollBack => {
                script.cut_power(&shard);
                self.copies
                    .iter()
                    .for_each(|(node, it)| script.world.machine(*node).disk.restore(it));
            }
            _ => return self.restore(),
        }
        self.model.has_restarted |= self.model.has_had_reports;
        self.model.is_guessed |= self.level < 8 && fault != Step::PowerCut;
        script.start(if fault == Step::PowerCut { &all } else { &shard });
        script.world.sleep(15_000);
    }

    fn restore(&mut self) {
        if self.backup.is_none() {
            self.suffer(Step::BackUp);
        }
        let (backup, model) = self.backup.take().unwrap();
        let (script, all) = (&mut self.story.script, Vec::from_iter(0..9));
        let shard = script.replicas(0);
        script.cut_power(&all);
        script.world.drop_frames();
        all.iter().for_each(|it| script.world.machine(*it).disk.wipe());
        backup.restore(&mut script.world, &[]);
        script.world.draw_restore_id();
        script.start(&all);
        script.world.sleep(5000);
        self.copies.clear();
        self.model = Model { is_lost: true, ..model };
        script.epoch = script.view(0).epoch;
        assert_eq!(script.view(0).revocation, Some(Lost), "{}", self.told);
        if self.rng.random() {
            script.cut_power(&shard);
            let shown = script.view(script.others(&shard)[0]).revocation;
            assert!(shown.is_some(), "{}: the witnesses go by the backup", self.told);
            script.start(&shard);
        }
        script.order(0, fleet::Order::CloseProving {}).unwrap();
        script.world.sleep(5000);
    }

    fn upgrade(&mut self) {
        if self.level < fleet::LEVEL {
            self.story.upgrade();
            (self.level, self.backup) = (fleet::LEVEL, None);
        }
    }

    fn send(&mut self, request: Request) {
        let answer = self.story.script.insist(0, request);
        assert!(answer.is_ok(), "{}: {answer:?}", self.told);
    }

    fn rotate(&mut self, next: Config) {
        let last = self.story.prepare(0, next, &[1, 2]);
        self.send(last);
        self.wait_for_the_next_epoch();
    }

    fn wait_for_the_next_epoch(&mut self) {
        let script = &mut self.story.script;
        script.world.sleep(2 * DELAY_MS);
        let next = script.view(0).epoch;
        assert_eq!(next.number(), script.epoch.number() + 1, "{}", self.told);
        script.epoch = next;
    }

    /// Asks the shard, and now and then the witnesses while the shard is down.
    fn check(&mut self) {
        let (script, expected) = (&mut self.story.script, self.model.expected());
        let shown = script.view(0).revocation;
        let is_needless = self.model.is_guessed && shown.is_some() && expected.is_none();
        self.needless_holds += usize::from(is_needless);
        let may_differ = self.model.is_guessed && shown.is_some();
        assert!(shown == expected || may_differ, "{}: {shown:?}, not {expected:?}", self.told);
        if self.rng.random_bool(0.3) {
            let shard = script.replicas(0);
            script.cut_power(&shard);
            let witnessed = script.view(script.others(&shard)[0]).revocation;
            let may_not_know = self.level < 8 && witnessed == Some(Unknown);
            assert!(
                witnessed == shown || may_not_know,
                "{}: the witnesses say {witnessed:?}",
                self.told
            );
            script.start(&shard);
            script.world.sleep(5000);
        }
    }
}

/// The proposer's vote, on the proposal that `approval` is for.
fn instead(live: &Epoch, approval: &Request, choice: Choice) -> Request {
    let Request::Vote(Vote { id, .. }) = approval else { panic!("it is no vote") };
    Request::Vote(Vote::sign(Subject::Proposal, live, *id, choice, operator(1).0))
}

/// `HOLD_SEEDS` asks for more than the few that every run has time for.
fn seeds() -> Range<u64> {
    0..std::env::var("HOLD_SEEDS").map_or(10, |it| it.parse().unwrap())
}

#[test]
fn at_level_8_the_shard_and_the_witnesses_hold_for_just_what_a_quorum_did() {
    for seed in seeds() {
        assert_eq!(Run::new(seed, fleet::LEVEL).play(false), 0);
    }
}

#[test]
fn level_7_gives_the_same_answers_but_for_needless_holds_after_a_loss() {
    let needless = Vec::from_iter(seeds().map(|seed| Run::new(seed, 7).play(false)));
    println!("needless holds, by seed: {needless:?}");
    assert!(needless.iter().any(|it| *it > 0), "no story has made level 7 guess wrongly");
}

#[test]
fn the_upgrade_keeps_every_hold_and_adds_none() {
    seeds().for_each(|seed| _ = Run::new(seed, 7).play(true));
}

#[test]
fn the_search_adds_the_holds_that_an_old_history_shows_and_drops_those_that_it_refutes() {
    let seeds = 0..8 * seeds().end;
    let held = Vec::from_iter(seeds.map(|it| Run::new(it, LEVEL_OF_OLD_DATA).play_from_level_6()));
    let count = |wanted| held.iter().filter(|it| **it == wanted).count();
    let (added, dropped) = (count([false, true]), count([true, false]));
    println!(
        "level 8 added a hold in {added} of {} stories, and dropped one in {dropped}",
        held.len()
    );
    assert!(added > 0 && dropped > 0);
}
