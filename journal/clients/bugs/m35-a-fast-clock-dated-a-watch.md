# M35: A fast clock dated the start of a watch by key

**Found by** a model tester, as a lead from reading. Nobody has shown a lost event on real processes.

**Cause.** Rust's `Client::inbox` dated its position by the local clock, less five minutes. With a faster clock, a recovery would pass over what came next.

**Fix.** It takes the earlier of that clock and the time of a shard that has answered, which costs one more read.

**Test.** `an_inboxs_position_is_not_dated_by_a_clock_that_is_ahead_of_the_service` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs).
