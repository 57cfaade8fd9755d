# C3: `--from-now` skipped in silence while the cluster was away

Found by a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** An executor began with `--from-now` while its link was down. What was approved until the link came up was never paid, with no gap.

**Cause.** It waited for the cluster without end, and only then took its places. One shard away was a gap, and all of them away was none.

**Fix.** Taking the places comes first, with no retries, and has 5 s in all. A shard without a place by then is a gap. The first plan only dropped the retries, but the client
retries by itself for its whole deadline. A place that comes over a second late is noted. What is approved within those 5 s can still fall before "now".

**Test.** `a_cluster_that_was_away_when_from_now_began_is_a_gap_for_the_same_run` failed on the old binary.

**T8 again.** Its script assumed that the executor pays the other shards while one is away, and it now exits with 6. An adapted copy, on nine nodes with one shard paused,
saw 6, then 6 after a restart, and with `--allow-gaps` the named gap and every approval of the other shards paid.

**Cost.** A first start that takes over 5 s to reach a shard needs an operator.
