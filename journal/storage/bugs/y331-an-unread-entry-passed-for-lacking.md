# Y331: a lender that could not read an old entry just then said that it lacked it

> The asker then believed its own entry, even a foreign one. The answer now ends before such an entry.

**Found by** a model tester, as a lead from reading, and shown in the simulator by the model that fixed it.

**Cause.** The lead named the answer `Damaged`, but a [comparison](../comparing-old-entries.md) never gets that. It gets empty bytes in the place of each entry that the lender fails to read. A lender held an answer back only if all of it was empty and its drive was failing. So a drive that failed some reads for a moment made the only true entry count as lacking. The asker remembered that.

**Fix.** While the lender inspects damage, has failed reads, or may salvage the entry, its answer ends before the first gap among the entries that it keeps. If that is the first one, it stays silent, and is asked again. An entry that it has inspected and cannot mend still counts as lacking, since no good copy is there.

**Cost.** A comparison can wait for a drive that fails reads, as it does for a node that is down. A lender of an earlier release answers as before.

**Test.** `nor_if_the_lagging_replica_cannot_read_the_true_one_at_first` in [`comparisons.rs`](../../../crates/sim/tests/repair/comparisons.rs), with the planted bug `unread-entry-passes-for-lacking`. Its first version flipped a bit, which the store was wrongly thought to correct. It was not run on real processes.
