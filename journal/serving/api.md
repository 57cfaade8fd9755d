# The front of a node, and its client

> Signatures are checked from a queue, where an overload can be seen and shed.

Every figure comes from one 32-core machine that other builds and clusters were using, at a load
average of 25 to 170. Compare runs with each other, and take none as a best case.

## Verify from one queue, not in each stream's task

If a stream's task checks its own signatures, an overload sits in socket buffers, where the node
cannot see it, shed it or let a rotation pass it. So streams only decode and count, and up to one task
for each worker drains a single queue in slices. The queue's age is then a measure of overload, and
lone HTTP votes share the bulk verifier's fixed cost. Only this design was built. With 256
connections a vote over HTTP cost the entry node 43 and 70 µs in two runs, against 42 and 66 µs for a
read, which has no signature.

A stream has no task: polling it for responses is what reads its requests. A client that stops
reading is therefore not read from. A planted bug that read eagerly inside that poll survived the
test, since the poll is never called, so this guard has no mutant.

## Votes skip prost's structures

With `Bytes` fields, prost counts a reference for each field that it decodes, and the client allocates
for each that it encodes (b50178c). The short cut (76e60e0) writes and reads a vote's bytes directly,
and a test holds it to prost's result for every change of one byte.

`cargo run --release -p quorate-server --example front_cost`, µs of CPU for a vote, median and range
of five alternated runs. The server's figure includes 1.2 to 2.4 µs for the signature.

| Batch | Client, prost | Client, direct | Server, prost | Server, direct |
|---|---|---|---|---|
| 8 | 3.88 (3.59–4.67) | 3.28 (2.96–5.27) | 5.54 (4.75–6.65) | 4.97 (4.22–8.32) |
| 32 | 1.53 (1.49–2.44) | 1.38 (1.09–1.92) | 2.80 (2.56–3.83) | 2.97 (2.18–3.86) |
| 128 | 1.15 (1.01–1.54) | 0.86 (0.76–0.90) | 2.63 (2.02–2.97) | 2.36 (2.02–2.57) |
| 1,024 | 1.28 (1.14–1.46) | 0.80 (0.74–1.07) | 2.35 (2.20–2.92) | 1.96 (1.72–2.69) |

The client's gain is clear, and the server's is within the noise. Batch size matters more than either.
The client's windows came after these binaries were built.

## The client needs a window

The first client (2dc94f3) had none, on the guess that a node's quick `busy` was back-pressure enough.
It is not when no node answers. After an outage the whole backlog went onto one new stream, the
dispatcher spent its thread moving jobs, the stream looked silent, and everything was moved again.

`peak.toml --scale 0.3 --duration 30 --patience 30 --fault-at 5:pause-all,25:heal`, one run each:

| | After healing | Unanswered |
|---|---|---|
| No window | 8 decisions in 60 s | 880,198 |
| A window for each shard (3f1fe37) | 7,000 a second after 5 s | 0 |

## Overload: opens are paid for late

An open costs one signature now and twelve over the next three seconds. Shedding on the backlog alone
takes every open for a second, drowns, refuses all, and idles: finished decisions swung between about
300 and 11,000 a second.

The rig: five nodes pinned to one core, which carries about 5,000 decisions a second, and `peak.toml`
cut to 400 committees, with `--shed` and 22,500 opens a second offered. The first runs, left out here,
used the core that takes the machine's disk interrupts.

| Decisions a second, 18 s runs, alternated | | | | p99 of a vote |
|---|---|---|---|---|
| Backlog only | 5,955 | 4,121 | 7,006 | |
| Also shed when answers are slow (c887e29) | 3,622 | 5,494 | 4,321 | |
| Backlog only | 4,248 | 5,002 | 3,971 | 2.3 to 3.1 s |
| Also pace to 1.5 times the recent average (72a7220) | 3,801 | 3,780 | 4,220 | 0.5 to 1.1 s |

Shedding sooner was the wrong guess: it leaves the swing as it is. Pacing removes most of it, but
starts low and grows slowly, so it loses in short runs. In one 50 s run of each, side by side on
separate cores, with the first 15 s left out:

| | Offered | Decisions a second | Expired | p99 of a vote | Largest node |
|---|---|---|---|---|---|
| Backlog only, near capacity | 7,500 | 5,107 | 101 | 1.5 s | 168 MiB |
| Backlog only | 22,500 | 4,484 | 11,652 | 28.8 s | 234 MiB |
| **Paced to 1.5 times** | 22,500 | 5,150 | 245 | 1.2 s | 167 MiB |
| Paced to 2 times | 22,500 | 4,869 | 90 | 1.6 s | 175 MiB |

The best rate in any run on this rig was 7,006, so "80% of the best" is not shown; it holds against
the run beside it. Overload of nodes with their own cores was not run.

## Telling a paused node from a slow one

A node may rightly hold a request for 2 s, so a timeout on each request would be either slow or a
storm. The client watches each stream instead: an empty batch shows that the node is alive, and any
answer from a shard shows that it is not cut off. It counts ticks, not time, so its own stalls blame
nobody.

The longest wait of any request around a fault of the node with most leaders, at 5,000 decisions a
second on five nodes:

| Fault | At the fault | When the node returned |
|---|---|---|
| Killed, 4 runs | 106 to 135 ms | 598 to 922 ms |
| Paused, 1 run | 721 ms | 412 ms |
| Cut off from its peers, 1 run | 799 ms | 401 ms or less |
| Planned restart, 2 runs | | 528 ms; 120 ms once the client spared a node that is just back |

Sparing a returning node did nothing for the killed one, so that stall is probably not the client's
routing. It was not traced. Runs of a kill and a restart at a load average of 76 to 136 waited up to
750 ms, with and without a fault.

## HTTP and the console

`wrk`, one thread, against one node of five that forwards to the leader. Votes are repeats of one
counted vote: verified each time, but not written again.

| | Connections | A second | p50 | p99 |
|---|---|---|---|---|
| Read | 1 | 126 | 8.7 ms | 14 ms |
| Read | 256 | 20,295 | 12 ms | 19 ms |
| Read | 2,000 | 41,942 | 34 ms | 41 ms |
| Read, a new connection each | 64 | 4,626 | 12 ms | 16 ms |
| Vote | 256 | 19,882 | 12 ms | 17 ms |
| Batch of 256 votes | 16 | 937 (240,000 votes) | 17 ms | 24 ms |

Schemathesis found no server error in 1,732 and 2,511 cases. It did find that a chain from epoch 0 was
accepted, and that integers had no maximum in the description; both are fixed. It still objects that a
batch with a malformed item gets 200, which is by design, and that requests which fit the schema are
refused for their signatures or content.

The console asks the node to search and page, which is why its search is by prefix. With 4,000
committees the list loads in 0.2 to 0.4 s in Chromium, and a committee of 10,000 epochs in 0.2 to
0.9 s. History is stored oldest first, so in a busy committee a stale proposal may be pages away.
