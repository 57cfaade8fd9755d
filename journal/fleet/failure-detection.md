# Noticing a dead or slow node

> A node is judged by all its frames, and only while they are dense.

## Silence

A killed process closes its connections, and was replaced in tens of milliseconds. A paused or cut-off one cost the election timeout,
500 to 700 ms.

| Option | Verdict |
|---|---|
| Shorter heartbeats and timeouts | Every idle process pays, and a crowded machine elects without a fault. Not built |
| A timeout for each shard from its own appends | A quiet shard on a busy node learns nothing from its neighbours. Not built |
| **Judge the node by all its frames, and only while they are dense** | Chosen (`shard/src/liveness.rs`) |

A peer is watched once its frames have come at most 25 ms apart for a second. A gap of 50 ms earns a ping, since the load may just have
ended. It then has 150 ms, plus twice its round trip and the longest recent stall of either node. Round trips come from a time that
every frame echoes, so they cost no packet. The verdict takes the path of a closed connection, to consensus, the router and the witness.
A follower's verdict starts only a poll, so an election needs a majority to agree.

Five processes at a tenth of the peak, on a machine with a load average of 60: a paused leader was found out by all four peers after 213
to 228 ms, and that second's p99 was 268 ms. There was no verdict without a fault.

Two slower timers remain. Consensus keeps its own, for quiet nodes and for a node that lives but no longer leads. The relay keeps its
own for neighbours that owe an answer, since they have no steady traffic.

Three things had been missed:

- A machine can be back before anyone has seen it go. The first frame of a new start now counts as the death of the old.
- A cut-off leader held its clients' waiting reads. It now steps down when no quorum is left, and a node that hears nobody gives up on
  every request at once.
- Followers stood 20 ms apart, to avoid a split vote. A poller already yields to a better one, so 10 ms does.

## The router

A node outside a shard tried replicas in turn, at 700 ms for each silent one. Marking silent nodes would have been a third detector,
and a wrong one where calls are relayed. So it follows evidence of life instead: after 100 ms of silence it probes every replica, and
only the one that serves answers. The same probe, once a second, lets a waiting read follow a new leader. While a shard stays silent,
reads of epochs go straight to the witnesses, with probes beside them.

The simulator showed the reverse fault at once. A read that had gone to the witnesses stayed there, behind a slow link, for seconds after
its shard was back. Such reads are now taken back.

## Slowness

A leader's answers wait for its sync and a round trip. Each node tells its peers the worst sum of the last second, and calls itself
slow if its own *best* is over three times their median, plus 20 ms. Comparing best with worst is what keeps one stall, or a disk that all
nodes share, from moving any leader. A node judges itself, so all its shards agree, and it can remember: it stays slow for 5 s after the
last sign, doubled at each relapse.

In the simulator, with syncs of 300 ms to 5 s or links of 100 ms to 1.7 s, there is one election, and no open waits over 40 ms from 3 s
on. Before, a sync of 700 ms made the median 1.3 s for as long as it lasted.

## Heirs

The dead node's four shards went to whoever stood first, and clients tried the next replica in their map, which mostly forwarded. Now each shard has an order of
succession in the roster, which elections, handovers and clients all follow, and a node's shards have different heirs.

Once a dead preferred leader was overdue for replacement, its heir passed the shard on to the first planned node. With a voter down every entry takes two
rounds, and with syncs of 50 ms that held an open for over 340 ms, where the simulator allows 328. It gained nothing, so a shard now stays put while its preferred leader is a voter.

## A leader that the fleet does not answer

One seed cut a leader from five of ten nodes, one way. It kept a quorum of its shard, so nobody stood, and its gate never opened. The relay goes round a dead
node only within that node's block, so it does not mend this. We first blamed the judge's probes, since most entered at nodes that could not hear the leader.

| Option | Why not, or why |
|---|---|
| Send an unreachable block's wave by way of another block | Not built. Every dead block would cost a second search, in the outages that are dearest already |
| Followers publish too | Not built. It gives the gate a second writer |
| Hand over when the gate has passed nothing for 3 s | The shard comes back to its preferred leader in 2 s. And in a real outage of the fleet it would circle for ever |
| **The same, and that node then asks for no shard for a minute** | Chosen. In a real outage each replica tries once a minute |

A script then showed that a read which crossed such a handover ended as "no leader". The leader that goes now gives the true reason.

This rule has since been [replaced by detours](cut-links.md).

## At the peak, on five machines

The target for a silent leader is 350 ms, as the worst p99 of a second. Peers and clients both need about 220 ms to be sure. The rest is the backlog of those 220 ms, which
lands on heirs whose verifiers have not seen those keys lately.

| Way | Paused | Cut off | Power lost |
|---|---|---|---|
| The election timeout alone | 1,480 | | |
| Judge a node by all its frames | 479 | 223 | 430 |
| Heirs | 293, 272, 274 | 251 | |
| The client resends the oldest first, and entries must be stable | 367, 440 | 242, 272 | 506, 281 |

The rows ran on different hosts, whose speed varies twofold, so the last row shows no gain from the order, and may show the price of stable entries. A shorter patience is the way
left. I did not take it: these machines often stall for 100 ms with no fault, and each false verdict costs what a failover does.

A kill was meant to cost 100 ms. It cost 28 to 114 on quiet hosts, and 74 to 289 on crowded ones. In the one that I traced, the peers' connections were reset 71 to 91 ms after
the signal, and the four elections ended within 54 ms of the first reset. Probably the kernel frees the 650 MB of the process before it closes its sockets. No protocol hears of that sooner.

### Waiting reads

A client that only waits has no other traffic to learn from, so it got a timer of its own (`quorate/examples/waiters.rs`). That found three faults which the bench had not.

- It took 1.1 s to leave a paused node. A slow moment raised its patience, and only the answer to a prompt request lowered it again. It now fades towards the least round trip seen.
- It never learned who led, so its reads were forwarded for good.
- A link's queue overflowed during a refill, and a forwarded read in a dropped frame was missed for its whole 30 s. Resending every waiting read each second would park thirty copies
  of it at the leader. So frames are counted (`core/src/gaps.rs`), and only a gap, seen by either end, brings the resend forward.

### At a distance

With 60 ms between nodes, the p99 of writes should be within 30 ms of their median.

| Way | Above the median, ms |
|---|---|
| Fixed timeouts | 3,400 |
| Timeouts that follow the round trip | 63 |
| CUBIC between nodes | 38 and 66 |
| CUBIC on the clients' side too, by the machine's setting | 32 |

With BBR, the slow seconds began ten seconds into the run, which is when it holds a connection to four packets to measure the round trip. That is why nodes ask for CUBIC. The runs
differ by more than the ways do, though, so the client was left alone. Most seconds are 10 to 25 ms above the median, and a few stalls of 100 ms make the rest.

### A disk with a ration

A disk that is capped at 3,000 operations a second is quick until its slice's ration is used, and then stands still. A node at the peak makes 560 syncs a second, of four writes each.

| Way | Usual second without the cap | With it | Worst second |
|---|---|---|---|
| Nothing (quiet hosts, one node down) | 11 | 37 | 51 |
| Space the syncs once the loop sees three stalls in half a second | 30 | 26 | 96 |
| **The same by the disk thread's own clock, three reviews in a row** | 34 and 24 | 38 and 26 | 137 and 165 |

The second was my mistake: a busy loop is late for every sync, so four of five nodes spaced theirs with no cap at all, and the median wait doubled. By the disk's own time there were 3 to 8 stalls a second under the cap, and 0.1 without it. The worst seconds
remain. In the one that I looked at, a node's reads and witness writes waited 250 ms while its log's took 50.

## The second wave after a cut

A review had seen waits of 2.1 s, 3 to 9 s after a zone came back. That is three resends of 700 ms, at the time when leadership returns. On real machines a healed node's links came back one
by one, over five seconds, so it could be handed a shard while some entry nodes had no way to it. That fits, and the probes above would end it, but it is a guess: I could not make
0.1.0 show the wave. On 15 nodes with a cut of 18 s, its longest wait in the ten seconds after the heal was 198 ms on five machines, and under 450 twice on one crowded machine.

Today's build had 836 ms in the first two seconds, on machines of one core, and at most 178 from then on. `a_zone_that_returns_brings_no_second_wave_of_waits` holds it to 100 ms in the simulator.

Three runs on one crowded machine, with five of 15 nodes cut from their peers and not from clients, had no wave either. But *during* the cut a few requests waited 1.8 to 4.6 s in two of them. Where the kind
was recorded they were reads, which the bench sends through any node. A client moves a request twice and then stays for that node's own answer, which may be the cause. 0.1.0 had none over 1.6 s.
