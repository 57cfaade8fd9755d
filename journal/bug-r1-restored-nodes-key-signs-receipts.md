# R1: On a restored fleet, `verify --approved` takes the receipt of a key that has left (open)

**Found by** a tester of this release's fixes, a model that did not write them. It is what is left of O9.

**How it showed.** After a restore, one node was removed and one rekeyed. With either old key, and a member's key that had been rotated out, a certificate for a decision
that never ran passed, even on a machine that knew the new roster.

**Cause.** A key counts as departed if the roster's history once had it. A restored node's key is in no roster, only in `cluster.toml`.

**Fix.** None was tried, for lack of time. A key of the file should count as departed once the remembered roster has removed its node, or rekeyed it since the restore;
the file must then say at which version that was.

**Test.** `restored_fleets::nothing_is_paid_on_the_receipt_of_a_restored_nodes_key_that_has_left` is expected to fail.

**Cost.** None.
