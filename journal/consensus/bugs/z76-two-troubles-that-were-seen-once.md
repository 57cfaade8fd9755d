# Z76: two troubles that were each seen once

> Open. A replica stayed unsure for 150 s, and a test of rival proposals failed with its message lost. The first is not traced, and the second was most likely a stall, which the test now allows for.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. The fleet had 24 nodes at round trips of 8, 60 and 65 ms, with `pace = "8ms"`, under load. All five replicas had been stopped by SIGTERM and started. The first winner was cut off two seconds later, another won, and the shard went back to the first. The node that had led before the restart then said `replicas_unsure` for the remaining 150 s, and logged nothing. Its link to the leader had just moved to BBR. Seven more runs that aimed at it passed.
2. `each_pile_up_has_one_winner` failed once on a busy machine, and its message was lost.

**Cause.** It is not known. The replica may only have been behind, and the tester's own carrier of packets may have had a part.

**Cures.** None has been tried for the first. The second is below.

**Test.** There is none, since neither has been repeated.

## The pile-up, tried again

The test passed 120 runs on four shared cores at loads of 30 to 110, and 12 runs with four at a time on one core. We then paused all its nodes once, 4 or 7 s into the run.

| Pause | Result |
|---|---|
| 3 s | Both runs passed |
| 6 s | One of two failed. All 40 proposals of one pile-up were stale |
| 12 s | Both failed. All 40 of one pile-up expired or were refused |

No run had a violation or an unanswered request. The pile-ups begin 5 s apart, so by reading a stall makes two of them name one epoch, and then only one has a winner. The run that first failed took 28.8 s for a workload of 20, which fits such a stall, but its message is lost.

So the test asserted a speed.

## The test that replaces it

A pile-up must begin only once the last has ended, and its proposals need a life that outlasts a stall. We first meant to have the bench hold a storm back until the one before had ended. But `newcomers.toml` overlaps its storms on purpose, and a generator that waits for the system no longer offers the load that it was given.

So the bench is unchanged. The test gives each of the three pile-ups a run of its own on one cluster, with lives of two minutes. Each run goes on from the epoch that the last one left, and must end with one proposal executed and 39 stale. The checker then judges the three histories together. Another model has checked that this is as strict.

We made those runs by hand, and paused all nodes for 6 or 12 s in each, between 3.5 and 6 s after its start. All 21 pile-ups had one winner and 39 stale proposals, with no violation. The test takes about 30 s. A stall of a minute can still fail it, since a request has that long to be submitted.
