# B24: a move ended though its new voters had lost the history

**Found by** a reviewer, a model that did not write the code, in the simulator.

**How it showed.** Every new voter was wiped while the shard was joint. Certificates then read `interrupted`, beside three intact old replicas.

**Cause.** The leader looked for the history only on entering the joint step. A wiped voter votes again long before it has copied anything,
so the step ended, and nobody asked the old replicas any more.

**Fix.** `leave_joint` waits until most new voters are whole, unless every leaver is written off (`shard/leader/rebalancer.rs`).

**Test.** `a_move_does_not_end_until_most_new_voters_have_the_history`, which failed before. A script stands in for a drawn fault. The random runs
allow a shard to lose a minority of its disks, or else excuse the loss of its history. Three of the six disks of a joint shard are no minority, so a seed that
drew this would excuse the very answer that is wrong. Judging it needs a bound of its own, which was not written.

**Cost.** A shard stays joint until its new voters are refilled.
