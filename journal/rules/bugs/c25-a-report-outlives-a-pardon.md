# C25: after a restore, a report can outlive a pardon (open)

**Found by** the simulator, in seed 170009876 at `06be4e2e`.

**How it showed.** A committee gave a pardon in epoch 7, and a restore took it back to epoch 5. A power cut interrupted the proof of the lost epochs, and proving was closed.
A member who still knew the lost epoch signed a report. One copy waited 2.8 s on a stalled link, and the client was told `unsettled`. Meanwhile the committee reached a new epoch 7, which pardoned that very key.
The copy then arrived and froze the committee, though the manual says that no report that was signed before a pardon counts after it.

**Cause.** A [report](../reports.md) names the last pardon by the number of its epoch, and a restore lets a number be used twice. The late copy was allowed, since its client had been left in doubt.

**What it can do.** It can freeze a committee, or bar a thaw, by reports that its members really signed. It approves nothing. Each further pardon has a higher number, so each lost pardon can do this only once.

**Why it is open.** The service cannot tell that report from one that was signed after the new pardon, since their bytes are the same. A report would have to name the hash of the pardon's epoch, which every later epoch would then have to carry.
Even that would not tell two pardons apart whose epochs are equal. We found this in the last check of 0.8.0, too late to change what is signed.

**A wrong guess.** Every copy that the client sent had been answered two seconds before the freeze, so we feared that a refused report had been kept. A trace of the forwarded frames showed the stalled one.

**Test.** `reports::a_pardon_ends_the_reports_that_followed_one_which_a_restore_lost` is expected to fail. The simulator's judge is unchanged, so the seed still fails.
