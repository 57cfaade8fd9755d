# Y267 and Y268: a status ended a comparison, and an order did not

**Found by** a tester, a model that did not write the code, on unchanged processes.

**How they showed.**

- **Y267.** After a power cut, a copy's disk came up with three nodes that had lagged. One `fleet status` then let it pass on its ledgers, and a payment read `interrupted`.
- **Y268.** A write-off failed for as long as it was sent to the only node that had the last record.

**Cause.** Every poll told the fleet to do without the nodes that it did not wait for. A status waits for none that is down, and the word held for good. The node that sent it did not take it itself.

**Fix.** Only an order that the fleet committee has signed spares its nodes, for ten seconds, and also where it entered.

A status had needed that, to get the epoch for which the order is signed. While its poll waits for a comparison, it now gives the node's own witnessed epoch, provided that most nodes agree and that none remembers a later one. Every node notes that epoch in its list before it acknowledges it, and the order itself is still judged under a ceiling.

**A failed cure.** At first a status spared nobody. Two tests of broken moves then failed: the status no longer showed the end of a move that one witness held, so it promised that a write-off would lose nothing, and the write-off lost the shard. So a status still releases a witness that knows of a move which another lacks.

**A second fix.** A status still spared the silent nodes where the copy had rotated the fleet committee, or had a move that another node lacked. An empty node lacks every move, but [no longer counts](y363-a-status-beside-an-empty-disk.md). Now neither a status nor an order that cannot be judged spares anyone while the comparison is [contested](y390-a-copy-that-changed-its-roster.md#the-fix). The nodes that lagged were counted by the copy, so they object, and with the silent ones they are most of the fleet. The failed cure does not return, since a node that has only lagged behind a true move objects to nothing. `nor_does_it_if_the_copy_has_moved_a_shard` and `nor_if_it_has_rotated_the_fleet_committee` show it.

**Left.** A copy that has done either, and has taken no census, as when it was resumed with its memory and stopped within a minute. Its disk is then that of a true node which alone has a move's end, and there the status must show that move. `nor_if_it_has_moved_a_shard_and_taken_no_census` is expected to fail.

**Cost.** Such a status waits out its poll, which is one to three seconds by the fleet's size (calculated).

**Tests.** `a_status_releases_nothing_of_a_copy_and_still_gives_the_epoch_for_an_order` and `a_write_off_can_be_given_to_the_only_node_that_has_the_last_records`, each with a planted bug.
