# Y241: under a client of 0.10.0, overloaded nodes let decisions expire

> If a host stole time from overloaded nodes, 10 to 20% of the decisions that they accepted from a Rust client of 0.10.0 expired. The overload lay in the client, behind its window, and the nodes now take a full window for a long wait. That ended the expiries in four real runs of five.

**Found by** a model that crossed the builds on real processes, to tell the client's part of [Y233](y233-votes-wait-longer-in-an-overload.md) from the nodes'.

**To reproduce it.** Pin three nodes with one shard to one core, and stop them all for a part of every 100 ms. Run the bench of 0.10.0 with `--shed` for 16 s, on eight committees of nine members, whose decisions live for 10 s. The machine's load was 70 to 100. No run had a violation.

| Stolen, and offered a second | Client | Nodes | Runs | Expired, of those accepted | A vote's p99, s |
|---|---|---|---:|---:|---:|
| 70%, 12,000 | 0.10.0 | Today's | 5 | 12 to 20% | 8.1 to 11.7 |
| | 0.10.0 | 0.10.0 | 2 | 0 | 1.6 and 2.3 |
| | Today's | Today's | 2 | 0 | 2.2 and 2.3 |
| | Today's | 0.10.0 | 1 | 0 | 1.1 |
| 30%, 16,000 | 0.10.0 | Today's | 2 | 10 and 12% | 6.4 and 10.1 |
| | 0.10.0 | 0.10.0 | 1 | 0 | 0.4 |
| | 0.10.0 | `e6825039` | 2 | 0 | 1.4 and 3.2 |
| | Today's | Today's | 1 | 0 | 4.0 |
| None, 24,000 | 0.10.0 | Today's | 1 | 0 | 0.7 |
| | 0.10.0 | 0.10.0 | 1 | 0 | 0.3 |

*Today's* means before the fix. Those nodes approved more in every such pair, up to four times as many. The last two rows show that Y233 is the nodes' doing.

**A wrong guess.** The two clean runs of `e6825039` made us blame `257ab07b`, the fix of [K80](k80-stolen-time-sheds-a-calm-load.md), alone. But a second model then ran that earlier build again. It let 5 and 23% expire with 70% stolen, and 3% with 30% stolen, while nodes of 0.10.0 beside it let none. Taking all of `257ab07b` out of today's nodes does not end the bug either.

**The rules that brought it.** Two rules in `crates/flow/src/opens.rs` each delay the first refusals, and either is enough:

- **Standing**, from `5a35b1d3`. The ceiling refuses only once the node has been full without a break for `STANDING_S`, which is up to 0.3 s. In 0.10.0 it refused at once.
- **Theft**, from `257ab07b`. Stolen time is taken off each wait, which is 0.7 s for a calm node that loses 70%.

We took the rules out with temporary switches in one debug build, and ran four variants at a time under the client of 0.10.0. The machine's load was about 80. No run had a violation.

| Stolen | Taken out | Runs | Expired, of those accepted | A vote's p99, s | Approved, thousands |
|---|---|---:|---:|---:|---:|
| 70% | Nothing | 2 | 0.5 and 27% | 4.6 and 24.9 | 54 and 78 |
| | All of `257ab07b` | 2 | 10 and 16% | 9.1 and 10.7 | 44 and 74 |
| | That, and the learnt slowness, `STALL_S` or the sparing of modest connections | 3 | 6 to 10% | 6.8 to 11.9 | 37 to 77 |
| | Standing | 1 | 16% | 10.7 | 63 |
| | Standing, and other rules but not theft | 2 | 4 and 6% | 7.2 and 13.9 | 49 and 76 |
| | Standing, `STALL_S`, and theft only once overloaded | 1 | 19% | 12.0 | 50 |
| | Standing and theft | 2 | 0 and 5% | 4.2 and 8.1 | 45 and 64 |
| | Standing, theft and `STALL_S` | 2 | 0 | 1.2 and 3.3 | 36 and 43 |
| | Standing and all of `257ab07b`, alone or with other rules | 9 | 0 | 1.6 to 6.8 | 31 to 57 |
| 30% | Nothing | 1 | 6% | 5.9 | 152 |
| | All of `257ab07b` | 1 | 5% | 5.6 | 146 |
| | Standing, `STALL_S`, and theft or all of `257ab07b` | 2 | 0 | 0.6 and 1.0 | 52 and 66 |

So decisions expired in all 13 runs that kept either rule, and in 1 of the 15 that kept neither.

**A second wrong guess.** We inferred that the nodes refused late, and that the old client's [copies](../../clients/copies-that-feed-a-stall.md) then lengthened the waits. But one run let 4% expire with no retry at all.

**Cause.** A trace of each queue, five times a second, showed that the nodes refused no live open at all.

1. The client sends at most 16,384 requests of a shard. So the node's waits were 70 to 300 ms, which theft excused, and the rest of the backlog lay in the client.
2. That window arrives in one burst and is answered in one. Each burst begins at an empty queue, so no backlog ever stood.
3. While votes filled the window, no open came, and the debt faded. Once the votes had drained, 12,000 to 20,000 opens came within half a second, and all were taken. They had waited for seconds, and their votes needed six more.
4. The client moves its writes from a crowded node to another, so those opens often reached a node that had seen none before.

**Fix.** A queue is full and overloaded once one connection has had half of that window unanswered for 0.5 s, with no gap of 0.7 s. The node must also have had a wait of 30 ms in the last two seconds, with no theft taken off, since distance alone fills a window too. Governance that waits its turn does not count. A node with no ceiling then takes its present debt for one, or 2,000 if that is more. Both earlier rules stay.

[`windows.rs`](../../../crates/flow/tests/windows.rs) models such a client. It needs no copies to show the bug. These are its figures for a node that carries 3,000 decisions a second while 70% of its time is stolen, at 1.7 and 4 times that load.

| Rule | Capacity used, % | Late votes, % | Longest wait after the first 10 s, s |
|---|---:|---:|---:|
| Before | 101 and 110 | 17 and 6 | 6.1 and 6.5 |
| That of 0.10.0, which also sheds a calm surge | 5 and 6 | 0 | 0.1 |
| Only batches of votes count, for 1 s | 106 and 110 | 0 | 2.3 and 3.5 |
| Only those, for 0.5 s | 104 and 99 | 0 | 2.1 and 2.4 |
| Batches of opens count too, which is the fix | 98 and 105 | 0 | 1.4 and 1.9 |

The model is too hard on 0.10.0, whose real nodes finish about as many decisions as ours. Three designs lost:

- To ask for the long wait in the same batch as the full window. A node often reads a whole window before any of it has waited, and 50% expired in one real run.
- To shut the door while the window is full. It used up to a tenth less of the model's capacity, and waits were longer at the higher rates.
- To count only votes. When the model's client moves from node to node, 6% of its votes are still late.

**Measured** with debug builds, three fleets at a time, each on one core. The machine's load was 120 to 190. Each cell has one figure for each run, and no run had a violation.

| Stolen, and offered a second | Client | Nodes | Expired, % | A vote's p99, s | Approved, thousands |
|---|---|---|---:|---:|---:|
| 70%, 12,000 | 0.10.0 | Before | 2.3, 6.3, 21.7, 8.3 | 4.0, 5.5, 27.8, 11.9 | 81, 60, 64, 118 |
| | | After | 0, 3.7, 0, 0 | 4.4, 19.3, 1.3, 1.6 | 59, 35, 72, 87 |
| | | 0.10.0 | 0, 0, 0 | 1.5, 2.2, 0.9 | 34, 48, 80 |
| 30%, 16,000 | 0.10.0 | Before | 45.9 | 11.4 | 91 |
| | | After | 0 | 2.1 | 126 |
| | | 0.10.0 | 0 | 0.8 | 174 |
| 70%, 12,000 | Today's | Before | 0 | 1.6 | 57 |
| | | After | 0 | 1.6 | 49 |
| | | 0.10.0 | 0 | 1.2 | 57 |
| None, 24,000 | Today's | Before | 86 | 37.7 | 42 |
| | | After | 0.2 | 5.3 | 118 |
| | | 0.10.0 | 68 | 10.8 | 73 |

The generators lagged by over a second in the second run of the first two rows, in the fourth and fifth rows, and by 3 to 8 s in the last three, so those say little of the nodes alone. In five earlier runs beside trial rules, the old rule let 1 to 33% expire, and in four, nodes of 0.10.0 let 0 to 7%.

Two calm loads, of 1,500 a second with 70% stolen and 4,000 with 30%, lost nothing before or after. Nodes of 0.10.0 refused 192 opens of the second.

**What is left.** One run of five still let 3.7% expire. Its requests also met timeouts and a shard with no leader, and it was not traced. Votes [still wait longer](y233-votes-wait-longer-in-an-overload.md) than under 0.10.0.

**Tests.** `an_overload_that_lies_in_the_client_is_seen_though_theft_explains_every_wait`, `no_vote_is_late_although_the_client_moves_from_node_to_node` and `a_surge_that_the_node_carries_is_taken_whole_from_such_a_client` in `windows.rs`. The first two fail without the fix. The tests of [K80](k80-stolen-time-sheds-a-calm-load.md) are unchanged.

**Cost.** The model's fastest node uses 84% of its capacity in an overload with 30% stolen, and not all. Real nodes approved from 42% fewer to 38% more under theft, in single runs. By calculation, three calm loads can now be metered for a few seconds, if their node also has long waits: a batch of far more than 8,192 opens, a connection whose requests for one dead shard reach that number, and one that sends 55,000 requests a second over a round trip of 150 ms. The second proved worse than that, and is [Y386](y386-a-dead-shard-passes-for-an-overload.md). No message is added, and a fleet's size plays no part.
