# E46: A payer's child outlived the executor

**Found by** a tester, a model that did not write the code. The detached child was admitted in [C7](c7-timeout-child-outlives-its-script.md).

**How it showed.** A payer exited with 0 and left its transfer in the background. The executor was stopped, as the guide says to do in a theft, and the transfer was made eight seconds later. A child that founded its own session and lost its parent outlived even a skip.

**Cause.** The guard forgot a session when its first process succeeded, and found processes only by session and parent.

**Fix.** The guard keeps such a session while it has members. Each second it forgets the empty ones, since their ids can be given out again. Each program also gets a random `QUORATE_PROGRAM` in its environment, by which a detached child is found while its program has not succeeded.

**Cost.** A helper that a program leaves behind now ends with the daemon. To end a program reads the environment of each of the user's processes.

**What it does not do.** A child that detaches itself runs on once its program has succeeded, as a shared agent must.

**Tests.** `what_a_payer_leaves_in_the_background_runs_until_the_executor_ends_and_no_longer` and `a_child_that_has_detached_itself_outlives_neither_a_skip_nor_a_killed_executor` in [`programs.rs`](../../../crates/quorate/tests/users/programs.rs). An older test there expected a policy's helper to outlive the signer, and now expects the opposite.

## A child with no environment

`env -i setsid` escaped that mark, which was the rest of C7. The mark is now also the soft limit on file locks. Linux passes that on to every child and no longer enforces it, and shows it in `/proc`. A cgroup would need privileges, and a subreaper one more process for each program, which a SIGKILL could take too.

To end a program now reads the limits of each process. A child that resets this limit as well still escapes, as does one that has another service do its work. `a_detached_child_with_no_environment_ends_with_its_failed_payer` was expected to fail, and now passes.

The mark has since become the hard limit too, so to reset it takes a privilege (`so_does_one_that_resets_its_limits_too`). A child that sets a lower one still escapes, and `so_does_one_that_sets_a_lower_limit` is expected to fail.
A subreaper between the executor and each program finds that child, but [we tried it and took it out](c7-timeout-child-outlives-its-script.md#a-subreaper-that-was-tried).
