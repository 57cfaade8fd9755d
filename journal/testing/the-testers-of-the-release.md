# The testers of the release

> Three testers took the whole of 0.11.0, one ran all the first cases again, and two then took the last fixes. They found narrow ways to a wrong payment or answer, of which one stays open, and two of the last fixes brought new bugs. Two last records of clients' requests broke no promise, but the very last tester found one more narrow loss and a stall, which are open.

All testers were models that had not written the code. They ran unchanged programs as separate processes, on a shared and busy machine. Their scripts are not kept, so each bug's file has its recipe. The first four ran at `9a8eecaf`, so **their records say nothing of the fixes that came after it.** Nor do [the independent check's](the-audit-on-level-9.md) first two runs. The leads that they had no time for are among the [open finds](open-finds.md#leads-of-the-releases-testers).

## The core

| Find | What it showed | Runs | Now |
|---|---|---|---|
| [Y443](../fleet/bugs/y443-the-rosters-news-could-not-be-read.md) | After an order of a shelf or of leading zones, old founders approved a payment by a revoked key, and a node that had been down never rejoined | 5 of 5 each | Mended |
| [Y403](../fleet/bugs/y403-the-status-believed-a-phantom-replica.md) | After a power cut with a dead node and an empty disk, the status waited for the wrong thing | 3 of 3, and 2 of 2 | Mended |
| [Y404](../fleet/bugs/y404-can-stop-overlooked-an-empty-disk.md) | `can-stop --wipe` counted a disk that was still empty | 4 of 4 | Mended |
| [Y402](../fleet/bugs/y402-can-stop-released-a-needed-node.md) | `can-stop` released a removed node that a shard needed | Not given | Mended |
| [Y446](../consensus/bugs/y446-a-rebuild-that-one-node-took-stops-it.md) | A node that alone took a rebuild later stopped as another timeline | 3 of 3 | Open |

These held:

- 51 of 56 recorded runs under load and faults, with 1 to 70 nodes, up to 48 shards, and clocks at 1970 and 2250. Two of the other five showed Y403. In three the rig was wrong: it took two zones for three, did not accept disks whose rollback was noticed, and did not excuse a later loss of a whole shard.
- 104 of 122 random walks of an operator, with 2,945 steps and 1,846 power cuts. Thirteen of the others showed the finds above, and five were faults of the rig.
- 34 lasting faults of a minority, among them black holes for large packets, forgotten connections, resets and 15% loss.
- Time locks of 5 s ended within 15 s under 24 conditions on 9 and 42 nodes. With syncs of 300 ms or more they slow down or stand still, as in 0.10.0, and vetoes then take 3 s.
- A committee of 1,000 members and 1,000 guardians came through wipes, a power cut, a shard's loss and a backup.

## The clients and connectors

This tester recorded what clients sent and got back, and judged the record against every promise.

| Find | What it showed | Runs | Now |
|---|---|---|---|
| [Y410](../clients/bugs/y410-a-feed-paid-what-it-knew-was-lost.md) | Feeds that allow gaps gave 35 approvals that they knew were lost, and so one payment twice | Once in Python, once in TypeScript | Mended |
| [Y411](../payments/bugs/y411-a-passing-refusal-hid-stops.md) | A refusal of two seconds made the relay skip stops, and one was paid after a restore | One reload hit in 1 run of 4. With reloads until one hit, 5 of 5 | Mended |
| [Y445](../payments/bugs/y445-an-export-showed-a-failed-transfer-like-a-paid-one.md) | An export showed a failed transfer like a paid one | 2 of 2 | Mended |

| Load | Runs | Requests | Faults and operations |
|---|---:|---:|---:|
| Raw requests | 20 | 510,627 | 492 |
| Vaults, which paid 2,277 transactions | 16 | 19,802 | About 400 |
| Watches, signers, payers and exports, with about 64,000 events | 16 | About 14,500 | About 600 |

The judge of raw requests caught 63 of 63 planted lies in two records, and 62 in a third, which had only one place for the last lie. The other judges caught 80 of 80, 31 of 31 and 12 of 12. Two more runs of the last load were judged only afterwards, since the judge had crashed. Two runs for promise I got 17 stops and 17 removals through a flood.

Apart from Y410, the tester traced every breach that a judge reported to its rig, and loosened these rules:

- The old judge demanded that the executor pay an approval whose key had left and was reported. This release sets that aside. It is the only older rule that changed.
- The new judges now allow that a proved loss interrupts older open decisions, that a watch which told of a gap need not tell an outcome again, and that a stop may end a second decision of a reference that was paid before a restore.

The new load also failed to pardon `lost` after a restore, and was mended. The whole default check ran once. It exited with 1 for the first rule above, and missed the one lie. It was not run again as a whole.

## The operator's tools and the upgrade

This tester lost no confirmed data. Most of its finds concern state that an earlier release had left.

| Find | What it showed | Runs | Now |
|---|---|---|---|
| [Y440](../payments/bugs/y440-an-upgraded-gate-signed-a-false-never.md) | An upgraded gate signed a false `never` of 0.10.0 anew | 3 of 3 | Mended |
| [Y400](../storage/bugs/y400-an-upgraded-node-lost-its-spare-room.md) | An upgraded node lost its spare room to another program, and no freeze passed | 4 of 4, on tmpfs | Mended from level 9 on |
| [Y401](../storage/bugs/y400-an-upgraded-node-lost-its-spare-room.md) | `finish-upgrade` ended a node with a full disk | 3 of 3 | Mended |
| [Y444](../fleet/bugs/y444-a-revived-node-of-090-could-not-be-upgraded.md) | A revived or prepared node of 0.9.0 could not be upgraded | 3 of 3, and 2 of 2 | Mended |
| [Y441](../fleet/bugs/y441-two-upgrade-steps-failed-as-written.md) | The manual's steps for a gate rotated nothing | 3 of 3 | Mended |
| [Y442](../fleet/bugs/y441-two-upgrade-steps-failed-as-written.md) | The chart failed with `--reuse-values`, under the real Helm and a mock API server | 1 of 1 | Mended |

These held:

- Seven upgrades from 0.10.0 and two from 0.9.0, there and back and for good, with a shelf, a signer, an executor and old clients, under kills, wipes, pauses and power cuts. Each made four restores.
- The gate's upgrade and its way back, with three runs under steady transfers and faults, two restores of an earlier backup, and a hundred vaults.
- Ten runs of random procedures with a shelf, a short retention and tight disks, and three of an earlier tester's procedures.
- 24 time locks across the upgrade, of which none ended early, and 23 of 24 mixes of releases. The other was Y444.

Three random runs stopped on the status's note that a log reaches far past the window. The tester put that down to windows under the 30 s between idle checkpoints, and **let the note pass in later runs.** Two more ended on a `disk_full` that the rig had not expected.

## The first cases

A fourth tester ran the script of every earlier find that was kept, three times or more, on a release build. None showed a breach that the known issues lacked.

| Scripts | Verdict |
|---:|---|
| 127 | Pass as written |
| 39 | Pass once their gate has its key in its token |
| 16 | Pass once they are adapted to another documented change. Four, for example, must now also put back or delete a node's note of its progress |
| 2 | Fail as known issues: E42, and Z53's old payer, which was mended afterwards |

What that does not show:

- With only their setup adapted, five scripts passed although their trigger no longer reached the product, or only in part. They were adapted further, and still pass. The tester read the ends of most passing logs for this, and not of all.
- No adapted copy ran on the old code, so none was seen to fail without its fix. A pass of a script that needs a race is weak evidence.
- An earlier recording rig found no breach in its ten plans, four of them adapted. But its judge missed 1 of its 63 planted lies, that a revoked key's approval counts at once. The oldest rig no longer runs.
- Fuzzers and measuring tools with no wrapper did not run.

All 184 ran again at `49921001`, with the same verdicts but one. Z53's now stops at the refused founding, which is its fix. So only E42's still fails as a known issue.

## The last fixes

Two more testers then took the fixes of the nodes and of the payers, at `afbbfca5`.

| Find | What it showed | Runs | Now |
|---|---|---|---|
| [Y447](../storage/bugs/y374-a-shelved-open-decision-cannot-be-withdrawn.md), from Y374's fix | An export with `--allow-gaps` failed, and a library's inbox ended at a thaw | 2 of 2 each | Mended |
| [K12](../clients/bugs/k12-a-retry-undid-a-withdrawal.md), a way round | A rotation *before* the withdrawal also lets a retry open it again, and it was paid | 2 of 2 | Open, and the manual now says so |
| [Y448](../rules/bugs/y448-a-lock-waits-for-a-node-that-stutters.md), from Y392's fix | A lock stands still while its shard needs a node that stutters | 3 of 3 | Open |
| [Y449](../consensus/bugs/y449-a-copy-that-replaced-nodes-shows-no-fork.md), left by Y390's | The fleet waits for good, and never says `FORKED` | 8 of 8 | Open |
| [Y500](../clients/bugs/y500-an-inbox-ends-at-a-thaw-while-the-stores-are-down.md), left by Y372's | A library's inbox ends at a thaw while both stores are down | 2 of 2 | Open |
| [Y445](../payments/bugs/y445-an-export-showed-a-failed-transfer-like-a-paid-one.md), a way round | An export still showed a transfer that the relay cannot judge like a paid one | 2 of 2 | Mended |
| Words | The retry of a withdrawal said "it was stopped" | Not given | Mended |

On the nodes, these held:

- The first cases of Y390 to Y393, Y363, Y400 to Y404, Y443 and Y444.
- 35 of 36 random walks of an operator, with 1,140 steps and 769 power cuts. The other was a fault of the rig.
- 47 power cuts with machines that went back across a change of the roster, and 145 in the instant at which `can-stop` released a removed node.
- Three runs of random procedures with a shelf, and three recorded runs under load and faults.
- Seven trials with frozen replicas lost no veto. In 15 conditions of loss, slow disks, cuts and dead nodes, no node took itself for one that stutters.

Before `finish-upgrade`, a program that wrote without any pause still took most of an upgraded node's spare room in 1 run of 5, and a freeze then failed. Release 0.10.0 failed in its one run.

On the payers, these held:

- Ten recorded runs with about 49,000 requests under 339 faults, and two upgrades of a gate with the way back.
- K12 against a model of its rule, with 6,684 retries, 18,960 more that raced a withdrawal, 12,112 copies and 47 faults. The build before broke that model. It also held for archived withdrawals, and across an upgrade with the clients of three releases.
- K33 at the gate in four variants, and with twenty vaults under kills, rotations and thaws. Beside 80 standing reports, the gate paid 736 of 736.
- Y370 under 6,685 mangled answers, Y410 in both languages, Y411 with all 500 stops, and Y372 with 100 shelved decisions and stores that flapped or hung.
- The first cases of Y373, Y376, Y387, Y440 and Y445.

While both stores were down and a vault had a shelved open transfer, each of its new payments took about 30 s in place of 2, also on the build before.

The second of these testers found two changed checks weaker. Both checkers allow K12's new answer and do not demand it, and the Python one allows it even after a rotation. Y387's new test looks only at the queue, and not at whether the node tells its front.

## The last check

One more tester recorded clients' requests on a build of `49921001`, and judged them against every promise. Its 48 runs with fresh seeds broke none. Nine were upgrades under load: five from 0.9.0, of which one ended before `finish-upgrade`, three from 0.10.0, and one of a gate.

| Load | Runs | Requests | Faults and operations |
|---|---:|---:|---:|
| Raw requests | 27 | 958,665 | 893 |
| Vaults, which paid 1,990 transactions | 12 | 18,264 | About 370 |
| Watches, signers and payers, with 45,814 events | 8 | 10,918 | 315 |
| A flood of tenants | 1 | About 70,000 | 7 |

| Promise | Judgements | Promise | Judgements |
|---|---:|---|---:|
| P1 | 270,311 | W | 630,227 |
| P2 | 691,251 | I | 292 |
| P3 | 83,914 | O | 1,027,809 |
| P4 | 1,609,641 | U | 12,193 |
| P5 | 52,990 | Z | 33 |
| D | 2,398,688 | S | 1,003,178 |
| R | 1,951,220 | T | 90,902 |
| F | 1,220,588 | G | 1,990 |
| L | 4,164 | | |

The judges caught 63 of 63, 31 of 31, 80 of 80 and 12 of 12 planted lies. The default check at first caught 62, since its record had no place for the lie that a revoked key's approval counts at once. The load got a thief who approves just after his revocation, and that lie was then caught.
This tester loosened no rule, and made three stricter. Two judges had counted their own crash as a caught lie, so **the earlier testers' counts of lies may be too high.** The vaults' judge had skipped a payment whose decision was lost, and its lies now need a clean record.

### What the judges let pass

- After most of a shard's disks are lost, what overlaps the loss is excused from D, U, the lists and several rules of R and O. Some rules of the raw load excuse a whole run that has a loss, which is wider than the promises: that the executor pays every approval, that exports and the shipped watch are complete, and the watch's alarms. The other two loads judge those after losses.
- Deadlines are not judged for 25 s after most clocks were set wrong, and otherwise have 5 ms to 2.5 s of slack. Rules of level 8 are not judged until 3 s after an upgrade from 0.9.0.
- A clearance or a payment may go by an epoch up to two after the last that was reported. A gate has 1 s after a hold, and a payer 1.3 s. A payer has 2 s after a loss, and 3.3 s after the report of a key that has left. The executor is not judged on that last rule, which is a known issue.
- A decision that was open within 6 s of a rollback's snapshot, or later, is excused from D and F. Repeats are excused after a crash, and for 30 s after a loss.
- The deadline, the wait and the captured policy are not judged for a payment whose decision was lost. In a vaults' run with a loss, a client's other errors are not judged. Exit codes other than 0 and 3 count as unknown, so R is not judged on them. An export that fails during faults is skipped.
- For I a request has 30 s, and the slowest took 2 s. A signer's votes and time locks are not judged while most clocks are wrong.

### The last mends

| Mend | What held |
|---|---|
| Y447 | Exports from a shelf that had really lost packs, and Python's and TypeScript's inboxes at a thaw, once each |
| Y445 | Five transfers kept their marks in 12 ways of exporting and ordering files. A row whose only voucher is by a revoked key says `STOLEN` and loses its mark, until an export of all time renews it |
| Y460 | In 7 random forks, the status's advice led to the live timeline at the first try |
| Z53 | On a restored fleet of 0.9.0, three releases' command lines, Python and a signed file founded nothing until `finish-upgrade` |
| Y111's shorter window | Payers kept paying at round trips of 0.3 to 0.85 s. No fleet was resumed from its memory, so the window itself was only read |
| Y420 | It was only read |

The tester found [Y501](../clients/bugs/y501-a-series-showed-a-lost-decisions-first-outcome.md) in 2 runs of 2, and showed that [the changed test of an abuser](bugs/y375-two-tests-failed-once-under-load.md) passed with every notice dropped. Both are mended. That test still passes if a stream stops for good after some notices.

## After the release candidate

One more tester took the two fixes that followed, on a build of `2f395c91`, and found nothing that they had broken. Its control was `49921001`.

| Fix or find | What it showed | Runs | Now |
|---|---|---|---|
| [Y462](../consensus/bugs/y462-a-removed-node-waits-for-the-dead.md) | The control hung, and this build served after the first write-off | 3 of 3, and 9 of 9 | Held |
| [Y501](../clients/bugs/y501-a-series-showed-a-lost-decisions-first-outcome.md) | Its first case was right | All four orders of the files | Held |
| [Y502](../consensus/bugs/y502-a-disk-that-left-a-copy-before-its-census.md), left by Y205's | After a power cut, a disk whose node a copy had stopped or removed before its census undid an approval | 5 of 5, and 2 of 2 on the control | Open |
| [Y505](../fleet/bugs/y505-the-status-misses-an-empty-target-of-a-move.md) | A shard waited for good for an empty node that it was moving to, and the status gave wrong advice | 20 of 20, and 2 of 2 on the control | Open |

Of 169 random cases around Y462, with 5 to 15 nodes, 167 held. One showed Y505, and in the other the rig had killed most of a shard. Fifteen earlier cases of copies, removals and write-offs passed, and so did eight walks of an operator, with 273 steps and 178 power cuts. One more run with a copy's disk stayed `FORKED` on both builds, since the rig left out `--roster-from`. Y462 was not tried with distant links, with over 15 nodes, or with a copy that is resumed with its memory.

It also recorded 40 runs with fresh seeds, of which five were upgrades under load, and changed no rule of the judges. These 39 were clean, and the judges again caught all 186 planted lies.

| Load | Clean runs | Requests |
|---|---:|---:|
| Raw requests, under 737 faults and operations | 25 | 779,012 |
| Vaults, which paid 1,009 transactions | 7 | 9,712 |
| Watches, signers and payers, with 25,903 events | 6 | 5,946 |
| A flood of tenants | 1 | Not given |

**The other run was not clean.** It was a restore, with seed 139726, and its judge crashed on a refused attestation. A copy of the judge without that crash had 2,169 complaints, in which the tester found no broken promise.

- All but one concern five committees whose later epochs the restored fleet refused, since their receipts were by nodes that had joined after the backup. [The manual](../../docs/backup.md#proving-a-later-epoch) says so. The load does not then try another copy of the chain, and the judge does not excuse that.
- The last is that a removed node ended by a SIGKILL which the rig had not noted, just after a power cut and during `cluster remove`. The kernel had killed nothing for memory, and **the sender was not found.**

What landed after `2f395c91` is listed in [what is left](what-is-left-of-level-9.md#fixes-that-no-second-tester-has-tried).
