# J33: a leader that is cut down to a slow quorum stays

**Found by** the simulator, in seed 310070502 at `db03f51b`. It was open in 0.8.0.

**How it showed.** The leader of a shard of five could not hear two of its followers, though they heard it. Then a third follower's disk began to take 2 s for each job.
The shard served no open, vote or list of pending items for 10 s, though three of its replicas were sound and in touch. No answer was wrong.

**Cause.** The leader still had a quorum, but each commit needed the slow disk. A leader [hands over only for what is wrong with itself](../cut-links.md), and its own disk and round trips were fast.
Every follower heard it, so none stood for election. It enlisted a stand-in, which was still a learner when the judge stopped.

**Fix.** A leader hands over to a fit follower once its missing links have, for three seconds, left it no quorum without a voter that calls itself slow.
The missing voters may be down, and then every heir would do the same, and the shard would go round for ever. So a follower in that position tells its peers that it is no heir, by the flag that it already raised when it would lose an election. No message changes.

**What it cost.** That flag is the node's, so while it is up, the node is not handed its other shards either, unless their leader must go. `it_stays_if_every_heir_would_need_the_slow_disk_too` checks that the term stays.

**Test.** `past_seeds::a_leader_that_is_cut_down_to_a_slow_quorum_is_replaced` fails without the fix. It has no spare node. Once that leader is stopped, an open takes about 5 ms.
A first version expected every open to time out, and was wrong. The first four did, and the next eleven each took 7 to 8 s. So the shard crawls for as long as both faults last.
