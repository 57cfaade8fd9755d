# M87: `finish-upgrade` stopped payments, and nothing had said that it would

**Found by** a model tester of [M36](m36-a-restore-lost-a-revocation.md)'s fix, on real processes.

**How it showed.** In a fleet that 0.8.0 had once restored, every committee was held seconds after the order.

**Cause.** Level 7 holds for an unpardoned restore and for every standing report. That is meant, but only this journal said so.

**Fix.** The order's review names those committees, and the upgrade's steps say to settle them first. It costs a read of each committee.

**Left.** It sees only what its credential may read, and only each committee's last pardon. So it misses one whose pardon came before a second restore, and names some that will not be held. `sign` does not repeat the list.

**Test.** `the_last_order_names_the_committees_that_it_will_hold_and_a_pardon_before_it_spares_them`, with the binary of 0.8.0.
`the_last_order_names_one_whose_pardon_came_before_a_second_restore` is expected to fail. What a credential may not read has no such test, since to name it would break that credential's bounds.
