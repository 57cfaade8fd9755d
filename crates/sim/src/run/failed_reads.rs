//! A spell of failed reads under load, after which everything must still be there.

use super::{Run, TICK_MS};
use rand::Rng;

/// For the nodes that have just met a failure to stop, and for the others to read those blocks again.
const AFTERMATH_MS: u64 = 4000;

impl Run {
    pub(super) fn prove_failed_reads(&mut self) {
        self.faults.fail_reads(&mut self.world);
        let span_ms = self.world.rng.random_range(1000..10_000);
        for _ in 0..span_ms / TICK_MS {
            if self.world.rng.random_bool(0.1) {
                self.load.arrive_calmly(&mut self.world);
            }
            self.tick();
        }
        self.faults.let_reads_pass(&mut self.world);
        (0..AFTERMATH_MS / TICK_MS).for_each(|_| self.tick());
        self.faults.forget_failed_reads();
        self.drain("answer after reads had failed");
        self.prove_memory();
        self.await_repairs();
    }
}
