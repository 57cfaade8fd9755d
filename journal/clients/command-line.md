# The command line: believe the server only about what is pending

> It recomputes what it signs, and believes the server only about what is pending.

## The problem

A signer who is shown one thing and signs another has lost, however sound the service is. So the command line must
recompute what it signs, and tie it to a committee that the signer already knows. It must also stay quick on a chain of
10,000 epochs, work for a key that never goes online, and work on the day when the fleet committee's own shard is gone.

## One value for everything that is signed

Founding, opening, proposing, two kinds of vote and three kinds of order could each have had an online and an offline
path. They share one: a `Signable` holds the parts and never the bytes, and the review, the signed message and the
request are all derived from it. `--out` writes that value to a file half way. An open or proposal takes its author
from whoever signs it, so preparing one needs no key at all.

**A file needs only the genesis.** The first thought was that an offline machine would need the chain, to know that the
epoch in a file is real. It does not: each message covers the hash of what was shown, so a signature over a false epoch
is useless for the true one. The same argument rescued write-offs. After a power cut the fleet committee may be
unreadable, so the fleet status carries the epoch that orders must name, and it is checked like a file.

## Pins

| Option | `committee show` at 10,000 epochs | Why not |
|---|---:|---|
| Verify the whole chain each time | 548 ms | Grows for ever, and cannot see a rewind |
| Trust a node's receipt for the live epoch | not built | One node could make up a committee |
| **Keep the last verified epoch** | **22 ms** | Chosen |

The pin is read before the request is sent. Whatever was pinned by then had been reported, so an older answer is a
rewind and never a race. A past epoch is tied to the pin by parent hashes alone. That fetches every link in between
(292 ms back to epoch 1), which seemed better than storing every hash, since open decisions are nearly always recent.

## The worst gap was in the node

The guess was that signature checks in the client would dominate a long chain. They did not: fetching the chain with
no signature checked took 1.74 s, of which the client used 0.09 s. Each link of a page was found by its own walk of the
witness's skip list, and each step decoded and hashed a whole epoch. One page held a leader's core thread for about
100 ms, which is twice the latency goal of every other shard on that node.

| Nodes' CPU, median of 3, on one data set | `committee history` | `decision list --all` |
|---|---:|---:|
| At first | 1,723 ms | 2,025 ms |
| The walk decodes only headers | 699 ms | 937 ms |
| And a page reads its links in runs (`c5ae0f6`) | 180 ms | 374 ms |

The machine was shared, at a load above 100 on 32 cores, so CPU time is given. What is slowest now is `audit export`,
which asks for one certificate at a time. Nodes ration those reads on purpose.

## The signer keeps no state

A saved cursor was the obvious way to resume. It needs a file that is durable in step with the votes, and a fallback
for an expired cursor. That fallback is to list the inbox, and the inbox already holds exactly what the key has yet to
vote on, so the fallback became the whole design. The price is that a policy may be asked twice about a decision on
which it abstained. At first `--jobs` bounded round trips as well as policy programs, and a backlog of 4,000 took 19.8 s.
Bounding only the programs and the key took it to 3.7 s, on a machine that was also about half as busy.

## What testing found

- **The status gave dangerous advice.** It listed every node that any replica was waiting for, and said to write them
  off. In 1 of about 40 runs of the power-cut test, a replica that had just started named three live peers. Only nodes
  that are down get that advice now.
- **Vectors that proved less than they seemed to.** The Python verifier still passed them all with its ancestry checks
  removed, because a bad signature gave each case away first. The cases added are signed in full.
- **Pages are tests.** The guide and the runbook are transcripts whose ids are bound to real ones as they run, so they
  need no `jq` and their output cannot drift.

## Allocator

With mimalloc's default of transparent huge pages, an idle node of five held 38 to 40 MiB, past the 30 MiB that 3,000
nodes on one machine allow. With `no_thp` it holds 19 MiB, 4 of them private. What that costs at the peak was not measured.
