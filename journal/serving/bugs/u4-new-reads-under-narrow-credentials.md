# U4: Two new reads failed under narrow credentials

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fixes for T21 and T15, and was never released.

**How it showed.** `decision wait` with 12 digits exited 3 under a rate, once the history was long. `submit` with a token that may only write exited 10 for a rotation
that had executed.

**Cause.** The first now reads the whole history, and gave up at `limit_reached`. The second now reads the epoch in order to pin it, which that token may not.

**Fix.** The search waits out the rate, and so does every read of a `wait`: with the search alone, the next read found the rate used up. A credential that may not read pins nothing, and that is no failure.

**Test.** `verdicts::a_credential_that_may_only_write_submits_the_last_vote_of_a_rotation`. The search has only the tester's script, since it needs thousands of
decisions.

**Cost.** None.

The same tester found that `a_refusal_that_can_clear_is_unknown_for_a_file_that_others_may_have_sent` no longer had the service give an exit code of 3. It does again.
