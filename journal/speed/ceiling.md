# What limits five large machines

> What limits five large machines: the loop, and then the wire.

## The problem

The goals were 200,000 decisions a second on five 8-core machines, and 40,000 on one committee of 31, both at a p99 under 50 ms. The one loop held
150,000. At 200,000 it was 80 to 87% on the processor, with over two fifths of that in the shards, and waits ran to seconds. So I took the loop for
the ceiling. It was the first of two.

Every row below is one run of 18 to 25 s on rented machines with IFMA. They differ by half from one hour to the next, so compare only rows
of one set. Waits are those of votes, in ms.

## Taking work off the loop

| Set | Change | Carried | p50 | p99 | The loop |
|---|---|---:|---:|---:|---|
| 1 | Followers apply in strides, decisions in pages, and a build with fat LTO and huge pages | 199,000 | | 122 | 0.80 of a core |
| 2 | The default build, with a 4 ms beat under strain and freed pages kept | 173,000 | 124 | 5,440 | 0.83 |
| 3 | The same | The generator gave up | | | All of a core. A step took 1.3 to 1.4 ms |
| 3 | Shards on four threads, and answers handed to a helper | 172,000 | 102 | 3,211 | 0.67. A step took 0.6 to 0.7 ms |
| 3 | And helpers at a lower priority | 170,000 | 112 | 1,876 | 0.68 |

**Strides.** Nobody waits for a follower's state, and between two entries the signatures have pushed the shard out of the caches. So a follower lets 64 entries or
200 ms gather. In three pairs of runs in turn at the peak, 130 µs a decision fell to 118 to 122. Run side by side on one machine, the gain was only 1 to 4%.

**Pages.** Marks around each part of a step showed two long pauses, both page faults: up to 25 ms when a shard's vector of decisions doubled, and up to 24 when
a checkpoint copied it. Decisions now lie in pages that never move, and a strained node keeps freed memory for 15 s.

**Several threads for the shards.** There were two designs.

| Design | Verdict |
|---|---|
| Several loops, each with its own shards | Not built. The shards share one log, one sync, one frame for each peer and one witness. Either each loop gets its own, and pays the fixed costs again, or all of them go behind queues |
| **Fork and join within a step** (`core/src/spread.rs`) | A replica is a closed machine, so any number can advance at once. It is 70 lines, and the simulator runs the same code on one thread |

It halves a step. But when it was on whenever clients were off the loop, it cost 11 to 18 µs a decision at the plain peak, in waking threads, and gained nothing there. So it is
for a strained node only, and only for steps with 32 KiB of entries beside the largest shard's.

## The second ceiling is the wire

With the loop a third idle, a commit still took 30 to 47 ms. The kernel's own figures for the peers' sockets had round trips of 10 to 46 ms, with megabytes in flight.
So I ran plain TCP between the same five machines, with no Quorate, each sending to all the others:

| Each machine offers, MB/s | Three of the machines got | Their round trip meanwhile, ms | On another set: got | Round trip |
|---:|---|---|---|---|
| Nothing | | 3.3 to 3.8 | | 2.1 to 3.7 |
| 50 | 50 | 2.6 to 4.7 | 50 | 1.5 to 2.5 |
| 200 | 111 to 200 | 2.9 to 50 | 200 | 1.6 to 2.9 |
| 300 | 130 to 278 | 3.8 to 42 | 263 to 291 | 1.7 to 15 |
| All that it can | 114 to 375 | 37 to 64 | 284 to 399 | 3 to 16 |

At 200,000 decisions a second a node sends 190 MB/s to its peers, and takes in 300 with its clients'. The tunnels between these machines also run on their own
cores, and took about two of the eight. So that rate is at or past what this network carries, whatever the program does.

Of the 1,170 bytes of a decision in the log, about 1,000 are signatures and payloads, which do not compress. Only fewer copies would help. The review's model
measured 2,420 bytes on the wire with signatures on three of five, and 1,750 with them coded, against 4,440. Both give up part of the margin for lost disks, and the
goal was five whole copies, so neither was built.

## One hot committee

Its leader checks 880,000 signatures a second, takes in 200 MB/s and sends 270. More threads for shards do nothing for one shard.

| Set | Change | Carried | p50 | p99 | Opens' p99 |
|---|---|---:|---:|---:|---:|
| 1 | Strides and pages | 40,000 | 18 | 117 to 133 | About 400 |
| 2 | Twice the requests in flight, so that fewer opens are shed | 40,000 | 31 | 131 | 746 |
| 3 | Answers handed to a helper | 37,200 | 66 | 253 | 4,784 |
| 3 | And helpers at a lower priority | 40,000 | 55 | 114 | 342 |
| 3 | Or five threads in place of eight | 40,000 | 49 | 139 | 643 |

Plain TCP from that one machine to four, at 270 MB/s, had a round trip of 30 ms in set 3. The leader's machine was 70% busy, and its loop waited for a core for a third of the
time. That made it double its beat, as on a crowded small machine, which only bunched the work. A strained node no longer does so. Lower priorities were not taken, since on a shared machine they
would put a node's signatures behind every other program.

What would help is to take bytes and signatures off the leader: followers that pass entries on to each other, or the review's lanes, which give one committee five leaders.

## Wrong guesses

- **That a longer beat helps a strained node** ("Lengthen a strained node's beat, keep freed pages under load, and allow twice the requests in flight"). A full loop lengthens its own batches. And on slow
  hosts the plain peak counted as strain: the median went from 9.0 ms to 11.3, for no less CPU.
- **That strain starts at 0.6 of a core.** A node entered it during one busy moment and never left, since its clients came home and kept the loop above the mark.
- **That the hot leader was short of processor.** Most of its wait was the commit, and most of that the network. The waits by stage said so from the start, and I read the profile first.

## Where it stands

On the last set of machines the peak cost 198 to 215 µs a decision, against 196 to 211 for `f81403a` in turn with it. The waits fell sevenfold at p99, and the CPU not at all. On quicker hosts, where
the clients stay on the loop, the same path had cost 80 µs against 107. So the gain hangs on one threshold. Once clients leave, helpers take 103 to 119 µs, and in a profile of such a node signatures were a
fifth of their time. The rest was waking, allocating on one thread and freeing on another, and system calls for small reads. That is the next thing to fix: connections should belong to a few threads that
each read once a beat, as the loop does, and not be tasks that any helper takes.
