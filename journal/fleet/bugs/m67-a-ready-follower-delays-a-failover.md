# M67: A follower that had just become ready could delay a failover

It has been seen only in the simulator.

**Found by** an old script, which began to fail while M37, J31 and J33 were being fixed. A follower starts on a disk that takes 4 s, the disk is mended, and the leader is killed once that follower is ready. The next decision took 3.9 s, where 1.5 s are allowed.

**Cause.** The follower's first write of its log ended after 4 s, and made it sure. It began a second at once, still on the slow disk, and called itself ready 100 ms later. Its vote then waited behind that write.

**Fix.** If a write outlasts a tick while a node is unsure, the node is not ready until its log has stored all that it had staged by its first tick as a sure one. The reason reads `replicas_unsure`.

| Option | Why not |
|---|---|
| Wait for what was staged while the node was unsure | We tried that first, and the failover took as long. The second write is staged only as the first ends |
| Be unready whenever a slow disk has a write under way | A node on a disk that stays slow would never be ready under load |
| Wait on every disk | Each start would be ready up to a tick later, for nothing |

**Cost.** A node on a slow disk is ready up to two writes later. **Left.** A quorum that needs a disk which is still slow waits for that disk, ready or not. `fleet can-stop` does not wait for those writes.

**What went wrong.** The script was first changed to finish the slow jobs. A second reader found that this changed a fault test's timing on a guess, so the old schedule came back beside the new one.

**Test.** `nor_does_it_if_a_slow_job_of_that_disk_is_left_to_run` in [`past_seeds.rs`](../../../crates/sim/tests/scripts/past_seeds.rs) was expected to fail, and passes unchanged. The planted bug is `a-node-is-ready-one-write-early`.
