# P6: `key revoke` missed a thaw that the stolen key could finish

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A frozen committee of 2 of 3 had a thaw with one approval. `key revoke` exited 0 and said that it stays frozen. The thief approved the thaw, which made the revocation stale, and was paid.

**Cause.** Of other members' proposals, the command looked only at those that admit the key or already wait.

**Fix.** It withdraws or rejects a thaw that lacks only the stolen key's vote, as far as its keys can, and exits 10 while one is left.

**Test.** `holds::a_revocation_stops_a_thaw_that_the_stolen_key_could_finish` failed without the fix.

**Cost.** Such a thaw must be proposed again. The revocation would have made it stale anyway.
