# Y420: a Rust payer paid nothing under a small quota

> `Approvals` gave up at each refusal for its rate, and every new try needed more requests than the rate let through at once. It now waits for the rate, as the executor does.

**Found by** a model, while it measured the shorter window of [Y111](y111-payers-pay-on-after-a-resume.md#a-shorter-window).

**How it showed.** A payer on a plain `Client` had a backlog of 40 approvals, and a credential of one to three requests a second. It called `next` again a second after each error. Every call failed with `limit_reached`, and it paid none in 45 s. Release 0.10.0 failed often too, but paid some.

**Cause,** by reading. A refused read marks the committee as silent, and its approvals are then owed. An owed approval takes a look at the committee, its certificate and an attestation, and since Y111's fix also a question to the feed. One refusal among them begins all anew.

**Fix.** `approvals_of` uses a client that outlasts limits. The watch and the executor already did, and Python's feed also waits. A read that has waited still pays nothing, since its permit has lapsed.

**Measured** on one node, with debug builds on a busy machine. Each cell is one run, and counts the approvals that were paid in 45 s, of 40. The factor is that of the feed's confirmation, which we had first suspected.

| Payer | 1 request a second | 2 | 3 | A round trip of 0.3 s | 0.6 s | 0.9 s |
|---|---:|---:|---:|---:|---:|---:|
| Rust, 0.10.0 | 16 | 1 | 21 | 40 | 40 | 40 |
| Rust before the fix, with a factor of 5 | 0 | 0 | 0 | 40 | 40 | 26 |
| The same, with 2 | 0 | 0 | 0 | 40 | 31 | 18 |
| **Rust after the fix,** with 2 | 9 | 40 | 40 | 40 | 31 | 19 |
| Python, with 5 | 25 | 40 | 40 | 40 | 40 | 26 |
| Python, with 2 | 14 | 40 | 40 | 40 | 31 | 18 |
| The executor, with 5 | 14 | 37 | 40 | 40 | 40 | 40 |
| The executor, with 2 | 11 | 38 | 40 | 40 | 40 | 40 |

So the smaller factor stalls nobody. It costs a library's payer about 30% at a round trip of 0.9 s, and Python 44% at one request a second. At a round trip of a whole second none of them pays, as in 0.10.0's Rust client, because a permit lasts no longer.

**Cost.** `next` can now wait for a minute in which no request gets through, where it failed at once. That holds for any `limit_reached` on a read, and other committees wait meanwhile.

**What is left.** One request a second is still slow, as for [the executor](y218-an-executor-starved-on-a-slow-link.md). With a round trip of 0.3 to 0.7 s as well, a Rust payer paid 8 to 16 in 100 s, and twice none in 45 s. Release 0.10.0 paid 1 to 30 in 100 s.

**Test.** `a_rust_payer_pays_at_two_requests_a_second` in [`rates.rs`](../../../crates/quorate/tests/users/executor/rates.rs) fails without the fix.
