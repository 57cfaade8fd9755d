# Z84: after a power cut, 3,000 nodes are ready only after 17 s

> Mended in part. Two pauses of a boot went by the fleet's size alone, and now go by a node's starvation too. The slowest machine still takes seconds to open its data, and a start under load is not clearly quicker.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** In one run on 100 servers, half of the processes ran after 1.6 s, and the last after 3.8 s. Half were ready after 21.0 s, and the last after 23.2 s.

**Cause.** At 3,000 nodes that sleep is up to 300 ms at each of five levels, down and up. A trace shows four waves in a row: a sweep that later starts outdate, a second sweep, the gate and an announcement. The rest may be one lost try, since the first two last up to 6.3 and 9.6 s at that size. The tester did not see one.

**Cures.** The tester gave 100 nodes a deeper overlay and the timers of 3,000, in an instrumented build.

| Build | Seconds from the last start to readiness |
|---|---|
| The timers of 100 nodes | 0.8, 0.8, 0.7 |
| The timers of 3,000 | 5.5, 5.5, 6.0 |
| A rest of 20 ms, and longer only when starved | 1.2, 1.2, 1.3 |
| Quicker retries, which failed | 5.8, 5.9, 5.6 |

## What the real boot showed

The logs of a second such run, which took 17.3 s, split it in two. The last process started after 4.2 s, but **the last node had opened its data only after 9.5 s.** Half had done so after 2 s. The slowest machines lost 56 to 58% of their cores to their hosts, and a start makes over 50 syncs in a row.
A sweep after a power cut needs every node, so nothing can end before that. The waves then took another 8 s.

## The pauses

I played it on 3,000 witnesses in memory, with six shards, syncs of 2 to 30 ms, and machines that start within 3 s. Calls to a machine that is down are refused, as 94% of the failed ones were in the real run. CPU is free there. Packets are one node's, from the first start.

| Rest between passes, ms | Gap between meetings, ms | From the last start, s | Packets |
|---:|---:|---:|---:|
| 300 | Up to 1,000 | 6.5 | 281 |
| 0 | Up to 1,000 | 1.7 | 443 |
| 19 | Up to 1,000 | 1.6; 1.7 | 424; 434 |
| 19 | 188 | 0.6; 0.6 | 449; 448 |
| 19 | 94 | 0.5; 0.5 | 591; 568 |
| 19 | 94, and a first round trip of 100 | 0.5; 0.8 | 663; 688 |

The second pause was not known. Each start must be met by half of the fleet, and a relay leaves a gap between two such waves. That gap was at least the expected round trip, which begins at a second, and a start could wait it out at each level.

**The guess of a lost try was wrong where calls are refused.** A wave stays parked, and reaches a late node as soon as that greets its neighbours. Where the model dropped packets to a machine that was down, it took 6 s even with no rest. A real link keeps its frames until its call fails, and then reports that, so I left the retries alone.

**Fix.** Among 3,000 nodes a witness rests for 37 ms, and meetings are 190 to 250 ms apart. Both grow with the node's own starvation, up to what they were. A node still expects its peers to rest as long as before, since they may be starved though it is not. The attack on paper found that.

**Cost.** A node that is not starved sends about 60% more packets while it waits for the last machines. On one machine nothing got clearly worse, as [Y183](y183-a-founding-takes-two-gates.md) shows.

**Test.** `a_large_fleet_with_cores_to_spare_serves_soon_after_its_last_start` in [`boot.rs`](../../../crates/witness/tests/fleet/boot.rs).

## On 100 machines

Each column is one run. The second had other work on speed too, and hosts that stole about half as much. Times are seconds from the order to start.

| | Before | After |
|---|---:|---:|
| A first boot: the last start, and all ready | 2.9; 10.0 | 2.9; 6.5 |
| After a power cut: the last start | 4.2 | 2.9 |
| The last node has opened its data | 9.5 | 8.0 |
| All are ready | 17.6 | 11.0 |
| From the last opening to that | **8** | **3** |

**The goal of 5 s from the last start is missed, at 8.1.** What stands in the way is the opening of the data. It took 3 to 6 s on the 14 slowest nodes. By their numbers, all 20 that took over 4 s hold a replica, and so have a log to read. And the fleet's cores were over half idle for two seconds while all waited for the last.
Until then they had been about 90% busy, mostly with the handshakes and waves of the nodes that were already up. So those probably slow the others' opening. I did not profile an opening at that size. A boot takes 1,650 to 1,800 core-seconds in all, which is over 4 s of all 400 cores.

Those starts had no clients. **Under the peak's load, five later ones took 9 to 21 s from the last start,** on noisier hosts. That is not clearly better than the tester's run. [Their counts](../../fleet/three-thousand-at-level-9.md#leads-from-the-last-runs) point to fallback reads.
