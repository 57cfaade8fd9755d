# Y390 and Y391: one disk of a copy that changed its roster wins

> Open. The census does not protect the original from a copy that has shrunk or grown.

**Found by** a model tester who was given [the mends of the census](y360-faults-of-the-census.md), on unchanged processes at `da2b2de6`. The causes were only read. Both break the promise that the shards wait for the operator's choice after a power cut.

Each recipe begins alike. Copy a fleet's disks, let the original approve a payment on each shard, and cut its power. Run the copy, change its roster, and stop it. Then start the original with the copy's disk on one node.

**Y390, a copy that shrank** from five nodes to four or three. With all nodes up and no order given, that node logs the fork on all four shards. But the fleet committee's shard then serves the copy's ledger, so a payment there reads `interrupted` and its committee is at the copy's epoch. That showed in 6 runs of 6, and giving up the copy's timeline does not bring that shard back. A copy that only rotated did not win. Before the mends, all four shards were lost.

`needs_roster` in the witnesses' `comparison.rs` hands out the fleet committee's whole ledger once most nodes have agreed. The objectors count as having agreed, and `has_forked` is not asked.

**Y391, a copy that grew** from three nodes to four. Nothing says `FORKED`, and the status advises writing off the copy's new node. That order made every payment read `interrupted`, in 3 runs of 3. An operator who gives up that node's timeline instead is still told to wait for the new node, since the others have taken the copy's roster.

Since Y361's mend the objectors must be most of every roster in use, and two are no majority of the copy's four. So this is in part a regression. The build before said `FORKED` in the minute after the growth, in 2 runs of 2, and also lost the payments after 70 s.

**Cure.** None has been tried. For Y390, the ledger must not be handed out while `has_forked` holds. Y391 pulls against Y361, whose false alarm came from judging by an old roster, so it needs an attack on paper first.

**Test.** Neither has one.
