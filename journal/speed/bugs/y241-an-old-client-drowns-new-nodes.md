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

**Cause.** It is not traced, but it came after `e6825039`, and needs stolen time. Our guess is that the fix of [K80](k80-stolen-time-sheds-a-calm-load.md) lets waits grow past the old client's patience. That client then [sends every write again](../../clients/copies-that-feed-a-stall.md), which lengthens the waits further.

**Cure.** None was tried. First run it with nothing taken off the waits for theft. The Python and TypeScript clients were not tried. **Test.** None.
