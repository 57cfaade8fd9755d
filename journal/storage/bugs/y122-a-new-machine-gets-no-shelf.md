# Y122: a revived or added machine gets no shelf, and leads all the same

> Fixed. Such a node now leaves the lead to one that has the shelf, and is not handed it back.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A fleet with a shelf lost a machine, and the runbook's `cluster revive --fleet` replaced it. The new node's settings had no `shelf_file`, and no output or page said so. It became ready, and took and kept a lead. Of 24 old certificates, 6 answered `busy` and `audit export` exited with 6, though two replicas and both stores could have answered. That showed in 3 runs of 3. Adding machines did the same. Once all old nodes were removed, all 24 were `busy` under a healthy status, and `can-stop --wipe` had said yes to the last nodes that had the shelf.

**Cause.** By reading, the template in the cluster crate's `machines.rs` has no such line, and `lacks_shelf` keeps no node from leading.

**Fix.** A leader that lacks the shelf counts as hindered, like one that lacks its history, and hands over to any fit replica. It also sets `catching_up` in its vitals, so that a peer of any release does not hand the shard back. No message is new. As a follower it already passed on the pages that it could not give.
The template still has no `shelf_file`. The machine that prepares others does not have the shelf's key or the stores' credentials, and a node does not start with a file that is missing. The manual now names the step, and the status names the node.

**Cost.** The other nodes lead more until that one is configured. If every replica of a shard lacks the shelf, its leader stays, and old certificates are `busy` under a status that says why.

**Test.** `a_node_that_lacks_the_shelf_leaves_the_lead_to_one_that_has_it` in [`shelf.rs`](../../../crates/quorate/tests/users/shelf.rs) runs real processes. It waits for an old payload from the shelf, and exports. `a_node_that_lacks_the_shelf_leads_only_once_it_has_it` in the simulator's [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs) checks who leads.
A script that takes the file from the leader got 12 of 12 old certificates, and none before the fix.
