# Y288: a failover left an expiry without a record

> The fix of Y181 missed a leader that falls within 750 ms of an expiry. No release had that fix.

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Seven nodes were copied within a lease. In the original a decision expired, the leader was killed at once, and a payment was approved. Fifteen seconds later, one disk of the copy still won over six of the original, and the approval read `interrupted`.

**Cause.** A lease follows each expiry, but no lease is taken until its term has a mark, and nothing asked for that mark. So the next record was the minute's record of outcomes.

**Fix.** A leader logs its term's first mark if an expiry still lacks its record.

**Cost.** One mark after such a failover. Only a leader decides this, so no level is needed.

**Test.** `a_record_follows_an_expiry_although_its_leader_crashes_at_once`, in the simulator's `rollbacks/leases.rs`. The tester's case now shows the fork, on real processes.
