# K1: a repair that stalls keeps certificates and the feed busy

**Open.** Found by a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it shows.** One old entry is damaged on every replica. Later one node loses the closed segment that held it. That node never turns ready, but takes the lead.
Other certificates from that segment, and the feed with proofs, answer `busy`. Nothing is lost, and they answer once that node is stopped or its disk is replaced.

**Cause,** by reading. The rewrite of a missing segment wants its entries in order, and cannot pass one that nobody lends (`store/log/rewrite.rs`).
And a leader hands over for a missing history, but not for damage that awaits repair (`shard/leader/rebalancer.rs`).

**No fix was tried.** Passing the entry needs a stand-in for bytes that the node never had. Handing over needs peers to know of the damage, or they give the lead back.
Neither was small enough for the time left.

**Test.** `a_leader_that_loses_the_segment_of_an_entry_with_no_good_copy_serves_the_rest` is expected to fail. Its first draft removed a segment that had a twin, and showed nothing.
