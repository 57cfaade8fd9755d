# Y371: a neighbour's decision breaks a quiet committee's series (open)

> The fix of K96 holds only if the whole shard is quiet. Nothing is lost, and no export claims too much.

**Found by** a tester, a model that did not write the code, on unchanged processes, while it tested [that fix](m22-an-open-decision-breaks-a-series-of-exports.md).

**To reproduce it.**

1. Start three nodes with one shard and a retention of 10 s. Found two committees, and approve a decision of each.
2. Export the first committee, with `--until` or without.
3. For 50 s, approve a decision of the second committee each second.
4. Run `quorate audit export --after` for the first committee.

**How it showed.** The command exited with 3, although nothing was cut off and nothing was missing. That showed in 2 runs of 2. Without step 3 it exited with 0.

**Cause.** The retention's gap is that of the whole shard. Once an outcome after the export's bookmark has been dropped, the exporter cannot know whose it was.

**Fix.** None was tried. As for the rest of M22, a cure needs the end of the gap for each committee. The first words of the changelog had promised that a quiet committee's series outlasts the retention, and were corrected.

**Test.** None for this case. `so_it_does_if_its_end_has_cut_off_a_decision_that_is_kept` in [`audits.rs`](../../../crates/quorate/tests/users/audits.rs) is expected to fail for the same cause.
