# K4: a node whose witness could not sync was ready and healthy

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Syncs hung under `witness/` on one node of three. The fleet was `healthy`, and `can-stop` said yes for another node. Rotations then stopped.

**Cause.** Only the store of the logs was watched for writes that wait.

**Fix.** Both stores are watched by the same code. After 5 s the node is unready as `disk_stalled`, and does not report its witness as sure. The status then shows it as `catching up`.

**Test.** `a_node_whose_witness_cannot_sync_is_not_ready`, which failed before. The tester's script passes.

**Limit.** As with the log, a hang shows only once a write waits for it.
