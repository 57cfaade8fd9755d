# H27: Where every key is needed, a copy of one ends each freeze and revocation (open)

**Found by** a tester, a model that did not write the code, with no fault.

**How it shows.** In a 2-of-2, both members run `key revoke --freeze` in turn. The thief has a copy of one key, and rejects the other's proposals and withdraws its own. All 18 ended so. With one file that both had signed, a thief who asked each millisecond won 3 races of 4. The threat model says that a key cannot delay its own removal.

**Cause.** A key's first vote is final, and nothing tells the thief's from the owner's. A proposal and its approvals are separate requests, so he can come between them.

**What would mend it.** A request that carries a proposal with its approvals, and is applied as one entry. That is a new data format, and it has not been tried.

**Test.** `where_every_key_is_needed_a_copy_of_one_cannot_end_the_freeze` is expected to fail.
