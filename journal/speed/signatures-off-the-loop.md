# Taking a storm's signatures off the loop

> Spare threads decode and check an entry while it is committed, and the loop never waits for them. That halves the rotations' tail in a storm, and misses the goal. A proposal's vote is still logged whole, since seats, sheaves and a tally would save a twentieth of a loop and put the check back on it.

## The problem

Since [M44](../rules/bugs/m44-followers-took-their-leaders-word.md), every replica checks each vote on a proposal as it applies the entry. In `rivals.toml` that is 125,000 signatures a second on each node, and rotations had a p99 of [5 to 6 s](recovery-between-faults.md#the-storm-of-rival-proposals). The goal is 250 ms, with bystanders within three times calm.

A study of 0.9.0 found that signatures were the whole difference from 0.8.0. This is its roofline for one node in that storm.

| Work | Cores |
|---|---:|
| The loop of 0.8.0 | 0.86 to 0.90 |
| The signatures, with the tables for new keys | 0.65 to 1.14 |
| What 0.9.0 asks of one thread | 1.5 to 2.0 |

## Where the signatures are checked

From level 7, an entry's bytes alone tell which of its commands are forged. So any thread of the replica's own node can find that out, and nobody vouches.

| Option | Verdict |
|---|---|
| On the loop | As in 0.9.0. The study's fifth of the storm gave rotations a p99 of 1.9 to 3.8 s |
| On other threads, and the replica waits for them | The study's prototype. It gave under 50 ms in four runs of six. On three cores it was up to ten times worse than 0.9.0, probably since each commit then needs one more thread to get a core |
| The same, but on the loop while the node is starved | Not built. It needs a threshold, and the signal for starvation compares a node with its peers, so nodes that are crowded alike never raise it |
| Threads of low priority | Not built. One that loses its core while it holds the verifier's lock would stop the fronts |
| **On other threads, and the replica checks whatever they have not finished** | Chosen, in `4f0cd226` |

A replica offers each such entry as it appends it, and takes the result if it is there when the entry is applied. The offer is a weak reference, so a thread skips an entry that has been applied or replaced. The worst case is the work of 0.9.0, and one round that is checked twice.

Not waiting deletes most of the prototype: its two lanes of jobs, the message that a job is done, and the deadline of a replica that waits. The simulator runs two thirds of the offers and drops the rest, with no draw of its own, so no seed's schedule has changed.

A node starts one thread, and another for each 32 KiB that waits, up to three. Leaders' entries go first. Entries of level 8 say in their first bytes that they have such signatures. At level 7 they do not, so a fleet gains this only with `finish-upgrade`.

## Why a vote is not logged as a seat

[An earlier entry](cheap-governance.md#what-is-left) named three steps that would make a proposal's vote cost what a decision's does. We took call graphs of five loops before building them: 6,442 samples of a tenth of the storm, on a busy machine.

| Work on the loops | Samples before | After all the changes here |
|---|---:|---:|
| Signatures | 1,847 | 4 |
| Decoding entries | 189 | 4 |
| Handing out the offers | | 39 |
| Applying commands | 383 | 303 |
| Prefetching for votes on proposals | 110 | 118 |
| The leader's preparing of requests | 179 | 155 |
| Turns | 69 | 61 |
| Building a proposal's view | 64 | 64 |
| Making rivals stale | 13 | 20 |
| The witness | 402 | 397 |
| Encoding and decoding forwarded replies | 401 | 361 |
| All | 6,442 | 4,043 |

The second build also has `e7f22118`, which gave lone requests and sheaves one path. The rows for signatures, decoding and offers are this work's alone.

| Step | The most that it could save, by our reading of that profile | Why it was not built |
|---|---|---|
| Log a seat | 2% | The entry would no longer hold the key and the message, so the check would need the state, and be back on the loop. If it held both, each replica would have to compare the seat with the key, which is the visit that a seat was to save |
| Carry the votes in sheaves | 2.5% | Rows take no turns, and turns are what lets a removal through a flood. A row that says `stale` or `executed` waits for the witnesses, so it would travel twice |
| Answer with a tally | 1%, and 6% more where votes are forwarded | The reply is documented to hold the proposal, so it needs a new field in the API and in three clients |

Forwarding is in this profile only because clients [go round a leader](crowding.md) whose machine is crowded. It would also be the usual case behind a load balancer that knows no leaders. There the tally is the step to build first.

**Our wrong guess** was that decoding and visiting epochs made a vote dear, as the earlier entry says. Decoding left the loop together with the signatures, and what remains is spread thinly.

## The smaller changes

| Change | Commit | Gain by itself |
|---|---|---|
| A vote on a proposal that neither waits nor accuses looks that up twice, where it did so seven times | `f003d3c9` | Applying commands fell from 383 samples to 303 |
| The leader remembers how much room a proposal needs. Each approval had read every seat of both epochs two or three times | `e4778013` | From 32 samples to 18 |
| The metrics look for alarms only among proposals with a delay. They had visited all at each tick | `70ba6844` | From 3 samples to none, and it was 0.5% of the loops in an overloaded run with twice the proposals |
| A new key's table waits until the verifier's lock is free, or until 128 wait | `83dce9ca` | **Not measured.** The new threads meet a new key in nearly every round, and each wait for that lock stops the fronts too. That is argued from the code: on a busy machine we could not see such waits |

## The client held up its own decisions

In five of twelve earlier runs, bystanders waited 1.8 to 3.9 s, probably for this reason. The nodes hold governance back so that decisions go on. But the client had one window of 16,384 requests for each shard, and sent governance first. The storm brings a shard 7,000 votes a second, so a backlog of under three seconds fills that window, and decisions then wait in the client.

Governance now has a window of its own (`8d10e6d0`). The generator carries both kinds through one client, as a service that signs for many committees would. We found this by reading, and a test shows that a vote is now sent past 5,000 proposals that a node holds.

## With no cores to spare

Three builds ran side by side, each with three nodes and a tenth of the storm, on cores that other builds kept at a load of about four each. All were far past their capacity, so this shows only which is worse. Each cell has seeds 1 to 3.

| Build | Loops' CPU, s | New threads', s | Rotations' p99, s | Worst second of opens, s | Executed of 750 |
|---|---|---|---|---|---|
| Before | 8.5; 8.9; 8.8 | | 8.9; 10.2; 8.1 | 7.1; 12.4; 1.8 | 729; 580; 750 |
| Signatures off the loop | 7.5; 8.4; 7.2 | 1.6; 1.7; 1.5 | 8.0; 8.6; 5.6 | 6.7; 9.2; 2.6 | 750; 692; 750 |
| All the changes, and `e7f22118` | 7.6; 7.6; 6.3 | 1.6; 1.7; 1.5 | 7.9; 7.0; 4.1 | 2.9; 1.3; 3.2 | 745; 750; 750 |

Four more pairs at half that storm, before and after the first change, gave rotations 0.38 and 0.34 s, 9.0 and 4.8, 10.0 and 4.5, and 7.2 and 5.4. So no pair of seven was worse for rotations.
Part of that is unfair to the older build: on a machine that is shared by thread, more threads get more of it. The sum of the CPU is between 0.1 s lower and 1.2 s higher, which we did not trace.

## On a quiet machine

These are two runs of `python measure/troubles.py BINARY rivals` at `29fa3df8`, which has the first change alone. The second ran under `perf`. Waits are in ms.

| | Calm | Bystanders' worst second | Rotations' p99 |
|---|---|---|---|
| The goal | | Three times calm | 250 |
| 0.9.0, on another day and with the storm at second 20 | | 200 to 3,900 | 4,700 to 6,800 |
| `29fa3df8` | 20; 18 | 137; 132 | 2,834; 1,991 |

**So the goal is missed.** The loop was 92 to 98% busy for six seconds, which is where 0.8.0 was. Its profile is flat: copies and waking other threads have 5% each, two loops over iterators 4.4 and 4.1%, and comparing bytes and allocating 3% each. `Epoch::seat_of`, `proposal_of` and `ShardState::cost` have 5.4% together.
We had hoped that the decoding's departure would leave room, and it did not. A loop this full turns a few percent into seconds, so the twentieth that seats, sheaves and a tally would save is worth more than it looked. Those estimates also come from a profile that forwarding and a busy machine had diluted.

## What is left

- The next cut is the leader's. It finds a vote's proposal by its id about eight times, to price, prepare and answer it, and each time through a hash table and a tree. A serial that travelled with the request would make that once. [It was tried](what-holds-a-storm-back.md), and gained little.
- In [three quiet pairs](the-figures-of-0100.md#against-090) with all of 0.10.0's changes, rotations took 1.5 to 2.7 s among rivals and 1.6 to 1.9 s among newcomers, against 4.1 to 7.0 s in 0.9.0. The goal is 250 ms. No quiet run has the smaller changes or the client's window by themselves, nor is there one of `waves.toml` or on three cores. We wrote `waves.toml` after the changes to the nodes, and tuned nothing for it.
- In those overloaded runs, reads still waited 3 to 7 s in their worst second. A quarter of them are forwarded, and we guess that those wait behind forwarded votes.
- The meter is still each front's, and not the node's. It matters only once the loops are full.
- An entry with a large enactment is [checked in pieces](../../crates/shard/src/state/prechecks.rs) on the loop, as before, and so are the votes that share it.
