# Y241: under a client of 0.10.0, overloaded nodes let decisions expire

> Open, and brought by this level's fixes. If a host steals time from overloaded nodes, 10 to 20% of the decisions that they accept from a Rust client of 0.10.0 expire. None did with today's client.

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

Today's nodes approved more in every such pair, up to four times as many. The last two rows show that Y233 is the nodes' doing.

**A wrong guess.** The two clean runs of `e6825039` made us blame `257ab07b`, the fix of [K80](k80-stolen-time-sheds-a-calm-load.md), alone. But a second model then ran that earlier build again. It let 5 and 23% expire with 70% stolen, and 3% with 30% stolen, while nodes of 0.10.0 beside it let none. Taking all of `257ab07b` out of today's nodes does not end the bug either.

**Cause.** Two rules in `crates/flow/src/opens.rs` each delay the first refusals, and either is enough:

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

So decisions expired in all 13 runs that kept either rule, and in 1 of the 15 that kept neither. The rest is inferred and was not traced: a node that refuses late takes more opens than it can finish, and the old client then [sends every write again](../../clients/copies-that-feed-a-stall.md), which lengthens the waits further. In all these runs, the overload and the theft began together on a fresh node.

**Cure.** None is known. A cap on what theft may excuse cannot be enough, since excusing nothing is not. Taking both rules out brings back the shedding of calm loads that they ended: without them and `STALL_S`, five of the twelve tests in `crates/flow/tests/overload.rs` fail, and with 30% stolen the nodes approve less than half as many. That file's model has no client that sends its votes again, so add one first. The Python and TypeScript clients were not tried. **Test.** None.
