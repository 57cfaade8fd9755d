# Z16: The gate refused every node of a restored fleet

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** The nodes were replaced after a backup, and the fleet was restored from it. With the new cluster file, the pardon and `rewind`, the gate said of every node that it had left, and paid nothing (3 runs of 3).

**Cause.** The gate loaded the lost fleet's roster, in which the restored nodes' numbers had been removed.

**Fix.** The gate takes a roster's history only as far as present nodes have receipted it, from its record as from the relay. Dropping the roster at a restore would not do, since a relay could teach the lost one again. With this rule it need not be keyed by the fleet's id. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `a_restored_vault_pays_again_and_keeps_what_an_idle_gate_had_learned` fails under `gate-takes-a-lost-fleets-roster`.

**Cost.** A history is verified twice when it is learned.
