# L3: voters that were written off while they ran overrode the fence

**Found by** a tester of the fixes for [L2](l2-lost-while-shown-mid-move.md), a model that did not write them, on 13 real processes.

**How it showed.** A move ended while its new voters were cut off, and they elected a leader. Two of them were written off, and the cut was mended. The shard was `LOST` beside three intact old replicas, 7 times of 7.
After the rebuild, an approval from before the move read `interrupted`.

**Cause.** The fence assumes that the lost voters have no leader. This one had not heard of the order. It was outbid, swept with a new round, and published the end from its log.

**Fix.** A witness that knows of the write-offs promises nothing to a bid that claims the lost voters, unless it is a fence's. It answers a fence only once it knows of them.
So where a fence stands, a majority refuses that leader. A leader that goes back is told apart because its bid claims the old voters.

**The same mistake elsewhere.** The new test also cut the shard off before any witness had the joint step. No fence was raised, since no move was known. After the mending, the leader had that step witnessed and ended the move before it heard of the order.
A witness now acknowledges the joint step of a broken move only for a fence.

**Tests.** `voters_that_are_written_off_while_they_run_cannot_end_their_move` and `no_sweep_under_the_lost_voters_outbids_a_fence` failed before. The tester's script holds 3 times of 3, once with the leader among the two.

**Cost.** A fallback read of a broken move may wait for its fence. Upgraded witnesses refuse the bid of a 0.5.0 replica that goes back, so in a mixed fleet such a shard may wait until that replica is upgraded.
