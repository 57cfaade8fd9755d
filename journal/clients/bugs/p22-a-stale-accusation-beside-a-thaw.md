# P22: `submit` ignored an accusation beside a thaw

**Found by** a model tester of 0.5.0's fixes, which did not write them.

**How it showed.** Under a time lock, a file of `key revoke --freeze` went stale, since the members froze by hand. They submitted it with the thaw's file. The thaw ran, and the thief was paid.

**Cause.** `submit` compared its items only by the keys that they revoke, and that freeze only accuses. It also left out unsigned items before it compared them.
And it advised submitting the revocation alone, which is refused as stale and so bars nothing.

**Fix.** An accusation counts, and so does an unsigned item. An unsigned thaw is not sent, so it holds up nothing. The advice is to run `key revoke` again, and `submit` says so too when a revocation is refused.

A refused revocation still bars no later thaw. No node has a record of it, and [a refused request takes no effect](../../../docs/promises.md).

**Test.** In `revoking::thaws`, these failed before: `a_stale_freeze_that_only_accuses_bars_the_thaw_beside_it`, `an_unsigned_revocation_bars_the_thaw_beside_it` and `the_advice_for_a_stale_revocation_bars_the_thaw`.
The tester's script now passes. Python makes no check of a thaw, so it has no such code.

**Cost.** None.
