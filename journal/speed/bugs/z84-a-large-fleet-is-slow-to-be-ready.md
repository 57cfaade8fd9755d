# Z84: after a power cut, 3,000 nodes are ready only after 17 s

> Open. A booting witness sleeps between passes for a millisecond per ten nodes. That explains about 6 s.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** In one run on 100 servers, half of the processes ran after 1.6 s, and the last after 3.8 s. Half were ready after 21.0 s, and the last after 23.2 s.

**Cause.** At 3,000 nodes that sleep is up to 300 ms at each of five levels, down and up. A trace shows four waves in a row: a sweep that later starts outdate, a second sweep, the gate and an announcement. The rest may be one lost try, since the first two last up to 6.3 and 9.6 s at that size. The tester did not see one.

**Cures.** The tester gave 100 nodes a deeper overlay and the timers of 3,000, in an instrumented build.

| Build | Seconds from the last start to readiness |
|---|---|
| The timers of 100 nodes | 0.8, 0.8, 0.7 |
| The timers of 3,000 | 5.5, 5.5, 6.0 |
| A rest of 20 ms, and longer only when starved | 1.2, 1.2, 1.3 |
| Quicker retries, which failed | 5.8, 5.9, 5.6 |

The short rest must still let 3,000 nodes boot on one machine, which was not tried.

**Test.** There is none, since it takes thousands of nodes or an instrumented build.
