# B15: a lock ran out where no veto could arrive

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A takeover had to wait 20 s. One second in, two of its shard's three replicas lost every link to the other five nodes and to clients.
The veto was sent to every node for 30 s. When the cut healed, the takeover had executed.

**Cause.** A slice of the lock's clock ended once the ledger was witnessed as far as it reached. An idle ledger always is, by word that was heard long ago.

**Fix.** A slice also waits for a fallback read of the shard's own ledger that began in it. The leader asks with `Effect::ReadFleet`, and `core/soundings.rs` notes when each
successful read *began*. A cut is then the rest of one slice and one more. A slice that takes over a second counts for half of one, so that the two
make the one second that the docs allow. The lock does not read the fleet committee's ledger: with that shard down and most nodes restarted, it would never open.

A question for a read is now repeated after 50 ms if a later asker waits. An earlier trial found that at 3,000 witnesses a read otherwise takes 1.2 to 2.4 s, which would count as an outage,
and at most 0.8 s with it. That was not measured again.

**Tests.** In the simulator's `cutoffs` scripts: `a_lock_stands_still_while_most_of_its_shard_is_cut_off_from_the_fleet` and
`each_cut_from_the_fleet_counts_for_a_second_of_a_lock_at_most`, which both failed before. `a_lock_opens_while_the_fleet_committees_shard_is_down_and_most_nodes_have_restarted` guards the choice of ledger.
The seeds now draw such a cut (`run/cutoffs.rs`).

**Cost.** While a proposal waits, its leader reads the fleet twice a second, and up to 20 times for a delay under a second. No lock runs without a majority of the fleet that is sure of the shard.
Where every read takes over a second, locks run at under half speed.

**What no node can see.** A cut between all clients and a whole fleet looks like a quiet day.

**An older guard seemed redundant.** A slice also waits until its ledger is witnessed, and the planted bug that removed only that came to survive, since a witness answers a read only once it has synced that ledger.
But the gate also waits for the witnesses of most replicas, and a read does not. `a_lock_stands_still_while_its_gate_waits_for_its_own_replicas` stalls just those, and catches `shard-lock-runs-unseen`.
