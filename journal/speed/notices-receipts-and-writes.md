# Notices in their final bytes, receipts' checks, and fewer writes

> Six small changes take about 7 µs off a decision with signers, by races of their parts. Larger calls of the verifier, rustls's unbuffered interface and the allocator's options do not pay.

## The problem

With `--signers 200` a decision costs about 1.5 times as much, and [two](whole-job.md) [earlier](fewer-writes.md) profiles had found no large row. The aim was 1.4 times the decisions per core of 0.9.0, for all of this release's changes together.

## How it was measured

The machine was an Intel Xeon with IFMA and 32 cores, at a load average of 80 to 180. **Five nodes with signers fell behind even at a tenth of the peak,** so no figure here is of a whole run, and no wait was measured.
Profiles of such runs showed where to look. Each change was then raced against the old code in one process: in turn, on the same data, by the thread's CPU time, and mostly after 2 or 3 MiB of other memory was read.
Cells are medians, of three runs each. The races were throwaway programs. Those of encodings ran on one thread, so they miss what it costs to read and free another core's memory.

This is the profile by call stacks, at 0.15 of the peak. A node that is behind forwards more and batches more, so only the order of the rows means much.

| Work | % of the nodes' CPU |
|---|---:|
| Writes to clients, in the kernel | 3.3 |
| Making a notice, encoding it for four peers, and decoding it on each | 3.4 |
| Encoding it again on five fronts | 1.8 |
| Posting it to streams, taking it out, and framing it and replies | 4.5 |
| Looking for the waiters that an event wakes | 1.1 |
| Signing receipts, of which checking them is 1.3 | 3.2 |
| Collecting certificates' signatures | 1.3 |
| The allocator, within the rows above and all others | 6.5 |

## Each change by itself

| Change | What was raced | Before, µs | After | For a decision, µs |
|---|---|---|---|---:|
| A leader encodes a decision's notice once, as protobuf (`e9b6715b`) | A notice on its way to five nodes | 4.46; 4.44; 4.62 | 2.12; 2.09; 2.15 | 2.4 |
| The node's verifier checks receipts, and gives their key a wide table (`1085e4d3`) | The check in calls of 30, AVX2 | 7.14; 7.20; 7.07 | 5.45; 5.50; 5.38 | 1.7 |
| | The same with IFMA | 2.58; 3.37; 3.43 | 2.07; 2.72; 2.76 | 0.6 |
| Up to four of HTTP/2's frames share a write (`834b8a27`) | The sender of 22 kB over the loopback | 10.9; 11.7; 11.0 | 8.3; 9.9; 8.1 | About 1 |
| | Of 60 kB | 19.4; 19.7; 17.3 | 13.3; 13.3; 10.9 | |
| A stream takes its letters as they are (`e094409a`) | A notice to 17 streams | 1.60; 1.75; 1.74 | 0.83; 0.88; 0.86 | 0.8 |
| Protobuf's keys and usual lengths are written without calls (the same commit) | A certificate | 1.15; 1.12; 1.14 | 0.86; 0.82; 0.86 | 0.3 |
| | A notice | 0.26; 0.24; 0.27 | 0.20; 0.19; 0.22 | |
| No waiter of a kind is looked for once all of those are woken (`0d00051c`) | Nothing. Its share bounds it | | | Under 1% |

The figure for writes is calculated, from 200 streams that are written 12 ms apart and from the feed's pages. **All of it is about 3% of a decision with signers,** so the aim rests on the longer beat.

### Notices

A page between nodes now carries a decision's news as the bytes that a gRPC stream is sent. A node reads them only for a stream of server-sent events. The simulator decodes each, and checks its id.

| Option | Verdict |
|---|---|
| **The shard calls the API's encoder** | Chosen. The price is that `shard` depends on `api`, which we had avoided |
| A function pointer in a static, as the prototype had. It gave 3.5 ± 2.1 µs in whole runs | The simulator would not have run the shipped path |
| Postcard with a length, decoded on the front | It keeps the API out of the shards, but each node still decodes and encodes. Not built |
| One block of bytes for a run of notices | It would save an allocation on each node, for a second parser. Not built |

The new form takes the tag 2 where an option's tag stood, so the other two are the bytes of 0.9.0. It is sent from level 8 on. The cache of typed invitations is gone, so at level 7 a leader makes each notice once for every node that asks.

### Receipts

Each receipt is [verified before it leaves](receipts.md), and that was two fifths of its cost. Its checker was a small verifier of its own, which never grew.
The node's verifier has the large table of the base point already, but by itself that gained only 1 to 5%. A wide table was built only once as many keys were hot as there are lanes, and a page of receipts has one key. Such a key is now promoted alone.
The check still uses other tables, another hash and another reduction than the signer does.

### Writes

h2 makes a system call for each frame of 16 KiB. Larger frames would need every client to ask for them, and make a slow link look silent. So the server copies a full frame aside and sends it with the next.
The copy lives for one turn, unless the socket is full, and then it is charged to the connection.

Its first form gathered nothing, which the test that counts writes showed. h2 moves the start of each payload into the head's buffer, so no piece has a full frame's length.

## What did not pay

**Larger calls of the verifier.** One node's share of the peak's keys came in turns of 540 signatures, which is a front's turn at the longer beat. Each turn was cut into calls of one size, with rounds as large as the calls. Cells are the range of five runs.

| µs a signature, over that of calls of 128 | 64 | 256 | 540 |
|---|---|---|---|
| IFMA, 2.1 to 2.8 | 1.02 to 1.04 | 0.98 to 1.00 | 0.96 to 0.98 |
| AVX2, 5.1 to 5.4 | 0.98 to 1.01 | 0.95 to 1.00 | 0.97 to 1.00 |

An earlier race had found up to 13%, but it emptied the cache before every call. A front makes a turn's calls back to back, so it pays that once however the turn is cut.
What is left is about 1% of a decision, and slices of 512 [once raised the p99 by 6 ms](by-thread.md#each-change). They stay at 128.

**rustls's unbuffered interface** was read and not built. In 0.23.49 it still copies each record's text into a new vector, and a record that it writes is sealed in one buffer and then copied to the caller's.
All the copies around peers' TLS were 0.6% of the profile, the cipher 0.7%, and the kernel 3.8%. Its kernel interface only hands over the keys, which needs either kernel TLS or a record layer of our own.
A prototype of the latter saved 1.2 to 5 µs, for 250 lines of security code that we will not own.

**Larger writes to peers.** 130 kB in one write took 14.8; 16.3; 14.0 µs, against 20.3; 20.1; 18.0 in pieces of 64 KiB. That is 0.2 µs a decision, and a piece is also what a slow line must carry in three seconds.

**The allocator.** One thread made batches of 2,000 small blocks, and another read and freed them. Cells are ns for a block, on both threads.

| Variant | ns |
|---|---|
| **As shipped: no full page is retained** | 67; 63; 67 |
| Two are | 75; 63; 76 |
| None is ever abandoned | 90; 67; 91 |
| The block after each new one is prefetched | 78; 69; 68 |

Two fifths of its share is the function that takes a block from a free list, which is probably the first touch of cold memory. Only fewer allocations would cure that.

**Checkpoints that reuse their buffers** were not built. Their thread was 0.9% of the profile, and a busy node's allocator [already keeps those pages](huge-pages.md).

**The log's writer** was not changed. Over four fifths of its time is in the kernel, and a longer beat halves the number of its writes.

## Wrong guesses

- That the node's verifier would make the receipts' check cheaper as it was.
- That a tenth of the peak would fit on the crowded machine.
- That the copies around TLS were a row of their own.

## What is open

No whole run confirms these gains here. On a quiet machine, a build from before them and before the longer beat gave 3,889 and 3,791 decisions a second per core with signers.
Its p99 was 41 to 44 ms for votes, 52 to 57 for notices and 61 to 66 for deliveries, and its loops were 80 to 94% busy. Part of those gaps is the 12 ms that [streams and feeds wait](fewer-writes.md#the-price), which may be worth less beside a longer beat. Commit `93b6800f` shortens them. It has not been built or timed.

Fat LTO with one codegen unit was not tried again; it [lost or tied](optimised-build.md) twice.
The optimised build's tools and its training workloads still run, but its two compilations were not repeated.
