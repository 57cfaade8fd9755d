# Y232: nothing checks an open that the bench drops

> Open. The bench drops an open that was not admitted, exits with 0, and does not check that the open had no effect.

**Found by** a tester, a model that did not write the code, while it tested the fix of [K79](../../clients/bugs/k79-opens-wait-in-the-client.md).

**How it showed.** In one run, 13,754 of 30,062 decisions were never opened, and `quorate bench` exited with 0. Only `opens_refused` in its report told of them. In another, the client gave opens up 3,102 times, and that field read 0, since the bench had sent them again.

**Cause.** Since that fix, the bench drops a `not_admitted` open after a fifth of its life. The checker takes its outcome for unknown, and so does not judge promise R for it. `clean` in [`bench.rs`](../../../crates/quorate/tests/bench.rs) looks only at violations and unanswered requests.

**Cure.** None was tried. The checker could read such opens back, and tests of calm loads could demand that none was refused.

**Test.** None.
