# J11: one full disk stopped every list

**Found by** a tester, a model that did not write the code. With node 0's disk full, all four sound nodes answered `busy` to a list, and `key revoke` exited 6.

## Cause

Every fallback read is routed to one node, so that the fleet pays for it once. That node must hold the best ledger that it hears of, and a fetch waits for the shard's last write, to bound what waits for the disk.
A reader that had missed a record and could not write never finished a read. It still answered pings, so nobody went round it.

## Fix

A reader whose fetch waits for its disk hands the read to a live neighbour, drawn at random for each try. The question is a topic of its own, `Reader`, which is never routed further, so it cannot loop.

I rejected fetching into memory regardless: any bound on that would only put the failure off.

## Test

`outages::a_full_disk_stops_no_other_nodes_reads` in `quorate-witness` fills each of five disks in turn. It failed at node 0 before the fix.

## Cost

One more hop for such a read, and one retry of about 300 ms if the reader finds out only during it. The full node still cannot answer a list itself.
