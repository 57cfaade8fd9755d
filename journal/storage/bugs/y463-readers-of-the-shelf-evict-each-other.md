# Y463: many readers of the shelf evict each other's entries

> Open. It has shown only in the simulator, whose cache is a 64th of a node's. Nothing is lost, and no answer is wrong.

**Found by** seed 2300009376 at `27d4b112`.

**How it showed.** 26 large certificates were asked for again and again, and each was answered with `busy` for a minute. The stores were sound, and the node made 23,000 fetches. With a cache of 2 MiB in place of 1, the seed passes.

**Cause.** A request that misses the cache has its entry fetched, and then starts again from the back of the queue. Nothing keeps that entry meanwhile. If the requests ahead of it fetch more than the cache holds, it misses again, and so does each of them in turn. [Z36](z36-whole-certificates-that-could-not-be-had.md) mended that within one certificate, but not between several.

By calculation, a real node needs over 64 such requests at once, each for another mebibyte of the shelf. Its stores must also give 64 MiB in the time that one request takes to start again. It ends once fewer ask.

**A cure to try.** Hand the fetched entry to the request that waited for it. Since Z36, one entry is enough to make progress. That was not built, since the release's code was frozen.

**Test.** `certificates_that_do_not_fit_the_cache_together_are_given_too` in [`last_copies.rs`](../../../crates/sim/tests/scripts/shelf/last_copies.rs) is expected to fail. With lookups of 5 ms, none of 40 certificates is given, and all of 8 are. With quick lookups and slow links, all 40 were given.
