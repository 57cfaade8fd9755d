# V4: An open tab mixed a lost epoch with the new one of that number

**Found by** a tester, a model that did not write the code, in a browser.

**How it showed.** A fleet went back to old disks, and a committee rotated again. A tab that had stayed open showed the new epoch 2 with Carol seated, and beneath it the lost epoch 2, which revoked her.

**Cause.** A page kept links by number, and ended items by id, for as long as it was open.

**Fix.** It drops them when the committee's generation changes. Lists of proposals do not read the live epoch, and a read for each would be many under a flood. So a proposal's parent is also kept under the hash that the proposal names.

**What that missed.** The next tester left a stale proposal open. Its page never read the live epoch, so it kept the lost winner. It now does, and has a test like the first.

**Test.** "an open page drops the epochs that it read in an earlier generation" failed before. It alters the first answers in place of a rollback. The tester's script rolls back real disks, and now passes.

**Cost.** After most of a shard restarts, open pages read its chain again.
