# K12: a retry opened again what its opener had withdrawn

> From level 9 a withdrawal keeps its reference against the same payload, until the committee rotates. A retry that comes after a rotation still opens it again.

**Found by** a model that listed the ways to a wrong payment. It was first [called wrong by design](../wrong-payments-by-design.md).

**How it showed.** A backend opens a payment, and it is withdrawn with the opener's key. The backend's retry, signed anew, opens a second decision, which is approved and paid.

**Cause.** An opener's own withdrawal freed the reference, so that a thief with that key could not use up tomorrow's references.

**Fix.** The leader turns an open away if the reference's latest decision was withdrawn, has the same payload and rule, and captured the live epoch. The answer is that decision, as after a stop, and `decision open` exits with 8.
A thief can now block only a payload that he guesses exactly, and only until the rotation that removes him. Both reopenings in the manual follow a rotation, so they still work.

Replicas need no new judgement, since the leader already tells them that a reference is taken. But they did not record *which* decision an open had met in the archive. That decision kept its reference for good, so it was always the latest. A withdrawn one can be followed by another, and the index finds only the latest. So the leader now names it in the same entry, with `Command::Met`, and a copy of the open gets its first answer.

| Option | Verdict |
|---|---|
| Refuse the retry as `on_hold`, which logs nothing | A job would try until the next rotation, and then be paid |
| Let the archive's screening compare the epochs | A rotation can be reported between the screening and the entry. The screening now only brings the epoch's number |
| **Turn it away, and name the decision** | Chosen |

**Cost.** A program that withdraws a decision and opens the very same payload again, with no rotation between, now gets the withdrawn one. It must use another reference. That begins at `finish-upgrade`, and covers earlier withdrawals of the live epoch too.
By calculation, the leader decodes one more row when a reference is reused, and such a retry adds 65 bytes to the log. Nothing depends on the fleet's size or its regions.

**What is left.** In one execution the policy is loosened, and the operator withdraws a transfer and opens it again, as the manual says. In the other the operator cancels it, the policy is loosened, and a backend retries. If the withdrawal comes before the rotation in both, the shard gets the same requests. A retry also opens again if another payload has had the reference meanwhile. A stop by another key holds in all cases.

**Tests.** `a_withdrawal_keeps_its_reference_against_the_same_payload_until_a_rotation` in [`references.rs`](../../../crates/sim/tests/scripts/references.rs) draws payloads, rotations, power cuts and archivings, and sends every earlier open again. `opening_again_does_not_undo_a_withdrawal` runs the real programs. The planted bugs are `retry-undoes-a-withdrawal` and `duplicate-forgets-a-withdrawal`. `nor_does_one_after_a_rotation` in [`payments.rs`](../../../crates/shard/tests/rules/payments.rs) is expected to fail.

Both checkers now allow that answer for the same payload. Four tests had opened a withdrawn payload again, and now use another payload or rotate first.
