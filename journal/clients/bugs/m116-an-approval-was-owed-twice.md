# M116: After a restore, the libraries gave one owed approval twice

**Found by** a model tester, on real processes.

**How it showed.** An approval was owed under a freeze, and the fleet was restored. After the thaw, the feeds of Python and TypeScript gave it twice, in a run that had no gap. So did Rust's.

**Cause.** At a loss the feed goes back. It showed the approval again, and the bookmark then named it twice.

**Fix.** To settle an owed approval takes every copy of it from the bookmark. To skip the second as it comes would not mend a bookmark that already has both.

**Cost.** Each owed approval takes one pass over those that its committee is still owed.

**Left.** One that is given before the feed has come to it again is given twice. That happens only to a reader who has accepted a loss and has yet to catch up, and any outcome can come again then.

**Test.** `an_approval_that_is_owed_across_a_restore_comes_once` in [`rust_payers.rs`](../../../crates/quorate/tests/users/rust_payers.rs) failed before. The three libraries share that code.

**Why that stays.** After a loss, the shard can check only those of a bookmark's hashes that lie within its own outcomes. A reader that has had the shard's last two outcomes, and one whose branch parted just before them, bring the same ones. The feed must give them to the second.
`after_a_loss_no_bookmark_tells_an_outcome_that_its_reader_has_had_from_one_that_is_new` runs both. More rungs would only move the place at which that happens. The libraries forget an owed approval once they have given it, so such a repeat includes those.
