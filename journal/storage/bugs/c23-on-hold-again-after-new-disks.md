# C23: a restored fleet says `on_hold` again for a moment, after a shard gets new disks

**Found by** a tester, a model that did not write the code, on real processes. 0.6.0 has it too.

**How it shows.** A restored fleet has closed proving. Later all three replicas of a shard are wiped. In 9 rounds of 80, opens were then refused as `on_hold` for up to 0.7 s. With one wiped disk it was 0 of 30. Nothing is lost, but the refusal is false, and clients take it as final.

**Cause.** By reading: a leader takes `has_closed_proving` from its own node's copy of the fleet's orders. A wiped node gets those back by gossip, about once a second, and the shard can serve before that. It reads "not heard" as "on hold".

**A wrong fix** is commit `cb3ab0d6`. The leader answered `busy` in place of `on_hold` until it had read the fleet committee's ledger. The test still failed at its second seed: this order is detached, and so is in no ledger.

**Fix.** A shard that has lost its disks must sweep a majority of the fleet before it serves. Each answer to that sweep now says whether its node has the order, and one yes is enough. It costs one byte in a tally, and no message or wait.
That alone still failed at the test's eighth seed. A leader that takes over after the sweep makes none of its own, so the entry that adopts the salvage now closes proving again, and the state remembers that until the next restore.
One exchange of gossip would not do, since that neighbour may have been wiped too. A survey would cost each leader the status of every node.

**Test.** The simulator's `a_fleet_that_closed_proving_is_not_on_hold_after_a_shard_gets_new_disks` failed before. Its first versions could not: the simulator's restores drew no id, so their fleets were never on hold.

Three in four restores of the random seeds now draw one. Until the plot closes proving, the fleet must take nothing that was signed since, and must take every true chain. The fourth has no
hold, as before 0.4.0, because only such a fleet can rotate a committee and still take proofs, which one forgery needs.
Of 1,500 fresh seeds, 124 held a fleet, and all 1,500 passed. With the hold taken off opens, 5 of the first 300 fail. The checker had to learn that a proposal too can be refused as `on_hold`.
