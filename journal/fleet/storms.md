# A storm of rotations, as a group commit

> In a storm every wave goes by one node, which sends them down one tree every 24 ms.

## The problem

Every node stores every rotation. Each leader had a tree of its own, so a storm's waves reached a node at all times and over all its links. At 500 rotations a second, a node of 3,000 sent 632 packets and made 126 disk jobs.
On real machines that held writes for 897 ms.

## Options

| Option | Verdict |
|---|---|
| Longer turns at every relay | 648 packets became 472 among 300 witnesses, and a lone rotation took 150 ms in place of 56 |
| Every wave enters a block at its first node | 289 packets, and 180 with long turns. But every leader then needs a connection to the same 26 nodes |
| A collector sends opaque bundles, answered by one bit, and indexing waits | Not built. A node would hold more than its readers see, which is the state that caused most of this layer's wrong answers |
| **The same waves, passed along the overlay to a collector, which releases them in turns** | Chosen (`witness/src/relay/storm.rs`) |

The chosen design changes only a route and a delay. Each origin counts the answers to its own wave, by the same code as before, and the collector has no authority. The model of witnessing lets any message be lost,
delayed or reordered and has no tree, so it covers this unchanged. A quarter of the seeds, in the simulator and in the witness's own, send every wave by the collector.

No message announces a storm. Every node is handed every wave, so each counts them: five at once begin one, and it lasts while there is over one in a turn. A fleet of up to eight nodes never does this.

The route needs no new way to fail over. It is the route of a question, so the nearest live node stands in for a dead collector, and a second try goes down the origin's own tree under a new name.

## Counts

These are one node's, in one second, among 300 witnesses in memory with 60 shards. A hop takes 1 ms, a sync 2 and a step 2.

| Build | Packets at 100 rotations a second; at 2,500 | Disk jobs | From the last rotation until all have passed, ms |
|---|---|---|---|
| Rationed checkpoints alone | 198; 2,422 | 100; 348 | 19; 18 |
| The collector alone | 90; 115 | 43; 163 | 56; 81 |
| **Both** | 90; 115 | 43; 59 | 56; 80 |

So a rotation in a storm waits three to four times as long where packets are free, as they are here. No storm was measured on real nodes.

**A wrong guess was that one packet in a turn means one sync.** Each ledger took a checkpoint after 64 records, which at 2,500 rotations a second is 39 checkpoints, each with disk jobs of its own.
All ledgers together now take at most one in 16 writes.

## What it does not do

A node still decodes, hashes and stores each record, and keeps a wave for each, so its CPU grows with the rate. The collector sends every record to each of its 26 branches, and its packets grow too. The means above hide that.
A rotation in a storm waits up to a turn longer, and for up to four more hops each way.

Sending a boot's sweeps the same way was tried among 3,000 real nodes, one run each. A node's writes fell from 4,207 to 2,827, and the boot from 77 s to 74, which is within the noise. The collector would hold
every node's answer to every shard's roll call, so sweeps keep their own trees. The difference is `Ask::Promise` in `comes_in_storms`.
