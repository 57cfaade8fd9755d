# P69: With `allow_gaps=True`, Python gave what a lost freeze had held before it told of the loss

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A payer passed `allow_gaps=True`, and stopped by itself at the gap `loss`. After a restore had lost a freeze, the thief's approval came on a page with no gap, ahead of the page that had it.

**Cause.** The fix of [P59](p59-a-library-pays-before-the-gap.md) looked for a loss only where it would raise.

**Fix.** What a freeze held waits for the page that tells of the loss. An approval that was already in hand comes on a page with that gap.

**Tests.** `test_a_feed_stops_at_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held`, now stricter, and `test_the_rest_of_a_page_in_hand_has_the_gap_of_a_loss_since` failed before.

**Cost.** One loss can be told on several pages. After a restart, each approval in hand takes one more read.
