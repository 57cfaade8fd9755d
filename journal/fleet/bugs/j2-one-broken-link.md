# J2: One broken link kept a fleet down after a power cut

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Eleven nodes returned with one of their 55 links broken. No shard served, and the write-off that the status advised was refused.

**Cause.** A node that is alone in its branch was asked only by its neighbour.

**Fix.** A branch that seems dead is tried through another node too: [one-proof](../one-proof.md#a-node-that-runs-and-cannot-answer). A broken link inside a shard is another fault, K3.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_fleet_comes_back_from_a_power_cut_with_any_one_link_broken`](../../../crates/sim/tests/scripts/ceiling.rs)
- [`a_fleet_comes_back_from_a_power_cut_with_a_broken_link`](../../../crates/quorate/tests/cluster/sweeps.rs)
