# E46: Python held back an approval that was made on purpose

**Found by** a tester, a model that did not write the code.

**How it showed.** An inbox's approval was refused as `held_back`. The program fetched the decision with `Committee.decision`, as the manual says to, and was refused again until the garbage collector had run.

**Cause.** The guard was looked up by the vote's signature, and Ed25519 signs the same again.

**Fix.** A vote on a decision that was fetched on purpose is exempt by its identity. That costs nothing.

**Test.** `test_a_decision_that_is_fetched_on_purpose_is_not_held_back` in [`test_permits.py`](../../../clients/python/tests/test_permits.py).
