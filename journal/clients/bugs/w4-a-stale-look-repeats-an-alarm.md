# W4: Python's watch repeated an alarm after its proposal had ended

**Found by** a tester, a model that did not write the code, on real processes. The fix of [W1](w1-no-alarm-without-the-history.md) caused it, and no release had it.

**How it showed.** While another shard was down, a watch by key gave 3 or 4 of 20 recoveries as `open` again, with their alarm, after `vetoed`.

**Cause.** One look covers all shards, and waits for one that is down. Meanwhile the watch told the ending. When the look landed, an open proposal that had ended was taken for a rollback. Rust has a lookout for each shard, and ends it.

**Fix.** The lookout leaves out each proposal whose ending was told since the look began. After a real rollback, the next look gives it.

Dropping a look whenever its shard's stream has moved was rejected: under a flood it always has, which would bring [W2](w2-invitations-delay-an-alarm.md) back.

**Test.** `test_a_slow_look_gives_no_alarm_of_a_proposal_that_has_ended_meanwhile` failed before. The tester's script holds.

**Cost.** A set of ids, for as long as one look.
