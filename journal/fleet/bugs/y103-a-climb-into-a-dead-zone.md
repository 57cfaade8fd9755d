# Y103: with the first leading zone dead, every tick waited for its wave's second try

**Found by** a tester, a model that did not write the code, on real processes. It came with [slow turns](../slow-turns.md), so release 0.10.0 shows it only in a storm.

**How it showed.** Found 600 nodes in three zones, order `fleet leading-zones zone-0 zone-1`, kill the first zone, and then open and withdraw decisions one after another.
For about 55 s a withdrawal took a median of 1.0 to 1.3 s, and at most 4.3 s. With 570 nodes, which are too few for slow turns, it took 0.1 s.
By calculation, 3,000 nodes would wait 3.3 s each time, for four minutes.

**Cause.** A tick climbs towards the collector at position 0, and with leading zones the first zone is the block around that position. A node may call 64 strangers at once, and then four a second.
Once its calls were spent, its search was *postponed*, and `pass_up` left the wave parked until the origin tried again down its own tree. That takes 300 ms and one more for each node.

**Fix.** A node whose search is postponed stands in for the collector at once, as it already did when the next hop was overdue. The collector has no authority, so only the route changes. That deletes a case.

**The same mistake elsewhere.** A question with a postponed search waits too, which is Z73 and stays open. A spreading wave that meets one only skips that branch.

**Test.** `no_wave_waits_for_its_second_try_while_the_collectors_third_of_the_fleet_is_dead`, among the witnesses' `storms`. Of 600 simulated nodes the first 200 die. Without the fix, ten ticks took 910 to 1,120 ms each. The test allows 500.

On real processes the first script now passes. On a saturated machine its 600 nodes took a median of 0.18 s and then 0.25 s after the loss, and at most 0.35 s.

**Cost.** Until a node has searched through the dead zone, its waves go down its own tree and share no turn with other nodes' waves. That is the cost from before slow turns, or about six more syncs a second on each of 3,000 nodes at the peak.
A storm in those minutes shares no turns either. The parked waves took the same trees a second later, so this adds no wave.
