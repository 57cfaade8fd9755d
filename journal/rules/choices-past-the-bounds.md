# Where waiting is safe in both executions

> Two equal executions prove only that one answer must serve both. This entry asks, for eight known cases, whether a wait or a hold could be that answer.

A model weighed each on paper. Each case that stays has a test that is expected to fail, in the shard's `choices.rs` unless another is named.

## Mended

| Id | The answer now |
|---|---|
| [K43](bugs/m64-a-deadline-past-the-longest-life.md#the-third-fix-the-logs-time-allows-nothing) | A deadline that only a spell of fast clocks had allowed waits until the clocks allow it again |
| [K33](../clients/bugs/k33-a-reported-leaver-was-paid.md) | Payers hold what a reported leaver has signed. The gate does not yet |

## Waiting is already the answer

| Id | Why nothing else is safe |
|---|---|
| K74, a slow clock | Two replicas of three run, and their clocks are a year apart. If the faster is wrong, terms that only it allows must be refused, and if the slower is, they must be taken. Reports do not wait, so the members can still freeze. Clocks of other nodes could break the tie, but where there are other nodes the shard heals onto one anyway. The test is in the simulator's `clocks.rs` |
| K74, a restart | A and B have acknowledged a decision, and C has not. A goes down, and B restarts. In one execution B's disk is whole, and in the other it is a snapshot from before that decision, which is the loss of a minority. B and C are the same as after a plain restart with no such decision. To go on would break D and P1, so they wait for A. The test is beside the other |
| K47 | The thief's vote was acknowledged, so by D it counts, and by P4 the next honest vote ends the decision. Its approval rests on a revoked key, and is held. To clear it by a late vote would pay twice where members have [opened it anew](deferred-votes.md#options). To defer the honest votes would not help, since in any order the first of them completes the decision |
| K15 | The witnesses have a removal's hold and not its link. The same prefix is read while the link is on its way, so the hold must be there first. A quorum has approved that removal of a reported key, and its pardon or its next removal with a revocation ends the hold. A salvage could drop such a hold only by a new kind of record. The case of a full list of revoked keys is as safe, and has no test |
| K103 | `unknown` is a wait, and only while the shard is down. To read more than 64 records would let a tenant make any node read 1,000 for each request. A record that says "no hold stands" after each settlement would end it, and needs a level. The test is in the simulator's `doubts.rs` |

## A wait would be safe, and is not given

| Id | What the wait would cost |
|---|---|
| K30 | A revocation from before 0.8.0 left nothing in the ledger. To hold for it is to hold every committee of that age that has had safeguards, once the retention has dropped anything. Any such committee that lacks its rotation quorum would stop for good, with no fault and no report. The test is in the shard's `old_history.rs` |
| K23 | The cure is one condition in `check_stamp`: at level 7, take a founding with no stamp only in the shard's first generation. But then a fleet of 0.9.0 that has ever had a power cut or a migration could found nothing from its first upgraded leader until `finish-upgrade`, and its clients are promised to keep working. Level 7 stores nothing that tells an old power cut from one after a rollback. It was built as "Take a founding with no stamp only in a shard's first generation (K23)", and reverted. The bug's test passed. But on a real fleet of 0.9.0 with one past power cut, both releases' foundings were refused once its nodes were upgraded. To give this release's clients a stamp there would bring back [a wrong payment that needs no rollback](../consensus/stamps-at-level-7.md) |
