# B1: Founders that missed the growth forked a chain

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Two founders of five were down while the fleet grew to 13 and a key was removed. The other three lost their data. With the later nodes paused for 2 s, the old epoch was served, the removed key approved, and the chain forked.

**Cause.** A sweep counted only the sweeper's own list of peers, so the founders passed for everyone.

**Fix.** A poll waits for every roster and node that any answer names: [one-proof](../../fleet/one-proof.md#the-rule). What that left open is [B22](b22-founders-begin-again.md).

**Tests.** The schedule failed on 0.3.0, and 47 of 1,500 random seeds find the fault. The tester's script passes unchanged, in all three forms.

- [`a_founder_that_missed_the_growth_waits_for_the_nodes_that_wiped_founders_recall`](../../../crates/quorate/tests/cluster/sweeps.rs)
- [`founders_that_were_removed_do_not_begin_again`](../../../crates/quorate/tests/cluster/sweeps.rs)
- [`a_founder_that_missed_the_growth_to_five_does_not_sweep_the_founders_alone`](../../../crates/sim/tests/scripts/ceiling.rs)

**Cost.** A second round of the poll after a power cut, and a wait for a node that was only prepared.
