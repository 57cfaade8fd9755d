# Y114: a silent shard held up a signer's single run

> The cure of V23 let one shard take all the places for fetches. No release had this bug.

**Found by** a model tester. One shard's only node stalled during `signer --once`, and another shard's four decisions waited 10.2 s in two runs of two. The signer of 0.10.0 took 0.2 s.

**Cause.** [V23's cure](v23-a-single-run-fetched-everything-at-once.md) begins with eight places, all shards shared them, and a fetch that gets no answer keeps its place for the whole timeout.

**Fix.** Each shard has one place of its own, beside seven shared ones. Eight for each shard would have brought V23 back for a backlog over five shards. To cap a shard's share would not do either, since one stalled node silences several shards.

**Test.** `a_silent_shard_keeps_a_single_run_from_no_other_shards_decisions`.

**Cost.** One read of the network's map for each run, and at first one more fetch for each further shard.
