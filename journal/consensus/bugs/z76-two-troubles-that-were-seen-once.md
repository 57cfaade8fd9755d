# Z76: two troubles that were each seen once

> Open. A replica stayed unsure for 150 s, and a test of rival proposals failed with its message lost. Neither is traced.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. The fleet had 24 nodes at round trips of 8, 60 and 65 ms, with `pace = "8ms"`, under load. All five replicas had been stopped by SIGTERM and started. The first winner was cut off two seconds later, another won, and the shard went back to the first. The node that had led before the restart then said `replicas_unsure` for the remaining 150 s, and logged nothing. Its link to the leader had just moved to BBR. Seven more runs that aimed at it passed.
2. `each_pile_up_has_one_winner` failed once on a busy machine, and its message was lost.

**Cause.** It is not known. The replica may only have been behind, and the tester's own carrier of packets may have had a part.

**Cures.** None has been tried.

**Test.** There is none, since neither has been repeated.
