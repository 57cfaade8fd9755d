//! An upgrade of stores that may have shared their numbers, after all that the faults have done to them.

use super::{PATIENCE_MS, Run};
use crate::World;
use quorate_core::LOG_DIR;
use quorate_protocol::NodeId;
use quorate_store::{Disk, Store};
use rand::Rng;
use rand::seq::IndexedRandom;

const ABSENT_MS: u64 = 10_000;

fn count_files(world: &World, id: NodeId, ending: &str) -> usize {
    world.machines[id as usize].disk.files().iter().filter(|it| it.0.ends_with(ending)).count()
}

fn has_segments(world: &World, id: NodeId) -> bool {
    let files = world.machines[id as usize].disk.files();
    files.iter().any(|(path, _)| path.starts_with(LOG_DIR) && path.ends_with(".log"))
}

/// A segment that has been deleted, or compacted to no entries, needs none. `size` is what it had without them.
fn lacks_labels(world: &World, id: NodeId, path: &str, size: u64) -> bool {
    size_of(world, id, path) == Some(size) && !world.machines[id as usize].disk.has_labels(path)
}

fn size_of(world: &World, id: NodeId, path: &str) -> Option<u64> {
    let file = world.machines[id as usize].disk.open(path);
    file.and_then(|it| it.size()).ok()
}

impl Run {
    /// No segment is a peer's. So each must be vouched for, and none set aside.
    /// The stores lose their labels too, and must get them back.
    pub(super) fn prove_vetting(&mut self) {
        let world = &mut self.world;
        let mut nodes = Vec::from_iter(world.ids());
        nodes.retain(|id| world.machines[*id as usize].stopped.is_none());
        // In half the runs one is dead. A segment that only peers can vouch for then waits for it.
        let mut late = nodes.clone();
        if world.rng.random() {
            late.drain(..).for_each(|id| world.start(id));
        } else if let Some(&dead) = nodes.choose(&mut world.rng) {
            world.kill(dead);
        }
        let share = if world.rng.random() { 1.0 } else { 0.3 };
        nodes.retain(|id| {
            world.metrics(*id).is_some_and(|it| it.ready && it.shards > 0)
                && world.rng.random_bool(share)
        });
        let aside = Vec::from_iter(nodes.iter().map(|id| count_files(world, *id, ".log.aside")));
        // A wiped node may have only replicas that never wrote. It has nothing to vet, and leaves no note.
        let (mut empty, mut unlabelled) = (Vec::new(), Vec::new());
        for &id in &nodes {
            world.kill(id);
            if !has_segments(world, id) {
                empty.push(id);
            }
            let stripped = world.machine(id).disk.strip_labels(LOG_DIR);
            for path in stripped.expect("the faults are over") {
                unlabelled.push((
                    id,
                    size_of(world, id, &path).expect("it was just written"),
                    path,
                ));
            }
            Store::doubt(&world.machine(id).disk, LOG_DIR).expect("the faults are over");
            world.start(id);
            let asks = world.metrics(id).is_some_and(|it| it.health.damaged > 0);
            assert!(!(asks && empty.contains(&id)), "node {id} finds damage in an empty store");
            self.load.client.summary.add("vettings", if asks { "by_peers" } else { "alone" }, 1);
        }
        if late.iter().any(|id| world.metrics(*id).is_none()) {
            world.sleep(ABSENT_MS);
            self.load.client.summary.add("vettings", "beside_a_dead_node", 1);
            late.into_iter().for_each(|id| world.start(id));
        }
        let deadline = world.now() + PATIENCE_MS;
        for (id, aside) in nodes.into_iter().zip(aside) {
            while !empty.contains(&id) && count_files(world, id, "/vetted") == 0 {
                assert!(world.now() < deadline, "node {id} withholds a sound segment");
                world.sleep(100);
            }
            let now_aside = count_files(world, id, ".log.aside");
            assert_eq!(now_aside, aside, "node {id} has set a sound segment aside");
        }
        let deadline = world.now() + PATIENCE_MS;
        for (id, size, path) in unlabelled {
            while lacks_labels(world, id, &path, size) {
                assert!(world.now() < deadline, "node {id} leaves {path} without labels");
                world.sleep(100);
            }
            self.load.client.summary.add("vettings", "labelled", 1);
        }
    }
}
