# M11: a rebuild did not wait for a survivor that was being removed

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** Two of three replicas died, and the third was removed from the roster. It was restarting when `fleet rebuild --lost` ran. The order was taken, and all 20 certificates read `interrupted`, though that node came back with its whole log.

**Cause.** The wait for silent voters left out those that the roster no longer lists.

**Fix.** It waits for every voter that is not written off. Surveys already ask a removed node for as long as a shard is placed on it.

**Cost.** A removed survivor that is really gone must now be written off before the rebuild. That is refused if it would leave an older roster without a majority. By reading, the rebuilt shard could not have swept that roster with the node down either, so we added no other way out.

**Test.** `a_rebuild_waits_for_a_survivor_that_was_removed_until_it_is_back_or_written_off`, in the simulator. Before the fix the order was accepted.
