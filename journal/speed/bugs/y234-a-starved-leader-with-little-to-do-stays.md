# Y234: a starved leader with little to do can stay for over eight seconds

> Open. The manual says that it leaves after about two seconds. Release 0.10.0 left after 0.4 to 1.1 s.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** Run three nodes with one shard at 200 decisions a second. Stop the leader for 90 ms of every 100, by SIGSTOP and SIGCONT.

**How it showed.** The leader handed over after 1.2 to 5.2 s, and once not within 8 s. In that run a vote's p99 was 97 ms, and nothing was refused. At 1,500 decisions a second, with stops of 300 ms, both builds left within 0.3 s.

**Cause.** Since the fix of [Z81](z81-leaders-hand-over-by-noise.md), only a busy loop gets the quick verdict, and any other [must have a load that lasts](../lasting-loads.md). That explains two seconds. The rest is not traced.

**Cure.** None was tried. **Test.** None.
