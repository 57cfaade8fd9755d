# Y402: `can-stop` released a removed node that a shard still needed

**Found by** a model tester on unchanged processes.

**How it showed.** The status said `still needs removed node 2`, and the runbook says to keep it until `can-stop` says yes. That said yes at once. After a power cut the shard then waited for the retired machine, until a write-off.

**Cause.** The command asked only whether a majority would be left.

**Fix.** It says no for a removed node wherever the status says to keep that node: while it is a replica, or witnesses a shard of a fleet that is not yet healthy. The obstacle is `still_needed`.

**Cost.** Such a node is released only when its shards have moved, as the manual always said.

**Test.** `a_removed_node_may_not_stop_while_a_shard_needs_it`. In the tester's script the command now waits for the move's end, and the fleet serves after the power cut.
