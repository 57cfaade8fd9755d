# K79: past the capacity, opens waited in the client until they were worthless

> The Rust client kept opens behind all votes until its deadline. It now gives them up within a second, once a shard has fallen behind for 1.5 s. One hot committee still lets too many expire.

**Found by** a tester, a model that did not write the code. At twice the peak on 3,000 nodes, requests waited 48 s, and 77,815 accepted decisions expired ([Z83](../../speed/bugs/z83-three-thousand-nodes-carry-less.md)).

**How it showed here.** Five nodes of `e6825039` shared one core at a low priority, and were offered more than they carry for 15 s. Opens waited up to 29 s, and 9% of the accepted decisions expired.

**Causes.**

1. An open that was shed, or found its window full of votes, stayed in the client, behind every newer one. Once it was late it went last, and nodes take only 50 late opens a second while they are full. The caller heard nothing until its deadline, which the bench sets to two minutes.
2. An open that had waited for most of its life could still be accepted, by a node that had refused nothing, and then expired. We infer this from the expiries that went with the waits.
3. While votes fill a client's window, no node sees an open, so its ceiling lapses. A trace showed one client then send 2,900 opens in one go. Their votes queued for 4 s and more, by which time most of those decisions had ended. The leader answered many of those votes `busy`, again and again, so some waited 20 s.

**Fix.** For each shard, the client compares the opens that it is offered with those that are answered, in periods of 500 ms (`dispatch/shortfall.rs`). After three periods in a row in which the shard answered, and yet opens were held back and fell behind, it gives up any that a node sheds or that has waited for a period. That lasts until a period in which it gives up none.
The caller hears `not_admitted`, or `busy` if a copy is in doubt, so R holds. Meanwhile the opens' window closes whenever votes fill the shard's, and opens again at an eighth of the usual pace. [Y240](y240-a-far-client-gave-up-opens-after-an-outage.md) mended both rules for far clients.

| Option | Verdict |
|---|---|
| Give up any open after a second or two | It would fail most of a large batch, and the backlog of every outage |
| Oldest first, and refuse newcomers while the oldest is old | Opens that nodes refuse for their brief life would block the line |
| Require that a node has shed opens, as the attack on paper proposed | That misses the third cause. Its other cases, a burst, a slow link and a paused client, have a backlog that shrinks, or are counted in ticks |
| Pace opens at their recent average | A second loop of control beside the nodes' own. Not built |

The bench sends an open that was given up again, during the first fifth of its life. So its longest waits are about 3 s, of which the client's own part is one. At first it dropped them at once, and a test that needs all its opens then failed on a starved machine.

**Measured.** Each pair ran at the same time on cores of its own, in a machine whose load was 100 to 700. So the capacity differs between pairs, and within one. Each figure is one run. *Expired* is the share of accepted decisions, and about 0.03% expire in a calm peak.

| Load, and decisions offered a second | Client | Approved | Expired | Worst second's p99 of opens, s | Of votes, s |
|---|---|---:|---:|---:|---:|
| The peak's mix, 5,000 | Before | 52,272 | 9.1% | 28.6 | 18.0 |
| | Giving up, and the bench drops at once | 61,358 | 0.03% | 3.3 | 2.5 |
| The same, 7,000 | Before | 33,218 | 3.7% | 53.0 | 5.8 |
| | Giving up, with [scouts](../copies-that-feed-a-stall.md) | 37,294 | 0.14% | 13.3 | 4.9 |
| The same, 6,000 | That | 77,856 | 0.02% | 3.2 | 0.9 |
| | And the slow window | 75,633 | 0.02% | 3.1 | 1.2 |
| One hot committee, 4,000 | Before | 63,887 | 4.1% | 7.0 | 10.2 |
| | Giving up, and the bench drops at once | 39,215 | 1.7% | 9.2 | 14.5 |
| The same, 5,000, at a load of 700 | Before | 9,466 | 83% | 36.2 | 21.4 |
| | Giving up, with scouts | 13,489 | 50% | 30.1 | 35.9 |
| The same | Before | 38,219 | 41% | 88.1 | 78.1 |
| | Giving up, with scouts | 56,188 | 0.002% | 4.4 | 12.1 |
| The same | That | 33,393 | 16% | 5.7 | 21.5 |
| | And the slow window | 30,766 | 1.9% | 19.7 | 4.6 |
| The same | Without it | 43,077 | 3.4% | 4.0 | 16.5 |
| | With it | 37,515 | 0.33% | 16.6 | 2.6 |

With the final client, waits were back to normal 2 s after the peak's overload, and 3 to 5 s after the hot committee's. The calm bystanders beside the hot committee lost nothing and waited up to 1.2 s, except in the run at a load of 700.
Two first runs were void, since the generators lagged by 10 s. One more pair hardly overloaded the new client's nodes.

**Still open.**

- **One hot committee misses the aim of 0.1%,** with 0.33 and 1.9%. It still swings with a period of about five seconds. A client moves that shard's writes from one entry node to another, and each learns a ceiling of its own. The ceiling would have to be the leader's. Since those runs, [a full window](../../speed/bugs/y241-an-old-client-drowns-new-nodes.md) gives any entry node a ceiling within half a second. In the model of a client that moves so, late votes fell from 6% to none, but they still wait 4.7 s where a single entry has 1.9. `its_votes_then_wait_hardly_longer` in [`windows.rs`](../../../crates/flow/tests/windows.rs) is expected to fail. The hot committee's real runs were not repeated.
- An open that is in doubt is sent until it is settled, and a late one waits long for its turn. We think that those are the waits of 17 to 20 s, but did not trace them.
- The Python and TypeScript clients have no backlog, and [retry a shed open until their timeout](y311-y312-python-and-typescript-wait-long.md).

**Tests.** In [`backlog.rs`](../../../crates/client/src/dispatch/backlog.rs), `past_a_shards_capacity_opens_are_refused_promptly_and_none_is_left_for_afterwards`, `a_burst_a_stall_and_an_outage_refuse_no_open` and `opens_that_an_overload_has_held_behind_votes_do_not_leave_all_at_once`. Among the server's, `in_a_lasting_overload_an_open_ends_as_not_admitted_only_if_no_try_was`.

**Cost.** A program that offers a shard more than it takes for over 1.5 s now gets `not_admitted` for opens that might have got in before its deadline. A stall in which a shard answers only a little counts too. The slow window finished 3 to 13% fewer decisions.
