# K106: three scripts that passed only with their own seed

> Two had shown faults of the nodes, which were mended without the list of finds being told. The third had a premise that held only by luck.

A model had run them with seeds 2 to 8, and nobody had traced the failures. We ran each with other seeds, at the head and at `01dc743d`, which wrote the note.

| Script | Failures at `01dc743d` | Failures at the head | Whose fault |
|---|---|---|---|
| `a_leader_whose_drive_fails_reads_hands_over` | 7 of 8, each with 18 certificates of 30 | 0 of 300 | The node's. Each repair replaced the file so fast that no tick found the drive failing. By its subject and its code, `3184911c` mended that |
| `peers_that_have_agreed_still_count_once_they_have_lost_the_entry` | 0 of 10 | 0 of 100 | By reading, the node's. A poll began afresh when the next segment passed. `b33e262d` had mended that half an hour before the note |
| `so_does_one_whose_repair_waits_for_a_replica_that_is_away` | 2 of 8 | 24 of 100 | The script's. It failed before its fault, where it asserts that the refilled node leads again |

The helper that replaces a disk also makes it slow, at 40 ms a sync. In the three failures that we traced, the node noticed that after 11 s, and rightly handed its shard over.

**What changed.** The first and the third now run 100 seeds. The third gives the new disk its usual speed, so that only the repair can cause the handover, and it also keeps its old run. The second takes seconds for each seed, so it runs four, and `VETTING_SEEDS` sets more. No limit has changed.
