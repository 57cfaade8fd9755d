# Y172: cuts of under a second count for a lock

> Mended at level 9, and still in 0.10.0. A veto could lose while the links flapped quickly, which broke promise L.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Follow [Y163](y163-a-lock-beats-a-veto-under-flapping-cuts.md) with a delay of 10 s, and cuts of 0.7 s with 0.15 s between them.

**How it showed.** A veto that was sent 1.5 s early lost in one of ten trials, and that did not repeat. On 0.10.0, one that was sent 4.1 s early lost in one of four.

**Cause.** A silence of up to a second counted in full. So the lock ran whenever the leader's reads passed in the gaps, while a veto's connection could stay in TCP's back-off for ten seconds.

**Fix.** As a lock ends, the fleet is [sounded](../soundings.md) eight times a second, and missed time is taken off twice. That entry has the figures and the cost.

**Test.** `a_lock_stands_still_through_cuts_of_under_a_second`, in the simulator's `locks/regions.rs`.
