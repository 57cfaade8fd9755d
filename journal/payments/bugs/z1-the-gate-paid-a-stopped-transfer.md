# Z1: The gate paid a stopped transfer on a departed node's receipt

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** A stopper ended a transfer in its wait. A mock relay showed the certificate from before until the gate voted, and then signed an `approved` receipt with the key of a node from before a restore. The transfer was paid in 3 runs of 3, with no member's key. [The other payers](../../clients/bugs/z1-a-departed-nodes-receipt-was-paid.md) had the same fault.

**Cause.** The gate read the vault afresh, and took the decision from a certificate of any age, by any key that had ever been in the roster.

**Fix.** A present node attests each decision's outcome and votes under the gate's nonce, and the certificate must agree. The gate also takes a chain only on a present node's receipt. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** The seeded thief finds it under `gate-takes-an-old-certificate`, and forges a receipt with a lost node's key. The first script asks for an attestation that names no decision, so a copy that names it was run.

**Cost.** Each batch takes one read for each decision, one of the shard's time, and one more round to the leader. Nothing is first signed or sealed while the shard is down. The nodes must be upgraded before the gate.
