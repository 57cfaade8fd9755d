# Y105: comparing old entries floods slow disks

> Open. After a migration from 0.8.0, one old certificate costs each peer thousands of reads.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet of 0.8.0 with five replicas approved 1,500 payments, and was migrated, checkpointed and restarted. A preloaded library then added 8 ms to every read, also to cached ones. One reader waited up to 14 s for `certificate?times=true`. Eight readers all got `busy` for 25 s, and there were two elections. That showed in 2 runs of 2, and with 0.10.0 too. At 3 ms the wait was up to 13 s. With the same history written by today's code it was at most 1.3 s.

**Cause.** By reading, [a comparison](../comparing-old-entries.md) asks every peer for 256 entries to confirm one. It asks again every 300 ms, and drops the question and its answers after 1 s. The lender queues each repeat as a new loan, up to 64 of them.

**Cures.** None has been tried. The asker should ask for less and keep late answers, and the lender should merge repeats.

**Test.** `one_old_certificate_floods_no_slow_disk` in [`comparisons.rs`](../../../crates/sim/tests/repair/comparisons.rs). Its second certificate takes 14 s of simulated time. It is expected to fail.
