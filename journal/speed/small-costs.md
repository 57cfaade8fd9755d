# Small costs of a request and an entry

> Local changes gain 1% of the loop at most. The profile from which a redesign should start.

Parsing, judging, applying and allocating take about 70 µs a decision, and [the model](roofline.md) takes 11. Before a redesign, the question was
how much of that local changes can remove. **Next to nothing was found.** Three changes lowered a count, and none showed in CPU time.

Everything here is from one 32-core machine with about two runnable threads for each core. None of it was run on five machines.
Profiles are of five nodes under `peak.toml` at a fifth of the rate with a 10 ms beat, which makes the peak's batches.
Counts are of one core in [`beat_cost`](../../crates/core/examples/beat_cost.rs) at the whole peak, with a counting allocator that was not kept.

## Changes

| Change | Count |
|---|---|
| Not kept: the store takes a replica's state without copying it. Every caller would change, for about 0.3% of the loop | About 10,000 fewer allocations a second |
| **Kept:** a batch's changes are encoded into a vector that begins at its size | About 3,600 fewer |
| **Kept:** prefetch lists are filled in place, since collecting into a `SmallVec` copies all its room | Six copies, of 8 KB in all, are gone from a leader's `warm`; one of 776 bytes from `apply_batch` |

The first two together took the core from 145,933 allocations a second to 132,414; the split is from a sample of one in 101. The third was read from the disassembly.
Six runs with none and six with all three, started three and three together, gave 0.445 cores before and 0.446 after, in a range of 0.40 to 0.53.
By the profile the three are worth about 1% of the loop.

## What failed

The node tells mimalloc to keep no full pages, which was suspected of sending it down its slow path. Four clusters ran side by side, at 15% of the rate:

| Full pages that a thread keeps | Allocator's share of the loop | Of the fronts |
|---|---:|---:|
| None, as shipped | 7.3% | 8.7% |
| Two | 7.3% | 8.6% |
| All | 7.3% | 8.8% |
| Two, and a free takes a page over | 7.4% | 8.3% |

Those runs were overloaded, but a run by itself gave 7.8% and 9.0%. A third of the loop's share is at one instruction of the fast path,
probably the wait for a free block that has left the cache. So only fewer allocations will help.

The other wrong guess was that 0.4.0's additions had a large cost: charging before decoding, turns, clearances, detours and held retries.
The largest that has a symbol of its own is `Decision::tally`, which makes the clearance, at 0.3% of the loop. Inlined ones could not be told apart.

## The profile to start from

| The loop | Share | | A front | Share |
|---|---:|---|---|---:|
| The kernel | 21% | | The verifier's arithmetic | 36% |
| Applying votes and opens, and the prefetches for preparing and applying | 8% | | The kernel | 15% |
| The allocator | 8% | | The allocator | 9% |
| `memmove` | 4% | | `memmove` | 2% |

Nothing else in the loop passes 1%. Of its instructions outside the kernel and libc, only four do: two in the allocator, and the prefetches of a decision and of a member.

**The core allocates for entries, and hardly for votes.** A node handles about 9,000 entries a second. Of its 142,000 allocations:

| For | Thousands a second |
|---|---:|
| Decoding an entry's votes and opens | 21 |
| A write's list of entries, and probably the counter that `Bytes` allocates at its first clone | 19 |
| Decoding an append: its list, and a copy of the entry | 16 |
| Sealing: the draft, its encoding, and the lists of requests | 25 |
| Lists of entries to send and to apply | 11 |
| A replica's state, encoded and then copied | 20 |
| A frame's messages, both ways; a step's due shards | 13 |

`beat_cost` sends each request to its leader, so it omits the box of a forwarded vote. It omits TLS too, which makes at least a tenth of the loop's calls to the allocator, by time.

What follows for a redesign:

- One buffer for a beat's entries, shared from the frame to the log's write and read in place, would remove most of this table. That is at most the allocator's 8% and some copying.
- An inline list of entries was not tried. An `Entry` holds a whole `Membership`, so it would enlarge every message, votes included.
- The prefetches themselves stall, perhaps on page tables. More of them will not help; fewer lines for each decision might.
- **An overloaded loop has another profile.** At 40% of the rate, when the machine could not keep up, the router's table of forwarded requests took about 15% of it:
  `Router::tick` passes over the whole table three times. That cost grows with the backlog, and is not mended.
