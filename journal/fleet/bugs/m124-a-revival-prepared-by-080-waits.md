# M124: a revival that 0.8.0 prepared is accepted, and its shard waits

This bug is open.

**Found by** a model tester, on real processes. [M29](m29-disks-mounted-one-by-one.md) had listed it as a cost.

**How it shows.** The nodes run this release, and `cluster revive` of 0.8.0 prepares successors for most of a shard. The order is accepted, but the shard waits until they are given `--accept-empty`. Nothing is lost.
The tester's status did not name that command, since it was 0.8.0's too. With the same script, this release's status does.

**Cause.** Only this release notes in the list of peers that a node is a successor. Without that, its empty disk may be one that is not mounted.

| Cure, weighed by reading | Why it was not built |
|---|---|
| Take a first start with another key than the charter's for a successor's | It misses nodes that joined later. And in a restored fleet every key is another, so a fresh list beside a bare mount point would end the wait |
| Become a successor on learning of a revival that names its key, unless it has ever caught up | It looks sound. But the list must then note that, and running replicas must change what their polls have said. A mistake there loses approvals, and this bug only waits |

**Test.** `a_revival_of_most_of_a_shard_takes_effect_whichever_release_prepared_it` is expected to fail.
