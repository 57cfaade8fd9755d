# The last cures of level 8, tried on real processes

> A model that wrote none of them tried the cures of C7, E33, M96, B13, B23, D2 and V27, and ran the older scripts that were left. It broke C7 in two ways, which are now mended, and saw one silent run of an executor that it cannot explain. The others held, but B23's last case was not reached.

The new binary was a development build of about `015f4f2e`, on a machine whose load was three times its cores. Each schedule ran once, unless it says otherwise. The scripts were throwaway programs, and are not kept.

| Cure | Release 0.9.0 | The new build |
|---|---|---|
| C7 | It paid beside the child in 20 of 39 schedules | In none of those, **but in two others** |
| E33 | A late write-off shut out the revived node | It held in 8 schedules |
| M96 | It paid the thief | It held on three paths of the upgrade |
| B13 | Two certificates read `interrupted` | All 277 were read |
| B23 | My script did not break it | It held in 4 schedules, which shows little |
| D2 | The watch missed 6 of 9 new decisions in silence | It gave all 9 |

## A payer's detached child (C7)

The payer started a child in a session of its own, with no environment and no inherited files. I killed 13 sets and orders of the executor, its guard, the keeper, the stand-in and the payer. Each ran in three ways: at once, after all were stopped, and 50 ms apart with `--long-lived`.
The child ended in 11 schedules, and the next executor paid. It lived in 28, and the next executor exited with 1 every time.

**Two further schedules paid beside the live child.** Each needed only the keeper and the executor to be killed.

| Schedule | Cause |
|---|---|
| The child's first thread had ended, and another thread ran on | With cgroups of version 1, `/proc/PID/cgroup` gives the root for a thread that has ended. So the child was ruled out as another service's process |
| The next executor saw another boot id, as it would on another machine | That was taken for a reboot, which cleared the record although the guard had written that something survived |

[The cure's own entry](../clients/a-record-of-each-try.md) has the mends, which are `6c7452ae`. On their author's build, both schedules and the other 39 held.

**An ordinary crash needs no operator.** Among all the machine's other processes, 20 kills of the executor alone were each followed by a start that paid at once.

**A kill of the keeper too can need one.** On this machine many unrelated processes share one cgroup. With a start 20 s after the kill, three of six tries still stopped once nothing of the payer was left, and named 2 to 12 strangers. The message is clear about the way out:

```text
an executor was killed together with its payer's keeper, so a process of that payer may still be paying.
End those of these processes that the payer started: 10681 10683. Then delete .../s.db.try-1fe0085d286a4c51 to go on
```

If the executor and the guard are both killed, nothing ends the payer itself. That is safe, since it keeps the lock. But the next executor says only that "another executor, or its program, is using" the state, and does not name the process or `fuser`.

## A late order (E33)

Node 4 of five was down. Node 0 took an order to write it off or to revive it, while its links held all traffic for 250 ms. I killed it after its first, second or third write to the witness's store, and dropped that traffic. Node 4 was then revived through node 1, and node 0 came back.

After one or two writes the revival was accepted, and the new machine stayed in. After three writes of a write-off, the revival was refused and the node was written off. All nodes agreed each time. A late *revival* did no harm on 0.9.0 either in my one try, so only the write-offs are evidence.

## A revocation that a rival cut short (M96)

Release 0.9.0 ran the node of `v6-users` at level 6. In one committee a rival dropped the time lock while a quorum's revocation waited, and in another the revocation was vetoed. A third had a lone proposer, and a fourth had no report. The thief then approved a payment in each.

At level 7 both releases paid him in the first committee, as the changelog says. From `finish-upgrade` on, the first two were held and the other two paid. That was so at once, after a kill right after the order, after `cluster migrate`, and after a restart. A pardon released the first. The reviews that I read named both committees beforehand.
It was one node with a short history, so the search was over before any read. My scene with a raised threshold failed, since the revocation executed there.

## Old segments (B13 and B23)

The fleets of the fixtures ran as four real processes, with their clocks set back. I wrote the `owner` files that the fixtures lack.

For B13, the refilled node of `v6-fleet` was killed three times after its start, and then ran for 30 s. Its 20 copied segments grew from 37,615 to 51,215 bytes, and stayed as they were under 0.9.0. I then cut the ends off three of them, deleted their twins, and spoilt an approval from each on all the other nodes.

For B23, two sealed segments in the fleets of versions 1 to 3 were overwritten with a peer's. The fleet was migrated, two nodes were wiped and refilled in turn, and all were killed. Every certificate had the recorded approvals after each step.
But 0.9.0 had already mended that. **The case that 0.10.0 cures was not reached:** a foreign entry that a release before 0.9.0 has copied into a node's own file. No fixture has one, so only the simulator has shown that cure.

## Machines that resume with their memory (D2)

CRIU 3.17 does not start on this kernel. So three nodes ran in one QEMU guest under software emulation, and `savevm` and `loadvm` took back their memory, disks and clocks together. The clients ran outside, and the generation never changed.

| Decisions lost, and then opened | The watch of 0.9.0 gave | The new watch gave |
|---|---:|---:|
| 2 and 2 | 0 | 2 |
| 3 and 1 | 1 | 1 |
| 2 and 4 | 2 | 4 |
| 2 and 2, with no votes | 0 | 2 |

The new watch said each time that it was catching up from the history. Executors of both releases stopped with `GAP`, and with `--allow-gaps` paid each new approval once. I did not list from a bookmark, except through the watch.

**One run is unexplained.** In the second row, the new `executor --once` exited with 0 and printed nothing, although three approvals that it had paid were lost. By its files it paid nothing, and the next run met the loss and paid the new approval. So nothing was skipped or paid twice, but that exit code was wrong.
The same row gave `GAP` in 21 further rounds. In two more, the run before the rollback had read nothing, and I had not kept its exit code. Both came while the machine was at its busiest. I found no path to it in the executor's loop, and 167 runs beside paused nodes all paid what was due.

### A second search for that run found no cause

Another model read the path from `main` to the shard's page. In that code, `--once` exits with 0 only after each shard that it follows has given a page with no loss, which reached that shard's newest outcome.

| Suspect | Why it is ruled out |
|---|---|
| A signal is taken for a clean stop | With `--once`, a stop exits with 10 and says so. That was so in 0.9.0 too. An earlier signal kills the process |
| The guard loses the exit code | The guard is the executor's child, so no code passes through it, and its early end is an error. Process 1 passes on its child's code, or 128 and the signal |
| A timeout ends the loop | An unanswered page is kept as an error. The loop's deadline is set only by that, a gap or a stop, and each has its own code |
| A gap is dropped while the machine closes | No page is read once it closes, and it closes for `--once` only after the last shard's page was handled. `Feed::next` loses nothing when it is cancelled |
| It follows no shard | The count comes from the charter, where it is at least 1. Only a `--part` can leave it none, and then in every run |
| A bookmark beyond the newest outcome reads as caught up | `has_passed` would say so, but that page has `loss`, since `Row::holds` fails. It compares terms and numbers, so a clock that is behind has no say |
| A stale leader or a follower gives the page | A first page may not lag, so no follower gives it. A leader that lacks the bookmark says `loss`, whether or not it is stale |
| A waiting read is moved past the gap | A first page does not wait, and neither does one with a gap |
| It gets the answer to an earlier run's poll | A node keeps a session's number until nothing is owed to it, and the ids of forwarded requests only rise. A client's tag belongs to one stream |

It then ran a development build 1,437 times against three nodes and two shards, on a machine whose load was about three times its cores. One to three nodes were paused again and again, for up to 3 s.
Each run drew one fault: none, a pause of 1.2 or 12 s, `SIGTERM`, `SIGINT`, `SIGHUP`, a timeout of 100 ms, or a pause, `SIGTERM` or `SIGKILL` of its guard. About three in five had ended before their fault was due.

| State | Runs | Exits with 0 |
|---|---:|---|
| Three approvals were due | 441 | 356, and each had paid all three |
| Three paid approvals were lost, and one was due | 996 | None. 889 said `GAP`, and the rest had no answer, were stopped, or lost their guard |

In 15 runs of the first row the cluster gave no answer in time, so the executor paid nothing and exited with 6. That would explain the two rounds that read nothing, but their codes were not kept.

**The silent run is still unexplained.** This search rolled back the disks and used no QEMU guest, so a loss within one generation was checked only by reading. The first script is gone, so a mistake in it is not ruled out either. If it happens again, keep the state file from before and after the run: its bookmarks show whether a page came, and from which history.

## The page (V27)

The page ran in Chromium, with a virtual passkey and three nodes. I did not run that of 0.9.0.

| Symptom | Now |
|---|---|
| A proposal stays under "Waiting for you" | It leaves after an approval or a rejection, also across a reload. It returns once its time lock begins, for a veto |
| A read-only token hangs a vote | Within a second the page says that the token may not send this. **It then adds the raw words** "a request that has no answer may yet take effect", and the refusal |
| Only "Verifying…" in an outage | At 5.5 s it also said that the service has not answered, and the item showed once the nodes were back |
| Raw words | It says "Freezes it", "2 days" and "This link is damaged". A link with a short id still says "Expected 40 bytes (80 hex digits)" |
| The console's link after Find | It names the item, whether that was found by its id, its first digits or its reference |
| The console's search | It still matches only the start of a name, and says so |

## The older scripts

| Row | Result |
|---|---|
| E37 | It exits with 0, on a real control plane from conda-forge and with `QUORATE_NO_REFERENCE=1`. The second eviction was refused three times |
| V2 | It exits with 0, with 64,181 segments and a first backup of 122 s. The program that filled them was a copy of the binary, with the default of `segment_bytes` patched to 1 |
| E10 | It exits with 0 from a build of 0.7.0, and all three approvals stand. The copy adds only a `cluster migrate --yes` for each node before the last start |

I saw none of the three fail on an older build.
