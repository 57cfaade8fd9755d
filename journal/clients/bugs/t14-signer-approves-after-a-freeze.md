# T14: A signer with a backlog approved after a freeze

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** With a slow policy or key, and no fault, it approved 136 of a thief's 200 decisions, up to 10 s after the opener was removed and the committee frozen.

**Cause.** It checked the live epoch, waited for a job, and did not check again.

**Fix.** The fix for T2 had added a second read, but only if signing had taken over 100 ms, and the wait for a decision's votes was not counted in that. Now every
approval is signed, then the live epoch is read, then it is sent. `FreshEpochs` also had a shortcut past the pin, which is gone.

**Test.** `signers::an_approval_that_a_slow_key_signed_across_a_freeze_is_not_sent`, whose planted bug is `signer-keeps-a-stale-epoch`. No test shows the 100 ms, since no
freeze is sure to fit in them.

**Cost.** Two reads for each approval, shared by all of a committee's that wait, and a read of the pin's file with each.

**What no signer can do.** A vote that is sent just before the freeze, or delayed on its way, still counts: the decision's epoch judges it. That is why every payer checks
the clearance too.
