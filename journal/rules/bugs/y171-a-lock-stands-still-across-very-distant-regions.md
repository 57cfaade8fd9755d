# Y171: a lock stands still across very distant regions

> Open. The fix of Y163 brings Z72 back where regions are 300 ms or more apart.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Run 12 nodes in three zones, at round trips of 200, 300 and 350 ms. Start a lock of 5 s while two other committees of its shard keep rotating.

**How it showed.** The lock ended after 25 and 32 s, was still open at 47 s, and a fourth run met the limit of 60 s. The open one executed 0.7 s after the neighbours stopped. Before [Y163's fix](y163-a-lock-beats-a-veto-under-flapping-cuts.md) it took 23 to 28 s. At 70, 140 and 200 ms it takes 14 s. Release 0.10.0 was not run here, but it stood still even at those shorter distances.

**Cause.** It is not traced. Reads probably end over a second apart, which `watch` in `service_clock.rs` takes for an outage.

**Cure.** None was tried. The clock must tell a slow read from silence, as by hearing single witnesses. Y163's fix stays, since a lost veto is worse than a late lock.

**Test.** None.
