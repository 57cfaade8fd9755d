# Checking R and F from outside

> Allowances come from what the check did, never from what the service says.

## The problem

The independent check knew one allowance: a shard that lost its disks may say `interrupted`. F makes that wrong in both directions. A plain
restart may now say it too, and after a rollback that nobody notices, an approved decision must read `open` again. A checker that simply
stops judging such a shard would pass a second outcome.

## What was chosen

**Allowances come from what the check did, never from what the service says.** Each is a line in the record: which shards, when the disks were
copied, and when the last node was killed. A reply is excused from an earlier one only if that one arrived after the copy and was sent before
the kill. Taking a new generation as the sign of a restart was the other option. It would let a service excuse itself, so the generation is a
rule of its own instead: it must change after a restart of most, and at no other time.

**The load tries for the second outcome.** Random votes almost never get one, since few items are open at the copy and nobody returns to them.
So each rollback lays items, ends them one way, and pushes them the other way on the old disks, with nobody signing both ways.

**R is checked with the shipped clients, through a proxy that replays bytes.** The check's own client records every attempt, so it can judge the
service, but not what a client reports. The proxy holds the connection on which the open appears, lets a rotation bar the retries, lifts the
bar, and then delivers all that was said, twice. That works for HTTP/2 as well, with no parsing.

**Every surface is drawn for each attempt,** and answers are translated to the HTTP form, so one set of rules covers all four. The gRPC messages come
from a node's reflection.

## What it found

| Binary | Faults | Result |
|---|---|---|
| `f81403a` | The proxy, and one rollback of a shard | The command line said `frozen` or `not_an_opener` of 2 opens that then ran. 56 replies gave a second outcome, and 17 denied an item |
| `fbca9cb` | All 43 | After a rollback with clocks set back a minute, the history's gaps ended at the copy, and left out 41 lost items. After a restore of the fleet, 39 acknowledged proposals were refused as `wrong_parent` in place of `interrupted` |
| `7f0de13` | 46 | Both were mended. No history was dropped in 150 s under a retention of 10 s, where `df3d40f` began within 25 s |

## Wrong guesses

- A rollback with no rotation was meant to go unnoticed. It never did: the load's withdrawals and expiries leave marks with the witnesses, so
  the shard found out each time and gave up its items. Only a count of how outcomes changed showed that no decision had ever reopened. The fault now
  stops those first, and 2 or 3 approved decisions reopen in each run.
- Every request could be submitted for an hour, so that it could be retried at the end. A shard keeps an item in memory for that long, so nothing
  reached the archive or the retention. Half now have three seconds.
- 648 early `past_retention` replies looked like lost history. All were for ids that had never been accepted, after most clocks had been a year ahead.
- Time locks had committees of their own, which only L judged, under three faults. So no rule of P1 to P5 had ever seen an epoch that executed by itself, or a
  guardian. Half the load's committees now have safeguards: in one run 1,219 waits ended in an execution and 559 in a veto.
- A fault at a cut-off leader's *executions* first held back only its outgoing frames, so that it would still hear the time. In 24 proposals it never logged one,
  since the followers' clocks come in their answers. Setting every time of day ahead leaves only the leader's own clock, and the first run then turned a veto into an execution.
  Its votes and opens needed only that the others stand still until the disks are copied, or the copies hold a later term. Before stable entries, those three faults broke R 4 times,
  F 149 times and L 52 times in one run.
- A run on an overloaded machine was nearly dismissed for its seven timeouts. One check in its 201,171 of the feed had also failed: an expiry had been told, and a later read of
  the feed lacked it. The window is one commit long, and fast links hide it. Delaying every frame by up to 60 ms showed it twice in a minute, and is now a fault.
- On separate machines, an expiry came 3 ms before its deadline. The nodes' clocks were 4 to 7 ms ahead of the check's throughout, as opens that were dated after
  their own replies showed. The check had assumed one clock. For a fleet that it did not start, it now allows the lead that those dates show.
- Timeouts on busy machines looked like a slow gRPC front, since the check's streamed calls took up to 5 s beside 35 ms over HTTP. A second process got its streamed answers in
  8 to 20 ms while the check's took 300 ms, so the queue is in the check's client. A shorter turn of Python's interpreter lock changed nothing. The limit of 45 s was left as it is.
- 702 replies said `interrupted` of requests for the live generation. Their clocks were 4 s ahead as it began, so those requests had been too late before then. The API had
  come to document that, and the check now allows it only under wrong clocks.
