# W5: each queued alarm of a shard that was away held the pager for 5 s

**Found by** a tester, a model that did not write the code, on real processes. It came with the fix of [W2](w2-invitations-delay-an-alarm.md), and no release has it.

**How it showed.** Thirty alarms were queued when their shard lost its quorum. A takeover on a healthy shard then ran out its lock of 45 s unpaged.

**Cause.** The pager read each queued alarm's proposal when its turn came, and waited 5 s for each.

**Fix.** Once such a read has failed after a second or more, queued alarms go without their proposals for a minute.

**Test.** `alarms::queued_alarms_do_not_each_wait_for_a_proposal_that_cannot_be_read` failed before. In the tester's case the takeover is paged after 6 s.

**Cost.** In that minute, queued alarms of healthy shards lack `proposal` too. The pager can still lose 5 s in each minute.
