# M33: `executor rescope` left a committee's own bookmark in the old scope

**Found by** a model tester, as a lead from reading.

**How it shows.** A committee that is unpinned, or has a long backlog, keeps its own place in the feed. After a rescope the service refused that place for ever, and the committee was never paid.

**Cause and fix.** The command changed only the shards' bookmarks. It now changes the committees' too, which costs nothing.

**Test.** The end of `a_changed_scope_or_another_shards_bookmark_is_refused_and_skips_nothing` in [`executor.rs`](../../../crates/quorate/tests/users/executor.rs).
