# O5: `fleet trust` dropped the fleet's own nodes

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** On a restored fleet, `fleet trust --prune` put the old nodes back into `cluster.toml` and distrusted the stand-ins, so a drill's decision was approved on the live fleet.
Between `cluster prepare` and `fleet add`, it distrusted the prepared nodes for good.

**Cause.** It took the signed roster for the whole truth. A restore leaves the old entries there, and a prepared node has none yet.

**Fix.** Where the fleet's map differs from the roster of the same version, the map shows a stand-in. The file keeps it if it has that key already, and never gets the roster's entry.
The map is not signed, so it adds no key. If the versions differ too, the command exits with 6. An entry whose number the roster has never had stays.

**Test.** `trusting_the_roster_keeps_a_restored_fleets_own_nodes_and_distrusts_none_that_is_prepared`. Since [M41](../../fleet/bugs/m41-a-prepared-key-is-trusted.md), the file does not list a prepared node.

**Cost.** A node that was prepared and never added must be taken out of `cluster.toml` by hand.
