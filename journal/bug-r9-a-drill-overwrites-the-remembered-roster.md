# R9: A drill that had grown overwrote the remembered roster of the fleet that it came from

**Found by** a tester, a model that did not write the code. It is the third form of a mistake in the fix of [R1](bug-r1-restored-nodes-key-signs-receipts.md).

**How it showed.** 0.3.0 restored a drill, which added a node. A machine looked at it once. With production's cluster file, `committee show` then dialled the drill's new node, and gave an epoch from before a freeze.

**Cause.** Fleets without a restore's id shared one file among the pins, and each fix had guessed from a history whose it was. A drill that has grown fits every such guess.

**Fix.** Nothing is written to the shared file. A history is kept under a key of the cluster file that fetched it, and read under any key of the file in use. No two fleets share a node's key.
What an earlier release left under the shared name is read only while there is nothing else.

**Test.** `pins::tests::a_fleet_that_was_restored_without_an_id_is_not_judged_by_the_lost_ones_roster` has the case. The tester's script failed before, and passes.

**Cost.** A cluster file that no longer lists that node starts with no remembered roster, until its first command that reaches the fleet.
