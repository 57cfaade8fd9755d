# Charging memory, disk and work to whoever caused them

> Memory, disk and work are charged to whoever caused them.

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

The second is better for the cases that happen, and needs no count of users. Its tail is covered by a floor, the fair share. Neither
helps against someone who can found any number of committees, since each is a new user. At first that was left to an optional quota, and so
by default one credential could fill the pool of committees, which is never freed. With 128 MiB, the next credential then founded none.

| Option | Verdict |
|---|---|
| A default for `foundings_per_day` | It counts on each node from its start, so it only delays the end. It does not count growth by rotation |
| Charge the names in a credential's `found` scope | Stores nothing, but two scopes of `*` are then one user, and a tenant can stop the administrator |
| **Log the founder's name beside the founding** | Chosen. It survives restarts and backups, and the other pools can count a founder's committees together. A rebuild from the witnesses forgets it |

A founder stops at half and not at a third, since one tenant beside a read-only auditor is common, and it pays for this rule too.

A removal cannot be told from other proposals by who sends it, so each member has two reserved proposals that barely grow the committee.
Unbounded, that reserve is n² bytes for a founding of n. So it shrinks to eight for the committee once the pool is overdrawn twice.
Reserving the full amount at the founding was rejected: about 70 KB for a usual committee, or 2.8 GB for 40,000.

Ids with the clients' usual minute are charged to nobody. They cost no lookup on a follower that way, and throughput bounds them.

## Work

A fixed rate of bytes is either too low for the hot workload or too high for a slow disk. A window is neither: 512 KiB of costly requests
are behind barriers at once, chosen by fair queueing on committee and member. Votes and small opens bypass it, and pay one branch.

Lists of open decisions are ordered by id, which the arena is not. A tree for every committee would add an insertion to every open.
So a committee's newest 8,192 to 16,384 stay in a vector, and only older ones go to a tree.

Timing every read at ten times the usual size showed no growth, but it varied one thing at a time. Reading the code for products of
two sizes found two more, each a request with an answer of a few bytes:

| Request | Took of the loop | Cause | Now |
|---|---|---|---|
| Events of a stranger's key, 28,000 behind, on a committee of 1,000 | 17.2 ms | Events times members | 0.4 ms. One verdict for each epoch |
| One item of the inbox of a key with 60 committees of 4,000 open decisions | 19.5 ms | Each committee's vector was under its own bound | 1.2 ms. A decision also goes to the tree after 32,768 later ones of its shard |

At the peak few decisions live that long outside a hot committee, whose old ones were in the tree already. Having the leader report
each request's cost to the front was the other option. It would have charged for the 19 ms, and left them on the loop.

## Scopes

Filtering replies in the front looked enough, and is not. `next` names a hidden item, a short page counts hidden ones, and a page of events
that is no longer full changes what its `time_ms` promises. So the scope travels with the verified request, and lists are made within it.

## What the abusive tenant showed on one busy machine

These runs were on a machine with two to three times more runnable threads than cores, so latencies there say little. CPU and memory do.

- With fair queues alone, nothing honest was refused, and five nodes used 11 to 12 cores where the workload alone takes 1.2. Nearly all
  of it was refusing: forged signatures, and bodies that were evicted and sent again. Reading slowly from a credential that wastes took that to 2.9.
  It also slows the abuser's other tricks, so `--abuser=` can pick only those that waste nothing.
- 666 votes on a proposal of 1,000 members, in one batch, stalled a node for 0.5 s while it encoded 666 replies. Encoding moved off the loop.
  Through a node that forwards, others still waited 244 to 323 ms: it decoded the same epoch 666 times, in about 290 ms of its loop. Equal answers now travel
  once. That loop takes 70 to 85 ms in all, and the worst wait was 7 to 17 ms, beside 12 ms when idle.
- A window of eight such votes was the other option. It would have needed 83 commits for the rotation.

## Order is not enough

Turns and windows were meant to be the whole answer, and on five separate machines at half the peak they were not. A tenant that
sends the next request as soon as one is answered keeps every window full. A window is about 2 ms of work, but a node has one for each
of its 20 shards, and a vote waits behind them at each hop.

| Step | The abuser does | Others' p99 of opens, ms |
|---|---|---|
| Turns, windows and slow reading | Everything | 54 |
| | Only the six things that waste nothing | 88 |
| A rate for costly requests, and handshakes and wasteful tenants off the loop ("Hold back a tenant's costly requests, and keep handshakes and wasteful tenants off the loop") | Everything, from the generators' machines | 74, with the generators 58 late at p99 |
| | The six | 61 |
| | Only rotations, of 200 small committees | 125, with 5 elections |
| Rotation votes checked together, and a rate for rotations ("Check an entry's rotation votes together, and hold back a tenant's flood of rotations") | Everything, from a machine of its own | 25, 32 and 32 |
| | The six and the small rotations | 28 |
| | Only the small rotations | 20 |

The runs of 74 and 61 had six cores to a node and the others eight, and hosts differ. Only 125 against 20 is a pair on the same machines.

Doing everything at once is the easier test, since a tenant that forges is read slowly and its other abuses starve. So the bench can pick abuses.

The rate is fixed, and applies only where a node has several tenants. One that followed the load would have to know the load of
four other nodes, since work that enters here falls on every replica.

Rotations were exempt at first, so that a removal could never wait. That left the dearest work unbounded: every replica checks each
signature, those of P-256 one by one, and followers gathered 200 ms of them into one stride. Profiles showed stalls of 10 to 21 ms on all five nodes.
Now an entry's votes are verified in one call, a follower takes no strides around a large rotation, and rotations have their own rate.
Within it signers take turns, and each may have only 256 held, so the member to be removed can neither get ahead nor fill the node.
Charging for a vote's large reply was rejected. The front cannot tell that reply from a read's, and reads are not held, so a member
could have kept the rate overdrawn for ever.

What is left: in two runs of three, one second near the 31st had a p99 of 141 and 217 ms. The generators were on time, and the
profile did not cover that second. The cause is not known.

## The script that still fails

The script that fills a shard from one seat passes every step about isolation. It then restarts the whole cluster, and sends an open
that names generation 0. A shard that has restarted whole cannot know that its disks were not rolled back, so that open may have run before,
and [promise F](../consensus/rollbacks.md) refuses it as `interrupted`.

| Way | Result |
|---|---|
| The script as it is, with one seat or forty | Exit 1, at that last step |
| It reads the generation before it signs, as every shipped client does | Exit 0 |
| The shard accepts older generations | Two of the simulator's 98 scripts fail, one of them on a copy of a stopped fleet. An id could get a second outcome |

A mark of a clean shutdown would not help, since a copy of the stopped fleet has it too.

The script of a large rotation passes with waits of up to 0.9 s, against its limit of 1. That is its own time: it parses a reply of 99 MiB
while its bystander, a thread of the same Python, cannot run. With the reply left unparsed the worst waits were 14 to 36 ms, beside 10 to 18 when idle.

## Wrong guesses

- That the 100 ms of each read on a single node came from the turns. A lone replica confirms its own round, and nothing woke it to answer.
- That a credential's load could be floored at half the node's, to bound the overshoot. That shed every open once another credential held over half.
- That the abuser could share six cores with the generator that measures. The generator then ran 58 ms late at p99, which counts as
  the service's wait. Alone it is under 2 ms late.
- That checkpoints and archive records, being checksummed, need no checks of sense. Fuzzing found that one which decodes could name a seat, a committee or a voter that does not exist, and make a replica panic.
