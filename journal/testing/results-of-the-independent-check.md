# Results of the independent check

> What `audit/run` checked on releases before 0.8.0, also under real power cuts.

At commit `f9c5560`, `audit/run --jobs 4 --seed 44` made 968,114 calls under 82 faults, on a shared 32-core machine. All 94 rules held.
That run excused a missing proof on a page that may lag, [too broadly](bugs/x4-lenient-judges.md#the-audit-and-lagging-pages). With the stricter check, all 94 also held at `d5fa428`, the code of release 0.6.0, under `--jobs 3 --seed 45`. The counts below are of the first run.
A rule that is never checked fails the run. The run prints each rule with its count.

| Promise | Rules | Checks made |
|---|---:|---:|
| P1 to P5 | 18 | 3,775,726 |
| D | 4 | 1,011,695 |
| R | 4 | 319,962 |
| F | 6 | 379,732 |
| L, with its alarms | 7 | 84,041 |
| U | 6 | 58,564 |
| I | 4 | 6,273 |
| O | 7 | 937,871 |
| S | 11 | 671,679 |
| W, and inbox streams | 8 | 406,411 |
| Backups, restores and outages | 8 | 19,998 |
| Access, replies and proofs | 10 | 1,039,976 |
| Recovery within 45 s | 1 | 1,144 |

The check needs about three free cores for each job. With fewer, its own client falls behind and it fails on time: on an overloaded machine, runs of earlier commits broke
the 45 s limit up to seven times, and once a rule of I. The [journal](checking-r-and-f-from-outside.md) has what it has found.

## Power cuts

At commit `0aad746`, five nodes ran on five 2-core virtual machines, with TLS. A sixth ran `audit/run --cluster` beside `quorate bench workloads/peak.toml --scale 0.1 --ttl 10 --duration 170`.
Each cut killed the machine's processes and dropped its unsynced writes.

| Cut, in turn | One node, for 13 s; three, for 4 s; all five, for 4 s; all five, for 2 s |
|---|---|
| The check | 65,461 calls. All 46 rules that these faults can test held |
| The bench | 4,990 decisions a second and 848,226 approvals, with no violation and nothing unanswered |

## A run of 0.9.0 on a busy machine

A model ran seed 555939 at `948f1f38`, with a load of 120 to 170 on 32 cores. It made 1,565,055 calls under 96 faults, and **failed** by three misses of its 45 s. So it never reached the rules for backups.

| Miss | What the record shows |
|---|---|
| The last sweep of `write-offs` | It advanced steadily, and had reached the certificates. The median call took 0.4 to 2.4 s |
| Rotations in `crowd_a_shard` | Under the flood, the median call took 3 to 4 s. Five of six committees rotated. The flood shares the check's own process, so the record cannot say which side was slow |
| The end of `kill_the_executor` | The check needs one run of the executor in which nothing is held, while its load goes on revoking keys. Four runs took 6 to 17 s each, so each met new holds. The 74 approvals that it called unpaid match the 74 that it had just released |

Those three plans then met every limit with the same seed, at `247b9d3e` and a load of 30 to 60. The executor still took 31 s. No limit was changed. The records of seeds 602369 and 468612 are not kept, so those misses stay untraced.

That second run broke one other rule. A new inbox stream gave a view of a proposal that was half a second old, and the present one in the same batch. By our reading, a node hands each page of news to all its streams, also to one that began after the shard made that page.
The manual promises a new stream the epochs, and says nothing of a notice's age. So the check now demands the earlier votes only of a stream's last view of each proposal. That is looser than before.
