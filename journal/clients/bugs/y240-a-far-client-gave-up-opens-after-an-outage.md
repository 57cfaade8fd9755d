# Y240: a far client gave up opens after an outage

> The cure of K79 took the regrowth of the client's own window for an overload, and its slow window then kept that up for 15 to 20 s. Fixed before any release.

**Found by** a tester, a model that did not write the code, in the cure of [K79](k79-opens-wait-in-the-client.md).

**How it showed.** A calm Rust client was 300 ms from three nodes, which lost their quorum for 5 s. Of 1,000 opens a second, it never opened 642 to 1,307 in three runs. In four other runs it lost 2,508 to 13,754, and finished as few as 15 decisions a second at an idle shard. `6d96dea4` lost none, and neither did a client within 150 ms.

**Causes.**

1. An outage narrows the client's window to 64, and it doubles once in a round trip. From afar that takes more than three periods, and every open that waited meanwhile counted against the shard.
2. Once opens were given up, their window fell to 4 and grew by an eighth in a round trip. From afar it took many seconds to reach the load, and each open that was given up meanwhile prolonged the shortfall. A real overload ended in the same way.

**Fix.** Opens that wait do not count in a period in which a window that was below its first size has grown by a quarter. Opens that a node sheds always count. And the slow window's divisor of 8 is itself divided by the ticks of the quickest open that the shard has answered. So it is as before within 40 ms, and gone from 160 ms on, where distance slows the window as much.

| Option | Verdict |
|---|---|
| Revert the slow window | The first cause alone loses hundreds of opens |
| Count only periods in which a node sheds | It misses K79's third cause, in which votes fill the window and no node sees an open |
| Count nothing while the window is below its first size | A slow shard would keep it there for long, and its callers would hear nothing |
| Divide by the latest round trip | An overload lengthens it, and would turn the slow window off when it is needed |

Only the fix was built. The first test passed without it, because its opens had no votes to take the window from them.

**Measured** with the tester's script, all at the same time and against the same nodes.

| Round trip, and opens a second | Client | Runs | Times that it gave up | Never opened |
|---|---|---:|---:|---:|
| 300 ms, 1,000 | Before | 1 | 5,089 | 663 |
| | After | 3 | 0 | 0 |
| 450 ms, 600 | Before | 1 | 8,495 | 614 |
| | After | 3 | 0 | 0 |

A near client in a real overload fares about as before. In five pairs, with the nodes on one core and 70% of their time stolen, it approved 60,362 to 69,405 decisions before, and 60,603 to 72,433 after. Of the accepted ones, 0, 0, 0, 1 and 992 expired before, and 0, 0, 3, 6 and 2,793 after. The tester had seen 1,868 before.

**Tests.** In [`backlog.rs`](../../../crates/client/src/dispatch/backlog.rs), `a_far_client_gives_up_no_open_while_its_own_window_regrows` and `a_far_client_stops_giving_up_opens_a_few_round_trips_after_an_overload`. Both fail without the fix.

**Cost.** An overload in which no node sheds is noticed later if it begins with a narrowed window, by as long as that window keeps growing. Far clients lose the slow window, and we did not measure them in an overload.

**Limits.** After a real overload, a far client still gives up opens for up to ten round trips. The quickest answer is never forgotten, so a client whose shard has moved far away keeps the slow window of a near one. That matters only after a real overload.
