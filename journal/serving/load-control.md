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

