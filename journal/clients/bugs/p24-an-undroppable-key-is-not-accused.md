# P24: `key revoke` without `--freeze` left no trace where it could not drop the key

**Found by** a review of 0.5.0's fixes.

**How it showed.** In a committee of 3 of 3, the command said that the key stays. The members froze by hand, and the thaw then exited 0.

**Cause.** The proposal that only accuses was made only in a frozen committee.

**Fix.** It is made wherever the key cannot be dropped and no freeze accuses it. It changes nothing, and nobody approves it.

**Test.** `revoking::thaws::a_key_that_cannot_be_dropped_is_accused_without_a_freeze` failed before.

**Cost.** The command now asks for a signature there. If it was a mistake, the next thaw needs `--thaw-anyway`.
