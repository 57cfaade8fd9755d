# A ceiling on opens, built and not yet taken

> It lets fewer decisions expire than the pacer and takes a calm peak as well, but it misses the aims, and clients' detours seem to be why.

## The problem

After 20 s at three times its capacity, a cluster of 0.9.0 stayed slow for a minute or more, and let 3 to 13% of the decisions that it had accepted expire (V12).
The aims are under 0.1% expired, votes within a second, 90% of the capacity finished, and normal waits within 3 s. A calm peak must lose nothing. `measure/overload.py` judges all five.

A first study, with five nodes on one core of a busy machine, found four causes.

1. **The node hardly saw its backlog.** Votes waited up to 5 s while its queue of signatures showed under 30 ms. Slow commits counted only if the loop ran for half its time, and it ran for 9% and waited for the core for 80%.
2. **Its thresholds came too late.** For two seconds, nodes took 13,000 to 21,000 opens a second, with a capacity of about 7,000.
3. **Dead opens displaced live ones.** Afterwards nodes took up to 16,000 a second of opens that could only be answered `too_late`, while live ones fell to 1,200.
4. **Each node remembered staleness alone,** and clients brought stale opens to whichever forgot first. That was inferred from one trace.

A trace of every quarter second added two more.

5. **The backlog lies in the sockets.** A front reads one slice of each connection in a turn, and checks it at once. Connections went unread to their end for 200 to 1,500 ms, while the node's own queue mostly showed 30 to 130.
6. **Clients move whole shards from node to node.** A client [detours](../speed/crowding.md) around a crowded leader for two to six seconds. So one node got under 10 opens in each quarter second for seconds on end, and then 3,000.
   Any rule that learns from a node's recent rate learns nonsense from that. One ceiling fell to a fifteenth of its neighbours'.

## The study's prototype

It brought the debt and the ceiling. Its ceiling rose below a delay of 7 ms and fell above, and everything was taken under 3 ms. Each row is one run on the busy machine.

| Variant | Expired | Votes' worst p99, ms | Finished | Normal after, s |
|---|---:|---:|---:|---:|
| 0.9.0, clients sending anew every 5 s | 9.6% | 5,014 | 109% | over 15 |
| 0.9.0, counting waits for a core, clients giving up | 1.0% | 4,129 | 81% | 8 |
| The prototype | 0.045% | 799 | 104% | 2 |
| The same, while half the load filled the core | 0.031% | 338 | 76% | 0 |
| The same, clients never retrying | 0.029% | 1,278 | 92% | 0 |
| Dead opens count as live | 0.038% | 967 | 94% | 0 |
| No rule on brief lives | 4.7% | 975 | 108% | 8 |
| Waits for a core do not count, no retries | 0.034% | 2,621 | 101% | 0 |
| A target of 6 ms, a memory of 8 s, no rule at 3 ms | 0.91% | 375 | 95% | 5 |
| That at 7 ms | 0.96% | 3,293 | 88% | 10 |
| A rate in place of a debt, at 5 ms | 0.039% | 336 | 99% | 0 |

It refused 4,668 of 110,818 opens of a calm peak that 0.9.0 took whole, and the rate refused 12%. Its milliseconds were those of one layout. Without an allowance for dead opens, some opens begun 8 s after the overload waited 31 s.
Giving up in the client removed 290,000 answers of `too_late` and gained nothing else. A hint from the server, and a queue in the node that serves the newest first, were not built.

## The first paired runs

The switches are in `35366445`, with the stages in its `measure/matrix.py`. A node was *full* while its queue, twice its `behind`, or the time since it last read a connection to the end passed 50 ms.
Eight to ten clusters ran side by side on a quiet 32-core EPYC, each on one core. The capacity was 2,870, the median of ten measurements from 1,433 to 3,067. Each row is one run, so only large differences mean anything.

| Variant | Expired | Votes, ms | Finished | Normal after, s |
|---|---:|---:|---:|---:|
| The pacer | 8.3% | 9,503 | 109% | over 20 |
| The pacer, blind clients | 6.6% | 7,766 | 102% | 7 |
| The pacer, three credentials | 5.0% | 27,263 | 110% | over 20 |
| The prototype's law | 0.21% | 1,597 | 120% | 12 |
| A ceiling that is cut to 1.25 times the debt whenever the node is full | 0.28% | 3,539 | 138% | over 20 |
| A: that, rising slower, and only near the debt | 2.1% | 3,539 | 143% | over 20 |
| A, full at 25 ms | 0.44% | 1,098 | 124% | over 20 |
| A, and waits for a core count | 9.7%; at 25 ms 0.44% | 8,913; 2,023 | 84%; 103% | over 20; 0 |
| K: A, but it falls only near the debt, and a long wait shuts the door | 0.41%; at 25 ms 0.096% | 3,244; 1,753 | 109%; 153% | over 20; 0 |
| K, blind clients | 1.5% | 3,555 | 115% | 5 |
| K, and waits for a core count | 0.16% | 827 | 156% | 3 |
| **That, full once a commit takes 25 ms longer** | 0.082% | 224 | 102% | 0 |
| A, and only votes detour | 1.5%; at 25 ms 0.63% | 3,621; 3,310 | 95%; 125% | over 20; over 20 |
| A, and clients never detour | 0.037%; at 25 ms 0.039% | 541; 440 | 198%; 183% | 11; 14 |
| The pacer, and clients never detour | 0.35% | 1,917 | 165% | 12 |

Blind clients sent their oldest open first, and kept 256 on the wire for each shard however often they were refused.

| A calm peak of 51,010 opens | Refused |
|---|---:|
| The pacer | 610 |
| The prototype's law | 30 |
| A; and with waits for a core | 3,024; 1,004 |
| A and K at 25 ms | 6,628; 6,925 |

With a core for each node, the capacity was about 28,500. K gave 0.12%, 4,456 ms, 120% and over 20 s. The prototype's law gave 0.038%, 2,638 ms, 112% and 4 s. The pacer's run had not ended after 105 s.

**Wrong guesses.**

- We expected unread input to be signal enough, so that slow commits on a crowded machine could stay ignored. While clients detoured, only runs that counted both kept votes under a second, and not all of those did.
- We expected that opens which always go to their leader would give each node its true debt. That gained nothing, since the votes still moved.
- One threshold cannot serve a calm node and an overloaded one. Each step that shortened the waits of an overload refused more of a calm peak.
- Taking dead opens whenever waits were short let 8,000 a second into one node, since a client's window doubles with each round trip. Votes then waited 1 to 2 s, ten seconds after the overload. That was on the busy machine.

## The design

`flow/src/opens.rs` at `d8acbb34` opens with it. A calm node is slow to call itself full, and refuses only while it is full and the debt is a quarter above where the trouble began. A node that has refused for a second follows K, with a shorter threshold.
The thresholds are waits that a user would notice, and the ceiling is learnt, so no constant is a rate or a machine's calm delay. The exceptions are the floors of 150 live and 50 dead opens a second for each credential and front.

Gone are strain, swamping, the step back, failed climbs, the proven floor and the counting of votes. The wait at which any open is shed went from 50 ms to 150, since the ceiling now acts first, and a hiccup should refuse nothing.
Governance's meter reads exactly what it read before. The rules only ever answer `not_admitted`, so no promise and no format is touched.

A search over 200 random sets of constants, in a fluid model, chose the slower fading and the door. That model became `flow/tests/overload.rs`. In it, the ceiling uses 87% of a node whose backlog shows only as unread input and whose votes come within 100 ms, and over 90% of the others.
The cause is that unread input says that a backlog stands, and not that it is shrinking. The simulator's front asks the same function, and counts each of its few opens as twenty.

## The second paired runs

These ran the code of `675d247e` against `fac2e9d7`, in the same way. The capacity was 3,018 on one core, and we assumed ten times that with a core for each node. Each figure is one run.
*Later opens* is the worst p99 of opens from 5 s after the overload.

| Layout | Rule | Expired, % | Votes, ms | Finished, % | Normal after, s | Later opens, ms |
|---|---|---|---|---|---|---|
| One core | The pacer | 10.8 | 18,219 | 87 | over 20 | 13,828 |
| | **The ceiling:** full at 75 ms when calm, and 35 when overloaded | 1.4; 5.7; 1.1 | 7,340; 3,457; 3,785 | 98; 138; 114 | 4; 8; 3 | 315; 16,384; 244 |
| | At 50 and 25 ms | 4.8; 3.2; 2.4 | 5,571; 7,995; 3,981 | 111; 76; 126 | over 20; 4; 4 | 8,126; 17,039; 2,933 |
| | At 100 and 50 ms | 3.1; 8.2 | 4,260; 11,862 | 110; 110 | 18; 11 | 291; 1,933 |
| | At 75 and 25 ms | 12.3 | 10,027 | 85 | 0 | 2,327 |
| | The ceiling, and clients drop a refused open | 0.044 | 3,064 | 123 | 4 | 115 |
| One core, three credentials | The pacer | 4.1 | 21,234 | 130 | over 20 | 5,505 |
| | **The ceiling** | 2.0 | 5,014 | 124 | 5 | 2,114 |
| | At 50 and 25 ms | It had not ended after 105 s | | | | |
| A core each | The pacer | 0.53 | 4,424 | 93 | over 20 | 53,740 |
| | **The ceiling** | 0.033 | 2,441 | 93 | over 20 | 651 |
| | At 50 and 25 ms | 3.5 | 2,474 | 111 | 14 | 3,359 |

The host withheld 32 s of CPU during the first two runs with a core each.

| Opens refused of a calm load | The pacer | The ceiling |
|---|---|---|
| The peak on one core, of 53,509 | 0; 1,307; 0 | 0; 0; 0, and 0 in four runs with other thresholds |
| The peak and the bursts, with three credentials | | 0 and 0 |
| The peak with a core each, of 530,392 | 29,572 | 27,551 |

Both refused in the last row, so the assumed capacity was probably too high there.

In one pair of `rivals.toml`, neither refused an open. Rotations' p99 was 5,046 ms with the pacer and 4,522 with the ceiling. The bystanders' worst second was 183 and 342 ms, and the other seconds were alike.

One figure may be worse. On one core, the worst open of a small client on the same credential waited 11.3, 10.4 and 3.1 s, against 6.7 and 3.2 with the pacer. We guess that an open which has been refused for four seconds then meets the rule on brief lives.
With a credential of its own, it waited 0.7 s against 1.3.

## Why it is not in the product

These figures came too late for the release, so `bf40dc5d` took the ceiling out, and reverting that commit brings it back. It beat the pacer in expiries and in the waits of votes in every layout, but **no run of its final form met all four aims.**
The one run that did, in the first round, may have been luck: equal settings differ here by a factor of five.

`d8acbb34` also differs from what was measured in two constants. Its door shuts at twice the threshold, not 2.5 times, and its ceiling doubles in 3.5 s, not 4. The fluid model needed both to stay within the limits that the pacer's tests had set.
The model allows blind clients waits of 150 ms, since they reached 113 ms after the overload.

With it, the tests of `flow`, of the server and of the bench and recovery passed, and so did the simulator's scripts. One test of the server still assumed a limit of 50 ms. `f178ed56` changes its wait, and it was not run again.
The simulator's 300 seeds were stopped unfinished, and nobody has checked that a seed meets the ceiling.

## What to try next

1. **Stop detours in an overload.** It was the largest effect of all. Without them one core finished nearly twice its measured capacity, with 0.04% expired and votes near 500 ms, and even the pacer let only 0.35% expire.
   When every node is full, a detour only adds the cost of forwarding. A node that turns opens away could report no crowding unless it is starved, which would reach old clients too. Those runs took 11 to 14 s to be normal, but they had no limit on dead opens yet.
   [An earlier run](load-control.md#each-older-rule-switched-off) on five cores was worse without detours, so measure both layouts.
2. **Trace the first five seconds.** A node counts as overloaded only after a second of refusals with no pause, and a detour may well end such a run. `a77c6ed7` has the trace, under `TRACE=1`.
3. **Look at the handovers.** With a core each, an overload had 11 to 71 elections.
4. **Measure the capacity for each layout, and run each setting five times.** Add blind clients again, from `35366445`. Only the fluid model has played them against the final form.
5. **Add `overload.py` to the files that `.ci/measure` gives to mypy.** It passes `--strict`, and ruff already checks it there.
