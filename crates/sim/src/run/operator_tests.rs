//! The schedules in which the simulator's own operator once raised a false alarm.

use super::{Run, TICK_MS};
use crate::Scenario;
use crate::faults::inspect;
use quorate_core::LOG_DIR;
use quorate_protocol::NodeId;
use quorate_store::Disk;

/// Three healthy nodes, whose one committee has rotated and decided.
fn after_some_work() -> Run {
    let mut run = Run::new(Scenario::calm(3, 3, 1), 1);
    run.load.is_calm = true;
    run.drain("found");
    run.prove_life();
    (0..3000 / TICK_MS).for_each(|_| run.tick());
    run
}

impl Run {
    /// The file and the offset at which the node's store has that entry of shard 0.
    fn place_of(&mut self, id: NodeId, dir: &str, index: u64) -> (String, u64) {
        let disk = self.world.machine(id).disk.clone();
        let entry = inspect(&disk, dir).unwrap().entry(0, index).unwrap();
        let is_segment = |path: &str| path.starts_with(dir) && path.ends_with(".log");
        let mut segments = disk.files().into_iter().filter(|(path, _)| is_segment(path));
        let place = segments.find_map(|(path, size)| {
            let mut bytes = vec![0; size as usize];
            disk.open(&path).unwrap().read_at(0, &mut bytes).unwrap();
            Some((path, bytes.windows(entry.len()).position(|it| it == entry)? as u64))
        });
        place.expect("a segment has the entry")
    }

    fn spoil(&mut self, id: NodeId, dir: &str, index: u64) {
        let (path, at) = self.place_of(id, dir, index);
        self.world.machine(id).disk.flip_bit(&path, 8 * at).unwrap();
    }

    fn remove(&mut self, id: NodeId, dir: &str) {
        let disk = self.world.machine(id).disk.clone();
        let files = disk.files().into_iter().filter(|(path, _)| path.starts_with(dir));
        files.for_each(|(path, _)| disk.remove(&path).unwrap());
    }

    /// Starts every node, and leaves them to the operator for a minute. The checker is not asked.
    fn operate(&mut self) {
        self.world.ids().for_each(|id| self.world.start(id));
        for _ in 0..120 {
            self.world.sleep(500);
            self.give_up_what_nobody_has();
        }
    }

    fn given_up(&self, what: &str) -> u64 {
        self.load.client.summary.get("given_up", what)
    }
}

/// Seeds 901026137 and 901043315 of release 0.9.0. The proposal's window ends with the judge's patience.
#[test]
fn a_slow_clock_that_allows_no_window_to_submit_is_corrected_before_the_request_is_late() {
    let error_ms = -365 * 24 * 3_600_000;
    let mut run = Run::new(Scenario::calm(3, 3, 1), 1);
    // The shard's log must never have seen the true time, or that would allow the window.
    run.world.machines.iter_mut().for_each(|it| it.clock_error_ms = error_ms);
    run.load.is_calm = true;
    let committee = "lasting".parse().unwrap();
    run.load.found(&mut run.world, committee, crate::configs::plain());
    run.drain("found");
    run.world.machines.iter_mut().for_each(|it| it.clock_error_ms = 0);
    let slow = run.faults.leave_a_bare_quorum(&mut run.world, error_ms);
    (0..5000 / TICK_MS).for_each(|_| run.tick());
    let began_at = run.world.now();
    run.load.propose(&mut run.world, committee).expect("it is founded");
    while run.world.machine(slow).clock_error_ms != 0 {
        let is_late = run.load.client.has_a_late_one_waiting(run.world.time_of_day());
        assert!(!is_late, "{:?}", run.load.client.unsettled().next());
        assert!(run.world.now() < began_at + 20_000, "the clock was not corrected");
        run.tick();
    }
    run.prove_life();
}

/// Seed 901041817 of release 0.9.0.
#[test]
fn an_unreadable_entry_that_nobody_has_is_rescued_and_then_given_up() {
    let mut run = after_some_work();
    run.world.ids().for_each(|id| run.world.kill(id));
    let (path, at) = run.place_of(0, LOG_DIR, 3);
    run.world.machine(0).disk.lose_block(&path, at).unwrap();
    [1, 2].into_iter().for_each(|id| run.remove(id, LOG_DIR));
    run.operate();
    assert_eq!((run.given_up("unreadable"), run.given_up(LOG_DIR)), (1, 1));
    assert!(run.world.metrics(0).unwrap().ready);
}

/// Seed 901032207 of release 0.9.0. Only node 2 has node 0's entry, and nobody has node 2's record.
#[test]
fn no_log_is_given_up_while_a_node_that_has_its_entry_waits_for_a_ledger() {
    let mut run = after_some_work();
    run.world.ids().for_each(|id| run.world.kill(id));
    run.spoil(0, LOG_DIR, 3);
    run.remove(1, LOG_DIR);
    [0, 1].into_iter().for_each(|id| run.remove(id, "witness"));
    run.spoil(2, "witness", 2);
    run.operate();
    assert_eq!((run.given_up("witness"), run.given_up(LOG_DIR)), (1, 0));
    assert!(run.world.ids().all(|id| run.world.metrics(id).unwrap().ready));
}
