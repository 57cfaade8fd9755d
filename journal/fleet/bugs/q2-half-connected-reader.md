# Q2: one half-connected node stopped every time lock and every list

**Found by** a tester of this release's fixes, a model that did not write them. Of seven nodes, node 0 lost its links to all but one shard's leader.
A lock of 3 s on that shard was still open after 40 s, and lists through that leader got 503, while plain rotations executed. 0.3.0 opened the lock on time.

## Cause

A lock's clock now runs only while fallback reads succeed. Every such read is routed to the live node with the lowest id (`advance_questions`).
That node answers pings, so it is chosen for ever, though it hears no majority. [J11](../../storage/bugs/j11-one-full-disk.md) was the same mistake, and its fix covered only a full disk.

## Fix

A reader that has finished no read of a shard within one retry interval (about 300 ms in a small fleet) also asks a live neighbour, drawn at random for each try, by J11's `Route::StandIn`.
It goes on trying itself, and asks a neighbour at once until a read of its own ends. Whoever reads still takes a ceiling and writes back, so no answer is weaker.

The first idea was that a node whose read has failed reads by itself next time. I did not build it: in an outage every node would poll the whole fleet,
and a read takes seconds to fail, which a lock's clock does not count.

## Tests

Each failed without the fix:
- `locks::a_lock_opens_on_time_though_one_node_reaches_only_its_leader` and `locks::a_lock_opens_on_time_though_its_leader_reaches_only_its_followers`, in the simulator's scripts. The first began as an expected failure.
- `outages::a_reader_that_hears_no_majority_stops_no_reads` in `quorate-witness`, with 7, 15 and 64 nodes.

The tester's script, unchanged, now sees the lock of 3 s execute after 4 s. Lists and the retention use the same read, and were not run under this cut.

## Cost

While the reader is stalled, each try is a second poll of the fleet. The first read waits one retry, and each draw of a neighbour that is no better off costs another.

## Left

A neighbour does not pass the read on. By the code, reads still stall if the reader and every neighbour that it reaches all fail to hear a majority. That takes two or more half-connected nodes, and was not run.

It was run for 0.9.0, with 7 to 200 witnesses. Two such nodes stall nothing for good: `a_stand_in_that_hears_no_majority_either_stops_no_reads`. From 30 nodes on, up to six of the second one's first reads failed.
With three in a chain, the node in its middle can read nothing for as long as that lasts, but the rest of the fleet reads on. We had first let a stand-in pass the read on. That changed nothing for two nodes, and was taken out.
