# B16: an earlier start spoke after a later one, and the chain forked

**Found by** testers, models that did not write the code, in three forms: a hung node is started elsewhere and later wakes; a machine returns to a snapshot from before its restart; a copy of a node runs beside it.
With two more crashes, or a partition, an approval read `no_such_item` and a rival epoch executed.

## Cause

Start ids were random. `core/rewind.rs` compared numbers only within one start, and believed whichever start had spoken last. The earlier process was still sure, so it counted in quorums with all that it had missed.

## Fix

Only a node's highest start is heard.

- A start is numbered above the time of day, and above the last number in `node.peers.json`, which is stored before the first frame. With a slow clock and no file, a peer's echo makes it start once more.
- Frames pass on the highest starts that their sender knows, until the receiver has echoed such a frame. So the news travels with the marker that admits a start, and every quorum has a replica that knows.
- A process that is echoed a higher start begins anew above it. The second time in a minute it exits, or two copies would take turns for ever.
- A witness is sure only once half of the fleet, besides itself, has answered a wave from this start. See below.

The list of eight starts for each peer is gone. Refusing the starts that were *heard* earlier would not do: the peers may have restarted since, or never have met the later one.

## Tests

`starts.rs` in the simulator's scripts has four schedules: peers that heard the later start, that have restarted since, that it never reached, and a slow clock with no file. Each showed epoch 1 after epoch 2 before the fix.
The simulator's `Rewind` fault now restarts the node between the snapshot and its return, half of the time. It has one process for each node, so `starts::of_two_copies_of_a_node_one_exits` runs two copies as real processes.
The three scripts that found it hold.

## Cost

One synced write and one wave at each start, so a whole fleet's boot sends about two more messages a node for each node. A bare majority of an odd fleet witnesses nothing once one of its nodes has restarted. Each new link carries about 11 bytes for each node of the fleet, until its first echo. I did not measure a large fleet's boot. If the later start is a mistake, the right process may be the one that exits.

## Witnesses

The rule for replicas left a hole. In a fleet that is larger than a shard, a start became a sure *witness* on its leaders' word, and their quorums need not be a majority of the fleet. Say D and E of five are cut off,
B restarts, and A, B and C witness a rotation. B's earlier process then wakes beside D and E alone. The three were a sure majority, and a fallback read showed the old epoch.
`starts::an_earlier_start_is_no_witness_for_nodes_that_were_cut_off_before_the_later_one` showed that in the simulator; no script on real processes does.

A, B and C cannot tell this from D and E being dead, so they must wait. `catch_up/introduction.rs` does that. It counts any node that answers, sure or not. I had meant to take a ceiling, but a growth from three nodes to seven
would then wait for every newcomer. So it is an argument, and no model, that it holds when several nodes have earlier processes at once.

My first version sent the wave only after catching up, and two schedules that let a node meet the two sides in turn no longer ran. Three other tests healed a witness in a bare majority of 5, 9 and 13 nodes, which is now forbidden.
They take 6, 8 and 14, where the restarted node's answer is still needed. A fourth passed with its planted bug, since its witness could not meet half of the fleet, and now lets it. All still catch their planted bugs.
