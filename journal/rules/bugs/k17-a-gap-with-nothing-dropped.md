# K17: a young shard told of a gap, although it had dropped nothing

> A checkpoint that had archived nothing was taken for one of an older format. Only a shard that has had such a format now goes by those.

**Found by** a model, by reading, after a seed had shown it for [a fleet with a shelf](../../storage/the-shelf.md).

**How it showed.** A decision ends, and a checkpoint does not yet archive it. Once that checkpoint is past the retention, the history lists the decision, and also a gap for the retention. An export then fails, and a watch tells of a gap.

**Cause.** Each checkpoint that archives something is noted, but older formats noted none. So with no note, `KnownTrims::dropped` went by the dates of all that had ended.

**Fix.** It does so only if the shard's log began under such a format, which its table of dates records. Only answers change, so it needs no level, and costs nothing.

**What is left.** A shard from before 0.8.0 can still tell of such a gap until the retention first drops something that a later format archived.

**Test.** `a_checkpoint_that_has_archived_nothing_leaves_no_gap_when_it_passes_the_retention` in [`lineage.rs`](../../../crates/shard/tests/rules/lineage.rs). It was not shown on real processes.
