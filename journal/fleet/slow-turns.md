# Slow turns, and a collector that says it is there

> Expiries made every node of 3,000 sync ten times a second. Their ticks now share slow turns, which saves 8 to 15% of the peak's CPU and shortens no wait. A relay also acknowledges a wave on its way up, which did not cure the storm.

## The problem

[On 100 machines](many-machines-again.md) the peak took 105 to 116 cores, where an earlier build had taken 59 to 73. Each witness did 21 disk jobs a second, and the shards opened 13 gates a second for 2.7 rotations.
The rest were the ticks of expiries. [E44's cure](../consensus/bugs/e44-restarts-end-items-early.md) had cut their lease from 30 s to one, and said that nobody had measured this. These are runs of 30 s on one fleet.

| The peak | Nodes' cores | Writes' median and p99, ms |
|---|---:|---|
| As it is | 112 | 33; 138 |
| With no expiries | 84 | 33; 160 |
| With no rotations either | 57 | 26; 84 |

Ten waves a second are too few for a storm, so each went down a tree of its own. It woke every node and made it sync, which on those machines took about a millisecond of CPU.

The storm had two outcomes. One run of three passed in a second, and its nodes sent 12 GB. The others took three to five seconds, sent two to three times the bytes, and opened 20,000 to 35,000 connections.

## Options for the ticks

| Option | Verdict |
|---|---|
| A longer lease | A restart would again end decisions long before their deadlines |
| Take leases ahead, at moments that all shards share | The best, since no expiry would wait at all. It needs two leases in the replicated state, and changes who is interrupted. Not built |
| Let each leader wait for a common moment | It rests on the clocks, and the waves would still take different trees |
| **Send them by the collector, in slow turns** | Chosen. Only the route changes, so it needs no level and no format |

A gate *can wait* if it has only ticks and hashes of outcomes, under a ballot that is witnessed already. From 576 nodes on, the collector sends those at most once in a millisecond for each twelve nodes, and at least every 240 ms. The first after a quiet spell does not wait for that.
Any other record closes such a gate and opens an ordinary one, and a tick no longer carries the news of a rotation.

**The price** is that a withdrawal, an expiry, a rejected proposal and a page of the feed behind one wait up to 240 ms longer, in a large fleet whose decisions keep expiring.

## Two wrong guesses

Both were built, and ran as one pair on a second cluster. Its hosts took 19% of the cores' time in the first run and 29% in the second, so only the counts say anything.

**That slow turns alone would save the syncs.** Their test passed with 1,152 nodes, whose turns are 96 ms apart. Among 3,000, the witnesses did 54,000 disk jobs a second with them and 55,000 without.
A node that passes a wave up, and hears nothing for 100 ms, stands in for the collector and sends the wave down its own tree. The attack on paper had named just this, and I had answered it from memory of the other timers.

**That handovers make the storm's avalanche.** In the first second of the three storms, 3, 8 and 16 shards had changed leaders, and only the first storm was smooth. So I let no node hand over for lack of CPU in a storm's first seconds.
That cut the elections during the storm from 15 to 3, but the replicas' nodes still made or took 46,000 connections against 49,000, and sent as many bytes. So handovers do not start it. Commit `56cea02e` has that change, which was then taken out.

## The acknowledgement

I then took the same timer for the cause of the storm's avalanche, and in simulation it is enough to make one. A relay on the way up said nothing until answers came down, so once a wave took over 100 ms, its origin and the relays above it each sent it to the whole fleet again. That made the next wave slower still.

A relay now reports at once that it has a climbing wave. That is one more small message for each hop up. A collector that dies after it has spoken is found out by the next wave, or else by the origin's next try, as before.

These are simulated, with 300 nodes.

| For each node | Without the acknowledgement | With it |
|---|---:|---:|
| Syncs for 30 ticks, with slow turns of 240 ms | 21 | 11 |
| Packets in a storm of 100 rotations a second, with syncs of 2 ms | 96 | 96 |
| The same with syncs of 150 ms | 316 | 77 |

## On 100 machines

One build had a switch for both changes, and ran as on, off, off and on, with 3,000 nodes. The budget allowed two pairs and not three. The storm's workload has no expiries, so its rows show the acknowledgement by itself. Waits are in ms.

| | Off | On |
|---|---|---|
| The peak: the nodes' cores | 101; 95 | **86; 87** |
| A witness's disk jobs in a second | 20; 20 | **14; 14** |
| Writes' median | 39; 31 | 33; 35 |
| Their p99 | 202; 141 | 200; 142 |
| Rotations' median | 178; 166 | 162; 189 |
| The median time for which a gate held answers | 82; 73 | **192; 194** |
| Time that the hosts took, % | 14; 11 | 12; 14 |
| The storm: writes' p99 in the worst second | 3,817; 2,867 | 1,556; 2,621 |
| Rotations' p99 | 3,211; 2,720 | 2,851; 2,769 |
| Bytes sent, GB | 27; 21 | 25; 21 |
| Time that the hosts took, % | 16; 12 | 12; 16 |

The ticks' ten syncs a second became four, as planned. That gives back about half of what expiries cost. It shortens no write, which fits the run without expiries above.

**The storm is not cured, so that was a third wrong guess, or a partial one.** The worst second was shorter in both pairs, but like runs have ranged from 410 to 5,276. The rotations and the bytes hardly changed. The acknowledgement stays, since slow turns do not work without it.
What sends the second 10 GB, and opens the connections, is still unknown. The next run should count frames by kind, which the nodes do not do yet. My candidates are witnesses that fetch records which a late wave would have brought, and relays that replace a branch whose node is merely slow.
