# Q2: one half-connected node stops every time lock and every list

**Open. Found by** a tester of this release's fixes, a model that did not write them. Of seven nodes, node 0 lost its links to all but one shard's leader.
A lock of 3 s on that shard was still open after 40 s, and lists through that leader got 503, while plain rotations executed. 0.3.0 opened the lock on time.

## Cause

A lock's clock now runs only while fallback reads succeed. Every such read is routed to the live node with the lowest id (`advance_questions`).
That node answers pings, so it is chosen for ever, though it hears no majority. [J11](bug-j11-one-full-disk.md) was the same mistake, and its fix covered only a full disk.

## Test

`locks::a_lock_opens_though_one_node_reaches_only_its_leader` in the simulator's scripts, marked as expected to fail.
