# P13: After a restore, `skip` gave no warning for a payment that had been made

**Found by** a model tester of this release, which did not write the code.

**How it showed.** The restored feed gave a paid approval again. Its opener had been revoked since, so it was held, and `executor skip` warned of nothing. That means that it never started, so an operator would open it anew and pay twice.

**Cause.** Whatever the feed gives was stored as not started, though after a loss it can come a second time.

**Fix.** At a loss the executor stores the shard's time as it had last read it. Whatever opened by then may have started.

**Test.** `executor::state::a_skip_warns_of_a_payment_that_a_restore_has_brought_again` failed without the fix.

**Cost.** The warning also comes for an unpaid decision that is as old.

**Left.** Such an approval is still listed as held. The executor keeps no record of what it has paid.
