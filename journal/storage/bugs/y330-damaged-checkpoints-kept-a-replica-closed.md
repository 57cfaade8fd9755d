# Y330: damaged checkpoints kept a replica closed beside a whole shelf

> Open. A fix that had such a replica drop its log lost a last copy, and was taken back.

**Found by** a model tester, on unchanged processes, in 4 runs of 4.

**How it showed.** A node of three was down for longer than the window, and both its checkpoints got 24 bad bytes. It stayed `awaiting repair`. After a power cut the shard did not serve until the operator gave up that log.

**Cause.** Its peers no longer kept those checkpoints, and a replay needs a sound one to start from. By reading, a retention does the same without a shelf.

**The fix that was taken back** is in `c8914e54`. The rule of [Y214](y182-a-shelved-entry-is-not-lent.md#y214-the-checksums-are-lost-too) was made to cover the newest checkpoint. The replica cannot read its membership, so it asks the one that its witness has recorded. A member counts if it has recorded a commit past this replica's last entry, has a whole history, and knows of no damage. One is enough if its log begins after this one's end, and otherwise it takes a quorum.
Two such replicas do not count for each other, since both know of damage. A member's history may rest on a pack that both stores have lost, and the dropped entries may then be the last copy. A sound replica would lose them to its leader's checkpoint too, and this one sets its store aside.

A replay from the packs would keep the replica's own copy. But it would read the shard's whole life, a closed replica has no list of packs, and its leader would then replace the result.

**Why it was taken back.** A second model tester had node 0 of three down for 10 to 17 s under a retention of 60 s, with no shelf, and damaged its checkpoints. The peers still kept its older ones. It dropped its whole sound log 3 s after its start, where the build before fetched an older checkpoint, replayed, and kept its log.
One approval had rotted unnoticed on the other two nodes. Its certificate then read `interrupted`, while the good copy lay in the folder that was set aside. That breaks promise D. It is a race, and the loss showed in 5 runs of 9, against none of 4 on the build before. The rot was put in 1.5 s after that node's start, since the scrubber finds it within seconds in so small a store.
There were two causes. A replay that cannot begin means only that the checkpoint before is damaged just now, and its repair may be queued. And the test that a peer has dropped the entry is always true for the index 0, which stood for the checkpoint.
Both could be mended, but a peer that knows of no damage has not shown that it has none. The old bug loses nothing and has a way out in `--give-up-log`, so it is the lesser one. A next attempt should keep the sound entries until they have been compared, or lend from the folder that was set aside.

**The false error.** Each loan from a pack came just after an error that advised `--give-up-log`. That advice now waits for ten seconds.

**Tests.** `a_replica_whose_checkpoints_are_all_damaged_is_copied_anew_once_its_shard_has_gone_on` and `it_keeps_its_log_while_no_peer_has_a_whole_history`, in [`last_copies.rs`](../../../crates/sim/tests/scripts/shelf/last_copies.rs). `nothing_is_lost_however_many_replicas_lose_their_checkpoints` draws the nodes, their absences, a lost disk and power cuts. The first and the last are expected to fail. Only a run of the tester's script has shown the delay of the advice.
