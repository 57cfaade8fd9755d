# A node's threads and connections

A node must carry 135,000 requests a second, and also fit 3,000 times on one machine, in 8 threads
and 30 MiB. Both come down to counting wake-ups, packets and handshakes.

All figures are from release builds on one 32-core machine that others were loading at the same time
(load average 50 to 200 unless said). Counts and memory can be trusted. Waits cannot, and CPU only roughly.

## The shape

One core thread owns the replica. Three threads wait for the disk, and up to four tokio workers do
sockets, TLS and signatures. A step's frames go to one task, which encodes them and wakes each peer's
writer once. At half of `peak.toml` the workers took 48% of the nodes' CPU, the core thread 45% and
the disk threads 7%. No function of the transport or the inbox was among the top 60 of that profile;
AES-GCM, for peers, was 0.9%.

## Sleep through a rest, or wake for each input

Under load the replica steps every 3 ms. Between steps the core thread can wake for each input and
handle it early (`51ef0c8`), or sleep and let inputs pile up. Five nodes, `peak.toml` at a fifth for
16 s, three alternated pairs:

| | Context switches of the five core threads | Decisions per core-second | p50 of a vote, ms |
|---|---|---|---|
| Sleep | 29,000; 44,000; 37,000 | 6,970; 3,530; 4,610 | 1,327; 49; 338 |
| Wake | 100,000; 158,000; 166,000 | 4,240; 2,210; 2,340 | 227; 15; 18 |

Sleeping won on the goal, CPU. But waking had the shorter waits in all three pairs, and a node that
falls behind batches more, which flatters its CPU. I believe that a sleeping thread loses more to a
crowded scheduler, and did not show it. This deserves a rerun on a quiet machine.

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
