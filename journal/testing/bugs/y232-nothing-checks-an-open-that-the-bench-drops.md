# Y232: nothing checked an open that the bench dropped

> The bench dropped an open that was not admitted, exited with 0, and did not check that the open had no effect. It now checks that, and exits with 7.

**Found by** a tester, a model that did not write the code, while it tested the fix of [K79](../../clients/bugs/k79-opens-wait-in-the-client.md).

**How it showed.** In one run, 13,754 of 30,062 decisions were never opened, and `quorate bench` exited with 0. Only `opens_refused` in its report told of them.

**Cause.** Since that fix, the bench drops a `not_admitted` open after a fifth of its life. The checker took that answer for an unknown one, and so did not judge promise R for it.

**Fix.** The history records `not_admitted` as a refusal of that one send. The read-back already reads a sample of all opens, refused ones too, and one that exists although no send of it stands now breaks R. A run that dropped decisions without `--shed` counts them in `counts.dropped`, says so, and exits with 7.

It has a code of its own because some callers overload a cluster on purpose, and must still notice an unanswered request. The audit's ballast, the training of the optimised build and the bench's tests accept 7, as they accepted such runs before.

**Test.** `what_no_shard_has_seen_takes_no_effect_and_says_nothing_of_other_sends` in [`refusals.rs`](../../../crates/check/tests/doctored/refusals.rs). `clean` in [`bench.rs`](../../../crates/quorate/tests/bench.rs) demands 7 exactly if decisions were dropped.

On real nodes that were offered twice what they carry, the bench dropped 60,256 decisions, found no violation, and exited with 7.

**Cost.** One record for each refused open. A script that runs the bench past a cluster's capacity must pass `--shed`, or accept 7.
