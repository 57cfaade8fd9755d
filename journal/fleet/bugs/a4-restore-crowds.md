# A4: A restore put most of every shard on one machine, in silence

**Found by** a tester, a model that did not write the code.

**How it showed.** Three machines had the nodes 0 and 3, 1 and 4, and 2 and 5. A restore to three machines of two nodes each gave them 0 and 1, 2 and 3, and 4 and 5. One death then cost 12 of 24 approvals.

**Cause.** Replicas stay with their numbers, and a restore did not check the layout as a founding does.

**Fix.** It makes the same check, on the stand-ins' machines, and writes nothing if that fails. `allow_crowding` overrides it, as at a founding.

**Test.** `restored_fleets::neither_a_restore_nor_a_later_growth_gives_one_machine_most_of_a_shard`.

**Cost.** Such a file must list its nodes in the roster's order, or have that line.

## Zones

The next tester restored zones a, b, c, a, b, c from a file that listed a, a, b, b, c, c. The stand-ins kept the old names, and one real zone's loss cost 9 of 18 approvals.
A file of several zones is now refused if it puts nodes of two old zones in one. To keep the file's zones would have moved shards at the first order, and left them crowded until then.
`a_restore_joins_no_two_zones_in_silence` failed before.
