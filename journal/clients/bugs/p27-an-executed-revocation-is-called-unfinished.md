# P27: A thaw's refusal called an executed revocation unfinished

**Found by** a model tester of 0.5.0's fixes, which did not write them.

**How it showed.** The refusal said `NOT YET REVOKED`, and then that the revocation "is executed". It advised running `key revoke` again. Nothing was paid.

**Cause.** The revocation executed after the check had read the chain, and before it read the history.

**Fix.** If the history shows that the thaw's epoch has been replaced, the check ends, and the service calls the thaw stale.

**Test.** `revoking::thaws::a_revocation_that_executes_during_the_check_makes_the_thaw_stale` holds the check between those reads, and failed before.

**Cost.** None.
