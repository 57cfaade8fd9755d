# X10: A Python test passed only before the cluster's first restart

**Found by** a model that ran `test_follow.py` before `test_client.py`. CI's order hid it.

**How it showed.** `test_what_is_missing_or_pinned_otherwise_is_an_error` got `Interrupted` where it expects `NotFound`.

**Cause.** It asked for an id of zeros, which names generation 0. The tests share a cluster, and once one has restarted it, `interrupted` is the right answer for that id.

**Fix.** The unknown id takes its generation from a decision that was just opened. The test still requires `NotFound`.

**Test.** Those two files in that order failed before, and pass now. The product is unchanged, so it cost nothing.
