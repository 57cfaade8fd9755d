# M121: `--from-start` paid nothing on a state that began with `--from-now`

**Found by** a model tester, on real processes.

**How it showed.** The run exited with 0, as if the backlog had been paid.

**Cause.** The option lifts only the horizon of a state that nobody asked for. The bookmarks of `--from-now` stay.

**Fix.** It is refused with exit code 2. To rewind the bookmarks would repeat all that the state has paid. The manual also no longer advises `--from-now` for a state that exists.

**Cost.** None.

**Test.** `a_state_that_began_from_now_does_not_pretend_to_pay_from_the_start` in [`lost_states.rs`](../../../crates/quorate/tests/users/executor/lost_states.rs).
