# The last check of release 0.10.0, by a model that wrote none of it

> In 5.4 million calls under 277 faults, the release candidate gave no wrong answer. No run of it was clean, since six waits ran out on a very busy machine. Earlier the check found a node that never became ready, which is mended.

## The problem

The [independent check](../../audit/README.md) had not run in full on this release. It knew of attestations and of one wiped fleet, and had no fault for the other new mechanisms. An [earlier trial](seals-and-excuses-on-real-processes.md) could not even tell whether its load had met a seal.

We worked from the manual, the protocol file and the journal, and read no Rust. We extended that check and did not build on the stress study's rig, since the check already has a verifier, four surfaces and a test for every rule.
It gained nine clusters, 13 rules and 32 lies. `audit/run` repeats all of it, and `--shapes` picks clusters.

## The runs on the release candidate

These are all the runs on the release build of `c86d8647`. They shared 32 cores with other checks, at a load of about 60 to 110. Fixes that landed later were not checked here. No node's log has a panic.

| Run | Seed | Calls | Faults | Waits that ran out | Other rules that broke |
|---|---:|---:|---:|---:|---|
| Full | 965671 | 2,423,902 | 137 | 1 of 2,001 | None of 116 |
| Full | 850062 | 2,499,934 | 127 | 3 of 1,776 | Two, both false alarms. Seven were not reached |
| `excuses`, three times | 754012 | 400,839 | 11 | 1 of 222 | None |
| `seals` | 804777 | 123,219 | 2 | 1 of 122 | None |

**So `audit/run` exited with 1 each time, and has yet to pass on this release.** We left its limits as they are. It should be run again on a quiet machine. [A later run](the-audit-on-level-9.md#the-four-failed-runs-of-0100) found a cause in the check itself.

- **Five waits were for the client to read thousands of items again.** HTTP took at most 0.2 s at the median meanwhile, and its gRPC streams up to 24 s. We got the same picture by starving only the client, on one shared core: 0.06 s and 10 s. One of the five had read 6,111 of 7,773 items when its time was up. A wait that runs out ends its cluster, so no cluster `seals` reached its last step on this build, and only the first met all its faults.
- **One was for an executor to catch up with the load.** It paid 485 approvals in six runs, and each run found more that was held. One approval that it had yet to pay then counted as a breach of O.
- **L called a waiting proposal wrongly `barred`.** It changed the policy while a revocation waited, which the manual says ends so. We had taught that to the rule of P3, which found the revocation in the record, and not to that of L. The rule now knows it.

The brief's five promises are P1 to P5, and the rest are [the manual's](../../docs/promises.md). The counts are of the checks that the judge made in the two full runs. In the first, 174 decisions opened under a seal.

| | Promise | Rules | First run | Second run |
|---|---|---:|---:|---:|
| P1 | No read goes back from a reported epoch | 3 | 452,728 | 428,698 |
| P2 | No reply mixes two epochs | 1 | 352,341 | 335,460 |
| P3 | One chain, and no stale proposal runs | 5 | 3,070,044 | 3,153,004 |
| P4 | The captured epoch alone judges | 8 | 7,121,010 | 7,835,736 |
| P5 | A new decision captures what was reported | 4 | 348,783 | 381,896 |
| D | What was acknowledged is kept | 6 | 2,564,329 | 2,573,999 |
| R | What was refused has no effect | 5 | 773,104 | 810,438 |
| F | One id has one outcome, whatever is lost | 10 | 1,149,838 | 1,120,370 |
| L | Time locks, vetoes and alarms | 7 | 170,577 | 140,882 |
| W | Watches miss nothing | 6 | 1,145,482 | 1,184,314 |
| I | No tenant crowds out another | 4 | 7,522 | 12,998 |
| O | The feed and the executor skip nothing | 7 | 3,035,806 | 3,271,754 |
| U | One approval for a reference | 6 | 81,217 | 84,330 |
| Z | Zones, and who leads. The loss of a zone is judged by all the others | 2 | 426 | 389 |
| S | Nothing held is cleared or paid | 15 | 2,892,233 | 3,119,571 |
| T | Reports stand until they are settled | 5 | 2,855 | 2,814 |
| | Access, proofs, streams, backups and outages | 22 | 3,031,420 | 3,116,873 |
| | What should go on does, within 45 s | 1 | 2,001 | 1,776 |

## The new mechanisms

A *lie* is an edit of a true record, which `audit/tests` requires the judge to refuse.

| Mechanism | What the clients and faults do | Lies that the judge catches |
|---|---|---|
| Holds as records | Eight committees of one shard have a waiting revocation, a vetoed one, a removed reported key, a pardon, or something just short of a hold. All nodes are read while the shard is dead, rolled back and wiped | A hold is lost, in a read, an attestation or a clearance. A pardon is lost. A hold is guessed |
| Signed reads | Every cluster asks every node for attestations, under every fault | Another nonce, a change after signing, an old epoch, a missing hold |
| Foundings | They are sent before, amid and after a power cut and a wipe, some with no stamp or a false one | One of an earlier generation is taken, or one with no stamp. An acknowledged one lapses |
| Cursors with a hash | One page in twenty is also asked for with another hash | That cursor is honoured. One place has two hashes |
| Seals | The leader is killed or paused, the shard is cut off or wiped, witnesses restart, and the power fails, each during a seal. Freezes run beside slow witnesses | A seal lasts over ten seconds. A rotation that waited is sealed. A witness shows a sealed epoch. A failover drops a seal |
| Excused nodes | The power fails with one excused node, and with three dead ones. An excused node joins a bare majority, which is then rolled back | A running node is excused, or too many are. A power cut does not wait, or loses epochs |
| Leading zones, and found commits | Zones are 16 ms or more apart. The first is killed, wiped and cut off, and others are named amid crashes. Power cuts leave one good copy | A zone gets most of a shard. The second zone leads. An acknowledged open is gone after a power cut |
| The ceiling on opens | Five nodes share one core under 6,000 opens a second. A further 60 a second are sent only once, and two nodes are killed | An open that was turned away appears. One that was taken never ends |
| Stoppers and policies | Epochs redraw both. Stops race votes, also those of references, under power cuts and rollbacks | A stopper is refused, or a stranger stops. A stopped decision is approved or opens again. An epoch has another's policy. A change is barred for nothing |
| The shelf | The window is 4 s. Packs are altered, stores are taken away, and disks are wiped, and each step goes on until the nodes have fetched from the shelf | A certificate loses a vote or gets another payload. A pack is called lost |
| Reads that wait with their batch | Two of five nodes are dead and a third clock is two minutes ahead. Reads and rejections must go on | Those of P1 |

The judge also no longer lets a lost shard guess a hold, which level 7 needed.

### Meeting a seal

An epoch is dated when it is sealed. So a decision that captured the epoch before, and is dated after the new one, has met a seal. That needs no metric, and it holds across restarts.
We keep one committee busy, delay its shard's links to the other witnesses by 100 ms, and strike 0.3 to 0.9 s after the last vote leaves. A strike counts if such a decision had opened and the rotation was not yet reported. Each fault is repeated until two have counted, or one for the wipe.

Our first sample hit too seldom in twelve tries. It had five nodes and three replicas, so the shard was its own majority and the slow links delayed nothing.

### Bugs in a running service

An edited record shows that the judge can see a fault, and not that the load can bring it about. So we also ran a test build with [planted bugs](../../mutants/README.md), once each, on a very busy machine.

| Bug | Result |
|---|---|
| `seal-is-shown-by-a-fallback-read`, `seal-is-shown-before-its-mark` | Caught by P1, and the first also by P5 |
| `salvage-forgets-holds`, `witness-hides-a-hold`, `salvage-guesses-holds` | Caught by S, the last in only one reply |
| `cursor-ignores-its-hash`, `stop-frees-the-reference` | Caught by W and U |
| `any-founding-is-taken` | It crashed the judge, which expected a stamp. Now caught by F |
| `seal-takes-a-freeze` | Survived, since few freezes met slow witnesses. A new fault catches it |
| `excused-node-counts-at-the-gate` | Survived while the excused node had been killed, probably since it could not catch up in time. With one that was only cut off, it broke 22 rules |
| `seal-outlives-an-election`, `follower-commits-by-index` | **Survived.** The simulator's tests are their only guard |

## What was found

### A node that never became ready

It came from the fault that returns an excused node to a bare majority, in about one run of three.

1. Node 6 of nine is dead and excused. The disks of nodes 1, 2, 4 and 5 are copied.
2. Those four are cut off from the rest, and node 6 starts beside them. Two shards begin to move onto it, and have an election. No majority of the fleet hears of that.
3. The power fails, and the four copies are put back. The shards serve with their old replicas, in a lower term.
4. Node 6 starts. Its replicas of those shards stay unsure, and the status says `NEEDS ATTENTION` with no advice.

No answer was wrong. In two more reproductions it was the same after three minutes and after a restart of the node, and only a wipe cured it. It [is mended](../fleet/bugs/a-stray-replica-outlives-a-restart.md), and did not come back in the four runs of that fault on the release candidate. By chance alone that would happen about one time in five.

### Faults of the check itself

The first full run used the build from before the last day's changes, at a load of 100 to 130 on 32 cores. Its 1,394,865 calls under 92 faults showed no wrong answer, but five clusters ended early. One of them never ended by itself, and its record is not in that count.

| What failed | Why | The mend |
|---|---|---|
| Two clusters did not finish their reads in 45 s | The client ignored any answer that took over a second, and asked again. Once it was starved, it never recovered. HTTP still took 0.2 s while its gRPC streams took 30 | A slow attempt's answer counts |
| Neighbours did not rotate beside a hostile tenant, and the run then hung | The flood's 2,300 connections shared the client's process, whose calls outlasted their own timeouts. The wait for its cancellation then never ended | The flood has its own process |
| A stopped fleet that was put back never served | As the changelog says, a copy from before a node's last start now counts as empty | The snapshot includes `node.peers.json`, as that of a machine would |
| An executor did not catch up in 45 s, so approvals that it had just released seemed unpaid | It had to pay all that two earlier faults had left. We suspected the new signed reads, but for 472 approvals it took 2.4 and 3.4 s against 2.6 and 3.0 for 0.9.0. With a program for each it took 9.6 and 14.1 s against 6.0 and 10.7, which is too noisy to tell | That fault runs first. Its limit is the same |
| It then exited with 11 for good | A vetoed revocation rightly held a committee whose rotations the check had stopped | Holds are settled first |

Two of our own new demands were too strict for a busy machine.

- **The leading zone did not get every shard.** The loaded ones stayed where they were for 45 s. We suspected the distance, but it was the same with no delay, and only while nodes waited for a core for about a quarter of their time or more. The manual lets a zone that is short of CPU give shards away. So the rule then asks only for most shards.
- **The scrubber did not mend a store in four windows.** With a window of 4 s it mended about 30 of 2,018 packs a second, and never stalled. The fault now waits for as long as it makes progress. We did not measure that on a quiet machine.

A second model read the changes to the check's rules and faults. The rule of L follows the manual, and no limit of time has changed. But the executor's faults now meet a smaller backlog, and the two demands above are weaker than they were first written.

## What this does not show

- Killing a process loses no unsynced write, and restores no memory. So a cursor's hash was tried only with a hash that we altered.
- That followers found commits is inferred from the round trips. No reply shows it.
- The vault's gate (G), a shelf in S3, the upgrade from 0.9.0 and rejections with reasons were not part of it.
- The fleets had at most 15 nodes and one machine. Apart from the overload, they served a few hundred calls a second, and not the brief's 50,000 decisions.
- A race that is narrower than our aim can survive, as two planted bugs did.
