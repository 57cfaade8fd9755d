# Our own Raft, or raft-rs

> Our own Raft, for the sake of the restart protocol.

**Decision:** our own, in `crates/consensus` (about 2,500 lines with comments). The reason is the
restart protocol, not speed.

## The problem

The starting plan was raft-rs 0.7.0 behind a wrapper. An earlier survey had put openraft 0.10.2 at 59 to
76 µs an entry against 3 µs for raft-rs, and had reproduced six defects in raft-rs that a wrapper can
guard against. The [restart protocol](restart-protocol.md) needs more than guards:

| It needs | A standard Raft |
|---|---|
| Acknowledgements of unsure replicas move replication on, but do not count | has one match index for both |
| An election that needs every member, learners included | counts a majority of voters |
| A winner that holds its voters and appends nothing until confirmed | appends at once |
| No second vote in a term, even for the same candidate | repeats the vote |
| A learner or a removed replica may stand | lets only voters stand |

Vote counting, commit counting and the step into leadership are the middle of the library. A wrapper
would have had to filter and forge messages around all three, and the safety argument would have
been about the wrapper's effect on someone else's state machine. That wrapper was **not built**, so this
part is a judgement. What was built and measured is the cost of the two cores.

## CPU per entry

Commit `1e7b4da` holds the harness (`cargo run --release -p quorate-consensus --example
versus_raft_rs`). Five replicas share one thread. Each entry is proposed alone, writes finish at once, and
both sides send eight messages an entry. The figure is thread CPU time summed over the replicas. Each
cell lists the medians of three invocations of nine runs, on a 32-core AMD EPYC machine with a load
average near 14 from other work.

| Entry | Messages | Ours, µs | raft-rs, µs |
|---|---|---|---|
| 1 KB | passed as values | 1.8, 2.9, 2.8 | 3.3, 4.5, 4.4 |
| 1 KB | encoded and decoded | 4.7, 8.1, 8.0 | 6.2, 7.5, 7.5 |
| 16 KB | encoded and decoded | 5.9, 8.8, 9.1 | 7.3, 10.3, 10.5 |
| 100 KB | encoded and decoded | 41, 49, 47 | 25, 26, 25 |

Our core is about a third cheaper, and encoding erases the difference. Either is small beside the
signatures in an entry, so speed does not choose between them.

The loss at 100 KB was a surprise, and comes from the allocator. With glibc's heap trimming off
(`MALLOC_TRIM_THRESHOLD_=1000000000`, one invocation) it was 21 µs against 23. The harness encodes each
message into a fresh buffer, which a host should avoid.

Not measured: many groups at once, idle cost, memory, and raft-rs with the restart protocol on top.

## What owning it bought

The six defects have no counterpart here. Each has a test, and a planted bug in `mutants/` that it catches.

| Defect in raft-rs 0.7.0 | Here | Planted bug |
|---|---|---|
| A reused read context confirms a stale read | The leader numbers the rounds | `any-reply-confirms-round` |
| A removed leader keeps leading | It hands over | `removed-leader-stays` |
| A follower with a shorter log panics or stays empty | A new start resets its progress | `progress-outlives-start` |
| A wiped voter loses commits | It is unsure | `unsure-votes-count` |
| Timeouts come from the thread's generator | They come from a seed | `unseeded-timeouts` |
| Early reads and second changes vanish | The read waits; the change is refused | `read-before-first-commit`, `overlapping-changes` |

Some things also got simpler. A replica votes only as it enters a term, so the stored state is the term alone. There is
no probing state: the leader always streams, and a numbered gap rewinds it.

## What it cost

Bugs of our own, all found within the first hour, and none of them a safety fault:

- **Catch-up could loop for ever.** A follower merges its replies, and a heartbeat's rejection replaced the
  better hint from the append just before it. A follower that had diverged over two terms was sent
  back to the same place each time. An earlier, gentler mix of random faults had passed 30,000 seeds with this bug in place.
  A script of Figure 8 of the Raft paper, written to test something else, hit it at once. Today's mix
  finds it at seed 6,469.
- **Fast failover split the vote.** After a closed connection, followers poll in a staggered order, but
  rival pollers yielded in order of id. The test passed at a round trip of 80 ms, which was the target, and failed at
  82. Now one order serves both, and the test sweeps 2 to 120 ms. In simulated time a new leader is there within 50 ms
  and two round trips.
- **A first entry without a membership panicked the receiver.** Feeding replicas corrupted messages found it.
- **A leader with a stuck disk stayed in office**, committing through its followers and applying nothing. This one was
  found by reading. It now hands over after 1.4 s.

raft-rs has had years of production use, and this code has had none. The tests in
[restart-protocol.md](restart-protocol.md) are what stands in for that.
