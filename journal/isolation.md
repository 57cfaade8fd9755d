# Charging memory, disk and work to whoever caused them

## The problem

Limits counted items and were first come, first served. One seat that opened and withdrew 4,000,000 decisions stopped its
shard for a day. One key's proposals passed any cap on memory. 200 one-item lists stalled every shard for seconds. Whoever held the
token read everything. Each had a script, and each was a sample of a kind.

## Who checks: the leader, or every replica

| Option | Result |
|---|---|
| Byte limits in the charter, checked when an entry is applied | Exact, but the limit cannot follow a machine's memory, every follower pays for the check, and the formula for an item's size becomes a stored format |
| The leader logs a ceiling taken from its node | The same, and a static split is too small: 2 GiB gives each of 20 shards 25 MiB, while the hot workload holds about 19 MB in one committee |
| **Every replica counts, and only the leader refuses** | Chosen. The counts are derived and can change freely. The pool is what the fullest replica's node has free, which comes with every frame |

The price is an overshoot by what is in flight. Limits that users read as exact (`open_per_member` and the like) are still checked
at apply, so a change of them is a log entry. `decisions_per_shard` is checked at apply only for entries of version 1.

## Whom to refuse

An accepted decision cannot be evicted, so "refuse the largest once the pool is full" comes too late. Two rules were compared on paper, for
k abusers who come one after another:

| Rule | One committee alone | Left for the next, after 5 | After 20 |
|---|---|---|---|
| An even part, P / 6k | P / 6 | P / 36 | P / 126 |
| Less than half of what is free | P / 3 | P / 15 | Next to nothing |

The second is better for the cases that happen, and needs no count of users. Its tail is covered by a floor, the fair share. No rule
helps against someone who can found any number of committees, since each is a new user. That is what a credential's `found` scope and quota are for.

A removal cannot be told from other proposals by who sends it, so each member has two reserved proposals that barely grow the committee.
Unbounded, that reserve is n² bytes for a founding of n. So it shrinks to eight for the committee once the pool is overdrawn twice.
Reserving the full amount at the founding was rejected: about 70 KB for a usual committee, or 2.8 GB for 40,000.

Ids with the clients' usual minute are charged to nobody. They cost no lookup on a follower that way, and throughput bounds them.

## Work

A fixed rate of bytes is either too low for the hot workload or too high for a slow disk. A window is neither: 512 KiB of costly requests
are behind barriers at once, chosen by fair queueing on committee and member. Votes and small opens bypass it, and pay one branch.

Lists of open decisions are ordered by id, which the arena is not. A tree for every committee would add an insertion to every open.
So a committee's newest 8,192 to 16,384 stay in a vector, and only older ones go to a tree.

## Scopes

Filtering replies in the front looked enough, and is not. `next` names a hidden item, a short page counts hidden ones, and a page of events
that is no longer full changes what its `time_ms` promises. So the scope travels with the verified request, and lists are made within it.

## What the abusive tenant showed

All runs were on a machine with two to three times more runnable threads than cores, so latencies there say little. CPU and memory do.

- With fair queues alone, nothing honest was refused, and five nodes used 11 to 12 cores where the workload alone takes 1.2. Nearly all
  of it was refusing: forged signatures, and bodies that were evicted and sent again. Reading slowly from a credential that wastes took that to 2.9.
  It also slows the abuser's other tricks, so `--abuser=` can pick only those that waste nothing.
- 666 votes on a proposal of 1,000 members, in one batch, stalled a node for 0.5 s while it encoded 666 replies. Encoding moved off the loop.
  Through a node that forwards, others still waited 244 to 323 ms: it decoded the same epoch 666 times, in about 290 ms of its loop. Equal answers now travel
  once. That loop takes 70 to 85 ms in all, and the worst wait was 7 to 17 ms, beside 12 ms when idle.
- A window of eight such votes was the other option. It would have needed 83 commits for the rotation.

## Wrong guesses

- That the 100 ms of each read on a single node came from the turns. A lone replica confirms its own round, and nothing woke it to answer.
- That a credential's load could be floored at half the node's, to bound the overshoot. That shed every open once another credential held over half.
- That checkpoints and archive records, being checksummed, need no checks of sense. Fuzzing found that one which decodes could name a seat, a committee or a voter that does not exist, and make a replica panic.
