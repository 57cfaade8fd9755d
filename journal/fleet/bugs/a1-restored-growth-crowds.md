# A1: Growth of a restored fleet put most of a shard on one machine

**Found by** a tester, a model that did not write the code. It is what was left of [O4](o4-majority-on-one-machine.md).

**How it showed.** A fleet was restored to new hosts, and nodes were added on those. One host then had most of four shards, under `healthy`. Its loss cost 12 of 24 approvals.

**Cause.** The plan goes by the roster, which named the lost hosts. So a stand-in and a newcomer on one host looked like two machines.

**Fix.** Every change of roster by the shipped commands puts the stand-ins too, so the plan goes by the real hosts. The node where an order enters refuses one whose plan comes to crowd a real host.

**Test.** `restored_fleets::neither_a_restore_nor_a_later_growth_gives_one_machine_most_of_a_shard`.

**Cost.** That order is longer, and shards may move after it.

**What is left.** Until that order, a leader that replaces a silent replica goes by the lost hosts. That became [A8](a8-restored-fleet-heals-by-lost-hosts.md).

**A bug in the fix.** The commands left out stand-ins that were written off, and the guard counted them on their real hosts. So the next tester could not replace a dead node on its own machine, and was
advised to do what it had just done. They are now listed too. `a_restored_fleet_replaces_a_written_off_node_on_its_own_machine` failed before.
