# Y182: a damaged entry is not mended once its peers have moved it to the shelf

> Open, and seen only in the simulator. The cause is read from one trace.

**Found by** seed 1000000056, on an unfinished build of [leases ahead](../../fleet/leases-ahead.md). It passes on the finished one, but only because the timing has shifted.

**How it showed.** A shard had three replicas. One was cut off, the power failed, a second lost its disk, and one entry of the first was spoilt while the third had a good copy. The third ran alone for eight seconds, and was putting packs on the shelf again.
The first then waited for that entry, which no node had any more. The simulated operator gave up its log, so two of three logs were lost, and the feed told of a loss.

**Likely cause.** The third had dropped its copy since the shelf held it. A node lends only from its own disk, and the first had been cut off before its log listed that pack. I did not confirm that.

**Test.** There is none yet.
