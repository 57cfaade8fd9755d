# Y324: a pack that both stores have lost is not made again once the retention has cut into it

> Open. It has shown only in the simulator, and gave no wrong answer.

**Found by** seeds 3200000421 and 3200000737 at `f1f750e1`. Both have a retention of 2 s and a window of 3 s.

**How it showed.** Both stores lost a young pack. The leader said that no store had a good copy, and went on saying so until the judge gave up.

**Cause.** A lost pack is made again from the leader's log, byte for byte. The retention had trimmed that log in the middle of the pack: to entry 13 of 11 to 14, and to entry 86 of 76 to 96. The pack stays listed until the retention has passed its last entry. The rest of its entries are still on the nodes.

The retention can also pass all of a pack that stays listed, since the list learns of that one mark later. If the retention is raised meanwhile, the pack stays listed for the whole new retention. That is why the fault lasts in seeds 4100000647 and 4100000782 at `3f320da3`.

**A cure to try.** Trim the log only to the start of a pack that the nodes must still be able to make. Or let the shard list a new pack of the remaining entries in its place, which would also mend Z31. Neither is small: the first changes when a last copy is dropped, and the second a list that the rounds, the scrubber and the prune all rely on. Neither was built.

**Test.** `a_lost_pack_that_the_retention_has_cut_is_not_missed_for_ever` in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs) is expected to fail. It raises the retention just before the loss, and the fault then stayed in 10 variants of 10. Under a steady retention of 2 or 8 s, 21 of 25 variants showed it, but it ended within two minutes in all of them. We did not find out why it does not in the seeds.
