# P58: At the gap of a restore, an executor first paid its queue

**Found by** a model tester of 0.6.0, which did not write the code.

**How it showed.** A thief's approvals were queued, and a restore had lost the freeze. With no `--allow-gaps`, the executor paid seven and only then exited with 6.

**Cause.** A gap only ended the reading of the feed. And stored approvals could start before their shard's first page.

**Fix.** A live epoch starts a payment only if it was read in the generation that the feed's reader has reached. The reader does not get there without passing the gap. That also covers a shard that goes back while the executor runs, which waiting for the first page would not.

**Test.** `executor::restores::nothing_that_was_queued_is_paid_before_the_gap_of_a_restore_is_passed` failed before.

**Cost.** After most of a shard restarts, its payments wait for the next page of its feed. A run with `--once` that has caught up reads none, so it exits with 6 and must be run again.
