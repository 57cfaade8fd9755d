# P32: After a restore, a library's feed gives outcomes from before `from_now` (open)

**Found by** the tester of [P28](bug-p28-a-restore-goes-behind-from-now.md).

**How it shows.** A Python or Rust reader began with `from_now`. After a restore it is told of a loss. If it goes on, it may be given approvals from before it began, which its own record does not hold.

**Cause.** All that such a reader keeps is a bookmark, which does not say where it began.

**Why it is open.** The floor would have to be part of each bookmark, which changes a format that users store and that every node reads. It was not tried.

**Test.** `executor::restores::a_librarys_feed_from_now_gives_nothing_older_after_a_restore` is expected to fail.
