# J17: a new stream was never told of a removal that waited for the fleet

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Four of seven nodes were paused, and the rotation that removed key B waited for them. B opened a stream on a node that had no other.
It got `caught_up` at once, and no word of the committee, then or later.

**Cause.** A new stream's list goes by the live epoch, witnessed or not. B had no seat in it, so the page had no line to wait for. The fix of J15 covered only committees that the node already withheld.

**Fix.** The list also looks at each rotation that the log has not marked as witnessed. If its parent holds one of the keys, the page waits for the fleet.
In a stall the key is owed the live epoch instead, and gets `caught_up` after it.

**Test.** `inboxes::a_nodes_first_stream_is_told_of_its_keys_removal_that_waited_for_the_fleet` on real processes, and in the shard's rules
`a_page_that_leaves_out_a_removed_key_waits_until_the_removal_is_witnessed` and `while_its_removal_waits_for_the_fleet_a_key_is_owed_the_epoch`. All failed before. The tester's script passes.

**Cost.** A removed key's new stream waits for the fleet, as any other member's does.

**What I dropped.** The events name the parent too, but may expire during a stall. The proposal stays in the state until its rotation is witnessed.
