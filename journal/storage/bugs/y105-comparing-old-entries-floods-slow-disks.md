# Y105: comparing old entries floods slow disks

> After a migration from 0.8.0, one old certificate cost each peer thousands of reads. A peer now reads neighbours together, and answers a question once.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet of 0.8.0 with five replicas approved 1,500 payments, and was migrated, checkpointed and restarted. A preloaded library then added 8 ms to every read, also to cached ones. One reader waited up to 14 s for `certificate?times=true`. Eight readers all got `busy` for 25 s, and there were two elections. That showed in 2 runs of 2, and with 0.10.0 too. At 3 ms the wait was up to 13 s. With the same history written by today's code it was at most 1.3 s.

**Cause.** By reading, [a comparison](../comparing-old-entries.md) asks every peer for 256 entries to confirm one. It asked again every 300 ms, and dropped the question and its answers after 1 s. The lender queued each repeat as a new loan, up to 64 of them, and read each entry by itself.

**Fix.** It has three parts, and no message changes.

- A lender ignores a repeat that its disk is still answering.
- It reads entries that lie close together in one read, as it does for a follower.
- A question that too few have answered stays out for 5 s, and keeps its answers. It names a later position as it goes.

To ask for fewer entries would take a new shape of want. A node of 0.10.0 would answer that without proving its log, so we did not.

**Test.** `one_old_certificate_floods_no_slow_disk` in [`comparisons.rs`](../../../crates/sim/tests/repair/comparisons.rs) was expected to fail, since its second certificate took 14 s of simulated time. The simulator charges each job and not each read, so no test shows the second part.

**Cost.** Where too few replicas answer, a request waits up to 5 s before it gets `busy`, in place of 1 s. The fix was not run on real processes.
