# A node's threads and connections

> A node's threads, connections and memory, before it had fronts.

A node must carry 135,000 requests a second, and also fit 3,000 times on one machine, in 8 threads
and 30 MiB. Both come down to counting wake-ups, packets and handshakes.

## One loop, until it is busy

The first design had a core thread and four tokio workers. Its largest cost was handing work between them: a fifth of the CPU went to
wake-ups and the scheduler, and a tenth to an allocator that freed on one thread what another had allocated.

Now one thread runs the core, all sockets and the signature checks. Work leaves it in three steps, to threads that exist only while they have work.

| When | What leaves |
|---|---|
| Over 1.5 ms of signatures wait | Their checks, all of them |
| The loop uses 85% of a core | Clients' connections |
| It still uses or waits for 87% | Peers' connections, the handing out of answers, and [shards](ceiling.md) |

Connections are tasks of a small executor (`server/src/crew.rs`, on `async-task`) whose queue is drained either by the loop or by tokio's blocking
pool. So an open stream changes threads and back without noticing. The same queue lets the loop *hold* connections and read each once a beat, just
early enough for its requests to be checked by the seal.

Not built: tokio's multi-threaded runtime with idle workers blocked. It has no safe place to block a worker.

## What was measured

Each figure is one run of `peak.toml` for 18 s, in µs a decision over five nodes.

| Five nodes on one 32-core machine without IFMA | CPU | Vote p50, ms | p99 |
|---|---:|---:|---:|
| `f81403a`, three runs | 295 to 315 | 23 to 26 | 53 to 161 |
| The loop shares a backlog of signatures with helpers, and keeps the clients | 220 to 238 | 45 to 56 | 93 to 140 |
| Clients off the loop | 252; 275 | 12.6; 13.6 | 25; 26 |
| The same, read once a beat, with wide tables | 256 | 12.7 | 26 |

The second row is cheapest because it is starved: a slice of 128 signatures takes 1.4 ms there, one ran between any two hops of a commit, and batches
grew to 10 ms. So the loop now leaves a backlog wholly to helpers. Reading off-loop connections once a beat ("Read clients just in time for each seal, and let peers leave a
busy loop too") saved nothing here or on five machines, and cost 0.3 ms, so only those on the loop are held.

That was a gain of about 1.15 times without IFMA. Signatures were over half of what was left, so the next work was on the [verifier](verifier.md).

On five 8-core machines with IFMA, three times the peak held 150,000 a second, with a median of 15 to 20 ms and a p99 of 110 to 480. Four times did not hold: 175,000, with
loops 80% busy and over two fifths of that in the shards. With clients off the loop, wake-ups are again a fifth of the CPU. [What limits five large machines](ceiling.md) goes on from there.

Two changes to the build were measured on that machine too, three runs of each in turn, at `f8b023f`:

| Decisions per core-second | Run 1 | Run 2 | Run 3 | Verdict |
|---|---:|---:|---:|---|
| `f81403a` | 3,053 | 3,512 | 3,444 | |
| The default build | 3,644 | 4,219 | 4,123 | 1.20 times in each run |
| With fat LTO and one codegen unit | 3,798 | 4,546 | 4,266 | 4 to 8% more. Not taken: it and the default build took nine minutes together, against one for `f81403a` |
| With huge pages for the whole heap | 4,129 | 4,330 | 4,474 | 3 to 13% more, for 60 MiB. Not taken: it doubles an idle node. On five machines it gave 4%, and raised the worst second's p99 from 13.5 to 24 |

## Memory

The goal is 300 MiB beside the verifier's tables. A sampling allocator, on an overloaded node, found under half of the resident memory alive. The largest parts of that were free places among the
decisions (49 MiB with the full ones) and the rings of events (35). These are runs of 28 s at the peak on one set of five machines, in MiB, from the smallest node to the largest:

| | Beside the tables |
|---|---|
| Before | 264 to 341 |
| Followers keep a quarter of the events, and the arena shrinks when half is free | 223 to 327 |
| And freed pages go back after 1 s in place of 4 | 207 to 325 |
| And threads keep no full pages, and take over each other's on a free | 212 to 298 |

None cost CPU that showed. The taking over can be set only through the environment, before the program starts, so it is not in the default.

## Smaller things

| Change | Evidence |
|---|---|
| Votes stay in the batch that they came in, with no box each | Allocating and dropping the boxes was 2.7 µs of 96 in a profile |
| The shard of a busy name is remembered | SHA-256 for each vote was 1.5 µs of that profile |
| Frames are decoded from the read buffer, and links keep their buffers | One copy fewer. Entries are still copied out once, since sharing the buffer would pin it |
| The hand-written reader of votes stays | 50 ns against prost's 192, best of 30 passes: 1.8 µs a decision |
| Lost: huge pages for the verifier's tables, and prefetching them past the cache | 257 and 257 against 256, without IFMA |
| Lost: purging memory after 10 s in place of 1 | Two fifths fewer page faults, no less CPU, and memory did not fall after the load |

The loop's timer is a timerfd, because tokio's rounds up to a millisecond. That ties the node to Linux.

The rest of this page was measured with the first design, on a 32-core machine that others were loading. Counts and memory can be trusted, and CPU only roughly.

## The first large start was a storm, and I blamed the wrong thing

1,000 processes took 107 s to serve and drove the load average to 1,600. The logs showed the first
nodes dialling hundreds of peers that did not exist yet, while the launcher starved among them. So I
made the launcher hold a file lock until the last process is spawned, and the nodes wait for it.

That alone made 301 processes *slower*: 35 s against 14 s, on a busier machine. Only then did I
profile. Over half of all CPU time was P-384 arithmetic: rustls's ring provider lists that group first,
where I had assumed X25519. Slow handshakes made live nodes look dead, each suspicion dialled a
stand-in, and the fleet went most of the way to a full mesh.

| 301 processes | Serves after | CPU to start | Median connections |
|---|---|---|---|
| At first | 13.8 s | not measured | 79 |
| Start together | 35.4 s | 334 s | 205 |
| And X25519 | 5.8 s | 31 s | 22 |

The lock was never measured apart with X25519, so its worth is not known. It does nothing for a fleet
whose machines start at different times; the witness now rations its calls to stand-ins for that.

A 32 KiB `BufReader` under each connection, there because rustls reads 4 KiB at a time, showed up as
some 40 KiB for each connection. The read-ahead buffer now exists only while it holds bytes.

## Idle cost does not grow with the fleet

At `d3e921b`, medians with the maximum in brackets. The 301 were measured after `pileup.toml`, which
ran clean (three times one executed and 39 stale).

| Nodes | Serves after | Threads | Resident MiB | Idle CPU, % of a core | Peer connections | Writes a second |
|---|---|---|---|---|---|---|
| 5 | 0.8 s | 8 | 19.5 (19.6) | 2.3 (2.5) | 4 | 78 |
| 50 | 1.3 s | 8 | 18.8 (19.7) | 1.0 (1.8) | 15 (22) | 22 |
| 301 | 3.7 s | 8 | 21.8 (32.3) | 0.5 (1.1) | 21 (29) | 11 |

The busiest node of the pile-up peaked at 33.4 MiB, which is over the limit. Of each node's figure,
15 MiB are pages of the binary and its libraries, shared by all. Fat LTO with one codegen unit saves
2.8 MiB of them and took over five minutes to build, so I left it. I did not run 1,000 processes again
after the fixes, nor 3,000 at all: the machine could not be spared.

I expected one worker in place of four to cut idle CPU. With 50 nodes it did not (0.70 and 0.64%
against 0.68 and 0.74%), and saved under 1 MiB, so large local clusters keep the default.

## Choices made without building the other side

- **One connection for a pair**, not one each way. A reply then carries TCP's acknowledgement. The
  price is a rule for calls that cross, and at a common start most do.
- **Raw public keys in TLS**, not certificates. The roster already lists every key.
- **Pings only behind unanswered writes**, not TCP keep-alive, which a proxy answers on behalf of a
  dead peer. A quiet link costs no packets.
- **A pid file locked through the child's standard input**, not a search of `/proc`. The lock lasts
  exactly as long as the process.

## What real runs found

- Growth from 5 to 50 nodes and down to 10, with no founder left, at 1,000 decisions a second while
  nodes were killed, paused and wiped. The last four runs had no violation and nothing unanswered;
  growing took 2.5 to 5.7 s and shrinking 5.2 to 6.6 s. Three runs before them failed. Two were the
  bench trusting only the founders' receipts. In one, `cluster start` tripped over a directory that
  `cluster grow` was still writing, so a node stayed down and two shards rightly waited for it.
- Shrinking stalled some requests for 4 to 5 s, even with no faults (at `926da04`). Removed nodes are
  cut off but keep running, and a client tried several in turn. Once clients avoided them, the
  longest wait was 0.9 s, in one run without faults.
- A power cut 15 s after a machine's directory was copied left the key and charter empty. A node now
  syncs them. That was checked with `strace`, not with another power cut.
- I assumed Linux's default ephemeral range. On other machines a stopped node's port was taken and
  it could not start again. The range is now read from the kernel.
