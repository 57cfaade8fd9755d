# What the gate trusts

> The gate acts only on what one signed read shows, in the generation that the open names. It infers nothing from dates, from its clock at a start, or from the shape of a rule.

## The problem, and how we knew

Models that tested 0.10.0 wrote about twenty scripts in which the gate paid twice, early, late or after a stop, or vouched a false `never`. They are Z1, Z4, Z5, Z8, Z9, Z10, Z16 and Z17 in [`bugs/`](bugs). Another model grouped them by six causes and proposed a cure for each, on paper. This is what was built, and where it differs.

## A fresh read of each decision

The gate joined a fresh read of the vault to a certificate of any age.

| Option | Verdict |
|---|---|
| Refuse receipts by keys that have left | It leaves true old certificates usable, which is how a thief with the gate's key took the wait from stoppers |
| Have the receipt cover each vote's choice | It changes every certificate, and still does not say when one was given |
| A new read that the shard answers at once | Atomic, but a leader of 0.10.0 cannot decode it, so it would need a level |
| **The attestation takes ids, and the node makes ordinary reads of them** | Chosen. Nothing new passes between nodes, and an attestation without ids has the bytes that it had, so no other payer changes |

The attack on it was that those reads are not atomic. Witnesses could answer for the committee in the old generation, while the decision's read waits for a shard that comes back rolled back. So the node reads the committee only once the decisions have their answers. A generation never returns, so a decision that is shown with its own generation was read in it. That costs one more round to the shard's leader.

The certificate still comes along, for its members' signatures, and must equal the read. Its receipt no longer matters. `Request::Ended`, which took a certificate with no read, is gone.

## Waits

The proposal was to delete the read each second. A wait would store the shard's uptime and the gate's own count, and be served once both had advanced. **That fails, and was dropped before it was built.** The uptime counts time that has surely passed, and not time in which the shard served. After a partition it catches up with all that the leader has lived through. So a wait of an hour would have run through an outage of an hour, and the gate would have voted as it ended. Release 0.10.0 did better than that.

So the gate still counts only time that reads cover, at a second each. Two things changed. A read counts only if the shard itself answered, where the witnesses' word had been enough. And the stretch is keyed by the live epoch's hash, in place of a list of events that end it. Any rotation now restarts the waits.

A promise keeps who had approved when its wait was served. Keying only the wait by its approvers misses a relay that keeps the gate's vote until a revoked approval has been made up for.

## Time

| Option | Verdict |
|---|---|
| Credit downtime by the time of day, as before | A wrong clock at a start frees a limit, whether it is fast or slow |
| Credit it by the shard's time | A relay shows a slow shard before the stop, and a fast one after it |
| Keep the latest time ever seen, for deadlines | One fast reading stops all payments |
| **Count only the time that the gate has run** | Chosen. The record keeps the count every five seconds, and with each charge |

A first signature needs both the gate's clock and the shard's to be before the deadline. Only the shard's time seals a late `never`, so a gate with a fast clock holds payments and ends none.

## What was lost

The gate compared dates to tell whether a lost record might have paid a decision. Now it acts only in the generation that the open names, where a decision that is open has never been stopped or paid. That deleted the waiting anew of approved transfers, and its alarm.

| The decision | An original record | One that replaced another |
|---|---|---|
| Is open in its own generation | Votes | Votes, whenever it opened |
| Was stopped | `never` | `unknown`, since [Z4](bugs/z4-a-paid-reference-was-vouched-never-paid.md) |
| Has this record's promise, and cannot be paid | `never` | `unknown`, likewise |
| Is approved, interrupted or of an earlier generation, with no promise | `never`, unless it opened before the record's birth | `unknown` |
| Was rejected, and is of an earlier generation | The reference is free | `unknown` |
| Is not in the fleet | `unsigned` | `unknown` |

The row on rejections was not in the proposal. After a rollback a paid decision is open again, people can reject it, and that frees its reference. The service claims no expiry or withdrawal after a restart, but it does claim a rejection.

The date of birth remains only as a further refusal to vouch, against a second token with the same key as a member. It no longer bars a vote, where it gained nothing.

**This has the largest cost.** When most of a shard restarts, every transfer of its vaults that is not yet signed ends with a verified `never`, and needs a new reference and new approvals. That includes each restart of a fleet of one node. Demanding only a fresh `open` would have spared them, but a rollback reopens a paid decision, and the shard cannot tell a restart from a rollback.

## Who the gate is

It was any member who alone ended any rule of any epoch. Accepting only the last clause of the decision's own rule fails, since Carol can open the reference under her own rule, withdraw it, and later vouch with that id. So the gate is the member with which all the policy's tiers end, in the newest epoch that has one.

That takes the policy's document. The proposal put it into every answer, but it may have a megabyte, and an export asks once for each approval. So the relay serves it apart, and an export has it once. It is not needed at all if only one member has ever ended a rule alone. That is the usual vault, so its old exports verify as they are.

An audit still accepts the gates of earlier epochs, or January's export would stop verifying beside February's chain. The export checks each voucher against the present gate as it writes it.

## Learning while idle

The proposal had the relay follow the feed, with its bookmark in the gate's record, and scan the longest life at each start in case a thief had spoiled that. The feed has no index by committee, so 200 vaults would each have read their whole shard. The history has one. So a third task for each vault searches its history for stops: all of it at a start, and then every 30 s from the oldest id that can still open. It keeps no state that a thief could spoil, and it is one mechanism and not two. It costs one read for each 1,000 decisions of the vault at each start and each new generation.

## What was checked

The seeded thief now steps the gate's clock at starts, loses the record together with the fleet's data, forges receipts with a lost node's key, and keeps votes through revocations. Each of its 33 planted bugs fell within 64 seeds, and the eight new ones by seed 10. The new tactics have diluted two older ones. `gate-raises-a-cap-for-free` now needs 49 seeds, and `gate-raises-a-cap-past-a-limit` falls only because a case is no longer reached. The thief does not replace the gate's key or change the roster, which tests on real processes do.

Every first script passed on real processes. Four were run as copies. Three mock relays had to name their decision in the attestation, and one of those had to get the gate's vote before the stop, since none is given after it. The fourth is that of [the other payers](../clients/bugs/z1-a-departed-nodes-receipt-was-paid.md). A storm of 528 references, with six power cuts and a restore, paid 221, none twice and none of the 113 that were stopped.

The gate of 0.10.0 paid one transfer and promised another. Today's gate opened that record, paid the promise, and held a third transfer for the limit.

One run of `measure/gate.py` gave 328 transfers a second over 200 vaults. That was the tests' build, on a machine whose load was about 150, so it shows only that the goal of 200 is met.

The extra reads shifted the ids in the hostile chain's story, and so found two faults of that test. A fork can take funds that an offer rightly saw, after which only a deposit frees the nonce.

## What is left

- Two gates with one key as a member each paid a reference, until [that key moved into the token](bugs/z5-two-gates-pay-twice.md).
- A reference that was paid, and that the record and the fleet have both forgotten, is paid again if anyone opens it despite `unknown`. A second reader, a model, added that a stop of that second decision gets a `never`, which is false of the reference. To the new record the reference is new, and any restart in the fleet's past may have been a rollback. So the only cure is that such a record never vouches again, for any reference. We did not take it, since whoever can open the reference can also get it paid. The voucher names its decision, and the manual has a backend compare that.
- The shard's time is the later of two clocks while one replica of three is down. If that one is fast, approvals that await funds end early with a true `never`.
- A stop that the gate never saw is lost with a restore, together with its decision. A backend may then open that reference again.
- A snapshot with the nodes' memory begins no generation.
