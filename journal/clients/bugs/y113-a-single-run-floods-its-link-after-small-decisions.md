# Y113: a signer's single run still floods its link, after small decisions

> Open. Each fetch earns a place whatever its size, and a run tries each decision only once.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The inbox had 200 small decisions and then 40 of 100 kB, behind a link of 2 Mbit/s. `signer --once` exited with 6 and left 18 or 19 unsigned, in 3 runs of 3. That is as many as before [the fix of V23](v23-a-single-run-fetched-everything-at-once.md). With one small decision, all were signed.

**Cause.** By reading, the small fetches earn all 128 places, and the large ones then go at once and time out behind each other.

**Cures.** None has been tried. A fetch that has timed out should be tried again, with fewer places, while others make progress. Counting bytes would not be enough, since a list does not give the sizes.

**Test.** `a_single_run_fetches_again_what_has_timed_out` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). It shows the single try, and has no slow link. It is expected to fail.
