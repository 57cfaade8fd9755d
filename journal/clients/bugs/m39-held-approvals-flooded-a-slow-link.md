# M39: The proofs of a page's held approvals were all fetched at once

**Found by** a model tester, as a lead. With 800 large held approvals at 20 Mbit/s, the link carried 173 MB for 105, and another committee waited 69 s.

**Cause.** Each request's time ran while it waited behind the others, and one timeout repeated the whole page.

**Fix.** Eight are fetched at a time. Such a page now takes more round trips, and its shard's other committees still wait for it. We did not repeat the measurement.

**Test.** `the_proofs_of_held_approvals_are_asked_for_a_few_at_a_time` in [`rates.rs`](../../../crates/quorate/tests/users/executor/rates.rs).
