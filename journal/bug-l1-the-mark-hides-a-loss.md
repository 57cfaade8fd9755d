# L1: The mark of an opened store hid a loss of data

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for Q3, and brought back K2.

**How it showed.** Every node was wiped, and its first start was refused for a setting. Or every store's files were deleted, and the empty mark stayed. The fleet began at
generation 0, and an old open ran again.

**Cause.** The mark was written before the list of peers had the loss, and was never removed.

**Fix.** It is written after that, and removed once the store has a file of its own.

**Test.** `data_dir::tests::a_node_that_has_only_waited_has_lost_nothing_and_is_not_marked_again` has both cases. They were added with the fix; the tester's script showed
the failure.

**Cost.** None.

**Left, by reading.** If the list of peers cannot be saved, the mark is written all the same. No tester has tried this fix.
