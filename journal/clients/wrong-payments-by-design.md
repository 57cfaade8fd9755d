# Payments that were called wrong by design, decided anew

> Of K11 and K12, one case is a bug: a retry opens again what its opener has withdrawn. The others are what the caller asked for.

A model went through each case again, and asked what a user would expect. All of this is on paper.

| Case | Verdict |
|---|---|
| K11: an open with `--no-reference` is repeated, and both are paid | No bug. A killed job's second run and next month's rent are the same request, and the caller has said that a second decision does no harm. [The guesses of 0.9.0](references-are-required.md) missed a copy that was on its way |
| K12: the executor pays after the deadline | No bug. The deadline ends the vote. At the peak it is two seconds, a deferred approval counts only at it, and a freeze holds approvals for days. An executor that refused late approvals would drop all of those. Its line has `deadline_ms` for a program that wants to, and a vault enforces it |
| K12: a skipped approval reads `clear` | No bug. A skip needs no key, so if the service showed it, whoever has an executor's file could cancel payments. A stop is the signed way |
| K12: a retry opens a withdrawn payment again | **A bug.** Nobody expects an idempotency key to undo a cancellation |

## The withdrawn payment

The retry is the same request as the manual's own "withdraw it and open it again", which follows a new gate or a looser policy.

| Cure | Why it was not built |
|---|---|
| Every withdrawal keeps its reference | A thief with an opener's key could use up tomorrow's references for good, against promise I |
| Clients read the reference first, and need a flag to open it again | It adds a read to every open, and a withdrawal can come between the two |
| A withdrawal keeps its reference against the same payload, within the epoch that it captured | This would do, since both uses of the manual follow a rotation. But the archive, the record of duplicates and both checkers rest on a kept reference being kept for good, and each would need the new rule |

The third cure [was built later](bugs/k12-a-retry-undid-a-withdrawal.md).

## Smaller rows that stay

| Row | Why |
|---|---|
| K14: a watch from before 0.8.0 misses an alarm, and a client of 0.9.0 drops part of a bookmark | Both faults are in released programs. A node could only refuse them, and clients of 0.9.0 must keep working |
| K18: `--at` names the new epoch within its seal | A link has one date, which its receipt signs before the activation. The old epoch's keys are still named |
| K36: an approval comes again after an accepted loss | An exact answer needs a bookmark that grows with the loss. The executor keeps its own record |
| K42: a lost oldest outcome from below level 7 is blamed on the retention | It needs damage that no checksum shows, is told as a gap either way, and ends one retention after the migration |
| K98: `key revoke --freeze` exits with 0 before the key is removed | It promises only that the key is stopped, and prints "Revoke it before the thaw, or with it". No thaw executes without that or a pardon |
