# B7: A backup through a deposed leader lacked what was acknowledged

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A leader was paused and cut off with one follower, while the rest approved a payment and removed a key. A backup through that follower exited with 0, and had neither.

**Cause.** Any report of `serving` was taken for the shard's floor.

**Fix.** The floor comes from a request behind the barrier of any read: [backup-floor](../backup-floor.md#the-floor).

**Tests.** A test on real processes failed three times of three on 0.3.0, and 5 of 2,000 random seeds find the fault. The tester's script passes, unchanged.

- [`a_backup_through_the_follower_of_a_deposed_leader_lacks_nothing`](../../../crates/quorate/tests/users/deposed.rs)
- [`a_deposed_leader_and_its_follower_give_a_backup_no_floor`](../../../crates/sim/tests/scripts/backups.rs)

**Cost.** The new command needs new nodes.
