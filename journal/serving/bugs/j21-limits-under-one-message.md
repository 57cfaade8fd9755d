# J21: under a small `reply_bytes`, an executor could never read the feed

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** With `reply_bytes = 262144` and ten approvals of 100 KB, the executor exited with 6 on every run and paid nothing.

**Cause.** A page of the feed takes up to 1 MiB, and a reply that was larger than `reply_bytes` was dropped as it came. `body_bytes` and `buffer_bytes` had the same mistake: a node accepted values under which one valid message never fits.

**Fix.** Each of the three counts as at least 8 MiB, which is what the least `memory_mib` gives it. A node with a lower value still starts, and logs that.

**Test.** `inboxes::the_largest_requests_and_pages_get_through_under_the_least_limits_that_a_node_accepts` failed before, already at its first large open. The tester's script passes.
At these 8 MiB, an executor also paid a backlog of a full page on each of 20 shards.

**Cost.** A node that was set lower may hold up to 8 MiB under each limit, within its budget.

**What I dropped.** Letting one reply through helps only `reply_bytes`, and its connection would then be closed for `buffer_bytes`. Refusing such values would stop nodes at an upgrade.
