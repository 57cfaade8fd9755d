# H5: Resent references starved a shard

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A tenant sent archived references again, 20,000 a second. Another reopened 3 to 8 in 10 s, against 180.

**Cause.** All references that needed the archive waited in one line.

**Fix.** They take turns by tenant, committee and member: [turns](../turns.md).

**Test.** The authors saw it fail only with a planted bug. The tester's script passes, unchanged.

- [`an_archived_reference_is_found_beside_a_flood_of_another_committees`](../../../crates/sim/tests/scripts/floods.rs)
