# J29: a foreign segment at the end of a log holds up its replica (open)

**Found by** a model that read the [fix of B23](b23-another-nodes-file.md#withheld-until-it-is-vouched-for), and then scripted this.

**How it shows.** A shard's last entries on one node lie in a peer's segment, and have another term than the node's own entry before them. No checkpoint reaches that far.
The node reports `damaged` for good. The other four serve, and every answer is right.

**Cause.** A segment that ends a log passes its vetting, since consensus compares that end with the leader's. It then speaks against the sound segment before it, which the node wants to replace.
A lender must prove that it has the same log, by a later entry, and no peer has those.

**What ends it.** Stop the node and move the copied file out of `log`. It then fetches both segments. Its warning names the sound one, whose file is kept aside.

**Why it is open.** To believe both segments would let a log that no leader wrote stand for election. Nothing on that disk says which of the two is foreign, and peers [must not condemn a file](b23-another-nodes-file.md#so-can-all-the-others).

**Test.** `vetting::a_replica_whose_log_ends_in_a_foreign_segment_mends_itself` is expected to fail. It checks the way out first.
