# O16: a slow clock at the restore hid the loss

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** `cluster restore` ran on a machine whose clock was 8 s slow. An export of a period in which five approvals were lost said "complete".

**Cause.** The gap of a restore ended at that one clock's time.

**Fix.** The first adoption after a restore extends the gap to the replicas' clocks. The time from which a restored shard draws its generations apart moves with it.

**Test.** The simulator's `the_gap_of_a_restore_lasts_until_its_fleet_starts_by_the_nodes_own_clocks`.

**Cost.** The gap also covers the time between the restore and the first start. If the nodes' own clocks are slow too, it still ends early.

**Rerun.** The testers' cases pass. We did not run the simulator's new test without the fix.
