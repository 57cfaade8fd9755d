# Z53: a balancer hides an approval, and a payer of 0.9.0 pays a key that left

> Open. The feed's pages are not signed, and a committee that is stamped at level 7 misleads the payers of 0.9.0.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** Both had been known from reading. Each showed in 3 runs of 3.

1. A proxy with no key took one outcome of three out of a page. Python's feed gave the other two with no gap, and its bookmark was past the one that was left out. The tester did not try to hide a rollback's gap.
2. A restored fleet of 0.9.0 was upgraded but not finished, and a committee was founded and frozen. The node went back to 0.9.0, a member was removed as routine, and the committee thawed. `decision wait` of 0.9.0 then cleared an approval that rests on that member's key.

**Cause.** A certificate is signed, but [the page that lists it is not](../signed-reads.md), and a reader of one committee expects holes in the numbers. In the second case, a founding's stamp lies in the list of revoked keys. So 0.9.0 takes the committee for one that has revoked a key, and no longer holds for a key that leaves in a freeze.

**Cures.** None has been tried. A node could sign each page with its selection and both bookmarks, which costs a signature for each page. Foundings that need a stamp could wait for `finish-upgrade`, which costs a restored fleet its foundings during the upgrade.

**Test.** `a_balancer_cannot_hide_an_approval_from_the_feed` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs), and `release_0_9_pays_no_key_that_left_a_stamped_committee_in_a_freeze` in [`foundings.rs`](../../../crates/quorate/tests/last_release/foundings.rs). They are expected to fail. The test before the second asserts that payment, and must go with the cure.
