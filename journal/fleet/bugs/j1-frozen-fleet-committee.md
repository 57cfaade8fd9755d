# J1: A frozen fleet committee could not bring the fleet back

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** `key revoke --freeze` froze the fleet committee too. After a power cut with one dead machine, the write-off was refused and the thaw needed a shard.

**Cause.** A frozen committee gave no orders at all.

**Fix.** It may order a write-off and a rebuild, and nothing else: [ways-back](../ways-back.md#a-frozen-fleet-committee).

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_frozen_fleet_committee_brings_its_shards_back_and_orders_nothing_else`](../../../crates/quorate/tests/cluster/removal.rs)
