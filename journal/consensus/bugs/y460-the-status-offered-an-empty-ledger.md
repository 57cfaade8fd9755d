# Y460: the status offered to keep an empty ledger

**Found by** a model that traced the simulator's seeds 9682 and 2200005034, at `3f320da3`. By reading, the earlier releases have it too.

**How it showed.** In both seeds a report was refused as `name_taken`, which was true. The simulator's operator had kept a "timeline" that was an empty ledger, and had given up every real one. So the shard lost all its committees, even those from before the fork, and one was founded anew.

In 9682, two timelines were left beside three nodes that had given up their ledgers. In 2200005034, two nodes of three had given up one of three forked shards. They still objected over the other two, so the first shard still showed as forked, now against an empty ledger.

`quorate fleet status` made the same mistake as that operator. It listed the empty nodes as one more timeline, with the command that keeps it.

**Cause.** Nodes were grouped by the digest of their ledger's last generation, and the empty ledger has a digest too. But a fleet that has gone on has written to its ledger, so an empty one is never a timeline that users have seen.

**Fix.** The status lists such nodes apart, and offers no command that keeps them. They stay among the nodes on which to give up, since an old disk may be empty and yet object. `--json` marks that side with `is_empty`. The nodes are unchanged.

**Test.** `timelines::the_status_does_not_offer_to_keep_an_empty_ledger`, on five real nodes. The simulator's operator still chooses an empty side now and then, since the nodes must answer rightly after that mistake too.

**Cost.** None.
