# Y444: a revived node that first ran 0.9.0 could not be upgraded

> Mended. It is what the fix of Y321 had left, and no release has it.

**Found by** a model tester on real processes, in 3 runs of 3.

**How it showed.** A machine died in the middle of an upgrade from 0.9.0, and its successor first started on that release. Its upgraded peers refused it, and on the new release it exited with the advice to migrate the whole fleet. So it ran on neither. So did a prepared node whose mounted disk hid `data/new`.

**Cause.** Release 0.9.0 notes level 6 until it meets its fleet. The new release believes that note unless the node's list leaves no room for a disk with such data. It took a list with no token for one that leaves room, and a successor's list has none.

**Fix.** A successor has no earlier disk, and nor has a blank node that never had a token. So their notes count for nothing.

**Test.** `a_successor_that_never_met_its_fleet_needs_no_migration`. **Cost.** None.
