# J3: A full disk kept a fleet down, and the status blamed a majority

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After a power cut, with one disk of five full to the last byte, no shard served.

**Cause.** That node cannot store its promise, so it runs and does not answer the sweep. The status did not name it.

**Fix.** The status names it, and advises a write-off once it is stopped. **The fleet still waits for an operator.** [one-proof](../../fleet/one-proof.md#a-node-that-runs-and-cannot-answer) says why it cannot count without its promise.

**Tests.** The authors saw it fail on the old code only by hand. The tester's script passes, unchanged.

- [`a_node_whose_disk_is_full_after_a_power_cut_is_named_and_can_be_written_off`](../../../crates/sim/tests/scripts/ceiling.rs)
- [`a_node_that_reports_and_does_not_answer_a_sweep_is_named`](../../../crates/cluster/src/health/tests.rs)
