# M71: a log that had expired passed for a lost disk

**Found by** the simulator, in seed 601003527. We first blamed its judge.

**How it showed.** Two replicas of five had full disks, and [dropped their expired logs](../full-disks.md). A third was wiped before they had new ones. That is within the bounds of promise D, yet the shard recorded a `loss`, told the feed's readers of it, and held references.

**Cause.** The drop took the replica's stored term and claims too. A replica that starts with no term says that it has lost its log, so most voters said so.

**Fix.** The write that drops the log keeps the term, and the mark of an earlier loss if there was one. That is safe because the leader has trimmed the entry after the log's last.
That entry became stable without this replica, so most voters have recorded more than it ever claimed.

**Test.** `full_disks::a_log_that_was_dropped_because_it_had_expired_is_no_lost_disk` failed before. It wipes one, two and three of the others, with and without a power cut, and demands a loss only for three.
The seed itself was not run again, since schedules have shifted.

**Cost.** None. No format changes, and 0.8.0 reads such a replica as a founder that has voted.

**Left.** The replica is unsure until it has its new log, as after a restart. With a third replica restarted, the shard still begins a new generation.
