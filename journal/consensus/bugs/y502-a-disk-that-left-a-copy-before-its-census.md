# Y502: a disk that left a copy before its census wins (open)

> After a power cut, one such disk undoes the original's approvals and brings in the copy's epoch, although that copy did take a census. It is more of what the fix of Y205 left.

**Found by** [the very last tester](../../testing/the-testers-of-the-release.md#after-the-release-candidate), a model, on unchanged processes at `2f395c91`. It broke the promise that the shards wait for a choice, "provided that the copy had taken a census".

**To reproduce it.**

1. Copy the disks of five nodes. Let the original approve a payment, and cut its power.
2. Boot the copy, and rotate that committee. Stop or remove one of its nodes at once, and let the rest run for 20 s.
3. Start all of the original, with the copy's disk on that node.

**How it showed.** The status said healthy, and never `FORKED`. The approval read `interrupted`, and the committee was mostly at the copy's epoch.

| The disk is of a node that | Result |
|---|---|
| The copy stopped or removed just after its rotation | The copy won, in one run of each |
| The copy stopped or removed 12 s later | `FORKED`, in one run of each |
| Was being removed when seven nodes were copied | The copy won in 3 runs of 3, and in 2 of 2 at `49921001` |
| Stayed in that fleet of seven | `FORKED` |

**Cause,** by reading. The first [census](../a-census-of-the-disks.md) comes five seconds after a boot, and [`census.rs`](../../../crates/witness/src/census.rs) sends it only to the running nodes of the newest roster. A disk that has left by then has the copy's records and not its census. So it looks like the one node that has not lagged, and nobody objects.

**No fix was tried.** It was found in the last half hour before the release. The promises now name the exception, which is no fix. Sending the census to every roster that is in use would cover a removed node only while it still witnesses a shard. A node that was stopped can be told nothing, so its case is [Y205's window](y205-a-copy-only-extends-the-original.md#a-copy-that-stops-before-its-census) for a single disk.

**What to do.** Never start a node on a disk from a copy.

**Test.** `nor_does_the_disk_of_a_node_that_the_copy_stopped_before_its_census` in [`denials.rs`](../../../crates/sim/tests/scripts/timelines/copies/denials.rs) is expected to fail. It shows only the stopped node, and first checks that one which stops 20 s later does not win.
