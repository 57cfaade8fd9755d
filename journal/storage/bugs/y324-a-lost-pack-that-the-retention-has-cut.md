# Y324: a pack that both stores have lost is not made again once the retention has cut into it

> Open. It has shown only in the simulator, and gave no wrong answer.

**Found by** seeds 3200000421 and 3200000737 at `f1f750e1`. Both have a retention of 2 s and a window of 3 s.

**How it showed.** Both stores lost a young pack. The leader said that no store had a good copy, and went on saying so until the judge gave up.

**Cause.** A lost pack is made again from the leader's log, byte for byte. The retention had trimmed that log in the middle of the pack: to entry 13 of 11 to 14, and to entry 86 of 76 to 96. The pack stays listed until the retention has passed its last entry. The rest of its entries are still on the nodes.

**A cure to try.** Trim the log only to the start of a pack that the nodes must still be able to make. Or let the shard list a new pack of the remaining entries in its place, which would also mend Z31. We had no time for either.

**Test.** None. Two scripts that lose packs under that retention did not keep the fault, probably because the retention then passed the whole pack. We did not find out why it never does in the seeds.
