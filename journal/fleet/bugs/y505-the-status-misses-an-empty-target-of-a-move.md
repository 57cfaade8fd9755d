# Y505: the status gives wrong advice for an empty node that a shard was moving to (open)

> The shard waits for good, and neither the status nor `fleet recover` names the way out. Nothing was lost, and the faults are past the bounds.

**Found by** [the very last tester](../../testing/the-testers-of-the-release.md#after-the-release-candidate), a model, on unchanged processes at `2f395c91`.

**To reproduce it.** Among six nodes, let a removal move a shard to three other nodes. Cut the power in that move's joint step. Leave one of the three new replicas dead, start another with an empty disk, and write the dead one off.

**How it showed.** The status said for good that the empty node was "running, but not answering". `fleet recover` advised freeing its disk or mending its links, and restarts did not help. That showed in 20 runs of 20, and in 2 of 2 at `49921001`. Without the empty disk the fleet served, in 2 of 2.

**Cause,** not confirmed. That node reports no replica yet, so the status probably does not take it for an empty one.

**No fix was tried,** and it has no test. It was found in the last minutes before the release.

**What to do.** Run `--accept-empty` on that node, which ended the wait in 6 runs of 6. So did stopping it and writing it off, in 2 of 2. Each kept the payment.
