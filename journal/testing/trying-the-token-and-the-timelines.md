# Trying the token and the timelines

> A model that wrote neither tried both cures on real processes. They held in their own cases, and two ways to undo a rotation are left beside them.

The runs used a debug build from shortly before 0.10.0, on a busy machine, and followed the manual. Each schedule ran once unless it says otherwise.

## What was found

**An old copy that is unpacked over the disk passes for the disk.** Stop one node, copy its data, start it, revoke a key, and stop it. Then run `cp -a old/. data/`, as `tar x` or an `rsync` without `--delete` would. The directory now has both tokens. `quorate disk inspect` prints both and says `own`, and the node serves epoch 1 again. The manual says that an old copy which is put back counts as empty. The older token is evidence of the mistake, and nothing reads it.
Old subfolders under the present token pass too, but they leave no such trace.

**A copy of a fleet can win over its original with no choice by the operator.** Take five nodes with three replicas, and copy them while they run. The original removes a key, and stops. The copy is started apart, as in a drill, and removes another. Then start three nodes of the original with two of the copy. The status says `healthy`, and not `FORKED`. The copy's epoch 2 is live, so the key that the original had removed has its seat again.
Release 0.9.0 does the same, and so do both if the original runs for 12 s more. By the witness's notes, a timeline is told apart only by its first generation, and the original never began one. Once it had restarted, the status did say `FORKED`. The promise that a disk of the abandoned time never wins by itself thus fails if the copy is the abandoned side.

The first [has since been mended](../fleet/a-token-names-the-disk.md#an-old-copy-that-is-unpacked-over-the-disk). The second is V31 in the [known issues](../../docs/known-issues.md), and no cure has been tried. A script of the simulator shows it: `a_copy_of_a_running_fleet_does_not_win_over_its_original_by_itself`.

## What held

| Schedule | Result |
|---|---|
| A node is killed in the first 90 ms of its start, 150 times | Its directory counted each time, and one token was left |
| An old copy is put in place of the disk | It is `older`. `--trust-disk` is refused, and nothing is served. The real disk then counts again |
| A running fleet is copied, and the kept timeline is on no replica. The abandoned side rotates and restarts (M13) | The decisions from 75 s before the copy and from just before it stay approved. Those of the abandoned side read `interrupted`, and their references are held |
| The same, but the abandoned side only decides, for 75 s | The same |
| The same, and a replica of the kept side is killed and started just after the copy (V3) | The same |
| A write-off gets no answer, since two nodes pause as it is sent. Its node pauses, the dead node is revived, and the first resumes (E33). Four runs, with pauses 0 to 10 ms after the command began | The revived node stays, and the write-off is refused when it is sent again. We could not see whether any node had stored it |

Nine more runs paused one node just after the write-off was sent, and it was accepted in each, so they show nothing.

## The second reading of the cases that are past the bounds

| Case | Verdict |
|---|---|
| A false word about a disk | It holds. The test compares the files of both executions |
| A deadline after fast clocks (M64) | It holds. Both executions get the same answer, and only one deadline is too long |
| A reader that gets an outcome again (M116) | It holds for a bookmark of bounded size, which the test shows |
| No log is left | It holds |
| The last minute before a fork | It holds for whatever follows the last recorded hash. But the minute is our choice: witnessing every outcome before its answer would close it, at a price that no vote should pay. The test compares the kept ledgers and the answers, and not the abandoned logs |
| A node of the abandoned time stops the live ones (M75) | It holds. The tests go on from one state to keep either side |

## Not tried

D2 and the resumed machines of M13 need snapshots of memory, which we could not take of real processes. M102 and M104 were not tried for lack of time.
