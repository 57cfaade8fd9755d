# T8: `--from-now` skipped a shard that was away

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** The executor began with one shard down, and was restarted later. An approval on that shard was never paid, and nothing was said.

**Cause.** That shard had no saved place, so it began at the later "now".

**Fix.** Such a shard is a gap: [executor-machine](../executor-machine.md#gaps). See also [C3](c3-from-now-with-the-cluster-away.md) and [the same in Python](t8-python-from-now.md).

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script fails as written, since it expects payments while that shard is away. C3 tells of the adapted copy.

- [`a_shard_that_was_away_when_from_now_began_is_a_gap`](../../../crates/quorate/tests/users/executor/state.rs)

**Cost.** The executor exits with 6, and needs an operator.
