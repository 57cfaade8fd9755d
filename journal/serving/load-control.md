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

## Switched off again, once governance was cheaper

The switches are in "Add switches for paired runs of load control's rules". Each figure is one run on the quiet machine, and like places in a row share a seed.

| Rule | Judged by | With it | Without | Verdict |
|---|---|---|---|---|
| Proposals wait behind votes, for up to 3 s | `rivals.toml`: proposals' p99, and bystanders | 1,942 and 207; 1,098 and 95 | 54 and 58; 287 and 105 | **Deleted** |
| Governance that waits takes no room from opens | It was off in the same runs | | | Kept. No backlog came near its limit, so they say nothing of it |
| The pacer steps back at a short backlog | Decisions a second at 90,000 offered: twice retrying, once dropping | 19,231; 22,046; 26,567 | 19,323; 24,466; 27,869 | **Deleted** |
| A paced node is swamped at 20 ms, not 35 | It was off in the same runs | | | Kept. The fluid model passes without either of the two, and fails without both |
| An open minds its credential's delay on other fronts | The same | | | Kept. Those nodes had too few cores for two fronts |
| A starved node forwards only 256 requests | The worst second beside it, ms | 221 | 319 | Kept |
| *Added:* a starved front sends away what has waited 15 ms | The same | 221 | 346 | Kept |
| The meter halves at each 2 ms, not 1 | Proposals' p99, and bystanders, while proposals still waited behind votes | 1,942 and 207 | 3,097 and 72 | Kept. It trades one for the other |

**In those two pairs, putting votes first was the largest wait that was left.** [Later runs](../speed/cheap-governance.md#measured) without it were slower again. Once one proposal of a connection was deferred, all its later ones were. We think that they then left in a bunch, whose votes made the next backlog; that was not traced.
Where a storm is far too large for the machine, the price is in the first table: rotations then wait as long as proposals.

In all, three rules have gone since the meter came, and those for a starved node have come. So there are hardly fewer than in 0.7.0.

## Three times too much

Two clusters ran side by side, each with five cores for its nodes and eleven for its generator. Rates are from the seventh second of the load to the 25th.

| Offered | Clients | Carried | Votes' p99, ms |
|---|---|---:|---:|
| 27,000 | Drop a shed open | 26,682 | 99 |
| 31,000 | The same | 28,744 | 336 |
| 90,000 | The same | 26,567; 27,869 | 2,933; 2,523 |
| 90,000 | Retry | 19,231 to 24,466, in four runs | 2,458 to 6,980 |

So with clients that drop, it keeps 92 to 97% of its best rate. **With clients that retry it keeps 67 to 85%, and misses the aim of 90.** Those runs ended with 400,000 to 900,000 opens unanswered, and in the two lowest the generator lagged by 29 and 126 ms.
Alone on the machine, one shorter run at 110,000 carried 27,279. One run of `a61b3f2b` at 90,000 carried 29,865, against 26,640 when offered 28,000, but its votes waited 4.4 s and 57,000 decisions expired.
Single seconds swing from 7,000 to 53,000: each of the pacer's first climbs overshoots for the seconds that votes take to follow.

## Under a small budget of memory

No kernel's cap was to be had, so we read each node's high-water mark in its place. Five nodes with `memory_mib = 256` carried 1,000 decisions a second beside all 17 of the bench's abuses at once (`--abuser --memory-mib 256`).
On the quiet machine, in one run of 20 s, they peaked at 249 to 265 MiB, and no bystander waited over 101 ms. At a load of over 100 they peaked at 281 MiB, and an open waited 4 s. A cap would also count the page cache and sockets, which this does not.

## Making governance cheaper

We had expected signatures on the loop to be the cost. A profile of 0.7.0 in a storm alone, on a crowded machine with IFMA, says otherwise. These are shares of all samples of that kind of thread.

| Loops | Share | Fronts | Share |
|---|---:|---|---:|
| Applying commands, with their signatures | 16% | Signatures | 32% |
| Signatures, of which new keys' tables are nearly half | 10% | Checking that a proposal's keys are sound | 11% |
| Decoding peers' frames | 8% | Encoding replies, each with the whole proposal | 10% |

So moving the signatures off the loop can gain a tenth of it, and was not built. Rivals share all but a key or two, so a batch now checks only the keys that its last sound proposal lacks. That was not timed by itself.
That conclusion was wrong for a machine without IFMA: see [Making governance cheap](../speed/cheap-governance.md).

## A meter for crowded machines, taken out

Slow commits count as a backlog only while the loop runs for half its time, which it never does on a crowded machine. "Meter a storm by slow commits on a crowded machine too" also counted them, for governance alone, whenever the loop never slept.
We ran a tenth of the rivals' storm beside 500 decisions a second, at a load of about 100, in three pairs. The p99 of reads was 7.4, 8.5 and 5.7 s without it, and 11.6, 26.6 and 0.5 with it. The machine was far less busy in that last run.
That is no gain, so it was reverted. The meter's least rate, over ten fronts, is about all that such a storm asks for.

## Retrying clients, alone on the machine

The runs that kept 67 to 85% had shared the machine with a second cluster. These had it alone, with five cores for the nodes and 90,000 decisions a second offered. Offered 32,000, `f8557b0a` carried 29,842, which we take as its best rate.

| Build and clients | Carried | Share of the best | Opens refused each second | Elections | Votes' p99, ms |
|---|---:|---:|---:|---:|---:|
| An earlier sitting; they drop | 28,950 | 97% | 62,649 | 0 | 897 |
| They retry | 29,544 | 99% | 29,609 | 1 | 1,425 |
| And a refused open keeps its place in the window for 20 ms | 28,598 | 96% | 26,875 | 3 | 2,130 |
| And the least window is 64 opens, not 4 | 31,085 | 104% | 73,019 | 0 | 1,475 |
| `f8557b0a`; they retry, seed 1 | 24,578 | **82%** | | 18 | 4,948 |
| Seed 2 | 31,920 | 107% | | 7 | 1,212 |
| Seed 3 | 26,539 | **89%** | | 13 | 4,555 |

We had guessed that nodes spend their time refusing retries. That was wrong: retrying clients are refused half as often. Neither change to the window beat the noise. Their code is in "Add switches for paired runs of the beat, handovers and the opens' window".

The two runs that missed 90% had the most elections. We suspect handovers for lack of CPU, which gain nothing among nodes that share their cores, but they could as well be an effect. [Later runs](pacer-floor.md) point to the pacer instead.
With retries, 57,000 to 95,000 decisions also expired in each run, against about 240 without.
