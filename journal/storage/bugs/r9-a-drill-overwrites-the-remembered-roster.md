# R9: A drill that had grown overwrote the remembered roster of the fleet that it came from

**Found by** a tester, a model that did not write the code. It is the third form of a mistake in the fix of [R1](r1-restored-nodes-key-signs-receipts.md).

**How it showed.** 0.3.0 restored a drill, which added a node. A machine looked at it once. With production's cluster file, `committee show` then dialled the drill's new node, and gave an epoch from before a freeze.

**Cause.** Fleets without a restore's id shared one file among the pins, and each fix had guessed from a history whose it was. A drill that has grown fits every such guess.

**Fix.** A history is kept under a key of the cluster file that fetched it, and read under any key of the file in use. No two fleets share a node's key.
It goes to the shared file only if nothing shows a restore: an id, an order that is signed for one, or a roster that names keys which the file has retired. The shared one counts only where it continues the file's own.

**What failed.** I first dropped the shared file altogether, and ran only the tests of restores. `trust::nothing_is_paid_on_the_receipt_of_a_key_that_has_left` then failed: a rekey that was learned
through one cluster file no longer reached a command that used the founding one.

**Test.** `pins::tests::a_fleet_that_was_restored_without_an_id_is_not_judged_by_the_lost_ones_roster` has the case. The tester's script failed before, and passes.

**Cost.** One more small file.

## A drill whose every node was replaced

Its roster then names no retired key, so its history still went to the shared file. Earlier releases put it there too, where it passed for the founded fleet's on a machine that had kept nothing else.

**Fix.** The receipts tell. A founder vouches for a founded fleet's first order. A drill's has the receipt of a stand-in, which its roster never lists. A history that only such nodes vouch for
is not shared, and a shared one counts only for a cluster file that trusts one of them. An unlisted receipt alone is not enough, since an earlier release may have merged a drill's into the live fleet's history.

**Test.** `pins::tests::a_drill_whose_nodes_were_all_replaced_does_not_pass_for_the_fleet_that_it_came_from` failed before. On real processes, a look at such a drill of 0.3.0 wrote the shared file with 0.5.0, and now does not.
