# P12: Python's watch missed an outcome after the limit on lives had changed

**Found by** a model tester, as a lead. It was then reproduced on real processes.

**How it showed.** A watch from an inbox's position, whose cursor had expired, never told the outcome of an old decision on which its key had voted.

**Cause.** It read the history back by the network's `max_life_ms` as the client had first seen it. The lead blamed that cache, but a fresh read is wrong too once the limit has been lowered.

**Fix.** It goes back by the longest life that any epoch of the committee allows. Rust's watch does not use the limit.

**Test.** `test_a_watch_recovers_an_old_decision_whatever_the_limit_on_lives_is_by_now` failed without the fix.

**Cost.** That one recovery may read more history.
