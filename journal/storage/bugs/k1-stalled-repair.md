# K1: a repair that stalls keeps certificates and the feed busy

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** One old entry is damaged on every replica. Later one node loses the closed segment that held it. That node never turns ready, but takes the lead.
Other certificates from that segment, and the feed with proofs, answer `busy`. Nothing is lost, and they answer once that node is stopped or its disk is replaced.

**Cause.** The rewrite of a missing segment wants its entries in order, and could not pass one that nobody lends.

**Fix.** It stores a hole there and goes on, as a refill does. The entry is still wanted by itself, so a good copy that turns up replaces the hole. Three things must hold first.

- Every holder has answered that its own copy is damaged. That nobody lends it is not enough: a holder that cannot prove its log may have every entry, and the node would turn ready without them.
- The entry has been applied. The replica cannot do without a later one.
- The node cannot read it from a neighbouring segment.

Any old file is kept as `N.log.aside`, since it may have the entry's last bytes.

**Tests.** `a_leader_that_loses_the_segment_of_an_entry_with_no_good_copy_serves_the_rest` failed before the fix. Its first draft removed a segment that had a twin, and showed nothing.
`a_lost_file_that_no_peer_can_fill_keeps_its_node_unready` demanded the stall. It now has one holder down, and demands the repair once that is back.
In the store, `a_rewrite_goes_past_an_entry_when_told_to_and_still_takes_a_good_copy`. The case was not run again on real processes.

**Cost.** Each such entry takes two seconds. While a holder is away, or lacks that history, the node waits as before, and since [M47](m47-a-leader-that-cannot-read-stays.md) hands over its shards once a reader has failed.
