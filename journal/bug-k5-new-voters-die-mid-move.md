# K5: a shard was called lost beside its intact old replicas

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Five nodes grew to nine. While a shard was joint, two of its new voters died and were written off. The status said `LOST`, though all three
old replicas ran. After the advised rebuild every approval read `interrupted`, and a paid reference was approved again.

**Cause.** A joint membership needs both majorities, and nothing could leave it but a commit. A rebuild starts empty.

**Fix.** The move goes back. If half the new voters are written off and most of the old are not, every survivor votes in a unanimous election. That is the
election which would follow if the dead came back with empty disks. The winner sweeps under the joint placement, and its first entry restores the old voters.

| Doubt | Answer |
|---|---|
| Do the old voters have all that was confirmed? | Up to the moment when a leader logs the end of the move: a joint entry is applied only once most of them have recorded its commit |
| The leader may log that end after the new voters died | Such an entry does not count, unless the fleet has it. The way back takes the version after it |
| The move may really have ended | If a witness holds that, the sweep finds it, and the shard is lost as before: it has lost most of its voters |
| It may have ended, and no witness heard | The shard begins a new generation, so what only the dead had reads `interrupted` |

**The last row has a price.** Decisions do not wait for the witnesses. What the new voters confirmed between that entry and its publication can be lost with
most of their disks, and the gap's cause is then `restart`, as it is when those disks are wiped. A rebuild said `loss`, and lost everything else too.
Holding every answer until the end of a move is witnessed would close that. It was not tried, and no test builds that case.

**The same judge had a second fault,** found by reading. A replica that was closed for repair counted as having answered with no log, though its log may be the best.
A node's status now names such shards, and the survivors' word waits for them.

**Tests.** `a_shard_goes_back_to_its_old_voters_when_the_new_are_written_off` kills at three steps, with and without a power cut. `a_shard_is_not_called_lost_while_a_survivor_is_closed_for_repair`
has the second fault. Both failed before. The tester's script passes in its three forms. No model covers the way back, and the consensus crate's random test never draws it.

Four older scripts built this very state and asserted `LOST`. Their schedules now assert that the shard serves. Two of them also checked
the map and the rebuild, and do that on a shard that has lost most of both sets.

**Cost.** Going back begins a generation, even if no survivor restarted.

## K5b, the mirror image, is open

If most of the *old* voters are written off in the joint step, and no leader has logged its end, the shard is still called lost beside intact new voters.
`a_shard_goes_on_with_its_new_voters_when_the_old_are_written_off` is expected to fail. No fix was tried, for lack of time.

Going forward is sound only if the joint entry was committed, since the old voters may otherwise have overwritten it and gone on. The fleet's record proves that, but a power cut
can take the news that it was witnessed. So the sweep would have to decide, after the election.
