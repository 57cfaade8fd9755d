# C18: A waiting `from_now` page skipped approvals at a failover

**Found by** a tester, a model that did not write the code.

**How it showed.** A page with `from_now` and `wait_ms` waited on a leader that was then paused. Its answer lacked a decision that the others had approved meanwhile, with no gap. The shipped clients never asked so.

**Cause.** Only the leader's memory knew where the read had begun. Sent again, it began at the next leader's newest outcome.

**Fix.** A read that starts from now never waits: it gives its bookmark at once. Events with no cursor already did so. Only nodes ask for notices, and they wait only with a cursor.

**Cost.** One more round trip for a caller of the bare API. The independent check's flood relied on that wait, and now fetches a bookmark first.

**Test.** [`a_page_from_now_gives_its_bookmark_without_waiting_for_an_outcome`](../../../crates/quorate/tests/users/bookmarks.rs)
