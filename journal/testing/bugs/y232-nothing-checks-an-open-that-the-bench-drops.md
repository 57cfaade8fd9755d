# Y232: nothing checked an open that the bench dropped

> The bench dropped an open that was not admitted, exited with 0, and did not check that the open had no effect. It now checks that, and says how many it dropped.

**Found by** a tester, a model that did not write the code, while it tested the fix of [K79](../../clients/bugs/k79-opens-wait-in-the-client.md).

**How it showed.** In one run, 13,754 of 30,062 decisions were never opened, and `quorate bench` exited with 0. Only `opens_refused` in its report told of them.

**Cause.** Since that fix, the bench drops a `not_admitted` open after a fifth of its life. The checker took that answer for an unknown one, and so did not judge promise R for it.

**Fix.** The history records `not_admitted` as a refusal of that one send. The read-back already reads a sample of all opens, refused ones too, and one that exists although no send of it stands now breaks R. A run that dropped decisions without `--shed` counts them in `counts.dropped`, and says so.

The first fix also gave such a run the exit code 7 (`571892d1`). That was taken back. The released manual says that the code tells only of promises and unanswered requests, any load can overload a crowded machine, and three of the project's own callers had to learn to ignore the new code.

**Test.** `what_no_shard_has_seen_takes_no_effect_and_says_nothing_of_other_sends` in [`refusals.rs`](../../../crates/check/tests/doctored/refusals.rs).

On real nodes that were offered twice what they carry, the bench dropped 60,256 decisions and found no violation.

**Cost.** One record for each refused open.
