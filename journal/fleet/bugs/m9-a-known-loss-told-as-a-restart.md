# M9: a known loss was told as a harmless restart

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

**How it showed.** Two of three replicas approved `invoice-17` and died, and were revived as the runbook advises. The export said `complete`, a new executor was told that nothing was missing, and the same reference was approved a second time. `--give-up-log` on every replica did the same.

**Cause.** A shard recorded a loss only if the witnesses proved one, or after a rebuild. Approvals are not witnessed. An election in which most voters had empty or cut logs looked like one after a power cut, though each of those voters knew better.

**Fix.** A replica that starts with no state, or whose log an operator cuts, says so in its claims. They are on its disk, and go with each vote. If most voters say so or are written off, the winner's first entry is `AfterLoss`. The adoption that follows records a loss and holds references, as a rebuild with survivors does.
The replica stops saying so in the write that records the commit of the entry which admits it.

| Option | Verdict |
|---|---|
| Go by the node's `has_lost_data` | It never clears, so every power cut of a fleet with replaced disks would be a loss |
| Count the voters whose logs are empty | A restart during the refill hides the loss, and a cut log is not empty |
| Go by the order to revive | It misses wipes, `--accept-empty` and the give-up options |
| Say it in the adoption | The voters are admitted before that entry, so a power cut between the two forgets it |
| **A mark in the claims, and the winner's first entry** | Chosen |

Only the last was built. The mark is a value of an existing field that 0.8.0 stores, passes on and clears without harm. The new kind of first entry needs level 7, so the fix holds once the upgrade is finished.

**A second case.** With the loss recorded, the new tests still failed: a reader who starts from the oldest outcome was told `restart`. It heard of a loss only from the hole that a salvage leaves, or after a restore. So it had never heard of a rebuild with survivors either. It now hears of every loss that left no hole.

**A wrong guess.** At first every empty log carried the mark. Seed 271 then reported a loss within D's bounds: a founder had voted and died before the first entry, and two more of five were wiped. So a vote for an empty log clears the mark, since every member was empty then. The judge was not changed.

**Cost.** After most of a shard's disks are lost at once, references are held until each committee rotates, exports are incomplete and executors stop at a gap, even if the survivor had everything. It cannot know that it had.
A shard whose generation began so gives `salvage` as the cause.

**Left.** Disks that are rolled back still leave no trace. If every replica is empty and an election begins, and then one gets a lagging disk back before the salvage is logged, the others have cleared their marks.

**Tests.** `lost_logs.rs` among the simulator's scripts: a revival, a give-up, and wipes with a power cut at 150 moments of the recovery. Those three failed before. A fourth wipes the disks in turn, and requires that no loss is told.
`survivors_that_lagged_keep_their_history_and_the_shard_admits_its_loss` now has a new reader too.

**A false loss in a move.** The rule counted either set of voters. But once the winner's log proves the joint step to be committed, most new voters hold all that is stable. So the old voters' losses no longer count then.
Without that proof they still do. `a_move_records_no_loss_while_its_new_voters_have_their_disks` has both sets.
