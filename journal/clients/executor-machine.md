# One executor, as a machine

> One machine with no I/O starts each payment after a fresh read.

## The problem

A review played incidents against [the first executor](executor.md). With `--long-lived` it paid 30 approvals of 30 through a freeze, because they already lay in the pipe. A skip killed
a script and left its child to pay. A restart ran two copies of one payment. Beside 20,000 holds, 300 payments took 12.4 s in place of 1.5, since each rewrote the whole state.
The rules were spread over futures, semaphores and two files, so only real processes could test them. They are now a machine with no I/O, and both kinds of program take one path through it.

## When a payment starts

The live epoch is read last: after the proof, the save and the wait for a place. Each read serves one start, and is dropped after a second. To reuse one for 20 ms would be faster.
But "at most one more payment of that committee" can be tested with no clock, and "within 20 ms" cannot.

A long-lived program that is busy must not have a line waiting, of any committee.

| Option | Why not |
|---|---|
| One line for each committee | A shell loop pays them in turn, so the thirtieth starts long after its read |
| One line in all | A threaded program with one hung payment stops every committee |
| Write when the pipe is empty | It is empty as soon as a payment begins |
| Batches that grow while the program is fast | A fast program that stalls holds a batch through the freeze |
| Kill it at a freeze | Needs polling, and cuts other committees' payments |
| **One line, and another once it has taken a space from the empty pipe** | Chosen. JSON ignores the space, so no program changes |

That costs a read for each payment: 1,200 a second here. The peak's hottest committee alone has 5,500, so `--batches` keeps the old way, for a program that starts every line as it comes.
Nothing can tell such a program from one that does not, so the safe kind is the default. A filter before the program, such as `tee`, defeats the probe, and the docs say so.

## The database

Median milliseconds for a synced commit, in turn, on a crowded disk. redb 5.0.1 ran in its mode for several writers.

| | redb | SQLite |
|---|---|---|
| One row in, one out | 2.9 | 1.4 |
| The same, beside a million holds | 6.8 | 3.0 |
| 1,000 in and out | 10.6 | 7.1 |
| The same, beside a million holds | 10.6 | 6.6 |

redb has checksums and a single file. But its sharing between processes was two months old, and orders depend on that. SQLite gives its side files to the database's owner when root opens it.
It checks no content, so each row has a checksum, and a test flips a bit in every used byte. Holds and orders are also kept in memory, and read at each start.

A payment is marked on disk before it starts, in the transaction that reads new orders. So a skip knows whether it came in time. Orders now go with a state that is deleted.

## Process groups

| Option | Why not |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches only the first process |
| A watchdog that leads each group | `-- timeout 60 pay` leaves a group that it does not lead |
| A cgroup | Needs rights that a service may lack |
| **One guard process, told of each group before its program gets a line** | Chosen. It shares the lock, so the next executor waits until they are dead |

A group that a member has founded is ended too, as long as its parent lives. A daemon that detaches itself escapes. What a successful program leaves behind is not killed, since that could be the payment.

## Places

A hung payment gives up its place after a second. With 8 jobs, 500 committees that hang together then take a minute to try, and the others must not queue behind them.
No limit at all would start a process for each of 4,000 committees after any outage. The seeds require that a sound committee is paid within 2.2 s, beside up to 30 that hang.

| Rule | Seeds that failed |
|---|---|
| One place kept for the newest | 1 of 300: a busy committee kept it |
| Kept for the newest untried committee, or else a prompt one | 6 of 10,000: a claim expired behind two later ones |
| Those two in turns, with a memory of who was prompt | 43 of 30,000 |
| Every second ordinary place to the newest; the kept one to the newest prompt | 3 of 30,000 |
| The kept one to the oldest claim, which lasts 2 s | 2 of 40,000 |
| The same, for 2.5 s | 2 of 40,000, and none of the first 10,000. Later 11 of 200,000 |
| A committee whose first payment was cut keeps its ticket | 2 of those 11 |
| A newcomer gets the next place of any kind | None of those 11 |
| **Both** | None of 200,000 |

Seeds 15656 and 23201 seemed to show a limit that stays. A committee's first payment since the executor started waits for other untried ones that arrive with it, since nothing tells them apart.
In the middle of a crowd of 500, that is up to a minute, once.
The fix of [P58](bugs/p58-an-executor-pays-its-queue-at-a-gap.md) moved the schedules. Now 1980, 26317 and 37910 fail, each at such a first payment.
That fix is not at fault: in those three, its wait last comes over 15 s before the payment joins the line. Of the seeds 40,000 to 200,000, 11 fail with it switched off.
With it, 8 fail, all at a first payment: 44660, 57989, 66707, 89840, 123863, 126475, 169120 and 177421.

That explanation was wrong, as a trace of each join and grant showed. In nine of the eleven, a skip killed a long-lived program. The first payments that it cut joined the line again as the newest, and buried the committee that had just come.
In 66707 and 169120, committees that had once been prompt took the kept place and turned slow, while the ordinary places went to the crowd by turns. The last rows of the table are the fixes.
The limit itself is real, but only for committees that do arrive together. `a_first_payment_does_not_wait_for_a_crowd_that_came_with_it` is expected to fail.

## Incidents without a mark

I first deleted the inference from a freeze, except for what an upgraded state had inherited. The guide's own test then paid its thief, and so did a reproduction that rotates through the API.
A signer who still runs 0.3.0 makes just those epochs. So a key that leaves with or during a freeze is still held, until its committee has used a mark. A routine removal before a freeze no longer is.

Pins of 0.2.0 no longer count as chosen. That stops an upgraded executor until it is given the genesis, and it says so.

## Gaps

`--allow-gaps` stays off, because what is missing is never paid. A shard that is away when `--from-now` begins is a gap too. An ending has no time, so nothing shows later what it approved since.
To make no state until every shard answers would only move the silent skip to the restart.

## Costs

`python measure/executor.py BINARY`, with a release build, on 32 cores at a load average of 60 to 80. Ratios are the medians of five pairs in turn.

| | Alone | Beside 20,000 holds and 500 hung committees |
|---|---|---|
| 500 payments, a program for each | 2.9 s | 1.03 times (0.99 to 1.09) |
| 3,000, long-lived | 2.4 s | 1.03 (0.94 to 1.07) |
| 30,000, in batches | 0.7 s | 1.10 (0.97 to 1.25) |

Beside 20,000 decisions a second it was never behind at the end. That machine could not offer the whole peak. From the backlog it paid 43,000 to 78,000 a second, with 8 µs each on its one loop and 77 in all.
In turn with 0.3.0, on another backlog, it was 1.12 to 1.26 times as fast, with 10% more CPU and 12% more memory.

### On a quiet machine

`--only peak --nodes 1 --duration 25 --scale S`, with a release build. One machine of 8 cores (AMD EPYC) ran the node, the bench, the executor with `--batches` and its Python program.

| Offered a second | Decided | Unpaid as the bench ended | From the backlog, three runs |
|---|---|---|---|
| 15,000 | 15,525 | 0 of 372,783 | 40,400 to 41,600 a second |
| 25,000 | 15,767 | 0 of 440,338 | 42,400 to 43,700 |
| 50,000, the peak | 2,264 | 0 of 202,623 | 37,400 to 39,700 |

**This does not show that the executor keeps up with the peak.** The machine decides about 15,500 a second, and far fewer when it is offered three times that. The backlog's rate is below the peak too.
A further run paid its backlog at 42,500 and 44,900 a second with the machine 8 to 17% idle: about 4 cores went to the executor, and 2.5 to the node that served it.

An approval cost 91 to 103 µs, of which 11 to 13 were on the one loop. By arithmetic, the peak then needs about 5 cores for the executor alone, and 60% of its loop.
To show that takes an executor on a machine of its own, beside a fleet that carries the peak.

## Wrong guesses

- That two planted bugs were caught. The seeds were failing on a misordered list of marks, and would have failed without them. One needed a schedule that chance seldom draws, and now has a script.
- That a second check of the freeze was tested. A freeze changes the epoch, so the proof is made again and meets it anyway.
