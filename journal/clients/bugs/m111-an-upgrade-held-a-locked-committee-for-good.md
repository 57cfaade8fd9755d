# M111: The upgrade held a time-locked committee for good

**Found by** a model tester of [M96](m96-a-stray-report-stopped-a-committee.md)'s fix, on real processes.

**How it showed.** Bob of a 1-of-2 with a time lock had lost his key, and Ann had once proposed to revoke it. 0.8.0 paid her approvals. After `finish-upgrade` they were held, and no pardon could pass without Bob.

**Cause.** The upgrade and a salvage find only reports, and held a committee with safeguards for any of them.

**Fix.** They hold it only if one key's reporters may have been a quorum. The service and the order's review share that rule, in [`hindsight.rs`](../../../crates/protocol/src/report/hindsight.rs). The live epoch's thresholds alone would have lifted true holds:

| Hole | Rule |
|---|---|
| Only four approvers imply a report | Four reporters may be any quorum |
| A rival rotation raises the threshold | Every rotation of a held committee now leaves M96's flag |
| Below level 7, a rival removes a reporter or the reported key | After a rotation, a report by or of a key without a seat holds |
| An approver had no place for a report | A reporter at its limit counts for every key |

**Cost.** One more record for each rotation of a held committee.

**Left.** Those rules still hold a committee for four reporters who were no quorum, or for a stray report that involves a key without a seat. If it can no longer rotate, that is for good. A record of each quorum would cure it for a salvage, but 0.8.0 has left none for the upgrade.
The upgrade no longer holds if a rival below level 7 raised the threshold over the approvers' weight, or revoked one of them.

**Tests.** The simulator's [`doubts.rs`](../../../crates/sim/tests/clearance/doubts.rs). Its first failed before the fix, and `but_not_for_four_who_were_no_quorum` is expected to fail. The test of the order's review has such a committee under the binary of 0.8.0. Both checkers now refuse a hold for a lone backer.

**Since.** Level 8 [records each hold](../../rules/recorded-holds.md), and `but_not_for_four_who_were_no_quorum` passes. It keeps what level 7 had guessed.

The shard now [drops a guess that its whole history refutes](../../rules/searching-the-old-history.md). The rest is past the bounds.
