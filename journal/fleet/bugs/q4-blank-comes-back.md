# Q4: Deleting `data/blank` did nothing on a node that had not met its peers

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for K2, and was never released.

**How it showed.** The step that a node's log advises, done one machine at a time, left the network waiting: each start wrote the mark again.

**Cause.** That of [Q3](q3-restart-before-founding.md).

**Fix.** The same.

**Test.** `data_dir::tests::a_node_that_has_only_waited_has_lost_nothing_and_is_not_marked_again`.

**Cost.** None.
