# M6: A leader whose reads were slow kept its shard

**Found by** a tester, a model that did not write the code, with a preloaded library that delayed reads by path.

**How it showed.** On the leader alone, each read of the log took a second, while syncs were quick. Every certificate and chain was `busy` for as long as that lasted, and the fleet said `healthy`.
Members whose pin was one epoch behind could not veto, and a takeover executed. A hung read, or one hung write of a checkpoint, did the same.

**Cause.** A node judged its fitness by its syncs, its round trips and its searches for references. Nothing timed the lookups, or the checkpoint for which they wait.

**Fix.** [`ReadDelays`](../../../crates/flow/src/reads.rs) counts lookups that run for over half a second, and time in which their lane finishes nothing. It counts a silent background lane too, while a shard that the node leads waits for a checkpoint.
Once that adds up to 1.5 s the node calls itself slow, and hands over as for a slow sync.

Followers make no lookups, so there is no peer to compare with. A node therefore does this only while no peer is slow. The length of the queue is no evidence, or a flood of reads would chase its shard from node to node.

**A wrong guess.** The first test asked that no read fail after ten seconds. But a node that has stopped reading shows no more slowness, so it is given its shard again after a rest, which doubles each time. Each try cost two reads of the test's.

**A second case.** A later tester made each read take 25 ms, so that a certificate took 460 ms, just under the bar, and asked for 20 a second. Of 506, 6 came. Another committee's veto was `busy`, and its takeover executed.
The leader kept 16 reads out, oldest first, so the disk worked only for callers who had gone, and the turns between committees counted for nothing.
First we had each read that was out for over 250 ms leave room for one fewer, and dropped a read whose caller could not wait for it, if others waited.
That alone raised the certificates to 64 of 492, which is about the disk's rate, but the veto got through in only one run of three. So a lookup of one item also counts as slow from 100 ms. The leader then handed over, all 110 certificates came, and the veto passed.
That broke the test in which every disk is slow: 11 of the other committee's 20 reads were served, since each new leader began with room for 16. A leader now begins with room for one, gains one with each prompt read, and halves it at a slow one.

**Cost.** A tenant whose large pages take over half a second on a cold disk, or whose certificates take over a tenth, can now cause a handover, one node at a time. The handover takes about three seconds for a hung read, and about five for a hung checkpoint.

**What it does not do.** The node shows as slow in `fleet status`, but stays ready. If a peer is already slow, a second node with slow reads keeps its shards, and a veto that needs several reads there can still be `busy`.

**Test.** `a_leader_whose_reads_are_slow_or_hang_hands_over_although_its_syncs_are_quick` and `more_reads_than_every_disk_can_serve_keep_out_no_other_committees`, in [`slow.rs`](../../../crates/sim/tests/scripts/slow.rs). In all three forms of the tester's script, 112 of 112 certificates now came, and the takeover was vetoed.
