# The independent check on level 9

> Two full runs of `audit/run` passed, with 3.9 million calls under 274 faults. They found three bugs in the check, one of which explains most of its failures on 0.10.0. **A third run, on the release candidate, failed.** It broke one rule by a bug of the check, and one by an old and harmless bug of inbox streams, which is open. A fourth passed, with that bug still there.

## The problem

No full run of the [independent check](../../audit/README.md) had passed on 0.10.0 or 0.11.0, and [the last failures](the-last-check-of-0100.md) were put down to a busy machine.

## The runs

[The release candidate's run](#the-release-candidate) and [the last](#the-last-run) came later. These used a release build of `9a8eecaf`, so **fixes that landed later were not checked here.** Each had a network namespace of its own and its data in memory. They shared eight cores that nothing else used, on a machine whose other 24 were busy. No node's log has a panic.

| Run | Seed | Calls | Faults | Seconds | Result |
|---|---:|---:|---:|---:|---|
| Full, `--jobs 4` | 400657 | 2,028,378 | 137 | 1,055 | Passed |
| Full, `--jobs 3` | 616179 | 1,887,210 | 137 | 1,207 | Passed |

With four jobs the cores were about 95% busy in one sample, and with three 74 and 82% in two.

Before those, we ran each cluster by itself, three at a time. The first three had the audit as it was, and the rest had the mend of Y430.

| Cluster | Seed | Calls | Faults | Seconds | Result |
|---|---:|---:|---:|---:|---|
| `backups` | 292185 | 106,665 | 5 | 166 | Passed |
| `shelf` | 91747 | 136,515 | 5 | 239 | Passed |
| `seals` | 266163 | 182,729 | 7 | 332 | Passed |
| `holds` | 757532 | 42,916 | 2 | 75 | Passed |
| `stops` | 22370 | 40,236 | 4 | 67 | Passed |
| `excuses` | 746078 | 138,406 | 4 | 249 | Passed |
| `wide-regions` | 19608 | 44,724 | 4 | 91 | Passed |
| `regions` | 927564 | 77,798 | 8 | 150 | Passed |
| `split-clocks` | 56106 | 27,599 | 2 | 52 | Passed |
| `overloads` | 534848 | 68,554 | 2 | 113 | **Failed** |
| `threes` | 623807 | 15,616 | 3 | 33 | Passed |
| `restores` | 351514 | 66,948 | 6 | 99 | Passed |
| `wipe` | 25639 | 10,859 | 1 | 22 | Passed |
| `strays` | 827919 | 63,801 | 5 | 93 | Passed |
| `locks` | 372219 | 53,207 | 3 | 74 | Passed |
| `rollbacks` | 564059 | 60,548 | 6 | 105 | Passed |
| `tenants` | 951942 | 55,453 | 3 | 105 | **Failed** |
| `witnesses` | 571148 | 119,242 | 12 | 233 | Passed |
| `crashes` | 707696 | 144,654 | 18 | 271 | Passed |
| `clocks` | 436360 | 78,201 | 6 | 138 | Passed |
| `wide-thefts` | 423577 | 48,648 | 2 | 100 | Passed |
| `rules` | 212987 | 30,998 | 4 | 64 | Passed |
| `thefts` | 153180 | 57,279 | 4 | 113 | Passed |
| `write-offs` | 480769 | 23,735 | 1 | 59 | Passed |
| `disks` | 145343 | 43,098 | 3 | 81 | Passed |
| `absences` | 688748 | 50,569 | 2 | 90 | Passed |
| `upkeep` | 378992 | 18,103 | 3 | 32 | Passed |
| `zones` | 74200 | 13,595 | 2 | 25 | Passed |
| `wide-dozes` | 741711 | 13,970 | 2 | 67 | Passed |
| `dozes` | 692822 | 25,583 | 4 | 111 | Passed |
| `tls` | 977287 | 40,354 | 4 | 68 | Passed |
| `overloads`, after Y431 | 659496 | 130,729 | 2 | 236 | Passed |
| `tenants`, after Y432 | 274693 | 54,563 | 3 | 87 | Passed |
| Part of `crashes` with a starved client, before Y430 | 1 | 50,132 | 4 | 168 | **Failed,** as intended |
| The same, after Y430 | 1 | 55,841 | 4 | 188 | Passed |

## What was wrong with the check

| Bug | Cause | The mend |
|---|---|---|
| [Y430](bugs/y430-the-audits-grpc-fell-behind.md) | A busy client finished one gRPC operation in each turn of its loop | The loop empties gRPC's socket |
| [Y431](bugs/y431-the-audits-flood-was-no-overload.md), in `overloads` | One quiet core carries the whole flood | The flood is then repeated at three times the rate. This replaces a test, and has a second reader |
| [Y432](bugs/y432-the-audit-exceeded-a-quota-with-exempt-reads.md), in `tenants` | Reads of the history now pass a used-up quota | The check uses pages of the feed |

No limit has changed.

## The release candidate

One full run on `49921001`, with seed 259167, made 1,855,193 calls under 137 faults. It **failed**, and broke two rules.

| Rule | Breaches | Cause | Now |
|---|---|---|---|
| The executor holds nothing else | 2 of 197, in `backups` | The check did not know that the executor now holds for a key that has left and is reported | [Y510](bugs/y510-the-audit-knew-no-hold-for-a-reported-leaver.md), fixed |
| An inbox stream shows only what concerns its keys | 1 of 85,293, in `crashes` | A stream that joined on a paused node got the live epoch, in place of the one that had removed its keys. So does a stream of 0.10.0 | [Y511](../serving/bugs/y511-a-joining-stream-gets-a-later-epoch.md), open |

We judged the same records again after the fix of Y510, and only the breach of Y511 was left. Its rule is unchanged, so a later run can fail by it too.

## The last run

One full run on `2f395c91`, with seed 265176, made 1,888,901 calls under 137 faults. It **passed**, and all 117 rules held.

That does not undo the failure above. The build has the fixes of Y462 and Y501, which touch neither cause, and the judge was still that of `49921001`. So this run met neither Y510 nor Y511.

## The four failed runs of 0.10.0

They had six waits that ran out, and two false alarms. We did not have their records, so we compared today's runs with what the journal says of them.

- **The five waits to read items again** have the marks of Y430: fast HTTP beside streams that take 20 s. A starved client shows that with the old loop, and passes with the new one.
- **The wait for the executor** is a race in the check, which is still there. It runs `executor --once` until one run ends with nothing held, while the load goes on freezing and revoking. Today most runs took under a second, and 34 of 43 still ended with the code for a hold. One catch-up took eleven runs, and the longest took 14 s. On 0.10.0 six runs used up the 45 s, and so long a run will hardly ever meet no new hold. We did not reproduce that, nor find out why those runs were so slow. The alarm of O followed from that wait.
- **The alarm of L** was the judge's, and was mended then. It did not come back.

## The narrowest margin

Of the waits that may take 45 s, only one took over 22 s, apart from the starved client's.

| Wait | Seconds, in each run | Why |
|---|---|---|
| The first certificate from a shelf | 10, 34, 37 | From the source: a node drops entries only up to a checkpoint, and only once a later one has saved their packs. Checkpoints are 30 s apart, so the first drop follows the second or the third. The wait begins at about 58 s. We did not trace which one it followed |

## What this does not show

- The check has learnt none of level 9's new mechanisms as faults of their own. It passes beside them.
- [Its limits](the-last-check-of-0100.md#what-this-does-not-show) are as they were. We ran no planted bug.
