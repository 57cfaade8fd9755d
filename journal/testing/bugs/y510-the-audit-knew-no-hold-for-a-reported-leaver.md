# Y510: The audit did not know the executor's hold for a reported key that has left

> Fixed in the check. The executor did what the manual says.

**Found by** [the audit of the release candidate](../the-audit-on-level-9.md#the-release-candidate), and traced by a model from its records.

**How it showed.** In `backups` (seed 259167), "It holds nothing else" broke twice. The executor had set aside two approvals of epoch 49, which one key had given.

| Seconds | What the record shows |
|---:|---|
| 0.28 | A member proposes an epoch 50 that revokes the key, and so accuses it. The proposal is taken |
| 0.30 | The executor starts |
| 0.37 | A rival wins, which only unseats the key. From now on, reads show an `unfinished` revocation |
| 1.02 | The executor has ended, and its two holds have been listed and released |
| 1.46 | The first vote on an epoch 51 is sent. That epoch revokes the key, and the next executor holds both approvals again |

Our first guess was that epoch 51 could have been live already. It had no vote by then.

**Cause.** Since "Hold an approval whose key was reported after it had left", [the manual](../../../docs/committees.md#reports) says that one report of such a key holds its approvals, and that the executor sets them aside. The check still allowed that only for a revoked key.

**Why it did not just wait.** This removal also held the whole committee, and the executor then usually waits, and sets nothing aside. But `Session::attested` gives the newest epoch that it has verified, with the holds of its attestation, which may be one epoch older. The executor then judges by epoch 50 without knowing of the committee's hold. We read that from the source, since the record has none of the executor's requests. It only holds more, and the executor reads the committee again before it pays.

**Fix.** A hold is also due if, under an epoch that can have been live, one of the approval's keys had lost its seat or right and stood accused. That takes a proposal to revoke the key, which was sent before the release and not refused, and which no rotation had settled. The check does not demand such a hold, and no other rule has changed.

**Test.** [`test_leavers.py`](../../../audit/tests/test_leavers.py) has that part of the real record, which now passes. Six lies in it each break the rule for both approvals: another key is accused, the accusation is refused or comes later, the key stays or leaves later, or it is pardoned. The old lie `executor_holds_with_no_incident` is still caught.
