# P17: After a restore, an approval that was waiting was paid twice

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** Two approvals waited in a freeze. The restored feed gave them again, and after the thaw the program ran four times.

**Cause.** [P13's record](p13-a-repeated-approval-seems-unpaid.md) of payments was asked only as a page came, when the first copy was still unpaid.

**Fix.** A lane also asks it before it holds or starts an approval, and drops one that is paid.

**Test.** `executor::state::a_waiting_approval_that_a_restore_has_brought_again_is_paid_once` failed before. The tester's script now passes.

**Cost.** None. `executor status` lists both copies until the first is paid.
