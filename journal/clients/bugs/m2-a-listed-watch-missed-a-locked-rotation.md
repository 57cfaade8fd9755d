# M2: A watch that began from an inbox's list missed a rotation under a time lock

**Found by** a model tester, as far as we know. Its report was lost, so this file is written from the fix and its test, and the number may not be the one that it first had.

**How it shows.** A program lists a key's inbox while an approved rotation waits out its lock, and saves the position. The rotation executes, and the shard restarts before the watch's first look. The watch then gives no alarm for it.

**Cause.** An inbox lists only what its key can still vote on, so the recovery searches the history for the rest. That search took an item to end at its deadline, though a locked proposal outlives that. It also left out proposals that only invite the key, and was skipped for a shard that had been away at the list.

**Fix.** The search reaches back by the longest life and twice the longest lock, keeps every proposal that has raised an alarm, and runs for a shard that gave no list too.

**Cost.** Such a recovery may tell alarms of proposals that had ended before the list.

**What it does not do.** Outages lengthen a lock. A proposal whose lock they have more than doubled may lie before the search.

**Test.** `a_watch_that_never_had_its_first_look_tells_a_rotation_that_no_list_showed` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs).
