# O11: two fleets of which no backup could be made

**Found by** testers, models that did not write the code, on 0.3.0.

**After a restore.** The operator's machine remembered a roster from after the backup, by the network's id. The longer history won every merge, so each backup said that the roster had changed.
The roster is now remembered for each restore, by [its id](o6-restored-fleet-identity.md). Committees' pins stay shared, since they expose a lost epoch.
Test: `a_restored_fleet_is_backed_up_and_grown_by_a_machine_that_saw_a_later_roster`. For a fleet that has no id, see [R9](r9-a-drill-overwrites-the-remembered-roster.md).

**Past 853 shards on a node.** A node's status was cut to 64 KiB in silence, so the other shards seemed to have no leader. The bound is now 384 KiB, which holds all 4,096.
Test: `a_node_with_very_many_shards_reports_them_all_and_is_backed_up`, with 900. We did not run 4,096, nor that test without the fix.
In the tester's case, five nodes with 1,000 shards, the status and `can-stop` now pass. Its backup did not end within 100 s, with a debug build on an overloaded machine, and neither did the control with 800.
We suspect the reads of the floors, which go one shard at a time, and did not confirm it.
For 0.9.0 that backup of five nodes and 1,000 shards was run once more, on a dev build at a load of about 65 on 32 cores. It ended after 42.5 s, so it is slow and does not hang.

**Cost.** None below 853 shards on a node.
