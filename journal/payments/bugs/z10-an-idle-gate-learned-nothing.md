# Z10: An idle gate learned of no epoch and no stop

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** A key was revoked, and a minute later the healthy gate still knew only epoch 1. The fleet's disks went back, and the thief was paid. A stop that came while the relay restarted was never shown to the gate, and was paid after a restore. A stop while the relay was down was paid after a rollback. Each showed in 3 runs of 3.

**Cause.** The relay taught the gate only what a decision needed, and showed it only the decisions that it had tracked. The gate let a decision wait anew in a later generation.

**Fix.** A third task for each vault teaches the roster, links and the live policy at each notice of an epoch and every 30 s, and searches the history for stops. `/healthz` fails until it has. The gate acts only in the generation that an open names, so a stop that a rollback takes needs no witness. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `a_restored_vault_pays_again_and_keeps_what_an_idle_gate_had_learned`, `an_idle_gate_learns_each_epoch_and_policy_and_the_relay_says_what_it_lacks` and `a_restart_of_the_shard_ends_its_unsigned_transfers_with_a_verified_never`. The seeded thief finds it under `gate-acts-in-a-later-generation`. Its judge no longer forgives a stop that a rollback took.

**Cost.** **When most of a shard restarts, its unsigned transfers end with `never`, and need new references and approvals.** An idle vault makes three reads of the fleet every 30 s, so 1,000 vaults make 100 a second. A relay's start reads each vault's whole history.
