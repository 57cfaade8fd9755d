# J31: idle peers report old syncs, and a slow leader stays

**Found by** the simulator, in seed 310044268 at `db03f51b`. It was open in 0.8.0.

**How it showed.** Three nodes of six had disks that synced in 2 s, and then recovered. Their shard had no committee, and seldom wrote. Six seconds later, the other shard's leader got a disk that took 700 ms.
It had not handed over when the judge stopped 3.4 s later, and five opens had timed out. The manual allows about three seconds. No answer was wrong.

**Cause.** A node tells its peers the worst of its last ten samples of a sync, and takes a sample only when it has written. So the three idle nodes still reported 2,002 ms.
They were most of the leader's peers. A node allows itself three times their median, so the leader took anything under 6 s for sound.
We first took it for [J30](j30-a-young-sync-hides-a-slow-search.md), since it too began with a search. J30's cure changed nothing, and printing each tick's comparison showed the limit.

**Fix.** A node whose window holds a sync of over 100 ms reports only the samples of the last two seconds, and nothing if it has none. Shorter syncs are still reported at any age, since idle peers are often the only ones to compare with.
Our first idea was to forget a slow sample once a fast one has followed. We did not build that, since an idle node may never take the fast one.

**What it cost.** Where every disk is that slow, an idle node has no say, and a leader goes by its followers.

**Test.** `past_seeds::a_slow_leader_hands_over_though_its_idle_peers_were_once_slower`. With no earlier trouble, its handover took 1.6 s. Without the fix, the old samples lasted about 45 s there.

| Seconds since the peers recovered | 2 | 10 | 30 | 55 |
|---|---|---|---|---|
| Seconds until the handover | 43.2 | 35.2 | 15.4 | 1.6 |

A first version sent its requests in turn through the shard's own follower, and showed no delay. Only peers that were lately heard count, so the requests now enter at the three idle nodes.
