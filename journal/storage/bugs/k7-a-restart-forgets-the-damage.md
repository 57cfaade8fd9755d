# K7: Voters that had restarted let a leaver drop the last good copy

**Found by** a fixer, in the simulator, who checked what [K6](../../fleet/bugs/k6-leaver-drops-the-last-copy.md) had left.

**How it showed.** An entry in a sealed segment is damaged on every present replica, and they know it. They restart. The node that the shard had left returns before their scrubbers reach that segment,
and drops its good copy. The certificate then reads `interrupted` for good.

**Cause.** A voter answers by the damage that it has found since its start, and a start reads only the open segment. We had taken that for a mere race.

**Fix.** A voter lets no leaver go until its scrubber has made one whole pass.

**Why that is enough.** Each voter that answers has then read a good copy, or written one, since it started. Damage that takes all of those afterwards would have left no copy had the leaver gone on time.
No check can come later than the drop.

**Test.** `lost_entries::voters_that_have_restarted_keep_the_last_good_copy_until_they_have_read_their_own` failed before. It was not run on real processes.

**Cost.** After most of a shard has restarted, a leaver keeps its copy for one pass: a minute for each gigabyte, or longer on a busy disk. If its own log still makes it a voter, its node is unready meanwhile.
