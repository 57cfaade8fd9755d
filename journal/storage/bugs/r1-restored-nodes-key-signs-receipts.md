# R1: On a restored fleet, `verify --approved` takes the receipt of a key that has left

**Found by** a tester of this release's fixes, a model that did not write them. It is what is left of O9.

**How it showed.** After a restore, one node was removed and one rekeyed. With either old key, and a member's key that had been rotated out, a certificate for a decision
that never ran passed, even on a machine that knew the new roster.

**Cause.** A key counts as departed if the roster's history once had it. A restored node's key is in no roster, only in `cluster.toml`.

**Fix.** A node of the file has left once the remembered roster has dropped its number, or lists another key for it that the file has not retired. A restore retires every
key of the old fleet, so such a key came later. We had thought that the file must gain the roster's version at the restore; it need not, so those of 0.3.0 are covered too.

The Python client has no counterpart of `--approved`. Like plain `verify`, it takes the receipts of all past keys.

**Tests.** `restored_fleets::nothing_is_paid_on_the_receipt_of_a_restored_nodes_key_that_has_left` and `..._of_a_restored_node_that_was_removed`.

**Cost.** If a node's key is changed in the file by hand, its receipts are refused until this machine has read the new roster.

## A fleet that 0.3.0 restored

The next tester showed that those were not covered after all, on a machine that had seen an order of the old fleet after the backup. Such a fleet has no id, so the machine judged it by the lost
fleet's longer roster: a true receipt was refused, and a replaced key's passed.

A remembered roster now counts for a file only if one of that file's nodes is listed in it. Otherwise it is kept under the first node's key, and one that 0.3.0 saved is known by its receipts.
I got that wrong twice, and a tester showed each. Without the receipts, a restored fleet that had replaced all its nodes could not be found. With them alone, a drill overwrote the live fleet's roster,
since every answer has its own node's receipt. To replace a roster that the fleet's own does not extend
would not do, since the restored one is a prefix of the lost one, as a lagging node's is. `pins::tests::a_fleet_that_was_restored_without_an_id_is_not_judged_by_the_lost_ones_roster` failed before.
