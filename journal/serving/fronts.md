# Fixed threads for clients

> A fixed few threads own the connections, and rest between beats.

## The problem

Release 0.2.0 ran clients on the loop until that used 85% of a core, and then moved them to a pool in which any thread took any task. On five
machines at the peak, a node on one side of that threshold used 0.9 cores, and its neighbour on the other 2.2. Half of the pool's time went on waking threads and
on memory that another thread had allocated. So the release cost no less than the one before it.

## How the numbers were taken

Five 8-core virtual machines with IFMA, 3 ms apart, and three more for the load. Runs last 20 to 24 s, and CPU is read from `/proc` over the second half.
The same build costs 130 to 160 µs a decision from one minute to the next, which hides any gain under a fifth. So small differences were measured *side by side*:
two clusters on the same machines at the same time, each at half the peak. Two like builds then differ by 1 to 2%. That overweights the cost of a beat, so those figures are only ratios.

## The design

Each front is a thread with a tokio runtime of its own. A connection goes to the front that has fewest, for good.

| Question | Options | Choice |
|---|---|---|
| How does a front ignore packets between beats? | Keep our own executor, and hold its queue. Or gate each socket's reads. Or block in the runtime's hook for an idle thread | The hook. With the other two, each packet still wakes the thread. The executor and `async-task` go |
| How do answers reach it? | The loop fills the mailboxes under their lock. Or it hands each front its share as one task | One task. Each front has its own mailboxes, and publishes their totals for the limits |
| Does a batch wake the loop? | | Not while it beats, since it wakes for the seal anyway |
| What about TLS handshakes and wasteful tenants? | Run them on the front. Or poll them on a helper | A helper (`apart.rs`). It is the one case in which a task changes threads, and an honest client meets it only in its handshake |

Two things went wrong because a front rests, or has queues of its own. Both were found by reading, and shown by tests with real threads.

- **The helpers were handed out by a semaphore.** A freed helper then stood idle until the front of the next task woke, so all handshakes and wasteful connections together got a few polls a beat.
  Now the helpers take from a queue themselves. Waking the front for each would have cost the honest clients their beat.
- **Opens were shed by the backlog of their own front.** With the opener on one front and its voters on another, votes were refused while opens were still taken. Now an open goes by its credential's longest backlog on any front.

## What was measured

| Change | How | µs a decision | Vote p50, ms |
|---|---|---|---|
| 0.2.0, then four fronts, two, and one | In turn | 174, 146, 160, 131 | 13.5, 11.8, 16.9, 13.8 |
| Three fronts against one, whose beat had also doubled | Side by side, at the whole peak | 145, 118 | 20.6, 24.7 |
| Answers wait for the next turn, so that a front wakes once a beat | Side by side | 229, 220 | 16.3, 17.0 |
| The heap in huge pages under load | The same | 224, 227 | 17.2, 16.9 |
| Freed pages kept for 20 s | The same, at the whole peak | 143, 142 | 22.0, 21.0 |
| jemalloc, whose thread cache reuses the block freed last | Side by side | 236, 234 | 19.3, 19.2 |
| glibc's allocator | The same | 232, 240 | 16.5, 17.5 |
| One front and a beat of 4 ms, against two and 2 ms | The same | 220, 171 | 14.8, 17.2 |
| A fixed thread for the connections to peers ("Try a fixed thread for the connections to peers") | The same | 222, 243 | 14.1, 14.0 |
| 10 shards in place of 20 | The same | 214, 200 | 13.5, 12.9 |
| 5 shards | The same | 217, 189 | 13.4, 12.7 |

An earlier prototype had one front, a block cache, TLS records of its own and huge pages. On two of these machines it used 1.47 and 1.00 cores, where 0.2.0 had just used 2.23 and 0.88.

**The cost follows the beat, not the load.** A node uses 1.15 cores at half the peak, and 1.45 at all of it. Even a twentieth of the peak, on a beat of 4 ms, takes half a core. The profile is flat,
with the kernel's switching at an eighth and the allocator at a twelfth. My reading is that these machines lose their caches whenever a thread sleeps, so each wake-up pays for all the code and data that it touches.
The machines have no counters to prove it. It fits the rows above: what removes wake-ups or entries gains, and what only makes an allocation cheaper does not.

**So there are few fronts:** one for about four cores. A front costs about a tenth of a core before it has read anything.

**A small node has one too.** At 500 decisions a second each, five nodes used 3.10 cores with no front, against 2.82 for 0.2.0 beside them, whose loop held its clients between beats. With one front they used 2.86, against 2.77.
So only a machine with over eight nodes to a core goes without.

**Not taken: the longer beat, and fewer shards.** The first buys a fifth of the CPU with a sixth of the median, and `pace = "4ms"` gives it to whoever wants that. The second costs a small fleet its room to grow, since shards cannot be split.

## What it lost

The old node had a last gear: peers and shards left the loop. Offered three times the peak, in single runs of different minutes, no build held it.

| Build | Carried a second | Cores a node | The loop |
|---|---:|---:|---:|
| 0.2.0 | 134,000 | 3.1 | 0.74 |
| Fronts | 105,000 | 2.0 | 0.87 |
| And 10 shards | 111,000 | 2.2 | 0.94 |
| Fronts, a [cheaper core](../speed/loop-cost.md), and a thread for peers | 124,000 | 2.5 | 0.81 |

So the ceiling is a fifth lower, and it is the loop. A thread for peers wins half of that back, and costs 9% at half the peak, so it is not in. What would lift it is fewer entries
for each beat, or a second loop.

**Deleting the spill of signatures was a mistake.** All the runs above had IFMA. On one machine without it, two fronts could not check what the busiest node was sent. In six runs of six it refused opens, in five
of them 91,000 to 216,000, with cores to spare. More fronts would not do, since a connection cannot leave its front, and one client may send more than a core can check. So a front whose oldest request has waited 2 ms calls up to
two helpers. Three runs then refused nothing. But they cost what 0.2.0 did (gains of 1.01 to 1.04), probably because on that machine the helpers run in most beats. A third or fourth front for such a processor has not been tried.

## Wrong guesses

- **That the threshold was most of the gap.** Without it the gain was a fifth, not a half. The rest is the beat: 500 times a second, 20 shards each make an entry, and every node handles all 20.
- **That a front for every two cores would do no harm when idle.** Connections spread over all of them, so all of them wake.
- **That five machines would show every fault.** The plain peak on one machine was not run until the end, and was broken for an hour.
- **That the allocator's line in the profile could be won.** Its time is the first touch of cold memory, which any allocator pays.
