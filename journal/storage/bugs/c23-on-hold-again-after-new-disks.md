# C23: a restored fleet says `on_hold` again for a moment, after a shard gets new disks (open)

**Found by** a tester, a model that did not write the code, on real processes. 0.6.0 has it too.

**How it shows.** A restored fleet has closed proving. Later all three replicas of a shard are wiped. In 9 rounds of 80, opens were then refused as `on_hold` for up to 0.7 s. With one wiped disk it was 0 of 30. Nothing is lost, but the refusal is false, and clients take it as final.

**Cause.** By reading: a leader takes `has_closed_proving` from its own node's copy of the fleet's orders. A wiped node gets those back by gossip, about once a second, and the shard can serve before that. It reads "not heard" as "on hold".

**Why it is open.** It was found too late, and no fix was tried. The leader should answer `busy` until it has the orders. But nothing tells a node that it has them all: one exchange will not do, since that neighbour may have been wiped too.

**What to do.** Send the request again after a few seconds.

**Test.** The simulator's `a_fleet_that_closed_proving_is_not_on_hold_after_a_shard_gets_new_disks` is expected to fail. Its first versions could not: the simulator's restores draw no id, so their fleets never refuse a request for being on hold. The test sets one.
