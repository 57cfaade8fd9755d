# Y113: a signer's single run still floods its link, after small decisions

> Each fetch earned a place whatever its size, and a run tried each decision only once. A run now goes in passes.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The inbox had 200 small decisions and then 40 of 100 kB, behind a link of 2 Mbit/s. `signer --once` exited with 6 and left 18 or 19 unsigned, in 3 runs of 3. That is as many as before [the fix of V23](v23-a-single-run-fetched-everything-at-once.md). With one small decision, all were signed.

**Cause.** By reading, the small fetches earn all 128 places, and the large ones then go at once and time out behind each other.

**Fix.** A list does not give the sizes, so no rule for places can prevent every timeout. A run therefore tries again what got no answer from the service, until its first pass, or two in a row, have settled nothing. Our first rule gave up after one, and failed the test: the link may still be full of answers to abandoned fetches. Each pass begins with few fetches again. A fetch that fails earns no place, and leaves the rest of its shard for the next pass. At most 36 fetches are out at once, where there were 128. A decision is logged only for its last try.

**Cost.** If one shard is silent while others answer, the run ends after three timeouts and not one. If the whole service is silent it ends after one, where a large inbox took several. The policy may see a decision twice in one run.

**What is left.** A link that cannot carry eight decisions within `--timeout` still needs a longer one. The run then exits with 6.

**Test.** `a_single_run_fetches_again_what_has_timed_out` in [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs) was the expected failure. With the tester's sizes and link on real processes, the signer left 19 unsigned before the fix and none after, in one run each.
