# E44: restarts end items that should stay open

**Found by** two model testers, on the programs of 0.8.0.

## The lease

**How it showed.** With 300 shards, a decision read `interrupted` after a restart, 13 s before its deadline. The promise allows one second.

**Cause.** A recovery interrupts what is due within the last mark's lease, and the lease grew with the shards and the nodes.

**Fix.** A lease is at most a second. The leader logs its length, so old logs replay as they did.

**What it cost.** A shard whose decisions keep expiring now has a mark witnessed every second. By the formula, 50 such shards on 3,000 nodes make 50 marks a second, where they made under 2. We have not measured that.

**Test.** `rollbacks::a_restart_ends_no_decision_over_a_second_early_however_many_shards_there_are`.

## Restarts in turn

**How it showed.** Each node was stopped and started in turn, with no wait for readiness. Rotations that were waiting out their locks ended as `interrupted`.

**Cause.** The third node stopped before the first two were sure again. No sure majority was left, so a generation began.

**Fix.** A node that is told to stop now waits, for up to ten seconds, while some shard has a sure majority only with it. It does not wait if the others are stopping too, or if the shard has no majority anyway.
Frames already said whether their sender knows its leaders. That flag now also says that it is sure, so no format changes.

**What failed.** The first version went by the node's last sample of its metrics, which could be from before a peer had stopped. Its test failed 2 times in 20. The node now allows 50 ms to notice a closed connection, and goes only by a sample from after the signal.

We did not have `cluster start` wait instead, since that would leave out systemd and Kubernetes.

**What it cost.** To stop a fleet one node at a time takes up to ten seconds longer for each node that ends a majority.
A node that is killed cannot wait, and ten seconds may not cover a slow start. Most of the shard is then down or catching up at one moment, which is a restart together.

**Test.** `starts::restarts_in_turn_begin_no_generation_though_nobody_waits_for_readiness`, on processes.
