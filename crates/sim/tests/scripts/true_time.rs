//! Random wrong clocks beside losses, restores, rollbacks and trims. Each history is held against the true time.

use crate::backups;
use crate::items::DAY_MS;
use crate::script::{Script, signer};
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::{Gap, GapCause, Items};
use quorate_protocol::*;
use quorate_sim::{Backup, Scenario};
use quorate_store::SimImage;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;

const RETENTION_MS: Millis = 20_000;

/// A decision whose open was acknowledged.
struct Opened {
    id: Id,
    /// The true time at which it was sent.
    sent_ms: Millis,
    /// Its leader's, just after the answer.
    uptime_ms: Option<Millis>,
}

struct Play {
    script: Script,
    rng: SmallRng,
    all: Vec<NodeId>,
    opened: Vec<Opened>,
    disks: Option<Vec<(NodeId, SimImage)>>,
    backup: Option<Backup>,
    /// Every disk has long had these, so no restart can have lost one.
    settled: Vec<Id>,
    /// The true time of the last restore. What that has lost must not pass for a mere restart.
    restored_ms: Millis,
    /// What the judge has had to allow for.
    met: Vec<&'static str>,
}

impl Play {
    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.rng).unwrap()
    }

    fn any_node(&mut self) -> NodeId {
        let world = &self.script.world;
        world.ids().filter(|id| world.is_up(*id)).choose(&mut self.rng).unwrap_or(0)
    }

    fn leader(&self) -> Option<NodeId> {
        let world = &self.script.world;
        let term = |id| {
            let (_, raft) = world.core(id)?.replicas().next()?;
            (raft.leader() == Some(id)).then_some((raft.term(), id))
        };
        world.ids().filter_map(term).max().map(|(_, id)| id)
    }

    fn upset_clocks(&mut self) {
        let error_ms =
            self.pick(&[0, 1500, 5000, 40_000, 400 * DAY_MS as i64]) * self.pick(&[-1, 1]);
        let node = self.leader().filter(|_| self.rng.random()).unwrap_or_else(|| self.any_node());
        match self.rng.random_range(0..6) {
            0 | 1 => self.script.skew(&self.all, error_ms),
            2 => self.script.skew(&[node], error_ms),
            3 => self.script.world.machine(node).monotonic_error_ms += error_ms.abs().min(40_000),
            // Both clocks of every node leap. That is no time that they have lived.
            4 => {
                for id in self.all.clone() {
                    let machine = self.script.world.machine(id);
                    machine.clock_error_ms += 40_000;
                    machine.monotonic_error_ms += 40_000;
                }
            }
            // Its time of day stands still, and then both its clocks race.
            _ => {
                for (wall_ms, monotonic_ms, steps) in [(-20, 0, 400), (400, 400, 20)] {
                    for _ in 0..steps {
                        self.script.world.sleep(20);
                        let machine = self.script.world.machine(node);
                        machine.clock_error_ms += wall_ms;
                        machine.monotonic_error_ms += monotonic_ms;
                    }
                    self.decide();
                }
            }
        }
    }

    fn upset_nodes(&mut self) {
        let (node, all) = (self.any_node(), self.all.clone());
        let off_ms = self.pick(&[0, 3000, 60_000]);
        match self.rng.random_range(0..10) {
            0 => self.script.cut_power(&[node]),
            1 => self.script.restart(&[self.leader().unwrap_or(node)]),
            2 => self.script.start(&all),
            3 => self.disks = Some(self.script.back_up(&all)),
            4 => self.backup = Backup::take(&mut self.script.world, node),
            kind => {
                self.script.cut_power(&all);
                self.script.world.sleep(off_ms);
                self.lose_data(kind);
                self.script.start(&all);
            }
        }
    }

    /// No disk comes back from a timeline that was abandoned, since a shard may then wait for an operator.
    fn lose_data(&mut self, kind: u32) {
        match (kind, self.disks.take()) {
            (5 | 6, Some(disks)) => self.script.restore(&disks),
            (7 | 8, _) if let Some(backup) = self.backup.take() => {
                self.restored_ms = self.script.world.time_of_day();
                backups::restore(&mut self.script, backup)
            }
            (9, _) if self.all.len() == 7 => {
                let planned = self.script.world.first_roster.planned(0).to_vec();
                planned.iter().for_each(|id| self.script.world.machine(*id).disk.wipe());
            }
            _ => {}
        }
    }

    /// All clocks are a day behind, and make more leaps than the 128 that the table of dates has rows for.
    fn catch_up_in_leaps(&mut self) {
        let mut error_ms = -(DAY_MS as i64);
        for _ in 0..self.rng.random_range(140..160) {
            error_ms += self.rng.random_range(4000..9000);
            self.script.skew(&self.all, error_ms);
            self.decide();
            self.script.world.sleep(3000);
            self.decide();
        }
    }

    /// One replica trims on its leader's word while its disk is full. The other disks then go back.
    fn lose_a_trim(&mut self) {
        if self.rng.random() {
            self.open(3_600_000);
        }
        self.decide();
        for _ in 0..self.rng.random_range(5..18) {
            self.script.world.sleep(1000);
            self.decide();
        }
        self.script.world.sleep(2000);
        let Some(page) = self.history() else { return };
        self.settled = page.decisions.iter().map(|it| it.id).collect();
        let laggard = self.script.replicas(0)[1];
        let disks = self.script.back_up(&self.script.others(&[laggard]));
        self.script.world.sleep(1000);
        self.decide();
        let capacity = self.script.used_bytes(laggard) + 60_000;
        self.script.world.machine(laggard).disk.set_capacity(capacity);
        self.script.add_history(0, 3);
        for _ in 0..self.rng.random_range(5..20) {
            self.script.world.sleep(1000);
            self.decide();
        }
        self.script.cut_power(&self.all);
        self.script.world.machine(laggard).disk.set_capacity(u64::MAX);
        let error_ms = self.pick(&[0, -60_000, -60_000]);
        self.script.skew(&self.all, error_ms);
        self.script.restore(&disks);
        self.script.start(&self.all);
        self.script.world.sleep(2000);
        self.decide();
    }

    fn decide(&mut self) {
        if let Some((node, id)) = self.open(10_000) {
            let epoch = &self.script.epoch;
            let vote = Vote::sign(Subject::Decision, epoch, id, Choice::Approve, signer(epoch));
            let _ = self.script.world.call(node, Request::Vote(vote));
        }
    }

    /// Its terms go by the shard's clocks, so that it opens however wrong they are.
    fn open(&mut self, life_ms: Millis) -> Option<(NodeId, Id)> {
        let page = self.history()?;
        let (node, epoch) = (self.any_node(), self.script.epoch.clone());
        let now_ms = page.dating.unwrap().now_ms;
        let terms = Terms {
            generation: page.cursor.generation,
            generation_id: self
                .leader()
                .and_then(|it| self.script.world.core(it)?.generation_id(0)),
            nonce: Nonce(self.rng.random()),
            submit_by_ms: now_ms + 10_000,
            deadline_ms: now_ms + life_ms,
        };
        let (committee, genesis, key) = (self.script.name, epoch.genesis(), signer(&epoch));
        let (payload, reference) = Default::default();
        let open = Open {
            committee,
            genesis,
            opener: key.public_key(),
            terms,
            payload,
            reference,
            rule: None,
        };
        let (id, sent_ms) = (open.id(), self.script.world.time_of_day());
        self.script.world.call(node, Request::Open(open.sign(key).into())).ok()?;
        let uptime_ms = self.leader().and_then(|it| self.script.world.core(it)?.uptime_ms(0));
        self.opened.push(Opened { id, sent_ms, uptime_ms });
        Some((node, id))
    }

    /// Reads and judges it, if the shard answers.
    fn history(&mut self) -> Option<Items> {
        let (node, committee) = (self.any_node(), self.script.name);
        let request = Request::History { committee, after: None, limit: MAX_PAGE };
        let Ok(Reply::Items(page)) = self.script.world.call(node, request) else { return None };
        self.judge(&page.clone().received_at(self.script.world.time_of_day()));
        Some(*page)
    }

    /// An export since the true time of any decision lists it, or names a gap.
    fn judge(&mut self, page: &Items) {
        let dating = page.dating.as_ref().unwrap();
        for &Opened { id, sent_ms, uptime_ms } in &self.opened {
            let earliest_ms = dating.earliest_date_ms(sent_ms);
            let owns_up = |gap: &&Gap| match gap.cause {
                GapCause::Restart if self.settled.contains(&id) => false,
                GapCause::Restart => sent_ms >= self.restored_ms && gap.until_ms >= earliest_ms,
                GapCause::Loss | GapCause::Retention => gap.until_ms >= sent_ms,
            };
            let Some(view) = page.decisions.iter().find(|it| it.id == id) else {
                self.met.push(match page.gaps.iter().find(owns_up).map(|it| it.cause) {
                    Some(GapCause::Retention) => "dropped",
                    Some(GapCause::Loss) => "lost",
                    Some(GapCause::Restart) => "rolled back",
                    None => panic!("no gap has {sent_ms}: {:?}, {dating:?}", page.gaps),
                });
                continue;
            };
            assert!(
                earliest_ms <= view.opened_ms,
                "{sent_ms} is dated {}: {dating:?}",
                view.opened_ms
            );
            let latest_ms = uptime_ms.map_or(Millis::MAX, |it| dating.latest_time_ms(it));
            assert!(
                sent_ms <= latest_ms,
                "the uptime has gained {} ms too much",
                sent_ms - latest_ms
            );
            self.met.extend((view.opened_ms + 5000 < sent_ms).then_some("dated early"));
        }
    }

    /// Once the clocks are right, no false date bars or blurs what is recent.
    fn recover(&mut self) {
        self.script.skew(&self.all, 0);
        self.script.start(&self.all);
        self.script.world.sleep(15_000);
        self.script.order(0, Order::CloseProving {}).unwrap();
        self.script.world.sleep(2 * RETENTION_MS);
        // An idle shard logs its count, so a power cut loses no more than a minute of it.
        if self.rng.random_ratio(1, 4) {
            self.script.world.sleep(130_000);
            self.script.restart(&self.all);
            self.script.world.sleep(15_000);
            let (since_ms, page) =
                (self.script.world.time_of_day() - 100_000, self.history().unwrap());
            assert!(
                page.gaps.iter().all(|it| it.cause == GapCause::Restart || it.until_ms < since_ms)
            );
        }
        let (since_ms, page) = (self.script.world.time_of_day() - 10_000, self.history().unwrap());
        let is_past = |gap: &Gap| gap.cause == GapCause::Restart || gap.until_ms < since_ms;
        assert!(page.gaps.iter().all(is_past), "at {since_ms}: {:?}", page.gaps);
        let dating = page.dating.unwrap();
        assert!(dating.earliest_date_ms(since_ms) + 4500 > since_ms, "{since_ms}: {dating:?}");

        let topic = Topic::Committee(self.script.name);
        let events = self.script.insist(0, Request::Events { topic, after: None, wait_ms: 0 });
        let Ok(Reply::Events(events)) = events else { panic!("{events:?}") };
        let located =
            self.script.insist(0, Request::Locate { topic, bookmark: events.bookmark.into() });
        assert!(matches!(&located, Ok(Reply::Located(it)) if it.gap.is_none()), "{located:?}");
    }
}

fn play(seed: u64) -> Vec<&'static str> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (nodes, replicas) = *[(3, 3), (5, 5), (7, 3)].choose(&mut rng).unwrap();
    let mut scenario = Scenario::calm(nodes, replicas, 1);
    scenario.retention_ms = rng.random_bool(0.3).then_some(RETENTION_MS);
    (scenario.tuning.checkpoint_ms, scenario.tuning.heal_after_ms) = (1000, DAY_MS);
    let (script, all) = (Script::seeded(scenario, seed), Vec::from_iter(0..nodes));
    let (opened, disks, backup, settled, restored_ms, met) = Default::default();
    let mut play = Play { script, rng, all, opened, disks, backup, settled, restored_ms, met };
    for _ in 0..16 {
        if play.rng.random() {
            play.upset_clocks()
        } else {
            play.upset_nodes()
        }
        let span_ms = play.pick(&[0, 500, 3000, 3000, 12_000]);
        play.script.world.sleep(span_ms);
        play.decide();
    }
    play.recover();
    // Single random upsets would never add up to these.
    if play.script.world.scenario.retention_ms.is_some() {
        play.lose_a_trim();
    } else if play.rng.random_ratio(1, 8) {
        play.catch_up_in_leaps();
    }
    play.met
}

#[test]
fn every_history_is_true_to_the_true_time_whatever_the_clocks_did() {
    let text = std::env::var("TIME_SEEDS").unwrap_or("0..60".into());
    let (first, end) = text.split_once("..").expect("TIME_SEEDS is FIRST..END");
    let (mut met, mut failed) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        match std::panic::catch_unwind(|| play(seed)) {
            Ok(cases) => cases.into_iter().for_each(|it| *met.entry(it).or_default() += 1),
            Err(_) => failed.push(seed),
        }
    }
    println!("{met:?}");
    assert!(failed.is_empty(), "failed with the seeds {failed:?}");
    assert_eq!(Vec::from_iter(met.into_keys()), ["dated early", "dropped", "lost", "rolled back"]);
}
