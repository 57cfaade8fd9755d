# A ceiling on opens

> A node admits opens against the votes that they will bring. That worked only once no detour or handover brought a full node the votes of others.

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

## The first design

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

## Why it was taken out once

These figures came too late for the release, so `bf40dc5d` took the ceiling out. It beat the pacer in expiries and in the waits of votes in every layout, but **no run of its final form met all four aims.**
The one run that did, in the first round, may have been luck: equal settings differ here by a factor of five.

`d8acbb34` also differs from what was measured in two constants. Its door shuts at twice the threshold, not 2.5 times, and its ceiling doubles in 3.5 s, not 4. The fluid model needed both to stay within the limits that the pacer's tests had set.
The model allows blind clients waits of 150 ms, since they reached 113 ms after the overload.

With it, the tests of `flow`, of the server and of the bench and recovery passed, and so did the simulator's scripts. One test of the server still assumed a limit of 50 ms. `f178ed56` changes its wait, and it was not run again.
The simulator's 300 seeds were stopped unfinished, and nobody has checked that a seed meets the ceiling.

## The causes that were left

We brought the ceiling back, and traced each node every half second. The switches are in the parent of "Remove the switches of the experiments on overload".
The rig had five cores of a 32-core Xeon to itself, but the other cores had a load of 50 to 190, so the capacity drifted. Each row is one run, and its load ended 14 s after the overload. There were two layouts:

- **One core:** five nodes on one core, against a capacity of 4,000. We measured 3,576 and 4,623.
- **Own cores:** three nodes with a core each, against 5,500. We measured 5,274. They used the portable verifier, so that the cores that were left could generate three times that. Signatures are then the bottleneck.

7. **Votes were moved to nodes that had not admitted their opens.** A ceiling bounds only the votes of its own node's opens. One node got 35,000 requests in each half second for four seconds, while it took no open.
   Detours did that, and so did handovers for lack of CPU. Both compare how long loops wait for a core. Where all are full that swings between 50 and 95%, so some follower always seemed to have room, and a detour then lasted for seconds.
8. **The door flapped before the node knew that it was overloaded.** That took a second of refusals with no pause. Each time that the wait dipped under the calm threshold, the ceiling stopped binding, and up to 6,000 held opens came in at once.
9. **One threshold mixed two units.** Slow commits counted with all three of their queues, and the signatures' queue as one. So a threshold that suited one core was three times too late where signatures are the bottleneck.
   An overshoot feeds itself, we think because members go on voting while no outcome is known, and because shed votes are sent again.
10. **Late opens came in bursts.** Their debt faded in 2 s, so hundreds passed at once. When a node forgot its overload, 13,700 passed in half a second, and votes waited 9 s.
11. **A node forgot an overload that was still going on,** if refusals of brief opens were all that kept it under its ceiling.

| One core: each row adds to the last | Expired, % | Votes, ms | Finished, % | Normal after, s |
|---|---:|---:|---:|---:|
| The first design | 0.94 | 2,089 | 91 | 0 |
| *Aside:* clients never detour | 0.028 | 721 | 98 | 12 |
| No detour to a node that waits 45%; a node that has just refused is full sooner; full at 50 ms | 0.031 | 514 | 117 | 12 |
| *Aside:* instead of the first, a refusing node reports 70% | 0.033 | 680 | 111 | 11 |
| Late opens get a rate that falls with the wait; brief refusals renew an overload | 0.039 | 371 | 104 | 2 |
| *Aside:* that, with detours as in 0.9.0 | 0.24 | 5,341 | 70 | 0 |

| Own cores | Expired, % | Votes, ms | Finished, % | Normal after, s | Elections |
|---|---:|---:|---:|---:|---:|
| The last rules of the table above | 0.027 | 3,703 | 104 | over 14 | 36 |
| With no detours | 0.031 | 2,949 | 102 | over 14 | 28 |
| With detours, but full at 30 and 20 ms | 0.029 | 1,737 | 133 | 6 | 29 |
| Both, and the door shuts from the first refusal on | 0.029 | 1,319 | 107 | 4 | 16 |
| And a refusing node hands nothing over | 0.030 | 860 | 128 | 3 | 14 |
| Instead of those two bans, nothing moves *to* a node that is full | 0.032 | 1,901 | 111 | 13 | 5 |
| And a refusal ends a detour; half as many late opens | 0.027; 0.030 | 461; 1,212 | 110; 118 | 10; over 14 | 2; 8 |
| And late opens halve at each 1 ms, not 2 | 0.030 | 1,565 | 107 | 4 | 1 |
| *Aside:* that, with no detours | 0.031 | 1,343 | 119 | 4 | 3 |
| *Aside:* that, full at 25 ms with a headroom of 1.1 | 0.033 | 819 | 117 | 3 | 3 |

We did not take the bans. [Small machines](../speed/crowding.md) need detours, and a node that is overloaded alone must be able to hand shards to idle ones.

Then a storm showed two more causes. It was a fifth of `rivals.toml`, on five cores with its generator, which is more than they carry.

12. **A storm lowered the ceiling,** though opens had not caused the waits. About 36,500 opens were refused in each of three runs, against 0 and 5,758 with the pacer.
13. **So did the foundings before it.** The calm load that followed was partly refused for 3.5 s.

With both mended, one run refused none. Its bystanders' worst seconds were 1,114 and 7,111 ms, against 7,569 and 19,268 in the pacer's two runs.

## The design

`flow/src/opens.rs` opens with the rules. The wait that they go by is that of any *one* queue, so the same 30 and 18 ms serve both layouts. Three small rules outside it keep votes away from a full node, and none changes a message:

- A node reports at most 67% of crowding. Clients want a follower with two thirds of its leader's figure, so none that waits 45% gets a detour. That reaches the clients of 0.9.0 too.
- The Rust client takes no detour to a node that has just refused it, or to which it already sends half of what the leader gets.
- A node that turns opens away tells its peers that its loop has no time, so none hands it a shard for load.

The simulator's front asks the same function, and `scripts/overload.rs` plays three times the capacity through it with clients that retry blindly.

**What lost.**

- No headroom for a debt that is rising fast ("Try a ceiling with no headroom for a surge"). A calm load that has just begun looks the same, and the fluid model refused 5,017 of its opens. A headroom of 1.15 failed the test of a hiccup.
- Letting each refused late open earn an eighth of a place, so that a blind client's backlog drains. It finished 84% against 73, and was still not normal for 9 s.

**Wrong guesses.** The first attempt's advice was that a refusing node should report no crowding. That would have made it everyone's helper, so it was not run. We also blamed the last slow onsets on detours, but they are as slow without them.

## The last runs

These ran the rules of `03d335b6` on the same rig, against 0.9.0. Our build had a trace and no optimisation across crates, and 0.9.0 was the released one, so ours was the slower. Each figure is one run.

| Layout | Rule | Expired, % | Votes, ms | Finished, % | Normal after, s |
|---|---|---|---|---|---|
| One core | The pacer | 6.0; 15.2 | 7,504; 24,904 | 172; 114 | over 14; over 14 |
| | **The ceiling** | 0.037; 0.055 | 705; 864 | 102; 101 | over 14 (a); 0 |
| | The ceiling, blind clients | 0.032 | 594 | **74** | 0 |
| One core, three credentials | The pacer | 7.8 | 16,253 | 142 | over 14 |
| | **The ceiling** | 0.036 | 545 | 86 (b) | 0 |
| Own cores | The pacer, seed 1 | 0.029 | 1,835 | 100 | 3 |
| | **The ceiling,** seeds 1 to 3 | 0.025; 0.046; 0.026 | 635; **2,703; 2,441** | 107; 94; 103 | **4**; 3; 3 |

(a) The generator lagged by 234 ms, and the bystander's waits were normal. (b) That is of 4,000. With three credentials we measured a capacity of 3,327, of which it is 103%.

On own cores, opens from 5 s after the overload waited 116 to 367 ms, against 13,697 with the pacer. Four more runs are left out, since builds ran on the rig's cores: the ceiling's third seed on one core, with one and with three credentials, and the pacer's second and third on own cores.
In the first of those the generator lagged by 6 s, and 13% expired. A node cannot see votes that are held up in their client.

| Opens refused of a calm load | The peak | The bursts |
|---|---|---|
| One core, with one and with three credentials | 0; 0 | 0; 0 |
| Own cores | **11,665 of 97,327,** and 0 with a slightly earlier form | 0; 0 |

In the run that refused, signatures waited 130 to 310 ms at loads that the same nodes carried with ease in other seconds. We suspect the busy machine, and once a detour. The pacer sheds from 50 ms, but it was not run beside that one.

## What it still misses

**The aims were not met three times in each layout.** It was taken because it ends the lasting failure on one core, and finds its feet sooner on own cores. Five nodes with cores of their own and the fast verifier have not been measured.

- **The first four seconds on own cores.** The hottest node has taken too much by the time that any queue shows it, and a calm node then allows a quarter more. Once votes wait 400 ms they are shed and sent again, which doubles the requests. Less headroom refused calm loads in the model.
- **Normal waits within 3 s.** Opens that are under 4 s old are still alive, and clients rightly retry them. The node runs at its ceiling until they are gone, and on own cores its votes then wait over 100 ms.
- **Blind clients finish only three quarters.** They were refused 90,000 times a second, which takes much of one core. They send late opens first, so their own live ones starve until those have drained.
- **A client that resubmits the same open every 2 s** makes stale opens look newest to the Rust client, and their refusals narrow its window. With an earlier form it finished 85%, and 1.9% expired once the rule on brief lives had ended.
- **A small client on the overloaded credential** can be refused for four seconds, and then meets the rule on brief lives. Its worst open waited 10 s in most runs with one credential, against 2 to 10 s with the pacer. With its own credential it waited under 0.7 s.
- **The pacer finished more on one core,** since seconds of backlog make large batches.
- The stricter detours and handovers have not run on a fleet of small machines, and nobody has counted how many random seeds meet the ceiling.

## An idle node refused a batch of foundings

`a_flood_of_foundings_is_checked_at_its_rate_and_a_crowded_machine_checks_fewer` failed once in CI, and then in 54 of 240 runs on a busy machine. Every founding of its first batch was turned away.
A founding went by one sample of the wait, and that counts the time for which its socket has had unread input. So a large batch that took 60 ms to read refused itself, as a plan of hundreds of vaults would have.
Foundings are now refused only once the waits have been that long for half a second, over at least five batches. The test is unchanged. A surge of opens was still judged by one sample, until [a later change](a-stall-is-no-overload.md), which also revised the rules above.
