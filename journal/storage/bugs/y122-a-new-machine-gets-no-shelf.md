# Y122: a revived or added machine gets no shelf, and leads all the same

> Open. Its shards' old certificates answer `busy` for as long as it leads.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet with a shelf lost a machine, and the runbook's `cluster revive --fleet` replaced it. The new node's settings had no `shelf_file`, and no output or page said so. It became ready, and took and kept a lead. Of 24 old certificates, 6 answered `busy` and `audit export` exited with 6, though two replicas and both stores could have answered. That showed in 3 runs of 3. Adding machines did the same. Once all old nodes were removed, all 24 were `busy` under a healthy status, and `can-stop --wipe` had said yes to the last nodes that had the shelf.

**Cause.** By reading, the template in the cluster crate's `machines.rs` has no such line, and `lacks_shelf` keeps no node from leading.

**Cures.** None has been tried for the template or the lead. A fleet's file could name the shelf, and a node that lacks it should hand its shards to one that has it.

**Test.** `a_node_that_lacks_the_shelf_leaves_the_lead_to_one_that_has_it` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). It is expected to fail.
