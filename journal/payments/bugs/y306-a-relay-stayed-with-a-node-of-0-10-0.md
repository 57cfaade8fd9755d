# Y306: a relay stayed with a node of 0.10.0

**Found by** a model, testing an upgrade between 0.10.0 and 0.11.0.

**How it showed.** A new relay whose entry node was of 0.10.0 did not move on to another node, so the gate held every transfer.

**Cause.** Such a node attests no decision. The gate answers that with a hold for each, and the relay turned to another node only when the whole request failed.

**Fix.** If a read lacks the decisions, the relay asks up to four other nodes at once.

**Cost,** calculated. Two more round trips for each old node that a batch meets, until the entry node is upgraded. While a shard is down, a batch makes five reads instead of one.

**Test.** `a_relay_pays_although_its_entry_node_is_of_the_last_release`. On the same fleet, with the leader of 0.10.0, the relay from before the fix paid nothing for 20 s.
