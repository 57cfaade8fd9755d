# Noticing a dead or slow node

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
