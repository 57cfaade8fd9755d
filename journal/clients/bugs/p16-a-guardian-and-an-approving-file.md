# P16: A guardian could not sign a file of `rotation propose --approve --out`

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** `quorate sign` exited with 3, "this key has no vote". The same recovery worked online, or by file without `--approve`.

**Cause.** Only a voter could sign a proposal that also approves. `key revoke --out` writes the same kind of item, and a guardian's signature would turn its freeze into a recovery, which waits.

**Fix.** `rotation propose` begins that proposal's nonce with `anyone:`, and a guardian may sign one that is so marked. A new field would have made the file unreadable on a signer's machine with an earlier release.

**Test.** `revoking::a_guardian_signs_a_recovery_from_a_file_that_also_approves` failed before. It also checks that a guardian still cannot sign a file of `key revoke`.

**Cost.** Nine of that nonce's 16 bytes are random.
