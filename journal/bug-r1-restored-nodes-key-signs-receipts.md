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
