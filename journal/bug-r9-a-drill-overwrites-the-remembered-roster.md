# R9: A drill that had grown overwrote the remembered roster of the fleet that it came from

**Found by** a tester, a model that did not write the code. It is the third form of a mistake in the fix of [R1](bug-r1-restored-nodes-key-signs-receipts.md).

**How it showed.** 0.3.0 restored a drill, which added a node. A machine looked at it once. With production's cluster file, `committee show` then dialled the drill's new node, and gave an epoch from before a freeze.

**Cause.** Fleets without a restore's id shared one file among the pins, and each fix had guessed from a history whose it was. A drill that has grown fits every such guess.

**Fix.** A history is kept under a key of the cluster file that fetched it, and read under any key of the file in use. No two fleets share a node's key.
It goes to the shared file only if nothing shows a restore: an id, an order that is signed for one, or a roster that names keys which the file has retired. The shared one counts only where it continues the file's own.

**What failed.** I first dropped the shared file altogether, and ran only the tests of restores. `trust::nothing_is_paid_on_the_receipt_of_a_key_that_has_left` then failed: a rekey that was learned
through one cluster file no longer reached a command that used the founding one.

**Test.** `pins::tests::a_fleet_that_was_restored_without_an_id_is_not_judged_by_the_lost_ones_roster` has the case. The tester's script failed before, and passes.

**Cost.** One more small file. A drill of 0.3.0 whose every node has been replaced still passes for the founded fleet, on a machine that has kept nothing else.
