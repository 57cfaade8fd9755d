# M115: The look for an equal open saw nothing past 4,000 votes

**Found by** a model tester, on real processes. It came with the fix of [M100](m100-the-look-for-an-equal-open-had-no-bound.md), and was never released.

**How it showed.** A 7-of-9 had approved 650 decisions within the hour. A second home repeated an open that had no reference, and both were approved.

**Cause.** The look took any second page of the history for over 1,000 items, and gave up. But a page also ends at 4,000 votes.

**Fix.** It reads on until it has 1,000 items. Past four pages it also stops after two seconds. It then uses what it has read, and the first 256 open decisions, where it used nothing.

**Cost.** In a busy committee an open with no reference can take those two seconds more, and the two for certificates. [P1](p1-a-killed-open-is-made-twice.md) remains for what the look does not reach.

**Tests.** `the_look_sees_past_a_page_that_is_full_of_votes` and the next one in [`repeated_opens.rs`](../../../crates/quorate/tests/users/repeated_opens.rs).
