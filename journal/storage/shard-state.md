# Effects, an arena, and checkpoints without a pause

> Entries hold effects, decisions live in an arena, and a checkpoint makes no pause.

## The problem

At the peak, release 0.1.0 kept 845,000 decisions in memory, of which 101,000 were open. An ended one had to stay until its request was
too late, or it could have opened twice. Every checkpoint encoded all of them again, on the ordering thread, and all five replicas did
so after the same entry, so no quorum hid it. A review measured pauses of 22 to 110 ms, and a p99 that fell from 20 to 8 ms with
checkpoints switched off. Followers also hashed every open again and looked up its committee by name. Applying cost 11 to 27 µs a
decision over five replicas, where a 500-line model of the bare path took 0.8.

## What an entry holds

| | A vote | An open | A follower must |
|---|---|---|---|
| Whole commands (0.1.0) | 73 bytes | About 260 | Parse signatures and payloads, hash the open, search by name and key |
| **Effects, then evidence** | 3 + 64 | 48 + 80 + the payload | Read the effects |

The leader resolves the id, the committee's slot, the live epoch and the opener's seat. The name, the genesis and the key are not
logged at all: a certificate gets them from the captured epoch, and checks that the result hashes to the id.

An effect is resolved before its place in the log is known. A rotation that is still in flight may come first and remove the opener, so
an open names the epoch that it was resolved in, and is skipped if that is no longer live. The leader then prepares it again. That
costs one more round for the few opens that meet a rotation, and keeps P5 with no undo log.

Within an entry, votes come first, then opens, then everything else. That saves a tag byte on each vote. It is allowed because no
request of an entry is answered before all have arrived.

## Where decisions live

| Option | Why not |
|---|---|
| A ring indexed by serial, as in the model | Two decisions in a hundred wait for their deadline, and each pins its part of the ring. With a deadline of 30 s that is 1.5 million records for 100,000 open ones |
| Pages that are copied on write, so that a checkpoint copies nothing | Votes fall all over the arena, so every page would be copied within a beat or two anyway, and each vote would pay for a count of references |
| The log names a place in the arena | Places are reused, so a vote in flight would need the whole serial as well |
| **A dense vector, with a ring of 4-byte places and a map for stragglers** | Chosen. The vector later became pages with a list of free places, since [its doubling paused the loop](../speed/ceiling.md) |

These were weighed on paper, and only the last was built.

A decision leaves the arena as soon as anyone may be told its outcome. It is encoded then, while it is still in the cache, and takes the
next outcome number. An ending that waits for the witnesses stays in the arena until the log says that they have it. So a recovery never
has to mend encoded bytes, and each checkpoint archives one unbroken range of numbers, which is what the feed reads.

## Not opening twice

The review proposed that only the leader know ids, and never log one that is in flight. That makes safety rest on a leader's memory. Eight
bytes of each id, in one set for each second of submit-by time, are cheap enough for every replica: a new open touches only the newest
set. So `apply` still refuses a duplicate by itself.

Four bytes would need a read of the archive on a false match, and a way to say "checked" that survives a race with a second copy. With
eight, a false match can simply fail closed: the open waits, and is refused as too late.

## Checkpoints

The review proposed checkpoints with no decisions at all, and a restart that replays from the oldest open one. A week-long decision
would then need a side file, a refill would need that file too, and a recovery edits open decisions in ways that no effect records. So
checkpoints still hold the open decisions, and the pause is removed another way: the loop copies the arena, shares
the ended blocks and the sets of ids, and another thread sorts and encodes.

While that thread works, what left memory is not yet in the store. Lookups wait for it, which was simpler than teaching each to search
a third place.

## Reads of the disk

The first plan was to run `answer` on the loop against a cache, and to fetch and retry on a miss. A history page would then have raced
with checkpoints, and a certificate would still have been put together on the loop. Now `answer` returns a `Lookup` with what memory
knows, and a reader thread finishes it. The result comes back through the gate.

## Waits for memory

Checking signatures empties the caches between two batches, so the state's cost is nearly all misses. Shares of a node's CPU at 0.6 of
the peak, on a machine that builds kept busy, so only the ratio counts:

| | The shard | Signatures | Ratio |
|---|---|---|---|
| 0.1.0, by the review's profile (prepare, answer, entries, apply, checkpoints) | 20% | 18% | 1.1 |
| Effects and the arena, warmed by plain loads | 17% | 20% | 0.85 |
| Prefetch instructions, for every link from the decision to the member's key | 13% | 21% | 0.6 |

Plain loads overlap only as far as the processor can run ahead of the first. At four times the peak a batch had thousands of votes, and
what was prefetched had left the cache before it was used, so batches are now readied in chunks of 48.

The index of ids was a general hash table, which waits for memory twice in a search and shows neither address. It was 5.6% of a saturated
loop, and is now one flat array whose slot is prefetched. That change was not measured apart.

## Wrong guesses

- That archiving a decision early changed nothing but memory. Dropped ids are known only by their latest submit-by time, and that time
  could now lie a day ahead. The simulator found a late request that read `past_retention` though it had never run.
- That history could then simply wait for that time to pass. The independent check set a retention of 10 s beside requests with long
  windows, and nothing was dropped in 150 s. A long retention still waits, for a day at most. A short one keeps the fingerprints instead.
- That keeping the last second of archived outcomes in memory could not be seen. A refilled replica answered from there what the others
  had dropped.
