# Noticing starvation sooner

> A starved leader costs the time that it takes to notice, so a stall now ends a reading of the load early.

## Three seeds of each fault

[Earlier runs](slow-is-not-dead.md#the-releases-code) missed their aims beside a starved leader and a slow disk, and kept no logs. `measure/troubles.py` now takes `EXPLAIN=1`, which sets each node's long waits and log lines beside the p99s.
These runs are of `45e6f430`, at the peak, on a quiet 32-core machine without IFMA. Figures are p99s in ms for seeds 1 to 3. No open was refused, and no answer was wrong or missing.

| The leading node is | Calm | First second | Worst later second | Aim |
|---|---|---|---|---|
| Killed, and returns | 30; 20; 19 | 26; 29; 30 | 46; 29; 36 | Three times calm |
| Wiped, and refills | 21; 19; 20 | 58; **79**; 47 | 38; 37; 34 | The same |
| Paused | 19; 20; 20 | 207; 250; 224 | 37; 30; 28 | 300, and then twice calm |
| Cut off | 20; 20; 20 | 242; 287; 252 | 29; 28; 30 | The same |
| Syncing in 300 ms | 20; 18; 18 | 185; 174; 173 | 30; 30; 27 | The same |
| Starved | 20; 18; 21 | 226; **348**; 195 | 27; 28; 31 | The same |

The slow disk was noticed after 136 to 140 ms, and its shards had new leaders 16 ms later at most. Its earlier miss, a later second of 50 ms on a host that withheld CPU, did not recur. So we changed nothing for it.

The starved node noticed after 154, 257 and 152 ms, and the handovers took 41, 68 and 17 more. Requests in flight were answered about 30 ms after that. So noticing is most of the cost, and a late verdict slows the handover too.

## Why it was late

We logged every reading, with "Add switches for paired runs of the pacer's floor and of noticing starvation". That machine's host withheld 900 s of CPU from these runs, and most had no calm at all. So their p99s say nothing, but their readings do.

- **A reading overran.** It ended at the first step after 35 ms. A loop that is stopped for 20 ms in 25 therefore read every 50 ms, and three readings took 150.
- **Waiting lengthened the wait.** The backlog makes steps longer, and a reading ends only at a step. One run's readings took 57, 50 and 77 ms, and another's 56, 83 and 83. The verdict then waited up to 57 ms for the next step.
- **Busy peers hide it.** The bar is three times the median peer's waiting, and 30 points. Once peers wait for 17% of their time, a node that waits for 80% is under it. With peers at 21 to 25%, one run did not notice in time, and its worst second was 12.6 s.

The run of 257 ms did not log its readings, so we only infer that the first two were its cause. The third would explain the earlier run's later seconds of 87 ms.

**The wrong guess** was that a stop which falls in a sleep goes unseen. After the first, every reading of a starved node showed at least 64% lost.

## What we tried

| Option | Result | Verdict |
|---|---|---|
| Sleep for at most 1 ms while in doubt | It noticed after 178 and 305 ms, and in a third run not within 440 | No gain |
| Read every 20 ms | It noticed after 78 ms in the one run of three whose peers were not busy | Not taken. Three losses of 10 ms would be enough |
| Cap the bar at 50 points over the peers | Eight false alarms in six runs on a crowded machine, and one verdict during the fault | Not taken |
| **A gap of 18 ms between two steps ends the reading, and a short reading must have lost as much as a whole one** | 75 ms in place of 150 in the meter's test. No false alarm in six runs, as with the old rule | Chosen |

The runs on the crowded machine were side by side, at loads of 60 to 118 and a twenty-fifth of the peak. There neither the old rule nor the chosen one ever called the starved node starved, so the third cause stayed, until [M93](bugs/m93-busy-peers-hid-a-starved-leader.md).

The meter reads the scheduler, and is outside the simulator. The simulator's `Crowding` already gives the core a starved reading at any moment, with no delay.

## Measured again

These are seeds 1 to 3, in ms. The two rows are from two quiet machines of one kind, so they are not pairs.

| | Noticed after | Last new leader after | First second | Worst later second | Calm |
|---|---|---|---|---|---|
| Before | 154; 257; 152 | 195; 325; 169 | 226; 348; 195 | 27; 28; 31 | 20; 18; 21 |
| After | 73; 74; 74 | 93; 94; 93 | **136; 89; 103** | 29; 26; 29 | 26; 18; 19 |

## The wipe still misses

A wipe's first second cost 47 to 79 ms, and a kill's 26 to 30. The node is down for all of that second in both, so the refill is not the cost: no later second passed twice calm.
The one difference is that the bench then deletes the node's folder, on the disk that the other four sync to. We infer that this is the cause. In one traced run the new leaders stood after 31 ms, and yet all four nodes had commits of over 100.
That run, and its control that only renamed the folder, were on the host that withheld CPU, so they prove nothing. We tried no change to the service for it, and left the test as it is.

## Slow disks and blocked logs

On the same starting code, the scripts for [Y22 and Y23](slow-is-not-dead.md) passed three times of three, at loads of about 30 to 50. So did Y22's with syncs of 1 s, where a freeze must get through beside ten decisions a second.
That script slows one needed node, and does not look at the answers to those decisions. The script that starves or pauses one node passed once each way with the new rule, at a tenth of the peak and a load of 70 to 80. Its worst seconds were 199 and 295 ms, against a limit of 1,500.

Ten minutes at the peak without a fault have not run on a quiet machine. One try at a load of 92 to 162 is void: its logs show 51 handovers for lack of CPU, and no silent peer.
