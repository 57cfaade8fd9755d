# M90: A fetch stuck to a holder of another timeline

It has been seen only in the simulator.

**Found by** seed 600001926, which fails at `041502ed`. A model traced it there.

**How it showed.** All replicas of a shard restarted while they were cut off from the fleet, one on a disk from an abandoned timeline. After the links healed, that node went on running, and the shard served nothing for 10 s or more.

**Cause.** The stray node's ledger ranked lower, so it fetched records from another replica. Both were unsure, so the piece showed a fork and not which side was live.
The fetch took any piece with records for progress, and asked the same holder again at once: 2,412 times in 8 s. The sure nodes gossiped with it throughout, but their offers carry no records, and so showed no fork.

**Fix.** A piece that leaves the fetch where it was is a failure. The fetch then rests, and asks random witnesses in turn with the holder. The first sure one stops the node.
Over 20 runs of the script, that took 0.1 to 2.7 s. Before, 11 took over 10 s, and 8 had not ended after 20 s. No message or format has changed.

**Wrong guesses.** By reading, we had blamed the randomness of gossip, and meant to have a forked node ask all its neighbours. Our first script gave the abandoned timeline the higher rank, and passed without any fix.

**Test.** `a_replica_on_an_abandoned_disk_soon_stops_though_the_others_are_unsure_too` in [`past_seeds.rs`](../../../crates/sim/tests/scripts/past_seeds.rs). The planted bug is `a-fetch-sticks-to-another-timeline`.
