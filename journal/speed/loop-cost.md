# What a beat costs the loop

> What a beat costs the loop, and why that was not halved.

With the fronts in place, a node on five machines used 1.3 cores at the peak, and its loop 0.55 of them. The aim was to halve that.
**It was missed: the core's work fell by a tenth.** What is left is mostly a price for each entry, and no single function is large.

## Where it goes

One profile of one of the five machines, as shares of the loop. The groups are sums of symbols, so they are rough.

| Work | Share |
|---|---:|
| The kernel; half of it is waking and being woken | 23% |
| Applying entries, of all 20 shards | 15% |
| Routing, preparing and answering the node's own requests | 11% |
| Copies and TLS | 11% |
| The allocator | 8% |
| Hundreds of functions, none over 0.6% | 32% |

## How it was measured

Real clusters were no use: the machine had two or three runnable threads for each core, and generators fell seconds behind. Side by side, the
new build's loops used 2% less than the old one's, and in a second pair 12% more, with a fifth more votes counted.

So [`beat_cost`](../../crates/core/examples/beat_cost.rs) runs five cores on one thread in virtual time, at the whole peak, and counts the CPU time of one. It has
no sockets, TLS or disk, and its committees are equally busy. It gave 0.3 to 0.4 cores, by the minute. Copies that run together differ by 3 to 5%.
Each row below compares the means of three or more runs of each build, all started together, with small pages unless it says otherwise.

| Change | Core's cost |
|---|---:|
| **Kept:** the first five changes below | −6% (two runs, huge pages); −8% |
| **Kept:** all eight | −9%; −11% |
| Prefetching a replica before its turn, and the next entry of a stride | The waits moved, and did not shrink |
| No step for a frame of which nothing can come yet: 2,140 steps a second for 4,590 | −1%, in six runs |
| Strides of 256 entries and 600 ms, for 64 and 200 | −2%, for pauses four times as long |
| Fat LTO and one codegen unit | −2% |
| jemalloc; glibc's allocator | +4%; +22% |
| Huge pages for the heap (one run) | −8% |
| A beat of 4 ms (one run, huge pages) | −22% |
| Ten shards (the same); five (one run, under `perf`) | −23%; −30% |

## What was kept

1. A vote on a decision is routed, queued and freed unread. The front hashes its committee's name, so the router's table of names is gone.
2. An open keeps the id that its signature was checked against.
3. Between two seals a leader only answers. Room, clocks and internal commands wait for the seal.
4. Postcard's `to_extend` copied entries through an iterator of bytes. Now they are copied whole.
5. A tally stays a tally until it is handed out, and the vectors of a seal and of a write begin at their size.
6. A follower frees entries as it applies them. Before, each new entry pushed out one old one, which had left the cache.
7. Opens and endings prefetch their places in the leader's indexes.
8. A step's responses are allocated once.

Peers' sockets also share one read buffer, and a link reuses the buffer that it has just written. Nothing has measured those two.

## Wrong guesses

- **That steps are dear.** Half of them can be skipped, and it gains next to nothing: the cost is in the replicas that a step touches,
  and they are touched either way. See "Take no step for a frame of which nothing can come yet", and its removal in "Step after every frame again".
  The thread would still wake for each packet.
- **That a replica's fields were what it waited for.** Prefetching them left `Replica::advance` and `Raft::handle_message` as they were. It may be their code.
  See "Prefetch neither replicas nor a stride's entries".
- **That an allocator which reuses the last block would find it warm.** With jemalloc the total did not shrink.

## Not built

- **rustls's unbuffered interface.** Version 0.23 still allocates and copies each record there, both ways, so little would be saved.
- **One frame body for all followers.** Each follower's bytes are copied once more for its own key in any case. Encoding is now 1.5% of the loop.
- **Resting between packets,** as the fronts do. It would save wake-ups, but delays each of a commit's three hops, and the median has no room.

## What would move it

A node handles every entry of every shard: 10,000 a second at 20 shards and 2 ms, each with some 75 requests. Halving either number takes off
over a fifth, so about 45% of the core's cost is for entries and not for requests. Fewer shards cost no delay, but their number is fixed for good and
bounds how far a network can spread. Huge pages [raised the worst second's p99](node-threads.md) when they were last tried on five machines.
