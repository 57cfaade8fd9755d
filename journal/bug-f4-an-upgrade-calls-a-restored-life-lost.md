# F4: An upgrade called all the life of a restored fleet lost

**Found by** a model tester, which did not write the code.

**How it showed.** Commit 1b36d3dd restored a fleet and closed proving. After the upgrade, no export was complete and `--at` had no answer, from the restore until the upgrade.

**Cause.** That commit noted no [hold](bug-r2-gap-ends-before-the-old-fleet.md). The first new leader began one and ended it at once, by its own clock.

**Fix.** Such a hold ends at the deadline of the order that closed proving, since it was given no later.

| Option | Verdict |
|---|---|
| Note the time as the old entry is replayed | Checkpoints of that commit lack it, and replicas would differ |
| The time of that entry, or of the first open after it | Only the old log has them, which a retention deletes. A leader would have to search all of it before it served. We did not try that |
| No gap if proving was closed | The time in which the old fleet may have run would stay "complete" |
| **The order's deadline** | Chosen |

**Test.** `formats::restored::the_time_of_its_hold_becomes_a_gap_and_the_time_since_does_not` fails without it.

**Cost.** The gap lasts for the order's `--life` after the closing: six hours by default. The tester's script asks about the first seconds, so it passes only with a short `--life`.
