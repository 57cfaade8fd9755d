# A newcomer could not read past a founder that reached only it

**How it showed.** A fleet of five had just admitted a sixth node, and a shard was still witnessed by the founders' roster. Node 0 lost its links to the other founders, but kept the one to the newcomer.
Every fallback read on the newcomer then gave up after 3.5 s, while a read on node 1 succeeded. No answer was wrong. A fallback read is needed only while the shard itself cannot answer.

**Found by** a first attempt at a test for [a planted bug that survived](../planted-bugs-in-full.md). Of the 20 choices of that founder in fleets of 5 and 15, only this one failed.

**Cause.** We printed each delegation of a read. Node 0 read for the newcomer, stalled, and asked its only neighbour, which was the newcomer. That entered the founders' roster by its usual entrance, which was node 0.
A wave starts from another node only in its third try. But a stalled read is begun anew every 300 ms, so that later askers need not wait for its backoff.
The newcomer made eleven waves, none got past its second try, and all 21 tries went to node 0. So no fallback read, on any node, had ever used those later tries.

**Fix.** A read that replaces a stalled one counts the stalls. From the third read on, every other one starts from the next live node.
The others go the usual way, which is the quickest once the dead nodes are known.

| Other option | Why it was not built |
|---|---|
| Let the oldest stalled read run on beside the newest | In an outage of a large fleet, each shard could keep a wave of its own, where all now share one |
| Choose a newcomer's entrance at random | A node inside the roster can have the same trouble with a neighbour |

**Test.** `a_reader_that_hears_no_majority_stops_no_newcomers_reads` in `witness/tests/fleet/outages.rs` was expected to fail. It now has all 20 choices, and every read must succeed. It fails without the fix.
