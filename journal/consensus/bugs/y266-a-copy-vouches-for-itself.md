# Y266: one disk of a copy and a partition undid a removal

**Found by** a tester, a model that did not write the code, on unchanged processes, in 6 runs of 7.

**How it showed.** Three nodes of seven were cut off. The other four removed a member. One of those then started on a copy's disk, and reached only the three. After the heal the true nodes stopped, and the committee read its old epoch.

**Cause.** A [comparison](../comparing-a-start.md) counted its own node in the running majority. That majority met the epoch's only in the very disk that was in doubt.

**Fix.** The others must be half of the roster. A start's introduction needs as many, so that costs no availability. [Denials](y205-a-copy-only-extends-the-original.md) end the tester's case too, since the three lack the copy's generation. But they say nothing of an order, or of a record that is only accepted.

**Test.** `a_copy_and_the_nodes_that_were_cut_off_undo_no_epoch`. Either cure alone passes it.
