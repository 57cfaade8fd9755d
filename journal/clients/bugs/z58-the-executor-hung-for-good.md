# Z58: the executor hung for good, in three ways

> A launch could block the daemon's thread for ever, and not even SIGTERM ended it. Signers and watches had the same launch.

**Found by** CI, where `a_payer_that_has_stopped_the_executor_is_done_once_somebody_resumes_that` ran for 1,200 s. It had passed in two runs before, and the test was right. A model tester traced it, and found the other two.

| How it showed | How often | Cause |
|---|---|---|
| A payer stops its parent, and somebody resumes the executor | 14 of 2,553 tries on busy cores, and none of 396 at a high priority | The payer stopped its stand-in before that had closed the socket on which `spawn` waits |
| The executor's parent ignores SIGCHLD | Always. A signer then cast no vote | The stand-in inherited that, so Linux dropped the program's status. 0.9.0 exited with an error |
| The executor's process group is stopped and continued | 8 times in 98,000 pairs of signals, and once in 79,400 at the guard's start | SIGSTOP reached the child during `setsid`, and the group's SIGCONT then missed it |

After a SIGKILL, a leftover process kept the state locked, so the next executor refused to start.

**Fix.** [One launch](../one-launch.md), which also has the cures that were not kept.

**Tests.** [`launches.rs`](../../../crates/quorate/tests/users/executor/launches.rs) preloads a library that holds a process at the very call where the race did, so each hang shows in every run. A planted bug takes out each cure. The test that hung is unchanged, and passed 2,000 runs on busy cores.

**The first cases.** All three failed on the code before the fix, and pass now: 2,083 resumed executors finished, and 2,700 payments were made under group pauses, where the old code hung after 412 and 180.

**Why it took 1,200 s and said nothing.** No wait at a test's desk had a limit. A desk now has [one deadline](../../../crates/quorate/tests/desk/deadline.rs), which prints its processes and the script's output, and nextest prints each failure as it happens.
