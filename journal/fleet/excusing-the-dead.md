# Excusing a long-dead witness

> A ledger record takes a dead node out of every later majority and leaves the roster alone, so a power cut no longer waits for it. Two holes in our first rules were found by random seeds and by a second reader, and none by the model.

## The problem

After a power cut no witness is sure, so [a sweep waits for every node](sweep.md) that is not written off. A stress study of 0.9.0 killed one node of nine, let its shards replace it, and restarted the other eight. No shard served (V13). Among 3,000 nodes one is always dead, so every wide power cut needed a signed order, and the fleet gave no warning beforehand.

## The options

The first six rows are from a study with a small model of five nodes.

| Option | Verdict |
|---|---|
| Remove the node from the roster, by a standing permission | **Breaks P1,** shown on the shipped code. Two of nine are only cut off, and are removed in turn. An epoch passes on four of seven, and those four disks go back. Clients also verify each roster by its signed order |
| Record that an epoch is on 90% of the nodes, and then miss a few | Broken. The next epoch passes on a bare majority |
| Pass every record on a majority plus s, so that a sweep may miss any s | Safe, and the only option that covers machines which die in the cut itself. At 3,000 nodes and s = 30, rotations stop with 1,470 down in place of 1,500. Not built, since it slows every gate and needs a choice in the charter |
| An excuse, where the node counts towards its own return | Broken. The return passes on A, B and E, and A and B go back |
| An excuse that a sweep trusts wherever it finds it | Broken. An orphaned excuse is on one disk, and the next ballot's epoch passes on A, B and E |
| **An excuse that begins and ends without the node, and counts once it is witnessed** | Chosen. The study's model was safe in 184,204 states, and in 1,042,894 with two ballots |
| Each shard's leader looks for the dead itself | Rejected. With 600 leaders and 3,000 nodes that is 40 messages a second for each node, by arithmetic. One survey by the fleet committee's leader does for all |
| A new, lighter wave in place of the survey | Rejected. The survey exists, says whom each node still hears, and shows whether most nodes hold the same orders. It runs three times a minute, and not at all while every node holds a replica |
| Keep the set in each shard's state | Not needed. The leader compares with its own witness's copy, so no checkpoint or salvage changes |

## What the study's design lacked

Its model had no write-offs, moves, changes of roster or timelines, and its ballots rose by fiat. Each of those needed a rule.

| Meeting | What went wrong | Rule | Found by |
|---|---|---|---|
| Write-offs | Of five nodes, E is excused and returns, and A and B are written off. C, D and E are a majority that can never pass a record, not even E's return | Each written-off node lets one excused node count. It is one of the lost minority, so an intact holder remains | Paper |
| Shrinking | A roster in which most nodes are excused cannot pass the record that names it | A change of roster ends every excuse, and shards record them again | Paper |
| Growth | The change of roster passes in the new roster with E. Most of the old roster goes back, which is a minority of the new. The sweep finds the old excuse, and skips E in both | A sweep does without nobody while it knows a newer roster than its ledger's | A second reader |
| Ballots | A sweep wins round 16 on three nodes and two excused ones, which store its records. The three go back, and the next sweep also draws round 16, with a lower tiebreak. It reports seven records, and the excused return and outrank them | Promises do without the excused, as acknowledgements do | Seed 67 of the witnesses' random fleets |
| Moves | A record also passes on most of its shard's replicas, for promise D, and a sweep must hear those | A sweep never does without a replica of its own shard. So a move to an excused node needs no rule, though the study had asked for one | Paper |
| Timelines | All other disks go back while E runs on, cut off and sure, with a higher ballot. Its return stopped the live nodes | An excused node loses every conflict, and shows its ledgers before it is taken back | The study, and a script |
| Orders | An order that is stored on a bare majority with E could be missed by a sweep | It is confirmed only by the gate's count, and no node is excused until most others hold the same orders | The review of the design |
| Two excuses at the gate | The gate does without both sets, and five at once shut it for good | One passes at a time, and takes nodes back before it adds any | Seed 18, whose mock shard had no such rule |

Our own model missed the third and fourth rows for the reason that [an earlier one](sweep.md#the-problem) failed: we had copied its assumptions from the design. It bounded the losses in both rosters for ever, and gave each sweep the next ballot. It now draws ballots from the promises that a sweep hears, and finds the fourth in 45,432 states. The third has a schedule on the real witnesses instead.
Our proof spoke of records alone. A ballot is also something that a later sweep must find.

## The cap

A node that is back does not count until it is taken back, and that takes a majority without it. So the excused are capped at the roster, less a majority, less the largest zone. That is 1 of 9, 49 of 300 and 499 of 3,000 in three zones, and none of five, six or seven.
Below three zones we considered reserving a third of the fleet, as if it had three. That would excuse none below nine nodes, for the sake of a promise that such a fleet does not have. So it excuses half of what it could lose.

## Figures

These are from a test build on a busy machine.

| Case | 0.9.0 | Now |
|---|---|---|
| Nine processes, one long dead, and the other eight are killed and started | No shard serves until an order | Every shard serves after 1.2, 1.2 and 1.3 s |
| From the death to the excuse, with `heal_after` at 3 s | | 10.5 to 11.7 s |
| 300 simulated nodes with ten dead, one of them a replica | The same | Every shard serves |

## What checks it

| Check | Result |
|---|---|
| `excuse_model.rs`, with write-offs, a growth, a shrinking and two ballots | Safe in 574,000 states, in 1,073,680 with three records, and in 6,531,505 with two records under two ballots. Each of its seven rules is needed |
| The witnesses' random fleets, which excuse any nodes among all their other faults | 700 of 700 seeds pass |
| The simulator, on 300 seeds whose fleet can excuse a node soon | All pass, once the plot switched off a removed node that had brought the abandoned time back in one. 48 end in a power cut without an excused node, and 10 in a timeline that abandons one |

| The rule that is taken out | Random seeds find it | A schedule does |
|---|---|---|
| The gate does without the excused | The witnesses' seed 3, and 10 of 120 in the simulator | Yes |
| So does the return | The witnesses' seed 5 | Yes |
| So do promises | The witnesses' seed 67 | Yes |
| Only a witnessed excuse counts | The witnesses' seed 4 | Yes |
| An excused node loses a conflict | 5 of 120 in the simulator | Yes |
| Nobody is excused beside a newer roster | None of 300, since they never lose most of an old roster | Yes |
| A replica is always heard | We have none that could, since the witnesses' mock shard has no voters' gate | Yes |

A witness keeps only the last witnessed excuse in memory. Otherwise a rolling reboot of 3,000 slow machines could leave 6,000 of them in each shard's directory.

## What is left

- A machine that dies in the power cut, or in the minutes before it, still needs an order. [One command](one-command-to-recover.md) drafts it.
- The wait before an excuse begins again when the fleet committee's shard changes its leader.
- A survey can find the orders well stored, a later order can then be confirmed with E, and the excuse can pass after that. The order is then on a bare majority with E until the next round of gossip. A sweep that ends on a sure majority has always had that window.
