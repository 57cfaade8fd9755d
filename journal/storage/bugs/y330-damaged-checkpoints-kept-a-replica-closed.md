# Y330: damaged checkpoints kept a replica closed beside a whole shelf

> From level 9 on, such a replica drops its log once its shard has gone on without it, and is refilled.

**Found by** a model tester, on unchanged processes, in 4 runs of 4.

**How it showed.** A node of three was down for longer than the window, and both its checkpoints got 24 bad bytes. It stayed `awaiting repair`. After a power cut the shard did not serve until the operator gave up that log.

**Cause.** Its peers no longer kept those checkpoints, and a replay needs a sound one to start from. By reading, a retention does the same without a shelf.

**Fix.** The rule of [Y214](y182-a-shelved-entry-is-not-lent.md#y214-the-checksums-are-lost-too) now covers the newest checkpoint. The replica cannot read its membership, so it asks the one that its witness has recorded. A member counts if it has recorded a commit past this replica's last entry, has a whole history, and knows of no damage. One is enough if its log begins after this one's end, and otherwise it takes a quorum.
Two such replicas do not count for each other, since both know of damage. A member's history may rest on a pack that both stores have lost, and the dropped entries may then be the last copy. A sound replica would lose them to its leader's checkpoint too, and this one sets its store aside.

A replay from the packs would keep the replica's own copy. But it would read the shard's whole life, a closed replica has no list of packs, and its leader would then replace the result.

**The false error.** Each loan from a pack came just after an error that advised `--give-up-log`. That advice now waits for ten seconds.

**Cost.** A refill, and the old store stays aside. The answer about claims has one more byte.

**Tests.** `a_replica_whose_checkpoints_are_all_damaged_is_copied_anew_once_its_shard_has_gone_on` and `it_keeps_its_log_while_no_peer_has_a_whole_history`, in [`last_copies.rs`](../../../crates/sim/tests/scripts/shelf/last_copies.rs). The planted bug is `damaged-checkpoints-keep-a-replica-closed`. `nothing_is_lost_however_many_replicas_lose_their_checkpoints` draws the nodes, their absences, a lost disk and power cuts. The tester's script now passes and logs no error, which is all that shows the delay of the advice.
