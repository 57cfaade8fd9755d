# T8 in Python: `from_now` skipped in silence

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, as a lead. The tests below confirmed it.

**How it showed.** With `from_now=True` and bookmarks for only some shards, the others began at a later "now", with no gap. So did a shard that was away at the first call.

**Cause.** Each shard's thread asked for its own "now", whenever it first got through.

**Fix.** `feed` takes every shard's place before it returns, and raises `Unknown` if it cannot. If some shards have bookmarks, the reader began earlier, so each of the others has the gap `loss`.

**Tests.** `test_from_now_with_bookmarks_of_only_some_shards_is_a_gap` and `test_from_now_does_not_begin_while_a_shard_is_away`.

**Cost.** A reader that stops before it has saved each shard's first page meets a gap in its next run.

Rust's `Client::feed` had the same two holes, and now gives the gap `Loss` for each. `users/bookmarks.rs` shows the first; the second has no test. The executor judges a late start itself.
