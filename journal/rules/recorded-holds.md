# A hold is a record in the ledger

> From level 8 each hold is written to the ledger as it begins, and ends when an epoch revokes or pardons its subject. A salvage and a read from the witnesses no longer guess.

## The problem

A freeze and a revoked key are in the signed epoch. Three other things hold a committee's approvals: a revocation that a quorum has approved and that has yet to execute, a reported key that left without being revoked, and a restore. Level 7 stored none of them where the witnesses could see it. The shard derived the hold from waiting proposals, two lists and four signs of a restore, and a salvage guessed it back from the reports.

Each guess had a bug on either side of it:

| Bug | The guess |
|---|---|
| [M69](../clients/bugs/m69-a-shards-loss-lifted-a-hold.md) | A salvage held nothing, and the thief was paid |
| [M96](../clients/bugs/m96-a-stray-report-stopped-a-committee.md) | It held for every report, so one stray report stopped a committee that could not rotate |
| [M111](../clients/bugs/m111-an-upgrade-held-a-locked-committee-for-good.md) | It held only if the reporters may have been a quorum, which four people who were none still passed for |

Two more costs had no number. A read from the witnesses said `unknown` for any committee that had ever had a report, and for every committee of a fleet that had ever been restored, so those payments stopped whenever the shard was down. And a salvage in a once restored fleet closed proving again, which held every committee until a second pardon.

## Options

| Option | Verdict |
|---|---|
| Refine the guess | It had been refined three times. The ledger of four approvers and that of five can list the same reporters |
| A report with a signature of zeros for each held key | A prototype ended M111 and M85 so, and passed 573 scripts and 319 rules. But it hides a fact in another record for ever, since digests are permanent, and it still guessed for keys that no report could name |
| A record for the start and another for the end | The two can be parted by any prefix of the ledger, and the end is already in the signed epoch |
| Keep the standing holds in the witnesses' memory | A read of an earlier length, and a truncation, would need their history too |
| **One record as a hold begins, and one rule for its end** | Chosen |

## The design

`Record::Hold { committee, epoch, subject, cause }` says that the subject held the committee under that epoch. The hold ends when a later epoch revokes or pardons the subject.

**Pardons.** An epoch shows only its committee's last pardon, so a reader with the live epoch cannot judge an older record. We first meant to tag each record with the pardon under which it stands, as reports are tagged, and to write it again for the next pardon just before that link. But the witnesses may have any prefix of one entry. If they had the new record and not the link, a rival pardon with the same number would have revived a hold that it had ended. So the repeated record names the *parent's* number, which is true whether or not the link follows. A reader takes the records since the last pardon's parent, and applies that pardon to those of the parent's epoch.

**Completeness.** A reader must know that no record means no hold. `Record::HoldsRecorded(true)` says so. A restore appends `false`, and the restore tool writes that to every witness before any node starts. It becomes true again in the entry that closes proving, behind a hold for `lost` in each committee. While it is not true, level 7's rules run, beside whatever records stand. So the upgrade and a restore are one path.

**A command, and not the first entry.** The first entry of a format can come before a salvage, in an empty log that has forgotten its restore. A marker that was written there would have said that a restored shard holds nothing. So a serving leader logs `RecordHolds`, once its own node knows that proving is closed.

**Keys that no report names.** A hold does not depend on the limits of reports, so it names the very key, and the list of reports shows that key with no reporter. A committee has at most 1,000 subjects, which is what one rotation can revoke. Past that, `lost` stands for the rest.

**Reads from the witnesses** walk the committee's records on disk, and say `unknown` if there are over 64 since the last pardon. That bounds what a tenant can make a node read.

**M85.** We had thought that nothing marks a committee which a thief founded again below level 7. But every committee that was rightly cleared after a restore has a pardon. So `RecordHolds` holds each committee of a restored shard that has none, and the review of `finish-upgrade` names them.

**M96.** No record can be made of a revocation that ended below level 7 and left no hold, short of another guess. `quorate rotation unfinished` finds those in the history, and the members then revoke or pardon their keys.

## The attack on paper

A second model tried three schedules.

| Schedule | Result |
|---|---|
| A restored fleet's witnesses answer from the backup's ledger, whose marker is true, before the shard serves | It fails, since the restore tool itself writes the `false`. The bug `restore-trusts-the-backups-holds` plants it |
| A rollback to between the order and the marker | Level 7's guess runs from the ledger's reports and flags, which are all still there |
| A payer of 0.8.0 already has its proof | It pays. [Old payers](../clients/old-payers.md) has that case |

## What checks it

[`random.rs`](../../crates/sim/tests/clearance/random.rs) draws stories of 24 steps: reports, revocations, removals and pardons between power cuts, salvages, rollbacks of the shard, restores and the upgrade. A model of twenty lines knows which quorums there were. The shard is asked after each step, and the witnesses after three in ten, with the shard down.

Every run plays ten seeds in each of three ways: at level 8, at level 7, and with the upgrade at a random step. Level 7 must give the model's answer too, except that after a loss it may hold for nothing. `HOLD_SEEDS=200` passed in all three ways. In those stories level 7 held for nothing at 249 checks of 66 seeds, and level 8 at none. The ten seeds find each of the seven planted bugs of [`holds.toml`](../../mutants/bugs/holds.toml) that name them.

## What went wrong

- `RecordHolds` first walked a hash map, so replicas appended the same records in different orders. Every script and story passed, since each has one committee. Eight of the general simulator's 300 seeds stopped a node for differing from its peers.
- It first came one entry after the closing of proving. A committee that was founded in between would have been held for nothing.
- The first stories never found `pardon-drops-other-holds`, which needs a restore, a rotation and then a pardon that leaves out `lost`. They now draw more restores.
- One more record in each ledger shifted the simulator's timing, and three scripts of other things failed. One had found a fault: a node whose drive failed every read, and which repaired the file after each, took its shard back after ten seconds. It now distrusts that drive for a minute. One did not wait for the witnesses whose word it needed. The third bounded a wait while the simulator let frames overtake each other, which cost a resend of 700 ms.

## What is left

- A hold that level 7 guessed, at a migration or a salvage before the upgrade, is recorded as it stands. The shard now [searches its archive](searching-the-old-history.md) first, which drops such a hold where the history is whole, and finds those of M96.
- In a committee whose list of revoked keys is full, a key counts as revoked only while it has no seat. If such a key was held, left and is seated again, a salvage or a read from the witnesses finds its hold again, until a pardon.
- If the witnesses get a removal's hold and not its link, and the shard is then lost, the key is held though it never left. A quorum had approved that removal, and the key is reported.
