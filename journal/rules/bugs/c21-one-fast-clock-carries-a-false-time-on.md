# C21: one fast clock beside stopped nodes carried a false time on

**Found by** a tester, a model that did not write the code, on real processes. It came with the fix for [C11](c11-a-slow-clock-backdates.md).

**How it showed.** A bare majority ran, and its clocks were an hour fast for three seconds. All but one were corrected. A decision then expired whose deadline no quorum had shown, and every open and freeze was `too_late`.

**Cause.** The time went on from the latest that a quorum had shown, and the corrected clocks were taken for slow ones.

**Fix.** It goes on only from what a quorum would have shown, had no clock leapt ahead of the monotonic one (`shard/src/clocks/leaps.rs`). So a false time is forgotten, or stands still if it was logged, as in 0.6.0.

**Tests.** The simulator's `one_clock_that_stays_fast_does_not_carry_on_what_most_clocks_leapt_to` and `a_false_time_in_the_log_waits_for_the_true_one_beside_a_minority_of_fast_clocks` failed before. The tester's case holds on three and on five processes.

**Cost.** A leap that corrects a clock is distrusted too. If most clocks have made one since the leader started, C11 can backdate by as much.

**Left.** If most clocks were already fast when the leader first heard them, it saw no leap. Their time then goes on until a majority of the replicas run with right clocks, or no fast one runs. In 0.6.0 it stood still, so the refusals ended once the true time had reached it. `one_fast_clock_does_not_carry_on_a_false_time_that_most_nodes_started_with` is expected to fail. The twin is C11 itself: the clocks were right, and one was set back. That takes only one wrong clock and hides approvals, so its fix stays.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. The reckoning that carried the time on is deleted. The tests that were expected to fail now pass.
