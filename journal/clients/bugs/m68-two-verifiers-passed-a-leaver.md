# M68: Two offline verifiers passed the approval of a key that left in a freeze

**Found by** a model tester, who tried the fix of [M55](m55-python-verifies-a-held-approval.md) on the case of [T1](t1-only-the-executor-held-a-leavers-approvals.md).

**How it showed.** A thief approved, and the members froze the committee and removed his key without revoking it. Python's `verify_certificate` returned, with the whole chain. `verify --approved` exited with 0 for an older chain, on a machine whose pin had verified the removal.

**Cause.** That hold shows only in a step of the chain. Python judged by the last epoch alone. The command took the live epoch from its pin, but the steps only from the file.

**Fix.** A `VerifiedChain` keeps the core's record of those keys. The command exits with 6 if a key of the approval has lost its power between the file's end and the pin, unless the committee had already revoked a key.
We did not keep that record beside the pin, since no pin of an earlier release would have it.

**Cost.** After a routine removal, an old chain no longer clears that key's approvals on a machine that knows of the removal.

**Left.** `Certificate.clearance` in Python and Rust takes one epoch, and so cannot see this hold.

**Tests.** `every_payer_holds_the_approvals_of_a_key_that_left_in_a_freeze` and `test_nor_does_one_by_a_key_that_left_in_a_freeze` failed before.
