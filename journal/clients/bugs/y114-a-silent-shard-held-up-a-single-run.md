# Y114: a silent shard held up a signer's single run

> The cure of V23 let one shard take all the places for fetches. No release had this bug.

**Found by** a model tester. One shard's only node stalled during `signer --once`, and another shard's four decisions waited 10.2 s in two runs of two. The signer of 0.10.0 took 0.2 s.

**Cause.** [V23's cure](v23-a-single-run-fetched-everything-at-once.md) begins with eight places, all shards shared them, and a fetch that gets no answer keeps its place for the whole timeout.

**Fix.** Beside seven shared places there are four spare ones, of which a shard has at most one.

The first fix gave every shard a place of its own. The next tester spread V23's case over 40 committees on 20 or 48 shards, and that fix left all 40 decisions unsigned in three runs of three, as 0.10.0 does. With eight shared places, 8 to 10 were left. To open a shard's place only after a silence would not do, since eight large fetches on a slow link are silent for three seconds too.

**Tests.** `a_silent_shard_keeps_a_single_run_from_no_other_shards_decisions`, and `nor_does_it_fetch_many_more_if_they_lie_in_many_shards`.

**Cost.** One read of the network's map for each run, and at first up to three more fetches.

**What is left.** Four silent shards that each have a backlog still hold up the rest for one timeout. A run now [tries again](y113-a-single-run-floods-its-link-after-small-decisions.md) what has timed out.
