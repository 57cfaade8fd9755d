# A policy's hash and stoppers in the epoch

> The epoch holds the hash of the document that says what a vault pays, and lists the members who may stop a decision. The service never reads the document. A stop is a withdrawal that keeps its reference, and an edit of the policy yields to a waiting revocation.

## The problem

A trial built a custody flow on 0.9.0, with 200 vaults, two policy signers and a gate that held the asset key. It showed two holes.

- **The policy file was a central admin.** Someone edited the file that the signers and the gate shared, and changed it back. Meanwhile 40 ETH went to a new address under the rule `small`. No person signed, and no epoch recorded the edit.
- **Nobody could stop one payment.** Votes are final, so whoever had approved could not take that back. Only the opener could withdraw, and a withdrawal frees the reference, so the backend's next retry opened the payment again. The only other brake was to freeze the vault.

## The policy

| Option | Verdict |
|---|---|
| The service reads amounts and limits | Rejected. Limits span vaults, and so shards, which have no common order |
| Checkers with a seat enforce the document | Rejected. Under `2 of 3`, three payments of half the limit each find two checkers, which pays 1.5 times the limit. After a rollback a checker also signs both ways, which F excepts. Limits belong in the gate |
| The hash in a rule's name | This worked as a probe on 0.9.0, but a name has 63 characters and no review knows what it means |
| **A field of the epoch that the service never reads** | Chosen. A change is then atomic, checked for staleness, time-locked and audited, with no new mechanism |

The field adds 256 to the number that holds `frozen`, and stoppers add 512. An epoch with neither keeps its bytes, and no approval reads either field. We had reserved 128, and found that a pardon's nonce already had it.

Edits make rotations routine, and two rules had assumed that they are rare.

**An edit must not make a waiting revocation stale.** Any executed rotation makes its rivals stale, so a tidy-up of the address list would have restarted a two-day wait for a thief's removal.

| Option | Verdict |
|---|---|
| The command line refuses an edit while a revocation waits | Kept for its early message, but not enough. The edit may have been approved first, and be waiting itself |
| The service refuses the edit when it is proposed | Rejected for the same reason. It would also be one more refusal that can clear |
| An edit must settle every report, as a thaw does | Rejected. One key could then block every tightening by reporting |
| **At the moment when it would execute, the edit ends as `barred`,** if the old quorum has approved a waiting revocation of a key that the edit does not revoke | Chosen. It is one check in `state/edits.rs`, on the state that decides |

**An edit must not lift the hold on references.** After a loss, any rotation counted as the committee's word that it had checked what was paid. An edit is no such word, even if it also pardons `lost`.

## Stopping

| Option | Verdict |
|---|---|
| The gate takes any rejection for a stop | Needs no rule. But whoever has approved cannot stop, and nobody can under a rule of robots |
| A wait and a last clause in the service | Rejected. They would rebuild promise L for decisions, and only restrain the gate, which can pay anyway |
| A new choice and a new outcome | Rejected. Every client and verifier would have to learn them, and withdrawals are already witnessed under F |
| A bit in the record that says "stopped" | Planned, and not needed. The record has the opener's seat and the seat that withdrew, so the bit would store a fact twice |
| **A stopper may sign `withdraw`, and a decision that anyone but its opener withdrew keeps its reference** | Chosen |

The opener's own withdrawal still frees the reference, even if the opener is a stopper. Otherwise one key could open and stop tomorrow's references, and use them all up. So the trial's script `retry_reopens_a_cancelled_payment.py`, in which the backend withdraws its own decision, still reopens it by design. `users::policies::a_retry_does_not_reopen_a_stopped_payment` is that script with a stopper.

## The attack

The builder of the gate attacked this on paper.

| Schedule | Result |
|---|---|
| A stopper and a second opener open and stop references | They use them up. It takes two keys and pays nothing, so it is documented |
| A stopper is revoked, and stops what opened before | He can, since the captured epoch governs. It is documented |
| Most of the shard restarts, and a stop follows | The decision ends as `interrupted`, which keeps the reference too |
| A stop is acknowledged, most of the fleet is rolled back, and the last vote comes | It is approved. This is past the bounds, as for any withdrawal |
| A restore lacks the stop | The reference is free again. The gate's own record must refuse it |
| A thief who has the quorum keeps a revocation waiting, to bar every edit | He can, and could do worse |
| A rotation drops the policy or a stopper among other changes | Reviews show each on a line of its own |

## Evidence

A quarter of the simulator's runs at level 8 draw stoppers, stops, edits and reasons, beside its salvages, restores and rollbacks.

| Build | Seeds | Result |
|---|---|---|
| As shipped | 300 to 1799 | All 1,500 pass. They had 1,190 rollbacks of the fleet and 121 restores |
| `stop-frees-the-reference` is planted | 0 to 999 | 10 fail promise U, the first at seed 41 |
| `edit-makes-a-revocation-stale` is planted | 0 to 999 | Only seed 340 fails. It needs a time lock, an edit and a revocation to overlap, so the shard's own test is the better guard |

We ran no seeds with `edit-lifts-the-hold-on-references` planted. A test of the shard covers that rule.

`vectors/payments.json` is checked by Rust, Python, TypeScript and the independent verifier in `audit/`.
