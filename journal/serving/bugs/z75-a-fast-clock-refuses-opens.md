# Z75: an idle node with a fast clock refuses opens

> Open. The ceiling on opens calls an open late by that node's clock alone.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** A ready, idle node whose clock was two minutes fast took 100 of a batch of 1,000 fresh opens, in 3 runs of 3. It said that it was overloaded, with `try_another_node: false`.

**Cause.** By reading, `NewWork::open` compares an open's `submit_by_ms` with the front's own time of day. [Late opens](../a-ceiling-on-opens.md) are taken only 100 at once.

**Cures.** None has been tried. The front should go by the peers' median time. If the fleet's time had a type of its own, this comparison would not compile.

**Test.** `an_idle_node_with_a_fast_clock_takes_fresh_opens` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). It is expected to fail.
