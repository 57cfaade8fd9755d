# J29: a foreign segment at the end of a log holds up its replica

**Found by** a model that read the [fix of B23](b23-another-nodes-file.md#withheld-until-it-is-vouched-for), and then scripted this.

**How it showed.** A shard's last entries on one node lie in a peer's segment, and have another term than the node's own entry before them. No checkpoint reaches that far.
The node reports `damaged` for good. The other four serve, and every answer is right.

**Cause.** A segment that ends a log passes its vetting, since consensus compares that end with the leader's. It then speaks against the sound segment before it, which the node wants to replace.
A lender must prove that it has the same log, by a later entry, and no peer has those.

**Why 0.8.0 left it.** To believe both segments would let a log that no leader wrote stand for election. Nothing on that disk says which of the two is foreign, and peers [must not condemn a file](b23-another-nodes-file.md#so-can-all-the-others).

**Fix.** The disk does prove that *one* of them is foreign, so one is condemned either way, and the peers only choose which. The earlier segment stays withheld until they have answered.
The end loses if every holder has answered, none contradicts the earlier segment, and all that have its last entry go on otherwise. In every other case the earlier one loses, as before.
For that choice to be wrong, every such peer would need foreign entries on both sides of the seam, and this node the same foreign entry before it. The loser is kept aside.

**Cost.** Where the earlier segment is the foreign one, it is condemned after one peer's answer, and no longer at the start. It had to be fetched from peers anyway.

**Several foreign segments.** The first fix remembered only the very last segment as unproved. If two ended the log and agreed with each other, the earlier of them passed for proved, and the replica still waited. A segment that passes only by an unproved one is now unproved too, and they lose together. `so_does_one_whose_log_ends_in_two` was expected to fail, and now also checks the reads.

**Test.** `vetting::a_replica_whose_log_ends_in_a_foreign_segment_mends_itself` was expected to fail. It is the same case, without the operator's way out, and now also checks which file is kept aside.
