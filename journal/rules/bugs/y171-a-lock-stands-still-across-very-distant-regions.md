# Y171: a lock stands still across very distant regions

> Mended at level 9. The fix of Y163 had brought Z72 back where regions are 300 ms or more apart.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Run 12 nodes in three zones, at round trips of 200, 300 and 350 ms. Start a lock of 5 s while two other committees of its shard keep rotating.

**How it showed.** The lock ended after 25 and 32 s, was still open at 47 s, and a fourth run met the limit of 60 s. The open one executed 0.7 s after the neighbours stopped. Before [Y163's fix](y163-a-lock-beats-a-veto-under-flapping-cuts.md) it took 23 to 28 s. At 70, 140 and 200 ms it takes 14 s. Release 0.10.0 was not run here, but it stood still even at those shorter distances.

**Cause.** Only one read of a shard is under way at a time, and it takes up to three waves while the ledger changes. So reads ended over a second apart, which the clock takes for an outage.

**Fix.** The clock hears the fleet by [soundings](../soundings.md), which has the figures and the cost. The retention's clock does too.

**Tests.** `a_lock_is_seconds_late_at_most_however_far_its_regions_are_and_however_long_it_is` and `a_lock_runs_across_regions_that_lose_one_frame_in_a_hundred`, in the simulator's `locks/regions.rs`.
