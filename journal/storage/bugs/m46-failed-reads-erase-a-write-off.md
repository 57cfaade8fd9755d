# M46: passing read errors erased a write-off

**Found by** a model tester, on real processes. Release 0.8.0 has it too.

**How it showed.** All nodes restarted while reads of one sealed segment of `witness/` failed for five seconds. Each dropped its write-off for good. No shard served, and the written-off node was let back in.

**Cause.** It is [E2](e2-failed-reads-erase-entries.md) in a place that its fix had missed. A start left out every detached order that it could not read, and counted on gossip to bring it back.

**Fix.** While the store has failed reads, no order is left out. The node mends, and so counts as down, until it can read them all.
A sector that is bad for good would then have stopped the node for ever. So it also asks its peers for the order by its checksum, and a lender looks among all of its own, since nodes store them in any order.

**Tests.** `a_write_off_outlasts_a_start_at_which_no_drive_reads_it` and `a_write_off_in_a_bad_sector_is_borrowed_from_a_peer`, in `repair/failed_reads.rs`.

**Cost.** With such a sector, a node waits while all its peers run 0.8.0, or have that order with other signatures.

**Left as it is.** A ledger's checkpoint is still given up after a failed read, since all its entries are kept.

## An order that is damaged on every node

That was still forgotten, with a warning.

**Fix.** A node that leaves an order out stores how many it had. It counts as blank until it has as many again, or has caught up. So one good copy mends all, and with none the fleet waits. `--accept-empty` is the way on.
To ask for the order by its checksum, as after a failed read, would have stopped a node whose peers hold it with other signatures.

**Cost.** The status lists such a node under `empty disk`, and only its log gives the cause. Release 0.8.0 ignores the number.

**Test.** `a_write_off_that_is_damaged_on_every_node_is_forgotten_only_by_an_operators_word`.
