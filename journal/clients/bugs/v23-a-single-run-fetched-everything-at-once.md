# V23: a signer's single run fetched everything at once

> `signer --once` timed out behind its own downloads on a slow link. It now fetches no more at once than its link has lately carried.

**Found by** a model tester. With forty decisions of 100 kB and a link of 2 Mbit/s, the command exited with 6 and left 19 unsigned.

**Cause.** It fetched up to 128 decisions at once, each with ten seconds, and tried each only once.

**Fix.** It begins with eight fetches, and each that ends earns another place for three seconds. A fetch then waits about that long behind the others, on any link. The daemon's `Places` already did that for a policy's answers.
A fixed bound would have slowed a fast link with long round trips, and a list does not give the sizes by which to bound the bytes. The daemon is unchanged, since it tries again.

**Test.** `a_single_run_fetches_only_a_few_decisions_until_its_link_has_carried_some` holds every fetch back, and counts them. The tester's slow link was not tried again.

**What is left.** A link that cannot carry eight decisions within `--timeout` still needs a longer one. Small decisions earned places that large ones then flooded ([Y113](y113-a-single-run-floods-its-link-after-small-decisions.md)). The shared places also [let one shard hold up the others](y114-a-silent-shard-held-up-a-single-run.md).
