# Y375: two tests failed once each under load

> One raced a node, and is mended. The other asserted a speed, and no longer does.

**Found by** a full run of the tests at `c396bd17`, on a machine that was loaded six times over.

**`old_certificates_come_from_minio`** loses a store by deleting its folder, and that raced a node's put of a pack. It now moves the folder in one step.

**`an_abuser_of_a_running_cluster_needs_a_credential_of_its_own`** in [`bench.rs`](../../../crates/quorate/tests/bench.rs) had `missed` at 2. That counts notices that are half a second late, so the test asserts a speed, as does the file's other assertion of `missed`.

In 48 runs of its commands at that load, no notice was missed. With the node paused four times for 0.8 s, one run of eight missed some, both at `72d05515` and on the newer code. So no recent change is the cause. The test now demands that no stream skips a notice and that no approval is missed, and lets a notice be late. A second model showed that this first form passed with every notice dropped, so it also demands that notices arrive and that decisions are approved by them. The file's other assertion allows 8 s, has never failed, and is unchanged.

**A third,** `nor_is_it_taken_by_a_machine_that_lists_no_authority`, later panicked once in the harness's `fleet_file`, before any node had started. Its message was lost. By reading, it could not reserve its ports, whose folder several runs on that machine shared. It did not fail again in 31 runs, and the cause is not known.
