# M4: A signer sent rejections in a frozen committee

**Found by** a model tester, as far as we know. Its report was lost, so this file is written from the fix and its test, and the number may not be the one that it first had.

**How it shows.** The manual says that the signer abstains in a freeze, whatever its program says. With a policy that printed `reject` it voted, and a rejection is final.

**Cause.** Only an approval was checked against the live epoch.

**Fix.** Both votes take the same path.

**Cost.** A rejection now costs the reads that an approval does. A signer no longer rejects a decision that a revoked key opened, so that one stays open until people reject it or it expires.

**Test.** `a_signer_rejects_nothing_in_a_freeze` in [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs).
