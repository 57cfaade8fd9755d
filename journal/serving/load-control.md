# One home for load control, and a meter on governance

> A storm waits for the time that decisions leave, and each older rule was switched off in turn.

## The problem

In `rivals.toml`, 1,500 committees a second each get five rival proposals, beside half the peak. Bystanders' opens waited 16 s, against a calm 17 ms, and tens of thousands were refused or expired.
Tracing showed four causes. Governance was admitted ahead of everything. The node's only answer to a full loop was to refuse opens, which had not filled it. The pacer then learned its rate from its own refusals.
And `busy` put each refused open [in doubt](slow-is-not-dead.md#a-code-for-what-was-never-admitted).

The rules lay in five files of two crates, and the simulator ran none of the server's. They are now the crate `flow`, which has no I/O. The simulator puts it in front of a crowded node, behind a queue with a cost for each request.
That model has one queue, so it checks the rules' logic and the clients' handling of `not_admitted`, and says nothing of speed.

## What to hold back

| Option | Result |
|---|---|
| Hold proposals, at a price that grows with the delay. It was a prototype, with five smaller changes | Votes waited 240 to 350 ms, but opens still 6 to 16 s, and some proposals expired |
| A narrowing window at each leader | Rotations waited 12 s, and opens 5 |
| A window of 256 in the client, votes first | Opens waited 136 ms, but it works only while the storm comes from few clients |
| **Meter proposals and their votes at the front, before their signatures are checked, with votes first** | Chosen |

**The wrong guess** was that a proposal is the load. Its votes come up to 3 s later, so by the time that the delay shows, seconds' worth are committed to. Only the votes act at once, so only a meter on them can close the loop.
We had thought that this breaks "finish what has begun". It does so only for governance, and votes still go before new proposals.

The meter has no memory: its rate is 256,000 votes a second, halved for each 2 ms of delay, and at least 2,000.

## Measured

Five nodes and the generator shared a quiet 32-core machine without IFMA (`measure/troubles.py`). The switches are in `87dddb0a`. Each row is one run, with one change. *Bystanders* is the worst second's p99 of opens, outcomes and reads,
and calm was 16 to 18 ms. About 125 decisions expire in any run, since some members are absent.

| `rivals.toml` | Bystanders, ms | Proposals' p99 | Rotations' p99 | Executed | Opens refused | Expired |
|---|---:|---:|---:|---:|---:|---:|
| No meter | 16,187 | 6,226 | 5,636 | 7,500 | 33,484 | 47,421 |
| **Halved at each 2 ms** | 268 | 6,193 | 1,065 | 7,500 | 0 | 125 |
| At each 1 ms | 158 | 8,290 | 1,343 | 7,411 | 0 | 152 |
| At each 4 ms | 1,786 | 5,243 | 1,032 | 7,500 | 0 | 165 |
| Proposals do not wait behind votes | 251 | 4,424 | 4,293 | 7,500 | 0 | 140 |

`newcomers.toml` was written after the design, with new keys and overlapping storms. Without the meter its bystanders waited 16,450 ms and 48,677 opens were refused. With it they waited 1,434 ms, and none was.

These are single runs of `d6d3926b`, on another such machine. It also has smaller slices of governance, lacks the rule on late opens, and has other changes to the data path, so no difference can be credited to one.

| Workload | Calm | Bystanders, ms | Proposals' p99 | Rotations' p99 | Executed | Opens refused |
|---|---:|---:|---:|---:|---:|---:|
| `rivals.toml`, while its host withheld CPU | 35 | 241 | 7,373 | 2,146 | 7,389 | 60 |
| `rivals.toml` | 18 | 225 | 6,160 | 1,270 | 7,500 | 56 |
| `newcomers.toml` | 18 | 1,163 | 4,653 | 2,376 | 5,320 | 334 |

The aims were three times calm for bystanders, 500 ms for governance, and nothing refused. **None is met.** Why some opens were refused in these runs, and none in the earlier ones, was not traced.

## Each older rule, switched off

Five nodes on five cores were offered 110,000 decisions a second, which is over three times what they carry. Each cell is one run's decisions a second, from the third second of the overload on.
Two runs with all rules differ by a twelfth, so that is the least noise.

| Switched off | Clients retry | Clients drop a shed open | Verdict |
|---|---|---|---|
| Nothing | 30,490; 27,956 | 28,825 | |
| No opens while commits are slow (`is_swamped`) | 26,039 | 26,378 | Kept. We had expected pacing to replace it, but both runs lost a tenth, and votes waited longer |
| No votes once signatures wait 400 ms | 22,780 | 29,535 | Kept. It was worse once in rate, and once in the p99 of votes: 2,540 ms against 1,622 |
| A paced node turns away opens that are past their submit-by time | 26,634 | | **Deleted.** The rate was about the same, and a third fewer decisions expired. Clients already send such opens last |
| Clients' detours and relief | 29,044 | | Kept. The p99 of votes was 3,211 ms against about 1,000, and [small machines](../speed/crowding.md) need them |
| Handing a light shard to a node with room | 26,778 | | Kept. Beside a starved node, four seconds were near or over 1 s without it, and one with it |
| Doubling the beat on a crowded machine | 28,055 | | No gain here. Kept for what it gained on small machines, which was not measured again |
| *Added:* the pacer remembers the rate before the trouble | 21,241 | | Not taken. With the meter, a storm no longer starts the pacer |

Pacing itself, the clients' gaps and the spacing of syncs have switches in that commit, and were not run. An earlier run without pacing let 175,000 decisions expire.
So there are not fewer rules than before: one went, and the meter came.

## Making governance cheaper

We had expected signatures on the loop to be the cost. A profile of 0.7.0 in a storm alone, on a crowded machine with IFMA, says otherwise. These are shares of all samples of that kind of thread.

| Loops | Share | Fronts | Share |
|---|---:|---|---:|
| Applying commands, with their signatures | 16% | Signatures | 32% |
| Signatures, of which new keys' tables are nearly half | 10% | Checking that a proposal's keys are sound | 11% |
| Decoding peers' frames | 8% | Encoding replies, each with the whole proposal | 10% |

So moving the signatures off the loop can gain a tenth of it, and was not built. Rivals share all but a key or two, so a batch now checks only the keys that its last sound proposal lacks. That was not timed by itself.
The storm still needs about twice the time that is left for it, and so proposals wait for seconds. The next things to try are a reply that holds only the tally, and applying on another thread.
