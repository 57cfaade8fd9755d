//! References, the feed, a lock and the retention all run at once, through one upset of the shard.
//! Each upset meets a fleet that has always run, and one that has just been restored.

use crate::items::Item;
use crate::refills::SLOW_DISK_MS;
use crate::script::Script;
use quorate_protocol::fleet::Order;
use quorate_protocol::reply::{GapCause, Outcome};
use quorate_protocol::stream::{Bookmark, FeedQuery, Outcomes, Selection};
use quorate_protocol::*;
use quorate_sim::{Backup, Lane, Scenario};
use rand::Rng;

const RETENTION_MS: Millis = 40_000;
const DELAY_MS: Millis = 120_000;
/// How late the reader of the feed is, so that it reads the archive.
const LAG: usize = 30;

struct Crossing {
    script: Script,
    replicas: Vec<NodeId>,
    /// No upset but a power cut touches it.
    asked: NodeId,
    /// Each approval, with the time of service before it. Its reference is its place here.
    paid: Vec<(Item, Millis)>,
    /// How many of those the feed has given, and the place after them.
    read: (usize, Option<Bookmark>),
    /// With the time of service before its wait began.
    takeover: (Item, Millis),
    outage_ms: Millis,
}

/// With the time before its wait began.
fn begin_takeover(script: &mut Script) -> (Item, Millis) {
    let takeover = (script.propose(0, |config| config.safeguards = None), script.world.now());
    assert_eq!(script.send(0, takeover.0.vote(Choice::Approve)), Ok(Outcome::Open));
    takeover
}

impl Crossing {
    fn both(nodes: u32, replicas: u32) -> [Self; 2] {
        [Self::new(nodes, replicas), Self::new(nodes, replicas).restored()]
    }

    /// The retention has begun to drop history by the time that this returns.
    fn new(nodes: u32, replicas: u32) -> Self {
        let calm = Scenario::calm(nodes, replicas, 1);
        let mut scenario = Scenario { retention_ms: Some(RETENTION_MS), ..calm };
        (scenario.tuning.checkpoint_ms, scenario.tuning.checkpoint_bytes) = (1000, 2000);
        scenario.tuning.heal_after_ms = 1500;
        let mut script = Script::new(scenario);
        let lock = Safeguards { rotation_delay_ms: DELAY_MS, veto_threshold: 1, recovery: None };
        let locking = script.propose(0, |config| config.safeguards = Some(lock));
        script.execute(0, locking.vote(Choice::Approve));
        let takeover = begin_takeover(&mut script);
        let replicas = script.replicas(0);
        let (asked, paid, read) = (script.others(&replicas)[0], Vec::new(), (0, None));
        let mut crossing = Self { script, replicas, asked, paid, read, takeover, outage_ms: 0 };
        crossing.work(RETENTION_MS + 10_000);
        crossing
    }

    /// The restore loses an approval and ends the takeover, so another begins.
    fn restored(mut self) -> Self {
        self.read_feed();
        let (script, asked) = (&mut self.script, self.asked);
        script.world.sleep(500);
        let backup = Backup::take(&mut script.world, 0).expect("the fleet is idle");
        let lost = script.ended(asked, "lost", Choice::Approve);
        let all = Vec::from_iter(script.world.ids());
        script.cut_power(&all);
        script.world.drop_frames();
        all.iter().for_each(|id| script.world.machine(*id).disk.wipe());
        backup.restore(&mut script.world, &[]);
        script.start(&all);

        assert_eq!(script.outcome(asked, &self.takeover.0), Ok(Outcome::Interrupted));
        assert_eq!(script.given(asked, &lost), Err(Refusal::Interrupted));
        assert_eq!(script.latest(asked, "lost"), Err(Refusal::Interrupted));
        script.order(asked, Order::CloseProving {}).unwrap();
        self.takeover = begin_takeover(script);
        let page = self.page(self.read.1);
        assert_eq!((page.gap, page.endings.len()), (Some(GapCause::Loss), 0));
        self.read.1 = Some(page.bookmark);
        self
    }

    fn served_ms(&self) -> Millis {
        self.script.world.now() - self.outage_ms
    }

    /// For a time in which the shard cannot serve.
    fn wait_out(&mut self, span_ms: Millis) {
        self.script.world.sleep(span_ms);
        self.outage_ms += span_ms;
    }

    /// Pays new references, signs old ones anew, and follows the feed.
    fn work(&mut self, span_ms: Millis) {
        let (until, asked) = (self.script.world.now() + span_ms, self.asked);
        while self.script.world.now() < until {
            let (reference, before_ms) = (self.paid.len().to_string(), self.served_ms());
            self.paid.push((self.script.ended(asked, &reference, Choice::Approve), before_ms));
            for share in [0.0, self.script.world.rng.random::<f64>()] {
                let kept_from_ms = (self.served_ms() + 5000).saturating_sub(RETENTION_MS);
                let oldest = self.paid.partition_point(|it| it.1 < kept_from_ms);
                let at = oldest + (share * (self.paid.len() - oldest) as f64) as usize;
                let again = self.script.refer(asked, &at.to_string(), "pay");
                let first = (self.paid[at].0.id, Outcome::Approved);
                let (given, age_ms) =
                    (self.script.given(asked, &again), self.served_ms() - self.paid[at].1);
                assert_eq!(given, Ok(first), "reference {at}, after {age_ms} ms");
            }
            // A reader that the retention has passed is owed only a gap.
            let waited_ms = self.served_ms() - self.paid[self.read.0].1;
            if self.paid.len() >= self.read.0 + LAG || waited_ms >= RETENTION_MS / 2 {
                self.read_feed();
            }
            self.script.world.sleep(200);
        }
    }

    fn page(&mut self, after: Option<Bookmark>) -> Outcomes {
        let selection = Selection { proofs: true, ..Selection::default() };
        let query = FeedQuery { selection, after, may_lag: true, ..FeedQuery::default() };
        let reply = self.script.insist(self.asked, Request::Outcomes(query.into()));
        let Ok(Reply::Outcomes(page)) = reply else { panic!("{reply:?}") };
        *page
    }

    fn read_feed(&mut self) {
        while self.read.0 < self.paid.len() {
            let page = self.page(self.read.1);
            assert!(matches!(page.gap, None | Some(GapCause::Restart)), "{:?}", page.gap);
            for (ending, at) in page.endings.iter().zip(self.read.0..) {
                assert!(ending.id == self.paid[at].0.id && ending.proof.is_some(), "outcome {at}");
            }
            self.read = (self.read.0 + page.endings.len(), Some(page.bookmark));
        }
    }

    fn work_until_ready(&mut self, node: NodeId) {
        let deadline = self.script.world.now() + 30_000;
        while !self.script.world.metrics(node).unwrap().ready {
            assert!(self.script.world.now() < deadline, "node {node} never became ready");
            self.work(1);
        }
    }

    /// The lock ends as `outcome`, and on time if it opens. The retention then takes all.
    fn finish(mut self, outcome: Outcome) {
        self.work(3000);
        let early = self.read.1;
        self.work(1);
        self.read_feed();
        let (asked, (takeover, began_ms)) = (self.asked, self.takeover.clone());
        if outcome == Outcome::Executed {
            self.script.world.sleep(began_ms + DELAY_MS - 1 - self.served_ms());
            assert_eq!(self.script.outcome(asked, &takeover), Ok(Outcome::Open));
            self.script.world.sleep(DELAY_MS / 5);
        }
        assert_eq!(self.script.outcome(asked, &takeover), Ok(outcome));

        self.script.world.sleep(2 * RETENTION_MS);
        let (last, _) = self.paid.pop().unwrap();
        assert_eq!(self.script.outcome(asked, &last), Err(Refusal::PastRetention));
        assert_eq!(
            self.script.latest(asked, &self.paid.len().to_string()),
            Err(Refusal::NoSuchItem)
        );
        assert_eq!(self.page(early).gap, Some(GapCause::Retention));
    }
}

#[test]
fn all_go_on_as_each_replica_restarts_in_turn() {
    for mut crossing in Crossing::both(4, 3) {
        for node in crossing.replicas.clone() {
            crossing.script.restart(&[node]);
            crossing.work_until_ready(node);
            crossing.work(2000);
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn all_go_on_as_each_replica_is_refilled_in_turn() {
    for mut crossing in Crossing::both(4, 3) {
        for node in crossing.replicas.clone() {
            crossing.script.replace_disk(node);
            crossing.work_until_ready(node);
            crossing.work(2000);
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn all_go_on_as_the_shard_moves_to_other_nodes_altogether() {
    for mut crossing in Crossing::both(7, 3) {
        let (asked, remove) = (crossing.asked, crossing.replicas.clone());
        for node in crossing.script.others(&remove) {
            crossing.script.world.machine(node).slow_disk_ms = SLOW_DISK_MS;
        }
        let order =
            Order::ChangeRoster { from_version: 0, put: Vec::new(), remove: remove.clone() };
        crossing.script.order(asked, order).unwrap();
        crossing.work(20_000);
        assert!(crossing.script.replicas(asked).iter().all(|node| !remove.contains(node)));
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn all_go_on_as_one_leader_after_another_is_written_off() {
    for mut crossing in Crossing::both(7, 3) {
        for node in crossing.replicas.clone() {
            crossing.script.world.kill(node);
            crossing.script.order(crossing.asked, Order::WriteOff { nodes: vec![node] }).unwrap();
            crossing.work(5000);
            // Otherwise the next write-off would take two disks of three.
            assert!(
                !crossing.script.replicas(crossing.asked).contains(&node),
                "node {node} is not replaced"
            );
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn all_go_on_as_each_replica_repairs_a_part_of_the_archive() {
    for mut crossing in Crossing::both(4, 3) {
        for node in crossing.replicas.clone() {
            let disk = &crossing.script.world.machine(node).disk;
            let files = disk.files().into_iter();
            let volumes = Vec::from_iter(files.filter(|it| it.0.ends_with(".archive") && it.1 > 0));
            assert!(volumes.len() > 3);
            for (path, size) in volumes {
                disk.flip_bit(&path, 8 * (size / 2)).unwrap();
            }
            crossing.script.restart(&[node]);
            crossing.work_until_ready(node);
            crossing.work(5000);
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn all_go_on_while_checkpoints_screens_and_lookups_come_late() {
    for mut crossing in Crossing::both(4, 3) {
        for (lane, late_ms) in [(Lane::Background, 1500), (Lane::Lookup, 700), (Lane::Screen, 700)]
        {
            for node in crossing.replicas.clone() {
                crossing.script.world.machine(node).slow_lanes_ms = [(lane, late_ms)].into();
            }
            crossing.work(10_000);
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn nothing_ages_and_no_lock_runs_without_a_quorum() {
    for mut crossing in Crossing::both(4, 3) {
        for _ in 0..3 {
            crossing
                .replicas
                .clone()
                .into_iter()
                .for_each(|id| crossing.script.world.isolate(&[id]));
            crossing.script.world.sleep(1000);
            crossing.wait_out(DELAY_MS);
            crossing.script.world.cuts.clear();
            crossing.work(1000);
        }
        crossing.finish(Outcome::Executed);
    }
}

#[test]
fn a_sweep_that_waits_for_a_write_off_ages_nothing_and_ends_the_wait() {
    for mut crossing in Crossing::both(4, 3) {
        let (all, dead) = (Vec::from_iter(crossing.script.world.ids()), crossing.replicas[0]);
        crossing.script.cut_power(&all);
        crossing.script.start(&crossing.script.others(&[dead]));
        crossing.wait_out(DELAY_MS);
        crossing.script.order(crossing.asked, Order::WriteOff { nodes: vec![dead] }).unwrap();
        crossing.finish(Outcome::Interrupted);
    }
}
