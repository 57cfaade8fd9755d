# P59: After a restore, a library gave what a lost freeze held, and only then the gap

**Found by** a model tester of 0.6.0, which did not write the code.

**How it showed.** A Python payer's bookmark named an approval that a freeze held. A restore lost the freeze. The first page gave the approval, and the second raised the loss. Rust's `Client::approvals` did the same.

**Cause.** As in [P58](p58-an-executor-pays-its-queue-at-a-gap.md): both looked for thaws before the shard had judged their bookmark.

**Fix.** Both compare the generation of the live epoch with their bookmark's. If they differ, Python asks the feed whether there was a loss, and Rust keeps the approval waiting until its feed is there.

**Tests.** Python's `test_a_feed_stops_at_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held` and `executor::restores::a_library_tells_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held` failed before.

**Cost.** After most of a shard restarts, Python reads once more for each approval of the page in hand, and Rust waits a second.
