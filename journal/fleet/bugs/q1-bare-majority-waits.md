# Q1: A bare majority with one restarted node witnesses nothing

**Found by** a tester of this release's fixes, a model that did not write them.

**How it showed.** With three nodes of seven down, a fourth restarted. It was never ready, a rotation waited, and so did that committee's reads and opens. 0.3.0 went on.

**Cause.** It is the price of [B16](../../consensus/bugs/b16-earlier-start.md). The three that are down may be running, beside the restarted node's earlier process.

**Fix.** None: the fork was worse, and the two schedules look alike. The promises' table of waits has the row. One more node, or a write-off of those that are down, ends
the wait.

**Test.** `starts::an_earlier_start_is_no_witness_for_nodes_that_were_cut_off_before_the_later_one` shows why it must wait.

**Cost.** The status says only `catching up`, and does not name the nodes that it waits for.

The same tester judged two tests less strict for it. `a_witness_catches_up_to_records_queued_behind_an_open_gate` and
`a_node_is_ready_only_once_its_witness_has_synced_what_it_copied` moved to fleets of even size, and so no longer demand what the product has given up.
