# Z51: an open that was called refused runs later

> Open. A client takes its first attempt for the only copy, though a balancer may have repeated it.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** nginx was set to try the next node when one is silent, by `proxy_next_upstream error timeout non_idempotent`. A node lost its peers for a second while it held an open. nginx sent the open to another node, which answered `frozen`, and Python raised `Refused`. The committee thawed, the link healed, and the refused decision opened. That showed in 4 runs of 4, and breaks R. It did not show with nginx's default, or with a paused node.

**Cause.** By reading, `Sending::begin` in the client core and `Client::job` in the Rust client doubt a write only once one of their own attempts has had no answer. A proposal, a vote or a report would go the same way. The manual says that every request is safe to repeat.

**Cures.** None has been tried. When the cluster file names a balancer, a client should doubt every write from its first attempt, as the browser's client does with `maySendTwice`. A refusal that can clear is then no answer until the write's `submit_by_ms`, which is the cost. A warning in the manual alone would be no fix.

**Test.** `an_open_that_was_called_refused_never_runs_though_a_balancer_repeated_it` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). Its relay keeps a copy of the open, and that is sent after the thaw. It is expected to fail.
