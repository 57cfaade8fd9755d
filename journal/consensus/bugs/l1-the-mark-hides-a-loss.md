# L1: The mark of an opened store hid a loss of data

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for Q3, and brought back K2.

**How it showed.** Every node was wiped, and its first start was refused for a setting. Or every store's files were deleted, and the empty mark stayed. The fleet began at
generation 0, and an old open ran again.

**Cause.** The mark was written before the list of peers had the loss, and was never removed.

**Fix.** It is written after that, and removed once the store has a file of its own.

**Test.** `data_dir::tests::a_node_that_has_only_waited_has_lost_nothing_and_is_not_marked_again` has both cases. They were added with the fix; the tester's script showed
the failure.

## Two more ways

The next tester hid the loss again, 3 times of 3 each, with every disk of the fleet lost.

| Way | Cause | Fix |
|---|---|---|
| `witness/` held `lost+found` | Any entry counted as a file of the store | Only a name that the store gives counts |
| The list of peers was on a full disk at the first start | The failure was a warning, and the start then hid the loss | That start is refused |

I had seen the second by reading, and left it. The test above now has a stray folder, and `known_peers::a_start_is_refused_if_it_would_hide_a_loss_that_cannot_be_saved` has the
full disk. Both failed before the fix.

**Cost.** A wiped node whose list of peers can be read and not written stays down until that is mended.
