//! A watch's cursor is honoured only where the shard has had the very events that the watch was told.

use crate::script::Script;
use quorate_protocol::fleet::OLDEST_LEVEL;
use quorate_protocol::reply::{Event, Events};
use quorate_protocol::*;
use quorate_sim::{Scenario, pick};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};

impl Script {
    fn events_after(&mut self, node: NodeId, after: Option<Cursor>) -> Result<Events, Refusal> {
        let topic = Topic::Committee(self.name);
        match self.insist(node, Request::Events { topic, after, wait_ms: 0 })? {
            Reply::Events(page) => Ok(*page),
            other => panic!("{other:?} is no page of events"),
        }
    }
}

/// A watch that has begun at `first`, has been told `events`, and stands at `last`.
#[derive(Clone)]
struct Watch {
    first: Cursor,
    events: Vec<Event>,
    last: Cursor,
}

impl Watch {
    fn begin(script: &mut Script) -> Self {
        let first = script.events_after(0, None).unwrap().cursor;
        Self { first, events: Vec::new(), last: first }
    }

    /// Gives nothing if its cursor has expired.
    fn go_on(mut self, script: &mut Script, node: NodeId) -> Option<Self> {
        let page = script.events_after(node, Some(self.last)).ok()?;
        self.events.extend(page.events);
        self.last = page.cursor;
        let bare = Cursor { hash: 0, ..self.first };
        let all = script.events_after(node, Some(bare)).unwrap().events;
        assert_eq!(self.events, all, "the watch has missed an event, or was told of another");
        Some(self)
    }
}

#[test]
fn random_watches_miss_nothing_across_snapshots_rollbacks_and_salvages() {
    super::random::play_each("0..20", |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut scenario = Scenario::calm(5, 3, 1);
        scenario.tuning.checkpoint_ms = pick(rng, &[300, 3_600_000]);
        let mut script = Script::seeded(scenario, seed);
        let (all, shard) = (script.others(&[]), script.replicas(0));
        let copy = |script: &mut Script| {
            script.world.sleep(2000);
            (script.snapshots(), script.back_up(&all), script.epoch.clone())
        };
        let mut copies = vec![copy(&mut script)];
        let mut watches = vec![Watch::begin(&mut script)];
        for _ in 0..25 {
            let (act, node) = (rng.random_range(0..20), pick(rng, &all));
            let (memories, disks, epoch) = copies.choose(rng).unwrap();
            match act {
                0..7 => drop(script.open(node, 3_600_000)),
                7..10 => drop(script.approved(node)),
                10 => script.rotate_apart(node, rng.random_range(1..100)),
                11..13 => {
                    script.restart(&[pick(rng, &shard)]);
                    script.world.sleep(3000);
                }
                13..15 => copies.push(copy(&mut script)),
                15..18 => {
                    script.resume_all(memories);
                    script.epoch = epoch.clone();
                }
                18 => {
                    script.world.drop_frames();
                    script.restore(disks);
                    script.epoch = epoch.clone();
                }
                _ => {
                    script.cut_power(&shard[..2]);
                    shard[..2].iter().for_each(|id| script.world.machine(*id).disk.wipe());
                    script.start(&shard[..2]);
                    script.world.sleep(5000);
                }
            }
            // The newest watch was up to date, so only a loss may end it.
            let newest = watches.last().unwrap().clone().go_on(&mut script, node);
            assert!(newest.is_some() || act >= 15, "a cursor of this timeline has expired");
            watches.iter().for_each(|it| drop(it.clone().go_on(&mut script, node)));
            watches.push(newest.unwrap_or_else(|| Watch::begin(&mut script)));
        }
    });
}

/// A node of release 0.9.0 could not read one.
#[test]
fn no_cursor_has_a_hash_before_the_upgrade_is_finished_and_none_that_has_is_passed_on() {
    let mut script = Script::new(Scenario { first_level: OLDEST_LEVEL, ..Scenario::calm(5, 3, 1) });
    let shard = script.replicas(0);
    let outsider = script.others(&shard)[0];
    script.approved(outsider);
    let cursor = script.events_after(outsider, None).unwrap().cursor;
    assert_eq!(cursor.hash, 0);
    script.cut_power(&shard);
    let (topic, after) = (Topic::Committee(script.name), Some(Cursor { hash: 7, ..cursor }));
    let answer = script.world.call(outsider, Request::Events { topic, after, wait_ms: 0 });
    assert_eq!(answer, Err(Refusal::CursorExpired.into()));
}
