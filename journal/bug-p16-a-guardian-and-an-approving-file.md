# P16: A guardian cannot sign a file of `rotation propose --approve --out` (open)

**Found by** a model tester of this release's fixes, which did not write them.

**How it shows.** `quorate sign` exits with 3, "this key has no vote". The same recovery works online, or by file without `--approve`.

**Cause.** Only a voter may sign a proposal that also approves. `key revoke --out` writes the same kind of item, and a guardian's signature would turn its freeze into a recovery, which waits.

**Why it is open.** The file does not say which command wrote it, so a fix needs a new field there. It was not tried.

**Test.** `revoking::a_guardian_signs_a_recovery_from_a_file_that_also_approves` is expected to fail.
