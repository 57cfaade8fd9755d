# C22: a restore was taken for a salvage, and named a loss from 1970

**Found by** a tester, a model that did not write the code, on real processes. C15's fix brought it, and no release had it.

**How it showed.** A shard had once lost its disks, and a sound time followed. After a later restore, `audit export` and `committee show --at` refused that time for good. It took a backup of a fleet on hold, a restore by 0.3.0, or a backup whose machine's clock was 11 s slow.

**Cause.** Once a shard has lost a generation, the gap of each salvage is told from the start of time. A gap does not say what made it, and every loss counted as a salvage unless a hold began exactly at its end. Those three restores leave a loss with no such hold.

**Fix.** A loss is also a restore's if the next gap is that of the restored shard's first start, whose time the record of generations holds. So is the first of the two losses that C15 has a restore log. Only answers change (`state/holds/misdated.rs`).

**Not done.** Excluding any loss that lies one loss before such a start would also exclude a real salvage that a restore followed, and bring C15 back. So the second loss must begin before the first, and 10 s or more before the first ends.

**Test.** `a_restore_is_not_taken_for_the_salvage_before_it` has the three forms, each of which failed. It also checks that the salvage keeps its gap.

**Left.** By reading, the gap is still too wide if the backup's clock was 10 s slow, and the restoring machine's clock shows a time before even that.
