# Y172: cuts of under a second count for a lock

> Open, and in 0.10.0 too. A veto can lose while the links flap quickly, which breaks promise L.

**Found by** a model tester, on release builds of `fb691c2c`.

**To reproduce it.** Follow [Y163](y163-a-lock-beats-a-veto-under-flapping-cuts.md) with a delay of 10 s, and cuts of 0.7 s with 0.15 s between them.

**How it showed.** A veto that was sent 1.5 s early lost in one of ten trials, and that did not repeat. On 0.10.0, one that was sent 4.1 s early lost in one of four.

**Cause.** It is not traced. The leader's reads probably pass in the gaps, while the veto's connection stays in TCP's back-off.

**Cure.** None was tried.

**Test.** None.
