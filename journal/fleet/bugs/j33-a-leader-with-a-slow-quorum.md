# J33: a leader that is cut down to a slow quorum stays

**Found by** the simulator, in seed 310070502 at `db03f51b`. It is open.

**How it showed.** The leader of a shard of five could not hear two of its followers, though they heard it. Then a third follower's disk began to take 2 s for each job.
The shard served no open, vote or list of pending items for 10 s, though three of its replicas were sound and in touch. No answer was wrong.

**Cause.** The leader still had a quorum, but each commit needed the slow disk. A leader [hands over only for what is wrong with itself](../cut-links.md), and its own disk and round trips were fast.
Every follower heard it, so none stood for election. It enlisted a stand-in, which was still a learner when the judge stopped.

**What would mend it.** A leader whose commits are slow, and which cannot hear some voters, could hand over to a follower that can. We have not tried that, since the find came after the release's last change of code.

**Test.** `past_seeds::a_leader_that_is_cut_down_to_a_slow_quorum_is_replaced` is expected to fail. It has no spare node. Once that leader is stopped, an open takes about 5 ms.
A first version expected every open to time out, and was wrong. The first four did, and the next eleven each took 7 to 8 s. So the shard crawls for as long as both faults last.
