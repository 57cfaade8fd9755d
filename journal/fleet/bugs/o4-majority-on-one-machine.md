# O4: growth put most of a shard on one machine

**Found by** a tester, a model that did not write the code.

**How it showed.** Two machines of three nodes joined five. One of them got three replicas of a shard, and its death lost 5 of 20 approvals.

**Cause.** A plan keeps its cells, and makes a new cell of whatever is left. Here that was the six new nodes, on two machines.
Only a founding checked the result. A stand-in for a dead replica had the same fault: once every machine had a replica, it was chosen by a hash.

**Fix.** Plans are stored and replayed, so `Plan::adapt` is unchanged. `Roster::planned` passes every plan after the founding through
`fleet/spread.rs`, which gives each crowding replica to a node on another machine, wherever the machines have room. The advice was to do this in
the rebalancer. In the roster it also reaches leaders, clients and restores, and a fleet that 0.3.0 crowded moves by itself after the upgrade.
The rebalancer takes no stand-in that would crowd. An order that leaves no such placement is [refused](j8-roster-without-a-majority.md).

**Tests.** `no_change_of_roster_gives_one_machine_most_of_a_shard` (rules) and `no_stand_in_gives_one_machine_most_of_a_shard` (simulator).
The second was seen to fail before the fix, and `mutants/protocol/fleet/plan-crowds-a-machine.patch` shows that the first does. The script passes.

**Cost.** While a whole machine of three is down, its shards stay a replica short and do not heal onto the other two.
A replica that was moved has peers outside its cell.

**Not run.** An upgrade of a crowded fleet. Zones are still only preferred, not checked.
