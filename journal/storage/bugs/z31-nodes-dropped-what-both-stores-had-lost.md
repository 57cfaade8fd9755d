# Z31, first half: Nodes dropped entries that both stores had lost

**Found by** a model, testing suspicions. It had been known from reading as K8. Both stores lost two packs while every node still had their entries, and about 19 of 24 certificates later read `interrupted`.

**Cause.** A pack was read back when it was listed. A window later the nodes dropped its entries on the word of that list. The scrubber takes four windows over a pass, so it usually came too late.

**Fix.** Each replica reads the packs from every store just before it drops their entries, with the tables of the packs that list them. It puts a bad copy again, from the other store or from its own log, and reads that back. It drops only what it has seen. What it has seen counts for two minutes after its last progress. A drill looks too, and writes nothing.

**Options.** One look by the leader, told to the followers, would read a fifth as much with five replicas. But it needs a message whose age must be judged, and is again another node's word. To check only each pack's table would be nearly free, and would miss a damaged block.

**Tests.** `packs_that_both_stores_lose_within_the_window_are_made_again_before_the_nodes_drop_them` and `entries_stay_on_the_nodes_while_their_lost_pack_cannot_be_made_again`, with a planted bug. In the seeds from 3,000,000,000 on, both stores lose young packs while the nodes rot.

**Cost,** by calculation. Each replica fetches each pack once from each store, and decrypts one copy. At the peak that is about 130 MB a second more into each node, which matters where reads are billed or a store is in another region. With five replicas, each store gives a pack out eight times in place of three, counting one pass of the scrubber. No request waits for it. While a store is down, nodes now drop nothing, where before they dropped what was already listed.

**Still open.** A pack cannot be made again if it lists others, or if the nodes have dropped its first entries. The nodes then keep the rest, and so all later entries of that shard, until the pack is put back or the retention passes. Their disks grow, and the status says why. To set the store aside and go on was considered: each shard would link the whole store on a disk that is already tight. To drop the entries would delete a last copy. A real cure is a pack that can stand in for the rest of a lost one. The stores can also still lose a pack just after the look, as they can at any later time.
