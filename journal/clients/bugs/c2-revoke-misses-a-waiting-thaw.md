# C2: `key revoke` missed a waiting thaw where the key had already left

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** The key had been removed by a plain rotation, and a thaw was waiting out its lock. `key revoke --freeze` exited 0. The thaw ran first, the revocation
went stale, and the thief was paid.

**Cause.** Rivals were found by listing the proposals whose epochs hold the key, and at a former seat none does.

**Fix.** Each such committee's own proposals are listed too, so the thaw is named and the exit code is 10.

**Test.** `revoking::a_waiting_thaw_is_named_where_the_key_has_already_left`.

**Cost.** One more list for each former seat.
