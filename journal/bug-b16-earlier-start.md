# B16: an earlier start spoke after a later one, and the chain forked

**Found by** testers, models that did not write the code, in three forms: a hung node is started elsewhere and later wakes; a machine returns to a snapshot from before its restart; a copy of a node runs beside it.
With two more crashes, or a partition, an approval read `no_such_item` and a rival epoch executed.

**Fixed for replicas. One case is open for witnesses,** below.

## Cause

Start ids were random. `core/rewind.rs` compared numbers only within one start, and believed whichever start had spoken last. The earlier process was still sure, so it counted in quorums with all that it had missed.

## Fix

Only a node's highest start is heard.

- A start is numbered above the time of day, and above the last number in `node.peers.json`, which is stored before the first frame. With a slow clock and no file, a peer's echo makes it start once more.
- Frames pass on the highest starts that their sender knows, until the receiver has echoed such a frame. So the news travels with the marker that admits a start, and every quorum has a replica that knows.
- A process that is echoed a higher start begins anew above it. The second time in a minute it exits, or two copies would take turns for ever.

The list of eight starts for each peer is gone. Refusing the starts that were *heard* earlier would not do: the peers may have restarted since, or never have met the later one.

## Tests

`starts.rs` in the simulator's scripts has four schedules: peers that heard the later start, that have restarted since, that it never reached, and a slow clock with no file. Each showed epoch 1 after epoch 2 before the fix.
The simulator's `Rewind` fault now restarts the node between the snapshot and its return, half of the time. It has one process for each node, so `starts::of_two_copies_of_a_node_one_exits` runs two copies as real processes.
The three scripts that found it hold.

## Cost

One synced write at each start. Each new link carries about 11 bytes for each node of the fleet, until its first echo. I did not measure a large fleet's boot. If the later start is a mistake, the right process may be the one that exits.

## Still open

In a fleet that is larger than a shard, a start becomes a sure *witness* on its leaders' word, and their quorums need not be a majority of the fleet. Say D and E of five are cut off, B restarts, and A, B and C witness a rotation.
If B's earlier process then wakes beside D and E alone, the three are a sure majority, and a fallback read shows the old epoch. No shard can take a write that way.
`starts::an_earlier_start_is_no_witness_for_nodes_that_were_cut_off_before_the_later_one` shows it, and is expected to fail.

The cure is that half of the fleet, besides the node itself, must know of a start before its witness is sure. That is a wave for each start, and a bare majority with one restarted node would then witness nothing,
since it cannot be told from this schedule. I did not build it.
