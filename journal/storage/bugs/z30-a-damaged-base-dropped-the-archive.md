# Z30: A damaged base made a node drop its whole archive

**Found by** a model, testing stored data on real processes (3 runs of 3). Two nodes each got 16 bad bytes in their oldest checkpoint, and the third lost its disk while they copied from it. All 50 old approvals then read `interrupted`, and the status said healthy.

**Cause.** Replicas keep different checkpoints, so a peer often cannot lend a base. It then said "trimmed", and the asker dropped every run and entry up to its next checkpoint, to copy them again. That was meant for history that had nearly expired. Under a shelf it was every outcome from before the window. By reading, a fleet that had raised its retention to for ever lost its entries too, since its next checkpoint is its newest.

**Fix.** That copy is gone. A base that nobody lends becomes [hollow](../hollow-bases.md), and nothing else changes. A damaged entry that a peer has shelved is repaired from its pack. One that has expired goes with only what lies before it.

**Tests.** `two_damaged_bases_and_a_lost_disk_cost_no_outcome`, `a_damaged_entry_that_the_peers_have_shelved_costs_no_other_record` and `a_damaged_base_that_no_peer_keeps_costs_no_entry`, each with a planted bug. The seeds from 3,000,000,000 on damage every base.

Two older tests asserted the copy, and now assert that nothing is dropped or set aside. `a_leader_whose_base_is_past_repair_still_refills_a_follower` trims its leader by hand, and had relied on the copy to undo that. That trim deletes approvals by hand, which no node does without a retention. A second model noted that the test had stopped reading those. It now asserts that the leader denies none of them, and that the untouched replicas give them all. That a damaged base keeps old approvals is asserted by the first test above.

**Cost.** It needs level 9. Below that, such a node keeps everything and goes on awaiting repair. The archive files between a hollow base and the next checkpoint cannot be computed from the node's own log.
