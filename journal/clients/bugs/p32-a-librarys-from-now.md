# P32: After a restore, a library's feed gives outcomes from before `from_now`

**Found by** the tester of [P28](p28-a-restore-goes-behind-from-now.md).

**How it showed.** A Python or Rust reader began with `from_now`. After a restore it is told of a loss. If it goes on, it may be given approvals from before it began, which its own record does not hold.

**Cause.** All that such a reader keeps is a bookmark, which did not say where it began.

**Fix.** Both libraries add the shard's time and newest number at `from_now` to each bookmark, under its checksum, and whether they have met a loss since. After a loss they withhold what lies at or below either, if it was opened in an earlier generation.
Such a decision may only have been open at the start, so it is not dropped in silence: it is named in `withheld`, and for an approval the page has the gap `loss`.
An earlier bookmark still works. If it is passed with `from_now`, its own time stands in for the start.

**A wrong guess.** It seemed that every node would have to read the new part. The libraries take it off before they ask.

**Tests.** `executor::restores::a_librarys_feed_from_now_gives_nothing_older_after_a_restore` and Python's `test_a_feed_from_now_withholds_what_a_restore_brings_from_before_it_began` failed before.

**Cost.** Such a bookmark is about 20 characters longer, and a library of 0.6.0 or earlier must not be given it. After a loss, a person must rule on decisions that were open at the start.

**Left.** A reader of the bare feed, over HTTP, gRPC or server-sent events, gets no start, since earlier Rust clients would refuse a node's bookmark that had one. It is told of the loss, and has each `opened_ms`.
`executor::restores::the_bare_feed_from_now_gives_nothing_older_after_a_restore` is expected to fail. The libraries also share P28's remainder under fast clocks.

**Closed** in 0.8.0 by [the lineage](../lineage.md). The node now keeps the start, for every reader. The test that was expected to fail passes.
