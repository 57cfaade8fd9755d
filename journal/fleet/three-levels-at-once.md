# Three levels at once

> Release 0.11.0 adds level 9 and still runs at level 7, where each earlier release spoke only two levels.

**The problem.** Level 8 is released, so what its nodes cannot follow needs level 9. By custom the floor would then rise to 8.

| Option | Verdict |
|---|---|
| Raise the floor to 8 | A fleet of 0.10.0 may never have finished its upgrade, so its data would need a second offline migration. It would end the bugs that only mixed fleets of 0.9.0 have, such as Z53's old payer |
| **Keep the floor at 7** | Chosen. A log already passes through each format's steps in order, so an order can take a fleet from 7 to 9 |

**What went wrong.** Three places compared an entry's format with a literal 8. We found two by searching. The third, `asks_for_inspection`, would have moved every check of signatures back onto the core's thread with no wrong answer, and three unit tests caught it.

**Checks.** CI now builds both 0.9.0 and 0.10.0, and rolls a fleet of each forward, back and forward under load. The simulator's seeds from 3,000,000,000 on mostly upgrade from level 8. A model tester rolled fleets of `6d96dea4` both ways, with a shelf, a gate, executors and backups, and over 19,000 answers were unchanged.

**The cost.** CI builds one more release, which takes about 1,100 s of CPU.

**What is left.** The fixtures of format 8 were written by a build a little later than `6d96dea4`, in the same formats. Level 9 has none yet.
