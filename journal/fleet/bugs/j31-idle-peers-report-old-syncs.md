# J31: idle peers report old syncs, and a slow leader stays

**Found by** the simulator, in seed 310044268 at `db03f51b`. It is open.

**How it showed.** Three nodes of six had disks that synced in 2 s, and then recovered. Their shard had no committee, and seldom wrote. Six seconds later, the other shard's leader got a disk that took 700 ms.
It had not handed over when the judge stopped 3.4 s later, and five opens had timed out. The manual allows about three seconds. No answer was wrong.

**Cause.** A node tells its peers the worst of its last ten samples of a sync, and takes a sample only when it has written. So the three idle nodes still reported 2,002 ms.
They were most of the leader's peers. A node allows itself three times their median, so the leader took anything under 6 s for sound.
We first took it for [J30](j30-a-young-sync-hides-a-slow-search.md), since it too began with a search. J30's cure changed nothing, and printing each tick's comparison showed the limit.

**What would mend it.** A node could forget a slow sample once it is some seconds old and a fast one has followed. We have not tried that, since the find came after the release's last change of code.

**Test.** `past_seeds::a_slow_leader_hands_over_though_its_idle_peers_were_once_slower` is expected to fail. With no earlier trouble, its handover takes 1.6 s. The old samples last about 45 s there.

| Seconds since the peers recovered | 2 | 10 | 30 | 55 |
|---|---|---|---|---|
| Seconds until the handover | 43.2 | 35.2 | 15.4 | 1.6 |

A first version sent its requests in turn through the shard's own follower, and showed no delay. Only peers that were lately heard count, so the requests now enter at the three idle nodes.
