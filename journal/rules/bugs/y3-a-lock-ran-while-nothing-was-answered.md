# Y3: a time lock ran out while every veto failed

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** One node of three was stopped, and another's syncs took 500 ms. Every request timed out. A lock of 10 s still ran out within 100 s, and removed the member who had tried ten times to veto it.

**Cause.** A leader measures its service in slices of half a second, each of which ends once a probe has passed. A slice that took over a second counted for half a second, on the idea that an outage is one long slice. A slow disk makes an endless row of them.

**What else was wrong.** Asking "could a veto have got through in each moment that counts?" gave three more cases. Each has a test in the simulator's `locks.rs`, and all four tests failed before the fix.

| Case | Before | Rule now |
|---|---|---|
| Every commit is slow, under load | Half a second for each commit | A slow slice counts for nothing |
| A client waits for each answer, so the log is idle for a moment between slow commits, and a probe passes there | A lock of 20 s ran out in 80 commits | A slow slice also takes back the slice before it, in which the outage began |
| The shard is idle. The lock's own entries are slow, and each was due again as the last ended, so they kept every read waiting | A lock of 10 s opened after 1,050 ms of prompt answers | An outage does not count towards the length of a step. So the shard answers for a whole step between two entries |
| Most of the fleet is near the leader, and its followers are 2.2 s away. The probe asked only the log and the fleet | Two minutes counted, with no read answered | A lock's probe also takes a ReadIndex round |

The third case explains why the tester saw the fault with no other traffic.

**Options not taken.**

- *Count a slice if its probe passed within a request's whole patience of 2 s.* A probe starts as the last one ends, which is just as a sync ends, the best moment there is. Other requests can wait twice as long. So the bound stays at one second.
- *Credit a slice only once the next probe has passed.* A step must begin after the approval that it counts for, so each step would lose a probe's round trip, and the steps of a short lock are 50 ms long. Taking a slice back costs nothing while the shard is well.
- *Give the retention's clock a round too.* It runs on every idle shard of a network with a retention, and would add two frames a second to each follower. It shares the other three rules.

**Cost.** On a busy shard whose commits take between one and two seconds, requests get through and locks stand still. That is the safe side.

**Left.** The last slice before a lock opens, or before its leader falls, is never taken back. That is half a second for each leader.
