# Witnesses: one replicated ledger for each shard

> Each shard has one hash-chained ledger, held by a majority of all nodes.

## The problem

A reported epoch must survive the loss of any minority of the fleet: any 1,499 of 3,000 nodes, disks
included. That minority can hold all five replicas of a shard, so the epoch has to be on a majority of the
*fleet* before anything reveals it. And a node cannot tell that its disk was rolled back, so "a majority has
it" must stay true while the nodes of that majority forget.

## What is witnessed

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| One consensus group of the whole fleet | One leader would be on the path of every rotation, and its elections would involve 3,000 voters |
| One register for each committee | A sweep or a catch-up would list every committee. Placements and roster changes would each need a protocol of their own |
| **One hash-chained ledger for each shard** | Chosen |

With a ledger, all that a witness knows of a shard is a promise and a *stamp*: ballot, length and digest. The
gate is a majority holding a stamp. A sweep is a promise and a maximum. A fallback read is a maximum and a
write-back. A roster change is one record that must pass in both rosters, and since holding it means holding
its whole prefix, there is no separate copying phase.

## Three things that made it simpler

- **Holding is not voting.** A copy climbs to the highest stamp it hears of, from anyone, even below its
  promise. Every stamp comes from a leader and contains all that was witnessed under lower ballots, so
  holding one harms no sweep. Only the *acknowledgement* checks the promise. So waves, gossip, catch-up and
  fetches all share one routine, `Ledgers::absorb`.
- **The witness works out the rosters itself.** The first plan had the shard name the roster. But after a
  sweep the shard's ledger can end in a roster change that never passed, and naming the new roster alone
  would skip the old majority. The gate now counts every roster from the last record that *this copy* knows
  to be witnessed.
- **A reader never takes a ballot.** If a shard dies during a sweep, witnesses refuse a reader's write-back
  until the shard sweeps again. Letting the reader outbid it looks like plain Paxos, and is unsafe here: a
  witness that forgets a promise gets it back only from the shard, which never saw the reader's ballot. Such
  a read says that it cannot know, unless the best prefix is already known to be witnessed.

Whom a sweep must hear has [an entry of its own](sweep.md). The model has since gained [ceilings, growth and damage](one-proof.md#what-checks-it).

## What checks it

**An exhaustive model** (`tests/model.rs`) of gate, catch-up, sweep and fallback read over a shard that can lose
any suffix of its log. Any minority of disks may be lost or written off. It has no roster changes, and its shard is one atomic log. No violation:

| Witnesses | Ballots | Records | Restarts and write-offs | Reads | States | In `cargo test` |
|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 3 | 0 | 108,893 | yes |
| 3 | 2 | 1 | 1 | 1 | 187,000 | yes |
| 3 | 3 | 2 | 0 | 0 | 170,686 | yes |
| 5 | 2 | 1, already reported | 3 | 0 | 185,491 | yes |
| 4 | 2 | 1 | 3 | 0 | 356,697 | no |
| 5 | 2 | 1 | 2 | 0 | 870,345 | no |
| 3 | 3 | 2 | 1 | 0 | 3,833,252 | no |

With each of eleven guards off, the model finds a violation.

**Scripts** (`tests/fleet/schedules.rs`) run the shipped code through each known schedule, and 17 planted bugs
each fail one. Two planted bugs survived their first scripts. In one, a witness told to catch up to too short a
prefix still got the missing link, because the peer it fetched from sent all it had.

**Random fleets** (`tests/fleet/random.rs`) of 5 to 35 nodes, with rollbacks, wipes, power cuts, one-way
partitions, deposed leaders that keep going, shard data loss and roster changes. 150 seeds run in `cargo test`, and
20,000 more passed once. They also found a bug in the store, which took the end of a healthy log for a seal.

## What went wrong

No test found a lost record or a fork in the code. The bugs were all of liveness.

| Bug | Found by | Fix |
|---|---|---|
| Two sweeps that could not finish outbid each other 5,000 times in 8 s | Random fleets ran for minutes | A random wait from the second defeat on (210d812) |
| A stalled fallback read had backed off to 7.6 s, and later reads queued behind it | Random fleets | A new question replaces a stalled round (a26d277) |
| A leader stored new records only after the open gate closed. That gate waited for witnesses which were catching up to those records | The cluster simulator, in about 2% of seeds | Store them at once (1bea299) |
| Two nodes with different unwitnessed placements sent a catch-up question to each other for ever | The cluster simulator, 1 seed in 1,500 | Route by the roster alone, and gossip unwitnessed prefixes too (fa5de56) |

The random fleets had missed the third because their healing step elected a new leader, which cleared the
stuck gate. They now keep the leader that they have.

## What it costs

A rotation costs each node two packets and one fsync, at any fleet size; see [the relay](relay.md). An idle
shard costs nothing. Links stay on disk as a skip list for each committee, so memory holds one position per
committee and one 32-byte entry for each key that a committee has ever held.

Real processes on one 32-core EPYC machine that was *overloaded by other work* (load average 80 to 140), so the
ratios mean more than the times. `quorate bench workloads/smoke.toml`, 12 rotations a run, medians:

| Nodes | Vote: the shard alone | Rotation: shard and gate |
|---|---|---|
| 5 | 12 ms | 21 ms |
| 15 | 12 ms | 26 ms |
| 301 | 52 ms | 226 ms |

On the same clusters a bare minority was then killed, and every survivor was asked for 12 committees over HTTP.
Every answer was the last reported epoch, and none was a 503. All 96 reads took 0.3 s at 15 nodes, and all 1,812
took 9.1 s at 301. With the minority frozen instead, they took 2.0 s and 17.7 s.

Not measured here: a build without witnessing, or the effect of a storm on decisions.
