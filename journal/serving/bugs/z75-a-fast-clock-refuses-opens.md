# Z75: an idle node with a fast clock refused opens

> The ceiling on opens called an open late by that node's clock alone. It now goes by the time that most nodes have reached.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A ready, idle node whose clock was two minutes fast took 100 of a batch of 1,000 fresh opens, in 3 runs of 3. It said that it was overloaded, with `try_another_node: false`.

**Cause.** The front compared an open's `submit_by_ms` with its own time of day. [Late opens](../a-ceiling-on-opens.md) are taken only 100 at once.

**Fix.** At each tick the loop tells the fronts the median of the clocks that it hears, its own among them, and they count on from there by the monotonic clock. Of two middle clocks it takes the earlier, so a fast node that hears only one peer is right too. A time that is too early refuses nothing: it only meters a late open as a live one. The server reads the time of day nowhere else.

**Test.** `an_idle_node_with_a_fast_clock_takes_fresh_opens` in [`fast_clocks.rs`](../../../crates/quorate/tests/users/fast_clocks.rs), which used to be expected to fail.

**Cost,** by calculation. One more sort of the peers' clocks in each tick, and one more lock for each batch. Each open saves a reading of the clock. No message is added, and distance makes the median early by one journey.
