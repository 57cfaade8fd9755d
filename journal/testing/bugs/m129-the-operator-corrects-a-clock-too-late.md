# M129: the simulator's operator corrects a very slow clock too late

> A proposal rightly waited for the clocks, and the judge gave up just as the operator corrected one.

**Found by** the simulator, in seed 901026137 at `948f1f38` and `cbb4d187`. A model traced it.

**How it showed.** One node of three was written off, and the clock of another was 425 days slow. A proposal got `waiting_for_clocks` for a minute, and the judge called that a stall.

**Cause.** Only the right clock allowed the proposal's terms, so the shard [had to wait](../../rules/bugs/m64-a-deadline-past-the-longest-life.md#the-window-to-submit). The simulator's operator corrects such a clock only once a waiting request is late. This one's window to submit was as long as the judge's patience.

**What would mend it.** The operator should also act once any request has been told to wait for a clock that is far behind. We have not tried that, since it shifts other seeds just before a release.

**Test.** None shows the false alarm. The scripts in `clocks.rs` cover the wait itself.

**Since mended,** in just that way. [Seed 901043315](../open-seeds.md#the-last-three-seeds-of-090) was the same.
