# A8: A restored fleet healed and moved by the lost hosts

**Found by** a tester, a model that did not write the code, in two ways. It is what was left of [A1](a1-restored-growth-crowds.md), whose journal called it harmless if the machines were laid out alike.

**How it showed.** Nine machines were restored onto three. One node died, and five of its seven shards healed onto a machine that had another replica. In the other case `fleet retention` moved
10 of 20 shards so. The status said `healthy`. That machine's loss then cost an acknowledged approval.

**Cause.** The leader judged machines by the roster, which names the lost hosts until the first change of nodes. And the first order of any kind spreads a founding plan over zones
([A5](a5-growth-crowds-a-zone.md)), again by those hosts. Only a change of nodes was checked.

**Fix.** The leader judges by the stand-ins. A shard that is spread over machines stays where it is, if its planned nodes are not, since an upgrade can change the plan with no order at all.
And only a change of nodes ends the founding plan.

**What failed.** My first fix had only the leader's part, since a stored roster does not say which orders made it. The next tester then had a retention crowd a zone, and a later backup of that fleet
refused on its own layout. So the restore now makes its roster from the orders, as nodes do.

**Tests.** In `restored_layouts`: `a_restored_fleet_heals_by_its_own_machines`, `a_retention_moves_no_shard_of_a_restored_fleet_onto_one_machine` and
`a_shard_that_is_spread_does_not_go_back_to_a_plan_that_crowds_a_machine`. Each failed before, and the testers' four scripts now pass.

**Cost.** Such a shard may be off its plan, and lack its preferred leader, until the first `fleet add`, `remove` or `rekey`.
