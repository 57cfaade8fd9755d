# Z8: A tier's wait was skipped

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** In three ways, each in 3 runs of 3. After an approver's key was revoked and another person approved, the gate signed within 1.3 s under a wait of 20 s. A mock relay showed a rejection as an approval, and the gate signed 0.4 s after the real quorum under a wait of 8 s. And a thief with the gate's key as a member approved at once, so that no stop could come, and served the wait on the older certificate.

**Cause.** A list of events ended a wait, and it lacked a plain revocation. The gate also believed a certificate of any age, whose receipt does not cover the voters' choices.

**Fix.** A wait counts only within one epoch, on reads that show the decision open with its true votes. A promise keeps its approvers, and is paid only while those that are not revoked meet the rule, and the live wait has not grown. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** The seeded thief finds it under `gate-waits-through-a-rotation`, `gate-forgets-who-waited`, `gate-keeps-a-shorter-wait` and `gate-takes-an-old-certificate`. The two scripts with a mock relay were run as copies that name the decision in the attestation.

**Cost.** Every rotation restarts its vault's waits, and no wait runs while the shard is down. An approved transfer whose wait has since grown is held until its deadline.
